#include "transaction/participant/state/key_changes.h"

#include <gtest/gtest.h>

namespace tessera {
namespace {

constexpr RelationId kTableId = kFirstUserRelationId;
using Successors = PendingKeyChanges::Successors;

TEST(KeyChanges, ReinsertedRowDoesNotSucceedTheDeletedOne) {
  PendingKeyChanges changes;
  changes.record_deletion(kTableId, "a");
  changes.record_reinsertion(kTableId, "a");
  changes.record_move(kTableId, "a", "b");
  EXPECT_EQ(changes.get_successors(),
            (Successors{{{kTableId, "a"}, std::nullopt}, {{kTableId, "b"}, std::nullopt}}));
}

TEST(KeyChanges, ReinsertionKeepsTheSuccessorOfAMovedRow) {
  PendingKeyChanges changes;
  changes.record_move(kTableId, "a", "b");
  changes.record_reinsertion(kTableId, "a");
  EXPECT_EQ(changes.get_successors().at({kTableId, "a"}), "b");
}

TEST(KeyChanges, RollbackKeepsEarlierReinsertions) {
  PendingKeyChanges changes;
  changes.record_reinsertion(kTableId, "a");
  changes.record_reinsertion(kTableId, "b");
  changes.truncate_operations(1);
  EXPECT_EQ(changes.get_successors(), (Successors{{{kTableId, "a"}, std::nullopt}}));
}

TEST(KeyChanges, OverflowAffectsOnlyOlderSnapshotsOfItsRelation) {
  PendingKeyChanges changes;
  for (int key = 0; key < 5000; ++key) changes.record_reinsertion(kTableId, std::to_string(key));
  KeyChangeHistory history;
  history.add_changes(changes, 20);
  EXPECT_FALSE(history.is_complete_after(kTableId, 19));
  EXPECT_TRUE(history.is_complete_after(kTableId, 20));
  EXPECT_TRUE(history.is_complete_after(kTableId + 1, 19));
}

}  // namespace
}  // namespace tessera
