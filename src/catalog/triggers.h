#pragma once

#include <span>

#include "catalog/relation_descriptor.h"

namespace tessera {

// These three return the SQL keywords.
inline std::string_view get_event_name(TriggerType event) {
  return event == kInsertEvent   ? "INSERT"
         : event == kDeleteEvent ? "DELETE"
         : event == kUpdateEvent ? "UPDATE"
                                 : "TRUNCATE";
}
inline std::string_view get_timing_name(TriggerType type) {
  return (type & kBeforeTrigger) != 0    ? "BEFORE"
         : (type & kInsteadTrigger) != 0 ? "INSTEAD OF"
                                         : "AFTER";
}
inline std::string_view get_level_name(TriggerType type) {
  return (type & kRowTrigger) != 0 ? "ROW" : "STATEMENT";
}

// The built-in trigger functions. Their arguments are a tsvector column, a configuration or its
// column, and at least one text column.
inline constexpr uint32_t kTextVectorTriggerOid = 3752;
inline constexpr uint32_t kTextVectorColumnTriggerOid = 3753;
inline bool is_text_vector_trigger(const TriggerDescriptor& trigger) {
  return trigger.function_oid == kTextVectorTriggerOid ||
         trigger.function_oid == kTextVectorColumnTriggerOid;
}
inline std::string_view get_builtin_trigger_name(uint32_t oid) {
  return oid == kTextVectorTriggerOid ? "tsvector_update_trigger"
                                      : "tsvector_update_trigger_column";
}
inline std::span<const std::string> get_text_column_names(const TriggerDescriptor& trigger) {
  return std::span(trigger.arguments).subspan(2);
}

// Returns the partition of `relation` on which a row trigger fires. `row` starts with the old and
// the new columns.
inline const Partition& find_trigger_partition(const RelationDescriptor& relation,
                                               TriggerType event, std::span<const Value> row) {
  return relation.partitioning.route_row(
      row.subspan(event == kInsertEvent ? relation.columns.size() : 0));
}
inline bool is_trigger_applicable(const RelationDescriptor& relation,
                                  const TriggerDescriptor& trigger, TriggerType event,
                                  std::span<const Value> row) {
  return relation.is_covered(trigger.partition_oid) ||
         relation.partitioning.is_within(find_trigger_partition(relation, event, row).oid,
                                         trigger.partition_oid);
}

inline const TriggerDescriptor* find_trigger(const RelationDescriptor& relation,
                                             std::string_view name) {
  const auto trigger = std::ranges::find_if(relation.triggers, [&](const TriggerDescriptor& other) {
    return other.name == name && relation.is_covered(other.partition_oid);
  });
  return trigger == relation.triggers.end() ? nullptr : &*trigger;
}

}  // namespace tessera
