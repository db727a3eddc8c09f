#include "runtime/tls_network.h"

#include <openssl/ssl.h>
#include <spdlog/spdlog.h>

#include <array>
#include <list>
#include <map>
#include <optional>
#include <utility>

#include "runtime/byte_queue.h"
#include "runtime/descriptor_limit.h"
#include "runtime/tls_stream.h"

namespace tessera {
namespace {

constexpr Duration kAcceptTimeout = 5s;
// A refused node retries many times per second.
constexpr Duration kFailureLogInterval = 5s;
constexpr size_t kReadSize = 4096;

ConnectionError make_timeout_error() {
  return {"TLS handshake timed out", ErrorCause::kHandshakeTimeout};
}

class TlsNetwork : public Network {
 public:
  TlsNetwork(EventLoop& loop, std::unique_ptr<Network> transport,
             std::shared_ptr<const TlsContext> context, BlockingThreadPool& pool)
      : loop_(loop), transport_(std::move(transport)), context_(std::move(context)), pool_(pool) {}

  std::unique_ptr<Listener> create_listener(const std::string& address,
                                            AcceptCallback callback) override;
  std::unique_ptr<Listener> create_client_listener(const std::string& address,
                                                   AcceptCallback callback,
                                                   const AcceptCondition& can_accept) override {
    return transport_->create_client_listener(address, std::move(callback), can_accept);
  }
  std::unique_ptr<Listener> create_shared_listener(const std::string& address,
                                                   AcceptCallback callback,
                                                   const AcceptCondition& can_accept) override {
    return transport_->create_shared_listener(address, std::move(callback), can_accept);
  }
  void connect_stream(const std::string& address, Duration timeout,
                      ConnectCallback callback) override;
  void write_outputs(std::span<const StreamOutput> outputs) override {
    transport_->write_outputs(outputs);
  }
  [[nodiscard]] uint8_t get_utilization_percent() const override {
    return transport_->get_utilization_percent();
  }

 private:
  class Handshake;

  void open_connection(const std::string& address, Duration timeout, ConnectCallback callback);
  void accept_connection(std::unique_ptr<Stream> stream, ConnectCallback callback);

  void log_failure(std::string_view peer, std::string_view error) {
    if (loop_.get_time() < next_log_time_) return;
    next_log_time_ = loop_.get_time() + kFailureLogInterval;
    spdlog::warn("TLS handshake with {} failed: {}", peer, error);
  }

  EventLoop& loop_;
  const std::unique_ptr<Network> transport_;
  const std::shared_ptr<const TlsContext> context_;
  BlockingThreadPool& pool_;
  TimePoint next_log_time_;
  // By server address. A handshake removes its entry when it resumes or finishes.
  using SuspendedHandshakes = std::multimap<std::string, Handshake*>;
  SuspendedHandshakes suspended_handshakes_;
  // The unfinished handshakes of accepted connections, and those without any input, oldest first.
  size_t server_handshake_count_ = 0;
  std::list<Handshake*> idle_handshakes_;
};

// One side of a handshake, owned by its timer and its running step. It ends with one encrypted byte
// from the server, which tells the client that its certificate was accepted.
//
// A client's handshake that times out is suspended, and the next attempt to connect to its address
// resumes it. If each attempt started again, nodes whose handshakes queue for longer than the
// timeout would complete none. The time for which a step waits for this process's own pool does not
// count, because it says nothing about the peer.
class TlsNetwork::Handshake : public std::enable_shared_from_this<Handshake>,
                              private StreamObserver {
 public:
  // `server_address` is empty on the server's side.
  Handshake(TlsNetwork& network, std::unique_ptr<Stream> stream, std::string server_address,
            ConnectCallback callback)
      : network_(network),
        server_address_(std::move(server_address)),
        stream_(std::move(stream)),
        loopback_id_(stream_->get_loopback_id()),
        session_(is_server()
                     ? network.context_->create_server_session(loopback_id_)
                     : network.context_->create_client_session(server_address_, loopback_id_)),
        callback_(std::move(callback)),
        resume_deadline_(network.loop_.get_time() + kAcceptTimeout) {
    SSL_set_bio(session_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  }

  void start_handshake(Duration timeout) {
    restart_timer(add_saturating(network_.loop_.get_time(), timeout));
    stream_->attach_to_loop(network_.loop_, *this);
    if (!is_server()) return start_step();
    ++network_.server_handshake_count_;
    idle_entry_ = network_.idle_handshakes_.insert(network_.idle_handshakes_.end(), this);
  }

  // Removes it from `idle_handshakes_`. Its first input can have arrived without an event yet.
  void close_if_idle() {
    const std::shared_ptr<Handshake> self = shared_from_this();
    transfer_records();
    if (idle_entry_) finish_handshake({"too many unfinished TLS handshakes"});
  }

  void resume_handshake(Duration timeout, ConnectCallback callback) {
    end_suspension();
    callback_ = std::move(callback);
    restart_timer(add_saturating(network_.loop_.get_time(), timeout));
    network_.loop_.post_callback([self = shared_from_this()] { self->transfer_records(); });
  }

 private:
  [[nodiscard]] bool is_server() const { return server_address_.empty(); }

  void handle_readable() override { transfer_records(); }
  void handle_writable() override { transfer_records(); }

  void restart_timer(TimePoint deadline) {
    EventLoop& loop = network_.loop_;
    deadline_ = deadline;
    const TimerId timer_id =
        loop.start_timer(deadline, [self = shared_from_this()] { self->handle_timeout(); });
    loop.cancel_timer(std::exchange(timer_id_, timer_id));
  }

  void handle_timeout() {
    if (is_step_running_) return;
    if (is_server() || !callback_ || network_.loop_.get_time() >= resume_deadline_) {
      return finish_handshake(make_timeout_error());
    }
    suspension_entry_ = network_.suspended_handshakes_.emplace(server_address_, this);
    restart_timer(resume_deadline_);
    std::exchange(callback_, nullptr)(nullptr, make_timeout_error());
  }

  void end_suspension() {
    if (suspension_entry_) network_.suspended_handshakes_.erase(*suspension_entry_);
    suspension_entry_.reset();
  }

  void erase_idle_entry() {
    if (idle_entry_) network_.idle_handshakes_.erase(*idle_entry_);
    idle_entry_.reset();
  }

  void transfer_records() {
    if (is_step_running_ || !callback_) return;
    const bool is_open = output_.write_to_stream(*stream_);
    if (!error_.empty()) {
      network_.log_failure(is_server() ? "a connecting process" : server_address_, error_);
      return finish_handshake({"TLS handshake failed: " + error_});
    }
    if (is_open && !output_.is_empty()) return;
    if (is_open && is_complete_) return finish_handshake({});
    std::array<char, kReadSize> buffer;
    const IoResult result = stream_->read_bytes(buffer);
    if (!is_open || result.is_closed) {
      return finish_handshake({"connection closed during the TLS handshake"});
    }
    if (result.byte_count == 0) return;
    erase_idle_entry();
    BIO_write(SSL_get_rbio(session_.get()), buffer.data(), static_cast<int>(result.byte_count));
    start_step();
  }

  void start_step() {
    is_step_running_ = true;
    step_start_time_ = network_.loop_.get_time();
    network_.pool_.submit_callback([self = shared_from_this(), &loop = network_.loop_]() mutable {
      self->run_step();
      loop.post_callback([self = std::move(self)] { self->finish_step(); });
    });
  }

  void finish_step() {
    is_step_running_ = false;
    const Duration duration = network_.loop_.get_time() - step_start_time_;
    resume_deadline_ += duration;
    restart_timer(add_saturating(deadline_, duration));
    transfer_records();
  }

  // Runs on the pool.
  void run_step() {
    SSL* session = session_.get();
    char confirmation = 0;
    const int result =
        is_server() ? SSL_write(session, &confirmation, 1) : SSL_read(session, &confirmation, 1);
    is_complete_ = result == 1;
    if (!is_complete_ && SSL_get_error(session, result) != SSL_ERROR_WANT_READ) {
      error_ = take_handshake_error(session);
    }
    move_buffered_records(SSL_get_wbio(session), output_);
  }

  void finish_handshake(ConnectionError error) {
    const std::shared_ptr<Handshake> self = shared_from_this();
    network_.loop_.cancel_timer(timer_id_);
    end_suspension();
    erase_idle_entry();
    if (is_server()) --network_.server_handshake_count_;
    ConnectCallback callback = std::exchange(callback_, nullptr);
    if (!error.message.empty()) {
      stream_.reset();
      if (callback) callback(nullptr, std::move(error));
      return;
    }
    stream_->detach_from_loop();
    const uint8_t* common_loopback_id = nullptr;
    unsigned size = 0;
    SSL_get0_alpn_selected(session_.get(), &common_loopback_id, &size);
    if (size == 0) stream_ = create_tls_stream(std::move(stream_), std::move(session_));
    callback(std::move(stream_), {});
  }

  TlsNetwork& network_;
  const std::string server_address_;
  std::unique_ptr<Stream> stream_;
  std::string loopback_id_;
  // These four belong to the pool while a step is running.
  TlsSession session_;
  ByteQueue output_;
  std::string error_;
  bool is_complete_ = false;

  bool is_step_running_ = false;
  // Null while the handshake is suspended, and after it has finished.
  ConnectCallback callback_;
  TimePoint step_start_time_;
  TimePoint deadline_;
  TimePoint resume_deadline_;
  std::optional<SuspendedHandshakes::iterator> suspension_entry_;
  std::optional<std::list<Handshake*>::iterator> idle_entry_;
  TimerId timer_id_ = 0;
};

// Handshakes can outlive the listener, so they refer to its callback weakly.
struct TlsListener : Listener {
  std::shared_ptr<Network::AcceptCallback> callback;
  std::unique_ptr<Listener> transport_listener;
};

std::unique_ptr<Listener> TlsNetwork::create_listener(const std::string& address,
                                                      AcceptCallback callback) {
  auto listener = std::make_unique<TlsListener>();
  listener->callback = std::make_shared<AcceptCallback>(std::move(callback));
  const auto deliver_stream = [weak_callback = std::weak_ptr(listener->callback)](
                                  std::unique_ptr<Stream> stream,
                                  const ConnectionError& /*error*/) {
    const std::shared_ptr<AcceptCallback> accept_stream = weak_callback.lock();
    if (stream && accept_stream) (*accept_stream)(std::move(stream));
  };
  listener->transport_listener =
      transport_->create_listener(address, [this, deliver_stream](std::unique_ptr<Stream> stream) {
        accept_connection(std::move(stream), deliver_stream);
      });
  return listener;
}

void TlsNetwork::accept_connection(std::unique_ptr<Stream> stream, ConnectCallback callback) {
  const size_t limit = get_unauthenticated_connection_limit();
  while (server_handshake_count_ >= limit && !idle_handshakes_.empty())
    idle_handshakes_.front()->close_if_idle();
  if (server_handshake_count_ >= limit) {
    return log_failure("a connecting process",
                       "the unfinished handshakes use a quarter of the limit of open files");
  }
  std::make_shared<Handshake>(*this, std::move(stream), "", std::move(callback))
      ->start_handshake(kAcceptTimeout);
}

void TlsNetwork::connect_stream(const std::string& address, Duration timeout,
                                ConnectCallback callback) {
  const auto entry = suspended_handshakes_.find(address);
  if (entry == suspended_handshakes_.end()) {
    return open_connection(address, timeout, std::move(callback));
  }
  entry->second->resume_handshake(
      timeout, [this, address, timeout, callback = std::move(callback)](
                   std::unique_ptr<Stream> stream, ConnectionError error) mutable {
        if (stream || error.cause == ErrorCause::kHandshakeTimeout)
          return callback(std::move(stream), std::move(error));
        // The server may have restarted since the earlier attempt.
        open_connection(address, timeout, std::move(callback));
      });
}

void TlsNetwork::open_connection(const std::string& address, Duration timeout,
                                 ConnectCallback callback) {
  transport_->connect_stream(address, timeout,
                             [this, address, timeout, callback = std::move(callback)](
                                 std::unique_ptr<Stream> stream, ConnectionError error) mutable {
                               if (!stream) return callback(nullptr, std::move(error));
                               std::make_shared<Handshake>(*this, std::move(stream), address,
                                                           std::move(callback))
                                   ->start_handshake(timeout);
                             });
}

}  // namespace

std::unique_ptr<Network> create_tls_network(EventLoop& loop, std::unique_ptr<Network> transport,
                                            std::shared_ptr<const TlsContext> context,
                                            BlockingThreadPool& handshake_pool) {
  return std::make_unique<TlsNetwork>(loop, std::move(transport), std::move(context),
                                      handshake_pool);
}

}  // namespace tessera
