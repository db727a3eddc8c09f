#include "transaction/participant/locks/lock_table.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "transaction/participant/early_release/provisional_versions.h"

namespace tessera {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr RelationId kTableId = kFirstUserRelationId;

// `writer_` has updated the row "a".
class LockTableTest : public testing::Test {
 protected:
  LockTableTest() {
    EXPECT_TRUE(row_.lock.try_acquire(*writer_, kNoKeyUpdateLock));
    writer_->locks.rows.push_back(locks_.open_row(kTableId, "a"));
    writer_->writes.record_write(1);
    row_.writes.push_back({.command_id = 1, .value = "new"});
  }

  void append_vote(Timestamp timestamp) {
    writer_->commit.start_preparing();
    writer_->commit.record_commit_vote();
    writer_->commit.add_chunk(timestamp);
    release_rows_early(*writer_);
  }
  bool try_follow_writer() {
    release_row_early(row_);
    return row_.lock.try_acquire(*successor_, kNoKeyUpdateLock);
  }
  auto find_undecided(Timestamp snapshot) {
    const KeyRange all_keys;
    return locks_.find_undecided_in_ranges(kTableId, {&all_keys, 1}, snapshot,
                                           /*includes_increments=*/true);
  }

  LockTable locks_;
  ShardTransactionPointer writer_ = locks_.add_transaction(1, 1);
  ShardTransactionPointer successor_ = locks_.add_transaction(2, 1);
  RowEntry& row_ = locks_.open_row(kTableId, "a")->second;
};

TEST_F(LockTableTest, WriteIsVisibleOnlyToLaterStatementsOfItsTransaction) {
  EXPECT_EQ(row_.find_write_before(*writer_, 1), nullptr);
  EXPECT_NE(row_.find_write_before(*writer_, 2), nullptr);
  EXPECT_EQ(row_.find_write_before(*successor_, 2), nullptr);
}

TEST_F(LockTableTest, ReadersWaitForAProvisionalVersionAtOrBelowTheirSnapshot) {
  EXPECT_FALSE(try_follow_writer());
  EXPECT_THAT(find_undecided(kMaxTimestamp), IsEmpty());
  append_vote(10);
  EXPECT_TRUE(try_follow_writer());
  EXPECT_THAT(find_undecided(9), IsEmpty());
  EXPECT_THAT(find_undecided(10), ElementsAre(writer_));
}

TEST_F(LockTableTest, ReinsertionIsNotReleasedEarly) {
  row_.writes.back().kind = VersionKind::kReplacement;
  append_vote(10);
  EXPECT_FALSE(try_follow_writer());
}

TEST_F(LockTableTest, LongChainIsNotExtended) {
  writer_->dependencies.inherit_predecessor_ids(std::vector<TransactionId>(17, 7));
  append_vote(10);
  EXPECT_FALSE(try_follow_writer());
}

TEST_F(LockTableTest, SuccessorInheritsPredecessorsAndTheirAbort) {
  writer_->dependencies.inherit_predecessor_ids({7});
  append_vote(10);
  DependencySet& dependencies = successor_->dependencies;
  dependencies.add_predecessor(*writer_);
  EXPECT_THAT(dependencies.list_vote_conditions(), ElementsAre(1));
  EXPECT_THAT(dependencies.list_preparing_ids(), ElementsAre(1, 7));
  EXPECT_FALSE(dependencies.has_aborted_predecessor());
  writer_->commit.end_with_outcome(TransactionOutcome::make_abort());
  EXPECT_TRUE(dependencies.has_aborted_predecessor());
}

TEST_F(LockTableTest, IncompletePrepareCountsForEveryRelationAfterAFailover) {
  writer_->commit.restore_prepared(10, 1, {});
  EXPECT_THAT(locks_.find_undecided_in_relations({&kTableId, 1}), ElementsAre(writer_));
  writer_->locks.relations.push_back({.relation_id = kTableId + 1});
  EXPECT_THAT(locks_.find_undecided_in_relations({&kTableId, 1}), IsEmpty());
}

}  // namespace
}  // namespace tessera
