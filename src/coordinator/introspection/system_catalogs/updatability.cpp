#include "coordinator/introspection/system_catalogs/updatability.h"

#include "coordinator/introspection/system_catalogs/catalog_functions.h"
#include "sql/binder/modification_target.h"

namespace tessera {
namespace {

// The bits in the result of pg_relation_is_updatable.
constexpr uint32_t kUpdateFlag = 4;
constexpr uint32_t kInsertFlag = 8;
constexpr uint32_t kDeleteFlag = 16;

// The first argument is the relation, and the last whether INSTEAD OF triggers count. Unless
// `column_index` is absent, INSERT and UPDATE must be able to set that column.
uint32_t compute_command_flags(const CatalogCall& call, std::optional<size_t> column_index) {
  const RelationObject* relation =
      find_object(call.catalog.get_objects().relations, call.get_object_oid(0, TypeId::kRegclass));
  if (relation == nullptr || !relation->has_rows()) return 0;
  if (relation->kind == RelationObject::Kind::kTable)
    return kUpdateFlag | kInsertFlag | kDeleteFlag;
  uint32_t flags = 0;
  for (const TriggerDescriptor& trigger : relation->descriptor->triggers) {
    for (const auto& [event, flag] : {std::pair(kUpdateEvent, kUpdateFlag),
                                      {kInsertEvent, kInsertFlag},
                                      {kDeleteEvent, kDeleteFlag}}) {
      if (call.arguments.back().get_bool() &&
          trigger.matches_type(kInsteadTrigger | kRowTrigger, event))
        flags |= flag;
    }
  }
  const std::optional<std::vector<bool>> columns = list_updatable_columns(call.catalog, *relation);
  // The list is empty if a trigger handles UPDATE.
  if (!columns || columns->empty()) return flags;
  const bool is_settable = column_index
                               ? *column_index < columns->size() && (*columns)[*column_index]
                               : is_insertable(columns);
  return flags | kDeleteFlag | (is_settable ? kUpdateFlag | kInsertFlag : 0);
}

SystemValue get_command_flags(const CatalogCall& call) {
  return compute_command_flags(call, std::nullopt);
}

SystemValue test_column_updatability(const CatalogCall& call) {
  constexpr uint32_t kRequiredFlags = kUpdateFlag | kDeleteFlag;
  const int64_t number = call.arguments[1].get_integer();
  return number > 0 && (compute_command_flags(call, number - 1) & kRequiredFlags) == kRequiredFlags;
}

}  // namespace

std::optional<std::vector<bool>> list_updatable_columns(const CatalogReader& catalog,
                                                        const RelationObject& relation) {
  if (relation.is_system()) return std::nullopt;
  if (relation.kind == RelationObject::Kind::kTable)
    return std::vector<bool>(relation.count_columns(), !relation.is_materialized_view());
  BindingContext context = catalog.create_binding_context();
  const std::vector<DescriptorPtr>& entries = catalog.get_objects().get_queryable_entries();
  context.tables = entries;
  StatementState state(context);
  state.adds_presence_markers = true;
  try {
    const ModificationTarget target(
        state, {.schema = relation.descriptor->schema, .name = relation.descriptor->name},
        kUpdatePrivilege);
    return target.list_updatable_columns();
  } catch (const SqlError& error) {
    if (error.sqlstate != SqlState::kObjectNotInPrerequisiteState) throw;
    return std::nullopt;
  }
}

bool is_insertable(const std::optional<std::vector<bool>>& updatable_columns) {
  return updatable_columns && std::ranges::count(*updatable_columns, true) > 0;
}

void add_updatability_functions(CatalogFunctionList& list) {
  using enum TypeId;
  list.add_function("pg_relation_is_updatable", {kRegclass, kBool}, kInt4, get_command_flags);
  list.add_function("pg_column_is_updatable", {kRegclass, kInt2, kBool}, kBool,
                    test_column_updatability);
}

}  // namespace tessera
