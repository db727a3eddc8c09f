#include "simulation/replication/checked_state_machine.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

namespace tessera {
namespace {

std::string make_key(size_t entry_number) { return fmt::format("{:010}", entry_number); }

}  // namespace

CheckedStateMachine::CheckedStateMachine(ShardHistory& history, NodeId node_id, ShardId shard_id,
                                         Replica& replica, EventLoop& loop, MvccStore& store,
                                         HybridClock& clock)
    : history_(history),
      node_id_(node_id),
      shard_id_(shard_id),
      replica_(replica),
      loop_(loop),
      store_(store),
      clock_(clock) {
  history_.machines.push_back(this);
}

CheckedStateMachine::~CheckedStateMachine() { std::erase(history_.machines, this); }

void CheckedStateMachine::apply_entry(LogIndex index, Epoch epoch, std::string_view payload) {
  if (applied_count_ == history_.entries.size()) {
    if (applied_count_ > 0) {
      EXPECT_GT(index, history_.entries.back().index);
      EXPECT_GE(epoch, history_.entries.back().epoch);
    }
    EXPECT_GE(epoch, history_.started_epoch)
        << fmt::format("node {} shard {} applied index {}, which a later primary lacks", node_id_,
                       shard_id_, index);
    history_.entries.push_back({index, epoch, std::string(payload)});
  }
  const ShardHistory::Entry& expected = history_.entries[applied_count_];
  EXPECT_TRUE(expected.index == index && expected.epoch == epoch && expected.payload == payload)
      << fmt::format("node {} shard {} applied index {} of epoch {}; expected index {} of epoch {}",
                     node_id_, shard_id_, index, epoch, expected.index, expected.epoch);
  if (is_primary()) {
    ASSERT_FALSE(pending_entries_.empty());
    EXPECT_TRUE(pending_entries_.front().index == index || pending_entries_.front().index == 0);
    EXPECT_EQ(pending_entries_.front().epoch, epoch);
    EXPECT_EQ(pending_entries_.front().payload, payload);
    pending_entries_.pop_front();
  }
  const std::string key = make_key(applied_count_++);
  store_.write_version({kFirstUserRelationId, shard_id_}, key, index, payload);
  store_.write_record(RecordSpace::kShardState, shard_id_, key, std::to_string(index));
}

std::string CheckedStateMachine::save_state() { return std::to_string(applied_count_); }

void CheckedStateMachine::restore_state(std::string_view state) {
  EXPECT_FALSE(is_primary());
  // A copy clears the state first, which recovery from a checkpoint does not.
  if (std::exchange(is_cleared_, state.empty()) && !state.empty()) ++copy_count_;
  applied_count_ = state.empty() ? 0 : std::stoul(std::string(state));
}

void CheckedStateMachine::start_primary(Epoch epoch) {
  SCOPED_TRACE(fmt::format("node {} starts epoch {} of shard {}", node_id_, epoch, shard_id_));
  EXPECT_FALSE(is_primary());
  EXPECT_GE(epoch, history_.started_epoch);
  EXPECT_EQ(applied_count_, history_.entries.size()) << "committed entries are missing";
  if (epoch > history_.started_epoch) {
    EXPECT_GT(clock_.generate_timestamp(), history_.served_timestamp);
  }
  for (CheckedStateMachine* other : history_.machines) {
    EXPECT_FALSE(other != this && other->replica_.has_lease(0))
        << "node " << other->node_id_ << " still has a lease";
  }
  spdlog::debug("node {} starts epoch {} of shard {} with {} entries", node_id_, epoch, shard_id_,
                applied_count_);
  history_.started_epoch = primary_epoch_ = epoch;
}

void CheckedStateMachine::stop_primary() {
  EXPECT_TRUE(is_primary());
  EXPECT_FALSE(replica_.has_lease(0));
  primary_epoch_ = 0;
  is_draining_ = false;
  pending_entries_.clear();
}

void CheckedStateMachine::set_draining(bool is_draining) {
  EXPECT_TRUE(is_primary());
  is_draining_ = is_draining;
}

void CheckedStateMachine::append_entry(std::string payload) {
  const LogIndex index = replica_.append_entry(payload);
  pending_entries_.push_back({index, primary_epoch_, std::move(payload)});
}

void CheckedStateMachine::defer_entry(std::string payload) {
  replica_.defer_entry(payload);
  pending_entries_.push_back({0, primary_epoch_, std::move(payload)});
}

bool CheckedStateMachine::serve_read() {
  // The wall time stands in for a coordinator's hint.
  clock_.observe_timestamp(loop_.get_wall_time());
  const Timestamp timestamp = clock_.generate_timestamp();
  if (is_primary() && replica_.has_shared_lease(timestamp)) {
    EXPECT_TRUE(replica_.has_lease(0)) << "the shared lease outlasts that of shard " << shard_id_;
  } else if (!replica_.has_lease(timestamp)) {
    return false;
  }
  EXPECT_EQ(primary_epoch_, history_.started_epoch) << "a deposed primary has a lease";
  history_.served_timestamp = std::max(history_.served_timestamp, timestamp);
  return true;
}

Task<bool> CheckedStateMachine::has_partial_data() {
  if (applied_count_ > 0) co_return false;
  RowBuffer rows;
  const KeyRange range;
  co_await store_.scan_rows({kFirstUserRelationId, shard_id_}, range, kMaxTimestamp - 1, 1, rows);
  co_return rows.get_row_count() > 0;
}

Task<> CheckedStateMachine::verify_store() {
  RowBuffer rows;
  RowBuffer records;
  for (std::optional<std::string> start = ""; start;) {
    const KeyRange range{.start = *start};
    start = co_await store_.scan_rows({kFirstUserRelationId, shard_id_}, range, kMaxTimestamp - 1,
                                      1000, rows);
  }
  for (std::optional<std::string> start = ""; start;) {
    const KeyRange range{.start = *start};
    start = co_await store_.scan_records(RecordSpace::kShardState, shard_id_, range, records);
  }
  const std::string name = fmt::format("node {} shard {}", node_id_, shard_id_);
  EXPECT_EQ(rows.get_row_count(), applied_count_) << name;
  EXPECT_EQ(records.get_row_count(), applied_count_) << name;
  if (::testing::Test::HasFailure()) co_return;
  for (size_t number = 0; number < applied_count_; ++number) {
    EXPECT_EQ(rows.get_value(number), history_.entries[number].payload) << name;
    EXPECT_EQ(records.get_value(number), std::to_string(history_.entries[number].index)) << name;
  }
}

}  // namespace tessera
