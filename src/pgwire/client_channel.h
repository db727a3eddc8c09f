#pragma once

#include <boost/intrusive/list.hpp>

#include <cstddef>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "common/sql_error.h"
#include "pgwire/login_queue.h"
#include "pgwire/output_gate.h"
#include "runtime/admission_queue.h"
#include "runtime/byte_queue.h"
#include "runtime/network.h"
#include "runtime/wait_queue.h"

namespace tessera {

// The size limit of a message that carries no statement, parameters or COPY data.
inline constexpr size_t kMaxSmallMessageSize = 10000;

struct FrontendMessage {
  char type = 0;
  std::string_view payload;
};

struct ChannelGroup;
class TlsAcceptor;

// The buffered stream of one client. It splits the input into messages, whose views stay valid
// until the next wait_for_input. Meanwhile it reads ahead, to notice a disconnect.
class ClientChannel : public boost::intrusive::list_base_hook<WaitQueue::AutoUnlink>,
                      private StreamObserver {
 public:
  struct CycleMark {
    std::string_view input;
    size_t output_size = 0;
    bool is_held = false;
  };

  ClientChannel(ChannelGroup& group, std::unique_ptr<Stream> stream);
  ~ClientChannel() override;

  // Writes the output, and continues as the server of a TLS session. Throws SqlError 08P01 if input
  // is waiting, which a third party could have inserted.
  Task<> start_tls(TlsAcceptor& acceptor);
  // Until this call, wait_for_input resumes through the loop's LoginQueue.
  void finish_login() { is_logging_in_ = false; }
  // Returns for how long the login has waited for the client, without its time in queues.
  [[nodiscard]] Duration get_client_wait_time() const;
  // As in Stream. Call it before start_tls.
  [[nodiscard]] SocketAddress get_endpoint(bool is_peer) const {
    return stream_->get_endpoint(is_peer);
  }
  [[nodiscard]] bool has_started_tls() const { return has_started_tls_; }
  // Whether the connection is encrypted or does not leave the machine.
  [[nodiscard]] bool is_confidential() const {
    return has_started_tls_ || !stream_->get_loopback_id().empty();
  }

  // These two return nothing if the message is incomplete. They throw SqlError, without consuming
  // input, if its length is invalid. A startup packet has no type byte.
  std::optional<std::string_view> take_startup_packet();
  std::optional<FrontendMessage> take_message(size_t max_size);
  // Takes the received part of an incomplete message. The remainder arrives as CopyData.
  // take_message does this for a large CopyData message.
  FrontendMessage split_message();
  // Returns the received bytes that follow the last message taken.
  [[nodiscard]] std::string_view peek_input() const { return input_.get_bytes(); }
  [[nodiscard]] bool has_input() const { return !input_.is_empty() || !read_ahead_.is_empty(); }
  [[nodiscard]] uint64_t get_read_count() const { return read_count_; }
  // Waits for more bytes. Returns false if none will come.
  Task<bool> wait_for_input();
  // Throws SqlError 08006 if the input ends first.
  Task<FrontendMessage> read_message(size_t max_size);

  [[nodiscard]] AdmissionQueue& get_admission_queue() const;
  ByteQueue& get_output() { return output_; }
  [[nodiscard]] bool is_output_full() const;
  // Starts writing the output at the end of this loop iteration, or at once if it is urgent.
  void request_flush();
  // Waits until the stream has accepted all output. Returns false if the channel is broken or
  // `deadline` passes, and with `ends_at_input` also instead of waiting while has_input is true.
  Task<bool> flush_output(TimePoint deadline = TimePoint::max(), bool ends_at_input = false);

  // As in SessionClient. flush_output waits for the gate, and throws its error.
  void set_output_gate(OutputGate* gate);
  [[nodiscard]] bool is_gate_open() const { return gate_ == nullptr || gate_->is_open(); }
  // Requires that the gate is closed.
  Task<> wait_for_gate() { return gate_->wait_until_open(); }
  // If the gate is open, discard_withheld_output keeps the present output.
  void mark_released_output() {
    if (is_gate_open()) released_size_ = output_.get_size();
  }
  // Opens the gate.
  void discard_withheld_output();

  // Records the positions of the input and the output before the first message of a cycle.
  void mark_cycle() { cycle_mark_ = {peek_input(), output_.get_size()}; }
  // The result is empty after a write or a wait for input.
  [[nodiscard]] CycleMark get_cycle_mark() const { return cycle_mark_; }
  // As in SessionClient. It requires that the marked input has the whole cycle.
  bool try_hold_cycle();
  void release_cycle() { cycle_mark_ = {}; }
  // Returns the input and the output of a held cycle to their marked positions, and marks those.
  void rewind_cycle(const CycleMark& mark);

  // While `error` is not null, the methods above throw it instead of waiting for the client.
  void set_interruption(const SqlError* error);
  // As in SessionClient.
  void set_stall_timeout(Duration timeout) { stall_timeout_ = timeout; }

  // `handler` is called once, when the client stops sending or the channel breaks.
  void set_disconnect_handler(Callback handler);
  // Ends all waits for input, and discards the input that has not been taken.
  void stop_input();
  // Like stop_input, and a blocked flush_output without a deadline returns false from now on.
  void begin_close();

 private:
  void handle_readable() override;
  void handle_writable() override;
  std::optional<std::string_view> take_payload(size_t length_offset, size_t max_size);
  void throw_if_interrupted() const;
  [[nodiscard]] TimePoint compute_stall_deadline() const;
  static void flush_channels(ChannelGroup& group);
  void write_output();
  void schedule_withheld_write();
  void end_input();

  ChannelGroup& group_;
  std::unique_ptr<Stream> stream_;
  ByteQueue input_;
  // Separate from `input_`, because appending there would invalidate the current message.
  ByteQueue read_ahead_;
  ByteQueue output_;
  CycleMark cycle_mark_;
  OutputGate* gate_ = nullptr;
  // The size of the prefix of `output_` that does not depend on the gate.
  size_t released_size_ = 0;
  TimerId gate_timer_id_ = 0;
  WaitQueue progress_;
  Callback disconnect_handler_;
  const SqlError* interruption_ = nullptr;
  Duration stall_timeout_{};
  // Of the login's finished waits for input, and of the current one.
  Duration client_wait_time_{};
  std::optional<TimePoint> client_wait_start_time_;
  uint64_t read_count_ = 0;
  // The payload size of the remainder of split_message, until `input_` has its header.
  uint32_t remainder_size_ = 0;
  // Reading has stopped because `read_ahead_` is full, so no further event will come.
  bool is_read_paused_ = false;
  bool has_input_ended_ = false;
  bool is_write_blocked_ = false;
  // True after a failed write. Further output is discarded.
  bool is_broken_ = false;
  bool is_closing_ = false;
  bool has_started_tls_ = false;
  bool is_logging_in_ = true;
};

// What the channels of one event loop share.
struct ChannelGroup {
  explicit ChannelGroup(EventLoop& loop)
      : loop(loop),
        admission_queue(loop, "coordinator"),
        login_queue(loop),
        read_buffer(size_t{64} << 10) {}

  EventLoop& loop;
  AdmissionQueue admission_queue;
  LoginQueue login_queue;
  std::vector<char> read_buffer;
  boost::intrusive::list<ClientChannel, boost::intrusive::constant_time_size<false>> flush_queue;
  // For ClientChannel::flush_channels.
  std::vector<StreamOutput> outputs;
};

SqlError make_disconnect_error();

}  // namespace tessera
