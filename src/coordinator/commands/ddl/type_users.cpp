#include "coordinator/commands/ddl/type_users.h"

#include "catalog/entry_types.h"
#include "coordinator/commands/ddl/function_users.h"
#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/execution/statement_compiler.h"
#include "coordinator/schema/locks/definition_locks.h"
#include "coordinator/state/session_computation.h"
#include "sql/binder/domains.h"
#include "sql/binder/table_definition.h"
#include "types/type_dependencies.h"

namespace tessera {
namespace {

// In ascending order of the effect on users.
enum class AttributeChange : uint8_t { kNone, kRename, kAdditionOrRemoval, kType };

bool is_same_attribute_type(DataType left, DataType right) {
  return left.typmod == right.typmod && left.collation == right.collation &&
         get_type_oid(left.get_declared_type()) == get_type_oid(right.get_declared_type());
}

// Returns the former names of the attributes that were renamed, retyped or dropped.
std::vector<std::string> list_changed_attributes(TypeId old_type, TypeId new_type) {
  std::vector<std::string> names;
  const RecordField* attribute = get_composite_definition(new_type).attributes.data();
  for (const auto& [name, type] : get_composite_definition(old_type).attributes) {
    if (name != attribute->name || !is_same_attribute_type(type, attribute->type))
      names.push_back(name);
    ++attribute;
  }
  return names;
}

AttributeChange compare_attributes(TypeId old_type, TypeId new_type) {
  const std::vector<RecordField>& old_attributes = get_composite_definition(old_type).attributes;
  const std::vector<RecordField>& attributes = get_composite_definition(new_type).attributes;
  AttributeChange change = old_attributes.size() == attributes.size()
                               ? AttributeChange::kNone
                               : AttributeChange::kAdditionOrRemoval;
  for (size_t index = 0; index < old_attributes.size(); ++index) {
    const auto& [old_name, old_field_type] = old_attributes[index];
    const auto& [name, field_type] = attributes[index];
    if (name.empty() != old_name.empty()) {
      change = AttributeChange::kAdditionOrRemoval;
    } else if (!is_same_attribute_type(field_type, old_field_type)) {
      return AttributeChange::kType;
    } else if (name != old_name) {
      change = std::max(change, AttributeChange::kRename);
    }
  }
  return change;
}

// Locks and returns the direct and indirect users of the type of `entry`. A direct one is first.
Task<std::vector<DescriptorPtr>> lock_type_users(SessionContext& session, DescriptorPtr entry) {
  std::set<uint32_t> oids{entry->oid};
  std::vector<DescriptorPtr> entries{std::move(entry)};
  for (size_t index = 0; index < entries.size(); ++index) {  // NOLINT(modernize-loop-convert)
    const DescriptorPtr used = entries[index];
    const auto is_user = [&](const RelationDescriptor& user) {
      if (index == 0) return uses_entry_type(user, *used);
      // The row types of its partitions contain the same types.
      return std::ranges::any_of(list_used_types(user), [&](TypeId type) {
        return used->contains_table(get_type_entry_oid(type));
      });
    };
    const std::vector<DescriptorPtr> users = co_await lock_dependents(session, *used, is_user);
    for (const DescriptorPtr& user : users) {
      if (oids.insert(user->oid).second) entries.push_back(user);
    }
  }
  entries.erase(entries.begin());
  co_return entries;
}

void reject_recursive_type(const RelationDescriptor& entry) {
  const uint32_t oid = make_type_identity(entry).oid;
  for (const ColumnDescriptor& column : entry.columns) {
    if (!contains_type(column.type.get_declared_type(), oid)) continue;
    throw SqlError(SqlState::kInvalidTableDefinition,
                   "composite type {} cannot be made a member of itself", entry.name);
  }
  for (const TypeId type : list_used_types(entry)) {
    if (!depends_on_type(type, oid)) continue;
    throw SqlError(SqlState::kFeatureNotSupported,
                   "an expression of {} that depends on its own type is not supported",
                   describe_entry(entry));
  }
}

// Gives each user the new version of a type.
class TypeUserUpdate {
 public:
  TypeUserUpdate(SessionContext& session, TypeId type, const RelationDescriptor& direct_user)
      : session_(session), type_(type) {
    if (!is_composite_type(type)) return;
    const std::vector<TypeId> old_types = list_used_types(direct_user);
    const TypeId old_type = *std::ranges::find(old_types, get_type_oid(type), get_type_oid);
    change_ = compare_attributes(old_type, type);
    changed_names_ = list_changed_attributes(old_type, type);
  }

  [[nodiscard]] const std::vector<std::string>& get_changed_names() const { return changed_names_; }
  [[nodiscard]] bool changes_attributes() const { return change_ != AttributeChange::kNone; }

  Task<DescriptorPtr> update_user(DescriptorPtr user) {
    // As in PostgreSQL, a change of an enum does not wait for readers. It rewrites no row.
    if (user->kind == RelationKind::kTable && !is_enum_type(type_))
      user = co_await exclude_table_readers(session_, user);
    RelationDescriptor changed = *user;
    replace_used_type(type_, changed);
    if (change_ != AttributeChange::kNone) co_await validate_expressions(changed);
    if (user->kind != RelationKind::kTable)
      co_return co_await session_.catalog.replace_entry(*user, std::move(changed));
    bool needs_rewrite = false;
    for (uint32_t index = 0; index < user->columns.size(); ++index) {
      if (change_ == AttributeChange::kNone ||
          !contains_type(user->columns[index].type.id, get_type_oid(type_)))
        continue;
      if (change_ == AttributeChange::kType) throw make_error(*user);
      const std::vector<DescriptorPtr> views = co_await lock_column_views(session_, *user, index);
      if (!views.empty()) throw make_error(*views.front());
      // Values are compared and hashed without their type, so all must have the same fields.
      needs_rewrite = change_ == AttributeChange::kAdditionOrRemoval;
    }
    if (!needs_rewrite) co_return co_await store_table_version(session_, user, std::move(changed));
    session_.deferred_events.reject_pending_events(*user, "ALTER TYPE");
    user = co_await rewrite_table(session_, user, std::move(changed), "rewriting");
    co_await session_.deferred_events.verify_table_keys(user);
    co_return user;
  }

 private:
  [[nodiscard]] SqlError make_error(const RelationDescriptor& user) const {
    return {SqlState::kFeatureNotSupported,
            R"(cannot alter the attributes of type "{}" because {} uses it)",
            get_type_identity(type_).name, describe_entry(user)};
  }

  // Stored text has the names of fields, and literals with a fixed number of them.
  Task<> validate_expressions(const RelationDescriptor& user) {
    if (!user.get_view().query.empty()) throw make_error(user);
    const TypeId domain = user.get_defined_type();
    const RelationDescriptor table =
        is_domain_type(domain) ? make_domain_table(get_domain_definition(domain)) : user;
    co_await run_unauthorized_binding(session_, [&](const BindingContext& context) {
      try {
        validate_stored_expressions(context, table);
      } catch (const SqlError& error) {
        if (!is_compilation_error(error)) throw;
        throw make_error(user).with_detail(
            fmt::format("One of its expressions would be invalid: {}.", error.message));
      }
    });
  }

  SessionContext& session_;
  TypeId type_;
  AttributeChange change_ = AttributeChange::kNone;
  std::vector<std::string> changed_names_;
};

// `entry` has been stored. Returns the tables among its users.
Task<std::vector<DescriptorPtr>> update_type_users(SessionContext& session, DescriptorPtr entry) {
  reject_recursive_type(*entry);
  std::vector<DescriptorPtr> users = co_await lock_type_users(session, entry);
  std::vector<DescriptorPtr> tables;
  if (users.empty()) co_return tables;
  TypeUserUpdate update(session, find_entry_type(*entry), *users.front());
  // The update of a routine changes the tables that call it.
  std::ranges::partition(users,
                         [](const auto& user) { return user->kind == RelationKind::kRoutine; });
  for (DescriptorPtr user : users) {
    if (session.catalog.has_changed_entry(*user))
      user = co_await session.catalog.find_object(user->oid);
    DescriptorPtr updated = co_await update.update_user(user);
    if (user->kind == RelationKind::kRoutine) co_await update_function_users(session, updated);
    if (user->kind == RelationKind::kTable) tables.push_back(std::move(updated));
  }
  for (const DescriptorPtr& user : users) {
    if (update.changes_attributes())
      co_await validate_query_users(session, user, update.get_changed_names());
  }
  co_return tables;
}

template <typename Definition>
Definition copy_with_name(Definition definition, const RelationDescriptor& entry) {
  definition.schema = entry.schema;
  definition.name = entry.name;
  return definition;
}

}  // namespace

Task<RelationDescriptor> prepare_type_entry(SessionContext& session, const ast::TableName& name) {
  RelationDescriptor entry = co_await session.catalog.prepare_entry(name, RelationKind::kType);
  if (co_await session.catalog.find_entry(get_name_key(entry), SessionCatalog::Source::kCatalog))
    throw make_duplicate_entry_error(entry);
  entry.oid = co_await session.catalog.allocate_oid();
  co_return entry;
}

Task<std::vector<DescriptorPtr>> replace_type(SessionContext& session, DescriptorPtr entry,
                                              RelationDescriptor changed, TypeId type) {
  changed.definition = TypeEntry{type};
  entry = co_await session.catalog.replace_entry(*entry, std::move(changed));
  // The links of a function have copies of the types in its body.
  co_await update_function_users(session, entry);
  co_return co_await update_type_users(session, std::move(entry));
}

Task<> follow_type_rename(SessionContext& session, DescriptorPtr entry) {
  if (entry->kind == RelationKind::kTable || entry->kind == RelationKind::kView)
    co_await follow_row_type_change(session, entry);
  if (entry->kind != RelationKind::kType) co_return;
  TypeId type = entry->get_defined_type();
  if (is_enum_type(type)) {
    type = intern_enum_type(copy_with_name(get_enum_definition(type), *entry));
  } else if (is_domain_type(type)) {
    type = intern_domain_type(copy_with_name(get_domain_definition(type), *entry));
  } else {
    type = intern_row_type(*entry);
  }
  co_await replace_type(session, entry, *entry, type);
}

Task<> follow_row_type_change(SessionContext& session, DescriptorPtr table) {
  co_await update_type_users(session, table);
  if (!table->is_partitioned()) co_return;
  std::set<uint32_t> partition_oids;
  for (const DescriptorPtr& user : co_await find_dependents(session, *table)) {
    for (const TypeId type : list_used_types(*user)) {
      const uint32_t oid = get_type_entry_oid(type);
      if (oid != table->oid && table->contains_table(oid)) partition_oids.insert(oid);
    }
  }
  for (const uint32_t oid : partition_oids) {
    DescriptorPtr partition =
        co_await session.catalog.lock_entry(session.catalog.make_oid_key(oid));
    co_await update_type_users(session, std::move(partition));
  }
}

}  // namespace tessera
