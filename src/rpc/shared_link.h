#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "rpc/frame.h"
#include "rpc/write_pacer.h"
#include "runtime/byte_queue.h"
#include "runtime/network.h"

namespace tessera {

class SharedLink;

// The methods are called on the link's loop.
class SharedLinkOwner {
 public:
  virtual ~SharedLinkOwner() = default;
  // Receives a channel that the other side has opened.
  virtual void accept_channel(std::unique_ptr<Stream> channel) = 0;
  virtual void remove_link(SharedLink& link) = 0;
};

// One TCP connection between two nodes, which carries the byte streams ("channels") of all their
// pairs of event loops in common packets. Private to src/rpc.
//
// A channel behaves like a TCP connection of its own. Its reader gets a prefix of the written
// bytes, and all of them before the close unless the link fails. It never moves to another link.
//
// A channel can be attached to any loop, and exchanges bytes with the link through buffers under
// `mutex_`, which is never held during I/O or an observer's call. The link's own loop reads, and
// writes whatever has to wait. On an idle link, the channel's loop writes, which saves a wakeup.
class SharedLink : public std::enable_shared_from_this<SharedLink>, private StreamObserver {
 public:
  SharedLink(SharedLinkOwner& owner, EventLoop& loop) : owner_(owner), loop_(loop) {}

  // These three are thread-safe.
  void start_outgoing(std::string address);
  // `input` has already been read from the detached `stream`.
  void start_incoming(std::unique_ptr<Stream> stream, std::string input);
  // Like Network::connect_stream of `caller_loop`. Returns false, and leaves `callback` unchanged,
  // if the link has closed or has missed a keepalive.
  bool open_channel(EventLoop& caller_loop, Network::ConnectCallback& callback);

  // Releases the socket and notifies nobody. Call it on the link's loop, or after the loops stop.
  void stop_link();
  [[nodiscard]] const EventLoop& get_loop() const { return loop_; }

 private:
  struct Channel;
  class ChannelStream;
  using ChannelPointer = std::shared_ptr<Channel>;
  using ObserverMethod = void (StreamObserver::*)();
  struct PendingOpen {
    EventLoop* loop = nullptr;
    Network::ConnectCallback callback;
  };

  // These five require `mutex_`.
  std::unique_ptr<Stream> add_channel(uint64_t channel_id);
  void complete_open(PendingOpen open);
  void enqueue_channel(const ChannelPointer& channel, size_t added_byte_count);
  void notify_readable(const ChannelPointer& channel);
  void notify_observer(const ChannelPointer& channel, ObserverMethod method);

  void attach_stream(std::unique_ptr<Stream> stream);
  void handle_readable() override;
  void handle_writable() override;
  // These two return false for a protocol violation.
  bool handle_input();
  bool handle_frame(const Frame& frame);
  // Runs on `caller_loop`. It leaves to flush_output whatever it cannot write at once.
  void write_from_loop(EventLoop& caller_loop);
  void post_flush();
  void flush_output();
  // Moves the next batch to `output_`. Returns false if none is due. Requires `stream_mutex_`.
  bool build_batch(TimePoint now);
  // Returns the time of the next flush. If nothing is queued, it ends the pending flush instead.
  std::optional<TimePoint> finish_flush();
  void append_chunk(const ChannelPointer& channel);
  void schedule_receive_timeout();
  void close_link(const ConnectionError& reason);

  SharedLinkOwner& owner_;
  EventLoop& loop_;
  // Only `loop_` uses the members from here to `stream_mutex_`.
  ByteQueue input_;
  std::vector<std::unique_ptr<Stream>> accepted_channels_;
  TimerId flush_timer_id_ = 0;
  TimerId receive_timer_id_ = 0;
  int silent_interval_count_ = 0;
  bool is_incoming_ = false;

  // Guards the next three members and the calls of `stream_`. It is locked before `mutex_`.
  std::mutex stream_mutex_;
  // Only `loop_` changes the pointer.
  std::unique_ptr<Stream> stream_;
  ByteQueue output_;
  bool is_awaiting_writable_ = false;

  // Guards the members below it.
  std::mutex mutex_;
  WritePacer pacer_;
  // The other side's clock in its last batch, minus this side's when that batch was read.
  std::optional<uint32_t> clock_offset_;
  // That of `loop_` when it read the last batch.
  uint8_t utilization_percent_ = 0;
  // A channel stays here until its close has been sent or received.
  absl::btree_map<uint64_t, ChannelPointer> channels_;
  // The channels that have something to send, which take turns.
  std::deque<ChannelPointer> send_queue_;
  std::vector<PendingOpen> pending_opens_;
  size_t queued_byte_count_ = 0;
  uint64_t next_channel_id_ = 1;
  // Empty until the link is connected.
  std::optional<TimePoint> receive_time_;
  // While it is true, a callback, a timer or handle_writable will write the queued bytes.
  bool is_flush_pending_ = false;
  // The next batch is not paced.
  bool has_urgent_output_ = false;
  bool is_closed_ = false;
};

}  // namespace tessera
