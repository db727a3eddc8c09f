// The RoutedInsert of an ON CONFLICT for which spans_shards holds.

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "sql/executor/computation_step.h"
#include "sql/executor/dml/conflict_finder.h"
#include "sql/executor/dml/constraints.h"
#include "sql/executor/dml/trigger_operators.h"
#include "sql/executor/index/global_index_requests.h"
#include "sql/executor/operators/buffered_input.h"
#include "sql/executor/ordered_locks.h"
#include "sql/executor/shard_requests.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

using Kind = GlobalEntryOperation::Kind;

constexpr size_t kMaxGroupByteCount = size_t{4} << 20;

// Works on groups of consecutive rows that have no arbiter key in common. It probes their global
// entries, which locks the unused keys. A row whose key is in use goes to the shard of the row that
// has it, and any other row to its own shard, where the local arbiters decide. A row that
// conflicts in an exclusion constraint is not sent.
class GlobalUpsertOperator final : public Operator {
 public:
  GlobalUpsertOperator(const PlanNode& node, OperatorPtr input, ExecutionContext& context)
      : node_(node),
        insert_(std::get<RoutedInsertNode>(node.operation)),
        input_(std::move(input), context),
        context_(context),
        is_ordered_(context.dispatcher->requires_lock_order()) {
    for (const BoundIndex& index : insert_.indexes) {
      if ((index.is_global || index.descriptor.is_exclusion) &&
          is_arbiter(*insert_.on_conflict, index))
        arbiters_.push_back(&index);
    }
  }

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    if (results_.empty()) {
      if (!input_.has_next_row()) {
        co_await input_.replace_rows(context_.writes_row_by_row ? 1 : kBatchRowCount);
        // A source that sizes its batches by time counts the requests too, and shrinks to one row.
        if (!context_.writes_row_by_row && !node_.is_row_by_row)
          co_await input_.buffer_rows(kBatchRowCount, /*obeys_budget=*/true);
      }
      co_await ComputationStep(context_, [&] { take_group(); });
      // A statement without rows sends one request too, which checks the relation's version.
      if (!group_.empty() || (first_ordinal_ == 0 && input_.is_exhausted())) co_await write_group();
    }
    batch.reset_rows(insert_.returning.size());
    for (; !results_.empty() && batch.get_row_count() < max_row_count;
         results_.erase(results_.begin())) {
      std::ranges::move(results_.begin()->second, batch.append_row().begin());
    }
    co_return !results_.empty() || !input_.is_exhausted();
  }

 private:
  // Each with a number for its arbiter.
  using ArbiterKeys = absl::flat_hash_set<std::pair<size_t, std::string>>;
  struct ProposedRow {
    std::span<const Value> values;
    // Parallel to `arbiters_`.
    std::vector<IndexEntry> entries;
    bool is_pending = true;
    std::optional<ShardId> conflict_shard = std::nullopt;
    // Once the BEFORE UPDATE triggers have run: `values`, followed by their result.
    Row triggered_values{};
  };

  // An update that awaits its triggers follows the other rows of its group, so it must neither take
  // nor free one of their keys.
  [[nodiscard]] bool can_change_unique_keys() const {
    const ConflictAction& action = *insert_.on_conflict;
    bool can_change = false;
    const auto test_column = [&](uint32_t index) {
      can_change |= std::ranges::count(action.assignments, index, &Assignment::column_index) > 0 ||
                    can_triggers_change_column(*action.triggers, index, context_);
    };
    const auto test_node = [&](const Expression& node) {
      if (node.kind == ExpressionKind::kColumn) test_column(node.index);
    };
    for (uint32_t index = 0; index < insert_.relation->columns.size(); ++index) {
      if (is_locked_key_column(*insert_.relation, index)) test_column(index);
    }
    for (const BoundIndex& index : insert_.indexes) {
      if (!index.descriptor.is_unique) continue;
      for (const ExpressionPtr& key : index.keys) visit_expression(*key, test_node);
      if (index.predicate) visit_expression(*index.predicate, test_node);
    }
    return can_change;
  }

  // Returns false if the group has one of the keys of `row` in a local arbiter. A worker would
  // compare `row` with the version before the earlier row's pending update.
  bool try_add_local_keys(std::span<const Value> row, ArbiterKeys& keys) const {
    size_t number = arbiters_.size();
    if (std::ranges::count(insert_.on_conflict->arbiters, BoundIndex::kPrimaryKey) > 0 &&
        std::ranges::none_of(insert_.relation->primary_key,
                             [&](uint32_t index) { return row[index].is_null(); })) {
      std::string key;
      encode_primary_key(*insert_.relation, row, key);
      if (!keys.emplace(number, std::move(key)).second) return false;
    }
    IndexEntry entry;
    for (const BoundIndex& index : insert_.indexes) {
      if (index.is_global || !is_arbiter(*insert_.on_conflict, index)) continue;
      entry.assign_row(index, row, make_row_key(row), context_);
      ++number;
      if (entry.is_unique() && !keys.emplace(number, entry.get_local_key()).second) return false;
    }
    return true;
  }

  // Returns a stand-in for the key of a new row, which selects the indexes of its partition.
  [[nodiscard]] std::string make_row_key(std::span<const Value> row) const {
    const Partitioning& partitioning = insert_.relation->partitioning;
    return partitioning ? encode_storage_number(partitioning.route_row(row).storage_number) : "-";
  }

  void take_group() {
    first_ordinal_ += std::ssize(group_);
    group_.clear();
    ArbiterKeys keys;
    const bool has_single_rows =
        (is_ordered_ && std::cmp_less(first_ordinal_, kMaxOrderedRowCount)) ||
        (insert_.on_conflict->triggers && (context_.writes_row_by_row || can_change_unique_keys()));
    for (size_t byte_count = 0; input_.has_next_row() && byte_count < kMaxGroupByteCount;
         input_.skip_row()) {
      ProposedRow row{input_.get_next_row(), std::vector<IndexEntry>(arbiters_.size())};
      if (!group_.empty() && has_single_rows) return;
      for (size_t number = 0; number < arbiters_.size(); ++number) {
        IndexEntry& entry = row.entries[number];
        entry.assign_row(*arbiters_[number], row.values, make_row_key(row.values), context_);
        if (!entry.is_constrained()) continue;
        require_current_entries(arbiters_[number]->descriptor);
        if (!keys.emplace(number, entry.make_key_prefix(kLocalEntryTag)).second) return;
      }
      if (insert_.on_conflict->triggers && !try_add_local_keys(row.values, keys)) return;
      byte_count += get_row_memory_size(row.values);
      group_.push_back(std::move(row));
    }
  }

  Task<> write_group() {
    // The probes must see the keys that other queries of the statement have written.
    if (!context_.global_entry_changes.empty()) co_await write_global_entries(context_);
    for (size_t number = 0; number < arbiters_.size(); ++number) {
      if (arbiters_[number]->descriptor.is_exclusion) co_await skip_excluded_rows(number);
    }
    do {
      for (size_t number = 0; number < arbiters_.size(); ++number) co_await probe_keys(number);
      co_await send_rows(encode_rows());
      for (ProposedRow& row : group_) row.is_pending = false;
      std::vector<ShardInput> relocated_rows = take_worker_operations();
      if (!relocated_rows.empty()) co_await send_rows(std::move(relocated_rows));
      if (insert_.on_conflict->triggers)
        co_await fire_update_triggers(*insert_.on_conflict->triggers);
    } while (std::ranges::any_of(group_, &ProposedRow::is_pending));
  }

  Task<> skip_excluded_rows(size_t number) {
    const BoundIndex& arbiter = *arbiters_[number];
    std::string lookups;
    for (size_t index = 0; index < group_.size(); ++index) {
      const ProposedRow& row = group_[index];
      const IndexEntry& entry = row.entries[number];
      if (!row.is_pending || !entry.is_constrained()) continue;
      GlobalEntryOperation{
          .kind = Kind::kLookUp,
          .index_id = arbiter.descriptor.id,
          .entry_shard = arbiter.is_global
                             ? entry.get_global_shard(context_.shard_count)
                             : get_row_shard(*insert_.relation, row.values, context_.shard_count),
          .key = entry.make_key_prefix(arbiter.is_global ? kGlobalEntryTag : kLocalEntryTag),
          .ordinal = static_cast<int64_t>(index),
          .values = entry.get_values()}
          .encode_operation(lookups);
    }
    if (lookups.empty()) co_return;
    context_.can_have_waited = true;
    for (const size_t index : co_await context_.services->find_excluded_rows(
             insert_.relation, arbiter.position, std::move(lookups)))
      group_.at(index).is_pending = false;
  }

  // Removes the results with ConflictOutcome::kUpdatePending, and marks their rows to send again.
  Task<> fire_update_triggers(const TriggerSet& triggers) {
    const size_t column_count = insert_.relation->columns.size();
    for (size_t index = 0; index < group_.size(); ++index) {
      const auto result = results_.find(first_ordinal_ + static_cast<int64_t>(index));
      if (result == results_.end() || result->second[2 * column_count].get_integer() !=
                                          static_cast<int64_t>(ConflictOutcome::kUpdatePending))
        continue;
      Row change = std::move(result->second);
      results_.erase(result);
      ProposedRow& row = group_[index];
      const std::optional<ConflictAction::Deferred>& deferred = insert_.on_conflict->deferred;
      if (deferred && !co_await compute_deferred_update(*deferred, row.values, change)) continue;
      row.is_pending = co_await fire_row_triggers(triggers, kUpdateEvent, change, context_);
      if (row.is_pending && deferred && deferred->check) {
        co_await evaluate_session_expression(
            *deferred->check, std::span(change).subspan(column_count, column_count), context_);
      }
      std::ranges::copy(row.values, change.begin());
      change.resize(2 * column_count);
      row.triggered_values = std::move(change);
    }
  }

  // Sets the new columns of the change row `change`. Returns false if the condition does not hold.
  Task<bool> compute_deferred_update(const ConflictAction::Deferred& deferred,
                                     std::span<const Value> proposed_row, Row& change) {
    Row pair(change.begin(), change.begin() + std::ssize(proposed_row));
    pair.insert(pair.end(), proposed_row.begin(), proposed_row.end());
    if (deferred.condition &&
        !(co_await evaluate_session_expression(*deferred.condition, pair, context_)).is_true())
      co_return false;
    for (const auto& [index, value] : deferred.assignments) {
      change[proposed_row.size() + index] =
          co_await evaluate_session_expression(*value, pair, context_);
    }
    co_return true;
  }

  // Marks the rows to try again, and returns the inputs that insert the relocated ones.
  std::vector<ShardInput> take_worker_operations() {
    absl::btree_map<ShardId, std::string> data_by_shard;
    const std::string operations = std::exchange(context_.upsert_operations, {});
    for (std::string_view input = operations; !input.empty();) {
      const auto operation = GlobalEntryOperation::decode_operation(input);
      if (operation.kind == Kind::kRetryRow) {
        ProposedRow& row = group_.at(operation.ordinal - first_ordinal_);
        row.is_pending = true;
        row.conflict_shard.reset();
        continue;
      }
      std::string& data =
          data_by_shard[get_row_shard(*insert_.relation, operation.values, context_.shard_count)];
      encode_value(Value(), data);
      encode_row(operation.values, data);
    }
    return list_shard_inputs(std::move(data_by_shard));
  }

  [[nodiscard]] GlobalEntryOperation make_operation(Kind kind, size_t row_index,
                                                    size_t number) const {
    const IndexEntry& entry = group_[row_index].entries[number];
    return {.kind = kind,
            .index_id = arbiters_[number]->descriptor.id,
            .entry_shard = entry.get_global_shard(context_.shard_count),
            .key = entry.make_global_key(/*row_shard=*/0),
            .ordinal = static_cast<int64_t>(row_index)};
  }

  Task<> probe_keys(size_t number) {
    std::vector<GlobalEntryOperation> probes;
    for (size_t index = 0; index < group_.size(); ++index) {
      const ProposedRow& row = group_[index];
      if (row.is_pending && !row.conflict_shard && row.entries[number].is_unique()) {
        probes.push_back(make_operation(Kind::kProbe, index, number));
      }
    }
    for (const auto& [index, row_shard] : co_await run_global_operations(probes, context_)) {
      group_.at(index).conflict_shard = row_shard;
    }
    // With one arbiter, each row with an unused key is inserted.
    if (insert_.on_conflict->arbiters.size() == 1) co_return;
    for (GlobalEntryOperation& probe : probes) {
      if (group_[probe.ordinal].conflict_shard) continue;
      probe.kind = Kind::kRelease;
      probe.encode_operation(releases_);
    }
  }

  std::vector<ShardInput> encode_rows() {
    absl::btree_map<ShardId, std::string> data_by_shard;
    for (size_t index = 0; index < group_.size(); ++index) {
      const ProposedRow& row = group_[index];
      if (!row.is_pending) continue;
      std::string& data = data_by_shard[row.conflict_shard.value_or(
          get_row_shard(*insert_.relation, row.values, context_.shard_count))];
      const int64_t ordinal = first_ordinal_ + static_cast<int64_t>(index);
      encode_value(Value::from_integer(row.conflict_shard ? ~ordinal : ordinal), data);
      const size_t row_offset = data.size();
      encode_row(row.triggered_values.empty() ? row.values : row.triggered_values, data);
      check_row_size((data.size() - row_offset) / (row.triggered_values.empty() ? 1 : 2));
    }
    if (data_by_shard.empty()) data_by_shard[get_first_shard(*insert_.relation)];
    return list_shard_inputs(std::move(data_by_shard));
  }

  Task<> send_rows(std::vector<ShardInput> inputs) {
    const std::unique_ptr<ShardStream> stream = send_fragment(
        node_, insert_.fragment, std::move(inputs), /*is_last_request=*/false, context_);
    RowBatch rows;
    while (co_await stream->read_batch(decoder_.get_buffer())) {
      rows.reset_rows(insert_.returning.size() + 1);
      decoder_.start_batch(context_);
      decoder_.decode_rows(rows, std::numeric_limits<size_t>::max());
      for (size_t index = 0; index < rows.get_row_count(); ++index) {
        const std::span<const Value> row = rows.get_row(index);
        results_[row.back().get_integer()].assign(row.begin(), row.end() - 1);
      }
    }
    context_.global_entry_changes += std::exchange(releases_, {});
    co_await write_global_entries(context_);
  }

  const PlanNode& node_;
  const RoutedInsertNode& insert_;
  BufferedInput input_;
  ExecutionContext& context_;
  const bool is_ordered_;
  std::vector<const BoundIndex*> arbiters_;
  std::vector<ProposedRow> group_;
  int64_t first_ordinal_ = 0;
  // Encoded operations, which must follow all insertions of the group.
  std::string releases_;
  ResultDecoder decoder_;
  // The RETURNING rows of the group, by ordinal.
  absl::btree_map<int64_t, Row> results_;
};

}  // namespace

OperatorPtr create_global_upsert_operator(const PlanNode& node, OperatorPtr input,
                                          ExecutionContext& context) {
  return std::make_unique<GlobalUpsertOperator>(node, std::move(input), context);
}

}  // namespace tessera
