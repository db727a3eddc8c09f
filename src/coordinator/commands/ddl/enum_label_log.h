#pragma once

#include <span>

#include "coordinator/state/session_context.h"
#include "types/defined_types.h"

// Rows store the position of an enum's label. If an abandonment loses the label in the catalog,
// they would be unreadable, and a later label could take that position. So the shards of the enum's
// tables record each label that ALTER TYPE sets.
namespace tessera {

// Records `label` of the enum `entry`, which `tables` use, in the session's transaction.
Task<> record_enum_label(SessionContext& session, const RelationDescriptor& entry, EnumLabel label,
                         std::span<const DescriptorPtr> tables);

// Adds the recorded labels of `entry` that `definition` lacks to it. Reads all shards.
Task<> add_recorded_labels(SessionContext& session, const RelationDescriptor& entry,
                           EnumDefinition& definition);

// Stores the results of that for all enums, whose tables must agree with their shards. Returns
// false if it must be called again.
// With `are_tables_repaired`, it also deletes the labels of enums that do not exist.
Task<bool> try_restore_enum_labels(LoopContext& loop, bool are_tables_repaired);

}  // namespace tessera
