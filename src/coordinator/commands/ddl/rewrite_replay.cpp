#include "coordinator/commands/ddl/rewrite_replay.h"

#include <algorithm>
#include <optional>

#include "catalog/table_indexes.h"
#include "coordinator/commands/ddl/relation_versions.h"
#include "transaction/request_shards.h"

namespace tessera {
namespace {

// Other entries of the catalog must agree with these parts of a table.
bool has_same_links(const RelationDescriptor& left, const RelationDescriptor& right) {
  return left.get_qualified_name() == right.get_qualified_name() &&
         std::ranges::equal(left.foreign_keys, right.foreign_keys, {}, &ForeignKey::name,
                            &ForeignKey::name) &&
         left.referencing_keys.size() == right.referencing_keys.size() &&
         left.triggers.size() == right.triggers.size();
}

}  // namespace

Task<> RewriteReplay::find_steps() {
  const std::vector<RewriteRecord> records = co_await list_rewrites(session_, table_);
  const auto find_record = [&](RelationDescriptor RewriteRecord::* side, RelationId id) {
    return std::ranges::find(records, id,
                             [&](const RewriteRecord& record) { return (record.*side).id; });
  };
  for (auto record = find_record(&RewriteRecord::source, table_.id);
       record != records.end() && has_same_links(table_, record->target);
       record = find_record(&RewriteRecord::source, table_.id)) {
    table_ = record->target;
  }
  std::vector<ShardId> shard_ids = co_await list_shards_without_relation(
      session_.loop, table_.id,
      list_relation_shards(table_, session_.loop.cluster_view.get_shard_count()));
  for (auto record = find_record(&RewriteRecord::target, table_.id);
       record != records.end() && !shard_ids.empty();
       record = find_record(&RewriteRecord::target, record->source.id)) {
    Step step{*record, {}};
    std::vector<ShardId> remaining_ids =
        co_await list_shards_without_relation(session_.loop, record->source.id, shard_ids);
    std::ranges::set_difference(shard_ids, remaining_ids, std::back_inserter(step.shard_ids));
    steps_.insert(steps_.begin(), std::move(step));
    shard_ids = std::move(remaining_ids);
  }
  while (!steps_.empty() && steps_.front().shard_ids.empty()) steps_.erase(steps_.begin());
}

size_t RewriteReplay::count_lagging_shards() const {
  size_t count = 0;
  for (const Step& step : steps_) count += step.shard_ids.size();
  return count;
}

Task<> RewriteReplay::run_copy(const RewriteRecord& record, RelationDescriptor source,
                               const RelationDescriptor& target) {
  for (const auto& [name, value] : record.settings)
    session_.settings.change_setting(name, value, /*is_local=*/true);
  source.indexes.clear();
  co_await session_.transaction.run_plan(
      co_await plan_row_copy(session_, std::move(source), target, record.new_values));
}

Task<> RewriteReplay::copy_rows() {
  std::optional<RelationDescriptor> previous_target;
  for (const Step& step : steps_) {
    RelationDescriptor target = step.record.target;
    target.indexes.clear();
    // The global entries of a primary key go to a new relation, because some of them exist.
    assign_relation_id(session_, target);
    if (&step == &steps_.back()) {
      target.id = table_.id;
      target.version = table_.version;
      for (const auto& [id, version] : list_index_storage(target))
        co_await change_table_storage(session_, target, {id, 0, version});
    } else {
      co_await create_on_shards(session_, target);
    }
    RelationDescriptor source = step.record.source;
    source.version = kAnyRelationVersion;
    for (const ShardId shard_id : step.shard_ids) {
      source.placement = {.shard_id = shard_id};
      co_await run_copy(step.record, source, target);
    }
    source = step.record.source;
    co_await force_relation_version(session_, {source.id, 0}, step.shard_ids);
    for (const RelationVersion& index : list_index_storage(source))
      co_await force_relation_version(session_, {index.relation_id, 0}, step.shard_ids);
    if (previous_target) {
      source.id = previous_target->id;
      source.version = previous_target->version;
      co_await run_copy(step.record, source, target);
      co_await drop_from_shards(session_, *previous_target);
    }
    previous_target = std::move(target);
  }
  if (!previous_target) co_return;
  for (const auto& [id, version] : list_index_storage(*previous_target))
    co_await change_table_storage(session_, *previous_target, {id, version, 0});
}

}  // namespace tessera
