#include "sql/binder/errors.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/row_address.h"
#include "sql/binder/select_binder.h"
#include "sql/binder/session_independence.h"
#include "sql/binder/side_effects.h"
#include "sql/binder/view_binder.h"
#include "sql/functions/internal_functions.h"
#include "sql/functions/registry.h"
#include "sql/parser/parser.h"
#include "types/array.h"

namespace tessera {
namespace {

using Syntax = ast::ExpressionKind;

// One subquery of an expression, from before it is bound until it is added to the statement.
class SubqueryBuilder {
 public:
  SubqueryBuilder(StatementState& state, const Scope& outer_scope,
                  const ast::Expression& expression)
      : state_(state),
        syntax_(*expression.subquery),
        is_array_(expression.kind == Syntax::kArraySubquery),
        volatile_call_count_(state.volatile_call_count),
        cte_reference_count_(state.cte_references.size()),
        side_effect_count_(state.side_effects.size()),
        session_call_count_(state.session_calls.size()),
        earlier_accesses_(state.session_accesses),
        locking_clause_count_(state.locking_clause_count),
        nonblocking_clause_count_(state.nonblocking_clause_count),
        subquery_count_(state.subqueries.size()),
        correlation_{.variable_count = state.variable_count, .is_expression = true},
        scope_(&outer_scope, &correlation_) {}

  Correlation& get_correlation() { return correlation_; }
  [[nodiscard]] bool is_volatile() const {
    return is_deferred_ || state_.volatile_call_count != volatile_call_count_;
  }
  [[nodiscard]] bool takes_locks() const {
    return state_.locking_clause_count != locking_clause_count_;
  }
  // Whether the result can depend on the locks that others hold when it runs. A WITH query that it
  // reads can contain any earlier locking clause.
  [[nodiscard]] bool can_observe_locks() const {
    const bool includes_earlier_clauses =
        state_.cte_references.size() != cte_reference_count_ && state_.conflict_clause == nullptr;
    return state_.nonblocking_clause_count >
           (includes_earlier_clauses ? 0 : nonblocking_clause_count_);
  }
  // Whether an earlier part of the statement has a blocking lock or a call that can wait.
  [[nodiscard]] bool follows_waits() const {
    return locking_clause_count_ > nonblocking_clause_count_ || side_effect_count_ > 0;
  }
  // A WITH query that it reads can contain any earlier call.
  [[nodiscard]] bool can_have_side_effects() const {
    const bool includes_earlier_calls =
        state_.cte_references.size() != cte_reference_count_ &&
        (state_.conflict_clause == nullptr || state_.conflict_clause->has_cte_side_effects);
    return state_.side_effects.size() > (includes_earlier_calls ? 0 : side_effect_count_);
  }

  // Returns whether a session call that can run before the subquery's first use affects its result.
  // With `is_lazy`, that can also be a call that has not been bound yet.
  bool check_session_dependency(bool is_lazy) {
    if (correlation_.is_correlated) return false;
    SessionAccesses accesses;
    if (state_.cte_references.size() != cte_reference_count_) accesses = earlier_accesses_;
    for (const ExpressionPtr& call : std::span(state_.session_calls).subspan(session_call_count_))
      accesses.add_calls(*call);
    if (depends_on_calls(accesses, earlier_accesses_)) return true;
    if (!is_lazy) return false;
    if (!state_.early_subquery_accesses) state_.early_subquery_accesses.emplace();
    state_.early_subquery_accesses->add_accesses(accesses);
    return depends_on_calls(accesses, state_.statement_accesses);
  }

  // Makes an uncorrelated subquery run at its first use instead of before the statement.
  void defer_execution() { is_deferred_ = !std::exchange(correlation_.is_correlated, true); }
  // Makes the reference to an unshared subquery equal to those of its copies, as GROUP BY requires.
  // The copies still run separately. `usage` identifies the construct around the subquery.
  void allow_matching(std::string_view usage) {
    if (state_.volatile_call_count == volatile_call_count_ && !takes_locks())
      identity_ = Value::from_string(fmt::format("{} {}", usage, format_identity()));
  }
  // Workers evaluate ON CONFLICT, and cannot run a subquery at its first use. Returns whether the
  // subquery is in that clause and will run after each input row instead.
  bool try_follow_input_rows() {
    if (state_.conflict_clause == nullptr || correlation_.is_correlated || takes_locks())
      return false;
    // A repeated run would reuse the results of WITH queries and deferred subqueries.
    const bool is_repeatable =
        state_.cte_references.size() == cte_reference_count_ &&
        std::ranges::none_of(std::span(state_.subqueries).subspan(subquery_count_),
                             &BoundSubquery::is_correlated);
    follows_input_rows_ = is_repeatable || state_.conflict_clause->has_single_input_row;
    return follows_input_rows_;
  }
  BoundSelect bind_query() {
    auto* const conflict_clause = std::exchange(state_.conflict_clause, nullptr);
    BoundSelect select = bind_select(state_, syntax_, &scope_);
    state_.conflict_clause = conflict_clause;
    for (ResultColumn& column : select.columns)
      column.type.collation = make_implicit(column.type.collation);
    return select;
  }

  // Returns a reference of `type` to the result.
  ExpressionPtr add_reference(Subquery::Kind kind, BoundSelect select, DataType type) {
    ExpressionList arguments;
    arguments.reserve(correlation_.bindings.size());
    for (const auto& binding : correlation_.bindings) arguments.push_back(binding.value);
    const uint32_t index = add_subquery(kind, std::move(select));
    if (!correlation_.is_correlated)
      return make_expression(ExpressionKind::kSubquery, type, std::move(arguments), index);
    return make_expression(
        {.kind = ExpressionKind::kSubplan,
         .type = type,
         .index = index,
         .children = std::move(arguments),
         .value = identity_.is_null()
                      ? Value::from_bool(state_.side_effects.size() > side_effect_count_)
                      : identity_});
  }

  // Returns its index. The planner can turn a correlated test into a join, so those are not shared.
  uint32_t add_subquery(Subquery::Kind kind, BoundSelect select) {
    const uint32_t new_index = state_.subqueries.size();
    if (follows_input_rows_ && !correlation_.is_correlated) {
      state_.conflict_clause->dependent_subqueries.push_back(new_index);
    } else if (!is_volatile() && (!correlation_.is_correlated || kind == Subquery::Kind::kScalar)) {
      const TypeId type = select.columns.empty() ? TypeId::kVoid : select.columns[0].type.id;
      const auto [entry, is_new] = state_.subquery_indexes.try_emplace(
          {kind, type, format_identity() + (is_array_ ? "[]" : "")}, new_index);
      if (!is_new) return entry->second;
    }
    if (correlation_.is_correlated) state_.count_plan_level();
    std::vector<uint32_t> variables;
    variables.reserve(correlation_.bindings.size());
    for (const auto& binding : correlation_.bindings) variables.push_back(binding.variable_index);
    state_.subqueries.push_back({kind, std::move(select), correlation_.is_correlated,
                                 std::move(variables), is_volatile(), is_deferred_,
                                 /*is_joinable=*/false, follows_input_rows_});
    return new_index;
  }

 private:
  // Returns the text, and what its names from enclosing queries mean.
  [[nodiscard]] std::string format_identity() const {
    std::string text = format_subquery(syntax_);
    for (const uint32_t index : std::span(state_.cte_references).subspan(cte_reference_count_)) {
      text += fmt::format(" {}", index);
    }
    for (const auto& binding : correlation_.bindings) {
      text += "," + format_type_name(binding.value->type) +
              encode_type_definition(binding.value->type.id);
      text += fmt::format(" {}", static_cast<int>(binding.value->type.collation));
    }
    for (const auto& [qualifier, name] : correlation_.names)
      text += fmt::format(",{}:{},{}:{}", qualifier.size(), qualifier, name.size(), name);
    return text;
  }

  StatementState& state_;
  const ast::SelectStatement& syntax_;
  bool is_array_;
  size_t volatile_call_count_;
  size_t cte_reference_count_;
  size_t side_effect_count_;
  size_t session_call_count_;
  SessionAccesses earlier_accesses_;
  size_t locking_clause_count_;
  size_t nonblocking_clause_count_;
  size_t subquery_count_;
  bool is_deferred_ = false;
  bool follows_input_rows_ = false;
  Value identity_;
  Correlation correlation_;
  Scope scope_;
};

bool is_output_clause(std::string_view name) {
  return name == "SELECT" || name == "UPDATE" || name == "RETURNING" || name == "ORDER BY" ||
         name == "VALUES";
}

// Whether the clause is evaluated before the first row of its query.
bool is_initial_clause(std::string_view name) {
  return name == "LIMIT" || name == "OFFSET" || name == kFromFunctionClause;
}

// A comparison can add a cast to `select`, which for other types can depend on the time zone.
bool is_independent_subquery(const BoundSelect& select, bool is_comparison,
                             const StatementState& state) {
  const auto is_integer_or_text = [](const ResultColumn& column) {
    return is_integer_type(column.type.id) || is_collatable_type(column.type.id);
  };
  return (!is_comparison || std::ranges::all_of(select.columns, is_integer_or_text)) &&
         is_session_independent(select, state.ctes);
}

bool is_conjunct(const ast::Expression& node, const ast::Expression& condition) {
  return &node == &condition ||
         (condition.kind == Syntax::kAnd &&
          std::ranges::any_of(condition.arguments, [&](const ast::Expression& operand) {
            return is_conjunct(node, operand);
          }));
}

void validate_column_count(size_t column_count, size_t expected_count) {
  if (column_count == expected_count) return;
  throw SqlError(SqlState::kSyntaxError, "subquery has too {} columns",
                 column_count < expected_count ? "few" : "many");
}

// Returns a source that computes the rows of `select` only once.
BoundSource materialize_select(StatementState& state, BoundSelect select) {
  const CteScanNode scan{static_cast<uint32_t>(state.ctes.size()),
                         static_cast<uint32_t>(select.columns.size())};
  state.ctes.push_back({.command = std::move(select),
                        .is_materialized = true,
                        .reference_count = 1,
                        .earlier_subquery_count = state.subqueries.size()});
  return scan;
}

// Returns SELECT array_agg(column) FROM `select`.
BoundSelect aggregate_into_array(ExpressionBuilder& builder, BoundSelect select) {
  ExpressionList arguments = {make_column(0, select.columns[0].type)};
  ResolvedFunction function = resolve_function("array_agg", list_types(arguments));
  if (const TypeId type = arguments[0]->type.id; is_vector_type(type)) {
    function.aggregate = find_aggregate_by_signature("array_agg(anynonarray)");
    function.result_type = get_array_type(type);
  }
  DataType type = function.result_type;
  type.domain = builder.apply_polymorphic_domains(*function.aggregate, function, arguments);
  BoundSelect result =
      project_source(std::make_unique<BoundSelect>(std::move(select)), {make_column(0, type)});
  result.grouping = {
      .aggregates = {{.function = function.aggregate, .arguments = std::move(arguments)}}};
  return result;
}

// Whether ANY and ALL of `test` depend only on the extremes and the NULLs of its right operand.
bool depends_only_on_extremes(const Expression& test) {
  if (test.kind != ExpressionKind::kCall || !test.function->comparison) return false;
  return std::ranges::count(get_aggregate_overloads("min"), test.children[1]->type.id,
                            &AggregateFunction::result_type) > 0;
}

// Returns a query for an array with the minimum and the maximum of `value` over `select`, and a
// NULL if `value` has one.
BoundSelect aggregate_extremes(ExpressionBuilder& builder, BoundSelect select,
                               const ExpressionPtr& value) {
  AggregateNode grouping;
  const auto add_aggregate = [&](std::string_view name, ExpressionList arguments) {
    const ResolvedFunction function = resolve_function(name, list_types(arguments));
    grouping.aggregates.push_back(
        {.function = function.aggregate, .arguments = std::move(arguments)});
    return make_column(grouping.aggregates.size() - 1, function.result_type);
  };
  const auto append_element = [&](const ExpressionList& arguments) {
    return builder.build_call(resolve_function("array_append", list_types(arguments)), arguments);
  };
  const ExpressionPtr empty_array = make_constant(make_array({}), get_array_type(value->type.id));
  ExpressionPtr extremes = empty_array;
  for (const std::string_view name : {"min", "max"})
    extremes = append_element({extremes, add_aggregate(name, {value})});
  // It is NULL without rows.
  const ExpressionPtr has_null =
      add_aggregate("bool_or", {make_expression(ExpressionKind::kIsNull, TypeId::kBool, {value})});
  BoundSelect result = project_source(
      std::make_unique<BoundSelect>(std::move(select)),
      {make_expression(ExpressionKind::kCase, empty_array->type,
                       {has_null, append_element({extremes, make_constant({}, value->type)}),
                        negate_if(true, has_null), extremes, empty_array})});
  result.grouping = std::move(grouping);
  return result;
}

}  // namespace

ExpressionPtr ExpressionBinder::bind_subquery(const ast::Expression& expression) {
  if (!rules_.allows_subqueries) {
    throw SqlError(SqlState::kFeatureNotSupported, "cannot use subquery in {}", rules_.name);
  }
  SubqueryBuilder subquery(state_, scope_, expression);
  const bool is_conditional = is_in_disjunction_ || builder_.get_conditional_depth() > 0;
  // The select list of EXISTS is never evaluated.
  std::optional<ExpressionBuilder::ConditionalRegion> region;
  if (expression.kind == Syntax::kExistsSubquery) region.emplace(builder_);
  const bool is_lazy = is_conditional || is_output_clause(rules_.name);
  const bool is_in_lazy_subquery = state_.lazy_subquery_depth > 0;
  state_.lazy_subquery_depth += is_lazy ? 1 : 0;
  BoundSelect select = subquery.bind_query();
  state_.lazy_subquery_depth -= is_lazy ? 1 : 0;
  region.reset();
  if (state_.view_recorder != nullptr && state_.expanding_views.empty()) {
    auto& types = state_.view_recorder->subquery_types[{expression.position, expression.kind}];
    types.clear();
    for (const auto& column : select.columns) types.push_back(column.type.id);
  }
  const bool is_comparison =
      expression.kind == Syntax::kInSubquery || expression.kind == Syntax::kQuantifiedSubquery;
  // PostgreSQL computes the assignments of an UPDATE before it waits for the row.
  const bool precedes_row_lock =
      rules_.name == "UPDATE" && state_.conflict_clause == nullptr && !subquery.follows_waits();
  // An unconditional subquery in WHERE runs first, because its result selects shards and keys.
  const bool is_deferred = (is_conditional && subquery.takes_locks()) ||
                           (subquery.can_observe_locks() && is_lazy && !precedes_row_lock) ||
                           (subquery.can_have_side_effects() && is_lazy) ||
                           ((is_in_lazy_subquery || !is_initial_clause(rules_.name)) &&
                            subquery.check_session_dependency(is_lazy || is_in_lazy_subquery) &&
                            !is_independent_subquery(select, is_comparison, state_) &&
                            !subquery.try_follow_input_rows());
  if (expression.kind == Syntax::kExistsSubquery && subquery.get_correlation().is_correlated)
    subquery.allow_matching("EXISTS");
  if (is_deferred && !is_comparison) {
    if (!subquery.get_correlation().is_correlated && expression.arguments.empty())
      subquery.allow_matching(std::to_string(static_cast<int>(expression.kind)));
    subquery.defer_execution();
  }
  if (expression.kind == Syntax::kExistsSubquery)
    return subquery.add_reference(Subquery::Kind::kExists, std::move(select), TypeId::kBool);
  // In SET (a, b) = (SELECT ...), the arguments are the index of the column and the column count.
  // The assignments share one subquery, which returns a record.
  if (expression.kind == Syntax::kScalarSubquery && !expression.arguments.empty()) {
    if (std::ssize(select.columns) != expression.arguments[1].integer) {
      throw SqlError(SqlState::kSyntaxError, "number of columns does not match number of values");
    }
    if (subquery.is_volatile() && select.columns.size() > 1) {
      throw SqlError(SqlState::kFeatureNotSupported,
                     "a multiple-column assignment from a volatile subquery is not supported");
    }
    ExpressionList fields;
    for (const auto& column : select.columns)
      fields.push_back(make_column(fields.size(), column.type));
    const std::vector<std::string_view> names(fields.size(), "field");
    const ExpressionPtr record = builder_.build_record(std::move(fields), names);
    return builder_.build_field(
        subquery.add_reference(Subquery::Kind::kScalar, project_select(std::move(select), {record}),
                               record->type),
        expression.arguments[0].integer);
  }
  if (expression.kind == Syntax::kScalarSubquery || expression.kind == Syntax::kArraySubquery) {
    if (select.columns.size() > 1 && &expression == compared_subquery_) {
      throw SqlError(SqlState::kFeatureNotSupported,
                     "comparing a row with a subquery of several columns is not supported")
          .with_hint("Use ANY (SELECT ...).");
    }
    if (select.columns.size() != 1) {
      throw SqlError(SqlState::kSyntaxError, "subquery must return only one column");
    }
    if (expression.kind == Syntax::kArraySubquery) {
      select = aggregate_into_array(builder_, std::move(select));
      const DataType type = select.columns[0].type;
      return make_expression(
          ExpressionKind::kCoalesce, type,
          {subquery.add_reference(Subquery::Kind::kScalar, std::move(select), type),
           make_constant(make_array({}), type)});
    }
    const DataType type = select.columns[0].type;
    state_.subquery_column_names[expression.subquery.get()] = select.columns[0].name;
    return subquery.add_reference(Subquery::Kind::kScalar, std::move(select), type);
  }

  Correlation& correlation = subquery.get_correlation();
  const bool is_joinable = expression.kind == Syntax::kInSubquery && !expression.is_negated &&
                           !is_deferred && !subquery.is_volatile() && !subquery.takes_locks() &&
                           rules_.condition != nullptr &&
                           is_conjunct(expression, *rules_.condition);
  const bool is_correlated =
      correlation.is_correlated || (is_joinable && state_.context.joins_in_subqueries);
  if (is_correlated || is_deferred || expression.kind == Syntax::kQuantifiedSubquery ||
      expression.arguments[0].kind == Syntax::kRow) {
    // x > ALL (...) is NOT (NOT x > ANY (...)).
    const bool is_all = expression.integer != 0;
    const size_t outer_binding_count = correlation.bindings.size();
    ExpressionPtr test = compare_with_subquery(expression, select, correlation);
    if (!is_correlated && !is_deferred && expression.kind == Syntax::kQuantifiedSubquery &&
        depends_only_on_extremes(*test)) {
      const std::vector<VariableBinding> bindings = std::exchange(correlation.bindings, {});
      correlation.is_correlated = false;
      ExpressionPtr operand = rewrite_expression(test->children[0], [&](const ExpressionPtr& node) {
        return node->kind == ExpressionKind::kVariable ? bindings[0].value : nullptr;
      });
      select = aggregate_extremes(builder_, std::move(select), test->children[1]);
      const DataType type = select.columns[0].type;
      return make_expression(
          {.kind = ExpressionKind::kArrayComparison,
           .type = TypeId::kBool,
           .index = is_all,
           .children = {std::move(operand),
                        subquery.add_reference(Subquery::Kind::kScalar, std::move(select), type)},
           .function = test->function});
    }
    // An untyped operand has no binding, and is part of `test` instead.
    if (is_deferred || is_correlated) {
      const bool has_untyped_operand =
          correlation.bindings.size() - outer_binding_count != select.columns.size();
      subquery.allow_matching(
          fmt::format("{} {} {}", expression.text, is_all,
                      has_untyped_operand ? format_expression(expression.arguments[0]) : ""));
    }
    test = negate_if(is_all, std::move(test));
    BoundSource source = is_correlated ? std::make_unique<BoundSelect>(std::move(select))
                                       : materialize_select(state_, std::move(select));
    correlation.is_correlated = true;
    return negate_if(is_all || expression.is_negated,
                     subquery.add_reference(Subquery::Kind::kAny,
                                            project_source(std::move(source), {std::move(test)}),
                                            TypeId::kBool));
  }

  ExpressionPtr value = bind_expression(expression.arguments[0]);
  validate_column_count(select.columns.size(), 1);
  ExpressionList operands = {std::move(value), make_column(0, select.columns[0].type)};
  builder_.coerce_comparison_operands(
      operands, resolve_equality(operands[0]->type, operands[1]->type).argument_types);
  const auto* operation = std::get_if<std::unique_ptr<BoundSetOperation>>(&select.source);
  const bool is_simple_union_all = expression.subquery->set_operation && operation != nullptr &&
                                   (*operation)->is_simple_union_all;
  const auto add_test = [&](BoundSelect rows, const ExpressionList& sides) {
    const uint32_t index =
        subquery.add_subquery(Subquery::Kind::kIn, project_select(std::move(rows), {sides[1]}));
    state_.subqueries[index].is_joinable |= is_joinable;
    state_.subqueries[index].is_simple_union_all = is_simple_union_all;
    return make_expression(ExpressionKind::kInSubquery, TypeId::kBool, {sides[0]}, index);
  };
  const ExpressionList keys = derive_key_operands(operands[0], operands[1]);
  if (keys.empty() || expression.is_negated)
    return negate_if(expression.is_negated, add_test(std::move(select), operands));
  // The two tests share one run of the subquery.
  const auto scan = std::get<CteScanNode>(materialize_select(state_, std::move(select)));
  ++state_.ctes[scan.cte_index].reference_count;
  const auto read_addresses = [&] { return project_source(scan, {operands[1]}); };
  return make_conjunction({add_test(read_addresses(), keys), add_test(read_addresses(), operands)});
}

ExpressionPtr ExpressionBinder::compare_with_subquery(const ast::Expression& expression,
                                                      const BoundSelect& select,
                                                      Correlation& correlation) {
  Operand left = bind_operand(expression.arguments[0]);
  validate_column_count(select.columns.size(), left.fields.size());
  Operand right{.is_row = left.is_row};
  for (ExpressionPtr& field : left.fields) {
    // An untyped literal or parameter gets its type from the comparison.
    if (field->type.id != TypeId::kUnknown) field = correlation.capture_value(std::move(field));
    const size_t index = right.fields.size();
    right.fields.push_back(make_column(index, select.columns[index].type));
  }
  const std::string_view symbol =
      expression.kind == Syntax::kInSubquery ? "=" : std::string_view(expression.text);
  ExpressionPtr test = left.is_row
                           ? compare_operands(symbol, left, right)
                           : builder_.build_operator(symbol, {left.fields[0], right.fields[0]});
  if (test->type.id != TypeId::kBool) {
    throw SqlError(SqlState::kDatatypeMismatch,
                   "row comparison operator must yield type boolean, not type {}",
                   format_type_name(test->type));
  }
  return test;
}

}  // namespace tessera
