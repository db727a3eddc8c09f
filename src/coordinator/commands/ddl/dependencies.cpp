#include "coordinator/commands/ddl/dependencies.h"

#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/commands/ddl/trigger_ddl.h"
#include "coordinator/introspection/system_catalogs/oid_aliases.h"
#include "coordinator/introspection/system_catalogs/system_table.h"
#include "sql/plan/stored_text.h"
#include "types/oid_alias.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include "catalog/object_dependencies.h"
#include "coordinator/commands/ddl/policy_ddl.h"
#include "coordinator/schema/access_control/query_authorization.h"

namespace tessera {
namespace {

// Keeps `relation`, or the table of an index, from being dropped. Returns its current version.
Task<DescriptorPtr> retain_relation(SessionCatalog& catalog, DescriptorPtr relation) {
  co_await catalog.lock_entry(catalog.make_oid_key(make_relation_reference(*relation).relation_oid),
                              EntryLock::kReference);
  co_return co_await catalog.find_object(relation->oid, SessionCatalog::Source::kCatalog);
}

// Retains and returns the relation that the literal `text` of `entry` means. Returns nothing for a
// system catalog, or for a number that is not the OID of a relation.
Task<std::optional<ObjectReference>> resolve_relation_literal(SessionContext& session,
                                                              RelationDescriptor& entry,
                                                              std::string text) {
  SessionCatalog& catalog = session.catalog;
  if (text == "-") co_return std::nullopt;
  if (uint32_t oid = 0;
      std::ranges::all_of(text, absl::ascii_isdigit) && absl::SimpleAtoi(text, &oid)) {
    DescriptorPtr found = co_await catalog.find_object(oid, SessionCatalog::Source::kCatalog);
    if (!found || found->kind > RelationKind::kIndex) co_return std::nullopt;
    found = co_await retain_relation(catalog, found);
    co_return found ? std::optional(make_relation_reference(*found)) : std::nullopt;
  }
  const ast::TableName name = co_await parse_authorized_name(session, text);
  if (is_system_table(name)) co_return std::nullopt;
  const auto lock = [&](DescriptorPtr relation) {
    return retain_relation(catalog, std::move(relation));
  };
  if (const DescriptorPtr found = co_await catalog.resolve_and_lock(name, lock))
    co_return make_relation_reference(*found);
  if (entry.kind == RelationKind::kTable && name.name == entry.name &&
      (name.schema.empty() || name.schema == entry.schema)) {
    if (entry.oid == 0) entry.oid = co_await catalog.allocate_oid();
    co_return ObjectReference{entry.oid, entry.oid};
  }
  co_await catalog.check_schema(name);
  throw make_undefined_table_error(name);
}

uint32_t resolve_alias_name(const CatalogReader& reader, TypeId type, const std::string& text) {
  return get_alias_oid(resolve_oid_alias(reader, type, parse_text_value(text, type, {})));
}

// Returns the replacement for the unresolved regtype constant `text` of `entry`, whose named type
// it locks.
Task<std::string> resolve_type_literal(SessionContext& session, RelationDescriptor& entry,
                                       std::string text) {
  const auto reader = co_await session.system_catalog.load_reader();
  const uint32_t oid = resolve_alias_name(*reader, TypeId::kRegtype, text);
  for (const DescriptorPtr& listed : reader->get_objects().get_entries()) {
    const TypeIdentity identity = make_type_identity(*listed);
    const bool is_array = oid == identity.array_oid;
    if (oid != identity.oid && !is_array) continue;
    const DescriptorPtr type = co_await session.catalog.lock_entry(get_oid_key(*listed));
    if (!type) throw SqlError(SqlState::kUndefinedObject, R"(type "{}" does not exist)", text);
    add_named_type_reference(find_entry_type(*type), entry);
    co_return format_placeholder({Placeholder::Kind::kRegtype, identity.oid, is_array ? "[]" : ""});
  }
  co_return expand_stored_text(entry, format_placeholder({Placeholder::Kind::kRegtype, 0, text}));
}

// Returns the replacement for an unresolved `placeholder` of `entry`.
Task<std::string> resolve_placeholder(SessionContext& session, RelationDescriptor& entry,
                                      Placeholder placeholder) {
  if (placeholder.kind == Placeholder::Kind::kRegtype)
    co_return co_await resolve_type_literal(session, entry, placeholder.argument);
  if (!placeholder.is_relation()) {
    const TypeId type =
        placeholder.kind == Placeholder::Kind::kRegrole ? TypeId::kRegrole : TypeId::kRegnamespace;
    const auto reader = co_await session.system_catalog.load_reader();
    const uint32_t oid = resolve_alias_name(*reader, type, placeholder.argument);
    co_return oid == 0 ? expand_stored_text(entry, format_placeholder(placeholder))
                       : format_placeholder({placeholder.kind, oid});
  }
  const std::optional<ObjectReference> reference =
      co_await resolve_relation_literal(session, entry, placeholder.argument);
  if (!reference) co_return expand_stored_text(entry, format_placeholder(placeholder));
  if (reference->oid != reference->relation_oid && placeholder.kind == Placeholder::Kind::kSequence)
    throw SqlError(SqlState::kWrongObjectType, R"("{}" is not a sequence)", placeholder.argument);
  add_relation_reference(*reference, entry);
  co_return format_placeholder({placeholder.kind, reference->oid});
}

bool depends_on_entry(const RelationDescriptor& dependent, const RelationDescriptor& entry) {
  return std::ranges::any_of(list_dependencies(dependent),
                             [&](uint32_t oid) { return entry.contains_table(oid); });
}

}  // namespace

Task<> resolve_relation_placeholders(SessionContext& session, RelationDescriptor& entry) {
  for (std::string* text : list_stored_texts(entry)) {
    std::vector<std::string> replacements;
    for (const Placeholder& placeholder : list_placeholders(*text)) {
      replacements.push_back(format_placeholder(placeholder));
      if (placeholder.has_oid() && placeholder.id == 0)
        replacements.back() = co_await resolve_placeholder(session, entry, placeholder);
    }
    auto replacement = replacements.begin();
    *text = replace_placeholders(
        *text, [&](const Placeholder& /*placeholder*/) { return *replacement++; });
  }
}

Task<bool> lock_query_objects(SessionContext& session, std::span<const ast::TableName> names) {
  bool has_temporary_source = false;
  for (const ast::TableName& name : names) {
    if (name.is_type || name.is_function) continue;
    if (!co_await session.catalog.find_relation(name, SessionCatalog::Source::kCatalog)) continue;
    const DescriptorPtr source =
        co_await session.catalog.lock_relation(name, EntryLock::kReference);
    if (!source) continue;
    has_temporary_source |= source->persistence == RelationPersistence::kTemporary;
    // ALTER TYPE could otherwise replace the types of its columns before the query is stored.
    for (const TypeId type : list_used_types(*source)) {
      co_await session.catalog.lock_entry(session.catalog.make_oid_key(get_type_entry_oid(type)),
                                          EntryLock::kReference);
    }
  }
  co_await session.catalog.lock_definition_types(names);
  co_return has_temporary_source;
}

Task<std::vector<DescriptorPtr>> find_dependents(SessionContext& session,
                                                 const RelationDescriptor& entry) {
  co_await session.catalog.lock_entry(get_oid_key(entry), EntryLock::kExclusive);
  if (!entry.is_partitioned()) co_return co_await session.catalog.list_dependents(entry);
  // One scan is faster than a lookup for each of many partitions.
  std::vector<DescriptorPtr> entries = co_await session.catalog.list_entries();
  std::erase_if(entries, [&](const DescriptorPtr& other) {
    return other->oid == entry.oid || !depends_on_entry(*other, entry);
  });
  co_return entries;
}

Task<std::vector<DescriptorPtr>> load_query_entries(SessionContext& session, DescriptorPtr entry) {
  constexpr auto kSource = SessionCatalog::Source::kCatalog;
  std::vector<DescriptorPtr> entries{entry};
  for (const uint32_t oid : list_dependencies(*entry)) {
    if (const DescriptorPtr used = co_await session.catalog.find_object(oid, kSource))
      entries.push_back(make_queryable(used));
  }
  co_await session.catalog.add_view_sources(entries, kSource);
  co_return entries;
}

Task<std::vector<DescriptorPtr>> lock_dependents(
    SessionContext& session, const RelationDescriptor& entry,
    absl::FunctionRef<bool(const RelationDescriptor&)> predicate) {
  const std::vector<DescriptorPtr> dependents = co_await find_dependents(session, entry);
  std::vector<DescriptorPtr> locked_entries;
  for (const DescriptorPtr& dependent : dependents) {
    if (!predicate(*dependent)) continue;
    // The lock's previous holder can have dropped or replaced the dependent.
    DescriptorPtr locked = co_await session.catalog.lock_entry(get_oid_key(*dependent));
    if (locked && depends_on_entry(*locked, entry) && predicate(*locked))
      locked_entries.push_back(std::move(locked));
  }
  co_return locked_entries;
}

bool uses_table_column(std::span<const ViewSource> sources, const RelationDescriptor& table,
                       uint32_t column_index) {
  return std::ranges::any_of(sources, [&](const ViewSource& source) {
    return table.contains_table(source.oid) &&
           std::ranges::count(source.used_columns, column_index) > 0;
  });
}

Task<std::vector<DescriptorPtr>> lock_column_views(SessionContext& session,
                                                   const RelationDescriptor& table,
                                                   uint32_t column_index) {
  const auto uses_column = [&](const RelationDescriptor& view) {
    return uses_table_column(view.get_sources(), table, column_index);
  };
  co_return co_await lock_dependents(session, table, uses_column);
}

Task<std::vector<DescriptorPtr>> lock_schema_contents(SessionContext& session,
                                                      const RelationDescriptor& schema) {
  const auto is_content = [&](const RelationDescriptor& entry) {
    return entry.schema == schema.name && entry.kind != RelationKind::kIndex &&
           get_owner_table_oid(entry) == 0;
  };
  co_return co_await session.catalog.lock_entries(schema.database_oid, is_content);
}

Task<> drop_dependent_defaults(SessionContext& session, const RelationDescriptor& relation,
                               std::optional<uint32_t> index_oid, std::string object,
                               DropCascade& cascade) {
  const auto has_expressions = [](const RelationDescriptor& entry) {
    return entry.kind == RelationKind::kTable || !entry.triggers.empty();
  };
  const std::vector<DescriptorPtr> tables =
      co_await lock_dependents(session, relation, has_expressions);
  for (const DescriptorPtr& table : tables) {
    RelationDescriptor changed = *table;
    const auto mentions_dropped_object = [&](const std::string& text) {
      return std::ranges::any_of(table->references, [&](const ObjectReference& reference) {
        return (index_oid ? reference.oid == *index_oid : reference.relation_oid == relation.oid) &&
               mentions_object(text, reference.oid);
      });
    };
    drop_dependent_triggers(
        changed, [&](const auto& trigger) { return mentions_dropped_object(trigger.condition); },
        object, cascade);
    std::erase_if(changed.check_constraints, [&](const CheckConstraint& check) {
      if (!mentions_dropped_object(check.expression)) return false;
      cascade.add_dependent(fmt::format("constraint {} on {}", check.name, describe_entry(*table)),
                            object);
      return true;
    });
    for (ColumnDescriptor& column : changed.columns) {
      if (!mentions_dropped_object(column.default_expression)) continue;
      const std::string description =
          fmt::format("column {} of {}", column.name, describe_entry(*table));
      if (column.identity != ColumnIdentity::kNone) {
        throw SqlError(SqlState::kDependentObjectsStillExist,
                       "cannot drop {} because {} requires it", object, description);
      }
      cascade.add_dependent("default value for " + description, object);
      column.default_expression.clear();
    }
    for (auto& [key, text] : changed.partition_defaults) {
      if (!mentions_object(text, index_oid.value_or(relation.oid))) continue;
      cascade.add_dependent("a default value in a partition of " + describe_entry(*table), object);
      text.clear();
    }
    drop_dependent_policies(changed, index_oid.value_or(relation.oid), object, cascade);
    if (changed != *table) co_await store_entry(session, table, std::move(changed));
  }
}

void DropCascade::add_dependent(std::string dependent, std::string_view object) {
  if (!is_cascading_) {
    throw SqlError(SqlState::kDependentObjectsStillExist,
                   "cannot drop {} because other objects depend on it", object)
        .with_detail(fmt::format("{} depends on {}", dependent, object))
        .with_hint("Use DROP ... CASCADE to drop the dependent objects too.");
  }
  dependents_.push_back("drop cascades to " + std::move(dependent));
}

void DropCascade::send_notice(SessionContext& session) const {
  constexpr size_t kMaxListedCount = 100;
  if (dependents_.empty()) return;
  SqlError notice(SqlState::kSuccessfulCompletion, "{}", dependents_.front());
  if (dependents_.size() > 1) {
    notice.message = fmt::format("drop cascades to {} other objects", dependents_.size());
    notice.detail = absl::StrJoin(
        std::span(dependents_).first(std::min(dependents_.size(), kMaxListedCount)), "\n");
  }
  session.send_notice(NoticeSeverity::kNotice, notice);
}

}  // namespace tessera
