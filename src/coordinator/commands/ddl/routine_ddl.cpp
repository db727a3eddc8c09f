#include "coordinator/commands/ddl/routine_ddl.h"

#include <fmt/ranges.h>

#include "catalog/routines.h"
#include "coordinator/commands/ddl/dependencies.h"
#include "coordinator/commands/ddl/function_users.h"
#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/commands/ddl/sql_bodies.h"
#include "coordinator/routines/procedural/compiled_routine.h"
#include "coordinator/routines/session_functions.h"
#include "coordinator/state/session_computation.h"
#include "sql/binder/binder.h"
#include "sql/binder/routine_definition.h"
#include "sql/binder/type_binder.h"
#include "sql/functions/unsupported_functions.h"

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
      types.push_back(bind_signature_type(name, context).get_declared_type());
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
    if (!qualifier && !has_routine_kind(*routine, object.kind)) continue;
    const bool is_match =
        !qualifier || qualifier == routine->name_qualifier ||
        (!object.routine->has_modes && object.kind != ast::ObjectKind::kFunction &&
         qualifier ==
             make_routine_qualifier(list_parameter_types(*routine, /*includes_out=*/true)));
    // A routine of an earlier schema hides those with the same qualifier.
    if (!is_match || (match && match->name_qualifier == routine->name_qualifier)) continue;
    if (std::exchange(match, routine)) {
      throw SqlError(SqlState::kAmbiguousFunction, R"({} name "{}" is not unique)",
                     get_routine_kind_name(*routine), routine->name)
          .with_hint(fmt::format("Specify the argument list to select the {} unambiguously.",
                                 get_routine_kind_name(*routine)));
    }
  }
  if (match && !has_routine_kind(*match, object.kind)) {
    throw SqlError(SqlState::kWrongObjectType, "{} is not {}", format_routine_signature(*match),
                   object.kind == ast::ObjectKind::kAggregate ? "an aggregate"
                   : match->get_routine().is_function()       ? "a procedure"
                                                              : "a function");
  }
  co_return match;
}

void apply_routine_setting(const SessionSettings& settings, const ast::SetStatement& statement,
                           std::vector<std::string>& assignments) {
  using enum ast::SetStatement::Kind;
  const SettingDefinition* definition = find_setting_definition(statement.name);
  const std::string name(definition != nullptr ? definition->name : statement.name);
  const std::string prefix = name + '=';
  if (definition != nullptr)
    authorize_setting_change(*definition, settings.get_current_role().is_superuser);
  const auto has_name = [&](const std::string& assignment) {
    return statement.kind == kResetAll || assignment.starts_with(prefix);
  };
  if (statement.kind != kSetValue) {
    std::erase_if(assignments, has_name);
    return;
  }
  if (name == "role" || name == "session_authorization" || name.starts_with("transaction_"))
    throw SqlError(SqlState::kFeatureNotSupported, "a routine with SET {} is not supported", name);
  const std::string value =
      statement.values.empty() ? settings.get_setting(name) : join_setting_values(statement);
  // The copy validates the value.
  SessionSettings(settings).change_setting(name, value, /*is_local=*/true);
  const auto old_assignment = std::ranges::find_if(assignments, has_name);
  (old_assignment != assignments.end() ? *old_assignment : assignments.emplace_back()) =
      prefix + value;
}

void apply_routine_attributes(const SessionSettings& settings,
                              const ast::RoutineAttributes& attributes, RelationDescriptor& entry) {
  auto& routine = std::get<RoutineDefinition>(entry.definition);
  if (!routine.is_function() &&
      (attributes.volatility || attributes.parallel_safety || attributes.is_strict ||
       attributes.is_leakproof || attributes.cost || attributes.row_estimate))
    throw SqlError(SqlState::kInvalidFunctionDefinition,
                   "invalid attribute in procedure definition");
  if (attributes.row_estimate && !routine.returns_set) {
    throw SqlError(SqlState::kInvalidParameterValue,
                   "ROWS is not applicable when function does not return a set");
  }
  if (attributes.is_leakproof == true && !settings.get_current_role().is_superuser)
    throw SqlError(SqlState::kInsufficientPrivilege,
                   "only superuser can define a leakproof function");
  // Each setting is compared with the others, and each call applies them one by one.
  const auto check_setting_count = [](size_t count) {
    constexpr size_t kMaxSettingCount = 1000;
    if (count <= kMaxSettingCount) return;
    throw SqlError(SqlState::kProgramLimitExceeded, "a routine can have at most {} SET clauses",
                   kMaxSettingCount);
  };
  check_setting_count(attributes.settings.size());
  routine.volatility = attributes.volatility.value_or(routine.volatility);
  routine.parallel_safety = attributes.parallel_safety.value_or(routine.parallel_safety);
  routine.is_strict = attributes.is_strict.value_or(routine.is_strict);
  routine.is_security_definer =
      attributes.is_security_definer.value_or(routine.is_security_definer);
  routine.is_leakproof = attributes.is_leakproof.value_or(routine.is_leakproof);
  routine.cost = attributes.cost.value_or(routine.cost);
  routine.row_estimate = attributes.row_estimate.value_or(routine.row_estimate);
  const size_t old_setting_count = routine.settings.size();
  for (const ast::SetStatement& setting : attributes.settings)
    apply_routine_setting(settings, setting, routine.settings);
  if (routine.settings.size() > old_setting_count) check_setting_count(routine.settings.size());
}

}  // namespace

Task<> create_routine(SessionContext& session, const ast::CreateRoutineStatement& statement) {
  RelationDescriptor entry =
      co_await session.catalog.prepare_entry(statement.name, RelationKind::kRoutine);
  co_await run_unauthorized_binding(
      session, [&](const BindingContext& context) { bind_routine(statement, context, entry); });
  apply_routine_attributes(session.settings, statement.attributes, entry);
  co_await resolve_relation_placeholders(session, entry);
  const DescriptorPtr old_entry = co_await session.catalog.lock_entry(get_name_key(entry));
  if (old_entry) {
    if (!statement.is_replacing) throw make_duplicate_entry_error(entry);
    (co_await session.access.load_rights()).require_ownership(*old_entry);
    validate_routine_replacement(*old_entry, entry);
  }
  reject_hidden_overload(entry, session.create_binding_context({}));
  const bool checks_body = session.settings.get_setting("check_function_bodies") != "off" ||
                           statement.body_form != ast::CreateRoutineStatement::BodyForm::kString;
  if (checks_body && !statement.aggregate)
    co_await procedural::compile_stored_routine(session, entry);
  DescriptorPtr stored;
  if (old_entry) {
    RelationDescriptor changed = *old_entry;
    changed.columns = std::move(entry.columns);
    changed.definition = std::move(entry.definition);
    changed.references = std::move(entry.references);
    stored = co_await session.catalog.replace_entry(*old_entry, std::move(changed));
  } else {
    stored = co_await session.catalog.insert_entry(std::move(entry));
  }
  // The body can call its own routine.
  if (checks_body && statement.is_sql) stored = co_await define_sql_body(session, stored);
  if (old_entry) co_await update_function_users(session, stored);
}

Task<> alter_routine(SessionContext& session, const ast::AlterRoutineStatement& statement) {
  const DescriptorPtr entry =
      co_await lock_object(session, statement.object, /*requires_kind=*/true);
  if (entry->get_routine().is_aggregate())
    throw SqlError(SqlState::kWrongObjectType, R"("{}" is an aggregate function)", entry->name);
  RelationDescriptor changed = *entry;
  apply_routine_attributes(session.settings, statement.attributes, changed);
  co_await update_function_users(
      session, co_await session.catalog.replace_entry(*entry, std::move(changed)));
}

bool has_routine_kind(const RelationDescriptor& routine, ast::ObjectKind kind) {
  if (kind == ast::ObjectKind::kAggregate) return routine.get_routine().is_aggregate();
  return kind == ast::ObjectKind::kRoutine ||
         routine.get_routine().is_function() == (kind == ast::ObjectKind::kFunction);
}

Task<DescriptorPtr> lock_named_routine(SessionCatalog& catalog, const ast::ObjectName& object) {
  const auto resolve = [&] { return find_named_routine(catalog, object); };
  co_return co_await catalog.lock_routine(object.routine, resolve);
}

SqlError make_undefined_routine_error(const ast::ObjectName& object) {
  if (!object.if_exists && object.kind != ast::ObjectKind::kProcedure &&
      (object.name.schema.empty() || object.name.schema == "pg_catalog") &&
      (is_builtin_function_name(get_session_functions(), object.name.name) ||
       is_unsupported_function(object.name.name))) {
    return {SqlState::kFeatureNotSupported, R"(changing built-in function "{}" is not supported)",
            object.name.name};
  }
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
