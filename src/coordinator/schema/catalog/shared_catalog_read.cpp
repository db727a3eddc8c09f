#include "coordinator/schema/catalog/shared_catalog_read.h"

namespace tessera {
namespace {

// While the catalog's shard is unavailable, the sessions must not fail one after another.
constexpr Duration kMaxWaitDuration = 1s;

}  // namespace

SharedCatalogRead::~SharedCatalogRead() {
  if (!own_read_) return;
  loop_.catalog_state.running_reads.erase(key_);
  own_read_->has_ended = true;
  own_read_->waiters.notify_all();
}

Task<std::optional<SharedCatalogRead::Entry>> SharedCatalogRead::wait_for_result(
    SessionTransaction& transaction, absl::FunctionRef<const Entry*()> find_usable_entry) {
  const TimePoint deadline = loop_.event_loop.get_time() + kMaxWaitDuration;
  // The first read can have started before a commit that the caller must see.
  for (bool is_later_read = false;; is_later_read = true) {
    std::shared_ptr<RunningCatalogRead>& running = loop_.catalog_state.running_reads[key_];
    if (!running) {
      running = own_read_ = std::make_shared<RunningCatalogRead>();
      co_return std::nullopt;
    }
    const std::shared_ptr<RunningCatalogRead> read = running;
    while (!read->has_ended) {
      if (loop_.event_loop.get_time() >= deadline) co_return std::nullopt;
      co_await transaction.wait_on_queue(read->waiters);
    }
    if (const Entry* cached = find_usable_entry()) co_return *cached;
    if (is_later_read && read->result) co_return read->result;
  }
}

}  // namespace tessera
