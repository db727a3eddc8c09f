#include "sql/binder/view_binder.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>

#include "catalog/entry_types.h"
#include "sql/binder/record_uses.h"
#include "sql/binder/select_binder.h"
#include "sql/binder/stored_query_writer.h"
#include "sql/binder/table_definition.h"
#include "sql/parser/parser.h"
#include "sql/plan/stored_text.h"

namespace tessera {
namespace {

constexpr size_t kMaxViewDepth = 100;

// Returns the deepest nesting of parentheses, which formatted SQL has around every operator.
size_t measure_nesting_depth(std::string_view text) {
  size_t depth = 0;
  size_t max_depth = 0;
  char quote = 0;
  for (const char character : text) {
    if (quote != 0) {
      if (character == quote) quote = 0;
    } else if (character == '\'' || character == '"') {
      quote = character;
    } else if (character == '(') {
      max_depth = std::max(max_depth, ++depth);
    } else if (character == ')') {
      --depth;
    }
  }
  return max_depth;
}

bool is_same_column(const Scope::Column& left, const Scope::Column& right) {
  return left.index == right.index && left.merged_value == right.merged_value;
}

// Returns an empty string unless each of `columns` has an unambiguous name.
std::string format_column_list(const Scope& scope, std::span<const Scope::Column> columns) {
  std::string text;
  for (const Scope::Column& column : columns) {
    const ast::Expression reference{.kind = ast::ExpressionKind::kColumn,
                                    .text = std::string(column.name),
                                    .qualifier = std::string(column.relation_name)};
    try {
      const Scope::Column* match = scope.find_column(reference);
      if (match == nullptr || !is_same_column(*match, column)) return "";
    } catch (const SqlError&) {
      return "";
    }
    text += (text.empty() ? "" : ", ") + format_expression(reference);
  }
  return text;
}

bool is_exact_expansion(const Scope& scope, const ast::Expression& star,
                        std::span<const Scope::Column> columns) {
  // Expanding the relation of an outer query would capture its columns again.
  return !star.qualifier.empty() &&
         std::ranges::count(scope.get_relations(), star.qualifier, &Scope::Relation::name) == 1 &&
         std::ranges::equal(scope.expand_star(star), columns, is_same_column);
}

ViewSource make_view_source(const ViewRecorder::Source& recorded) {
  const RelationDescriptor& relation = *recorded.relation;
  ViewSource source{
      .oid = relation.oid,
      .column_count = std::min<uint32_t>(recorded.column_count, relation.columns.size()),
      .local_name = relation.get_qualified_name()};
  for (uint32_t index = 0; index < source.column_count; ++index) {
    const ColumnDescriptor& column = relation.columns[index];
    source.local_column_names.push_back(column.is_dropped ? "" : column.name);
    if (recorded.column_uses[index]) source.used_columns.push_back(index);
  }
  return source;
}

// An older release can have given an expression such as nullif(date, timestamp) another type.
BoundSelect restore_column_types(ExpressionBuilder& builder, const RelationDescriptor& view,
                                 BoundSelect select) {
  ExpressionList outputs;
  bool has_changed_type = false;
  for (uint32_t index = 0; index < view.columns.size(); ++index) {
    const DataType type = select.columns[index].type;
    ExpressionPtr& output = outputs.emplace_back(make_column(index, type));
    if (is_defined_type(type.id) || type.id == view.columns[index].type.id) continue;
    output = builder.coerce_to_column(output, view.columns[index], "the view's expression");
    has_changed_type = true;
  }
  return has_changed_type ? project_select(std::move(select), std::move(outputs))
                          : std::move(select);
}

}  // namespace

void BodyRecorder::record_reference(const Scope& scope, const ast::Expression& reference) {
  if (reference.kind != ast::ExpressionKind::kColumn || reference.position == 0) return;
  if (scope.resolves_to_variable(reference)) {
    references[reference.position] = reference.variable->value;
    return;
  }
  if (!reference.qualifier.empty()) return;
  for (const Scope* owner = &scope; owner != nullptr; owner = owner->get_parent()) {
    const Scope::Column* column = owner->find_column(reference);
    if (column == nullptr) continue;
    // The relation of VALUES has no name that SQL could use.
    if (const auto qualified = qualify_column(scope, *owner, *column);
        qualified && qualified->qualifier != "*VALUES*")
      references[reference.position] = *qualified;
    return;
  }
}

void ViewRecorder::record_field_selection(TypeId record_type, size_t index) {
  selected_fields.emplace(get_record_fields(record_type)[index].name, record_type);
}

void ViewRecorder::record_whole_row_uses() {
  for (const RowColumn& column : std::exchange(*row_columns, {})) {
    for (auto field = selected_fields.lower_bound({column.name, TypeId::kNone});
         field != selected_fields.end() && field->first == column.name; ++field) {
      // A cast or a common type can have given the row another type.
      const TypeId type = field->second;
      *column.is_used |= type == column.row_type || replaces_row_type(type) ||
                         (is_row_type(type) && get_type_entry_oid(type) == column.relation_oid);
    }
  }
}

std::vector<ViewSource> ViewRecorder::list_sources() const {
  std::vector<ViewSource> result;
  for (const auto& [name, source] : sources) {
    if (source.relation != nullptr) result.push_back(make_view_source(source));
  }
  return result;
}

void ViewRecorder::record_expression(const ast::Expression& expression, ExpressionPtr bound) {
  expressions[{expression.position, expression.kind}] = std::move(bound);
}

void ViewRecorder::record_star(const Scope& scope, const ast::Expression& star,
                               std::span<const Scope::Column> columns) {
  for (const Scope::Column& column : columns) star_uses.insert(column.is_used);
  // If a column has no unambiguous name, its relation keeps a `*`, or else the whole `*` stays. It
  // still stands for the same columns, because the query never sees later ones.
  std::vector<std::string> texts;
  while (!columns.empty()) {
    const ast::Expression relation_star{.kind = ast::ExpressionKind::kStar,
                                        .qualifier = std::string(columns[0].relation_name)};
    const size_t count =
        std::ranges::find_if(columns,
                             [&](const Scope::Column& column) {
                               return column.relation_name != relation_star.qualifier;
                             }) -
        columns.begin();
    std::string text = format_column_list(scope, columns.first(count));
    if (text.empty() && is_exact_expansion(scope, relation_star, columns.first(count)))
      text = format_expression(relation_star);
    if (text.empty()) return;
    texts.push_back(std::move(text));
    columns = columns.subspan(count);
  }
  star_texts[&star] = fmt::format("{}", fmt::join(texts, ", "));
}

void add_result_columns(std::span<const ResultColumn> columns, std::span<const std::string> names,
                        RelationDescriptor& relation) {
  if (names.size() > columns.size()) {
    throw SqlError(SqlState::kSyntaxError, "too many column names were specified");
  }
  for (const ResultColumn& column : columns) {
    const size_t index = relation.columns.size();
    add_column({.name = index < names.size() ? names[index] : column.name, .type = column.type},
               relation);
  }
}

void bind_view_definition(const ast::Statement& query, std::span<const std::string> column_names,
                          const BindingContext& context, RelationDescriptor& view) {
  const auto& select = std::get<ast::SelectStatement>(query.node);
  for (const ast::CommonTable& table : select.with.tables) {
    if (std::holds_alternative<ast::SelectStatement>(table.statement->node)) continue;
    throw SqlError(SqlState::kFeatureNotSupported,
                   "views must not contain data-modifying statements in WITH");
  }
  ViewRecorder recorder;
  recorder.row_columns.emplace();
  for (const ViewSource& source : view.get_view().sources)
    recorder.sources[source.local_name].column_count = source.column_count;
  StatementState state(context);
  state.view_recorder = &recorder;
  state.uses_original_rows = !recorder.sources.empty();
  state.adds_presence_markers = true;
  add_result_columns(bind_select(state, select, nullptr).columns, column_names, view);
  recorder.record_whole_row_uses();
  view.definition = ViewDefinition{write_stored_query(state, query, view), recorder.list_sources()};
  // A construct that the formatter gets wrong must not become a view that cannot be read.
  StatementState stored_state(context);
  stored_state.adds_presence_markers = true;
  expand_view(stored_state, view);
}

ast::SelectStatement parse_view_query(const RelationDescriptor& view) {
  return parse_query_text(expand_stored_text(view, view.get_view().query, [&](uint32_t oid) {
    return format_pinned_function_name(view, oid);
  }));
}

ast::SelectStatement parse_query_text(std::string_view text) {
  ast::Statement statement = std::move(parse_statements(text).at(0));
  if (const auto* rejected = std::get_if<ast::RejectedStatement>(&statement.node))
    throw rejected->error;
  return std::get<ast::SelectStatement>(std::move(statement.node));
}

ResolvedTable resolve_source(const BindingContext& context, const RelationDescriptor* view,
                             const ast::TableName& name) {
  if (view == nullptr) return resolve_table(context, name);
  const auto source = std::ranges::find(
      view->get_view().sources, QualifiedName{name.schema, name.name}, &ViewSource::local_name);
  // It is a system catalog.
  if (source == view->get_view().sources.end()) return resolve_table(context, name);
  for (const auto& relation : context.tables) {
    if (relation && relation->oid == source->oid) return {relation};
  }
  throw SqlError(SqlState::kStalePlan, R"(the sources of view "{}" have changed)", view->name);
}

void bind_stored_query(StatementState& state, const RelationDescriptor& view,
                       absl::FunctionRef<void(const ast::SelectStatement&)> bind_query) {
  if (std::ranges::count(state.expanding_views, &view) > 0) {
    throw SqlError(SqlState::kInvalidObjectDefinition,
                   R"(infinite recursion detected in rules for relation "{}")", view.name);
  }
  state.count_plan_level();
  const ast::SelectStatement& query = state.view_queries.emplace_front(parse_view_query(view));
  // The parser limits the nesting of each text, but not that of their combination.
  const size_t nesting_depth = measure_nesting_depth(view.get_view().query);
  state.view_nesting_depth += nesting_depth;
  if (state.expanding_views.size() == kMaxViewDepth ||
      state.view_nesting_depth > kMaxExpressionDepth) {
    throw SqlError(SqlState::kStatementTooComplex, R"(view "{}" is nested too deeply)", view.name)
        .with_detail(fmt::format(
            "Views can be nested {} levels deep, and their expressions {} levels in all.",
            kMaxViewDepth, kMaxExpressionDepth));
  }
  // The positions and literals of the view's text are not those of the statement.
  auto outer_literals = std::exchange(state.builder.get_literal_types(), {});
  auto outer_catalog_literals = std::exchange(state.builder.get_catalog_literals(), {});
  const auto outer_enum_types = state.builder.exchange_literal_enum_types({});
  auto outer_subqueries = std::exchange(state.subquery_indexes, {});
  state.expanding_views.push_back(&view);
  ViewExpansion expansion{query};
  const absl::Cleanup restore_expansion =
      [&state, outer = std::exchange(state.view_expansion, &expansion)] {
        state.view_expansion = outer;
      };
  try {
    bind_query(query);
  } catch (SqlError& error) {
    error.position = 0;
    throw;
  }
  state.expanding_views.pop_back();
  state.view_nesting_depth -= nesting_depth;
  state.subquery_indexes = std::move(outer_subqueries);
  state.builder.get_literal_types() = std::move(outer_literals);
  state.builder.get_catalog_literals() = std::move(outer_catalog_literals);
  state.builder.exchange_literal_enum_types(outer_enum_types);
}

BoundSelect expand_view(StatementState& state, const RelationDescriptor& view) {
  BoundSelect select;
  bind_stored_query(state, view, [&](const ast::SelectStatement& query) {
    select = bind_select(state, query, nullptr);
  });
  if (select.columns.size() != view.columns.size()) {
    throw SqlError(SqlState::kStalePlan, R"(the columns of view "{}" have changed)", view.name);
  }
  return restore_column_types(state.builder, view, std::move(select));
}

Scope::ColumnAccess get_column_access(StatementState& state, const RelationDescriptor& relation) {
  const bool is_in_view = !state.expanding_views.empty();
  if (const RelationDescriptor* owner =
          is_in_view ? state.expanding_views.back() : state.query_owner) {
    const std::vector<ViewSource>& sources = owner->get_sources();
    const auto source = std::ranges::find(sources, relation.oid, &ViewSource::oid);
    if (source != sources.end())
      return {source->column_count, nullptr, &*source, state.uses_original_rows};
  }
  if (!is_in_view && state.view_recorder != nullptr) {
    ViewRecorder::Source& source = state.view_recorder->sources[relation.get_qualified_name()];
    source.relation = &relation;
    source.column_uses.resize(relation.columns.size());
    return {source.column_count, &source.column_uses, nullptr, state.uses_original_rows};
  }
  return Scope::kFullAccess;
}

bool fails_without_primary_key(BindingContext context, const RelationDescriptor& owner,
                               const RelationDescriptor& table,
                               absl::FunctionRef<void(const BindingContext&)> bind_query) {
  if (table.primary_key.empty() || owner.get_query_text().find("GROUP BY") == std::string::npos)
    return false;
  std::vector entries(context.tables.begin(), context.tables.end());
  for (auto& entry : entries) {
    if (!entry || !table.contains_table(entry->oid)) continue;
    const auto keyless_table =
        std::make_shared<RelationDescriptor>(entry->oid == table.oid ? table : *entry);
    keyless_table->primary_key.clear();
    entry = keyless_table;
  }
  context.tables = entries;
  try {
    bind_query(context);
  } catch (const SqlError& error) {
    return error.sqlstate == SqlState::kGroupingError;
  }
  return false;
}

bool depends_on_primary_key(const BindingContext& context, const RelationDescriptor& view,
                            const RelationDescriptor& table) {
  return fails_without_primary_key(context, view, table,
                                   [&](const BindingContext& keyless_context) {
                                     StatementState state(keyless_context);
                                     state.adds_presence_markers = true;
                                     expand_view(state, view);
                                   });
}

}  // namespace tessera
