#include "metadata/etcd_store.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <deque>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "common/check.h"
#include "metadata/http_client.h"

namespace tessera {
namespace {

using Json = nlohmann::json;

constexpr auto kRequestTimeout = 1500ms;
constexpr int kPageRecordCount = 32;
// etcd keeps every revision until it is compacted, and refuses writes once it reaches its quota.
constexpr int64_t kRetainedRevisionCount = 1000;

// The gateway encodes bytes in base64 and 64-bit integers as strings, and omits default values.
std::string decode_bytes(const Json& object, const char* field) {
  std::string bytes;
  if (!absl::Base64Unescape(object.value(field, ""), &bytes)) {
    throw std::runtime_error(fmt::format("field \"{}\" is not valid base64", field));
  }
  return bytes;
}

int64_t decode_integer(const Json& object, const char* field) {
  return std::stoll(object.at(field).get<std::string>());
}

Json encode_transaction(const MetadataTransaction& transaction) {
  Json operations = Json::array();
  for (const auto& [key, value] : transaction.values) {
    operations.push_back(
        {{"request_put",
          {{"key", absl::Base64Escape(key)}, {"value", absl::Base64Escape(value)}}}});
  }
  Json condition = {{"key", absl::Base64Escape(transaction.condition_key)}, {"result", "EQUAL"}};
  // A comparison of values fails for a key that does not exist.
  condition.update(
      transaction.expected_value.empty()
          ? Json{{"target", "MOD"}, {"mod_revision", "0"}}
          : Json{{"target", "VALUE"}, {"value", absl::Base64Escape(transaction.expected_value)}});
  return {{"compare", Json::array({condition})}, {"success", operations}};
}

class EtcdStore final : public MetadataStore {
 public:
  EtcdStore(EventLoop& loop, const std::vector<std::string>& addresses) : loop_(loop) {
    TESSERA_CHECK(!addresses.empty(), "no etcd address");
    for (const std::string& address : addresses) members_.emplace_back(address);
  }

  Task<std::optional<MetadataRecords>> read_records(std::string prefix) override {
    TESSERA_CHECK(!prefix.empty() && prefix.back() != '\xff', "invalid key prefix \"{}\"", prefix);
    std::optional<MetadataRecords> records;
    co_await run_operation([&] { records = read_pages(prefix); });
    co_return records;
  }

  Task<bool> write_records(MetadataTransaction transaction) override {
    bool is_written = false;
    co_await run_operation([&] {
      const Json response = call_gateway("/v3/kv/txn", encode_transaction(transaction));
      is_written = response.value("succeeded", false);
      if (is_written) compact_history(decode_integer(response.at("header"), "revision"));
    });
    co_return is_written;
  }

 private:
  struct Member {
    explicit Member(const std::string& address)
        : address(address), client(address, kRequestTimeout) {}
    std::string address;
    HttpClient client;
    // Repetitions of an error are not logged.
    std::string last_error;
  };

  // Runs `operation` on a blocking thread. If it throws, later operations use the next member.
  Task<> run_operation(Callback operation) {
    Member& member = members_[member_index_];
    try {
      co_await loop_.run_blocking(BlockingPool::kBackground, std::move(operation));
      member.last_error.clear();
    } catch (const std::exception& error) {
      if (std::exchange(member.last_error, error.what()) != error.what()) {
        spdlog::warn("request to etcd at {} failed: {}", member.address, error.what());
      }
      member_index_ = (member_index_ + 1) % members_.size();
    }
  }

  Json call_gateway(const std::string& path, const Json& request) {
    const HttpResponse response = members_[member_index_].client.send_post(path, request.dump());
    if (response.status_code != 200) {
      throw std::runtime_error(
          fmt::format("{} returned status {}: {}", path, response.status_code, response.body));
    }
    return Json::parse(response.body);
  }

  MetadataRecords read_pages(const std::string& prefix) {
    std::string range_end = prefix;
    ++range_end.back();
    Json request = {{"key", absl::Base64Escape(prefix)},
                    {"range_end", absl::Base64Escape(range_end)},
                    {"limit", kPageRecordCount}};
    MetadataRecords records;
    while (true) {
      const Json response = call_gateway("/v3/kv/range", request);
      for (const Json& entry : response.value("kvs", Json::array())) {
        records[decode_bytes(entry, "key")] = decode_bytes(entry, "value");
      }
      if (!response.value("more", false) || records.empty()) return records;
      // Later pages are read at the revision of the first.
      request.emplace("revision", response.at("header").at("revision"));
      request["key"] = absl::Base64Escape(records.rbegin()->first + '\0');
    }
  }

  void compact_history(int64_t revision) {
    if (revision % kRetainedRevisionCount != 0 || revision == kRetainedRevisionCount) return;
    call_gateway("/v3/kv/compaction",
                 {{"revision", std::to_string(revision - kRetainedRevisionCount)}});
  }

  EventLoop& loop_;
  std::deque<Member> members_;
  size_t member_index_ = 0;
};

}  // namespace

std::unique_ptr<MetadataStore> create_etcd_store(EventLoop& loop,
                                                 const std::vector<std::string>& addresses) {
  return std::make_unique<EtcdStore>(loop, addresses);
}

}  // namespace tessera
