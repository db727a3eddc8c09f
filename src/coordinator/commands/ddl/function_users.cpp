#include "coordinator/commands/ddl/function_users.h"

#include "catalog/policies.h"
#include "catalog/routines.h"
#include "coordinator/commands/ddl/dependencies.h"
#include "coordinator/commands/ddl/domains.h"
#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/commands/ddl/routine_links.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/commands/ddl/type_users.h"
#include "coordinator/commands/indexes/index_ddl.h"
#include "coordinator/execution/statement_compiler.h"
#include "coordinator/state/session_computation.h"
#include "sql/binder/body_binder.h"
#include "sql/binder/domains.h"
#include "sql/binder/stored_query_writer.h"
#include "sql/binder/table_definition.h"
#include "sql/binder/view_binder.h"
#include "sql/parser/parser.h"
#include "sql/plan/stored_text.h"

namespace tessera {
namespace {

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

// A view or a policy can select the fields of a function's result by name or by position. It sees
// no later ones.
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

// A text selects among its own functions by name and argument types, so two of them must not become
// overloads of each other.
void reject_new_overload(RelationDescriptor owner, const RelationDescriptor& function) {
  std::map<uint32_t, QualifiedName> names;
  for (const ObjectReference& reference : owner.references) {
    if (!reference.encoded_routine.empty())
      names[reference.oid] =
          decode_relation_descriptor(reference.encoded_routine).get_qualified_name();
  }
  // The copy of a recursive routine can have an earlier name.
  if (names.contains(owner.oid)) names[owner.oid] = owner.get_qualified_name();
  if (names[function.oid] == function.get_qualified_name()) return;
  for (const auto& [oid, name] : names) {
    if (name != function.get_qualified_name()) continue;
    for (const std::string* text : list_stored_texts(owner)) {
      if (!mentions_object(*text, oid) || !mentions_object(*text, function.oid)) continue;
      throw SqlError(SqlState::kFeatureNotSupported,
                     "renaming a function to \"{}\" is not supported, because a definition "
                     "calls both it and another function of that name",
                     function.name);
    }
  }
}

// Keeps the names of the outputs and FROM items of `owner` if `function` has been renamed.
void preserve_call_names(RelationDescriptor& owner, const RelationDescriptor& function) {
  const auto reference = std::ranges::find(owner.references, function.oid, &ObjectReference::oid);
  // move_entry has added the aliases of a recursive routine.
  if (reference == owner.references.end() || owner.oid == function.oid) return;
  const std::string old_name = decode_relation_descriptor(reference->encoded_routine).name;
  if (old_name != function.name) add_call_aliases(owner, function.oid, old_name);
}

// An argument can be a row constructor, and a result can be compared with one.
Task<> validate_queries(SessionContext& session, DescriptorPtr entry,
                        std::span<const std::string> changed_names) {
  const std::vector<RelationDescriptor> owners = list_query_owners(*entry);
  if (owners.empty()) co_return;
  const std::vector<DescriptorPtr> tables = co_await load_query_entries(session, entry);
  for (const RelationDescriptor& owner : owners) {
    const auto bind_query = [&](const BindingContext& context) {
      if (owner.kind == RelationKind::kRoutine)
        return validate_bound_body(context, *entry, changed_names);
      StatementState state(context);
      state.adds_presence_markers = true;
      expand_view(state, owner);
    };
    co_await run_unauthorized_binding(session, bind_query, tables);
  }
}

RelationDescriptor make_text_owner(const RelationDescriptor& entry) {
  const TypeId type = entry.get_defined_type();
  return is_domain_type(type) ? make_domain_table(get_domain_definition(type)) : entry;
}

std::string& get_function_copy(RelationDescriptor& owner, uint32_t oid) {
  return std::ranges::find(owner.references, oid, &ObjectReference::oid)->encoded_routine;
}

// Returns the OIDs of the copies in `owner` that are the function `oid`, or have it in their links.
std::vector<uint32_t> list_outdated_copies(const RelationDescriptor& owner, uint32_t oid) {
  std::vector<uint32_t> oids;
  for (const ObjectReference& reference : owner.references) {
    if (reference.encoded_routine.empty()) continue;
    if (reference.oid == oid ||
        std::ranges::count(list_callee_oids(reference.encoded_routine), oid) > 0)
      oids.push_back(reference.oid);
  }
  return oids;
}

// Whether a check, an index or a generated column of `table` calls the function `oid`.
bool has_row_expression_call(const RelationDescriptor& table, uint32_t oid) {
  return std::ranges::any_of(table.check_constraints,
                             [&](const CheckConstraint& check) {
                               return mentions_object(check.expression, oid);
                             }) ||
         std::ranges::any_of(
             table.indexes,
             [&](const IndexDescriptor& index) { return index_mentions_object(index, oid); }) ||
         std::ranges::any_of(table.columns, [&](const ColumnDescriptor& column) {
           return column.is_generated && mentions_object(column.default_expression, oid);
         });
}

// Replaces the copy of the function `oid` in a table, or in the result of make_domain_table, after
// a change of `changed_function`.
Task<> replace_copy(SessionContext& session, uint32_t oid, DescriptorPtr changed_function,
                    RelationDescriptor& owner) {
  DescriptorPtr function = changed_function;
  if (oid != function->oid) {
    function = co_await session.catalog.lock_entry(session.catalog.make_oid_key(oid),
                                                   EntryLock::kReference);
  }
  RelationDescriptor copy = *function;
  if (has_row_expression_call(owner, oid)) {
    const RelationDescriptor old_copy = decode_relation_descriptor(get_function_copy(owner, oid));
    std::vector<std::string> schemas =
        old_copy.get_routine().links.value_or(RoutineLinks()).search_path;
    schemas.push_back(changed_function->schema);
    copy = co_await link_routine(session, function, std::move(schemas));
  }
  get_function_copy(owner, oid) = owner.kind == RelationKind::kType
                                      ? encode_domain_function(std::move(copy))
                                      : encode_relation_descriptor(copy);
}

SqlError make_body_rename_error(std::string_view object, const RelationDescriptor& routine) {
  return {SqlState::kFeatureNotSupported,
          "changing a name of {} is not supported, because the unquoted body of {} uses it", object,
          describe_entry(routine)};
}

}  // namespace

Task<> update_function_users(SessionContext& session, DescriptorPtr function,
                             bool is_schema_renamed) {
  const auto is_user = [&](const RelationDescriptor& entry) {
    return !list_outdated_copies(make_text_owner(entry), function->oid).empty();
  };
  for (DescriptorPtr user : co_await lock_dependents(session, *function, is_user)) {
    // The update of a domain changes its tables.
    if (session.catalog.has_changed_entry(*user))
      user = co_await session.catalog.find_object(user->oid);
    RelationDescriptor changed = make_text_owner(*user);
    const std::vector<uint32_t> oids = list_outdated_copies(changed, function->oid);
    if (std::ranges::count(oids, function->oid) > 0) {
      if (!is_schema_renamed) reject_new_overload(changed, *function);
      preserve_call_names(changed, *function);
      const auto has_call = [&](const std::string* text) {
        return mentions_object(*text, function->oid);
      };
      if (user->kind != RelationKind::kRoutine &&
          std::ranges::any_of(list_query_texts(changed), has_call))
        hide_added_fields(changed, *function);
    }
    if (user->kind != RelationKind::kTable && user->kind != RelationKind::kType) {
      add_function_reference(*function, changed);
      if (changed != *user) co_await session.catalog.replace_entry(*user, std::move(changed));
      continue;
    }
    for (const uint32_t oid : oids) co_await replace_copy(session, oid, function, changed);
    // A check or an index needs a body that runs without a session.
    co_await run_unauthorized_binding(session, [&](BindingContext context) {
      // The statement's functions would replace the domain's copies.
      if (user->kind == RelationKind::kType) context.tables = {};
      validate_stored_expressions(context, changed);
    });
    if (user->kind == RelationKind::kTable) {
      DescriptorPtr table = co_await store_table_version(session, user, std::move(changed));
      co_await rebuild_changed_indexes(session, user, std::move(table));
      continue;
    }
    DomainDefinition domain = get_domain_definition(user->get_defined_type());
    const auto old_functions = domain.functions;
    for (auto& [oid, encoded_routine] : domain.functions)
      encoded_routine = get_function_copy(changed, oid);
    if (domain.functions != old_functions)
      co_await replace_type(session, user, *user, intern_domain_type(std::move(domain)));
  }
}

Task<> validate_query_users(SessionContext& session, DescriptorPtr entry,
                            std::span<const std::string> changed_names) {
  std::vector<DescriptorPtr> users = co_await session.catalog.list_dependents(*entry);
  users.push_back(co_await session.catalog.find_object(entry->oid));
  for (const DescriptorPtr& user : users) {
    // A view or a body that uses a changed column of a table has been refused.
    if (entry->kind != RelationKind::kRoutine && user->policies.empty()) continue;
    try {
      co_await validate_queries(session, user, changed_names);
    } catch (const SqlError& error) {
      if (!is_compilation_error(error) && error.sqlstate != SqlState::kStalePlan) throw;
      throw SqlError(SqlState::kFeatureNotSupported,
                     "cannot change the columns of a type because {} uses them",
                     describe_entry(*user))
          .with_detail(fmt::format("It would be invalid: {}.", error.message));
    }
  }
}

Task<> reject_rename_in_bodies(SessionContext& session, const RelationDescriptor& entry,
                               bool is_column) {
  const auto is_renamed = [&](uint32_t oid) {
    return is_column ? entry.contains_table(oid) : oid == entry.oid;
  };
  for (const DescriptorPtr& dependent : co_await find_dependents(session, entry)) {
    const RoutineDefinition& routine = dependent->get_routine();
    if (std::ranges::any_of(routine.sources, is_renamed, &ViewSource::oid) ||
        std::ranges::any_of(routine.body_oids, is_renamed))
      throw make_body_rename_error(describe_entry(entry), *dependent);
  }
}

Task<> reject_key_rename_in_bodies(SessionContext& session, const RelationDescriptor& table,
                                   std::string name) {
  for (const DescriptorPtr& dependent : co_await find_dependents(session, table)) {
    const RoutineDefinition& routine = dependent->get_routine();
    if (!routine.key_oids.empty() &&
        routine.body.find(" ON CONSTRAINT " + format_name(name)) != std::string::npos)
      throw make_body_rename_error("constraint " + name, *dependent);
  }
}

}  // namespace tessera
