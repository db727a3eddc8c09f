#include "cli/cluster/etcd_membership.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <optional>
#include <stdexcept>

#include "cli/cluster/port_allocator.h"
#include "metadata/http_client.h"

namespace tessera {
namespace {

using Json = nlohmann::json;

constexpr std::chrono::milliseconds kRequestTimeout{2000};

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

}  // namespace

std::string format_peer_url(const LocalNode& member) {
  return "http://" + format_loopback_address(member.internal_port);
}

bool needs_etcd_rejoin(const ClusterLayout& layout, const LocalNode& node) {
  return node.role == kEtcdRole && layout.is_initialized && !has_etcd_data(layout, node) &&
         find_member_with_data(layout).has_value();
}

void replace_etcd_member(const ClusterLayout& layout, const LocalNode& member) {
  const std::optional<LocalNode> peer = find_member_with_data(layout);
  if (!peer.has_value()) throw std::runtime_error("no etcd member has data");
  HttpClient client(format_loopback_address(peer->http_port), kRequestTimeout);
  const Json peer_urls = Json::array({format_peer_url(member)});
  const Json listing = call_member_api(client, "list", Json::object());
  for (const Json& entry : listing.at("members")) {
    if (entry.at("peerURLs") == peer_urls) {
      call_member_api(client, "remove", {{"ID", entry.at("ID")}});
    }
  }
  call_member_api(client, "add", {{"peerURLs", peer_urls}});
}

}  // namespace tessera
