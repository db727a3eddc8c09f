#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "rpc/shared_link.h"
#include "runtime/runtime.h"

namespace tessera {

// The SharedLinks of one process, spread over its loops. Thread-safe. Private to src/rpc.
class SharedLinkPool : private SharedLinkOwner {
 public:
  // `accept_callback` receives the channels that other nodes open, on `accept_loop`.
  SharedLinkPool(Runtime& runtime, EventLoop& accept_loop, Network::AcceptCallback accept_callback)
      : runtime_(runtime),
        accept_loop_(accept_loop),
        accept_callback_(std::move(accept_callback)) {}
  ~SharedLinkPool() override;

  // Like Network::connect_stream of `caller_loop`, with a channel of the link to `address`.
  void connect_stream(EventLoop& caller_loop, const std::string& address,
                      Network::ConnectCallback callback);
  // See SharedLink::start_incoming.
  void adopt_link(std::unique_ptr<Stream> stream, std::string input);

 private:
  void accept_channel(std::unique_ptr<Stream> channel) override;
  void remove_link(SharedLink& link) override;
  // Requires `mutex_`.
  std::shared_ptr<SharedLink> create_link();

  Runtime& runtime_;
  EventLoop& accept_loop_;
  Network::AcceptCallback accept_callback_;

  // Guards the members below it. It is locked before a link's mutex.
  std::mutex mutex_;
  std::vector<std::shared_ptr<SharedLink>> links_;
  // The newest outgoing link of each address.
  absl::flat_hash_map<std::string, std::weak_ptr<SharedLink>> outgoing_links_;
};

}  // namespace tessera
