#include "rpc/shared_link.h"

#include <spdlog/spdlog.h>

#include <array>
#include <utility>

#include "rpc/connection.h"

namespace tessera {
namespace {

// A batch of this size is written without pacing. It is also a channel's share of one turn, and so
// the most that a large message puts ahead of another channel's.
constexpr size_t kFullBatchSize = size_t{32} << 10;
constexpr size_t kMaxChannelOutputSize = size_t{256} << 10;
// The kernel's queue is FIFO, so a backlog must wait in the channels instead.
constexpr size_t kMaxUnsentSocketSize = size_t{64} << 10;
constexpr size_t kReadSize = size_t{64} << 10;
constexpr size_t kMaxIdleLinkCapacity = size_t{64} << 10;
// After this many reads or writes, the loop's other work gets a turn.
constexpr int kMaxTransfersPerIteration = 8;
// An open RpcConnection writes in every second interval at least.
constexpr Duration kMaxHealthyReceiveAge = 3 * kRpcKeepaliveInterval;
constexpr const char* kLinkClosedByPeer = "connection closed by the other side";

// Wraps around; only differences are used.
uint32_t get_microseconds(TimePoint time) { return time.time_since_epoch() / 1us; }

}  // namespace

// Guarded by the link's `mutex_`.
struct SharedLink::Channel {
  uint64_t id = 0;
  ByteQueue input;
  ByteQueue output;
  // Null while the stream is detached.
  EventLoop* loop = nullptr;
  StreamObserver* observer = nullptr;
  // The last read returned no bytes, and handle_readable has not been posted since.
  bool is_awaiting_input = false;
  bool is_write_blocked = false;
  bool is_queued = false;
  bool needs_open_frame = false;
  bool is_destroyed = false;
  bool is_closed_by_peer = false;
};

class SharedLink::ChannelStream : public Stream {
 public:
  ChannelStream(std::shared_ptr<SharedLink> link, ChannelPointer channel)
      : link_(std::move(link)), channel_(std::move(channel)) {}
  ~ChannelStream() override {
    const std::lock_guard lock(link_->mutex_);
    channel_->loop = nullptr;
    channel_->is_destroyed = true;
    if (!is_closed()) link_->enqueue_channel(channel_, 0);
  }

  void attach_to_loop(EventLoop& loop, StreamObserver& observer) override {
    const std::lock_guard lock(link_->mutex_);
    channel_->loop = &loop;
    channel_->observer = &observer;
    link_->notify_observer(channel_, &StreamObserver::handle_readable);
  }
  void detach_from_loop() override {
    const std::lock_guard lock(link_->mutex_);
    channel_->loop = nullptr;
  }

  IoResult read_bytes(std::span<char> buffer) override {
    const std::lock_guard lock(link_->mutex_);
    const size_t byte_count = channel_->input.get_bytes().copy(buffer.data(), buffer.size());
    channel_->input.consume_bytes(byte_count);
    channel_->input.release_memory(kMaxIdleLinkCapacity);
    channel_->is_awaiting_input = byte_count == 0;
    return {byte_count, byte_count == 0 && is_closed()};
  }

  IoResult write_bytes(std::string_view data) override {
    const std::lock_guard lock(link_->mutex_);
    if (is_closed()) return {0, true};
    const std::string_view accepted =
        data.substr(0, kMaxChannelOutputSize - channel_->output.get_size());
    channel_->output.append_bytes(accepted);
    channel_->is_write_blocked = accepted.size() < data.size();
    link_->enqueue_channel(channel_, accepted.size());
    return {accepted.size(), false};
  }

  void expedite_output() override {
    std::unique_lock lock(link_->mutex_);
    if (!channel_->is_queued || is_closed()) return;
    link_->has_urgent_output_ = true;
    lock.unlock();
    link_->write_from_loop(*channel_->loop);
  }

 private:
  [[nodiscard]] bool is_closed() const { return link_->is_closed_ || channel_->is_closed_by_peer; }

  const std::shared_ptr<SharedLink> link_;
  const ChannelPointer channel_;
};

void SharedLink::start_outgoing(std::string address) {
  loop_.post_callback([self = shared_from_this(), address = std::move(address)] {
    self->loop_.get_network().connect_stream(
        address, kRpcConnectTimeout,
        [self](std::unique_ptr<Stream> stream, const ConnectionError& error) {
          if (!stream) return self->close_link(error);
          self->attach_stream(std::move(stream));
        });
  });
}

void SharedLink::start_incoming(std::unique_ptr<Stream> stream, std::string input) {
  loop_.post_callback(
      [self = shared_from_this(), stream = std::move(stream), input = std::move(input)]() mutable {
        self->is_incoming_ = true;
        self->input_.append_bytes(input);
        self->attach_stream(std::move(stream));
        if (!self->handle_input()) self->close_link({"malformed frame"});
      });
}

bool SharedLink::open_channel(EventLoop& caller_loop, Network::ConnectCallback& callback) {
  const std::lock_guard lock(mutex_);
  // A new connection succeeds sooner after a partition than an old one's next retransmission.
  if (is_closed_ ||
      (receive_time_ && caller_loop.get_time() - *receive_time_ > kMaxHealthyReceiveAge)) {
    return false;
  }
  PendingOpen open{&caller_loop, std::move(callback)};
  if (receive_time_) {
    complete_open(std::move(open));
  } else {
    pending_opens_.push_back(std::move(open));
  }
  return true;
}

void SharedLink::stop_link() {
  loop_.cancel_timer(flush_timer_id_);
  loop_.cancel_timer(receive_timer_id_);
  const std::lock_guard stream_lock(stream_mutex_);
  stream_.reset();
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
}

std::unique_ptr<Stream> SharedLink::add_channel(uint64_t channel_id) {
  ChannelPointer& channel = channels_[channel_id] = std::make_shared<Channel>();
  channel->id = channel_id;
  return std::make_unique<ChannelStream>(shared_from_this(), channel);
}

void SharedLink::complete_open(PendingOpen open) {
  const uint64_t channel_id = next_channel_id_++;
  open.loop->post_callback(
      [callback = std::move(open.callback), stream = add_channel(channel_id)]() mutable {
        callback(std::move(stream), {});
      });
  channels_[channel_id]->needs_open_frame = true;
}

void SharedLink::enqueue_channel(const ChannelPointer& channel, size_t added_byte_count) {
  if (!std::exchange(channel->is_queued, true)) send_queue_.push_back(channel);
  const bool was_full = queued_byte_count_ >= kFullBatchSize;
  queued_byte_count_ += added_byte_count;
  if (std::exchange(is_flush_pending_, true)) {
    if (!was_full && queued_byte_count_ >= kFullBatchSize) post_flush();
  } else if (EventLoop* loop = channel->loop) {
    // Deferred, so that the loop's other channels join the batch.
    loop->defer_callback([self = shared_from_this(), loop] { self->write_from_loop(*loop); });
  } else {
    post_flush();
  }
}

void SharedLink::notify_readable(const ChannelPointer& channel) {
  if (std::exchange(channel->is_awaiting_input, false)) {
    notify_observer(channel, &StreamObserver::handle_readable);
  }
}

void SharedLink::notify_observer(const ChannelPointer& channel, ObserverMethod method) {
  if (channel->loop == nullptr) return;
  channel->loop->post_callback([self = shared_from_this(), channel, loop = channel->loop, method] {
    std::unique_lock lock(self->mutex_);
    if (channel->loop != loop) return;
    // Only this loop can detach or destroy the stream, so the observer stays valid.
    StreamObserver& observer = *channel->observer;
    lock.unlock();
    (observer.*method)();
  });
}

void SharedLink::attach_stream(std::unique_ptr<Stream> stream) {
  const std::lock_guard stream_lock(stream_mutex_);
  stream_ = std::move(stream);
  stream_->attach_to_loop(loop_, *this);
  stream_->limit_unsent_bytes(kMaxUnsentSocketSize);
  schedule_receive_timeout();
  const std::lock_guard lock(mutex_);
  receive_time_ = loop_.get_time();
  for (PendingOpen& open : std::exchange(pending_opens_, {})) complete_open(std::move(open));
}

void SharedLink::handle_readable() {
  if (stream_ == nullptr) return;
  std::array<char, kReadSize> buffer;
  for (int read_count = 0; read_count < kMaxTransfersPerIteration; ++read_count) {
    std::unique_lock stream_lock(stream_mutex_);
    const IoResult result = stream_->read_bytes(buffer);
    stream_lock.unlock();
    if (result.is_closed) return close_link({kLinkClosedByPeer});
    if (result.byte_count == 0) return input_.release_memory(kMaxIdleLinkCapacity);
    input_.append_bytes({buffer.data(), result.byte_count});
    if (!handle_input()) {
      spdlog::warn("closing a shared RPC connection after a malformed frame");
      return close_link({"malformed frame"});
    }
  }
  loop_.post_callback([self = shared_from_this()] { self->handle_readable(); });
}

void SharedLink::handle_writable() {
  {
    const std::lock_guard stream_lock(stream_mutex_);
    is_awaiting_writable_ = false;
  }
  flush_output();
}

bool SharedLink::handle_input() {
  silent_interval_count_ = 0;
  std::string_view input = input_.get_bytes();
  FrameParseStatus status = FrameParseStatus::kComplete;
  {
    const std::lock_guard lock(mutex_);
    receive_time_ = loop_.get_time();
    Frame frame;
    do {
      status = parse_frame(input, kFullBatchSize, frame);
    } while (status == FrameParseStatus::kComplete && handle_frame(frame));
  }
  input_.consume_bytes(input_.get_size() - input.size());
  for (auto& channel : std::exchange(accepted_channels_, {})) {
    owner_.accept_channel(std::move(channel));
  }
  return status == FrameParseStatus::kIncomplete;
}

bool SharedLink::handle_frame(const Frame& frame) {
  const auto entry = channels_.find(frame.header.request_id);
  const bool is_open = entry != channels_.end();
  switch (frame.header.type) {
    case FrameType::kBatchStart: {
      const BatchClocks clocks = decode_batch_clocks(frame.header);
      const uint32_t now = get_microseconds(loop_.get_time());
      clock_offset_ = clocks.sender_clock - now;
      utilization_percent_ = loop_.get_network().get_utilization_percent();
      pacer_.record_utilization(std::max(utilization_percent_, clocks.utilization_percent));
      if (clocks.echoed_clock) {
        pacer_.record_round_trip(static_cast<int32_t>(now - *clocks.echoed_clock) * 1us);
      }
      return true;
    }
    case FrameType::kChannelOpen:
      if (is_open || !is_incoming_) return false;
      accepted_channels_.push_back(add_channel(frame.header.request_id));
      return true;
    case FrameType::kChannelData:
      if (!is_open || entry->second->is_destroyed) return true;
      entry->second->input.append_bytes(frame.payload);
      notify_readable(entry->second);
      return true;
    case FrameType::kChannelClose:
      if (!is_open) return true;
      entry->second->is_closed_by_peer = true;
      notify_readable(entry->second);
      channels_.erase(entry);
      return true;
    default:
      return false;
  }
}

void SharedLink::write_from_loop(EventLoop& caller_loop) {
  const std::unique_lock stream_lock(stream_mutex_, std::try_to_lock);
  if (!stream_lock || stream_ == nullptr || is_awaiting_writable_) return post_flush();
  if (output_.is_empty() && build_batch(caller_loop.get_time())) {
    stream_->set_writable_events_enabled(false);
    output_.consume_bytes(stream_->write_bytes(output_.get_bytes()).byte_count);
    stream_->set_writable_events_enabled(true);
  }
  if (!output_.is_empty() || finish_flush()) post_flush();
}

void SharedLink::post_flush() {
  loop_.post_callback([self = shared_from_this()] { self->flush_output(); });
}

void SharedLink::flush_output() {
  if (stream_ == nullptr) return;
  loop_.cancel_timer(std::exchange(flush_timer_id_, 0));
  std::unique_lock stream_lock(stream_mutex_);
  for (int write_count = 0; write_count < kMaxTransfersPerIteration; ++write_count) {
    if (output_.is_empty() && !build_batch(loop_.get_time())) {
      if (const std::optional<TimePoint> flush_time = finish_flush()) {
        flush_timer_id_ = loop_.start_timer(*flush_time, [this] { flush_output(); });
      }
      return output_.release_memory(kMaxIdleLinkCapacity);
    }
    if (!output_.write_to_stream(*stream_)) {
      stream_lock.unlock();
      return close_link({kLinkClosedByPeer});
    }
    if (!output_.is_empty()) {
      is_awaiting_writable_ = true;
      return;
    }
  }
  post_flush();
}

std::optional<TimePoint> SharedLink::finish_flush() {
  const std::lock_guard lock(mutex_);
  is_flush_pending_ = !send_queue_.empty();
  if (!is_flush_pending_) return std::nullopt;
  return pacer_.get_next_write_time();
}

bool SharedLink::build_batch(TimePoint now) {
  const std::lock_guard lock(mutex_);
  if (send_queue_.empty()) return false;
  if (queued_byte_count_ < kFullBatchSize) {
    if (now >= pacer_.get_next_write_time()) {
      pacer_.record_write(now);
    } else if (!has_urgent_output_) {
      return false;
    }
  }
  has_urgent_output_ = false;
  BatchClocks clocks{.sender_clock = get_microseconds(now),
                     .utilization_percent = utilization_percent_};
  if (clock_offset_) clocks.echoed_clock = clocks.sender_clock + *clock_offset_;
  append_raw_frame(output_, encode_batch_clocks(clocks), {});
  while (!send_queue_.empty() && output_.get_size() < kFullBatchSize) {
    const ChannelPointer channel = std::move(send_queue_.front());
    send_queue_.pop_front();
    append_chunk(channel);
  }
  return true;
}

void SharedLink::append_chunk(const ChannelPointer& channel) {
  const auto append_channel_frame = [&](FrameType type, std::string_view payload) {
    append_raw_frame(output_, {.type = type, .request_id = channel->id}, payload);
  };
  if (std::exchange(channel->needs_open_frame, false)) {
    append_channel_frame(FrameType::kChannelOpen, {});
  }
  const std::string_view chunk = channel->output.get_bytes().substr(0, kFullBatchSize);
  if (!chunk.empty()) append_channel_frame(FrameType::kChannelData, chunk);
  channel->output.consume_bytes(chunk.size());
  queued_byte_count_ -= chunk.size();
  if (channel->output.get_size() <= kMaxChannelOutputSize / 2 &&
      std::exchange(channel->is_write_blocked, false)) {
    notify_observer(channel, &StreamObserver::handle_writable);
  }
  channel->is_queued = !channel->output.is_empty();
  if (channel->is_queued) return send_queue_.push_back(channel);
  channel->output.release_memory(kMaxIdleLinkCapacity);
  if (channel->is_destroyed) {
    append_channel_frame(FrameType::kChannelClose, {});
    channels_.erase(channel->id);
  }
}

// The channels detect a failure sooner. This only releases a link that has failed or has no channel
// left. It counts expirations, so that a stall of this process is one interval.
void SharedLink::schedule_receive_timeout() {
  receive_timer_id_ = loop_.start_timer(loop_.get_time() + kRpcReceiveTimeout, [this] {
    if (++silent_interval_count_ > 2) return close_link({"nothing received"});
    schedule_receive_timeout();
  });
}

void SharedLink::close_link(const ConnectionError& reason) {
  const std::shared_ptr<SharedLink> self = shared_from_this();
  stop_link();
  owner_.remove_link(*this);
  const std::lock_guard lock(mutex_);
  for (const auto& [channel_id, channel] : std::exchange(channels_, {})) {
    notify_readable(channel);
    if (channel->is_write_blocked) notify_observer(channel, &StreamObserver::handle_writable);
  }
  send_queue_.clear();
  for (PendingOpen& open : std::exchange(pending_opens_, {})) {
    open.loop->post_callback(
        [callback = std::move(open.callback), reason]() mutable { callback(nullptr, reason); });
  }
}

}  // namespace tessera
