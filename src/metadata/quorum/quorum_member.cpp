#include "metadata/quorum/quorum_member.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <system_error>

namespace tessera {
namespace {

// Further requests are dropped. Their clients send later rounds.
constexpr size_t kMaxDeferredRequestCount = 4096;
constexpr Duration kCeilingRetryDelay = 1s;
constexpr Duration kMemberLoadWindow = 100ms;
// The request rate at which a loop lengthens its clients' interval, as the time per request.
constexpr Duration kMinTimePerRequest = 10us;
constexpr Duration kMaxLoadInterval = 5ms;

Timestamp add_ceiling_lead(Timestamp timestamp, Duration lead) {
  return timestamp + std::min<Timestamp>(lead.count(), kMaxTimestamp - timestamp);
}

}  // namespace

QuorumMember::QuorumMember(Runtime& runtime, RpcServer& rpc_server, FileSystem* file_system,
                           MemberRestartRecord* restart_record)
    : loop_(runtime.get_monitor_loop()),
      file_system_(file_system),
      restart_record_(restart_record),
      process_id_(loop_.generate_random() | 1) {
  if (restart_record != nullptr) {
    predecessor_.set_process_id(restart_record->process_id);
    predecessor_.set_timestamp(restart_record->timestamp);
    predecessor_.set_catalog_timestamp(restart_record->catalog_timestamp);
  }
  add_endpoint(rpc_server.get_monitor_node());
  for (size_t index = 0; index < runtime.get_loop_count(); ++index)
    add_endpoint(rpc_server.get_node(index));
  loop_.spawn_task(run_ceiling_writer());
}

void QuorumMember::add_endpoint(RpcNode& rpc_node) {
  Endpoint& endpoint = endpoints_.emplace_back(Endpoint{rpc_node, loop_.get_time()});
  rpc_node.register_handler<proto::QuorumRoundRequest>(
      [this, &endpoint](const proto::QuorumRoundRequest& request, RpcCaller caller) {
        endpoint.record_request();
        handle_round(endpoint, request, caller.connection_id);
      });
  rpc_node.register_handler<proto::QuorumStatusRequest>(
      [this, &rpc_node](const proto::QuorumStatusRequest& request, RpcCaller caller) {
        handle_status(rpc_node, request, caller);
      });
}

bool QuorumMember::try_answer_round(EventLoop& loop, const proto::QuorumRoundRequest& request,
                                    proto::QuorumRoundReply& reply) {
  const auto proposal = QuorumValues::read_message(request);
  {
    const std::lock_guard lock(mutex_);
    if (request.generation_number() <= seal_.generation().number()) {
      *reply.mutable_seal() = seal_;
      return true;
    }
    extend_ceiling(proposal.get_maximum());
    if (proposal.get_maximum() > durable_.ceiling) return false;
    values_.raise_to(proposal);
    values_.write_message(reply);
    if (restart_record_ != nullptr) {
      // The id is first, so that the predecessor's never has lower values than it has returned.
      restart_record_->process_id.store(process_id_, std::memory_order_release);
      restart_record_->timestamp.store(values_.timestamp, std::memory_order_release);
      restart_record_->catalog_timestamp.store(values_.catalog_timestamp,
                                               std::memory_order_release);
    }
  }
  reply.set_round_number(request.round_number());
  reply.set_member_index(request.member_index());
  reply.set_wall_time(loop.get_wall_time());
  return true;
}

void QuorumMember::handle_round(Endpoint& endpoint, const proto::QuorumRoundRequest& request,
                                ConnectionId connection_id) {
  // The request is for an earlier process, whose values and seal this one lacks.
  if (request.process_id() != process_id_) return;
  proto::QuorumRoundReply reply;
  if (try_answer_round(endpoint.rpc_node.get_loop(), request, reply)) {
    reply.set_min_interval_ns(static_cast<uint32_t>(endpoint.min_interval.count()));
    endpoint.rpc_node.send_to_connection(connection_id, reply);
  } else if (endpoint.deferred_requests.size() < kMaxDeferredRequestCount) {
    endpoint.deferred_requests.emplace_back(request, connection_id);
  }
}

void QuorumMember::handle_status(RpcNode& rpc_node, const proto::QuorumStatusRequest& request,
                                 RpcCaller caller) {
  const std::lock_guard lock(mutex_);
  if (durable_.disk_id == 0) {
    rpc_node.send_error(caller, SqlError(SqlState::kConnectionFailure,
                                         "the quorum ceiling file has not been synced"));
    return;
  }
  const proto::QuorumGeneration& generation = request.seal().generation();
  const auto is_this_process = [&](const proto::QuorumProcess& member) {
    return member.process_id() == process_id_;
  };
  if (request.seal().has_successor() && generation.number() > seal_.generation().number() &&
      std::ranges::any_of(generation.members(), is_this_process)) {
    seal_ = request.seal();
  }
  proto::QuorumStatusResponse response;
  response.set_process_id(process_id_);
  response.set_disk_id(durable_.disk_id);
  response.set_disk_ceiling(durable_.ceiling);
  values_.write_message(response);
  *response.mutable_predecessor() = predecessor_;
  if (seal_.has_successor()) *response.mutable_seal() = seal_;
  rpc_node.send_response(caller, response);
}

void QuorumMember::Endpoint::record_request() {
  ++load_window_request_count;
  const TimePoint now = rpc_node.get_loop().get_time();
  const Duration window = now - load_window_start;
  if (window < kMemberLoadWindow) return;
  const double load = static_cast<double>(load_window_request_count) *
                      (std::chrono::duration<double, std::nano>(kMinTimePerRequest) / window);
  min_interval = std::min(
      std::chrono::duration_cast<Duration>(std::max(min_interval, kMinTimePerRequest) * load),
      kMaxLoadInterval);
  load_window_start = now;
  load_window_request_count = 0;
}

void QuorumMember::extend_ceiling(Timestamp timestamp) {
  if (add_ceiling_lead(timestamp, kQuorumCeilingLead / 2) <=
      std::max(target_ceiling_, durable_.ceiling)) {
    return;
  }
  target_ceiling_ = add_ceiling_lead(timestamp, kQuorumCeilingLead);
  loop_.post_callback([this] { target_changes_.notify_all(); });
}

std::optional<CeilingRecord> QuorumMember::find_pending_record() {
  const std::lock_guard lock(mutex_);
  if (durable_.disk_id != 0 && target_ceiling_ <= durable_.ceiling) return std::nullopt;
  return CeilingRecord{durable_.disk_id, target_ceiling_};
}

Task<> QuorumMember::run_ceiling_writer() {
  while (true) {
    const std::optional<CeilingRecord> record = find_pending_record();
    if (!record) {
      co_await target_changes_.wait_for_notification(loop_);
      continue;
    }
    bool has_failed = false;
    try {
      co_await write_ceiling(*record);
    } catch (const std::system_error& error) {
      // The next attempt writes the whole record again, so it does not rely on the failed sync.
      spdlog::warn("cannot write the quorum ceiling file: {}", error.what());
      has_failed = true;
    }
    if (has_failed) co_await loop_.sleep_for(kCeilingRetryDelay);
    for (Endpoint& endpoint : endpoints_) {
      endpoint.rpc_node.get_loop().post_callback([this, &endpoint] {
        for (const auto& [request, connection_id] : std::exchange(endpoint.deferred_requests, {}))
          handle_round(endpoint, request, connection_id);
      });
    }
  }
}

Task<> QuorumMember::write_ceiling(CeilingRecord record) {
  const bool is_first_write = record.disk_id == 0;
  if (is_first_write && file_system_ != nullptr) {
    // The earlier process can have left its record unsynced, so that is written again.
    CeilingRecord stored;
    co_await loop_.run_blocking(BlockingPool::kLog,
                                [&] { stored = read_ceiling_file(*file_system_); });
    record = {stored.disk_id, std::max(stored.ceiling, record.ceiling)};
  }
  if (record.disk_id == 0) record.disk_id = loop_.generate_random() | 1;
  if (file_system_ != nullptr) {
    co_await loop_.run_blocking(BlockingPool::kLog,
                                [&] { write_ceiling_file(*file_system_, record, is_first_write); });
  }
  const std::lock_guard lock(mutex_);
  durable_ = record;
}

}  // namespace tessera
