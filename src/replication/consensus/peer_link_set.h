#pragma once

#include <cstdint>
#include <map>
#include <tuple>

#include "replication/consensus/peer_link.h"

namespace tessera {

// A node, an incarnation and a loop index.
using PeerKey = std::tuple<NodeId, uint64_t, uint32_t>;

// The links of one event loop. They are created on demand, and never removed.
class PeerLinkSet {
 public:
  explicit PeerLinkSet(PeerLinkContext context) : context_(std::move(context)) {}

  // Returns the link to the current process of `node_id`, or null if the map has no such peer or
  // it is abandoned.
  PeerLink* find_link(NodeId node_id, ShardId shard_id);
  // See SentAppend.
  uint64_t allocate_stream_id() { return ++last_stream_id_; }

  [[nodiscard]] uint64_t get_lost_id_block() const { return context_.lost_id_block; }

  void send_requests() {
    for (auto& [key, link] : links_) link.send_requests();
  }
  void handle_tick(TimePoint now) {
    for (auto& [key, link] : links_) link.handle_tick(now);
  }

 private:
  PeerLinkContext context_;
  std::map<PeerKey, PeerLink> links_;
  uint64_t last_stream_id_ = 0;
};

}  // namespace tessera
