#include "coordinator/migration/legacy_text.h"

#include <spdlog/spdlog.h>

#include "catalog/routines.h"
#include "coordinator/migration/legacy_queries.h"
#include "coordinator/schema/catalog/stored_sql.h"
#include "sql/binder/body_binder.h"
#include "sql/binder/stored_expressions.h"
#include "sql/binder/table_definition.h"
#include "sql/binder/view_binder.h"
#include "sql/functions/quoting.h"
#include "sql/parser/parser.h"
#include "sql/plan/stored_text.h"
#include "types/defined_types.h"

namespace tessera {
namespace {

// Release 0.1 had no built-in citext, so that name means one of the enums among `entries`.
FormatHooks make_enum_hooks(std::span<const DescriptorPtr> entries) {
  FormatHooks hooks;
  hooks.replace_type = [entries](const ast::TypeName& name) {
    if (name.name != "citext" || !name.schema.empty()) return std::string();
    for (const DescriptorPtr& entry : entries) {
      if (entry->kind == RelationKind::kType && entry->name == name.name)
        return format_qualified_name(entry->get_qualified_name());
    }
    return std::string();
  };
  return hooks;
}

// Release 0.1 resolved an unqualified literal in a view through the search path of each reader.
// Release 0.4 did so in a body. It now means the relation in the first of `schemas` that has one,
// or else the only one of that name. Returns null if there is none.
const RelationDescriptor* find_named_relation(std::span<const DescriptorPtr> entries,
                                              std::span<const std::string> schemas,
                                              std::string_view literal) {
  const std::vector<std::string> parts =
      split_identifiers(literal, '.').value_or(std::vector<std::string>());
  if (parts.empty() || parts.size() > 2) return nullptr;
  std::map<std::string, const RelationDescriptor*> matches;
  for (const DescriptorPtr& entry : entries) {
    if (entry->name == parts.back() && entry->kind <= RelationKind::kIndex &&
        entry->persistence != RelationPersistence::kTemporary &&
        (parts.size() == 1 || entry->schema == parts.front())) {
      matches[entry->schema] = entry.get();
    }
  }
  for (const std::string& schema : schemas) {
    if (matches.contains(schema)) return matches[schema];
  }
  return matches.size() == 1 ? matches.begin()->second : nullptr;
}

// A literal that names no relation stays a name, which each query resolves.
void resolve_literals(std::span<const DescriptorPtr> entries, RelationDescriptor& owner,
                      std::vector<std::string> schemas = {}) {
  schemas.insert(schemas.end(), {owner.schema, "public"});
  const auto resolve_placeholder = [&](const Placeholder& placeholder) {
    if (placeholder.id != 0) return format_placeholder(placeholder);
    if (placeholder.kind == Placeholder::Kind::kRegnamespace) {
      const auto parts = split_identifiers(placeholder.argument, '.');
      for (const DescriptorPtr& entry : entries) {
        if (entry->kind == RelationKind::kSchema && parts == std::vector{entry->name})
          return format_placeholder({placeholder.kind, entry->oid});
      }
    }
    if (placeholder.has_oid() && placeholder.id == 0 && !placeholder.is_relation())
      return expand_stored_text(owner, format_placeholder(placeholder));
    if (!placeholder.is_relation()) return format_placeholder(placeholder);
    const RelationDescriptor* relation =
        find_named_relation(entries, schemas, placeholder.argument);
    if (relation == nullptr ||
        (placeholder.kind == Placeholder::Kind::kSequence &&
         relation->kind != RelationKind::kSequence && !relation->get_view().is_sequence))
      return expand_stored_text(owner, format_placeholder(placeholder));
    add_relation_reference(make_relation_reference(*relation), owner);
    return format_placeholder({placeholder.kind, relation->oid});
  };
  for (std::string* text : list_stored_texts(owner))
    *text = replace_placeholders(*text, resolve_placeholder);
}

// An expression that no longer binds keeps its text, so that DDL can still drop it.
void bind_table(BindingContext context, RelationDescriptor& table) {
  const RelationDescriptor old_table = table;
  const std::vector<DescriptorPtr> enums = list_type_entries(old_table);
  context.tables = enums;
  const auto expand_valid_text = [&](const std::string& text) {
    try {
      std::string sql =
          format_expression(parse_stored_expression(old_table, text), make_enum_hooks(enums));
      StatementState state(context);
      bind_row_expression(state, old_table, parse_expression(sql), "stored expression");
      return sql;
    } catch (const SqlError&) {
      return std::string();
    }
  };
  for (uint32_t index = 0; index < table.columns.size(); ++index) {
    const std::string& old_text = old_table.columns[index].default_expression;
    const std::string text = old_text.empty() ? "" : expand_valid_text(old_text);
    try {
      if (!text.empty()) bind_column_default(parse_expression(text), context, index, table);
    } catch (const SqlError&) {
      table.columns[index].default_expression = old_text;
    }
  }
  rebind_conditions(table, old_table, context, expand_valid_text);
}

// A view that no longer binds keeps its text, so that DDL can still replace or drop it.
void bind_view(BindingContext context, std::span<const DescriptorPtr> entries,
               RelationDescriptor& view) {
  const std::vector<ViewSource>& sources = view.get_view().sources;
  std::vector<DescriptorPtr> tables;
  // The enums that the query names without a schema are among its sources.
  std::vector<std::string> search_path;
  for (const DescriptorPtr& entry : entries) {
    const bool is_enum = entry->kind == RelationKind::kType;
    if (std::ranges::count(sources, entry->oid, &ViewSource::oid) == 0) {
      tables.push_back(make_queryable(entry));
      continue;
    }
    tables.insert(tables.begin(), make_queryable(entry));
    if (is_enum) search_path.push_back(entry->schema);
  }
  context.tables = tables;
  context.search_path = search_path;
  RelationDescriptor bound{
      .name = view.name, .kind = RelationKind::kView, .definition = view.definition};
  std::vector<std::string> column_names;
  column_names.reserve(view.columns.size());
  for (const ColumnDescriptor& column : view.columns) column_names.push_back(column.name);
  try {
    const std::string sql =
        format_query(parse_query_text(view.get_view().query), make_enum_hooks(tables));
    bind_view_definition(convert_dumped_view(context, parse_statements(sql).at(0), "0.1"),
                         column_names, context, bound);
  } catch (const SqlError&) {
    std::erase_if(std::get<ViewDefinition>(view.definition).sources,
                  [](const ViewSource& source) { return source.oid == 0; });
    return;
  }
  view.definition = std::move(bound.definition);
  view.references = std::move(bound.references);
}

// Whether a caller with another TimeZone, DateStyle or search_path could have given the unquoted
// body of `routine` another meaning than `context` has given it in `bound`.
bool depends_on_settings(BindingContext context, std::span<const DescriptorPtr> entries,
                         RelationDescriptor routine, const RelationDescriptor& bound) {
  for (const Placeholder& placeholder : list_placeholders(bound.get_routine().body)) {
    const auto used = std::ranges::find(entries, placeholder.id, &RelationDescriptor::oid);
    if (!placeholder.is_relation() || used == entries.end() ||
        routine.get_routine().body.find((*used)->schema + '.' + (*used)->name) != std::string::npos)
      continue;
    if (std::ranges::count(entries, (*used)->name, &RelationDescriptor::name) > 1) return true;
  }
  convert_dumped_body(context, "0.4", routine);
  RelationDescriptor expected = routine;
  bind_routine_body(context, expected);
  FormatContext& format = context.format_context;
  format.time_zone = absl::FixedTimeZone(/*seconds=*/1);
  format.styles.date_order = format.styles.date_order == DateOrder::kDayFirst
                                 ? DateOrder::kMonthFirst
                                 : DateOrder::kDayFirst;
  try {
    bind_routine_body(context, routine);
  } catch (const SqlError&) {
    return false;
  }
  return routine.get_routine().body != expected.get_routine().body;
}

// Binds the entries of one database.
class TextBinder {
 public:
  void add_entry(RelationDescriptor entry, bool is_unbound) {
    if (is_unbound) unbound_indexes_[entry.oid] = entries_.size();
    entries_.push_back(std::make_shared<RelationDescriptor>(std::move(entry)));
  }

  [[nodiscard]] const std::vector<DescriptorPtr>& get_entries() const { return entries_; }

  // Returns false if all entries are bound.
  bool bind_next_entry(const BindingContext& context) {
    if (unbound_indexes_.empty()) return false;
    bind_entry(context, unbound_indexes_.begin()->first);
    return true;
  }

 private:
  // Binds the sources of a view first, because binding the view expands them.
  void bind_entry(const BindingContext& context, uint32_t oid) {
    const auto index = unbound_indexes_.extract(oid);
    if (!index) return;
    RelationDescriptor entry = *entries_[index.mapped()];
    if (entry.kind == RelationKind::kView) {
      for (const ViewSource& source : entry.get_view().sources) bind_entry(context, source.oid);
      bind_view(context, entries_, entry);
    } else {
      bind_table(context, entry);
    }
    resolve_literals(entries_, entry);
    remove_unused_references(entry);
    entries_[index.mapped()] = std::make_shared<RelationDescriptor>(std::move(entry));
  }

  std::vector<DescriptorPtr> entries_;
  // By OID, the index in `entries_`.
  std::map<uint32_t, size_t> unbound_indexes_;
};

}  // namespace

Task<std::vector<DescriptorPtr>> bind_legacy_text(SessionContext& session, LegacyCatalog catalog) {
  std::map<uint32_t, TextBinder> binders_by_database;
  for (size_t index = 0; index < catalog.entries.size(); ++index) {
    TextBinder& binder = binders_by_database[catalog.entries[index].database_oid];
    binder.add_entry(std::move(catalog.entries[index]), catalog.unbound_indexes.contains(index));
  }
  std::vector<DescriptorPtr> entries;
  for (auto& [database_oid, binder] : binders_by_database) {
    while (binder.bind_next_entry(session.create_binding_context({})))
      co_await session.transaction.yield_thread();
    std::ranges::copy(binder.get_entries(), std::back_inserter(entries));
  }
  co_return entries;
}

DescriptorPtr bind_legacy_body(SessionContext& session, std::span<const DescriptorPtr> entries,
                               const RelationDescriptor& routine, const proto::Role& owner) {
  RelationDescriptor bound = routine;
  BindingContext context = session.create_binding_context(entries);
  // A call bound it under the caller's settings and its own. The owner represents the callers.
  SessionSettings settings(session.loop.default_settings, {});
  std::vector<std::string> schemas;
  const auto apply_setting = [&](const std::string& name, const std::string& value) {
    settings.change_setting(name, value, /*is_local=*/false);
    if (name == "search_path") schemas = settings.get_values().search_path;
  };
  try {
    for (const auto& setting : owner.settings()) apply_setting(setting.name(), setting.value());
    for (const std::string& setting : routine.get_routine().settings) {
      const auto [name, value] = split_routine_setting(setting);
      apply_setting(std::string(name), std::string(value));
    }
    std::ranges::replace(schemas, std::string("$user"), owner.name());
    context.format_context.time_zone = settings.get_values().time_zone;
    context.format_context.styles = settings.get_values().styles;
    // A function with the name of a built-in one has no schema in the text.
    schemas.insert(schemas.end(), {routine.schema, "public"});
    context.search_path = schemas;
    convert_dumped_body(context, "0.4", bound);
    bind_routine_body(context, bound);
    resolve_literals(entries, bound, schemas);
    if (depends_on_settings(context, entries, routine, bound)) {
      spdlog::warn(
          "the body of {}.{} has a literal that no longer follows the settings of its "
          "caller; verify the result of pg_get_function_sqlbody",
          routine.schema, format_routine_signature(routine));
    }
  } catch (const SqlError& error) {
    spdlog::warn("the body of {}.{} does not bind, and keeps its text: {}", routine.schema,
                 format_routine_signature(routine), error.message);
    return nullptr;
  }
  remove_unused_references(bound);
  // The copies in domains have the old version.
  ++bound.version;
  return std::make_shared<RelationDescriptor>(std::move(bound));
}

}  // namespace tessera
