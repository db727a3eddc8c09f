// Injects each kind of fault into each process after each message and sync of one commit.

#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <tuple>

#include "simulation/cluster/scenario_cluster.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

using testing::AnyOf;

// With three workers, these are the home shard's primary, the participant's primary and a follower.
enum class Victim : uint8_t { kWorker0, kWorker1, kWorker2, kAllWorkers, kCoordinator };
enum class Fault : uint8_t { kRestart, kPowerLoss, kIsolation, kPause, kStalledMessage };

constexpr Duration kFaultDuration = 5s;
// Enough for the messages and log entries that follow the acknowledgement.
constexpr Duration kSecondPhaseDuration = 5ms;

struct CommitShape {
  const char* name;
  bool has_participant;
  // The rows of 150,000 bytes that are written to each shard. Three need several log entries.
  int large_row_count;
  bool is_parallel = false;
};

void PrintTo(const CommitShape& shape, std::ostream* stream) { *stream << shape.name; }

class InterruptedCommit {
 public:
  InterruptedCommit(const CommitShape& shape, Victim victim, uint64_t seed)
      : cluster_({.shard_count = 3}, seed), client_(open_client(cluster_)) {
    if (victim == Victim::kCoordinator) victims_.push_back(&cluster_.coordinators[0].process);
    for (size_t index = 0; index < cluster_.workers.size(); ++index) {
      if (victim == Victim::kAllWorkers || index == static_cast<size_t>(victim)) {
        victims_.push_back(&cluster_.workers[index].process);
      }
    }
    std::string ids = select_ids(cluster_.accounts[0], shape);
    if (shape.has_participant) {
      ids += ", " + select_ids(cluster_.find_remote_account(cluster_.accounts[0]), shape);
    }
    transaction_id_ = cluster_.run_query(client_, "SELECT tessera_next_xact_id('accounts', 0)");
    cluster_.run_query(client_, fmt::format("SET tessera.parallel_commit = {}", shape.is_parallel));
    // With one shard, the statement's own request commits.
    statement_ = fmt::format(
        "UPDATE accounts SET balance = balance + 1, note = repeat('x', {}) WHERE id IN ({})",
        shape.large_row_count > 0 ? 150'000 : 1, ids);
  }

  // Returns false if the victim takes fewer than `step_number` steps.
  bool run_with_fault(Fault fault, uint64_t step_number) {
    Simulator& simulator = cluster_.simulator;
    const uint64_t fault_step = count_steps() + step_number;
    cluster_.tap.add_listener([this, fault, fault_step](const TappedFrame& frame) {
      // The coordinator's background reads of the catalog take no locks.
      if (!has_sent_statement_ && &frame.source == &cluster_.coordinators[0].process) {
        const auto request = frame.parse_request<proto::ExecuteRequest>();
        has_sent_statement_ = request && request->has_locking();
      }
      if (std::ranges::count(victims_, &frame.source) == 0) return;
      ++message_count_;
      if (fault == Fault::kStalledMessage && count_steps() == fault_step) {
        cluster_.tap.stall_frame(fault_step % 2 == 0 ? 2ms : 2s);
      }
    });
    reply_ = ScenarioCluster::start_query(client_, statement_);
    const auto is_due = [&] { return count_steps() >= fault_step; };
    std::ignore = simulator.run_until([&] { return is_due() || reply_->has_value(); });
    if (!simulator.run_until(is_due, kSecondPhaseDuration)) return false;

    for (SimulatedProcess* process : victims_) {
      has_lost_client_ |=
          process == &cluster_.coordinators[0].process && fault <= Fault::kPowerLoss;
      if (fault == Fault::kRestart) process->restart_process();
      if (fault == Fault::kPowerLoss)
        process->crash_process({.is_power_loss = true, .is_silent = true});
      if (fault == Fault::kIsolation) simulator.isolate_process(*process);
      if (fault == Fault::kPause) process->pause_process();
    }
    // A lookup during the fault races with the commit.
    if (step_number % 2 == 0) {
      early_verdict_ = ScenarioCluster::start_query(open_client(cluster_, 1), make_lookup());
    }
    simulator.run_for(kFaultDuration);
    cluster_.heal_cluster();
    return true;
  }

  void check_outcome() {
    const Duration heal_time = cluster_.simulator.get_elapsed_time();
    // The lock waits for the transaction to end on each shard.
    const std::string sum_query =
        "UPDATE accounts SET balance = balance; SELECT sum(balance) FROM accounts";
    // A statement that is still retrying its snapshot holds no locks, and can commit later.
    const bool can_start_later = !has_sent_statement_ && !reply_->has_value() && !has_lost_client_;
    const std::string balance_sum = cluster_.run_with_retries(sum_query);
    if (can_start_later) cluster_.wait_for_reply(reply_);
    const std::string verdict = cluster_.run_with_retries(make_lookup());
    ASSERT_THAT(verdict, AnyOf("committed", "aborted"));
    const bool is_committed = verdict == "committed";
    const std::string expected_sum = std::to_string(is_committed ? row_count_ : 0);
    EXPECT_THAT(balance_sum, AnyOf(expected_sum, can_start_later ? "0" : expected_sum));
    EXPECT_EQ(cluster_.run_with_retries(sum_query), expected_sum);
    EXPECT_LT(cluster_.simulator.get_elapsed_time() - heal_time, kRecoveryTimeout);
    if (early_verdict_) {
      EXPECT_THAT(cluster_.wait_for_reply(early_verdict_),
                  AnyOf(verdict, "in progress", "error 40001"));
    }
    EXPECT_THAT(find_leaks(cluster_, cluster_.monitor), testing::IsEmpty());
    EXPECT_THAT(*reply_, AnyOf(std::nullopt, "error 08007", is_committed ? "" : "error 40001"));
  }

 private:
  std::string select_ids(const ScenarioCluster::Account& first, const CommitShape& shape) {
    std::vector<int> ids;
    for (const auto& account : cluster_.accounts) {
      if (account.shard_id == first.shard_id) ids.push_back(account.id);
    }
    ids.resize(std::max(1, shape.large_row_count));
    row_count_ += ids.size();
    return fmt::to_string(fmt::join(ids, ", "));
  }
  [[nodiscard]] std::string make_lookup() const {
    return fmt::format("SELECT pg_xact_status('{}')", transaction_id_);
  }
  [[nodiscard]] uint64_t count_steps() const {
    uint64_t step_count = message_count_;
    for (SimulatedProcess* process : victims_) step_count += process->get_disk().get_sync_count();
    return step_count;
  }

  ScenarioCluster cluster_;
  SqlClient& client_;
  std::vector<SimulatedProcess*> victims_;
  std::string transaction_id_;
  std::string statement_;
  size_t row_count_ = 0;
  uint64_t message_count_ = 0;
  bool has_sent_statement_ = false;
  bool has_lost_client_ = false;
  ScenarioCluster::Reply reply_;
  ScenarioCluster::Reply early_verdict_;
};

class CommitSteps : public testing::TestWithParam<std::tuple<CommitShape, Victim>> {};

TEST_P(CommitSteps, FaultAtAnyStepLeavesAllWritesOrNone) {
  const auto& [shape, victim] = GetParam();
  size_t run_count = 0;
  for (const Fault fault : {Fault::kRestart, Fault::kPowerLoss, Fault::kIsolation, Fault::kPause,
                            Fault::kStalledMessage}) {
    // The other faults of all workers add nothing to those of each worker.
    if (victim == Victim::kAllWorkers && fault > Fault::kPowerLoss) continue;
    for (uint64_t step_number = 1;; ++step_number, ++run_count) {
      SCOPED_TRACE(fmt::format("victim={} fault={} step_number={}", static_cast<int>(victim),
                               static_cast<int>(fault), step_number));
      // One seed for all steps, so that they are the steps of the same execution.
      InterruptedCommit commit(shape, victim, /*seed=*/1 + static_cast<int>(fault));
      if (!commit.run_with_fault(fault, step_number)) {
        ASSERT_GT(step_number, 1);
        break;
      }
      commit.check_outcome();
      if (HasFailure()) return;
    }
  }
  fmt::print("{} interrupted commits\n", run_count);
}

INSTANTIATE_TEST_SUITE_P(
    Shapes, CommitSteps,
    testing::Combine(testing::Values(CommitShape{"OneShard", false, 0},
                                     CommitShape{"TwoShards", true, 0},
                                     CommitShape{"OneShardInChunks", false, 3},
                                     CommitShape{"TwoShardsInChunks", true, 3},
                                     CommitShape{"Parallel", true, 0, true},
                                     CommitShape{"ParallelInChunks", true, 3, true}),
                     testing::Values(Victim::kWorker0, Victim::kWorker1, Victim::kWorker2,
                                     Victim::kAllWorkers, Victim::kCoordinator)),
    [](const auto& info) {
      return fmt::format("{}_Victim{}", std::get<CommitShape>(info.param).name,
                         static_cast<int>(std::get<Victim>(info.param)));
    });

}  // namespace
}  // namespace tessera
