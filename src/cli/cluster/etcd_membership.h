#pragma once

#include <string>

#include "cli/cluster/cluster_layout.h"

namespace tessera {

// Returns the URL under which `member` joins the cluster.
std::string format_peer_url(const LocalNode& member);
// Returns the URLs at which `member` accepts its peers, separated by commas.
std::string format_peer_listen_urls(const LocalNode& member);

// Moves the running members that have a plaintext_peer_port to their TLS ports, and clears that
// field. Returns false if there are none; otherwise they need a restart to close the old ports. It
// can be repeated until `layout` is saved. Throws std::runtime_error if etcd refuses the change.
bool migrate_etcd_peer_urls(ClusterLayout& layout);

// True if `node` is an etcd member that has lost its data while another member has not. It has
// forgotten its votes, so it must not start under its old identity.
bool needs_etcd_rejoin(const ClusterLayout& layout, const LocalNode& node);

// Replaces `member` by a new member with the same address, through the other members. It can be
// repeated. Throws std::runtime_error if they have no quorum or refuse the change for now.
void replace_etcd_member(const ClusterLayout& layout, const LocalNode& member);

}  // namespace tessera
