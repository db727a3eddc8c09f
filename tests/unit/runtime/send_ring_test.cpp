#include "runtime/send_ring.h"

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <deque>
#include <string>
#include <vector>

namespace tessera {
namespace {

struct SocketPair {
  explicit SocketPair(std::string_view text) {
    EXPECT_EQ(::socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()), 0);
    output.append_bytes(text);
  }
  SocketPair(const SocketPair&) = delete;
  SocketPair& operator=(const SocketPair&) = delete;
  ~SocketPair() {
    for (const int descriptor : descriptors) ::close(descriptor);
  }

  [[nodiscard]] std::string receive_bytes() const {
    std::string bytes;
    std::array<char, 4096> buffer{};
    ssize_t count = 0;
    while ((count = ::recv(descriptors[1], buffer.data(), buffer.size(), MSG_DONTWAIT)) > 0)
      bytes.append(buffer.data(), count);
    return bytes;
  }

  std::array<int, 2> descriptors{};
  ByteQueue output;
};

class SendRingTest : public testing::Test {
 protected:
  void SetUp() override {
    pairs_.emplace_back("probe");
    send_outputs();
    if (!pairs_[0].output.is_empty()) GTEST_SKIP() << "this process may not use io_uring";
    pairs_.clear();
  }

  void send_outputs() {
    std::vector<SendRing::Send> sends;
    sends.reserve(pairs_.size());
    for (SocketPair& pair : pairs_) sends.push_back({pair.descriptors[0], &pair.output});
    ring_.send_bytes(sends);
  }

  SendRing ring_;
  std::deque<SocketPair> pairs_;
};

TEST_F(SendRingTest, SendsToMoreSocketsThanRingHasEntries) {
  for (int index = 0; index < 300; ++index) pairs_.emplace_back(std::to_string(index));
  send_outputs();
  for (size_t index = 0; index < pairs_.size(); ++index) {
    EXPECT_TRUE(pairs_[index].output.is_empty());
    EXPECT_EQ(pairs_[index].receive_bytes(), std::to_string(index));
  }
}

TEST_F(SendRingTest, KeepsBytesThatFullOrClosedSocketDoesNotAccept) {
  std::string text;
  for (int number = 0; text.size() < size_t{8} << 20; ++number) text += std::to_string(number);
  const SocketPair& full = pairs_.emplace_back(text);
  const SocketPair& closed = pairs_.emplace_back("closed");
  const SocketPair& open = pairs_.emplace_back("open");
  ::shutdown(closed.descriptors[1], SHUT_RDWR);
  send_outputs();
  send_outputs();
  EXPECT_EQ(open.receive_bytes(), "open");
  EXPECT_EQ(closed.output.get_bytes(), "closed");
  EXPECT_FALSE(full.output.is_empty());

  std::string received = full.receive_bytes();
  while (!full.output.is_empty()) {
    send_outputs();
    received += full.receive_bytes();
  }
  EXPECT_TRUE(received == text);
}

}  // namespace
}  // namespace tessera
