#include "metadata/etcd_store.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>

#include "common/check.h"
#include "metadata/http_client.h"
#include "runtime/process_runtime.h"

namespace tessera {
namespace {

// Only TimesOutAndUsesTheNextMember tests a timeout. The others must not depend on the machine's
// load.
constexpr auto kTestRequestTimeout = 60s;

// A bound loopback socket. The kernel assigns its port to no other socket, but with SO_REUSEADDR a
// server can listen on it.
class ReservedPort {
 public:
  ReservedPort() : descriptor_(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    auto* generic_address = reinterpret_cast<sockaddr*>(&address);
    socklen_t size = sizeof(address);
    const int is_enabled = 1;
    TESSERA_CHECK(
        setsockopt(descriptor_, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled)) == 0 &&
            bind(descriptor_, generic_address, size) == 0 &&
            getsockname(descriptor_, generic_address, &size) == 0,
        "could not bind: errno {}", errno);
    address_ = fmt::format("127.0.0.1:{}", ntohs(address.sin_port));
  }
  ~ReservedPort() { close(descriptor_); }

  // Connections then succeed, and get no response.
  void start_listening() const {
    TESSERA_CHECK(listen(descriptor_, 4) == 0, "could not listen: errno {}", errno);
  }

  [[nodiscard]] const std::string& get_address() const { return address_; }

 private:
  int descriptor_;
  std::string address_;
};

// Runs each test against its own single-member etcd.
class EtcdStoreTest : public testing::Test {
 protected:
  [[nodiscard]] virtual int get_quota_bytes() const { return 16 << 20; }

  void SetUp() override {
    ASSERT_NE(mkdtemp(directory_.data()), nullptr);
    const std::string peer_url = "http://" + peer_port_.get_address();
    std::vector<std::string> command = {"etcd",
                                        "--data-dir=" + directory_,
                                        "--listen-client-urls=http://" + address_,
                                        "--advertise-client-urls=http://" + address_,
                                        "--listen-peer-urls=" + peer_url,
                                        "--initial-advertise-peer-urls=" + peer_url,
                                        "--initial-cluster=default=" + peer_url,
                                        "--unsafe-no-fsync",
                                        fmt::format("--quota-backend-bytes={}", get_quota_bytes()),
                                        "--logger=zap",
                                        "--log-level=error"};
    std::vector<char*> arguments;
    arguments.reserve(command.size() + 1);
    for (std::string& argument : command) arguments.push_back(argument.data());
    arguments.push_back(nullptr);
    ASSERT_EQ(posix_spawnp(&pid_, "etcd", nullptr, nullptr, arguments.data(), environ), 0);
    store_ = create_etcd_store(loop_, {address_}, nullptr, kTestRequestTimeout);
  }

  void TearDown() override {
    if (pid_ > 0) {
      kill(pid_, SIGKILL);
      waitpid(pid_, nullptr, 0);
    }
    std::filesystem::remove_all(directory_);
  }

  void run_scenario(Task<> scenario) {
    loop_.spawn_task(run_after_startup(std::move(scenario)));
    runtime_->run_loops();
  }

  Task<> run_after_startup(Task<> scenario) {
    co_await loop_.yield_thread();
    const TimePoint deadline = loop_.get_time() + 60s;
    while (!(co_await store_->read_records("a")).has_value()) {
      TESSERA_CHECK(loop_.get_time() < deadline, "etcd has not started on {}", address_);
      co_await loop_.sleep_for(50ms);
    }
    co_await scenario;
    runtime_->request_stop();
  }

  std::string directory_ = testing::TempDir() + "etcd_store_test.XXXXXX";
  ReservedPort client_port_;
  ReservedPort peer_port_;
  std::string address_ = client_port_.get_address();
  pid_t pid_ = 0;
  std::unique_ptr<ProcessRuntime> runtime_ =
      create_process_runtime({.should_handle_signals = false});
  EventLoop& loop_ = runtime_->get_loop(0);
  std::unique_ptr<MetadataStore> store_;
};

Task<> check_conditional_writes(MetadataStore& store) {
  const std::string binary_value("\0\xff\n", 3);
  MetadataTransaction transaction{"a/guard", "other", {{"a/guard", binary_value}, {"a/empty", ""}}};
  EXPECT_FALSE(co_await store.write_records(transaction));
  transaction.expected_value = "";
  EXPECT_TRUE(co_await store.write_records(transaction));
  const MetadataRecords expected_records = transaction.values;
  transaction.values["a/guard"] = "second";
  EXPECT_FALSE(co_await store.write_records(transaction));
  transaction.expected_value = "other";
  EXPECT_FALSE(co_await store.write_records(transaction));

  EXPECT_EQ(co_await store.read_records("a/"), expected_records);
  EXPECT_TRUE((co_await store.read_records("b/")).value().empty());

  transaction.expected_value = binary_value;
  EXPECT_TRUE(co_await store.write_records(transaction));
}

TEST_F(EtcdStoreTest, WritesOnlyIfTheConditionHolds) {
  run_scenario(check_conditional_writes(*store_));
}

Task<> check_largest_transaction(MetadataStore& store) {
  MetadataTransaction transaction{.condition_key = "absent"};
  for (size_t index = 0; index < kMaxMetadataWriteCount; ++index) {
    const std::string key = fmt::format("a/{:03}", index);
    transaction.values[key].assign(kMaxMetadataWriteSize / kMaxMetadataWriteCount - key.size(),
                                   static_cast<char>(index));
  }
  EXPECT_TRUE(co_await store.write_records(transaction));
  // "a0" is the end of the range of the prefix "a/".
  EXPECT_TRUE(co_await store.write_records({"absent", "", {{"a0", "x"}}}));

  const MetadataRecords records = (co_await store.read_records("a/")).value();
  EXPECT_EQ(records.size(), kMaxMetadataWriteCount);
  for (const auto& [key, record] : records) EXPECT_TRUE(record == transaction.values[key]);
}

TEST_F(EtcdStoreTest, WritesTheLargestTransactionAndReadsItInPages) {
  run_scenario(check_largest_transaction(*store_));
}

Task<> check_large_page(MetadataStore& store) {
  MetadataRecords expected_records;
  for (int index = 0; index < 8; ++index) {
    const auto& record =
        *expected_records.emplace(fmt::format("a/{}", index), std::string(1 << 20, 'x')).first;
    EXPECT_TRUE(co_await store.write_records({"absent", "", {record}}));
  }
  EXPECT_TRUE(co_await store.read_records("a/") == expected_records);
}

// etcd copies a page for each write, so 8 MiB of records can occupy over 16 MiB.
class LargeEtcdStoreTest : public EtcdStoreTest {
 protected:
  [[nodiscard]] int get_quota_bytes() const override { return 256 << 20; }
};

TEST_F(LargeEtcdStoreTest, ReadsAPageAboveEightMebibytes) {
  run_scenario(check_large_page(*store_));
}

Task<> check_member_rotation(MetadataStore& store) {
  EXPECT_FALSE((co_await store.read_records("a")).has_value());
  EXPECT_TRUE((co_await store.read_records("a")).has_value());
  EXPECT_TRUE((co_await store.read_records("a")).has_value());
}

TEST_F(EtcdStoreTest, TimesOutAndUsesTheNextMember) {
  const ReservedPort listener;
  listener.start_listening();
  const auto store = create_etcd_store(loop_, {listener.get_address(), address_});
  run_scenario(check_member_rotation(*store));
}

Task<> check_repeated_write(MetadataStore& store, EventLoop& loop, std::string address) {
  const ReservedPort closed_port;
  const std::vector<std::string> addresses = {closed_port.get_address(), std::move(address)};
  const auto create_store = [&] {
    return create_etcd_store(loop, addresses, nullptr, kTestRequestTimeout);
  };
  MetadataTransaction transaction{"guard", "", {{"guard", "first"}}};
  EXPECT_TRUE(co_await store.write_records(transaction));
  // The first member refuses the connection, so the second one gets a repetition.
  EXPECT_TRUE(co_await create_store()->write_records(transaction));
  transaction.values["guard"] = "second";
  EXPECT_FALSE(co_await create_store()->write_records(transaction));
}

TEST_F(EtcdStoreTest, RepeatedWriteRecognizesOnlyItsOwnValue) {
  run_scenario(check_repeated_write(*store_, loop_, address_));
}

Task<> write_revisions(MetadataStore& store, int revision_count) {
  for (int index = 0; index < revision_count; ++index) {
    EXPECT_TRUE(co_await store.write_records({"absent", "", {{"a", "x"}}}));
  }
}

TEST_F(EtcdStoreTest, CompactsOldRevisions) {
  run_scenario(write_revisions(*store_, 2000));
  HttpClient client(address_, kTestRequestTimeout);
  EXPECT_THAT(client.send_post("/v3/kv/range", R"({"key": "YQ==", "revision": "999"})").body,
              testing::HasSubstr("has been compacted"));
  EXPECT_EQ(client.send_post("/v3/kv/range", R"({"key": "YQ==", "revision": "1000"})").status_code,
            200);
}

HttpResponse put_large_value(const std::string& address) {
  const std::string value = absl::Base64Escape(std::string(size_t{1} << 20, 'x'));
  return HttpClient(address, kTestRequestTimeout)
      .send_post("/v3/kv/put", fmt::format(R"({{"key": "YQ==", "value": "{}"}})", value));
}

Task<> write_beyond_quota(MetadataStore& store, std::string address) {
  // The result of write_records does not distinguish the alarm from a timeout.
  HttpResponse response = put_large_value(address);
  for (int write_count = 1; write_count < 60 && response.status_code == 200; ++write_count)
    response = put_large_value(address);
  EXPECT_THAT(response.body, testing::HasSubstr("database space exceeded"));

  const MetadataTransaction transaction{"absent", "", {{"a", "x"}}};
  EXPECT_FALSE(co_await store.write_records(transaction));
  EXPECT_TRUE(co_await store.write_records(transaction));
  EXPECT_EQ(put_large_value(address).status_code, 200);
}

TEST_F(EtcdStoreTest, RecoversFromTheNospaceAlarm) {
  run_scenario(write_beyond_quota(*store_, address_));
}

}  // namespace
}  // namespace tessera
