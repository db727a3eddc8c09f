#include "metadata/cluster_client.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <optional>

#include "common/metrics.h"
#include "metadata/health/failed_worker_filter.h"
#include "metadata/health/peer_prober.h"
#include "metadata/heartbeat.h"
#include "metadata/log_witnesses.h"
#include "metadata/map_file.h"
#include "metadata/map_history.h"
#include "metadata/membership.pb.h"
#include "metadata/schema_lag_codec.h"
#include "metadata/usage_marker.h"
#include "runtime/network.h"

namespace tessera {
namespace {

constexpr Duration kHeartbeatTimeout = 2s;
// Heartbeats go to every controller once the leader has not answered for this long.
constexpr Duration kLeaderResponseTimeout = 500ms;
constexpr Duration kMissingLeaderLogInterval = 5s;
constexpr Duration kFreeSpaceInterval = 1s;
constexpr Duration kHandoverTimeout = 10s;
constexpr Duration kHandoverPollInterval = 50ms;
// The new primaries need this worker's votes to skip its leases, and coordinators need the new map.
constexpr Duration kHandoverGracePeriod = 300ms;
constexpr Duration kCleanStopTimeout = 500ms;

void merge_report(const LoopReport& report, proto::NodeHeartbeatRequest& request) {
  request.mutable_lagging_shards()->Add(report.lagging_shards.begin(), report.lagging_shards.end());
  request.mutable_unserved_shards()->Add(report.unserved_shards.begin(),
                                         report.unserved_shards.end());
  request.mutable_incomplete_shards()->Add(report.incomplete_shards.begin(),
                                           report.incomplete_shards.end());
  request.mutable_current_lagging_shards()->Add(report.current_lagging_shards.begin(),
                                                report.current_lagging_shards.end());
  for (const LaggingFollower& follower : report.lagging_followers) {
    proto::LaggingFollowerReport& entry = *request.add_lagging_followers();
    entry.set_shard_id(follower.shard_id);
    entry.set_node_id(follower.node_id);
  }
  for (const SchemaLagUpdate& update : report.new_schema_lags)
    *request.add_new_schema_lags() = encode_schema_lag_update(update);
  for (const SchemaLagUpdate& update : report.ended_schema_lags)
    *request.add_ended_schema_lags() = encode_schema_lag_update(update);
  request.set_has_unmapped_epoch(request.has_unmapped_epoch() || report.has_unmapped_epoch);
  request.set_max_timestamp(std::max(request.max_timestamp(), report.max_timestamp));
  request.set_max_clock(std::max(request.max_clock(), report.clock));
  request.set_is_starting(request.is_starting() || report.is_starting);
  request.set_is_disk_full(request.is_disk_full() || report.is_disk_full);
  request.set_utilization_percent(
      std::max(request.utilization_percent(), report.utilization_percent));
  request.set_recovered_log_id(report.recovered_log_id);
  request.set_max_epoch(std::max(request.max_epoch(), report.max_epoch));
  request.set_max_id_block(std::max(request.max_id_block(), report.max_id_block));
  request.set_oldest_snapshot(std::min(request.oldest_snapshot(), report.oldest_snapshot));
  if (report.horizon_limit <
      (request.has_horizon_limit() ? request.horizon_limit() : kMaxTimestamp))
    request.set_horizon_limit(report.horizon_limit);
  request.set_sync_delay_nanoseconds(
      std::max<uint64_t>(request.sync_delay_nanoseconds(), report.sync_delay.count()));
  for (const ShardProgress& progress : report.shard_progress) {
    proto::ShardProgressReport& entry = *request.add_shard_progress();
    entry.set_shard_id(progress.shard_id);
    entry.set_epoch(progress.epoch);
    entry.mutable_members()->Add(progress.members.begin(), progress.members.end());
    entry.set_copied_byte_count(progress.copied_byte_count);
    entry.set_lag_entry_count(progress.lag_entry_count);
    entry.set_is_drained(progress.is_drained);
    entry.set_is_blocked(progress.is_blocked);
    entry.set_unreachable_target(progress.unreachable_target);
  }
}

// Returns the record of the last process of `node_id` that has saved `map`, or an empty one.
proto::ClusterNodeRecord find_saved_record(const proto::ClusterMapDelta& map, NodeId node_id) {
  const auto node = std::ranges::find(map.nodes(), node_id, &proto::ClusterNodeRecord::id);
  return node == map.nodes().end() || node->is_removed() ? proto::ClusterNodeRecord() : *node;
}

// True if a replica of `worker_id` is from an unclosed copy, and has not caught up since.
bool has_copied_replica(const proto::ClusterMapDelta& map, NodeId worker_id) {
  return std::ranges::any_of(map.shards(), [&](const proto::ClusterShardRecord& shard) {
    return std::ranges::any_of(shard.missing_logs(), [&](const proto::MissingLog& log) {
      return log.node_id() == worker_id && log.has_copy();
    });
  });
}

std::vector<ShardId> list_unverified_shards(const ClusterMap& map) {
  std::vector<ShardId> shard_ids;
  for (ShardId id = 0; id < map.shards.size(); ++id) {
    if (map.shards[id].is_epoch_unverified) shard_ids.push_back(id);
  }
  return shard_ids;
}

// All members other than `loops_`, `prober_` and the atomic ones belong to loop 0.
class HeartbeatClient final : public ClusterClient {
 public:
  HeartbeatClient(Runtime& runtime, RpcServer& rpc_server, NodeRole role,
                  const NodeOptions& options)
      : runtime_(runtime),
        loop_(runtime.get_loop(0)),
        rpc_server_(rpc_server),
        rpc_node_(rpc_server.get_node(0)),
        controller_addresses_(options.controller_addresses),
        log_witnesses_(rpc_node_, derive_node_id(options.name)),
        prober_(rpc_server.get_monitor_node(), role, [this](PeerProber::Suspicions suspicions) {
          loop_.post_callback(
              [this, suspicions = std::move(suspicions)] { receive_suspicions(suspicions); });
        }) {
    for (size_t index = 0; index < runtime.get_loop_count(); ++index) {
      loops_.emplace_back(rpc_server.get_node(index));
    }
    node_.set_id(derive_node_id(options.name));
    node_.set_name(options.name);
    node_.set_role(static_cast<uint32_t>(role));
    node_.set_rpc_address(options.advertised_address.empty() ? options.listen_address
                                                             : options.advertised_address);
    node_.set_zone(options.zone);
    node_.set_listener_id(options.listener_id);
    write_version_range(options.supported_versions, node_);
    node_.set_loop_count(loops_.size());
    node_.set_process_token(loop_.generate_random());
    rpc_node_.register_handler<proto::ClusterMapDelta>(
        [this](const proto::ClusterMapDelta& delta, RpcCaller) { receive_delta(delta); });
    rpc_node_.register_handler<proto::PeerProbeRequest>(
        [this](const proto::PeerProbeRequest& request, RpcCaller) {
          wake_sender();
          prober_.watch_target(request.node_id());
        });
    if (role == NodeRole::kWorker) {
      rpc_node_.register_handler<proto::ClusterMapRequest>(
          [this](const proto::ClusterMapRequest& request, RpcCaller caller) {
            rpc_node_.send_response(caller, map_->version > request.map_version()
                                                ? newest_map_.map()
                                                : proto::ClusterMapDelta::default_instance());
          });
      rpc_node_.register_handler<proto::MembershipRequest>(
          [this](const proto::MembershipRequest& request, RpcCaller caller) {
            rpc_node_.send_response(caller, report_membership(request));
          });
      newest_map_ = map_file_.emplace(runtime.get_file_system()).load_map();
      predecessor_ = find_saved_record(newest_map_.map(), node_.id());
      is_unclosed_copy_ = is_unclosed_copy(runtime.get_file_system());
      free_byte_count_ = runtime.get_file_system().get_free_byte_count();
      loop_.spawn_task(measure_free_space());
    }
    loop_.spawn_task(send_heartbeats());
    loop_.spawn_task(install_maps());
  }

  ClusterView& get_view(size_t loop_index) override { return loops_[loop_index].view; }
  void add_reporter(size_t loop_index, std::function<void(LoopReport&)> reporter) override {
    loops_[loop_index].reporters.push_back(std::move(reporter));
  }
  void request_heartbeat() override {
    loop_.post_callback([this] {
      has_progress_ = true;
      wake_sender();
    });
  }
  void record_synced_frame(uint64_t first_segment_id, uint64_t frame_count) override {
    log_witnesses_.record_synced_frame(first_segment_id, frame_count);
  }
  Task<> hand_over_primaries() override {
    is_stopping_ = is_handover_pending_ = true;
    const TimePoint deadline = loop_.get_time() + kHandoverTimeout;
    for (TimePoint busy_time = loop_.get_time();
         loop_.get_time() < busy_time + kHandoverGracePeriod;) {
      wake_sender();
      co_await loop_.sleep_for(kHandoverPollInterval);
      if ((is_handover_pending_ && leader_index_) || has_running_statement_)
        busy_time = loop_.get_time();
      if (busy_time < deadline) continue;
      spdlog::warn("stopping with primaries or statements left after {} s", kHandoverTimeout / 1s);
      break;
    }
  }
  Task<> record_clean_stop(uint64_t final_log_id) override {
    final_log_id_ = final_log_id;
    wake_sender();
    const TimePoint deadline = loop_.get_time() + kCleanStopTimeout;
    while (recorded_log_id_ != final_log_id) {
      if (co_await map_received_.wait_for_notification(loop_, deadline)) continue;
      spdlog::warn("no controller has recorded the clean stop");
      break;
    }
    try {
      co_await loop_.run_blocking(BlockingPool::kLog, [&file_system = runtime_.get_file_system()] {
        remove_usage_marker(file_system);
      });
    } catch (const std::runtime_error& error) {
      spdlog::warn("could not mark the data directory as closed: {}", error.what());
    }
  }
  [[nodiscard]] Timestamp get_garbage_collection_horizon() const override { return horizon_; }
  [[nodiscard]] Timestamp get_vacuum_horizon() const override { return vacuum_horizon_; }
  [[nodiscard]] Timestamp get_min_clock_timestamp() const override { return min_clock_timestamp_; }
  [[nodiscard]] uint64_t get_max_known_id_block() const override { return max_known_id_block_; }

 private:
  struct LoopState {
    explicit LoopState(RpcNode& rpc_node) : view(rpc_node), failed_workers(rpc_node) {}
    ClusterView view;
    // Coordinators only.
    FailedWorkerFilter failed_workers;
    std::vector<std::function<void(LoopReport&)>> reporters;
  };

  Task<> send_heartbeats() {
    // Reporters are added after the constructor returns.
    co_await loop_.yield_thread();
    leader_response_time_ = missing_leader_log_time_ = loop_.get_time();
    while (true) {
      const TimePoint next_heartbeat_time = loop_.get_time() + kHeartbeatInterval;
      is_heartbeat_requested_ = false;
      const TimePoint start_time = loop_.get_time();
      co_await build_request();
      if (is_active_) {
        request_.set_foreground_delay_nanoseconds(std::max<uint64_t>(
            1, (loop_.get_time() - start_time).count() + request_.sync_delay_nanoseconds()));
      }
      has_running_statement_ = std::exchange(has_reported_statement_, false);
      if (std::exchange(is_active_, false)) prober_.mark_active(request_.utilization_percent());
      *request_.mutable_peer_health() = peer_health_;
      if (loop_.get_time() < idle_deadline_ && is_idle_heartbeat(request_)) {
        // An omitted heartbeat lacks no response.
        leader_response_time_ = loop_.get_time();
      } else {
        send_request();
      }
      while (!is_heartbeat_requested_ &&
             co_await progress_.wait_for_notification(loop_, next_heartbeat_time)) {
      }
    }
  }

  // A blocked loop delays the heartbeat, so the controller treats it as a failure of the node. For
  // a loop that is computing, see RpcPeer::poll_busy_time.
  Task<> build_request() {
    request_.Clear();
    *request_.mutable_node() = node_;
    request_.set_replaced_incarnation(replaced_incarnation_);
    request_.set_map_version(installed_version_);
    request_.set_abandonment_version(installed_abandonment_version_);
    request_.set_required_cluster_version(encode_cluster_version(installed_required_version_));
    request_.set_departure_version(map_->departure_version);
    request_.set_max_map_version(newest_map_.map().version());
    request_.set_map_term_token(newest_map_.map().term_token());
    request_.set_leader_term_token(leader_term_token_);
    request_.mutable_unverified_shards()->Add(unverified_shards_.begin(), unverified_shards_.end());
    request_.set_cluster_id(newest_map_.map().cluster_id());
    request_.set_has_registration_lease(loop_.get_time() < registration_lease_expiry_);
    if (!is_coordinator() && (has_unconfirmed_shard_ || !request_.has_registration_lease())) {
      request_.mutable_controller_addresses()->Add(controller_addresses_.begin(),
                                                   controller_addresses_.end());
    }
    if (std::exchange(is_newest_map_needed_, false))
      *request_.mutable_newest_map() = newest_map_.map();
    log_witnesses_.add_witnessed_positions(request_);
    request_.set_worker_count(worker_count_);
    request_.set_has_progress(std::exchange(has_progress_, false));
    request_.set_is_stopping(is_stopping_);
    request_.set_is_leader_unreachable(is_leader_unreachable_);
    request_.set_has_idle_interval(has_idle_interval_);
    request_.set_final_log_id(final_log_id_);
    request_.set_max_epoch(newest_map_.max_epoch());
    request_.set_max_id_block(newest_map_.max_id_block());
    request_.set_oldest_snapshot(kMaxTimestamp);
    // Callbacks run in FIFO order, so each loop has `installed_version_` when it reports.
    missing_report_count_ = loops_.size();
    for (size_t index = 0; index < loops_.size(); ++index) {
      runtime_.get_loop(index).post_callback([this, index] { collect_report(index); });
    }
    while (missing_report_count_ > 0) co_await progress_.wait_for_notification(loop_);
  }

  // Runs on loop `loop_index`.
  void collect_report(size_t loop_index) {
    LoopReport report{.is_active = loops_[loop_index].view.take_usage_flag(),
                      .utilization_percent =
                          runtime_.get_loop(loop_index).get_network().get_utilization_percent()};
    for (const auto& reporter : loops_[loop_index].reporters) reporter(report);
    loop_.post_callback([this, report = std::move(report)] {
      merge_report(report, request_);
      is_active_ |= report.is_active;
      max_follower_lag_ = std::max(max_follower_lag_, report.max_follower_lag);
      has_reported_statement_ |= report.has_running_statement;
      if (--missing_report_count_ > 0) return;
      if (report.first_segment_id != 0) add_log_report(report);
      request_.set_free_byte_count(free_byte_count_ -
                                   std::min(free_byte_count_, report.reserved_byte_count));
      progress_.notify_all();
    });
  }

  // All loops share one log. Requires the merged reports in `request_`.
  void add_log_report(const LoopReport& report) {
    proto::LogPosition& position = *request_.mutable_node()->mutable_log_position();
    position.set_first_segment_id(report.first_segment_id);
    position.set_frame_count(report.frame_count);
    static auto& lag_gauge =
        get_gauge("replica_lag_entries",
                  "The most committed entries that a follower of this worker's primaries lacks.");
    lag_gauge.Set(static_cast<double>(std::exchange(max_follower_lag_, 0)));
    if (request_.node().incarnation() != 0 && request_.lagging_shards().empty()) return;
    proto::RecoveredDirectory& directory = *request_.mutable_recovered_directory();
    directory.set_incarnation(predecessor_.incarnation());
    directory.add_segment_ids(predecessor_.log_position().first_segment_id());
    directory.mutable_segment_ids()->Add(report.recovered_segment_ids.begin(),
                                         report.recovered_segment_ids.end());
    directory.set_frame_count(report.recovered_frame_count);
    directory.set_is_unclosed_copy(is_unclosed_copy_);
    directory.set_age_nanoseconds((loop_.get_time() - start_time_).count());
    directory.mutable_final_position()->set_first_segment_id(report.previous_first_segment_id);
    directory.mutable_final_position()->set_frame_count(report.previous_frame_count);
  }

  void send_request() {
    const TimePoint now = loop_.get_time();
    request_.set_wall_time(loop_.get_wall_time());
    idle_deadline_ = TimePoint::min();
    if (now - leader_response_time_ > kLeaderResponseTimeout) {
      leader_index_.reset();
      if (!map_->shards.empty()) request_map_from_worker();
    }
    if (now - std::max(leader_response_time_, missing_leader_log_time_) >
        kMissingLeaderLogInterval) {
      missing_leader_log_time_ = now;
      spdlog::warn("no controller of {} is reachable and leading{}",
                   fmt::join(controller_addresses_, ", "), std::exchange(last_failure_, ""));
    }
    for (size_t index = 0; index < controller_addresses_.size(); ++index) {
      if (leader_index_.has_value() && index != *leader_index_) continue;
      rpc_node_.get_peer(controller_addresses_[index], kHeartbeatLoopIndex)
          .start_call<proto::NodeHeartbeatResponse>(
              request_, kHeartbeatTimeout,
              [this, index, now](const RpcResult<proto::NodeHeartbeatResponse>& result) {
                if (result.error) last_failure_ = ": " + result.error->message;
                if (result.status == RpcStatus::kOk && result.response.is_leader()) {
                  receive_response(index, result.response);
                  record_confirmations(result.response, now);
                } else if (last_leader_index_ == index) {
                  record_leader_failure(result.status);
                }
              });
    }
  }

  // `response` is the leader's answer to the heartbeat that was sent at `request_time`.
  void record_confirmations(const proto::NodeHeartbeatResponse& response, TimePoint request_time) {
    if (response.grants_registration_lease()) {
      registration_lease_expiry_ =
          std::max(registration_lease_expiry_, request_time + kRegistrationLeaseDuration);
    }
    if (response.has_confirmed_shard() && response.delta().version() <= map_->version)
      map_confirmation_time_ = std::max(map_confirmation_time_, request_time);
  }

  void record_leader_failure(RpcStatus status) {
    const bool was_unreachable =
        std::exchange(is_leader_unreachable_, status == RpcStatus::kNotDelivered);
    if (leader_index_ || (is_leader_unreachable_ && !was_unreachable)) wake_sender();
    leader_index_.reset();
  }

  [[nodiscard]] bool is_coordinator() const { return !map_file_.has_value(); }

  proto::MembershipResponse report_membership(const proto::MembershipRequest& request) {
    proto::MembershipResponse response;
    if (request.receiver_id() != node_.id()) return response;
    const auto node = map_->nodes.find(request.node_id());
    response.set_map_version(map_->version);
    response.set_is_member(node != map_->nodes.end() &&
                           node->second.incarnation == request.incarnation());
    if (request.shard_id() < map_->shards.size())
      response.set_replicas_version(map_->shards[request.shard_id()].replicas_version);
    if (map_confirmation_time_ == TimePoint::min()) return response;
    const Duration age = loop_.get_time() - map_confirmation_time_;
    response.set_map_age_nanoseconds(age.count());
    if (age > kHeartbeatInterval && loop_.get_time() < idle_deadline_) wake_sender();
    return response;
  }

  void request_map_from_worker() {
    const ShardPlacement& shard = map_->shards[loop_.generate_random() % map_->shards.size()];
    const NodeId worker_id = shard.replicas[loop_.generate_random() % shard.replicas.size()];
    proto::ClusterMapRequest request;
    request.set_map_version(map_->version);
    rpc_node_.get_peer(map_->nodes.at(worker_id).rpc_address, 0)
        .start_call<proto::ClusterMapDelta>(
            request, kHeartbeatTimeout, [this](const RpcResult<proto::ClusterMapDelta>& result) {
              if (result.status == RpcStatus::kOk) receive_worker_map(result.response);
            });
  }

  // The controller recognizes a replaced or abandoned process by its map version, so this process
  // installs only maps in which it is a member.
  void receive_worker_map(const proto::ClusterMapDelta& map) {
    if (map.version() <= map_->version || !is_successor_map(map)) return;
    const auto node = std::ranges::find(map.nodes(), node_.id(), &proto::ClusterNodeRecord::id);
    if (node == map.nodes().end() || node->is_removed()) {
      // The other coordinators no longer respect this one's table locks.
      if (is_coordinator()) exit_as_rejected(kRemovalReason);
    } else if (node->process_token() != node_.process_token() &&
               node->incarnation() > node_.incarnation()) {
      if (is_coordinator() && node->is_alive()) exit_as_rejected(describe_replacement(*node));
    } else if (node_.incarnation() >= node->abandonment().map_version()) {
      receive_delta(map);
    }
  }

  // False if the metadata has been restored, and has not been recovered from this node's map.
  [[nodiscard]] bool is_successor_map(const proto::ClusterMapDelta& delta) const {
    return contains_map(delta.history(), newest_map_.map().term_token(),
                        newest_map_.map().version());
  }

  void receive_suspicions(const PeerProber::Suspicions& suspicions) {
    if (suspicions.empty() && peer_health_.suspicions().empty()) return;
    peer_health_.mutable_suspicions()->Assign(suspicions.begin(), suspicions.end());
    wake_sender();
    if (!is_coordinator()) return;
    for (size_t index = 0; index < loops_.size(); ++index) {
      runtime_.get_loop(index).post_callback([&state = loops_[index], suspicions] {
        state.failed_workers.set_suspicions(suspicions);
      });
    }
  }

  void wake_sender() {
    is_heartbeat_requested_ = true;
    idle_deadline_ = TimePoint::min();
    progress_.notify_all();
  }

  void exit_as_rejected(const std::string& reason) {
    const std::string message = "the controller rejected this node: " + reason;
    // Other refusals of a registration can be temporary.
    if (node_.incarnation() == 0 && reason != kAbandonmentReason)
      return runtime_.terminate_process(message);
    runtime_.terminate_without_restart(message);
  }

  void receive_response(size_t controller_index, const proto::NodeHeartbeatResponse& response) {
    if (!response.rejection_reason().empty()) return exit_as_rejected(response.rejection_reason());
    leader_index_ = last_leader_index_ = controller_index;
    is_leader_unreachable_ = false;
    leader_response_time_ = loop_.get_time();
    const Duration interval(response.interval_nanoseconds());
    has_idle_interval_ = interval > kHeartbeatInterval;
    if (!is_heartbeat_requested_) {
      idle_deadline_ = has_idle_interval_ ? loop_.get_time() + interval - kHeartbeatInterval / 2
                                          : TimePoint::min();
    }
    if (is_stopping_) is_handover_pending_ = response.is_handover_pending();
    horizon_ = response.garbage_collection_horizon();
    vacuum_horizon_ = response.vacuum_horizon();
    min_clock_timestamp_ = response.min_clock_timestamp();
    max_known_id_block_ = std::max(max_known_id_block_.load(), response.max_id_block());
    if (response.has_delta()) receive_delta(response.delta());
    // The leader appoints no primary until the workers have returned its token.
    if (std::exchange(leader_term_token_, response.leader_term_token()) !=
            response.leader_term_token() &&
        !is_coordinator()) {
      wake_sender();
    }
    if (response.needs_newest_map()) {
      is_newest_map_needed_ = true;
      wake_sender();
    }
    if (response.incarnation_to_replace() != 0) {
      replaced_incarnation_ = response.incarnation_to_replace();
      wake_sender();
    }
  }

  // The controller sends a map only after it has durably recorded this process's token, so the
  // first map is at least as recent as the start of the process.
  void receive_delta(const proto::ClusterMapDelta& delta) {
    if (delta.version() <= map_->version || delta.base_version() > map_->version) return;
    if (!is_successor_map(delta)) return;
    const std::string conflict = describe_version_conflict(
        read_version_range(node_), decode_cluster_version(delta.required_cluster_version()));
    if (!conflict.empty()) return exit_as_rejected(conflict);
    for (const proto::ClusterNodeRecord& node : delta.nodes()) {
      if (node.id() == node_.id() && node.process_token() == node_.process_token()) {
        receive_own_record(node);
      }
    }
    if (node_.incarnation() == 0) return;

    auto map = std::make_shared<ClusterMap>(*map_);
    // A worker's whole map omits the removed nodes.
    if (delta.base_version() == 0) map->nodes.clear();
    apply_map_delta(delta, *map);
    map_ = std::move(map);
    if (!is_coordinator()) unverified_shards_ = list_unverified_shards(*map_);
    has_unconfirmed_shard_ =
        !is_coordinator() && std::ranges::any_of(map_->shards, &ShardPlacement::is_unconfirmed);
    worker_count_ = std::ranges::count_if(
        map_->nodes, [](const auto& entry) { return entry.second.role == NodeRole::kWorker; });
    must_save_map_ |= map_file_ && must_save_delta(delta, newest_map_.map(), node_.id());
    merge_map_delta(delta, newest_map_);
    rpc_server_.set_cluster_id(delta.cluster_id());
    map_received_.notify_all();
  }

  Task<> measure_free_space() {
    while (true) {
      co_await loop_.sleep_for(kFreeSpaceInterval);
      const auto byte_count = std::make_shared<uint64_t>();
      co_await loop_.run_blocking(BlockingPool::kRead,
                                  [&file_system = runtime_.get_file_system(), byte_count] {
                                    *byte_count = file_system.get_free_byte_count();
                                  });
      free_byte_count_ = *byte_count;
    }
  }

  Task<> install_maps() {
    while (true) {
      while (installed_version_ == map_->version) {
        co_await map_received_.wait_for_notification(loop_);
      }
      const std::shared_ptr<const ClusterMap> map = map_;
      if (!map->shards.empty()) {
        if (map_file_ && std::exchange(must_save_map_, false) && !co_await try_save_map(*map_file_))
          co_return;
        for (size_t index = 0; index < loops_.size(); ++index) {
          runtime_.get_loop(index).post_callback([&state = loops_[index], map, node_id = node_.id(),
                                                  incarnation = node_.incarnation(),
                                                  filters_workers = is_coordinator()] {
            if (filters_workers) state.failed_workers.set_map(map);
            state.view.install_map(map, node_id, incarnation);
          });
        }
        std::vector<NodeInfo> targets = list_probe_targets(*map, node_.id(), get_node_role(node_));
        peer_health_.set_target_count(targets.size());
        prober_.set_targets(std::move(targets));
        if (!is_coordinator()) log_witnesses_.choose_witnesses(*map);
      }
      installed_version_ = map->version;
      installed_abandonment_version_ = map->abandonment_version;
      installed_required_version_ = map->required_version;
    }
  }

  Task<bool> try_save_map(MapFile& map_file) {
    FileSystem& file_system = runtime_.get_file_system();
    const bool needs_marker =
        final_log_id_ == 0 && !has_copied_replica(newest_map_.map(), node_.id());
    try {
      co_await loop_.run_blocking(BlockingPool::kLog,
                                  [&map_file, &file_system, needs_marker, saved_map = newest_map_] {
                                    map_file.save_map(saved_map);
                                    if (needs_marker) create_usage_marker(file_system);
                                  });
      co_return true;
    } catch (const std::runtime_error& error) {
      runtime_.terminate_process(fmt::format("could not save the cluster map: {}", error.what()));
      co_return false;
    }
  }

  void receive_own_record(const proto::ClusterNodeRecord& node) {
    if (!node.exit_reason().empty()) return exit_as_rejected(node.exit_reason());
    recorded_log_id_ = node.final_log_id();
    if (node_.incarnation() == 0) {
      spdlog::info("registered {} with incarnation {}", node.name(), node.incarnation());
      node_.set_incarnation(node.incarnation());
      node_.set_incarnation_term_token(node.incarnation_term_token());
    }
  }

  Runtime& runtime_;
  EventLoop& loop_;
  const TimePoint start_time_ = loop_.get_time();
  RpcServer& rpc_server_;
  RpcNode& rpc_node_;
  std::vector<std::string> controller_addresses_;
  std::deque<LoopState> loops_;
  std::atomic<uint64_t> max_known_id_block_ = 0;
  std::atomic<Timestamp> horizon_ = 0;
  std::atomic<Timestamp> vacuum_horizon_ = 0;
  std::atomic<Timestamp> min_clock_timestamp_ = 0;

  proto::ClusterNodeRecord node_;
  uint64_t replaced_incarnation_ = 0;
  std::shared_ptr<const ClusterMap> map_ = std::make_shared<ClusterMap>();
  uint32_t worker_count_ = 0;
  uint64_t installed_version_ = 0;
  uint64_t installed_abandonment_version_ = 0;
  ClusterVersion installed_required_version_ = ClusterVersion::kUnassigned;
  // Equal to `map_` once that is set, and until then the map that the previous process saved.
  proto::SavedClusterMap newest_map_;
  bool is_newest_map_needed_ = false;
  uint64_t leader_term_token_ = 0;
  // Workers only.
  std::optional<MapFile> map_file_;
  std::vector<ShardId> unverified_shards_;
  bool has_unconfirmed_shard_ = false;
  // The last process that has saved a map in the data directory before this one.
  proto::ClusterNodeRecord predecessor_;
  bool is_unclosed_copy_ = false;
  TimePoint registration_lease_expiry_ = TimePoint::min();
  // The last time at which `map_` is known to have been the leader's map.
  TimePoint map_confirmation_time_ = TimePoint::min();
  bool must_save_map_ = false;
  bool has_progress_ = false;
  bool is_stopping_ = false;
  bool is_handover_pending_ = false;
  // Of the closed log, and according to the controller.
  uint64_t final_log_id_ = 0;
  uint64_t recorded_log_id_ = 0;
  // According to the last complete set of reports, and to the one that is being collected.
  bool has_running_statement_ = false;
  bool has_reported_statement_ = false;
  uint64_t max_follower_lag_ = 0;
  uint64_t free_byte_count_ = 0;
  WaitQueue map_received_;

  std::optional<size_t> leader_index_;
  // It outlasts a failure of that leader.
  std::optional<size_t> last_leader_index_;
  bool is_leader_unreachable_ = false;
  TimePoint leader_response_time_;
  bool has_idle_interval_ = false;
  // Idle heartbeats are omitted until then.
  TimePoint idle_deadline_ = TimePoint::min();
  TimePoint missing_leader_log_time_;
  std::string last_failure_;
  proto::NodeHeartbeatRequest request_;
  size_t missing_report_count_ = 0;
  bool is_heartbeat_requested_ = false;
  WaitQueue progress_;

  LogWitnesses log_witnesses_;
  PeerProber prober_;
  proto::PeerHealthReport peer_health_;
  bool is_active_ = false;
};

}  // namespace

std::unique_ptr<ClusterClient> create_cluster_client(Runtime& runtime, RpcServer& rpc_server,
                                                     NodeRole role, const NodeOptions& options) {
  return std::make_unique<HeartbeatClient>(runtime, rpc_server, role, options);
}

}  // namespace tessera
