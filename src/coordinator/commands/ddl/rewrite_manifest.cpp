#include "coordinator/commands/ddl/rewrite_manifest.h"

#include <algorithm>
#include <memory>
#include <optional>

#include "catalog/table_indexes.h"
#include "coordinator/commands/ddl/relation_versions.h"
#include "coordinator/commands/ddl/table_loader.h"
#include "sql/parser/parser.h"
#include "transaction/index_versions.h"

namespace tessera {
namespace {

// Whether `record` adds or converts a column of the primary key of `table`, a later definition.
bool computes_key(const RewriteRecord& record, const RelationDescriptor& table) {
  return std::ranges::any_of(table.primary_key, [&](uint32_t index) {
    return index >= record.source.columns.size() || record.new_values.contains(index);
  });
}

// Returns the pending rewrite that has given `table` its primary keys, if a replay can compute
// other ones, and no later rewrite has converted them or changed their shards. It either has a
// volatile key, or makes a key of columns that an earlier pending rewrite has computed.
Task<std::optional<RewriteRecord>> find_chain_start(SessionContext& session,
                                                    const RelationDescriptor& table) {
  std::optional<RewriteRecord> start = co_await find_pending_rewrite(session, table);
  for (; start && !start->has_volatile_key;
       start = co_await find_pending_rewrite(session, start->source)) {
    if (computes_key(*start, table) || start->changes_shards()) co_return std::nullopt;
    if (start->source.primary_key != table.primary_key) break;
  }
  if (!start || start->has_volatile_key) co_return start;
  std::optional<RewriteRecord> earlier = co_await find_pending_rewrite(session, start->source);
  while (earlier && !computes_key(*earlier, table))
    earlier = co_await find_pending_rewrite(session, earlier->source);
  if (!earlier || !start->has_retired_source) co_return std::nullopt;
  co_return start;
}

// Describes the relation of `start` that has the primary keys of `table` under the earlier keys of
// their rows: see RowCopyOptions::key_map.
RelationDescriptor describe_key_map(const RewriteRecord& start, const RelationDescriptor& table) {
  RelationDescriptor map = strip_table(table);
  if (start.has_volatile_key) {
    const RelationDescriptor manifest = describe_manifest(start);
    map.id = manifest.id;
    map.version = manifest.version;
    map.missing_values.clear();
  } else {
    map.id = start.source.id;
    map.version = kRetiredRelationVersion;
    map.missing_values = start.source.missing_values;
  }
  for (uint32_t index = 0; index < map.columns.size(); ++index)
    map.columns[index] = make_dropped_column(index);
  for (const uint32_t index : table.primary_key) {
    map.columns[index].type = table.columns[index].type;
    map.columns[index].is_dropped = false;
  }
  return map;
}

}  // namespace

Task<bool> has_volatile_key(SessionContext& session, const RewriteRecord& record) {
  if (!needs_rewrite_record(session, record.source)) co_return false;
  for (const uint32_t index : record.target.primary_key) {
    if (index >= record.source.columns.size()) co_return true;
    const auto conversion = record.new_values.find(index);
    if (conversion == record.new_values.end()) continue;
    if (co_await find_conversion_volatility(session, record.source, conversion->second) ==
        Volatility::kVolatile)
      co_return true;
  }
  co_return false;
}

Task<ManifestKind> choose_manifest_kind(SessionContext& session, const RewriteRecord& record) {
  if (record.has_volatile_key) co_return ManifestKind::kRows;
  const RelationDescriptor& target = record.target;
  if (!record.changes_shards() || !target.is_hash_distributed() ||
      !needs_rewrite_record(session, record.source))
    co_return ManifestKind::kNone;
  const auto conversion = record.new_values.find(target.placement.distribution_column);
  if (conversion != record.new_values.end()) {
    const Volatility volatility =
        co_await find_conversion_volatility(session, record.source, conversion->second);
    if (volatility != Volatility::kImmutable) co_return ManifestKind::kRows;
    if (co_await calls_stored_function(session, record.source, conversion->second))
      co_return ManifestKind::kComputedKeys;
  }
  // USING can read other columns than the key.
  const bool depends_on_key =
      !target.primary_key.empty() && !has_global_primary_key(target) &&
      (conversion == record.new_values.end() ||
       conversion->second == format_name(record.source.columns[conversion->first].name));
  co_return depends_on_key ? ManifestKind::kNone : ManifestKind::kKeys;
}

RelationDescriptor describe_manifest(const RewriteRecord& record, ManifestKind kind) {
  RelationDescriptor manifest = record.target;
  manifest.id = record.manifest_id;
  manifest.version = 1;
  manifest.primary_key.clear();
  manifest.indexes.clear();
  manifest.triggers.clear();
  manifest.foreign_keys.clear();
  manifest.referencing_keys.clear();
  if (kind == ManifestKind::kRows) return manifest;
  manifest.check_constraints.clear();
  for (uint32_t index = 0; index < manifest.columns.size(); ++index) {
    if (index != manifest.placement.distribution_column)
      manifest.columns[index] = make_dropped_column(index);
  }
  // The target reports a violation, with the whole row.
  manifest.columns[manifest.placement.distribution_column].is_not_null = false;
  return manifest;
}

Task<RelationDescriptor> load_manifest(SessionContext& session, RewriteRecord& record,
                                       ManifestKind kind) {
  record.manifest_id = session.loop.id_allocator.allocate_unique_id();
  RelationDescriptor manifest = describe_manifest(record, kind);
  const RowCopyOptions options{.keeps_row_keys = true,
                               .qualifies_row_keys = record.has_ambiguous_keys()};
  const auto plan =
      co_await plan_row_copy(session, record.source, manifest, record.new_values, options);
  co_await load_new_table(session, manifest, plan);
  co_return manifest;
}

RelationDescriptor describe_chained_manifest(const RewriteRecord& record) {
  RelationDescriptor manifest = describe_manifest(record);
  manifest.id = record.chained_manifest_id;
  return manifest;
}

Task<> load_chained_manifest(SessionContext& session, RewriteRecord& record,
                             DescriptorPtr manifest) {
  const RelationDescriptor& source = record.source;
  if (!record.changes_shards() || !record.target.is_hash_distributed() ||
      source.primary_key.empty())
    co_return;
  const std::optional<RewriteRecord> start = co_await find_chain_start(session, source);
  // The lock keeps the key map from being dropped.
  if (!start || !co_await lock_rewrite(session, *start)) co_return;
  const auto key_map = std::make_shared<RelationDescriptor>(describe_key_map(*start, source));
  if (!session.catalog.has_created_relation(start->target.id)) {
    const std::vector<ShardId> shard_ids =
        list_relation_shards(*key_map, session.loop.cluster_view.get_shard_count());
    // After an abandonment, some shards can lack it.
    if (!co_await has_relation_version(session.loop, key_map->get_relation_version(), shard_ids))
      co_return;
  }
  record.chained_manifest_id = session.loop.id_allocator.allocate_unique_id();
  record.chain_start_id = start->target.id;
  const RelationDescriptor chained_manifest = describe_chained_manifest(record);
  const RowCopyOptions options{
      .keeps_row_keys = true, .distribution_manifest = std::move(manifest), .key_map = key_map};
  const auto plan =
      co_await plan_row_copy(session, source, chained_manifest, record.new_values, options);
  co_await load_new_table(session, chained_manifest, plan);
}

}  // namespace tessera
