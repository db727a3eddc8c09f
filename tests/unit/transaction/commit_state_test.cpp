#include "transaction/participant/state/commit_state.h"

#include <gtest/gtest.h>

namespace tessera {
namespace {

CommitState make_prepared_state() {
  CommitState state;
  state.start_preparing();
  state.add_chunk(10);
  state.add_chunk(11);
  state.finish_preparing({});
  return state;
}

TEST(CommitState, ChunkedCommitKeepsItsFirstTimestampUntilItEnds) {
  CommitState state = make_prepared_state();
  state.start_committing(20);
  EXPECT_FALSE(state.accepts_abort());
  state.start_applying(TransactionOutcome::make_commit(20));
  EXPECT_TRUE(state.is_undecided());
  EXPECT_EQ(state.get_timestamp(), 10);
  EXPECT_EQ(state.find_commit_timestamp(), std::nullopt);
  state.end_with_outcome(TransactionOutcome::make_commit(20));
  EXPECT_EQ(state.find_commit_timestamp(), 20);
}

TEST(CommitState, CommitVoteForbidsALocalAbortBeforeItIsDurable) {
  CommitState state;
  state.start_preparing();
  EXPECT_TRUE(state.can_abort_locally());
  state.record_commit_vote();
  EXPECT_FALSE(state.can_abort_locally());
  EXPECT_TRUE(state.accepts_abort());
}

TEST(CommitState, StoppedPrimaryReportsNoCommit) {
  CommitState state;
  state.start_committing(20);
  state.end_without_outcome();
  EXPECT_EQ(state.find_commit_timestamp(), std::nullopt);
}

TEST(CommitStateDeathTest, InvalidTransitionsTerminateTheProcess) {
  CommitState state;
  EXPECT_DEATH(state.end_with_outcome(TransactionOutcome::make_commit(20)), "invalid transition");
  state.start_committing(20);
  EXPECT_DEATH(state.end_with_outcome(TransactionOutcome::make_abort()), "invalid transition");
  EXPECT_DEATH(state.end_with_outcome(TransactionOutcome::make_commit(21)), "invalid transition");
  CommitState restored;
  restored.restore_prepared(10, 1, {});
  EXPECT_DEATH(restored.start_committing(20), "invalid transition");
}

}  // namespace
}  // namespace tessera
