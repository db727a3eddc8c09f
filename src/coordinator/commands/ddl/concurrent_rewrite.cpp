#include "coordinator/commands/ddl/concurrent_rewrite.h"

#include <absl/cleanup/cleanup.h>

#include "coordinator/commands/ddl/table_loader.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/schema/access_control/query_authorization.h"
#include "sql/binder/index_definition.h"
#include "types/distribution.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

// A round with this few keys takes about as long as one without any.
constexpr size_t kMaxFinalKeyCount = 256;
constexpr size_t kDeletionChunkKeyCount = 8192;

// The input of a KeyedGatherNode: a shard and a key in each row.
class KeySource final : public RowSource {
 public:
  // `keys` outlives this object.
  KeySource(std::span<const Value> keys, std::function<ShardId(size_t)> get_shard)
      : keys_(keys), get_shard_(std::move(get_shard)) {}

  Task<bool> read_rows(RowBatch& batch) override {
    for (; next_index_ < keys_.size() && batch.get_row_count() < kBatchRowCount; ++next_index_) {
      const std::span<Value> row = batch.append_row();
      row[0] = Value::from_integer(get_shard_(next_index_));
      row[1] = keys_[next_index_];
    }
    co_return next_index_ < keys_.size();
  }

 private:
  std::span<const Value> keys_;
  std::function<ShardId(size_t)> get_shard_;
  size_t next_index_ = 0;
};

// Runs `fragment` for the rows of a KeySource.
PlanNodePtr gather_by_key(PlanNodePtr fragment) {
  return make_plan_node(KeyedGatherNode{}, make_plan_node(CopySourceNode{2}), std::move(fragment));
}

PlanNodePtr scan_input_keys(DescriptorPtr table) {
  return make_plan_node(ScanNode{.relation = std::move(table), .reads_input_keys = true});
}

// The rows satisfy these constraints already, and need no checks that outlast the statement.
DescriptorPtr strip_constraints(RelationDescriptor table) {
  table.check_constraints.clear();
  table.foreign_keys.clear();
  table.referencing_keys.clear();
  for (IndexDescriptor& index : table.indexes) {
    if (index.is_deferrable()) index.timing = ConstraintTiming::kImmediate;
  }
  return std::make_shared<RelationDescriptor>(std::move(table));
}

// Between its calls, the target has exactly the rows of the source at `snapshot_`, under the same
// keys. A round advances that snapshot. It deletes all outdated rows before it inserts any, so that
// a unique value can pass from one row to another.
class TableCopy {
 public:
  TableCopy(SessionContext& session, DescriptorPtr source, const RelationDescriptor& target)
      : session_(session),
        transaction_(session.transaction.get_distributed_transaction()),
        source_(std::move(source)),
        source_shard_(source_->placement.shard_id),
        target_(strip_constraints(target)) {}

  Task<> copy_all_rows() {
    co_await run_binding(session_, [&](const BindingContext& context) {
      indexes_ = bind_maintained_indexes(*target_, context);
    });
    std::erase_if(indexes_, [](const BoundIndex& index) {
      return index.is_primary_key() && !index.is_global;
    });
    session_.transaction.begin_statement();
    co_await send_source_request(ShardOperation::kTrackChanges, "");
    snapshot_ = co_await take_snapshot();
    PlanNodePtr scan = project_copied_columns(make_plan_node(ScanNode{.relation = source_}));
    co_await insert_rows(make_plan_node(GatherNode{}, std::move(scan)));
  }

  // Returns the number of keys that the round has copied.
  Task<size_t> copy_changed_rows() {
    const Timestamp new_snapshot = co_await take_snapshot();
    const Row keys = co_await take_changed_keys();
    for (size_t start = 0; start < keys.size(); start += kDeletionChunkKeyCount) {
      co_await delete_rows(
          std::span(keys).subspan(start, std::min(kDeletionChunkKeyCount, keys.size() - start)));
    }
    snapshot_ = new_snapshot;
    if (keys.empty()) co_return 0;
    select_source_keys(keys);
    co_await insert_rows(gather_by_key(project_copied_columns(scan_input_keys(source_))));
    co_return keys.size();
  }

 private:
  // Starts a statement.
  Task<Timestamp> take_snapshot() {
    session_.transaction.begin_statement();
    co_await transaction_.acquire_snapshot(SnapshotKind::kStable);
    co_return transaction_.get_statement_snapshot().timestamp;
  }

  void begin_statement_at_snapshot() {
    session_.transaction.begin_statement();
    transaction_.adopt_statement_snapshot(
        {snapshot_, transaction_.get_statement_snapshot().command_id});
  }

  Task<std::string> send_source_request(ShardOperation operation, std::string input) {
    ShardRequest request{.relation = source_->get_relation_version(),
                         .takes_locks = true,
                         .relation_lock = {kOnlineChangeLock},
                         .operation = operation};
    request.shards.push_back({source_shard_, std::move(input)});
    const std::unique_ptr<ShardStream> stream = transaction_.start_request(std::move(request));
    std::string batch;
    co_await stream->read_batch(batch);
    co_return batch;
  }

  Task<Row> take_changed_keys() {
    Row keys;
    for (Value start_key = Value::from_string(""); !start_key.is_null();) {
      const std::string batch = co_await send_source_request(ShardOperation::kTakeChangedKeys,
                                                             std::string(start_key.get_string()));
      std::string_view input = batch;
      start_key = decode_value(input);
      while (!input.empty()) keys.push_back(decode_value(input));
    }
    co_return keys;
  }

  void select_source_keys(std::span<const Value> keys) {
    session_.copy_source =
        std::make_unique<KeySource>(keys, [this](size_t /*index*/) { return source_shard_; });
  }

  static ExpressionPtr make_copied_column(const RelationDescriptor& relation, uint32_t index) {
    const ColumnDescriptor& column = relation.columns[index];
    return column.is_dropped ? make_constant(Value(), column.type)
                             : make_column(index, column.type);
  }

  [[nodiscard]] ExpressionPtr make_key_column() const {
    return make_column(source_->columns.size() + 1, TypeId::kBytea);
  }

  [[nodiscard]] PlanNodePtr project_copied_columns(PlanNodePtr scan) const {
    ProjectNode projection;
    for (uint32_t index = 0; index < source_->columns.size(); ++index)
      projection.expressions.push_back(make_copied_column(*target_, index));
    if (target_->primary_key.empty()) projection.expressions.push_back(make_key_column());
    return make_plan_node(std::move(projection), std::move(scan));
  }

  Task<> insert_rows(PlanNodePtr rows) {
    RoutedInsertNode insert{.relation = target_, .indexes = indexes_};
    const auto plan = create_internal_plan(make_plan_node(std::move(insert), std::move(rows)));
    begin_statement_at_snapshot();
    co_await run_load(session_, target_->id, target_->indexes, plan);
  }

  // The source's rows at `snapshot_` tell which keys the target has, and on which shards.
  Task<> delete_rows(std::span<const Value> keys) {
    const RelationDescriptor& target = *target_;
    ProjectNode projection{
        {make_key_column(), make_copied_column(target, target.placement.distribution_column)}};
    const auto lookup = create_internal_plan(
        gather_by_key(make_plan_node(std::move(projection), scan_input_keys(source_))));
    select_source_keys(keys);
    begin_statement_at_snapshot();
    Row copied_keys;
    std::vector<ShardId> shard_ids;
    const auto execution = session_.transaction.start_execution(lookup, {}, transaction_);
    for (Row& row : co_await read_all_rows(*execution)) {
      copied_keys.push_back(std::move(row[0]));
      shard_ids.push_back(get_shard_for_value(row[1], transaction_.get_shard_count()));
    }
    if (copied_keys.empty()) co_return;

    const auto deletion = create_internal_plan(
        gather_by_key(make_plan_node(DeleteNode{.indexes = indexes_}, scan_input_keys(target_))));
    session_.copy_source =
        std::make_unique<KeySource>(copied_keys, [&](size_t index) { return shard_ids[index]; });
    session_.transaction.begin_statement();
    const uint64_t row_count = co_await run_load(session_, target_->id, target_->indexes, deletion);
    if (row_count != copied_keys.size()) {
      throw SqlError(SqlState::kInternalError,
                     R"(the copy of table "{}" has {} of {} changed rows)", source_->name,
                     row_count, copied_keys.size());
    }
  }

  SessionContext& session_;
  DistributedTransaction& transaction_;
  const DescriptorPtr source_;
  const ShardId source_shard_;
  const DescriptorPtr target_;
  IndexList indexes_;
  Timestamp snapshot_ = 0;
};

}  // namespace

Task<> rewrite_table_concurrently(SessionContext& session, DescriptorPtr table,
                                  RelationPlacement placement) {
  require_latest_rows(session, *table, "distributing");
  const absl::Cleanup destroy_source = [&session] { session.copy_source.reset(); };
  RelationDescriptor changed = *table;
  changed.placement = placement;
  changed.missing_values.clear();
  assign_relation_id(session, changed);
  record_rewrite_origin(*table, changed);
  co_await session.access_share_locks.lock_table(*table);
  co_await create_on_shards(session, changed);

  TableCopy copy(session, table, changed);
  session.progress.start_phase("copying rows");
  co_await copy.copy_all_rows();
  session.progress.start_phase("catching up");
  // If the rounds stop shrinking, further ones would not shorten the lock.
  for (size_t previous_count = SIZE_MAX;;) {
    const size_t key_count = co_await copy.copy_changed_rows();
    if (key_count <= kMaxFinalKeyCount || key_count >= std::exchange(previous_count, key_count))
      break;
  }
  session.progress.start_phase("waiting for writers");
  co_await lock_on_shards(session, *table);
  session.progress.start_phase("replacing table");
  co_await copy.copy_changed_rows();
  co_await drop_from_shards(session, *table);
  co_await session.catalog.replace_entry(*table, std::move(changed));
}

}  // namespace tessera
