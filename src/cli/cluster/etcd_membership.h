#pragma once

#include <string>

#include "cli/cluster/cluster_layout.h"

namespace tessera {

std::string format_peer_url(const LocalNode& member);

// True if `node` is an etcd member that has lost its data while another member has not. It has
// forgotten its votes, so it must not start under its old identity.
bool needs_etcd_rejoin(const ClusterLayout& layout, const LocalNode& node);

// Replaces `member` by a new member with the same address, through the other members. It can be
// repeated. Throws std::runtime_error if they have no quorum or refuse the change for now.
void replace_etcd_member(const ClusterLayout& layout, const LocalNode& member);

}  // namespace tessera
