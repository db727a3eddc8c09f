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
// The request rate at which a member lengthens its clients' interval, as the time per request.
constexpr Duration kMinTimePerRequest = 10us;
constexpr Duration kMaxLoadInterval = 5ms;

Timestamp add_ceiling_lead(Timestamp timestamp, Duration lead) {
  return timestamp + std::min<Timestamp>(lead.count(), kMaxTimestamp - timestamp);
}

}  // namespace

QuorumMember::QuorumMember(RpcNode& rpc_node, FileSystem* file_system)
    : rpc_node_(rpc_node),
      loop_(rpc_node.get_loop()),
      file_system_(file_system),
      process_id_(loop_.generate_random() | 1),
      load_window_start_(loop_.get_time()) {
  rpc_node.register_handler<proto::QuorumRoundRequest>(
      [this](const proto::QuorumRoundRequest& request, RpcCaller caller) {
        record_request();
        handle_round(request, caller.connection_id);
      });
  rpc_node.register_handler<proto::QuorumStatusRequest>(
      [this](const proto::QuorumStatusRequest& request, RpcCaller caller) {
        handle_status(request, caller);
      });
  loop_.spawn_task(run_ceiling_writer());
}

void QuorumMember::handle_round(const proto::QuorumRoundRequest& request,
                                ConnectionId connection_id) {
  // The request is for an earlier process, whose values and seal this one lacks.
  if (request.process_id() != process_id_) return;
  proto::QuorumRoundReply reply;
  if (request.generation_number() <= seal_.generation().number()) {
    *reply.mutable_seal() = seal_;
    rpc_node_.send_to_connection(connection_id, reply);
    return;
  }
  const auto proposal = QuorumValues::read_message(request);
  extend_ceiling(proposal.get_maximum());
  if (proposal.get_maximum() > durable_.ceiling) {
    if (deferred_requests_.size() < kMaxDeferredRequestCount)
      deferred_requests_.emplace_back(request, connection_id);
    return;
  }
  values_.raise_to(proposal);
  values_.write_message(reply);
  reply.set_round_number(request.round_number());
  reply.set_member_index(request.member_index());
  reply.set_wall_time(loop_.get_wall_time());
  reply.set_min_interval_ns(static_cast<uint32_t>(min_interval_.count()));
  rpc_node_.send_to_connection(connection_id, reply);
}

void QuorumMember::handle_status(const proto::QuorumStatusRequest& request, RpcCaller caller) {
  if (durable_.disk_id == 0) {
    rpc_node_.send_error(caller, SqlError(SqlState::kConnectionFailure,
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
  if (seal_.has_successor()) *response.mutable_seal() = seal_;
  rpc_node_.send_response(caller, response);
}

void QuorumMember::record_request() {
  ++load_window_request_count_;
  const TimePoint now = loop_.get_time();
  const Duration window = now - load_window_start_;
  if (window < kMemberLoadWindow) return;
  const double load = static_cast<double>(load_window_request_count_) *
                      (std::chrono::duration<double, std::nano>(kMinTimePerRequest) / window);
  min_interval_ = std::min(
      std::chrono::duration_cast<Duration>(std::max(min_interval_, kMinTimePerRequest) * load),
      kMaxLoadInterval);
  load_window_start_ = now;
  load_window_request_count_ = 0;
}

void QuorumMember::extend_ceiling(Timestamp timestamp) {
  if (add_ceiling_lead(timestamp, kQuorumCeilingLead / 2) <=
      std::max(target_ceiling_, durable_.ceiling)) {
    return;
  }
  target_ceiling_ = add_ceiling_lead(timestamp, kQuorumCeilingLead);
  target_changes_.notify_all();
}

Task<> QuorumMember::run_ceiling_writer() {
  while (true) {
    while (durable_.disk_id != 0 && target_ceiling_ <= durable_.ceiling)
      co_await target_changes_.wait_for_notification(loop_);
    bool has_failed = false;
    try {
      co_await write_ceiling();
    } catch (const std::system_error& error) {
      // The next attempt writes the whole record again, so it does not rely on the failed sync.
      spdlog::warn("cannot write the quorum ceiling file: {}", error.what());
      has_failed = true;
    }
    if (has_failed) co_await loop_.sleep_for(kCeilingRetryDelay);
    for (const auto& [request, connection_id] : std::exchange(deferred_requests_, {}))
      handle_round(request, connection_id);
  }
}

Task<> QuorumMember::write_ceiling() {
  CeilingRecord record = durable_;
  const bool is_first_write = record.disk_id == 0;
  if (is_first_write && file_system_ != nullptr) {
    // The earlier process can have left this record unsynced, so it is written again.
    co_await loop_.run_blocking(BlockingPool::kLog,
                                [&] { record = read_ceiling_file(*file_system_); });
  }
  if (record.disk_id == 0) record.disk_id = loop_.generate_random() | 1;
  record.ceiling = std::max(record.ceiling, target_ceiling_);
  if (file_system_ != nullptr) {
    co_await loop_.run_blocking(BlockingPool::kLog,
                                [&] { write_ceiling_file(*file_system_, record, is_first_write); });
  }
  durable_ = record;
}

}  // namespace tessera
