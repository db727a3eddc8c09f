#pragma once

#include "coordinator/commands/ddl/rewrite_log.h"

// A rewrite's manifest is a relation that shows which rows of the source have reached which shard
// of the target. It has a row for each of them, on that shard and under the source's key, and never
// changes. So a replay copies exactly the rows that no remaining shard lists, whatever has become
// of the others. It is dropped together with the source.
namespace tessera {

enum class ManifestKind : uint8_t {
  // The source's key determines the shard, or nothing replays the rewrite.
  kNone,
  // The rows have only the distribution column.
  kKeys,
  // The same rows. That column's conversion calls an immutable stored function, which must run
  // once for each row, so the target takes its values from them.
  kComputedKeys,
  // That column's conversion can give another value each time. So the rows have all converted
  // values, and the target is loaded from them.
  kRows,
};

Task<ManifestKind> choose_manifest_kind(SessionContext& session, const RewriteRecord& record);

// `record.manifest_id` is not 0. A manifest of any kind can be read as kKeys.
RelationDescriptor describe_manifest(const RewriteRecord& record,
                                     ManifestKind kind = ManifestKind::kKeys);

// Sets `record.manifest_id`, and creates that relation from the source's rows.
Task<RelationDescriptor> load_manifest(SessionContext& session, RewriteRecord& record,
                                       ManifestKind kind);

}  // namespace tessera
