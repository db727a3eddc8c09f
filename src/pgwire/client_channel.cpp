#include "pgwire/client_channel.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "common/prefetch.h"
#include "pgwire/message_reader.h"
#include "pgwire/message_writer.h"
#include "pgwire/session.h"
#include "runtime/tls_acceptor.h"
#include "types/byte_order.h"

namespace tessera {
namespace {

constexpr size_t kMaxReadAheadSize = size_t{128} << 10;
constexpr size_t kOutputFullSize = size_t{64} << 10;
// A connection that waits for its client keeps no larger buffer.
constexpr size_t kMaxIdleBufferCapacity = size_t{4} << 10;
constexpr size_t kPrefetchedBufferSize = 192;
// For a notice of a statement that continues.
constexpr Duration kGatePollInterval = 1ms;
constexpr char kCopyDataType = 'd';
constexpr size_t kMaxBufferedCopyDataSize = size_t{1} << 20;
// PostgreSQL regards a greater length as malformed.
constexpr size_t kMaxProtocolLength = size_t{1} << 30;

}  // namespace

SqlError make_disconnect_error() {
  return {SqlState::kConnectionFailure, "connection to client lost"};
}

ClientChannel::ClientChannel(ChannelGroup& group, std::unique_ptr<Stream> stream)
    : group_(group), stream_(std::move(stream)) {
  stream_->attach_to_loop(group.loop, *this);
}

ClientChannel::~ClientChannel() {
  if (gate_timer_id_ != 0) group_.loop.cancel_timer(gate_timer_id_);
}

Task<> ClientChannel::start_tls(TlsAcceptor& acceptor) {
  if (!input_.is_empty() || !read_ahead_.is_empty()) {
    output_ = {};
    throw SqlError(SqlState::kProtocolViolation, "received unencrypted data after SSL request");
  }
  write_output();
  has_started_tls_ = true;
  TlsAcceptor::Handshake handshake(acceptor);
  co_await wait_for_input();
  co_await group_.login_queue.acquire_handshake_slot();
  absl::Cleanup release_slot = [this] { group_.login_queue.release_handshake_slot(); };
  // A client that has timed out in the queue costs no signature.
  if (has_input_ended_) throw make_disconnect_error();
  bool is_complete = co_await handshake.process_records(group_.loop, input_, output_);
  std::move(release_slot).Invoke();
  while (!is_complete) {
    write_output();
    if (!co_await wait_for_input()) throw make_disconnect_error();
    is_complete = co_await handshake.process_records(group_.loop, input_, output_);
  }
  write_output();
  if (is_broken_ || is_write_blocked_) throw make_disconnect_error();
  stream_->detach_from_loop();
  stream_ = handshake.create_stream(std::move(stream_), read_ahead_.get_bytes());
  read_ahead_ = {};
  // The received records can hold the CancelRequest of a client that has closed its socket since.
  has_input_ended_ = is_closing_;
  stream_->attach_to_loop(group_.loop, *this);
}

Duration ClientChannel::get_client_wait_time() const {
  if (!client_wait_start_time_) return client_wait_time_;
  return client_wait_time_ + (group_.loop.get_time() - *client_wait_start_time_);
}

std::optional<std::string_view> ClientChannel::take_startup_packet() {
  return take_payload(0, kMaxSmallMessageSize);
}

std::optional<FrontendMessage> ClientChannel::take_message(size_t max_size) {
  if (input_.is_empty()) return std::nullopt;
  const char type = input_.get_bytes().front();
  const std::optional<std::string_view> payload = take_payload(1, max_size);
  if (payload) return FrontendMessage{type, *payload};
  if (type == kCopyDataType && input_.get_size() > kMaxBufferedCopyDataSize) return split_message();
  return std::nullopt;
}

FrontendMessage ClientChannel::split_message() {
  const std::string_view bytes = input_.get_bytes();
  remainder_size_ = MessageReader(bytes.substr(1)).read_integer<uint32_t>() + 1 - bytes.size();
  input_.consume_bytes(bytes.size());
  return {bytes.front(), bytes.substr(1 + sizeof(uint32_t))};
}

std::optional<std::string_view> ClientChannel::take_payload(size_t length_offset, size_t max_size) {
  const std::string_view bytes = input_.get_bytes();
  if (bytes.size() < length_offset + sizeof(uint32_t)) return std::nullopt;
  const size_t length = MessageReader(bytes.substr(length_offset)).read_integer<uint32_t>();
  if (length > max_size && length <= kMaxProtocolLength && max_size > kMaxSmallMessageSize) {
    throw SqlError(SqlState::kProgramLimitExceeded,
                   "message of {} bytes exceeds the limit of {} bytes", length, max_size);
  }
  if (length < sizeof(uint32_t) || length > max_size) {
    throw SqlError(SqlState::kProtocolViolation, "invalid message length {}", length);
  }
  if (bytes.size() < length_offset + length) return std::nullopt;
  input_.consume_bytes(length_offset + length);
  return bytes.substr(length_offset + sizeof(uint32_t), length - sizeof(uint32_t));
}

Task<bool> ClientChannel::wait_for_input() {
  release_cycle();
  while (read_ahead_.is_empty()) {
    if (has_input_ended_) co_return false;
    throw_if_interrupted();
    input_.release_memory(kMaxIdleBufferCapacity);
    read_ahead_.release_memory(kMaxIdleBufferCapacity);
    if (is_logging_in_) client_wait_start_time_ = group_.loop.get_time();
    if (!co_await progress_.wait_for_notification(group_.loop, compute_stall_deadline())) {
      write_error_message(output_, 'E', "FATAL", make_idle_timeout_error());
      stop_input();
    }
    client_wait_time_ = get_client_wait_time();
    client_wait_start_time_.reset();
  }
  if (is_logging_in_) co_await group_.login_queue.wait_for_time_slice();
  if (remainder_size_ > 0) {
    std::string header(1, kCopyDataType);
    append_big_endian(std::exchange(remainder_size_, 0) + sizeof(uint32_t), sizeof(uint32_t),
                      header);
    input_.release_memory(kMaxIdleBufferCapacity);
    input_.append_bytes(header);
  }
  if (input_.is_empty()) {
    std::swap(input_, read_ahead_);
  } else {
    input_.append_bytes(read_ahead_.get_bytes());
    read_ahead_.consume_bytes(read_ahead_.get_size());
  }
  if (is_read_paused_) {
    // A client that sends without a pause must not monopolize the loop.
    co_await group_.loop.yield_thread();
    handle_readable();
  }
  co_return true;
}

Task<FrontendMessage> ClientChannel::read_message(size_t max_size) {
  while (true) {
    if (const std::optional<FrontendMessage> message = take_message(max_size)) co_return *message;
    if (!co_await wait_for_input()) throw make_disconnect_error();
  }
}

AdmissionQueue& ClientChannel::get_admission_queue() const { return group_.admission_queue; }

bool ClientChannel::is_output_full() const {
  return output_.get_size() >= kOutputFullSize || is_broken_;
}

void ClientChannel::request_flush() {
  if (group_.loop.take_message_urgency()) write_output();
  if (is_linked()) return;
  if (group_.flush_queue.empty())
    group_.loop.defer_callback([&group = group_] { flush_channels(group); });
  group_.flush_queue.push_back(*this);
}

void ClientChannel::flush_channels(ChannelGroup& group) {
  group.outputs.clear();
  for (ClientChannel& channel : group.flush_queue) {
    if (!channel.is_write_blocked_ && !channel.is_broken_ && !channel.output_.is_empty() &&
        channel.is_gate_open())
      group.outputs.push_back({channel.stream_.get(), &channel.output_});
  }
  group.loop.get_network().write_outputs(group.outputs);
  while (!group.flush_queue.empty()) {
    ClientChannel& channel = group.flush_queue.front();
    group.flush_queue.pop_front();
    channel.write_output();
    channel.output_.release_memory(kMaxIdleBufferCapacity);
  }
}

Task<bool> ClientChannel::flush_output(TimePoint deadline, bool ends_at_input) {
  if (!is_gate_open()) co_await wait_for_gate();
  write_output();
  // A client that reads without a pause must not monopolize the loop.
  if (!is_write_blocked_) co_await group_.loop.yield_thread();
  while (is_write_blocked_) {
    throw_if_interrupted();
    if (is_closing_ && deadline == TimePoint::max()) co_return false;
    if (ends_at_input && has_input()) co_return false;
    const TimePoint stall_deadline = compute_stall_deadline();
    if (co_await progress_.wait_for_notification(group_.loop, std::min(deadline, stall_deadline)))
      continue;
    if (deadline <= stall_deadline) co_return false;
    is_broken_ = true;
    handle_writable();
  }
  co_return !is_broken_;
}

void ClientChannel::set_output_gate(OutputGate* gate) {
  discard_withheld_output();
  gate_ = gate;
}

void ClientChannel::discard_withheld_output() {
  if (is_gate_open()) return;
  output_.truncate_bytes(std::min(released_size_, output_.get_size()));
  gate_->record_discarded_output();
}

void ClientChannel::schedule_withheld_write() {
  if (gate_timer_id_ != 0) return;
  gate_timer_id_ = group_.loop.start_timer(group_.loop.get_time() + kGatePollInterval, [this] {
    gate_timer_id_ = 0;
    // A held cycle has started after the withheld output was written.
    if (!cycle_mark_.is_held) write_output();
  });
}

bool ClientChannel::try_hold_cycle() {
  if (is_write_blocked_ || is_output_full()) return false;
  // The requested flush of earlier cycles must not include this one.
  if (is_linked()) {
    const IoResult result =
        stream_->write_bytes(output_.get_bytes().substr(0, cycle_mark_.output_size));
    output_.consume_bytes(result.byte_count);
    cycle_mark_.output_size -= result.byte_count;
    released_size_ -= std::min(released_size_, result.byte_count);
    if (cycle_mark_.output_size > 0) return false;
    unlink();
  }
  cycle_mark_.is_held = true;
  return true;
}

void ClientChannel::rewind_cycle(const CycleMark& mark) {
  ByteQueue input;
  input.append_bytes(mark.input);
  input_ = std::move(input);
  output_.truncate_bytes(mark.output_size);
  released_size_ = mark.output_size;
  mark_cycle();
}

TimePoint ClientChannel::compute_stall_deadline() const {
  return stall_timeout_ == Duration::zero() ? TimePoint::max()
                                            : group_.loop.get_time() + stall_timeout_;
}

void ClientChannel::set_interruption(const SqlError* error) {
  interruption_ = error;
  progress_.notify_all();
}

void ClientChannel::throw_if_interrupted() const {
  if (interruption_ != nullptr) throw SqlError(*interruption_);
}

void ClientChannel::set_disconnect_handler(Callback handler) {
  disconnect_handler_ = std::move(handler);
  if (has_input_ended_) end_input();
}

void ClientChannel::begin_close() {
  is_closing_ = true;
  stop_input();
}

void ClientChannel::stop_input() {
  release_cycle();
  input_.consume_bytes(input_.get_size());
  read_ahead_ = {};
  end_input();
}

void ClientChannel::handle_readable() {
  // The system call hides these cache misses.
  prefetch_object(*this);
  prefetch_bytes(read_ahead_.get_data(), kPrefetchedBufferSize);
  prefetch_bytes(output_.get_data(), kPrefetchedBufferSize);
  while (!has_input_ended_) {
    is_read_paused_ = read_ahead_.get_size() >= kMaxReadAheadSize;
    if (is_read_paused_) return;
    const IoResult result = stream_->read_bytes(group_.read_buffer);
    if (result.is_closed) return end_input();
    if (result.byte_count == 0) return;
    read_ahead_.append_bytes({group_.read_buffer.data(), result.byte_count});
    ++read_count_;
    progress_.notify_all();
  }
}

void ClientChannel::handle_writable() {
  if (!std::exchange(is_write_blocked_, false)) return;
  write_output();
  output_.release_memory(kMaxIdleBufferCapacity);
  progress_.notify_all();
}

void ClientChannel::write_output() {
  release_cycle();
  if (is_write_blocked_) return;
  if (!is_gate_open()) return schedule_withheld_write();
  if (is_broken_ || !output_.write_to_stream(*stream_)) {
    is_broken_ = true;
    output_ = {};
    stop_input();
  }
  is_write_blocked_ = !output_.is_empty();
  released_size_ = output_.get_size();
}

void ClientChannel::end_input() {
  has_input_ended_ = true;
  progress_.notify_all();
  if (disconnect_handler_) std::exchange(disconnect_handler_, nullptr)();
}

}  // namespace tessera
