#pragma once

#include <memory>
#include <string>
#include <vector>

#include "metadata/metadata_store.h"
#include "runtime/event_loop.h"

namespace tessera {

class TlsContext;

constexpr std::chrono::milliseconds kEtcdRequestTimeout{1500};

// Returns a client of the JSON gateway of etcd 3.4 or later. `addresses` lists the client
// addresses ("host:port") of the members; after a failure, the next one is used. The client
// periodically compacts etcd's history, so the etcd cluster must not serve other applications.
// A `tls_context` selects mutual TLS.
std::unique_ptr<MetadataStore> create_etcd_store(
    EventLoop& loop, const std::vector<std::string>& addresses,
    const std::shared_ptr<const TlsContext>& tls_context = nullptr,
    std::chrono::milliseconds request_timeout = kEtcdRequestTimeout);

}  // namespace tessera
