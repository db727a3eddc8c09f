#include "sql/binder/select_binder.h"

#include <absl/algorithm/container.h>

#include "sql/binder/errors.h"
#include "sql/binder/from_binder.h"
#include "sql/binder/grouping.h"
#include "sql/binder/select_list.h"

namespace tessera {
namespace {

using Syntax = ast::ExpressionKind;

bool is_unqualified_name(const ast::Expression& expression) {
  return expression.kind == Syntax::kColumn && expression.qualifier.empty();
}

bool is_literal(const ast::Expression& expression) {
  return expression.kind == Syntax::kNull || expression.kind == Syntax::kBoolean ||
         expression.kind == Syntax::kNumber || expression.kind == Syntax::kString;
}

// Returns the index of `expression` in `list`, to which it is added unless it is a repetition.
uint32_t add_distinct_expression(ExpressionPtr expression, ExpressionList& list) {
  for (uint32_t index = 0; index < list.size(); ++index) {
    if (are_expressions_equal(*list[index], *expression)) return index;
  }
  list.push_back(std::move(expression));
  validate_output_count(list.size());
  return list.size() - 1;
}

// Binds the clauses in PostgreSQL's order, which determines the types of parameters.
class SelectBinder {
 public:
  SelectBinder(StatementState& state, const ast::SelectStatement& select, const Scope* outer_scope)
      : state_(state), syntax_(select), from_(state, select, outer_scope) {}

  BoundSelect bind_clauses() {
    select_.source = from_.take_source();
    bind_outputs();
    select_.where = bind_where(state_, get_scope(), syntax_.where);
    if (syntax_.having) {
      select_.having =
          make_binder({"HAVING", &aggregates_}).bind_condition(*syntax_.having, "HAVING");
    }
    for (const ast::SortItem& item : syntax_.order_by) {
      run_at_position(item.expression.position, [&] { bind_sort_key(item); });
    }
    for (const ast::Expression& key : syntax_.group_by) {
      run_at_position(key.position, [&] { bind_group_key(key); });
    }
    select_.is_distinct = syntax_.is_distinct;
    if (select_.is_distinct) {
      for (ExpressionPtr& output : select_.outputs) prepare_key(output);
    }
    select_.offset = bind_row_count(syntax_.offset, "OFFSET");
    select_.limit = bind_row_count(syntax_.limit, "LIMIT");
    finish_grouping();
    if (syntax_.locking) bind_locking(*syntax_.locking);
    return std::move(select_);
  }

 private:
  [[nodiscard]] const Scope& get_scope() const { return from_.get_scope(); }
  ExpressionBinder make_binder(ClauseRules rules) { return {state_, get_scope(), rules}; }

  void bind_outputs() {
    static const ast::SelectItem kAllColumns{.expression = {.kind = Syntax::kStar}};
    std::optional<GenerateSeriesNode> series;
    SelectList list = bind_select_list(
        state_, get_scope(), {"SELECT", &aggregates_, syntax_.from ? nullptr : &series},
        syntax_.values.empty() ? std::span(syntax_.items) : std::span(&kAllColumns, 1));
    select_.outputs = std::move(list.outputs);
    select_.columns = std::move(list.columns);
    has_series_output_ = series.has_value();
    if (series) select_.source = std::move(*series);
  }

  // Interprets a key of `clause` as the name or the position of an output column, if it is one.
  std::optional<uint32_t> find_output(const ast::Expression& key, std::string_view clause) {
    if (is_literal(key)) {
      throw SqlError(SqlState::kSyntaxError, "non-integer constant in {}", clause);
    }
    if (key.kind == Syntax::kInteger) {
      if (key.integer < 1 || static_cast<size_t>(key.integer) > select_.columns.size()) {
        throw SqlError(SqlState::kInvalidColumnReference, "{} position {} is not in select list",
                       clause, key.integer);
      }
      return key.integer - 1;
    }
    if (!is_unqualified_name(key)) return std::nullopt;
    std::optional<uint32_t> match;
    for (uint32_t index = 0; index < select_.columns.size(); ++index) {
      if (select_.columns[index].name != key.text) continue;
      if (!match) {
        match = index;
      } else if (!are_expressions_equal(*select_.outputs[*match], *select_.outputs[index])) {
        throw SqlError(SqlState::kAmbiguousColumn, "{} \"{}\" is ambiguous", clause, key.text);
      }
    }
    return match;
  }

  // Gives a key of ORDER BY, GROUP BY or DISTINCT a type that can be compared.
  void prepare_key(ExpressionPtr& key) {
    key = state_.builder.resolve_unknown(std::move(key));
    if (key->type.id == TypeId::kVoid) {
      throw SqlError(SqlState::kUndefinedFunction,
                     "could not identify an ordering operator for type void");
    }
  }

  void bind_sort_key(const ast::SortItem& item) {
    std::optional<uint32_t> index = find_output(item.expression, "ORDER BY");
    if (!index) {
      ExpressionPtr key = make_binder({"ORDER BY", &aggregates_}).bind_expression(item.expression);
      prepare_key(key);
      index = add_distinct_expression(std::move(key), select_.outputs);
    }
    prepare_key(select_.outputs[*index]);
    if (syntax_.is_distinct && *index >= select_.columns.size()) {
      throw SqlError(SqlState::kInvalidColumnReference,
                     "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
    }
    // A repeated key cannot change the order.
    if (absl::c_none_of(select_.order_by,
                        [&](const BoundSortKey& key) { return key.output_index == *index; })) {
      select_.order_by.push_back({*index, item.is_descending, item.nulls_first});
    }
  }

  // Unlike in ORDER BY, an input column hides an output column of the same name.
  void bind_group_key(const ast::Expression& key) {
    if (key.kind == Syntax::kRow && key.integer == 0) {
      for (const ast::Expression& field : key.arguments) bind_group_key(field);
      return;
    }
    const bool is_input_column = is_unqualified_name(key) && get_scope().find_column(key);
    const auto index = is_input_column ? std::nullopt : find_output(key, "GROUP BY");
    ExpressionPtr input_key = index ? nullptr : make_binder({"GROUP BY"}).bind_expression(key);
    ExpressionPtr& bound_key = index ? select_.outputs[*index] : input_key;
    if (bound_key->contains_kind(ExpressionKind::kAggregate)) {
      throw SqlError(SqlState::kGroupingError, "aggregate functions are not allowed in GROUP BY");
    }
    prepare_key(bound_key);
    add_distinct_expression(bound_key, group_keys_);
  }

  ExpressionPtr bind_row_count(const std::optional<ast::Expression>& count,
                               std::string_view clause) {
    if (!count) return nullptr;
    return run_at_position(count->position, [&] {
      ExpressionPtr bound = state_.builder.coerce_argument(
          make_binder({clause}).bind_expression(*count), TypeId::kInt8, clause);
      if (bound->contains_kind(ExpressionKind::kColumn)) {
        throw SqlError(SqlState::kInvalidColumnReference,
                       "argument of {} must not contain variables", clause);
      }
      return bound;
    });
  }

  void finish_grouping() {
    if (aggregates_.empty() && group_keys_.empty() && !select_.having) return;
    if (has_series_output_) {
      throw SqlError(SqlState::kFeatureNotSupported,
                     "a set-returning function in the select list of a grouped query is not "
                     "supported");
    }
    select_.grouping = {AggregateMode::kComplete, std::move(group_keys_), std::move(aggregates_)};
    apply_grouping(get_scope(), select_);
  }

  void bind_locking(const ast::LockingClause& locking) {
    const char* conflict = !syntax_.values.empty()     ? "VALUES"
                           : select_.is_distinct       ? "DISTINCT clause"
                           : !syntax_.group_by.empty() ? "GROUP BY clause"
                           : select_.having            ? "HAVING clause"
                           : select_.grouping          ? "aggregate functions"
                           : has_series_output_        ? "set-returning functions"
                                                       : nullptr;
    if (conflict != nullptr) {
      throw SqlError(SqlState::kFeatureNotSupported, "FOR UPDATE is not allowed with {}", conflict);
    }
    for (const ast::TableName& table : locking.tables) {
      if (!table.schema.empty()) {
        throw_at_position(table.position, SqlState::kSyntaxError,
                          "FOR UPDATE must specify unqualified relation names");
      }
      if (!get_scope().has_relation(table.name)) {
        throw_at_position(table.position, SqlState::kUndefinedTable,
                          "relation \"{}\" in FOR UPDATE clause not found in FROM clause",
                          table.name);
      }
    }
    using Policy = ast::LockingClause::WaitPolicy;
    select_.lock_policy = locking.wait_policy == Policy::kWait     ? LockWaitPolicy::kWait
                          : locking.wait_policy == Policy::kNoWait ? LockWaitPolicy::kNoWait
                                                                   : LockWaitPolicy::kSkipLocked;
  }

  StatementState& state_;
  const ast::SelectStatement& syntax_;
  FromClause from_;
  BoundSelect select_;
  ExpressionList group_keys_;
  std::vector<AggregateCall> aggregates_;
  bool has_series_output_ = false;
};

}  // namespace

BoundSelect bind_untyped_select(StatementState& state, const ast::SelectStatement& select,
                                const Scope* outer_scope) {
  return SelectBinder(state, select, outer_scope).bind_clauses();
}

BoundSelect bind_select(StatementState& state, const ast::SelectStatement& select,
                        const Scope* outer_scope) {
  BoundSelect bound = bind_untyped_select(state, select, outer_scope);
  resolve_output_types(state.builder, bound.outputs, bound.columns);
  return bound;
}

BoundSelect project_source(BoundSource source, ExpressionList outputs) {
  BoundSelect select{.source = std::move(source), .outputs = std::move(outputs)};
  select.columns.reserve(select.outputs.size());
  for (const ExpressionPtr& output : select.outputs)
    select.columns.push_back({.type = output->type});
  return select;
}

}  // namespace tessera
