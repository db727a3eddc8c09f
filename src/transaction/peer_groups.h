#pragma once

#include <absl/container/inlined_vector.h>

#include <utility>

#include "rpc/rpc_node.h"

namespace tessera {

// Collects one `Group` per RPC peer, in the order of first use.
template <typename Group>
class PeerGroups {
 public:
  using Groups = absl::InlinedVector<std::pair<RpcPeer*, Group>, 2>;

  // The reference is valid until the next call.
  Group& open_group(RpcPeer& peer) {
    for (auto group = groups_.rbegin(); group != groups_.rend(); ++group) {
      if (group->first == &peer) return group->second;
    }
    return groups_.emplace_back(&peer, Group()).second;
  }
  Groups& get_groups() { return groups_; }

 private:
  Groups groups_;
};

}  // namespace tessera
