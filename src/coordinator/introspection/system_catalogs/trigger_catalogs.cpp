// The catalogs of triggers.

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include "catalog/triggers.h"
#include "coordinator/introspection/system_catalogs/object_definitions.h"
#include "coordinator/introspection/system_catalogs/routine_catalogs.h"
#include "sql/functions/quoting.h"
#include "types/array.h"

namespace tessera {
namespace {

// An index shares the descriptor of its table.
std::span<const TriggerDescriptor> list_triggers(const RelationObject& relation) {
  if (relation.index != nullptr) return {};
  return relation.descriptor->triggers;
}

std::string format_trigger_call(const CatalogReader& catalog, const TriggerDescriptor& trigger) {
  std::vector<std::string> arguments = trigger.arguments;
  for (std::string& argument : arguments)
    argument = "'" + absl::StrReplaceAll(argument, {{"'", "''"}}) + "'";
  return fmt::format(
      "EXECUTE FUNCTION {}({})",
      is_text_vector_trigger(trigger)
          ? std::string(get_builtin_trigger_name(trigger.function_oid))
          : format_routine_name(catalog, catalog.get_objects().routines.at(trigger.function_oid),
                                /*includes_types=*/false),
      fmt::join(arguments, ", "));
}

void write_pg_trigger(const CatalogReader& catalog, SystemRows& rows) {
  for (const auto& [oid, relation] : catalog.get_objects().relations) {
    for (const TriggerDescriptor& trigger : list_triggers(relation)) {
      Row column_numbers;
      for (const uint32_t index : trigger.columns)
        column_numbers.push_back(Value::from_integer(index + 1));
      std::string arguments;
      for (const std::string& argument : trigger.arguments) arguments += argument + '\0';
      rows.add_row({{"oid", trigger.oid},
                    {"tgrelid", oid},
                    {"tgparentid", catalog.get_objects().get_parent_oid(trigger.oid)},
                    {"tgname", trigger.name},
                    {"tgfoid", trigger.function_oid},
                    {"tgtype", uint32_t{trigger.type}},
                    {"tgenabled", trigger.firing_mode},
                    {"tgconstraint", trigger.is_constraint ? trigger.oid + 1 : 0},
                    {"tgdeferrable", trigger.timing != ConstraintTiming::kNotDeferrable},
                    {"tginitdeferred", trigger.timing == ConstraintTiming::kDeferred},
                    {"tgnargs", trigger.arguments.size()},
                    {"tgattr", make_array(column_numbers, 0)},
                    {"tgargs", arguments}});
      if (!trigger.condition.empty())
        rows.set_fields({{"tgqual", encode_expression_tree({{trigger.condition}})}});
      if (!trigger.old_table_name.empty())
        rows.set_fields({{"tgoldtable", trigger.old_table_name}});
      if (!trigger.new_table_name.empty())
        rows.set_fields({{"tgnewtable", trigger.new_table_name}});
    }
  }
}

void write_standard_triggers(const CatalogReader& catalog, SystemRows& rows) {
  for (const auto& [oid, relation] : catalog.get_objects().relations) {
    if (list_triggers(relation).empty() ||
        (catalog.get_current_rights().get_privileges(*relation.descriptor) & ~kSelectPrivilege) ==
            0)
      continue;
    // By the level, the timing and one event.
    std::map<int, int> trigger_counts;
    for (const TriggerDescriptor& trigger : list_triggers(relation)) {
      for (const TriggerType event : {kInsertEvent, kDeleteEvent, kUpdateEvent}) {
        if ((trigger.type & event) == 0) continue;
        const int kind = trigger.type & (kRowTrigger | kBeforeTrigger | kInsteadTrigger | event);
        rows.add_row({{"trigger_catalog", catalog.get_database_name()},
                      {"trigger_schema", relation.schema->name},
                      {"trigger_name", trigger.name},
                      {"event_manipulation", get_event_name(event)},
                      {"event_object_catalog", catalog.get_database_name()},
                      {"event_object_schema", relation.schema->name},
                      {"event_object_table", relation.name},
                      {"action_order", ++trigger_counts[kind]},
                      {"action_statement", format_trigger_call(catalog, trigger)},
                      {"action_orientation", get_level_name(trigger.type)},
                      {"action_timing", get_timing_name(trigger.type)}});
        if (!trigger.condition.empty())
          rows.set_fields({{"action_condition",
                            format_expression_tree(catalog, *relation.descriptor,
                                                   {{trigger.condition}}, /*is_pretty=*/false)}});
        if (!trigger.old_table_name.empty())
          rows.set_fields({{"action_reference_old_table", trigger.old_table_name}});
        if (!trigger.new_table_name.empty())
          rows.set_fields({{"action_reference_new_table", trigger.new_table_name}});
      }
    }
  }
}

}  // namespace

std::string format_trigger(const CatalogReader& catalog, const RelationObject& relation,
                           const TriggerDescriptor& trigger, bool is_pretty) {
  std::vector<std::string> events;
  for (const TriggerType event : {kInsertEvent, kDeleteEvent, kUpdateEvent, kTruncateEvent}) {
    if ((trigger.type & event) == 0) continue;
    events.emplace_back(get_event_name(event));
    for (size_t index = 0; event == kUpdateEvent && index < trigger.columns.size(); ++index)
      events.back() += (index == 0 ? " OF " : ", ") +
                       quote_identifier(relation.descriptor->columns[trigger.columns[index]].name);
  }
  std::string text = fmt::format(
      "CREATE {}TRIGGER {} {} {} ON {}", trigger.is_constraint ? "CONSTRAINT " : "",
      quote_identifier(trigger.name), get_timing_name(trigger.type), fmt::join(events, " OR "),
      is_pretty ? catalog.format_relation(relation)
                : format_with_schema(*relation.schema, relation.name));
  if (trigger.is_constraint) {
    text += fmt::format(" {}DEFERRABLE INITIALLY {}",
                        trigger.timing == ConstraintTiming::kNotDeferrable ? "NOT " : "",
                        trigger.timing == ConstraintTiming::kDeferred ? "DEFERRED" : "IMMEDIATE");
  }
  if (trigger.has_transition_table()) text += " REFERENCING";
  if (!trigger.old_table_name.empty())
    text += " OLD TABLE AS " + quote_identifier(trigger.old_table_name);
  if (!trigger.new_table_name.empty())
    text += " NEW TABLE AS " + quote_identifier(trigger.new_table_name);
  text += fmt::format(" FOR EACH {} ", get_level_name(trigger.type));
  if (!trigger.condition.empty())
    text += fmt::format("WHEN ({}) ", format_expression_tree(catalog, *relation.descriptor,
                                                             {{trigger.condition}}, is_pretty));
  return text + format_trigger_call(catalog, trigger);
}

void add_trigger_catalogs(SystemTableList& list) {
  list.add_catalog(
      kTriggerCatalogOid, "pg_trigger",
      "oid oid, tgrelid oid, tgparentid oid, tgname name, tgfoid oid, tgtype int2, "
      "tgenabled char, tgisinternal bool, tgconstrrelid oid, tgconstrindid oid, "
      "tgconstraint oid, tgdeferrable bool, tginitdeferred bool, tgnargs int2, "
      "tgattr int2vector, tgargs bytea, tgqual pg_node_tree, tgoldtable name, tgnewtable name",
      write_pg_trigger);
  list.add_view(kInformationSchemaName, "triggers",
                "trigger_catalog name, trigger_schema name, trigger_name name, "
                "event_manipulation varchar, event_object_catalog name, event_object_schema name, "
                "event_object_table name, action_order int4, action_condition varchar, "
                "action_statement varchar, action_orientation varchar, action_timing varchar, "
                "action_reference_old_table name, action_reference_new_table name, "
                "action_reference_old_row name, action_reference_new_row name, created timestamptz",
                write_standard_triggers);
}

}  // namespace tessera
