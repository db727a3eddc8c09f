#include "sql/binder/from_binder.h"

#include "sql/binder/errors.h"
#include "sql/binder/select_binder.h"
#include "sql/binder/select_list.h"

namespace tessera {

FromClause::FromClause(StatementState& state, const ast::SelectStatement& select,
                       const Scope* outer_scope)
    : state_(state), scope_(outer_scope) {
  if (!select.values.empty()) {
    bind_values(select.values);
    return;
  }
  if (!select.from) {
    source_ = ValuesNode{.rows = {{}}};
    return;
  }
  const ast::FromItem& item = *select.from;
  if (const auto* name = std::get_if<ast::TableName>(&item.source)) {
    bind_table(*name, item);
  } else if (const auto* call = std::get_if<ast::Expression>(&item.source)) {
    run_at_position(call->position, [&] { bind_function(*call, item); });
  } else {
    const auto& subquery = std::get<std::shared_ptr<const ast::SelectStatement>>(item.source);
    auto bound = std::make_unique<BoundSelect>(bind_select(state, *subquery, outer_scope));
    columns_ = bound->columns;
    source_ = std::move(bound);
    scope_.add_derived_table(item.alias, columns_, item.column_aliases);
  }
}

void FromClause::bind_values(std::span<const std::vector<ast::Expression>> rows) {
  validate_values_sizes(rows);
  validate_output_count(rows[0].size());
  ExpressionBinder binder(state_, scope_, {.name = "VALUES"});
  ValuesNode values;
  values.rows.reserve(rows.size());
  for (const auto& row : rows) values.rows.push_back(binder.bind_expressions(row));
  ExpressionList column(rows.size());
  for (size_t index = 0; index < rows[0].size(); ++index) {
    const auto swap_column = [&] {
      for (size_t row = 0; row < rows.size(); ++row) column[row].swap(values.rows[row][index]);
    };
    swap_column();
    const DataType type = state_.builder.unify_types(column, "VALUES");
    swap_column();
    columns_.push_back({fmt::format("column{}", index + 1), type});
  }
  source_ = std::move(values);
  scope_.add_derived_table("*VALUES*", columns_);
}

void FromClause::bind_table(const ast::TableName& name, const ast::FromItem& item) {
  auto [relation, is_virtual] = resolve_table(state_.context, name);
  scope_.add_table(*relation, item.alias, item.column_aliases);
  if (is_virtual) {
    source_ = VirtualTableNode{std::move(relation)};
  } else {
    source_ = BoundTable{std::move(relation)};
  }
}

void FromClause::bind_function(const ast::Expression& call, const ast::FromItem& item) {
  ExpressionBinder binder(state_, scope_, {.name = "functions in FROM"});
  DataType type;
  if (is_series_call(call)) {
    type = source_.emplace<GenerateSeriesNode>(binder.bind_series(call)).start->type.id;
  } else {
    const ExpressionPtr value = state_.builder.resolve_unknown(binder.bind_expression(call));
    type = value->type;
    source_ = ValuesNode{.rows = {{value}}};
  }
  // The alias names both the table and its only column.
  columns_.push_back({item.alias.empty() ? derive_column_name(state_, call) : item.alias, type});
  scope_.add_derived_table(columns_[0].name, columns_, item.column_aliases);
}

void validate_values_sizes(std::span<const std::vector<ast::Expression>> rows) {
  for (const auto& row : rows) {
    if (row.size() == rows[0].size()) continue;
    throw_at_position(row[0].position, SqlState::kSyntaxError,
                      "VALUES lists must all be the same length");
  }
}

}  // namespace tessera
