#include "runtime/shared_socket.h"

#include <fmt/format.h>
#include <linux/filter.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstring>
#include <system_error>
#include <utility>

#include "runtime/epoll_loop.h"

namespace tessera {
namespace {

constexpr Duration kAnswerTimeout = 1s;
constexpr Duration kRetryDelay = 100ms;

// The TCP listener and the Unix listener.
using DescriptorPair = std::array<int, 2>;

// One byte with a DescriptorPair as ancillary data. It points into itself.
struct DescriptorMessage {
  char byte = 0;
  iovec data{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(DescriptorPair))> control{};
  msghdr header{.msg_iov = &data,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
};

void send_descriptors(int connection, const DescriptorPair& descriptors) {
  DescriptorMessage message;
  cmsghdr* control = CMSG_FIRSTHDR(&message.header);
  control->cmsg_len = CMSG_LEN(sizeof(descriptors));
  control->cmsg_level = SOL_SOCKET;
  control->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(control), descriptors.data(), sizeof(descriptors));
  ::sendmsg(connection, &message.header, MSG_DONTWAIT | MSG_NOSIGNAL);
}

// An abstract socket has no file permissions.
bool is_same_user(int connection) {
  ucred credentials{};
  socklen_t size = sizeof(credentials);
  return ::getsockopt(connection, SOL_SOCKET, SO_PEERCRED, &credentials, &size) == 0 &&
         credentials.uid == ::geteuid();
}

void close_descriptor(int& descriptor) {
  if (descriptor >= 0) ::close(std::exchange(descriptor, -1));
}

// The kernel numbers the listening sockets of a port by age. While no socket has `index`, it
// ignores the program.
void steer_connections(int listening_descriptor, uint32_t index) {
  sock_filter instruction{.code = BPF_RET | BPF_K, .k = index};
  const sock_fprog program{.len = 1, .filter = &instruction};
  if (::setsockopt(listening_descriptor, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program,
                   sizeof(program)) != 0) {
    spdlog::warn("could not steer connections away from a paused process: {}",
                 std::generic_category().message(errno));
  }
}

// `level` is the number of groups whose members have not answered.
class SharedSocket : public Listener, private DescriptorWatcher {
 public:
  SharedSocket(EpollLoop& loop, const std::string& name, SocketFactory bind_socket,
               ListenerFactory create_listener, uint32_t level)
      : loop_(loop),
        bind_socket_(std::move(bind_socket)),
        create_listener_(std::move(create_listener)),
        level_(level),
        tcp_descriptor_(bind_socket_()) {
    fmt::format_to_n(unix_address_.sun_path + 1, sizeof(unix_address_.sun_path) - 1,
                     "tessera-{}-{}", ::geteuid(), name);
    fallback_timer_id_ = loop.start_timer(loop.get_time() + kAnswerTimeout,
                                          [this, name] { join_fallback_group(name + "+"); });
    join_group();
  }
  ~SharedSocket() override {
    loop_.cancel_timer(fallback_timer_id_);
    loop_.cancel_timer(retry_timer_id_);
    close_unix_socket();
    if (!listener_) close_descriptor(tcp_descriptor_);
  }

 private:
  void join_group() {
    unix_descriptor_ = ::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
    const auto* address = reinterpret_cast<const sockaddr*>(&unix_address_);
    if (::bind(unix_descriptor_, address, sizeof(unix_address_)) == 0 &&
        ::listen(unix_descriptor_, SOMAXCONN) == 0) {
      is_member_ = true;
      start_listening();
      if (level_ > 0) steer_connections(tcp_descriptor_, level_);
    } else if (::connect(unix_descriptor_, address, sizeof(unix_address_)) != 0 ||
               !is_same_user(unix_descriptor_)) {
      return retry_join();
    }
    start_watching(loop_.get_poller(), unix_descriptor_);
  }

  void join_fallback_group(const std::string& name) {
    if (is_member_) return;
    try {
      fallback_ =
          std::make_unique<SharedSocket>(loop_, name, bind_socket_, create_listener_, level_ + 1);
    } catch (const std::runtime_error& error) {
      spdlog::error("could not bind the shared address: {}", error.what());
    }
  }

  void retry_join() {
    close_unix_socket();
    retry_timer_id_ = loop_.start_timer(loop_.get_time() + kRetryDelay, [this] { join_group(); });
  }

  void close_unix_socket() {
    stop_watching();
    close_descriptor(unix_descriptor_);
  }

  void start_listening() {
    if (::listen(tcp_descriptor_, SOMAXCONN) == 0) {
      listener_ = create_listener_(tcp_descriptor_);
      fallback_.reset();
    } else {
      spdlog::error("could not listen on the shared address: {}",
                    std::generic_category().message(errno));
    }
  }

  void handle_event(Event /*event*/) override {
    if (!is_member_) return receive_descriptors();
    while (true) {
      const int connection = ::accept4(unix_descriptor_, nullptr, nullptr, SOCK_CLOEXEC);
      if (connection < 0) return;
      if (is_same_user(connection))
        send_descriptors(connection, {tcp_descriptor_, unix_descriptor_});
      ::close(connection);
    }
  }

  void receive_descriptors() {
    DescriptorMessage message;
    const ssize_t byte_count = ::recvmsg(unix_descriptor_, &message.header, MSG_CMSG_CLOEXEC);
    if (byte_count < 0 && errno == EAGAIN) return;
    DescriptorPair descriptors{-1, -1};
    if (const cmsghdr* control = CMSG_FIRSTHDR(&message.header);
        byte_count > 0 && control != nullptr) {
      std::memcpy(descriptors.data(), CMSG_DATA(control), control->cmsg_len - CMSG_LEN(0));
    }
    if (descriptors[1] < 0) {
      close_descriptor(descriptors[0]);
      return retry_join();
    }
    close_unix_socket();
    close_descriptor(tcp_descriptor_);
    tcp_descriptor_ = descriptors[0];
    unix_descriptor_ = descriptors[1];
    is_member_ = true;
    start_listening();
    start_watching(loop_.get_poller(), unix_descriptor_);
  }

  EpollLoop& loop_;
  SocketFactory bind_socket_;
  ListenerFactory create_listener_;
  const uint32_t level_;
  sockaddr_un unix_address_{.sun_family = AF_UNIX};
  // Owned by `listener_` if that exists.
  int tcp_descriptor_;
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<SharedSocket> fallback_;
  // The group's Unix listener if `is_member_`, and otherwise a connection to it.
  int unix_descriptor_ = -1;
  bool is_member_ = false;
  TimerId fallback_timer_id_ = 0;
  TimerId retry_timer_id_ = 0;
};

}  // namespace

std::unique_ptr<Listener> join_shared_socket(EpollLoop& loop, const std::string& address,
                                             SocketFactory bind_socket,
                                             ListenerFactory create_listener) {
  return std::make_unique<SharedSocket>(loop, address, std::move(bind_socket),
                                        std::move(create_listener), /*level=*/0);
}

}  // namespace tessera
