#include "sql/binder/select_binder.h"

#include <absl/algorithm/container.h>
#include <absl/cleanup/cleanup.h>

#include <map>
#include "common/stack_depth.h"
#include "sql/binder/errors.h"
#include "sql/binder/from_binder.h"
#include "sql/binder/grouping.h"
#include "sql/binder/linguistic_order.h"
#include "sql/binder/relation_uses.h"
#include "sql/binder/select_list.h"
#include "sql/binder/set_function_levels.h"
#include "sql/binder/window_binder.h"
#include "sql/binder/with_binder.h"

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
      : state_(state),
        syntax_(select),
        from_(state, outer_scope),
        windows_(state, from_.get_scope(), select.windows, aggregates_) {}

  BoundSelect bind_clauses(bool is_locked) {
    if (state_.cte_depth > 0 && !syntax_.from.empty()) state_.count_plan_level();
    const absl::Cleanup restore_inlining =
        [this, was_forbidden = std::exchange(state_.forbids_inlining, false)] {
          state_.forbids_inlining = was_forbidden;
        };
    const bool has_grouping_sets = !syntax_.grouping_sets.empty();
    select_.source = from_.bind_source(syntax_, is_locked);
    state_.forbids_inlining = has_grouping_sets;
    bind_outputs();
    state_.forbids_inlining = false;
    select_.where = bind_where(state_, get_scope(), syntax_.where);
    state_.forbids_inlining = has_grouping_sets;
    if (syntax_.having) {
      select_.having =
          make_binder({"HAVING", &aggregates_}).bind_condition(*syntax_.having, "HAVING");
    }
    for (const ast::SortItem& item : syntax_.order_by) {
      run_at_position(item.expression.position, [&] { bind_sort_key(item); });
    }
    bind_group_by();
    select_.is_distinct = syntax_.is_distinct;
    if (select_.is_distinct) {
      for (ExpressionPtr& output : select_.outputs) prepare_key(output);
    }
    if (!syntax_.distinct_on.empty()) bind_distinct_on();
    select_.offset = bind_row_count(syntax_.offset, "OFFSET");
    select_.limit = bind_row_count(syntax_.limit, "LIMIT");
    select_.has_ties = syntax_.has_ties;
    if (syntax_.has_ties && syntax_.limit->kind == Syntax::kNull) {
      throw SqlError(SqlState::kInvalidRowCountInLimitClause,
                     "row count cannot be null in FETCH FIRST ... WITH TIES clause");
    }
    select_.windows = windows_.finish_windows();
    finish_grouping();
    separate_nested_calls(select_);
    if (syntax_.locking) bind_locking(*syntax_.locking);
    apply_linguistic_order(state_.builder, sort_key_types_, select_);
    return std::move(select_);
  }

 private:
  [[nodiscard]] const Scope& get_scope() const { return from_.get_scope(); }
  ExpressionBinder make_binder(ClauseRules rules) { return {state_, get_scope(), rules}; }

  void bind_outputs() {
    static const ast::SelectItem kAllColumns{.expression = {.kind = Syntax::kStar}};
    const bool has_items = syntax_.values.empty() && !syntax_.set_operation;
    SelectList list =
        bind_select_list(state_, get_scope(), get_output_rules("SELECT"),
                         has_items ? std::span(syntax_.items) : std::span(&kAllColumns, 1));
    select_.outputs = std::move(list.outputs);
    select_.columns = std::move(list.columns);
  }

  ClauseRules get_output_rules(std::string_view clause) {
    return {clause, &aggregates_, &select_.set_returning_calls, &windows_};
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
      state_.builder.get_literal_types().try_emplace(key.position);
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
    require_comparable_type(key->type.id);
  }

  // Returns the index of the output for a key of `clause`, which is added if necessary.
  // Its type can have another collation than that output.
  std::pair<uint32_t, DataType> bind_output_key(const ast::Expression& syntax,
                                                std::string_view clause) {
    std::optional<uint32_t> index = find_output(syntax, clause);
    if (!index) {
      ExpressionPtr key = make_binder(get_output_rules(clause)).bind_expression(syntax);
      if (syntax_.set_operation) {
        throw SqlError(SqlState::kFeatureNotSupported,
                       "invalid UNION/INTERSECT/EXCEPT ORDER BY clause")
            .with_detail("Only result column names can be used, not expressions or functions.");
      }
      prepare_key(key);
      index = add_distinct_expression(key, select_.outputs);
      prepare_key(select_.outputs[*index]);
      return {*index, key->type};
    }
    prepare_key(select_.outputs[*index]);
    return {*index, select_.outputs[*index]->type};
  }

  // The keys that ORDER BY lacks are appended to it.
  void bind_distinct_on() {
    std::vector<uint32_t>& keys = select_.distinct_on;
    const size_t explicit_key_count = select_.order_by.size();
    for (const ast::Expression& key : syntax_.distinct_on) {
      const uint32_t index =
          run_at_position(key.position, [&] { return bind_output_key(key, "DISTINCT ON").first; });
      if (!absl::c_linear_search(keys, index)) keys.push_back(index);
      add_sort_key({.output_index = index});
    }
    select_.implicit_sort_key_count = select_.order_by.size() - explicit_key_count;
    for (const BoundSortKey& key : std::span(select_.order_by).first(keys.size())) {
      if (absl::c_linear_search(keys, key.output_index)) continue;
      throw SqlError(SqlState::kInvalidColumnReference,
                     "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
    }
  }

  // A repeated key cannot change the order.
  void add_sort_key(const BoundSortKey& key) {
    if (std::ranges::count(select_.order_by, key.output_index, &BoundSortKey::output_index) == 0) {
      select_.order_by.push_back(key);
    }
  }

  void bind_sort_key(const ast::SortItem& item) {
    const auto [index, type] = bind_output_key(item.expression, "ORDER BY");
    if (syntax_.is_distinct && index >= select_.columns.size()) {
      throw SqlError(SqlState::kInvalidColumnReference,
                     "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
    }
    add_sort_key({index, item.is_descending, item.nulls_first});
    sort_key_types_.resize(select_.order_by.size(), type);
  }

  void bind_group_by() {
    // It stands for the number of the set, and equals no other key.
    if (!syntax_.grouping_sets.empty()) group_keys_.push_back(make_constant({}, TypeId::kAny));
    std::vector<std::vector<uint32_t>> item_keys;
    for (const ast::Expression& key : syntax_.group_by) {
      run_at_position(key.position, [&] { bind_group_key(key, item_keys.emplace_back()); });
    }
    for (const std::vector<uint32_t>& set : syntax_.grouping_sets) {
      std::vector<bool> is_member(group_keys_.size());
      for (const uint32_t item : set) {
        for (const uint32_t index : item_keys[item]) is_member[index] = true;
      }
      std::vector<uint32_t> omitted;
      for (uint32_t index = 1; index < is_member.size(); ++index) {
        if (!is_member[index]) omitted.push_back(index);
      }
      if (syntax_.has_distinct_sets && absl::c_linear_search(omitted_keys_, omitted)) continue;
      omitted_keys_.push_back(std::move(omitted));
    }
  }

  // Appends to `indexes` those in `group_keys_`. Unlike in ORDER BY, an input column hides an
  // output column of the same name.
  void bind_group_key(const ast::Expression& key, std::vector<uint32_t>& indexes) {
    if (key.kind == Syntax::kRow && key.integer == 0) {
      for (const ast::Expression& field : key.arguments) bind_group_key(field, indexes);
      return;
    }
    const bool is_input_column =
        is_unqualified_name(key) && get_scope().find_column(key) != nullptr;
    const auto index = is_input_column ? std::nullopt : find_output(key, "GROUP BY");
    ExpressionPtr input_key =
        index
            ? nullptr
            : make_binder({"GROUP BY", nullptr, &select_.set_returning_calls}).bind_expression(key);
    ExpressionPtr& bound_key = index ? select_.outputs[*index] : input_key;
    if (bound_key->contains_kind(ExpressionKind::kAggregate)) {
      throw SqlError(SqlState::kGroupingError, "aggregate functions are not allowed in GROUP BY");
    }
    if (bound_key->contains_kind(ExpressionKind::kWindowCall)) {
      throw SqlError(SqlState::kWindowingError, "window functions are not allowed in GROUP BY");
    }
    prepare_key(bound_key);
    indexes.push_back(add_group_key(bound_key, index));
  }

  // With grouping sets, each output is a key of its own, even if it is constant or equals another.
  uint32_t add_group_key(const ExpressionPtr& key, std::optional<uint32_t> output_index) {
    if (syntax_.grouping_sets.empty()) return add_distinct_expression(key, group_keys_);
    for (uint32_t index = 0; !output_index && index < select_.outputs.size(); ++index) {
      if (are_expressions_equal(*select_.outputs[index], *key)) output_index = index;
    }
    if (!output_index) return add_distinct_expression(key, group_keys_);
    const auto [entry, is_new] = output_keys_.try_emplace(*output_index, group_keys_.size());
    if (is_new) group_keys_.push_back(key);
    return entry->second;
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
    select_.grouping = {AggregateMode::kComplete, std::move(group_keys_), std::move(aggregates_),
                        std::move(omitted_keys_)};
    separate_grouped_calls(select_, [&] {
      apply_grouping(get_scope(), select_);
      for (const auto [output_index, key_index] : output_keys_)
        select_.outputs[output_index] = make_column(key_index, select_.outputs[output_index]->type);
    });
    if (!syntax_.grouping_sets.empty()) {
      select_.grouping->group_keys[0] = make_constant(Value::from_integer(0), TypeId::kInt4);
    }
  }

  void bind_locking(const ast::LockingClause& locking) {
    const char* conflict = !syntax_.values.empty() ? "VALUES"
                           : syntax_.has_ties      ? "WITH TIES"
                           : syntax_.set_operation ? "UNION/INTERSECT/EXCEPT"
                           : select_.is_distinct || !select_.distinct_on.empty() ? "DISTINCT clause"
                           : !syntax_.group_by.empty()                           ? "GROUP BY clause"
                           : select_.having                                      ? "HAVING clause"
                           : select_.grouping                     ? "aggregate functions"
                           : !select_.windows.empty()             ? "window functions"
                           : !select_.set_returning_calls.empty() ? "set-returning functions"
                                                                  : nullptr;
    if (conflict != nullptr) {
      throw SqlError(SqlState::kFeatureNotSupported, "FOR UPDATE is not allowed with {}", conflict);
    }
    for (const ast::TableName& table : locking.tables) {
      if (!table.schema.empty()) {
        throw_at_position(table.position, SqlState::kSyntaxError,
                          "FOR UPDATE must specify unqualified relation names");
      }
      if (get_scope().find_relation(table.name) == nullptr) {
        throw_at_position(table.position, SqlState::kUndefinedTable,
                          "relation \"{}\" in FOR UPDATE clause not found in FROM clause",
                          table.name);
      }
    }
    ++state_.locking_clause_count;
    if (locking.policy.wait_policy != LockWaitPolicy::kWait) {
      ++state_.nonblocking_clause_count;
      for (const Scope::Relation& relation : get_scope().get_relations()) {
        if (relation.table != nullptr)
          state_.nonblocking_relation_ids.push_back(relation.table->id);
      }
    }
    record_row_locks(state_, syntax_, locking);
    // WITH queries are not locked.
    if (std::holds_alternative<CteScanNode>(select_.source) && locking.tables.empty()) return;
    if (std::holds_alternative<CteScanNode>(select_.source) ||
        std::holds_alternative<std::unique_ptr<BoundJoin>>(select_.source)) {
      select_locked_tables(locking);
      if (select_.locked_tables.empty()) return;
    }
    select_.lock_policy = locking.policy;
  }

  void select_locked_tables(const ast::LockingClause& locking) {
    for (const Scope::Relation& relation : get_scope().get_relations()) {
      const bool is_named =
          std::ranges::count(locking.tables, relation.name, &ast::TableName::name) > 0;
      if (is_named ? relation.table == nullptr : locking.tables.empty() && from_.has_subquery()) {
        throw SqlError(SqlState::kFeatureNotSupported,
                       "FOR UPDATE of a join's items other than tables is not supported")
            .with_hint("Name the tables to lock after OF.");
      }
      if (relation.table != nullptr && (is_named || locking.tables.empty())) {
        select_.locked_tables.push_back(relation.first_column);
      }
    }
  }

  StatementState& state_;
  const ast::SelectStatement& syntax_;
  FromClause from_;
  BoundSelect select_;
  // For the keys of `select_.order_by` that ORDER BY has.
  std::vector<DataType> sort_key_types_;
  ExpressionList group_keys_;
  // For the index of each output that a grouping set names, its index in `group_keys_`.
  std::map<uint32_t, uint32_t> output_keys_;
  std::vector<std::vector<uint32_t>> omitted_keys_;
  std::vector<AggregateCall> aggregates_;
  WindowBinder windows_;
};

}  // namespace

BoundSelect bind_untyped_select(StatementState& state, const ast::SelectStatement& select,
                                const Scope* outer_scope) {
  check_stack_depth();
  const bool is_locked = std::exchange(state.is_source_locked, false);
  const WithScope with(state, select.with, outer_scope);
  return SelectBinder(state, select, &with.get_scope()).bind_clauses(is_locked);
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
