#include "coordinator/commands/ddl/function_users.h"

#include "catalog/routines.h"
#include "coordinator/commands/ddl/dependencies.h"
#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/commands/ddl/type_users.h"
#include "coordinator/commands/indexes/index_ddl.h"
#include "coordinator/execution/statement_compiler.h"
#include "coordinator/routines/procedural/interpreter.h"
#include "coordinator/routines/session_functions.h"
#include "coordinator/state/session_computation.h"
#include "sql/binder/binder.h"
#include "sql/binder/domains.h"
#include "sql/binder/table_definition.h"
#include "sql/binder/view_binder.h"
#include "sql/functions/polymorphism.h"
#include "sql/plan/stored_text.h"

namespace tessera {
namespace {

// The offsets are those of names in a body.
using SchemasByOffset = std::map<size_t, std::string, std::greater<>>;

// Locks what `query` names, and adds it to `definition`. `schemas` gets those of unqualified names.
Task<> record_body_names(SessionCatalog& catalog, const ast::Statement& query, size_t offset,
                         RoutineDefinition& definition, SchemasByOffset& schemas) {
  for (const ast::TableName& name : query.referenced_tables) {
    if (name.is_function && name.schema.empty() &&
        is_builtin_function_name(get_session_functions(), name.name))
      continue;
    for (const DescriptorPtr& entry :
         co_await catalog.find_tables({&name, 1}, SessionCatalog::Source::kCatalog)) {
      if (entry->name != name.name) continue;
      co_await catalog.lock_entry(get_oid_key(*entry), EntryLock::kReference);
      if (std::ranges::count(definition.body_oids, entry->oid) == 0)
        definition.body_oids.push_back(entry->oid);
      if (name.schema.empty()) schemas.emplace(offset + name.position - 1, entry->schema);
    }
  }
}

// Whether the records within two versions of a type have the same fields. With `allows_additions`,
// `type` itself can have further ones.
bool has_same_fields(TypeId old_type, TypeId type, bool allows_additions) {
  if (is_array_type(old_type) && is_array_type(type))
    return has_same_fields(get_element_type(old_type), get_element_type(type), false);
  if (!is_record_type(old_type) || !is_record_type(type)) return true;
  const auto old_fields = get_record_fields(old_type);
  const auto fields = get_record_fields(type);
  const auto is_same_field = [](const RecordField& left, const RecordField& right) {
    return left.name == right.name && get_type_oid(left.type.id) == get_type_oid(right.type.id) &&
           has_same_fields(left.type.id, right.type.id, false);
  };
  return std::ranges::mismatch(old_fields, fields, is_same_field).in1 == old_fields.end() &&
         (allows_additions || fields.size() == old_fields.size());
}

// A view can select the fields of a function's result by name or by position. It sees no later
// ones.
void hide_added_fields(RelationDescriptor& view, const RelationDescriptor& function) {
  ObjectReference& reference =
      *std::ranges::find(view.references, function.oid, &ObjectReference::oid);
  const RelationDescriptor old_function = decode_relation_descriptor(reference.encoded_routine);
  const TypeId old_type = get_result_type(old_function).id;
  const TypeId type = get_result_type(function).id;
  const auto is_same_output = [](const RecordField& left, const RecordField& right) {
    return has_same_fields(left.type.id, right.type.id, /*allows_additions=*/false);
  };
  if (!has_same_fields(old_type, type, /*allows_additions=*/true) ||
      (type == TypeId::kRecord &&
       !std::ranges::equal(list_output_fields(old_function), list_output_fields(function),
                           is_same_output))) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "cannot change the columns of type {} because {} uses them",
                   format_type_name(type), describe_entry(view));
  }
  if (!reference.original_field_count &&
      !has_same_fields(old_type, type, /*allows_additions=*/false))
    reference.original_field_count = get_record_fields(old_type).size();
}

// An argument can be a row constructor, and a result can be compared with one.
Task<> validate_view(SessionContext& session, DescriptorPtr view) {
  std::vector<DescriptorPtr> tables{view};
  co_await session.catalog.add_view_sources(tables, SessionCatalog::Source::kCatalog);
  const auto bind_view = [&](const BindingContext& context) {
    StatementState state(context);
    state.adds_presence_markers = true;
    expand_view(state, *view);
  };
  co_await run_binding(session, bind_view, tables);
}

}  // namespace

Task<> update_function_users(SessionContext& session, DescriptorPtr function) {
  const auto make_text_owner = [](const RelationDescriptor& entry) {
    const TypeId type = entry.get_defined_type();
    return is_domain_type(type) ? make_domain_table(get_domain_definition(type)) : entry;
  };
  const auto is_user = [&](const RelationDescriptor& entry) {
    return std::ranges::any_of(
        make_text_owner(entry).references, [&](const ObjectReference& reference) {
          return reference.oid == function->oid && !reference.encoded_routine.empty();
        });
  };
  for (DescriptorPtr user : co_await lock_dependents(session, *function, is_user)) {
    // The update of a domain changes its tables.
    if (session.catalog.has_changed_entry(*user))
      user = co_await session.catalog.find_object(user->oid);
    RelationDescriptor changed = make_text_owner(*user);
    if (user->kind == RelationKind::kView) hide_added_fields(changed, *function);
    add_function_reference(*function, changed);
    if (user->kind != RelationKind::kTable && user->kind != RelationKind::kType) {
      co_await session.catalog.replace_entry(*user, std::move(changed));
      continue;
    }
    // A check or an index needs a body that can be inlined.
    co_await run_binding(session, [&](const BindingContext& context) {
      validate_stored_expressions(context, changed);
    });
    if (user->kind == RelationKind::kTable) {
      DescriptorPtr table = co_await store_table_version(session, user, std::move(changed));
      co_await rebuild_changed_indexes(session, user, std::move(table));
      continue;
    }
    DomainDefinition domain = get_domain_definition(user->get_defined_type());
    for (auto& [oid, encoded_routine] : domain.functions) {
      if (oid == function->oid) encoded_routine = encode_relation_descriptor(*function);
    }
    co_await replace_type(session, user, *user, intern_domain_type(std::move(domain)));
  }
}

Task<> validate_function_users(SessionContext& session, DescriptorPtr function) {
  for (const DescriptorPtr& user : co_await session.catalog.list_dependents(*function)) {
    try {
      if (user->kind == RelationKind::kView) co_await validate_view(session, user);
    } catch (const SqlError& error) {
      if (!is_compilation_error(error) && error.sqlstate != SqlState::kStalePlan) throw;
      throw SqlError(SqlState::kFeatureNotSupported,
                     "cannot change the columns of a type of {} because {} uses them",
                     describe_entry(*function), describe_entry(*user))
          .with_detail(fmt::format("It would be invalid: {}.", error.message));
    }
  }
}

Task<DescriptorPtr> validate_sql_body(SessionContext& session, DescriptorPtr entry) {
  RoutineDefinition definition = entry->get_routine();
  const bool is_string = definition.body_form == RoutineDefinition::BodyForm::kString;
  std::vector<DataType> types;
  for (const ColumnDescriptor& parameter : get_parameters(*entry)) types.push_back(parameter.type);
  if (std::ranges::any_of(types, is_polymorphic_type, &DataType::id)) {
    if (is_string) co_return entry;
    throw SqlError(SqlState::kInvalidFunctionDefinition,
                   "SQL function with unquoted function body cannot have polymorphic arguments");
  }
  DataType result_type = get_result_type(*entry);
  if (std::vector<RecordField> outputs = list_output_fields(*entry);
      result_type.id == TypeId::kRecord && !outputs.empty())
    result_type = intern_record_type(std::move(outputs));
  const auto routine = co_await procedural::compile_stored_routine(session, *entry);
  std::vector<ResultColumn> columns;
  std::shared_ptr<const CompiledStatement> query;
  SchemasByOffset schemas;
  procedural::Interpreter interpreter(session, *routine,
                                      {.definition = &definition, .parameter_types = types});
  co_await interpreter.prepare_variables({});
  for (const auto& [node, number] : std::get<procedural::Block>(routine->syntax.body.node).body) {
    const auto* command = std::get_if<procedural::SqlCommand>(&node);
    const auto& sql =
        command != nullptr
            ? command->sql
            : std::get<procedural::EmbeddedSql>(std::get<procedural::ReturnQuery>(node).query);
    query = (co_await interpreter.get_sql_runner().create_portal(sql)).statement->compiled;
    columns = query->result_columns;
    if (is_string) continue;
    if (!query->syntax->is_plannable()) {
      throw SqlError(SqlState::kFeatureNotSupported,
                     "a utility statement is not supported in an unquoted SQL function body");
    }
    co_await record_body_names(session.catalog, *query->syntax, sql.position - 1, definition,
                               schemas);
  }
  if (result_type.id != TypeId::kVoid && result_type.id != TypeId::kRecord)
    procedural::match_result_columns(columns, result_type, /*is_sql=*/true);
  if (definition.body_oids.empty()) co_return entry;
  for (const auto& [offset, schema] : schemas)
    definition.body.insert(offset, quote_identifier(schema) + '.');
  RelationDescriptor changed = *entry;
  changed.definition = definition;
  co_return co_await session.catalog.replace_entry(*entry, std::move(changed));
}

Task<> reject_rename_in_bodies(SessionContext& session, const RelationDescriptor& entry) {
  for (const DescriptorPtr& dependent : co_await session.catalog.list_dependents(entry)) {
    if (std::ranges::count(dependent->get_routine().body_oids, entry.oid) == 0) continue;
    throw SqlError(
        SqlState::kFeatureNotSupported,
        "changing a name of {} is not supported, because the unquoted body of {} uses it",
        describe_entry(entry), describe_entry(*dependent));
  }
}

}  // namespace tessera
