#include "runtime/tcp_network.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <unistd.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

#include <algorithm>
#include <cerrno>
#include <optional>
#include <set>
#include <stdexcept>
#include <system_error>
#include <utility>
#include <vector>

#include "runtime/epoll_loop.h"
#include "runtime/send_ring.h"
#include "runtime/shared_socket.h"
#include "runtime/socket_address.h"

namespace tessera {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

constexpr Duration kAcceptRetryDelay = 100ms;
constexpr Duration kAcceptConditionPollInterval = 5ms;
// A full queue has thousands of connections, which would delay the loop's other work.
constexpr size_t kMaxAcceptCountPerIteration = 32;
// The processes that share a socket each wait for a random time before they accept, which divides
// the connections evenly among those that are running.
constexpr Duration kMaxSharedAcceptDelay = 1ms;
// Each of them then takes this fraction of the queue, so that a burst needs few rounds.
constexpr size_t kSharedQueueDivisor = 8;
// A loop at light load needs no SendRing.
constexpr size_t kMinBatchedOutputCount = 4;
constexpr uint32_t kBatchCountPerCoreSample = 64;

class TcpStream final : public Stream, private DescriptorWatcher {
 public:
  explicit TcpStream(int descriptor) : descriptor_(descriptor) {
    set_option(IPPROTO_TCP, TCP_NODELAY, 1);
    // An idle connection to a host that has vanished closes after about a minute.
    set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
    set_option(IPPROTO_TCP, TCP_KEEPIDLE, 30);
    set_option(IPPROTO_TCP, TCP_KEEPINTVL, 10);
    set_option(IPPROTO_TCP, TCP_KEEPCNT, 3);
  }
  ~TcpStream() override {
    stop_watching();
    ::close(descriptor_);
  }

  void attach_to_loop(EventLoop& loop, StreamObserver& observer) override {
    observer_ = &observer;
    if (try_start_watching(dynamic_cast<EpollLoop&>(loop).get_poller(), descriptor_)) return;
    spdlog::warn("closing a connection: epoll is out of memory or at fs.epoll.max_user_watches");
    ::shutdown(descriptor_, SHUT_RDWR);
  }
  void detach_from_loop() override { stop_watching(); }

  IoResult read_bytes(std::span<char> buffer) override {
    if (!may_have_input_) return {};
    const ssize_t byte_count = ::recv(descriptor_, buffer.data(), buffer.size(), MSG_DONTWAIT);
    if (byte_count < 0 && errno == EAGAIN) {
      may_have_input_ = false;
      return {};
    }
    if (byte_count <= 0) return {0, true};
    // After a short read, further input causes an event. A FIN can have shared the last event.
    may_have_input_ = std::cmp_equal(byte_count, buffer.size()) || has_seen_exception();
    return {static_cast<size_t>(byte_count), false};
  }

  IoResult write_bytes(std::string_view data) override {
    const ssize_t result =
        ::send(descriptor_, data.data(), data.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (result < 0 && errno != EAGAIN) return {0, true};
    const size_t byte_count = std::max<ssize_t>(result, 0);
    if (byte_count < data.size() && has_writable_events_) watch_writable_once();
    return {byte_count, false};
  }

  SendRing::Send create_send(ByteQueue& bytes) {
    if (batch_count_++ % kBatchCountPerCoreSample == 0) {
      // On loopback, that is the core of the peer's thread.
      socklen_t size = sizeof(incoming_core_);
      ::getsockopt(descriptor_, SOL_SOCKET, SO_INCOMING_CPU, &incoming_core_, &size);
    }
    return {descriptor_, &bytes, incoming_core_};
  }

  void set_writable_events_enabled(bool is_enabled) override { has_writable_events_ = is_enabled; }
  void limit_unsent_bytes(size_t byte_count) override {
    set_option(IPPROTO_TCP, TCP_NOTSENT_LOWAT, static_cast<int>(byte_count));
  }

  [[nodiscard]] std::string get_loopback_id() const override {
    std::set<std::string> endpoints;
    for (const bool is_peer : {false, true}) {
      const std::optional<tcp::endpoint> endpoint = read_endpoint(is_peer);
      if (!endpoint || !endpoint->address().is_loopback()) return "";
      endpoints.insert(fmt::format("{}:{}", endpoint->address().to_string(), endpoint->port()));
    }
    return fmt::to_string(fmt::join(endpoints, " "));
  }

  [[nodiscard]] SocketAddress get_endpoint(bool is_peer) const override {
    const std::optional<tcp::endpoint> endpoint = read_endpoint(is_peer);
    if (!endpoint) return {};
    return {endpoint->address().to_string(), endpoint->port()};
  }

 private:
  [[nodiscard]] std::optional<tcp::endpoint> read_endpoint(bool is_peer) const {
    tcp::endpoint endpoint;
    socklen_t size = endpoint.capacity();
    if ((is_peer ? ::getpeername : ::getsockname)(descriptor_, endpoint.data(), &size) != 0)
      return std::nullopt;
    return endpoint;
  }

  void handle_event(Event event) override {
    if (event == kWritable) return observer_->handle_writable();
    may_have_input_ = true;
    observer_->handle_readable();
  }
  void set_option(int level, int name, int value) const {
    ::setsockopt(descriptor_, level, name, &value, sizeof(value));
  }

  const int descriptor_;
  StreamObserver* observer_ = nullptr;
  int incoming_core_ = 0;
  uint32_t batch_count_ = 0;
  bool may_have_input_ = true;
  bool has_writable_events_ = true;
};

class TcpListener : public Listener, private DescriptorWatcher {
 public:
  TcpListener(EpollLoop& loop, int descriptor, bool is_shared, Network::AcceptCallback callback,
              Network::AcceptCondition can_accept)
      : loop_(loop),
        descriptor_(descriptor),
        is_shared_(is_shared),
        callback_(std::move(callback)),
        can_accept_(std::move(can_accept)) {
    start_watching(loop.get_poller(), descriptor);
  }
  ~TcpListener() override {
    loop_.cancel_timer(retry_timer_id_);
    stop_watching();
    ::close(descriptor_);
  }

 private:
  void handle_event(Event /*event*/) override {
    if (retry_timer_id_ != 0) return;
    if (!is_shared_) return accept_connections();
    schedule_accept(Duration(loop_.generate_random() % kMaxSharedAcceptDelay.count()));
  }

  void schedule_accept(Duration delay) {
    retry_timer_id_ = loop_.start_timer(loop_.get_time() + delay, [this] { accept_connections(); });
  }

  [[nodiscard]] size_t get_queue_length() const {
    tcp_info info{};
    socklen_t size = sizeof(info);
    ::getsockopt(descriptor_, IPPROTO_TCP, TCP_INFO, &info, &size);
    return info.tcpi_unacked;
  }

  void accept_connections() {
    retry_timer_id_ = 0;
    const size_t max_count = is_shared_ ? 1 + get_queue_length() / kSharedQueueDivisor : SIZE_MAX;
    for (size_t count = 0; count < std::min(max_count, kMaxAcceptCountPerIteration); ++count) {
      if (can_accept_ && !can_accept_()) return schedule_accept(kAcceptConditionPollInterval);
      const int descriptor = ::accept4(descriptor_, nullptr, nullptr, SOCK_CLOEXEC);
      if (descriptor >= 0) {
        callback_(std::make_unique<TcpStream>(descriptor));
      } else if (errno == EAGAIN) {
        return;
      } else if (errno != ECONNABORTED) {
        spdlog::warn("could not accept a connection: {}", std::generic_category().message(errno));
        return schedule_accept(kAcceptRetryDelay);
      }
    }
    if (!is_shared_) return schedule_accept(1ns);
    handle_event(kReadable);
  }

  EpollLoop& loop_;
  const int descriptor_;
  const bool is_shared_;
  Network::AcceptCallback callback_;
  const Network::AcceptCondition can_accept_;
  TimerId retry_timer_id_ = 0;
};

// One call of connect_stream. It runs on `context`, and is owned by its pending Asio handlers.
class ConnectAttempt : public std::enable_shared_from_this<ConnectAttempt> {
 public:
  ConnectAttempt(EpollLoop& loop, boost::asio::io_context& context,
                 Network::ConnectCallback callback)
      : loop_(loop),
        resolver_(context),
        socket_(context),
        timer_(context),
        callback_(std::move(callback)) {}

  void start_attempt(const SocketAddress& address, Duration timeout) {
    timer_.expires_after(timeout);
    timer_.async_wait([self = shared_from_this()](error_code /*error*/) {
      self->finish_attempt(boost::asio::error::timed_out);
    });
    error_code parse_error;
    const auto ip_address = boost::asio::ip::make_address(address.host, parse_error);
    if (!parse_error) return connect_endpoints({{ip_address, address.port}});
    resolver_.async_resolve(
        address.host, std::to_string(address.port),
        [self = shared_from_this()](error_code error, const tcp::resolver::results_type& results) {
          if (error || !self->callback_) return self->finish_attempt(error);
          self->connect_endpoints({results.begin(), results.end()});
        });
  }

 private:
  void connect_endpoints(const std::vector<tcp::endpoint>& endpoints) {
    boost::asio::async_connect(socket_, endpoints,
                               [self = shared_from_this()](error_code error, const tcp::endpoint&) {
                                 self->finish_attempt(error);
                               });
  }

  void finish_attempt(error_code error) {
    Network::ConnectCallback callback = std::exchange(callback_, nullptr);
    if (!callback) return;
    timer_.cancel();
    std::unique_ptr<Stream> stream;
    if (error) {
      resolver_.cancel();
      socket_.close();
    } else {
      const int descriptor = socket_.release();
      ::fcntl(descriptor, F_SETFD, FD_CLOEXEC);
      stream = std::make_unique<TcpStream>(descriptor);
    }
    ConnectionError failure{error ? error.message() : ""};
    if (error == boost::asio::error::connection_refused)
      failure.cause = ErrorCause::kConnectionRefused;
    loop_.post_callback([callback = std::move(callback), stream = std::move(stream),
                         failure]() mutable { callback(std::move(stream), std::move(failure)); });
  }

  EpollLoop& loop_;
  tcp::resolver resolver_;
  tcp::socket socket_;
  boost::asio::steady_timer timer_;
  Network::ConnectCallback callback_;
};

class TcpNetwork : public Network {
 public:
  TcpNetwork(EpollLoop& loop, boost::asio::io_context& context) : loop_(loop), context_(context) {}

  std::unique_ptr<Listener> create_listener(const std::string& address,
                                            AcceptCallback callback) override {
    return open_listener(address, /*is_shared=*/false, std::move(callback), nullptr);
  }
  std::unique_ptr<Listener> create_client_listener(const std::string& address,
                                                   AcceptCallback callback,
                                                   const AcceptCondition& can_accept) override {
    return open_listener(address, /*is_shared=*/false, std::move(callback), can_accept);
  }
  std::unique_ptr<Listener> create_shared_listener(const std::string& address,
                                                   AcceptCallback callback,
                                                   const AcceptCondition& can_accept) override {
    return open_listener(address, /*is_shared=*/true, std::move(callback), can_accept);
  }

  void connect_stream(const std::string& address, Duration timeout,
                      ConnectCallback callback) override {
    SocketAddress parsed;
    try {
      parsed = parse_socket_address(address);
    } catch (const std::runtime_error& error) {
      return loop_.post_callback(
          [callback = std::move(callback), cause = std::string(error.what())]() mutable {
            callback(nullptr, {cause});
          });
    }
    boost::asio::post(context_, [this, parsed, timeout, callback = std::move(callback)]() mutable {
      std::make_shared<ConnectAttempt>(loop_, context_, std::move(callback))
          ->start_attempt(parsed, timeout);
    });
  }

  void write_outputs(std::span<const StreamOutput> outputs) override {
    if (outputs.size() < kMinBatchedOutputCount) return;
    sends_.clear();
    for (const StreamOutput& output : outputs) {
      if (auto* stream = dynamic_cast<TcpStream*>(output.stream))
        sends_.push_back(stream->create_send(*output.bytes));
    }
    // A thread that serves several of the connections is then woken once.
    std::ranges::sort(sends_, {}, &SendRing::Send::peer_core);
    send_ring_.send_bytes(sends_);
  }

  [[nodiscard]] uint8_t get_utilization_percent() const override {
    return loop_.get_utilization_meter().get_percent();
  }

 private:
  std::unique_ptr<Listener> open_listener(const std::string& address, bool is_shared,
                                          AcceptCallback callback,
                                          const AcceptCondition& can_accept) {
    const auto make_error = [&](std::string_view cause) {
      return std::runtime_error(fmt::format("could not listen on {}: {}", address, cause));
    };
    const SocketAddress parsed = parse_socket_address(address);
    try {
      const tcp::endpoint endpoint =
          *tcp::resolver(context_)
               .resolve(parsed.host, std::to_string(parsed.port), tcp::resolver::numeric_service)
               .begin();
      const auto bind_acceptor = [this, endpoint, is_shared] {
        tcp::acceptor acceptor(context_, endpoint.protocol());
        acceptor.set_option(tcp::acceptor::reuse_address(true));
        const int reuses_port = is_shared ? 1 : 0;
        ::setsockopt(acceptor.native_handle(), SOL_SOCKET, SO_REUSEPORT, &reuses_port,
                     sizeof(reuses_port));
        acceptor.bind(endpoint);
        acceptor.non_blocking(true);
        ::fcntl(acceptor.native_handle(), F_SETFD, FD_CLOEXEC);
        return acceptor;
      };
      if (!is_shared) {
        tcp::acceptor acceptor = bind_acceptor();
        acceptor.listen();
        return std::make_unique<TcpListener>(loop_, acceptor.release(), is_shared,
                                             std::move(callback), can_accept);
      }
      return join_shared_socket(
          loop_, fmt::format("{}:{}", endpoint.address().to_string(), endpoint.port()),
          [bind_acceptor] { return bind_acceptor().release(); },
          [this, can_accept,
           callback = std::make_shared<AcceptCallback>(std::move(callback))](int descriptor) {
            return std::make_unique<TcpListener>(loop_, descriptor, /*is_shared=*/true,
                                                 std::ref(*callback), can_accept);
          });
    } catch (const boost::system::system_error& error) {
      throw make_error(error.code().message());
    }
  }

  EpollLoop& loop_;
  boost::asio::io_context& context_;
  SendRing send_ring_;
  std::vector<SendRing::Send> sends_;
};

}  // namespace

std::unique_ptr<Network> create_tcp_network(EpollLoop& loop,
                                            boost::asio::io_context& connect_context) {
  return std::make_unique<TcpNetwork>(loop, connect_context);
}

}  // namespace tessera
