#include "coordinator/commands/ddl/rewrite_manifest.h"

#include "catalog/table_indexes.h"
#include "coordinator/commands/ddl/table_loader.h"
#include "sql/parser/parser.h"

namespace tessera {

Task<ManifestKind> choose_manifest_kind(SessionContext& session, const RewriteRecord& record) {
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
  manifest.definition = {};
  if (kind == ManifestKind::kRows) return manifest;
  manifest.partitioning = {};
  manifest.partition_defaults.clear();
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

}  // namespace tessera
