#include "metadata/etcd_store.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <functional>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "common/check.h"
#include "metadata/http_client.h"
#include "runtime/task_group.h"

namespace tessera {
namespace {

using Json = nlohmann::json;

// etcd does not respond to a write that a member has forwarded to a failed leader. So the timeout
// of a request follows the recent response times, and an operation is repeated at the next member.
// This is the ratio of the longest timeout to the shortest.
constexpr int kTimeoutRangeFactor = 6;
constexpr int kResponseTimeFactor = 4;
constexpr size_t kMaxAttemptsPerMember = 3;
constexpr auto kProbeTimeout = 1s;
constexpr const char* kCompactionPath = "/v3/kv/compaction";
constexpr int kPageRecordCount = 32;
// etcd keeps every revision until it is compacted, and refuses writes once it reaches its quota.
constexpr int64_t kRetainedRevisionCount = 1000;
constexpr size_t kRetainedByteCount = size_t{64} << 20;
constexpr std::chrono::milliseconds kMinMaintenanceTimeout = 10s;

// etcd has raised its NOSPACE alarm, and refuses writes until that is deactivated.
struct QuotaError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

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

int64_t get_revision(const Json& response) {
  return decode_integer(response.at("header"), "revision");
}

Json post_request(HttpClient& client, const std::string& path, const Json& request) {
  const HttpResponse response = client.send_post(path, request.dump());
  if (response.status_code == 200) return Json::parse(response.body);
  if (absl::StrContains(response.body, "database space exceeded")) {
    throw QuotaError(
        "etcd has raised its NOSPACE alarm; if this repeats, raise its --quota-backend-bytes");
  }
  // Another client has compacted further.
  if (path == kCompactionPath && absl::StrContains(response.body, "has been compacted")) return {};
  throw std::runtime_error(
      fmt::format("{} returned status {}: {}", path, response.status_code, response.body));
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
  const Json read = {{"request_range", {{"key", absl::Base64Escape(transaction.condition_key)}}}};
  return {{"compare", Json::array({condition})},
          {"success", operations},
          {"failure", Json::array({read})}};
}

// True if the condition has failed because its key has the value that `transaction` gives it.
bool has_written_condition_key(const MetadataTransaction& transaction, const Json& response) {
  const auto written = transaction.values.find(transaction.condition_key);
  const Json entries = response.at("responses").at(0).at("response_range").value("kvs", Json());
  return written != transaction.values.end() && !entries.empty() &&
         decode_bytes(entries.at(0), "value") == written->second;
}

class EtcdStore final : public MetadataStore {
 public:
  EtcdStore(EventLoop& loop, const std::vector<std::string>& addresses,
            const std::shared_ptr<const TlsContext>& tls_context,
            std::chrono::milliseconds request_timeout)
      : loop_(loop), tls_context_(tls_context), max_timeout_(request_timeout) {
    TESSERA_CHECK(!addresses.empty(), "no etcd address");
    for (const std::string& address : addresses)
      members_.emplace_back(address, tls_context, request_timeout);
  }

  Task<std::optional<MetadataRecords>> read_records(std::string prefix) override {
    TESSERA_CHECK(!prefix.empty() && prefix.back() != '\xff', "invalid key prefix \"{}\"", prefix);
    std::optional<MetadataRecords> records;
    co_await run_operation([&] { records = read_pages(prefix); });
    co_return records;
  }

  Task<bool> write_records(MetadataTransaction transaction) override {
    bool is_written = false;
    bool is_repetition = false;
    co_await run_operation([&] {
      // Only the compaction has failed.
      if (is_written) return;
      try {
        const bool can_be_applied = std::exchange(is_repetition, true);
        const Json response = call_gateway("/v3/kv/txn", encode_transaction(transaction));
        is_written = response.value("succeeded", false) ||
                     (can_be_applied && has_written_condition_key(transaction, response));
        if (is_written) compact_history(transaction, get_revision(response));
      } catch (const QuotaError&) {
        members_[member_index_].client.set_timeout(max_timeout_);
        reclaim_space();
        throw;
      }
    });
    co_return is_written;
  }

  Task<std::vector<MetadataStoreMember>> probe_members() override {
    TaskGroup probes(loop_);
    std::vector<MetadataStoreMember> results(members_.size());
    for (size_t index = 0; index < members_.size(); ++index) {
      results[index].address = members_[index].address;
      probes.start_task(probe_member(members_[index], &Member::probe_client),
                        results[index].is_alive);
    }
    co_await probes.wait_for_tasks();
    for (MetadataStoreMember& result : results) result.name = member_names_[result.address];
    co_return results;
  }

 private:
  struct Member {
    Member(const std::string& address, const std::shared_ptr<const TlsContext>& tls_context,
           std::chrono::milliseconds request_timeout)
        : address(address),
          client(address, request_timeout, tls_context),
          probe_client(address, kProbeTimeout, tls_context) {}
    std::string address;
    HttpClient client;
    HttpClient probe_client;
    // Repetitions of an error are not logged.
    std::string last_error;
  };

  // Returns whether `member` responds. It lists the members even if it has no quorum.
  Task<bool> probe_member(Member& member, HttpClient Member::* client) {
    try {
      Json response;
      co_await loop_.run_blocking(BlockingPool::kRead, [&] {
        response = post_request(member.*client, "/v3/cluster/member/list", Json::object());
      });
      for (const Json& peer : response.at("members")) {
        for (const std::string& url : peer.value("clientURLs", std::vector<std::string>()))
          member_names_[url.substr(url.rfind('/') + 1)] = peer.value("name", "");
      }
      co_return true;
    } catch (const std::exception& error) {
      spdlog::debug("probe of etcd at {} failed: {}", member.address, error.what());
      co_return false;
    }
  }

  // Runs `operation` on a blocking thread. If it throws, it is repeated at the next member, for up
  // to `max_timeout_`.
  Task<> run_operation(std::function<void()> operation) {
    const TimePoint deadline = loop_.get_time() + max_timeout_;
    const std::chrono::milliseconds first_timeout = request_timeout_;
    bool has_skipped_member = false;
    for (size_t count = 0; count < kMaxAttemptsPerMember * members_.size(); ++count) {
      if (loop_.get_time() >= deadline) break;
      // A failed member would take the longer timeout. If a second one is slow too, all can be.
      if (count > 0 && !has_skipped_member) {
        members_[member_index_].client.set_timeout(first_timeout);
        has_skipped_member = !co_await probe_member(members_[member_index_], &Member::client);
        if (has_skipped_member) member_index_ = (member_index_ + 1) % members_.size();
      }
      const TimePoint start_time = loop_.get_time();
      Member& member = members_[member_index_];
      member.client.set_timeout(request_timeout_);
      try {
        co_await loop_.run_blocking(BlockingPool::kBackground, operation);
        member.last_error.clear();
        const auto duration =
            std::chrono::ceil<std::chrono::milliseconds>(loop_.get_time() - start_time);
        set_request_timeout(std::max(kResponseTimeFactor * duration, request_timeout_ * 7 / 8));
        break;
      } catch (const std::exception& error) {
        if (std::exchange(member.last_error, error.what()) != error.what()) {
          spdlog::warn("request to etcd at {} failed: {}", member.address, error.what());
        }
        member_index_ = (member_index_ + 1) % members_.size();
        if (dynamic_cast<const QuotaError*>(&error) != nullptr) break;
        if (loop_.get_time() - start_time >= request_timeout_)
          set_request_timeout(request_timeout_ * 3 / 2);
      }
    }
  }

  void set_request_timeout(std::chrono::milliseconds timeout) {
    request_timeout_ = std::clamp(timeout, max_timeout_ / kTimeoutRangeFactor, max_timeout_);
  }

  Json call_gateway(const std::string& path, const Json& request) {
    return post_request(members_[member_index_].client, path, request);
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

  void compact_history(const MetadataTransaction& transaction, int64_t revision) {
    for (const auto& [key, value] : transaction.values) retained_byte_count_ += value.size();
    // A restored store issues earlier revisions again.
    retained_revision_ = std::min(retained_revision_, revision);
    if (revision - retained_revision_ < kRetainedRevisionCount &&
        retained_byte_count_ < kRetainedByteCount)
      return;
    retained_byte_count_ = 0;
    if (const int64_t first_revision = std::exchange(retained_revision_, revision)) {
      call_gateway(kCompactionPath, {{"revision", std::to_string(first_revision)}});
    }
  }

  // Follows etcd's maintenance guide: compacts, defragments each member and deactivates the alarms.
  void reclaim_space() {
    spdlog::warn("etcd has raised its NOSPACE alarm; compacting and defragmenting it");
    // `physical` waits only on the member that gets the request, and only for a new revision. So
    // each member compacts one revision further than the previous one.
    int64_t revision =
        get_revision(call_gateway("/v3/maintenance/status", Json::object())) - std::ssize(members_);
    for (const Member& member : members_) {
      revision = std::max<int64_t>(revision + 1, 1);
      try {
        HttpClient client(member.address, std::max(max_timeout_, kMinMaintenanceTimeout),
                          tls_context_);
        post_request(client, kCompactionPath,
                     {{"revision", std::to_string(revision)}, {"physical", true}});
        post_request(client, "/v3/maintenance/defragment", Json::object());
      } catch (const std::runtime_error& error) {
        spdlog::warn("could not defragment etcd at {}: {}", member.address, error.what());
      }
    }
    const Json response =
        call_gateway("/v3/maintenance/alarm", {{"action", "GET"}, {"alarm", "NOSPACE"}});
    for (Json alarm : response.value("alarms", Json::array())) {
      alarm["action"] = "DEACTIVATE";
      call_gateway("/v3/maintenance/alarm", alarm);
    }
  }

  EventLoop& loop_;
  const std::shared_ptr<const TlsContext> tls_context_;
  const std::chrono::milliseconds max_timeout_;
  std::deque<Member> members_;
  // By client address.
  std::map<std::string, std::string> member_names_;
  size_t member_index_ = 0;
  std::chrono::milliseconds request_timeout_ = max_timeout_;
  // The next compaction keeps the revisions from this one on.
  int64_t retained_revision_ = 0;
  size_t retained_byte_count_ = 0;
};

}  // namespace

std::unique_ptr<MetadataStore> create_etcd_store(
    EventLoop& loop, const std::vector<std::string>& addresses,
    const std::shared_ptr<const TlsContext>& tls_context,
    std::chrono::milliseconds request_timeout) {
  return std::make_unique<EtcdStore>(loop, addresses, tls_context, request_timeout);
}

}  // namespace tessera
