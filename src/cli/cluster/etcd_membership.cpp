#include "cli/cluster/etcd_membership.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <optional>
#include <stdexcept>

#include "cli/cluster/port_allocator.h"
#include "cli/tls_options.h"
#include "metadata/http_client.h"

namespace tessera {
namespace {

using Json = nlohmann::json;

constexpr std::chrono::milliseconds kRequestTimeout{2000};
constexpr int kMaxUpdateAttemptCount = 5;

bool has_etcd_data(const ClusterLayout& layout, const LocalNode& member) {
  return std::filesystem::exists(layout.get_data_directory(member) / "member" / "wal");
}

std::optional<LocalNode> find_member_with_data(const ClusterLayout& layout) {
  for (const LocalNode& member : layout.find_nodes(kEtcdRole)) {
    if (has_etcd_data(layout, member)) return member;
  }
  return std::nullopt;
}

Json call_member_api(HttpClient& client, const std::string& method, const Json& request) {
  const HttpResponse response = client.send_post("/v3/cluster/member/" + method, request.dump());
  if (response.status_code != 200) {
    throw std::runtime_error(fmt::format("member {} failed: {}", method, response.body));
  }
  return Json::parse(response.body);
}

HttpClient create_client(const ClusterLayout& layout, const LocalNode& member) {
  return {format_loopback_address(member.etcd_client_port), kRequestTimeout,
          load_tls_context(layout.get_tls_directory())};
}

std::optional<Json> find_member_id(HttpClient& client, const LocalNode& member) {
  const Json listing = call_member_api(client, "list", Json::object());
  for (const Json& entry : listing.at("members")) {
    if (entry.at("peerURLs") == Json::array({format_peer_url(member)}))
      return std::make_optional(entry.at("ID"));
  }
  return std::nullopt;
}

std::string format_tls_peer_url(const LocalNode& member) {
  return "https://" + format_loopback_address(member.internal_port);
}

void update_peer_url(HttpClient& client, const LocalNode& member) {
  // The leader drops a membership change that arrives before it has applied the previous one.
  for (int attempt_count = 1; const std::optional<Json> id = find_member_id(client, member);
       ++attempt_count) {
    try {
      call_member_api(client, "update",
                      {{"ID", *id}, {"peerURLs", Json::array({format_tls_peer_url(member)})}});
      return;
    } catch (const std::runtime_error&) {
      if (attempt_count == kMaxUpdateAttemptCount) throw;
    }
  }
}

}  // namespace

std::string format_peer_url(const LocalNode& member) {
  if (member.plaintext_peer_port == 0) return format_tls_peer_url(member);
  return "http://" + format_loopback_address(member.plaintext_peer_port);
}

std::string format_peer_listen_urls(const LocalNode& member) {
  if (member.plaintext_peer_port == 0) return format_tls_peer_url(member);
  return format_tls_peer_url(member) + "," + format_peer_url(member);
}

bool needs_etcd_rejoin(const ClusterLayout& layout, const LocalNode& node) {
  return node.role == kEtcdRole && layout.is_initialized && !has_etcd_data(layout, node) &&
         find_member_with_data(layout).has_value();
}

void replace_etcd_member(const ClusterLayout& layout, const LocalNode& member) {
  const std::optional<LocalNode> peer = find_member_with_data(layout);
  if (!peer.has_value()) throw std::runtime_error("no etcd member has data");
  HttpClient client = create_client(layout, *peer);
  if (const std::optional<Json> id = find_member_id(client, member)) {
    call_member_api(client, "remove", {{"ID", *id}});
  }
  call_member_api(client, "add", {{"peerURLs", Json::array({format_peer_url(member)})}});
}

bool migrate_etcd_peer_urls(ClusterLayout& layout) {
  bool has_migrated = false;
  for (LocalNode& member : layout.nodes) {
    if (member.plaintext_peer_port == 0) continue;
    HttpClient client = create_client(layout, member);
    update_peer_url(client, member);
    member.plaintext_peer_port = 0;
    has_migrated = true;
  }
  return has_migrated;
}

}  // namespace tessera
