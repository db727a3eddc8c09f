#include "rpc/connection.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "rpc/busy_peer_tracker.h"
#include "rpc/shared_link_pool.h"

namespace tessera {
namespace {

// After this many reads, the loop's other work gets a turn.
constexpr int kMaxReadsPerIteration = 8;
constexpr size_t kMaxIdleBufferCapacity = size_t{256} << 10;
constexpr std::string_view kClosedByPeer = "connection closed by the other side";

ConnectionError make_receive_timeout_error() {
  return {"nothing received within the timeout", ErrorCause::kReceiveTimeout};
}

}  // namespace

void RpcConnection::start_outgoing(std::string address, const proto::RpcHandshake& handshake,
                                   Duration delay, SharedLinkPool* link_pool) {
  address_ = std::move(address);
  // Nothing closes a connection that has no stream, so this object outlives both callbacks.
  auto handle_connected = [this, handshake](std::unique_ptr<Stream> stream, ConnectionError error) {
    if (!stream) return close_connection(std::move(error));
    send_handshake(std::move(stream), handshake);
  };
  loop_.start_timer(loop_.get_time() + delay, [this, link_pool, handle_connected] {
    if (link_pool != nullptr) return link_pool->connect_stream(loop_, address_, handle_connected);
    loop_.get_network().connect_stream(address_, kRpcConnectTimeout, handle_connected);
  });
}

void RpcConnection::send_handshake(std::unique_ptr<Stream> stream, proto::RpcHandshake handshake) {
  stream_ = std::move(stream);
  stream_->attach_to_loop(loop_, *this);
  if (!is_failure_detection_loop(handshake.loop_index()))
    offered_memory_ = SharedMemory::create_offer(*stream_);
  if (offered_memory_) handshake.set_shared_memory_offer(offered_memory_->get_offer());
  if (!write_first_frame(FrameType::kHandshake, &handshake)) return;
  handshake_timer_id_ = loop_.start_timer(loop_.get_time() + kRpcConnectTimeout,
                                          [this] { close_connection({"handshake timed out"}); });
}

void RpcConnection::start_incoming(std::unique_ptr<Stream> stream,
                                   const proto::RpcHandshake& handshake) {
  peer_cluster_id_ = handshake.cluster_id();
  peer_node_id_ = handshake.node_id();
  is_incoming_ = true;
  is_established_ = true;
  stream_ = std::move(stream);
  stream_->attach_to_loop(loop_, *this);
  auto memory = SharedMemory::accept_offer(*stream_, handshake.shared_memory_offer());
  if (write_first_frame(FrameType::kAccept, nullptr) && memory) {
    switch_to_shared_memory(std::move(memory));
  }
}

bool RpcConnection::write_first_frame(FrameType type, const RpcMessage* payload) {
  ByteQueue frame;
  append_frame(frame, {.type = type}, payload);
  // The empty send buffer of a new connection has space for the whole frame.
  if (!frame.write_to_stream(*stream_) || !frame.is_empty()) {
    close_connection({std::string(kClosedByPeer)});
  }
  return !is_closed_;
}

void RpcConnection::switch_to_shared_memory(std::unique_ptr<SharedMemory> memory) {
  stream_->detach_from_loop();
  stream_ = create_shared_memory_stream(std::move(stream_), std::move(memory));
  stream_->attach_to_loop(loop_, *this);
}

void RpcConnection::send_request(MethodId method_id, const RpcMessage& request, Duration timeout,
                                 RpcPeer::RawCallback callback) {
  idle_interval_count_ = 0;
  ++sent_request_count_;
  const uint64_t request_id = callback ? next_request_id_++ : 0;
  if (!append_frame(output_, {FrameType::kRequest, method_id, request_id}, &request)) {
    auto error = std::make_unique<SqlError>(make_message_size_error(request));
    spdlog::error("could not send an RPC request: {}", error->message);
    if (!callback) {
      append_frame(output_, {.type = FrameType::kAbort}, nullptr);
      return schedule_flush();
    }
    loop_.defer_callback([callback = std::move(callback), error = std::move(error)]() mutable {
      callback(RpcStatus::kRemoteError, {}, std::move(error));
    });
    return;
  }
  schedule_flush();
  if (!callback) return;
  PendingCall& call = pending_calls_[request_id];
  call.callback = std::move(callback);
  if (timeout == kNoTimeout) return;
  call.timer_id = loop_.start_timer(add_saturating(loop_.get_time(), timeout), [this, request_id] {
    finish_call(request_id, RpcStatus::kOutcomeUnknown, {},
                std::make_unique<SqlError>(
                    SqlError(SqlState::kConnectionFailure, "request to {} timed out", address_)));
  });
}

void RpcConnection::send_response(uint64_t request_id, const RpcMessage& response) {
  if (!append_frame(output_, {.type = FrameType::kResponse, .request_id = request_id}, &response)) {
    append_error_frame(output_, request_id, make_message_size_error(response));
  }
  schedule_flush();
}

void RpcConnection::send_error(uint64_t request_id, const SqlError& error) {
  append_error_frame(output_, request_id, error);
  schedule_flush();
}

bool RpcConnection::has_receive_timeout_expired(Duration silent_duration) {
  if (silent_duration < kRpcReceiveTimeout / 2) return false;
  const bool is_peer_busy =
      !is_incoming_ && owner_.poll_busy_time(address_) > loop_.get_time() - kRpcReceiveTimeout;
  return silent_duration > (is_peer_busy ? kMaxBusyDuration : kRpcReceiveTimeout);
}

// The next keepalive check would end the calls up to one interval too late.
void RpcConnection::schedule_receive_timeout() {
  receive_timer_id_ =
      loop_.start_timer(receive_time_ + kRpcReceiveTimeout, [this, receive_time = receive_time_] {
        if (receive_time_ == receive_time && has_receive_timeout_expired(kRpcReceiveTimeout + 1ns))
          close_connection(make_receive_timeout_error());
      });
}

void RpcConnection::check_keepalive(bool has_peer_failed) {
  if (!is_established_ || is_closed_ || (!uses_keepalives_ && pending_calls_.empty())) return;
  const Duration silent_duration = ++silent_interval_count_ * kRpcKeepaliveInterval;
  // A running peer writes in at least every other interval.
  if (has_receive_timeout_expired(silent_duration) ||
      (has_peer_failed && silent_duration > 2 * kRpcKeepaliveInterval)) {
    return close_connection(make_receive_timeout_error());
  }
  if (!uses_keepalives_) return;
  if (!is_incoming_ && silent_duration == kRpcReceiveTimeout) schedule_receive_timeout();
  if (!is_incoming_ && pending_calls_.empty() &&
      ++idle_interval_count_ > kRpcIdleTimeout / kRpcKeepaliveInterval) {
    send_idle_query();
  }
  if (!std::exchange(has_written_in_interval_, false) && output_.is_empty()) {
    append_frame(output_, {.type = FrameType::kKeepalive}, nullptr);
    schedule_flush();
  }
}

void RpcConnection::abandon_requests() {
  const ConnectionError reason{"its requests were abandoned"};
  if (stream_ != nullptr || is_closed_) return close_connection(reason);
  // An attempt to connect cannot be canceled, so it continues for later requests.
  output_.consume_bytes(output_.get_size());
  fail_pending_calls(reason);
}

void RpcConnection::send_idle_query() {
  // The response covers only the requests that precede the query.
  send_request(get_method_id<proto::RpcIdleQuery>(), proto::RpcIdleQuery(), kNoTimeout,
               [this, request_count = sent_request_count_ + 1](RpcStatus status, std::string_view,
                                                               std::unique_ptr<SqlError>) {
                 if (status == RpcStatus::kOk && sent_request_count_ == request_count) {
                   close_connection({"it was idle"});
                 }
               });
}

void RpcConnection::handle_readable() {
  const std::span<char> buffer = owner_.get_read_buffer();
  for (int read_count = 0; read_count < kMaxReadsPerIteration; ++read_count) {
    const IoResult result = stream_->read_bytes(buffer);
    if (result.is_closed) return close_connection({std::string(kClosedByPeer)});
    if (result.byte_count == 0) return;
    silent_interval_count_ = 0;
    if (!is_incoming_) receive_time_ = loop_.get_time();
    const std::string_view bytes(buffer.data(), result.byte_count);
    if (input_.is_empty()) {
      input_.append_bytes(bytes.substr(handle_frames(bytes)));
    } else {
      input_.append_bytes(bytes);
      input_.consume_bytes(handle_frames(input_.get_bytes()));
      input_.release_memory(kMaxIdleBufferCapacity);
    }
    if (is_closed_) return;
  }
  loop_.cancel_timer(read_timer_id_);
  read_timer_id_ = loop_.start_timer(loop_.get_time() + 1us, [this] { handle_readable(); });
}

void RpcConnection::handle_writable() {
  is_write_blocked_ = false;
  schedule_flush();
}

size_t RpcConnection::handle_frames(std::string_view input) {
  const size_t input_size = input.size();
  while (!is_closed_) {
    Frame frame;
    const FrameParseStatus status =
        parse_frame(input, is_established_ ? kMaxRpcPayloadSize : kMaxHandshakePayloadSize, frame);
    if (status == FrameParseStatus::kIncomplete) break;
    if (status == FrameParseStatus::kMalformed || !handle_frame(frame)) {
      spdlog::warn("closing RPC connection {} after a malformed frame", id_);
      close_connection({"malformed RPC frame"});
    }
  }
  return input_size - input.size();
}

bool RpcConnection::handle_frame(const Frame& frame) {
  if (!is_established_) return handle_handshake_reply(frame);
  switch (frame.header.type) {
    case FrameType::kRequest:
      return owner_.handle_request(*this, frame);
    case FrameType::kResponse:
      finish_call(frame.header.request_id, RpcStatus::kOk, frame.payload, nullptr);
      return true;
    case FrameType::kError: {
      std::unique_ptr<SqlError> error = parse_error_payload(frame.payload);
      if (!error) return false;
      finish_call(frame.header.request_id, RpcStatus::kRemoteError, {}, std::move(error));
      return true;
    }
    case FrameType::kKeepalive:
      return true;
    case FrameType::kAbort:
      close_connection({"the other side could not send a message"});
      return true;
    default:
      return false;
  }
}

bool RpcConnection::handle_handshake_reply(const Frame& frame) {
  if (frame.header.type == FrameType::kAccept) {
    loop_.cancel_timer(handshake_timer_id_);
    is_established_ = true;
    if (auto memory = std::move(offered_memory_); memory && memory->is_accepted()) {
      switch_to_shared_memory(std::move(memory));
    }
    schedule_flush();
    return true;
  }
  if (frame.header.type != FrameType::kError) return false;
  const std::unique_ptr<SqlError> error = parse_error_payload(frame.payload);
  if (error) close_connection({error->message});
  return error != nullptr;
}

void RpcConnection::finish_call(uint64_t request_id, RpcStatus status, std::string_view response,
                                std::unique_ptr<SqlError> error) {
  auto entry = pending_calls_.extract(request_id);
  if (entry.empty()) return;
  if (entry.mapped().timer_id != 0) loop_.cancel_timer(entry.mapped().timer_id);
  entry.mapped().callback(status, response, std::move(error));
}

void RpcConnection::schedule_flush() {
  const bool is_urgent = loop_.take_message_urgency();
  if (is_write_blocked_ || !is_established_ || is_closed_) return;
  if (is_urgent) {
    flush_output();
    if (!is_closed_) stream_->expedite_output();
    return;
  }
  if (std::exchange(is_flush_scheduled_, true)) return;
  // Deferring twice lets the messages of other deferred callbacks join this write.
  loop_.defer_callback([this] {
    if (!is_closed_)
      loop_.defer_callback([this] {
        is_flush_scheduled_ = false;
        flush_output();
      });
  });
}

void RpcConnection::flush_output() {
  if (is_closed_ || is_write_blocked_) return;
  const size_t queued_byte_count = output_.get_size();
  if (!output_.write_to_stream(*stream_)) return close_connection({std::string(kClosedByPeer)});
  has_written_in_interval_ = true;
  if (was_last_write_partial_ && output_.get_size() < queued_byte_count)
    drain_time_ = loop_.get_time();
  was_last_write_partial_ = is_write_blocked_ = !output_.is_empty();
  output_.release_memory(kMaxIdleBufferCapacity);
}

void RpcConnection::close_connection(ConnectionError reason) {
  if (std::exchange(is_closed_, true)) return;
  stream_.reset();
  loop_.cancel_timer(handshake_timer_id_);
  loop_.cancel_timer(receive_timer_id_);
  loop_.cancel_timer(read_timer_id_);
  // Deferred callbacks run in FIFO order, so a scheduled flush precedes the destruction.
  loop_.defer_callback([this, reason = std::move(reason)] {
    fail_pending_calls(reason);
    owner_.remove_connection(*this);
  });
}

void RpcConnection::fail_pending_calls(const ConnectionError& reason) {
  std::vector<uint64_t> request_ids;
  request_ids.reserve(pending_calls_.size());
  for (const auto& [request_id, call] : pending_calls_) request_ids.push_back(request_id);
  std::sort(request_ids.begin(), request_ids.end());
  SqlError error(SqlState::kConnectionFailure, "{} {}: {}",
                 is_established_ ? "lost the connection to" : "could not connect to", address_,
                 reason.message);
  error.cause = reason.cause;
  for (const uint64_t request_id : request_ids) {
    finish_call(request_id, is_established_ ? RpcStatus::kOutcomeUnknown : RpcStatus::kNotDelivered,
                {}, std::make_unique<SqlError>(error));
  }
}

}  // namespace tessera
