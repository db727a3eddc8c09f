#include "rpc/shared_link_pool.h"

#include <algorithm>
#include <utility>

namespace tessera {

SharedLinkPool::~SharedLinkPool() {
  for (const auto& link : links_) link->stop_link();
}

void SharedLinkPool::connect_stream(EventLoop& caller_loop, const std::string& address,
                                    Network::ConnectCallback callback) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<SharedLink> link = outgoing_links_[address].lock();
  if (link != nullptr && link->open_channel(caller_loop, callback)) return;
  outgoing_links_[address] = link = create_link();
  link->open_channel(caller_loop, callback);
  link->start_outgoing(address);
}

void SharedLinkPool::adopt_link(std::unique_ptr<Stream> stream, std::string input) {
  const std::lock_guard lock(mutex_);
  create_link()->start_incoming(std::move(stream), std::move(input));
}

void SharedLinkPool::accept_channel(std::unique_ptr<Stream> channel) {
  accept_loop_.post_callback(
      [this, channel = std::move(channel)]() mutable { accept_callback_(std::move(channel)); });
}

void SharedLinkPool::remove_link(SharedLink& link) {
  const std::lock_guard lock(mutex_);
  std::erase(links_, link.shared_from_this());
}

std::shared_ptr<SharedLink> SharedLinkPool::create_link() {
  absl::flat_hash_map<const EventLoop*, size_t> link_counts;
  for (const auto& link : links_) ++link_counts[&link->get_loop()];
  EventLoop* least_used_loop = &runtime_.get_loop(0);
  for (size_t index = 1; index < runtime_.get_loop_count(); ++index) {
    EventLoop* loop = &runtime_.get_loop(index);
    const size_t link_count = link_counts[loop];
    if (link_count < link_counts[least_used_loop]) least_used_loop = loop;
  }
  SharedLinkOwner& owner = *this;
  return links_.emplace_back(std::make_shared<SharedLink>(owner, *least_used_loop));
}

}  // namespace tessera
