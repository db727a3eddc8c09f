#include "coordinator/commands/ddl/dependencies.h"

#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/introspection/system_catalogs/oid_aliases.h"
#include "coordinator/introspection/system_catalogs/system_table.h"
#include "sql/plan/stored_text.h"
#include "types/oid_alias.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>

namespace tessera {
namespace {

// Returns the relation that the literal `text` of `entry` means, and locks the entry that has its
// dependents. Returns nothing for a number or a system catalog, whose meaning cannot change.
Task<std::optional<ObjectReference>> resolve_relation_literal(SessionContext& session,
                                                              RelationDescriptor& entry,
                                                              std::string text) {
  if (text == "-" || (!text.empty() && std::ranges::all_of(text, absl::ascii_isdigit)))
    co_return std::nullopt;
  const ast::TableName name = parse_table_name(text);
  if (is_system_table(name)) co_return std::nullopt;
  SessionCatalog& catalog = session.catalog;
  if (!name.schema.empty())
    co_await session.access.require_schema_privilege(name.schema, kUsagePrivilege);
  while (const DescriptorPtr found =
             co_await catalog.find_relation(name, SessionCatalog::Source::kCatalog)) {
    const ObjectReference reference = make_relation_reference(*found);
    co_await catalog.lock_entry(catalog.make_key(reference.entry));
    // The holder of the lock can have dropped or renamed it.
    const DescriptorPtr current =
        co_await catalog.find_relation(name, SessionCatalog::Source::kCatalog);
    if (current && current->oid == found->oid && current->index_table == found->index_table)
      co_return reference;
  }
  if (entry.kind == RelationKind::kTable && name.name == entry.name &&
      (name.schema.empty() || name.schema == entry.schema)) {
    if (entry.oid == 0) entry.oid = co_await catalog.allocate_oid();
    co_return ObjectReference{entry.oid, entry.get_qualified_name()};
  }
  co_await catalog.check_schema(name);
  throw make_undefined_table_error(name);
}

uint32_t resolve_alias_name(const CatalogReader& reader, TypeId type, const std::string& text) {
  return get_alias_oid(resolve_oid_alias(reader, type, parse_text_value(text, type, {})));
}

// Returns the replacement for the unresolved regtype constant `text` of `entry`, whose enum it
// locks.
Task<std::string> resolve_type_literal(SessionContext& session, RelationDescriptor& entry,
                                       std::string text) {
  const auto reader = co_await session.system_catalog.load_reader();
  const uint32_t oid = resolve_alias_name(*reader, TypeId::kRegtype, text);
  for (const DescriptorPtr& listed : reader->get_objects().get_enum_entries()) {
    const bool is_array = oid == get_type_oid(get_array_type(listed->enum_type));
    if (oid != listed->oid && !is_array) continue;
    const DescriptorPtr type = co_await session.catalog.lock_entry(get_catalog_key(*listed));
    if (!type || type->oid != listed->oid)
      throw SqlError(SqlState::kUndefinedObject, R"(type "{}" does not exist)", text);
    add_enum_reference(type->enum_type, entry);
    co_return format_placeholder({Placeholder::Kind::kRegtype, type->oid, is_array ? "[]" : ""});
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
  if (reference->is_index && placeholder.kind == Placeholder::Kind::kSequence)
    throw SqlError(SqlState::kWrongObjectType, R"("{}" is not a sequence)", placeholder.argument);
  add_relation_reference(*reference, entry);
  co_return format_placeholder({placeholder.kind, reference->oid});
}

}  // namespace

std::set<QualifiedName> list_used_relations(const RelationDescriptor& entry) {
  std::set<QualifiedName> names;
  for (const ViewSource& source : entry.view_sources) names.insert(source.relation);
  for (const ObjectReference& reference : entry.references) {
    if (reference.enum_type == TypeId::kNone) names.insert(reference.entry);
  }
  return names;
}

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

Task<> add_dependencies(SessionContext& session, const RelationDescriptor& entry) {
  for (const QualifiedName& name : list_used_relations(entry)) {
    const DescriptorPtr relation =
        co_await session.catalog.lock_entry(session.catalog.make_key(name));
    if (!relation) throw make_undefined_table_error(make_table_name(name));
    if (std::ranges::count(relation->dependents, entry.get_qualified_name()) > 0) continue;
    RelationDescriptor changed = *relation;
    changed.dependents.push_back(entry.get_qualified_name());
    co_await session.catalog.replace_entry(*relation, std::move(changed));
  }
}

Task<> remove_dependencies(SessionContext& session, const RelationDescriptor& entry) {
  for (const QualifiedName& name : list_used_relations(entry)) {
    const DescriptorPtr relation =
        co_await session.catalog.lock_entry(session.catalog.make_key(name));
    if (!relation) continue;
    RelationDescriptor changed = *relation;
    if (std::erase(changed.dependents, entry.get_qualified_name()) > 0)
      co_await session.catalog.replace_entry(*relation, std::move(changed));
  }
}

void move_references(RelationDescriptor& entry, const QualifiedName& old_name,
                     const QualifiedName& new_name) {
  for (ViewSource& source : entry.view_sources) {
    if (source.relation == old_name) source.relation = new_name;
  }
  for (ObjectReference& reference : entry.references) {
    if (reference.entry == old_name) reference.entry = new_name;
  }
}

Task<std::vector<DescriptorPtr>> find_dependents(SessionContext& session,
                                                 const RelationDescriptor& relation) {
  std::vector<DescriptorPtr> entries;
  for (const QualifiedName& name : relation.dependents) {
    DescriptorPtr entry = co_await session.catalog.find_entry(session.catalog.make_key(name),
                                                              SessionCatalog::Source::kCatalog);
    if (entry && list_used_relations(*entry).contains(relation.get_qualified_name()))
      entries.push_back(std::move(entry));
  }
  co_return entries;
}

Task<std::vector<DescriptorPtr>> lock_dependents(SessionContext& session,
                                                 const RelationDescriptor& relation) {
  std::vector<DescriptorPtr> entries = co_await find_dependents(session, relation);
  for (DescriptorPtr& entry : entries)
    entry = co_await session.catalog.lock_entry(get_catalog_key(*entry));
  std::erase(entries, nullptr);
  co_return entries;
}

Task<std::vector<DescriptorPtr>> find_dependent_views(SessionContext& session,
                                                      const RelationDescriptor& relation,
                                                      std::optional<uint32_t> column_index) {
  std::vector<DescriptorPtr> views = co_await find_dependents(session, relation);
  std::erase_if(views, [&](const DescriptorPtr& view) {
    if (!column_index) return view->kind != RelationKind::kView;
    const auto source =
        std::ranges::find(view->view_sources, relation.get_qualified_name(), &ViewSource::relation);
    return source == view->view_sources.end() ||
           std::ranges::count(source->used_columns, *column_index) == 0;
  });
  co_return views;
}

Task<std::vector<DescriptorPtr>> lock_schema_contents(SessionContext& session,
                                                      const RelationDescriptor& schema) {
  const auto is_content = [&](const RelationDescriptor& entry) {
    return entry.schema == schema.name && entry.kind != RelationKind::kIndex &&
           (!entry.sequence || entry.sequence->owner_table.empty());
  };
  co_return co_await session.catalog.lock_entries(schema.database_oid, is_content);
}

Task<> drop_dependent_defaults(SessionContext& session, const RelationDescriptor& relation,
                               std::optional<uint32_t> index_oid, std::string object,
                               DropCascade& cascade) {
  const std::vector<DescriptorPtr> dependents = co_await find_dependents(session, relation);
  for (const DescriptorPtr& dependent : dependents) {
    if (dependent->kind == RelationKind::kView) continue;
    const DescriptorPtr table = co_await session.catalog.lock_entry(get_catalog_key(*dependent));
    if (!table) continue;
    RelationDescriptor changed = *table;
    for (ColumnDescriptor& column : changed.columns) {
      const auto is_dropped = [&](const ObjectReference& reference) {
        return (index_oid ? reference.oid == *index_oid
                          : reference.entry == relation.get_qualified_name()) &&
               mentions_object(column.default_expression, reference.oid);
      };
      if (std::ranges::none_of(table->references, is_dropped)) continue;
      const std::string description =
          fmt::format("column {} of {}", column.name, describe_entry(*table));
      if (column.identity != ColumnIdentity::kNone) {
        throw SqlError(SqlState::kDependentObjectsStillExist,
                       "cannot drop {} because {} requires it", object, description);
      }
      cascade.add_dependent("default value for " + description, object);
      column.default_expression.clear();
    }
    if (changed != *table) co_await store_table_version(session, table, std::move(changed));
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
