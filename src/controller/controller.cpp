#include "controller/controller.h"

#include <spdlog/spdlog.h>

#include <optional>
#include <set>
#include <stdexcept>

#include "controller/abandonment.h"
#include "controller/admin_service.h"
#include "controller/automatic_balancer.h"
#include "controller/cluster_state.h"
#include "controller/confirmation_history.h"
#include "controller/control_node_service.h"
#include "controller/failure_detector.h"
#include "controller/handover.h"
#include "controller/health_metrics.h"
#include "controller/heartbeat_pacer.h"
#include "controller/horizon_tracker.h"
#include "controller/leader_election.h"
#include "controller/metadata_recovery.h"
#include "controller/node_monitor.h"
#include "controller/quorum_service.h"
#include "controller/state_planner.h"
#include "controller/stored_state.h"
#include "controller/zone_spread.h"
#include "rpc/busy_peer_tracker.h"
#include "rpc/rpc_node.h"
#include "runtime/wait_queue.h"

namespace tessera {
namespace {

// These limits keep every bucket of node records below kMaxMetadataWriteSize.
constexpr size_t kMaxNodeCount = 2000;
constexpr size_t kMaxNodeRecordSize = 400;
// A large delta takes a while to reach a thousand nodes, whose heartbeats meanwhile report the old
// version. Answering each of those with another copy would fill the network.
constexpr int kLargeDeltaRecordCount = 256;
constexpr Duration kLargeDeltaTimeout = 2s;
constexpr Duration kSuspicionEvaluationInterval = 10ms;
// A paused process would let the deltas queue up without limit.
constexpr Duration kMaxReceiverHeartbeatAge = 3s;
// A node whose heartbeat is this old is asked whether it is busy.
constexpr Duration kLateHeartbeatAge = 500ms;
constexpr Duration kMaxBusyResponseAge = 300ms;
constexpr Duration kMetricsInterval = 5s;

std::string make_state_prefix(const ControllerOptions& options) {
  return fmt::format("tessera/{}/state/", options.cluster_name);
}

// Returns why the sender of `heartbeat` cannot be a member of the cluster, or an empty string.
std::string find_rejection_reason(const ClusterState& state, const NodeMonitor& monitor,
                                  const proto::NodeHeartbeatRequest& heartbeat) {
  const proto::ClusterNodeRecord& process = heartbeat.node();
  if (!read_version_range(process).admits_version(state.required_version))
    return describe_version_conflict(read_version_range(process), state.required_version);
  if (process.ByteSizeLong() > kMaxNodeRecordSize) {
    return fmt::format("its name, address and zone take more than {} bytes", kMaxNodeRecordSize);
  }
  if (heartbeat.cluster_id() != 0 && state.cluster_id != 0 &&
      heartbeat.cluster_id() != state.cluster_id) {
    return "it belongs to another cluster of the same name";
  }
  // A coordinator would answer its own lock announcements in place of the other one.
  if (process.incarnation() == 0 && get_node_role(process) == NodeRole::kCoordinator) {
    for (const proto::NodeHeartbeatRequest* other : monitor.get_heartbeats()) {
      if (other->node().id() != process.id() &&
          other->node().rpc_address() == process.rpc_address() &&
          monitor.is_responsive(other->node())) {
        return fmt::format(
            R"(node "{}" already has the address {}; use one that the other nodes can reach)",
            other->node().name(), process.rpc_address());
      }
    }
  }
  const auto entry = state.nodes.find(process.id());
  if (entry == state.nodes.end()) {
    if (has_departed(state, process)) return kRemovalReason;
    if (state.nodes.size() < kMaxNodeCount) return "";
    return fmt::format("the cluster has reached its limit of {} nodes", kMaxNodeCount);
  }
  const proto::ClusterNodeRecord& node = entry->second;
  if (node.is_removed() && node.process_token() == process.process_token()) {
    return kRemovalReason;
  }
  if (has_abandoned_data(node, heartbeat)) {
    return kAbandonmentReason;
  }
  if (node.name() != process.name()) {
    return fmt::format(R"(the names "{}" and "{}" have the same node id; choose another name)",
                       process.name(), node.name());
  }
  if (node.role() != process.role()) {
    return fmt::format(R"(the name "{}" belongs to a node with another role)", node.name());
  }
  if (get_registration_status(state, heartbeat) == RegistrationStatus::kReplaced) {
    return describe_replacement(node);
  }
  return "";
}

}  // namespace

void validate_bootstrap_options(const BootstrapOptions& options) {
  if (options.shard_count < 1 || options.shard_count > kMaxShardCount) {
    throw std::runtime_error(
        fmt::format("shard count is {}; expected 1 to {}", options.shard_count, kMaxShardCount));
  }
  if (options.replica_count < 1 || options.replica_count > kMaxReplicaCount) {
    throw std::runtime_error(fmt::format("replica count is {}; expected 1 to {}",
                                         options.replica_count, kMaxReplicaCount));
  }
  if (options.worker_count < options.replica_count) {
    throw std::runtime_error(fmt::format(
        "cannot place {} replicas of each shard on {} workers: raise --workers or lower --replicas",
        options.replica_count, options.worker_count));
  }
}

Task<> verify_stored_state(Runtime& runtime, MetadataStore& store, ControllerOptions options) {
  const std::string prefix = make_state_prefix(options);
  std::optional<MetadataRecords> records;
  while (!records) {
    co_await runtime.get_loop(0).sleep_for(kMonitorTickInterval);
    records = co_await store.read_records(prefix);
  }
  try {
    decode_state(StoredState(prefix).load_records(*records), prefix, options.supported_versions);
  } catch (const std::runtime_error& error) {
    runtime.terminate_process(error.what());
  }
}

class Controller::Service {
 public:
  Service(Runtime& runtime, MetadataStore& store, const ControllerOptions& options)
      : runtime_(runtime),
        loop_(runtime.get_loop(0)),
        store_(store),
        options_(options),
        state_prefix_(make_state_prefix(options)),
        election_(loop_, store, fmt::format("tessera/{}/leader", options.cluster_name),
                  options.name),
        rpc_server_(create_rpc_server(runtime, options.listen_address, options.cluster_name)),
        rpc_node_(rpc_server_->get_node(0)),
        confirmation_history_(rpc_node_, state_, monitor_),
        admin_service_(
            rpc_node_, state_, monitor_,
            [this] { return is_leader() && monitor_.has_initial_reports(state_); },
            [this] { request_change(); }),
        automatic_balancer_(rpc_node_, state_, monitor_, [this] { return is_leader(); }),
        quorum_service_(
            rpc_node_, state_,
            [this] {
              // Restored metadata can lack later generations, which the shards' maps have.
              return is_leader() && monitor_.has_initial_reports(state_) &&
                     monitor_.get_term_reports().has_confirmed_shard(state_);
            },
            [this] { request_change(); }) {
    rpc_node_.register_handler<proto::NodeHeartbeatRequest>(
        [this](const proto::NodeHeartbeatRequest& heartbeat, RpcCaller caller) {
          rpc_node_.send_response(caller, handle_heartbeat(heartbeat, caller.connection_id));
        });
    rpc_node_.register_handler<proto::ClusterStatusRequest>(
        [this](const proto::ClusterStatusRequest&, RpcCaller caller) {
          rpc_node_.send_response(caller, build_status());
        });
    rpc_node_.add_disconnect_handler([this](ConnectionId connection_id) {
      const NodeId node_id = monitor_.record_disconnect(connection_id);
      if (const auto node = state_.nodes.find(node_id); node != state_.nodes.end()) {
        handle_disconnect(node->second);
      }
      large_delta_times_.erase(connection_id);
      rejected_connection_ids_.erase(connection_id);
    });
    loop_.spawn_task(run_terms());
    loop_.spawn_task(run_monitor());
    loop_.spawn_task(detect_failures());
    loop_.spawn_task(serve_control_node_requests(rpc_node_, store, options.name,
                                                 [this] { return is_leader(); }));
    loop_.spawn_task(update_metrics());
  }

 private:
  [[nodiscard]] bool is_leader() const { return has_state_ && election_.has_lease(); }

  void start_term() { monitor_.start_term(loop_.generate_random(), state_.version); }

  [[nodiscard]] proto::ClusterStatusResponse build_status() const {
    proto::ClusterStatusResponse status;
    if (is_leader()) {
      status = monitor_.build_status(state_);
      status.set_concentrated_shard_count(count_concentrated_shards(state_, monitor_));
      write_cluster_versions(state_, status);
      write_quorum_status(state_, status);
    }
    write_version_range(options_.supported_versions, status);
    return status;
  }

  Task<> update_metrics() {
    while (true) {
      co_await loop_.sleep_for(kMetricsInterval);
      update_health_metrics(state_, build_status());
    }
  }

  Task<> run_terms() {
    // The role's constructor must return before the store is used.
    co_await loop_.yield_thread();
    while (true) {
      if (!co_await election_.acquire_leadership()) {
        spdlog::info("{} is the leader", options_.name);
        has_state_ = false;
        monitor_ = {};
        failure_detector_ = {};
        heartbeat_pacer_ = {};
        horizon_tracker_ = {};
      }
      // These requests can be arbitrarily old. A client that still waits repeats its own.
      admin_service_.respond_to_batch(admin_service_.take_batch());
      const std::optional<MetadataRecords> records = co_await store_.read_records(state_prefix_);
      if (!records.has_value()) continue;
      const uint64_t previous_version = state_.version;
      const uint64_t previous_term_token = state_.term_token;
      try {
        state_ = decode_state(stored_state_.load_records(*records), state_prefix_,
                              options_.supported_versions);
      } catch (const std::runtime_error& error) {
        runtime_.terminate_process(error.what());
        co_return;
      }
      abandoned_worker_ids_.clear();
      // The recorded heartbeats carry no maps, which the nodes send only to an outdated leader.
      if (state_.version < previous_version) {
        record_activity();
        monitor_ = {};
      }
      if (!contains_map(state_.history, previous_term_token, previous_version)) {
        confirmation_history_.record_lost_writes();
      }
      heartbeat_pacer_.set_node_count(state_.nodes.size());
      election_.take_lease_lapse();
      start_term();
      has_state_ = true;
      for (const ConnectionId connection_id : std::exchange(rejected_connection_ids_, {})) {
        rpc_node_.send_to_connection(connection_id, proto::PeerProbeRequest());
      }
      co_await reconcile_state();
      spdlog::warn("a write of {} to the metadata store failed", options_.name);
    }
  }

  // Returns when a write fails.
  Task<> reconcile_state() {
    while (true) {
      is_change_requested_ = false;
      AdminService::Batch batch = admin_service_.take_batch();
      const bool is_written = co_await write_next_state(batch.operations);
      admin_service_.respond_to_batch(batch);
      if (!is_written) break;
      if (is_change_requested_) continue;
      co_await change_requested_.wait_for_notification(loop_,
                                                       loop_.get_time() + kMonitorTickInterval);
    }
  }

  // Returns false if a write fails.
  Task<bool> write_next_state(std::span<PendingOperation> pending_operations) {
    // The metadata can have been restored to this leader's last write, over another leader's.
    if (election_.take_lease_lapse()) start_term();
    StateChange change(state_, monitor_, admin_service_.get_loads(), loop_.get_wall_time(),
                       election_.has_exclusive_lease());
    change.supported_versions = options_.supported_versions;
    plan_state_change(change, options_, pending_operations);
    // A recovery can reveal a finalization that the metadata has lost.
    if (!change.supported_versions.admits_version(change.next.required_version)) {
      runtime_.terminate_process(
          describe_version_conflict(change.supported_versions, change.next.required_version));
      co_return false;
    }
    automatic_balancer_.enqueue_moves(change);
    quorum_service_.apply_plan(change);
    if (!change.is_changed) {
      if (!election_.needs_renewal()) co_return true;
      co_return co_await write_records({});
    }
    for (const auto& [id, node] : change.next.nodes) {
      if (is_abandoned_process(node)) abandoned_worker_ids_.insert(id);
    }
    for (MetadataRecords& values :
         stored_state_.plan_writes(encode_state(change.next, state_prefix_))) {
      if (!co_await write_records(std::move(values))) co_return false;
    }
    publish_state(std::move(change.next));
    abandoned_worker_ids_.clear();
    // The reports so far can be from processes that the recovery has found to be replaced.
    if (change.is_recovery) start_term();
    if (change.is_recovery) confirmation_history_.record_lost_writes();
    co_return true;
  }

  // Returns false if the write fails.
  Task<bool> write_records(MetadataRecords values) {
    const TimePoint start_time = loop_.get_time();
    if (!co_await election_.write_as_leader(std::move(values))) co_return false;
    confirmation_history_.record_write(start_time);
    co_return true;
  }

  // Plans the next state without waiting for the next tick.
  void request_change() {
    is_change_requested_ = true;
    change_requested_.notify_all();
  }

  // `state` is durable. A node that misses the delta gets it in its next heartbeat response.
  void publish_state(ClusterState state) {
    const uint64_t previous_version = std::exchange(state_, std::move(state)).version;
    record_activity();
    quorum_service_.handle_state_change();
    heartbeat_pacer_.set_node_count(state_.nodes.size());
    const proto::ClusterMapDelta delta = build_map_delta(state_, previous_version);
    std::optional<proto::ClusterMapDelta> whole_map;
    for (const auto& [id, node] : state_.nodes) {
      const ConnectionId connection_id = monitor_.get_connection(node);
      if (connection_id == 0 || node.is_removed() || is_abandoned_process(node) ||
          monitor_.get_heartbeat_age(node) > kMaxReceiverHeartbeatAge) {
        continue;
      }
      const bool is_new = node.incarnation() == state_.version;
      if (is_new && !whole_map) whole_map = build_map_delta(state_, 0);
      const proto::ClusterMapDelta& message = is_new ? *whole_map : delta;
      record_delta(message, connection_id);
      rpc_node_.send_to_connection(connection_id, message);
    }
  }

  void record_delta(const proto::ClusterMapDelta& delta, ConnectionId connection_id) {
    if (delta.nodes_size() + delta.shards_size() < kLargeDeltaRecordCount) return;
    large_delta_times_[connection_id] = loop_.get_time();
  }

  [[nodiscard]] bool has_large_delta_in_flight(ConnectionId connection_id) const {
    const auto entry = large_delta_times_.find(connection_id);
    return entry != large_delta_times_.end() &&
           loop_.get_time() < entry->second + kLargeDeltaTimeout;
  }

  Task<> run_monitor() {
    while (true) {
      co_await loop_.sleep_for(kMonitorTickInterval);
      if (!is_leader()) continue;
      if (!is_cluster_settled(state_, monitor_)) record_activity();
      if (!heartbeat_pacer_.advance_tick(monitor_.has_initial_reports(state_))) continue;
      record_busy_nodes();
      monitor_.advance_tick();
      horizon_tracker_.record_reports(state_, monitor_, quorum_service_.get_client(),
                                      heartbeat_pacer_.get_interval(), loop_.get_time());
    }
  }

  // A failover would abort the work that delays the heartbeat, and its retry would delay the next
  // primary's.
  void record_busy_nodes() {
    for (const auto& [id, node] : state_.nodes) {
      if (monitor_.get_heartbeat_age(node) < kLateHeartbeatAge || !monitor_.is_alive(node) ||
          monitor_.get_connection(node) == 0) {
        continue;
      }
      RpcPeer& peer = rpc_node_.get_peer(node.rpc_address(), kHeartbeatLoopIndex);
      if (poll_peer_busy_time(peer) > loop_.get_time() - kMaxBusyResponseAge)
        monitor_.record_busy_node(node);
    }
  }

  Task<> detect_failures() {
    while (true) {
      const TimePoint now = loop_.get_time();
      co_await suspicion_reported_.wait_for_notification(
          loop_, now + (failure_detector_.has_recent_suspicion(now) ? kSuspicionEvaluationInterval
                                                                    : kMonitorTickInterval));
      if (!is_leader()) continue;
      const FailureDetector::Evaluation evaluation =
          failure_detector_.evaluate_reports(state_, monitor_, loop_.get_time());
      for (const NodeId worker_id : evaluation.probe_target_ids) request_probes(worker_id);
      if (evaluation.has_new_failure) request_change();
    }
  }

  void record_activity() {
    if (!heartbeat_pacer_.record_activity()) return;
    for (const auto& [id, node] : state_.nodes) {
      rpc_node_.send_to_connection(monitor_.get_connection(node), proto::PeerProbeRequest());
    }
  }

  void handle_disconnect(const proto::ClusterNodeRecord& node) {
    // The node would otherwise reconnect only after its longer interval.
    if (heartbeat_pacer_.is_idle()) {
      rpc_node_.get_peer(node.rpc_address(), kHeartbeatLoopIndex)
          .send_message(proto::PeerProbeRequest());
    }
    if (get_node_role(node) == NodeRole::kWorker) request_probes(node.id());
  }

  // Idle nodes do not probe by themselves, or only rarely.
  void request_probes(NodeId worker_id) {
    if (!is_leader()) return;
    proto::PeerProbeRequest request;
    request.set_node_id(worker_id);
    const std::vector<NodeId> peer_ids = list_replica_peers(state_, worker_id);
    for (const auto& [id, node] : state_.nodes) {
      if (id == worker_id || get_node_role(node) == NodeRole::kCoordinator ||
          std::ranges::binary_search(peer_ids, id)) {
        rpc_node_.send_to_connection(monitor_.get_connection(node), request);
      }
    }
  }

  proto::NodeHeartbeatResponse handle_heartbeat(const proto::NodeHeartbeatRequest& heartbeat,
                                                ConnectionId connection_id) {
    proto::NodeHeartbeatResponse response;
    if (!is_leader()) {
      if (get_node_role(heartbeat.node()) == NodeRole::kWorker) {
        election_.record_rejected_worker(heartbeat);
      }
      rejected_connection_ids_.insert(connection_id);
      return response;
    }
    response.set_is_leader(true);
    const RegistrationStatus registration = get_registration_status(state_, heartbeat);
    // The successor may exist only in restored metadata, and is then soon recorded as dead.
    if (registration == RegistrationStatus::kReplaced &&
        get_node_role(heartbeat.node()) == NodeRole::kCoordinator &&
        !has_departed(state_, heartbeat.node()) &&
        !monitor_.is_responsive(state_.nodes.at(heartbeat.node().id()))) {
      return response;
    }
    response.set_rejection_reason(find_rejection_reason(state_, monitor_, heartbeat));
    if (!response.rejection_reason().empty()) return response;

    response.set_leader_term_token(monitor_.get_term_reports().get_term_token());
    response.set_garbage_collection_horizon(horizon_tracker_.get_horizon());
    response.set_vacuum_horizon(horizon_tracker_.get_vacuum_horizon());
    response.set_min_clock_timestamp(horizon_tracker_.get_min_clock_timestamp());
    response.set_max_id_block(
        std::max(state_.max_id_block, monitor_.get_reported_maxima().id_block));
    if (registration == RegistrationStatus::kIncarnationMismatch) {
      response.set_incarnation_to_replace(state_.nodes.at(heartbeat.node().id()).incarnation());
      return response;
    }
    const bool is_outdated = knows_newer_map(state_, heartbeat);
    if (is_outdated && !heartbeat.has_newest_map()) {
      response.set_needs_newest_map(true);
      return response;
    }
    if (heartbeat.has_idle_interval()) heartbeat_pacer_.record_inherited_idleness();
    if (!is_idle_heartbeat(heartbeat)) record_activity();
    response.set_interval_nanoseconds(heartbeat_pacer_.get_interval().count());
    monitor_.record_heartbeat(heartbeat, connection_id);
    if (registration == RegistrationStatus::kRegistered && !is_outdated &&
        !abandoned_worker_ids_.contains(heartbeat.node().id())) {
      monitor_.get_term_reports().record_heartbeat(heartbeat);
      response.set_has_confirmed_shard(monitor_.get_term_reports().has_confirmed_shard(state_));
      response.set_grants_registration_lease(
          monitor_.get_term_reports().can_grant_lease(state_, heartbeat.node()));
    }
    failure_detector_.record_heartbeat(heartbeat, loop_.get_time());
    if (!heartbeat.peer_health().suspicions().empty()) suspicion_reported_.notify_all();
    // A drained shard accepts no writes until its next primary is appointed.
    if (std::ranges::any_of(heartbeat.shard_progress(), &proto::ShardProgressReport::is_drained) ||
        (heartbeat.has_progress() &&
         (!state_.active_moves.empty() || !heartbeat.shard_progress().empty())) ||
        heartbeat.final_log_id() != 0 || !heartbeat.new_schema_lags().empty()) {
      request_change();
    }
    response.set_is_handover_pending(
        heartbeat.is_stopping() &&
        (is_handover_pending(state_, monitor_, heartbeat.node().id()) ||
         is_quorum_handover_pending(state_, monitor_, heartbeat.node().id())));
    if (registration == RegistrationStatus::kRegistered &&
        heartbeat.map_version() < state_.version && !has_large_delta_in_flight(connection_id)) {
      proto::ClusterMapDelta delta = build_map_delta(state_, heartbeat.map_version());
      record_delta(delta, connection_id);
      *response.mutable_delta() = std::move(delta);
    }
    return response;
  }

  Runtime& runtime_;
  EventLoop& loop_;
  MetadataStore& store_;
  ControllerOptions options_;
  std::string state_prefix_;
  LeaderElection election_;
  // Always a state that was durable in the store.
  ClusterState state_;
  StoredState stored_state_{state_prefix_};
  bool has_state_ = false;
  // The workers that are abandoned in a write whose outcome `state_` does not show yet. A
  // registration lease for one of them would outlast its abandonment.
  std::set<NodeId> abandoned_worker_ids_;
  NodeMonitor monitor_;
  FailureDetector failure_detector_;
  HeartbeatPacer heartbeat_pacer_;
  WaitQueue suspicion_reported_;
  std::map<ConnectionId, TimePoint> large_delta_times_;
  // These nodes are asked to repeat their heartbeats once this controller leads.
  std::set<ConnectionId> rejected_connection_ids_;
  HorizonTracker horizon_tracker_;
  bool is_change_requested_ = false;
  WaitQueue change_requested_;
  std::unique_ptr<RpcServer> rpc_server_;
  RpcNode& rpc_node_;
  ConfirmationHistory confirmation_history_;
  AdminService admin_service_;
  AutomaticBalancer automatic_balancer_;
  QuorumService quorum_service_;
};

Controller::Controller(Runtime& runtime, MetadataStore& metadata_store,
                       const ControllerOptions& options) {
  validate_bootstrap_options(options.bootstrap);
  service_ = std::make_unique<Service>(runtime, metadata_store, options);
}

Controller::~Controller() = default;

}  // namespace tessera
