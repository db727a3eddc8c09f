#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <set>
#include "sql/binder/statement_state.h"
#include "sql/binder/using_join_recorder.h"

// Views. All functions throw SqlError.
namespace tessera {

// What binding a routine's body finds out in addition. Its stored text has these results in place
// of the names that later columns or fields could capture.
struct BodyRecorder {
  // A parameter or a qualified column for each unqualified name, by its position.
  std::map<int, ast::Expression> references;
  absl::flat_hash_map<const ast::Join*, std::vector<std::string>> join_columns;
  // See RoutineDefinition.
  std::set<uint32_t> key_oids;
  // Column aliases, or a whole row WITH ORDINALITY, fix the positions of a composite type's fields.
  bool has_aliased_fields = false;

  void record_reference(const Scope& scope, const ast::Expression& reference);
};

// What binding the query of a new view or body finds out about it.
struct ViewRecorder {
  struct Source {
    const RelationDescriptor* relation = nullptr;
    // The query sees no later columns.
    uint32_t column_count = UINT32_MAX;
    // Whether the query uses each column.
    std::deque<bool> column_uses{};
  };
  // The tables and views that the query names.
  std::map<QualifiedName, Source> sources;
  // The elements of `column_uses` that a `*` stands for.
  std::set<const bool*> star_uses;
  // A column of a whole row, on which the query depends only if it selects that field.
  struct RowColumn {
    // An element of `column_uses`.
    bool* is_used;
    std::string name;
    TypeId row_type;
    uint32_t relation_oid;
  };
  // If set, whole-row references add their columns instead of setting `column_uses`.
  std::optional<std::vector<RowColumn>> row_columns;
  // The name and the record type of each field that the query selects.
  std::set<std::pair<std::string, TypeId>> selected_fields;
  // The SQL text that each `*` stands for.
  absl::flat_hash_map<const ast::Expression*, std::string> star_texts;
  // The names that a (record).* in a body stands for.
  absl::flat_hash_map<const ast::Expression*, std::vector<std::string>> expanded_fields;
  // The bound form of each expression, by its position and kind.
  std::map<std::pair<int, ast::ExpressionKind>, ExpressionPtr> expressions;
  // The positions and kinds of the elements of IN lists that are not converted to a common type.
  std::set<std::pair<int, ast::ExpressionKind>> separate_list_elements;
  // The types of each subquery's columns, by the position and kind of its expression.
  std::map<std::pair<int, ast::ExpressionKind>, std::vector<TypeId>> subquery_types;
  // The values that each `*` in a row constructor stands for, by its position and kind.
  std::map<std::pair<int, ast::ExpressionKind>, ExpressionList> row_expansions;
  std::optional<UsingJoinRecorder> using_joins;
  std::optional<BodyRecorder> body;

  void record_field_selection(TypeId record_type, size_t index);
  // Sets `column_uses` for the selected fields of whole rows. Call it after binding a statement.
  void record_whole_row_uses();
  [[nodiscard]] std::vector<ViewSource> list_sources() const;
  void record_expression(const ast::Expression& expression, ExpressionPtr bound);
  void record_star(const Scope& scope, const ast::Expression& star,
                   std::span<const Scope::Column> columns);
};

// Returns null unless the joins of the query that is being bound are recorded.
inline UsingJoinRecorder* find_using_join_recorder(const StatementState& state) {
  ViewRecorder* recorder = state.expanding_views.empty() ? state.view_recorder : nullptr;
  return recorder != nullptr && recorder->using_joins ? &*recorder->using_joins : nullptr;
}

// Returns null unless the statement that is being bound is that of a recorded body.
inline BodyRecorder* find_body_recorder(const StatementState& state) {
  ViewRecorder* recorder = state.expanding_views.empty() ? state.view_recorder : nullptr;
  return recorder != nullptr && recorder->body ? &*recorder->body : nullptr;
}

// Sets the columns, query and sources of `view`. The first columns get `column_names`. The sources
// that `view` already has limit the columns that the query sees.
void bind_view_definition(const ast::Statement& query, std::span<const std::string> column_names,
                          const BindingContext& context, RelationDescriptor& view);
// Gives `relation` the columns of a query's result.
void add_result_columns(std::span<const ResultColumn> columns, std::span<const std::string> names,
                        RelationDescriptor& relation);

// `text` is a query without placeholders.
ast::SelectStatement parse_query_text(std::string_view text);
ast::SelectStatement parse_view_query(const RelationDescriptor& view);
// Like resolve_table, for a name in the query of `view`, or with null in a statement.
ResolvedTable resolve_source(const BindingContext& context, const RelationDescriptor* view,
                             const ast::TableName& name);
// Calls `bind_query` while the names of the query of `view` have their stored meaning.
void bind_stored_query(StatementState& state, const RelationDescriptor& view,
                       absl::FunctionRef<void(const ast::SelectStatement&)> bind_query);
// Binds the query of a stored view as part of a statement.
BoundSelect expand_view(StatementState& state, const RelationDescriptor& view);
// Returns how the query that is being bound sees the columns of the table or view `relation`.
Scope::ColumnAccess get_column_access(StatementState& state, const RelationDescriptor& relation);

// Whether `view` groups by the primary key of `table` and uses its other columns. `context` has
// the sources of `view`.
bool depends_on_primary_key(const BindingContext& context, const RelationDescriptor& view,
                            const RelationDescriptor& table);
// The same for the query of any `owner`, which `bind_query` binds.
bool fails_without_primary_key(BindingContext context, const RelationDescriptor& owner,
                               const RelationDescriptor& table,
                               absl::FunctionRef<void(const BindingContext&)> bind_query);

}  // namespace tessera
