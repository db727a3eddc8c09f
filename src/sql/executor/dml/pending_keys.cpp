#include "sql/executor/dml/pending_keys.h"

#include <utility>

#include "sql/executor/spill/spill_storage.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

class SpillingStream final : public ShardStream {
 public:
  SpillingStream(std::unique_ptr<ShardStream> stream, PendingKeys& keys)
      : stream_(std::move(stream)), keys_(keys) {}

  Task<bool> read_batch(std::string& batch) override {
    if (keys_.should_spill()) co_await keys_.spill_keys();
    co_return co_await stream_->read_batch(batch);
  }

 private:
  std::unique_ptr<ShardStream> stream_;
  PendingKeys& keys_;
};

}  // namespace

size_t get_memory_size(const ReferenceChange& change) {
  size_t byte_count = 0;
  for (const std::string& value : change.values) byte_count += sizeof(std::string) + value.size();
  return byte_count;
}

Task<size_t> spill_values(ReferenceChange& change, const std::shared_ptr<SpillFile>& file) {
  if (change.values.empty() || (change.kind == ReferenceChange::Kind::kReferencedUpdate &&
                                change.get_key().on_update == ReferentialAction::kCascade))
    co_return 0;
  const size_t byte_count = get_memory_size(change);
  std::string data;
  for (const std::string& value : change.values) encode_value(Value::from_string(value), data);
  change.spilled_values.push_back(co_await write_block(file, std::move(data)));
  change.values.clear();
  co_return byte_count;
}

Task<absl::btree_set<std::string>> read_values(const SpilledBlock& block) {
  const std::string data = co_await read_block(block);
  absl::btree_set<std::string> values;
  for (std::string_view input = data; !input.empty();)
    values.emplace_hint(values.end(), decode_value(input).get_string());
  co_return values;
}

void PendingKeys::add_reference_changes(std::string_view encoded_changes) {
  memory_.reserve_bytes(
      decode_reference_changes(encoded_changes, *context_.plan, reference_changes_));
}

void PendingKeys::add_deferrable_key(const GlobalEntryOperation& operation) {
  const size_t old_size = deferrable_keys_.size();
  operation.encode_operation(deferrable_keys_);
  memory_.reserve_bytes(deferrable_keys_.size() - old_size);
}

Task<> PendingKeys::spill_keys() {
  if (!file_) file_ = context_.spill_storage->create_file(context_.spill_quota);
  for (ReferenceChange& change : reference_changes_)
    memory_.release_bytes(co_await spill_values(change, file_));
  if (!deferrable_keys_.empty()) {
    memory_.release_bytes(deferrable_keys_.size());
    spilled_deferrable_keys_.push_back(
        co_await write_block(file_, std::exchange(deferrable_keys_, {})));
  }
  kept_byte_count_ = memory_.get_byte_count();
}

std::unique_ptr<ShardStream> PendingKeys::limit_memory(std::unique_ptr<ShardStream> stream) {
  return std::make_unique<SpillingStream>(std::move(stream), *this);
}

Task<> PendingKeys::enforce_keys() {
  SessionServices& services = *context_.services;
  for (const SpilledBlock& block : std::exchange(spilled_deferrable_keys_, {})) {
    const std::string operations = co_await read_block(block);
    co_await services.enforce_deferrable_keys(context_.plan->relations, operations);
  }
  if (const std::string operations = std::exchange(deferrable_keys_, {}); !operations.empty())
    co_await services.enforce_deferrable_keys(context_.plan->relations, operations);
  if (!reference_changes_.empty())
    co_await services.enforce_foreign_keys(std::exchange(reference_changes_, {}));
  memory_.release_all_bytes();
  kept_byte_count_ = 0;
  file_.reset();
}

}  // namespace tessera
