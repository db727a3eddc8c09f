#include "coordinator/commands/ddl/routine_ddl.h"

#include <fmt/ranges.h>

#include "catalog/routines.h"
#include "coordinator/commands/ddl/dependencies.h"
#include "coordinator/routines/procedural/compiled_routine.h"
#include "coordinator/state/session_computation.h"
#include "sql/binder/table_definition.h"
#include "sql/binder/type_binder.h"

namespace tessera {
namespace {

// Returns the qualifier of the types in `object`, or nothing if it lists none.
std::optional<std::string> bind_routine_qualifier(const SessionCatalog& catalog,
                                                  const ast::ObjectName& object) {
  const auto& type_names = object.routine->parameter_types;
  if (!type_names) return std::nullopt;
  const BindingContext context{.tables = catalog.get_definition_types(),
                               .search_path = catalog.get_search_path()};
  std::vector<TypeId> types;
  try {
    for (const ast::TypeName& name : *type_names)
      types.push_back(bind_type(name, context).get_declared_type());
  } catch (const SqlError& error) {
    if (!object.if_exists || error.sqlstate != SqlState::kUndefinedObject) throw;
    // No routine has this qualifier.
    return "";
  }
  return make_routine_qualifier(types);
}

Task<DescriptorPtr> find_named_routine(SessionCatalog& catalog, const ast::ObjectName& object) {
  constexpr auto kSource = SessionCatalog::Source::kCatalog;
  if (object.routine->oid != 0)
    co_return co_await catalog.find_object(object.routine->oid, kSource);
  const std::optional<std::string> qualifier = bind_routine_qualifier(catalog, object);
  const std::vector<DescriptorPtr> routines = co_await catalog.find_routines(object.name, kSource);
  DescriptorPtr match;
  for (const DescriptorPtr& routine : routines) {
    const bool is_match =
        !qualifier || qualifier == routine->name_qualifier ||
        (!object.routine->has_modes && qualifier == make_routine_qualifier(list_parameter_types(
                                                        *routine, /*includes_out=*/true)));
    // A routine of an earlier schema hides those with the same qualifier.
    if (!is_match || (match && match->name_qualifier == routine->name_qualifier)) continue;
    if (std::exchange(match, routine)) {
      throw SqlError(SqlState::kAmbiguousFunction, R"(procedure name "{}" is not unique)",
                     routine->name)
          .with_hint("Specify the argument list to select the procedure unambiguously.");
    }
  }
  co_return match;
}

// Sets the parameters, the definition and the qualifier of `entry`.
void bind_procedure(const ast::CreateProcedureStatement& statement, const BindingContext& context,
                    RelationDescriptor& entry) {
  constexpr SqlState kInvalid = SqlState::kInvalidFunctionDefinition;
  RoutineDefinition definition{.body = statement.body};
  entry.columns.clear();
  for (const ast::RoutineParameter& parameter : statement.parameters) {
    DataType type = bind_type(parameter.type, context);
    if (!is_column_type(type.id) && !is_oid_alias_type(type.id)) {
      throw SqlError(SqlState::kFeatureNotSupported, "a parameter of type {} is not supported",
                     format_type_name(type));
    }
    // As in PostgreSQL, a parameter has no type modifier.
    if (type.domain == TypeId::kNone) type.typmod = kNoTypmod;
    if (const auto index = entry.find_column(parameter.name); index && !parameter.name.empty()) {
      const std::string modes{definition.parameter_modes[*index], parameter.mode};
      if (modes == "io" || modes == "oi") {
        throw SqlError(SqlState::kFeatureNotSupported,
                       R"(an IN and an OUT parameter with the same name "{}" are not supported)",
                       parameter.name);
      }
      throw SqlError(kInvalid, R"(parameter name "{}" used more than once)", parameter.name);
    }
    entry.columns.push_back({.name = parameter.name, .type = type});
    definition.parameter_modes += parameter.mode;
    const bool is_input = parameter.mode != RoutineDefinition::kOutMode;
    if (parameter.default_value) {
      if (!is_input) throw SqlError(kInvalid, "only input parameters can have default values");
      bind_column_default(*parameter.default_value, context, entry.columns.size() - 1, entry);
      ++definition.default_count;
    } else if (definition.default_count > 0) {
      throw SqlError(kInvalid, "{}",
                     is_input
                         ? "input parameters after one with a default value must also have defaults"
                         : "procedure OUT parameters cannot appear after one with a default value");
    }
  }
  entry.definition = std::move(definition);
  entry.name_qualifier =
      make_routine_qualifier(list_parameter_types(entry, /*includes_out=*/false));
}

// Throws 42P13 if a call of `old_entry` could be invalid for `entry`.
void validate_procedure_replacement(const RelationDescriptor& old_entry,
                                    const RelationDescriptor& entry) {
  const auto reject_change = [&](std::string_view message) {
    throw SqlError(SqlState::kInvalidFunctionDefinition, "{}", message)
        .with_hint(
            fmt::format("Use DROP PROCEDURE {} first.", format_routine_signature(old_entry)));
  };
  const auto list_parameters = [](const RelationDescriptor& routine, auto predicate) {
    std::vector<std::pair<std::string, uint32_t>> parameters;
    for (size_t index = 0; index < routine.columns.size(); ++index) {
      const ColumnDescriptor& column = routine.columns[index];
      if (std::invoke(predicate, routine.get_routine(), index))
        parameters.emplace_back(column.name, get_type_oid(column.type.get_declared_type()));
    }
    return parameters;
  };
  const auto old_outputs = list_parameters(old_entry, &RoutineDefinition::is_output);
  const auto outputs = list_parameters(entry, &RoutineDefinition::is_output);
  if (old_outputs.empty() != outputs.empty())
    reject_change("cannot change whether a procedure has output parameters");
  if (old_outputs != outputs) reject_change("cannot change return type of existing function");
  const auto old_inputs = list_parameters(old_entry, &RoutineDefinition::is_input);
  const auto inputs = list_parameters(entry, &RoutineDefinition::is_input);
  for (size_t index = 0; index < inputs.size(); ++index) {
    const std::string& old_name = old_inputs[index].first;
    if (!old_name.empty() && old_name != inputs[index].first)
      reject_change(fmt::format(R"(cannot change name of input parameter "{}")", old_name));
  }
  if (entry.get_routine().default_count < old_entry.get_routine().default_count)
    reject_change("cannot remove parameter defaults from existing function");
}

}  // namespace

Task<> create_procedure(SessionContext& session, const ast::CreateProcedureStatement& statement) {
  RelationDescriptor entry =
      co_await session.catalog.prepare_entry(statement.name, RelationKind::kRoutine);
  if (entry.persistence == RelationPersistence::kTemporary)
    throw SqlError(SqlState::kFeatureNotSupported, "a temporary procedure is not supported");
  co_await run_binding(
      session, [&](const BindingContext& context) { bind_procedure(statement, context, entry); });
  co_await resolve_relation_placeholders(session, entry);
  const DescriptorPtr old_entry = co_await session.catalog.lock_entry(get_name_key(entry));
  if (old_entry) {
    if (!statement.is_replacing) throw make_duplicate_entry_error(entry);
    (co_await session.access.load_rights()).require_ownership(*old_entry);
    validate_procedure_replacement(*old_entry, entry);
  }
  if (session.settings.get_setting("check_function_bodies") != "off")
    co_await procedural::compile_procedure(session, entry);
  if (!old_entry) {
    co_await session.catalog.insert_entry(std::move(entry));
    co_return;
  }
  RelationDescriptor changed = *old_entry;
  changed.columns = std::move(entry.columns);
  changed.definition = std::move(entry.definition);
  changed.references = std::move(entry.references);
  co_await session.catalog.replace_entry(*old_entry, std::move(changed));
}

Task<DescriptorPtr> lock_named_routine(SessionCatalog& catalog, const ast::ObjectName& object) {
  const auto resolve = [&] { return find_named_routine(catalog, object); };
  co_return co_await catalog.lock_routine(object.routine, resolve);
}

SqlError make_undefined_routine_error(const ast::ObjectName& object) {
  const std::string_view kind =
      object.kind == ast::ObjectKind::kProcedure ? "procedure" : "function";
  const auto& type_names = object.routine->parameter_types;
  if (!type_names)
    return {SqlState::kUndefinedFunction, R"(could not find a {} named "{}")", kind,
            object.name.name};
  std::vector<std::string> names;
  for (const ast::TypeName& name : *type_names) {
    const std::optional<TypeId> type = find_type_by_name(name.name);
    names.push_back((type ? format_type_name(*type) : name.name) + (name.is_array ? "[]" : ""));
  }
  return {SqlState::kUndefinedFunction, "{} {}({}) does not exist", kind, object.name.name,
          fmt::join(names, ", ")};
}

}  // namespace tessera
