#pragma once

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

inline const TriggerDescriptor* find_trigger(const RelationDescriptor& relation,
                                             std::string_view name) {
  const auto trigger = std::ranges::find(relation.triggers, name, &TriggerDescriptor::name);
  return trigger == relation.triggers.end() ? nullptr : &*trigger;
}

}  // namespace tessera
