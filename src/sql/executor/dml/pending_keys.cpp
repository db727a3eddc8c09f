#include "sql/executor/dml/pending_keys.h"

#include <algorithm>
#include <utility>

#include "sql/executor/spill/row_spool.h"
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

// Whether a new key in the spilled values of `change` equals an old one.
Task<bool> has_chained_updates(const ReferenceChange& change, ExecutionContext& context) {
  BudgetedSpool keys(context);
  const size_t column_count = change.get_key().columns.size();
  for (const SpilledBlock& block : change.spilled_values) {
    for (const auto& [value, position] : co_await read_values(block)) {
      const Row update = decode_row(value);
      for (const int64_t half_index : {0, 1}) {
        std::string key;
        encode_row(std::span(update).subspan(half_index * column_count, column_count), key);
        keys.get_spool()->append_row(Row{Value::from_string(key), Value::from_integer(half_index)});
      }
      if (keys.get_spool()->get_row_count() % kBatchRowCount == 0)
        co_await context.yield_if_needed();
    }
    co_await keys.enforce_budget();
  }
  const SortKey sort_key{make_column(0, TypeId::kBytea)};
  const OperatorPtr sorted_keys = create_sort_operator(
      {&sort_key, 1}, create_spool_operator(keys.get_spool(), 2, context), context);
  Row previous_row(2);
  RowBatch batch;
  for (bool has_more = true; has_more;) {
    has_more = co_await sorted_keys->read_batch(batch, kBatchRowCount);
    for (size_t index = 0; index < batch.get_row_count(); ++index) {
      const std::span<Value> row = batch.get_row(index);
      if (row[0] == previous_row[0] && row[1] != previous_row[1]) co_return true;
      std::ranges::move(row, previous_row.begin());
    }
  }
  co_return false;
}

}  // namespace

size_t get_memory_size(const ReferenceChange& change) {
  size_t byte_count = 0;
  for (const auto& entry : change.values) byte_count += sizeof(entry) + entry.first.size();
  return byte_count;
}

bool is_update_cascade(const ReferenceChange& change) {
  return change.kind == ReferenceChange::Kind::kReferencedUpdate &&
         change.get_key().on_update == ReferentialAction::kCascade;
}

Task<> spill_values(ReferenceChange& change, const std::shared_ptr<SpillFile>& file) {
  if (change.values.empty()) co_return;
  std::string data;
  for (const auto& [value, position] : change.values) {
    encode_value(Value::from_string(value), data);
    encode_value(Value::from_integer(static_cast<int64_t>(position)), data);
  }
  change.spilled_values.push_back(co_await write_block(file, std::move(data)));
  change.values.clear();
}

Task<> spill_operations(DeferrableKeyWrites& keys, const std::shared_ptr<SpillFile>& file) {
  if (keys.operations.empty()) co_return;
  // If the write fails, the keys of a transaction's earlier statements must remain.
  keys.spilled_operations.push_back(co_await write_block(file, keys.operations));
  std::string().swap(keys.operations);
}

Task<ReferenceChange::Values> read_values(const SpilledBlock& block) {
  const std::string data = co_await read_block(block);
  ReferenceChange::Values values;
  for (std::string_view input = data; !input.empty();) {
    const Value value = decode_value(input);
    values.emplace_hint(values.end(), value.get_string(), decode_value(input).get_integer());
  }
  co_return values;
}

void PendingKeys::add_reference_changes(std::string_view encoded_changes) {
  memory_.reserve_bytes(
      decode_reference_changes(encoded_changes, *context_.plan, events_.reference_changes));
}

void PendingKeys::add_deferrable_key(RelationId index_id, std::string_view operation) {
  memory_.reserve_bytes(operation.size());
  find_or_add_key_writes(index_id).operations += operation;
}

DeferrableKeyWrites& PendingKeys::find_or_add_key_writes(RelationId index_id) {
  for (DeferrableKeyWrites& keys : events_.deferrable_keys) {
    if (keys.get_index().id == index_id) return keys;
  }
  for (const auto& table : context_.plan->relations) {
    const auto index = std::ranges::find(table->indexes, index_id, &IndexDescriptor::id);
    if (index != table->indexes.end())
      return events_.deferrable_keys.emplace_back(table, index - table->indexes.begin());
  }
  throw SqlError(SqlState::kProtocolViolation, "fragment changed unknown index {}", index_id);
}

ChangedRowRange& PendingKeys::open_row_range(size_t modification_index) {
  std::vector<ChangedRowRange>& ranges = events_.row_order;
  if (ranges.empty() || ranges.back().modification_index != modification_index)
    ranges.push_back({.modification_index = static_cast<uint32_t>(modification_index)});
  return ranges.back();
}

Task<> PendingKeys::spill_keys() {
  if (!file_) file_ = context_.spill_storage->create_file(context_.spill_quota);
  for (ReferenceChange& change : events_.reference_changes) co_await spill_values(change, file_);
  for (DeferrableKeyWrites& keys : events_.deferrable_keys) co_await spill_operations(keys, file_);
  memory_.release_all_bytes();
}

std::unique_ptr<ShardStream> PendingKeys::limit_memory(std::unique_ptr<ShardStream> stream) {
  return std::make_unique<SpillingStream>(std::move(stream), *this);
}

Task<> PendingKeys::restore_chained_updates(ReferenceChange& change) {
  co_await spill_values(change, file_);
  if (!co_await has_chained_updates(change, context_)) co_return;
  // The session decodes and orders the values.
  constexpr size_t kCopyCount = 4;
  for (const SpilledBlock& block : std::exchange(change.spilled_values, {})) {
    ReferenceChange part{.values = co_await read_values(block)};
    memory_.reserve_bytes(kCopyCount * get_memory_size(part));
    change.values.merge(part.values);
  }
}

Task<> PendingKeys::enforce_keys() {
  for (ReferenceChange& change : events_.reference_changes) {
    if (is_update_cascade(change) && !change.spilled_values.empty())
      co_await restore_chained_updates(change);
  }
  events_.can_be_outdated = context_.plan->has_user_calls || context_.plan->has_triggers;
  co_await context_.services->run_statement_events(std::exchange(events_, {}));
  memory_.release_all_bytes();
  file_.reset();
}

}  // namespace tessera
