#include "coordinator/session/literals/literal_statement.h"

#include <absl/algorithm/container.h>

#include "runtime/computation.h"
#include "sql/binder/binder.h"
#include "sql/plan/constant_operands.h"
#include "sql/plan/evaluator.h"
#include "sql/plan/plan_traversal.h"
#include "types/record_type_scope.h"
#include "types/utf8.h"

namespace tessera {
namespace {

// A longer text rarely recurs, and is compiled on another thread.
constexpr size_t kMaxTextSize = size_t{16} << 10;

// Whether the binder would have evaluated `expression` if its parameters were literals.
bool is_foldable(const ExpressionPtr& expression) {
  using enum ExpressionKind;
  uint32_t other_kinds = expression->kind_mask;
  for (const ExpressionKind kind : {kConstant, kParameter, kCall, kCast}) {
    other_kinds &= ~(1U << static_cast<int>(kind));
  }
  const auto replace_parameter = [](const ExpressionPtr& node) {
    return node->kind == kParameter ? make_constant({}, node->type) : nullptr;
  };
  return other_kinds == 0 &&
         rewrite_expression(expression, replace_parameter)->volatility == Volatility::kImmutable;
}

using ExpressionVisitor = absl::FunctionRef<void(ExpressionPtr&)>;

void visit_tree_expressions(const PlanNodePtr& node, ExpressionVisitor visitor) {
  if (!node) return;
  PlanOperation operation = node->operation;
  for_each_expression(operation, visitor);
  for (const PlanNodePtr& input : node->inputs) visit_tree_expressions(input, visitor);
}

void visit_plan_expressions(const StatementPlan& plan, ExpressionVisitor visitor) {
  visit_tree_expressions(plan.root, visitor);
  for (const Subquery& query : plan.subqueries) visit_tree_expressions(query.root, visitor);
  for (const CtePlan& query : plan.ctes) visit_tree_expressions(query.root, visitor);
}

ExpressionList list_foldable_expressions(const StatementPlan& plan) {
  ExpressionList expressions;
  visit_plan_expressions(plan, [&](const ExpressionPtr& root) {
    rewrite_expression(root, [&](const ExpressionPtr& part) -> ExpressionPtr {
      if (part->children.empty() || !part->contains_kind(ExpressionKind::kParameter)) return part;
      if (!is_foldable(part)) return nullptr;
      if (!absl::c_linear_search(expressions, part)) expressions.push_back(part);
      return part;
    });
  });
  return expressions;
}

// Whether the values of the literals can determine which calls the plan has.
bool has_literal_dependent_calls(const StatementPlan& plan) {
  bool is_found = false;
  visit_plan_expressions(
      plan, [&](const ExpressionPtr& root) { is_found |= can_parameters_decide_calls(*root); });
  return is_found;
}

// Only a constant can match the definition of a partial or expression index.
bool needs_constants(const DescriptorPtr& relation) {
  return absl::c_any_of(relation->indexes, [](const IndexDescriptor& index) {
    return !index.predicate.empty() ||
           absl::c_any_of(index.keys, [](const IndexKey& key) { return !key.expression.empty(); });
  });
}

// The modifier of an interval selects the unit of a literal, but not that of a parameter. That of a
// domain truncates a literal in a cast, and rejects a parameter.
bool differs_from_literal(DataType parameter_type) {
  return parameter_type.id == TypeId::kInterval || parameter_type.typmod != kNoTypmod;
}

bool is_equivalent(const CompiledStatement& generic, const CompiledStatement& specific) {
  return generic.is_cacheable && !generic.has_parameter_dependent_plan &&
         !has_literal_dependent_calls(*generic.plan) &&
         generic.result_columns == specific.result_columns &&
         generic.plan->scans.size() == specific.plan->scans.size() &&
         absl::c_none_of(generic.parameter_types, differs_from_literal) &&
         (generic.plan->scans.empty() || absl::c_none_of(generic.plan->relations, needs_constants));
}

// Whether each literal of `shape` was bound as a value of exactly its parameter's type.
bool has_literal_types(const CompiledStatement& generic, const StatementShape& shape,
                       const LiteralTypes& literal_types) {
  for (size_t index = 0; index < shape.positions.size(); ++index) {
    const auto entry = literal_types.find(shape.positions[index]);
    const bool is_number = shape.type_oids[index] != 0;
    if (entry == literal_types.end()
            ? !is_number
            : entry->second.size() != 1 || entry->second[0] != generic.parameter_types[index].id) {
      return false;
    }
  }
  return true;
}

Task<LiteralTypes> find_literal_types(SessionContext& session, const CompiledStatement& compiled) {
  BindingContext context = session.create_binding_context(compiled.relations);
  // The cache belongs to the loop's thread.
  context.stored_expression_cache = nullptr;
  LiteralTypes types;
  co_await run_computation(session.loop.event_loop, [&] {
    RecordTypeReferences record_types;
    const RecordTypeScope type_scope(&record_types);
    types = bind_statement(*compiled.syntax, context, {}, /*allows_undeclared_parameters=*/false)
                .literal_types;
  });
  co_return types;
}

}  // namespace

PlanCache::Key LiteralStatement::get_key() const {
  return {shape_.text, shape_.type_oids, /*is_template=*/true};
}

PreparedStatementPtr LiteralStatement::find_template(std::string_view text) {
  if (text.size() > kMaxTextSize || !extract_literals(text, shape_)) return nullptr;
  PreparedStatementPtr statement = compiler_.find_cached_statement(get_key());
  is_template_missing_ = statement == nullptr;
  if (!statement || !statement->compiled->plan) return nullptr;
  statement->literal_text = text;
  return statement;
}

bool LiteralStatement::bind_literals(Portal& portal) {
  const CompiledStatement& compiled = *portal.statement->compiled;
  EvaluationContext context{.functions = {session_.transaction.get_format_context()}};
  context.parameters.reserve(shape_.literals.size());
  try {
    for (const std::string& literal : shape_.literals) {
      const DataType type = compiled.parameter_types[context.parameters.size()];
      validate_utf8(literal);
      context.parameters.push_back(parse_text_value(literal, type, context.functions));
    }
  } catch (const SqlError&) {
    return false;
  }
  portal.parameters = std::move(context.parameters);
  return true;
}

Task<bool> LiteralStatement::fold_constants(const Portal& portal) {
  EvaluationContext context{.functions = {session_.transaction.get_format_context()},
                            .parameters = portal.parameters};
  try {
    co_await run_computation(session_.loop.event_loop, [&] {
      for (const ExpressionPtr& expression : portal.statement->compiled->foldable_expressions) {
        evaluate_expression(*expression, {}, context);
      }
    });
  } catch (const SqlError&) {
    co_return false;
  }
  co_return true;
}

Task<> LiteralStatement::offer_template(const CompiledStatement& compiled) {
  if (!is_template_missing_ || !compiled.plan || !compiler_.record_cache_miss(get_key())) co_return;
  const uint64_t generation = session_.catalog.get_generation();
  // An entry without a plan records that the shape has no template.
  CompiledStatement entry{.source = std::make_shared<ParsedText>(shape_.text)};
  try {
    const std::shared_ptr<const ParsedText> source = co_await compiler_.parse_text(shape_.text);
    std::vector<DataType> types;
    for (const uint32_t oid : shape_.type_oids) {
      types.emplace_back(find_type_by_oid(oid).value_or(TypeId::kUnknown));
    }
    const PreparedStatementPtr generic = co_await compiler_.compile_statement(
        source, source->statements.data(), std::move(types), ParameterPolicy::kDeclaredOnly);
    if (is_equivalent(*generic->compiled, compiled) &&
        has_literal_types(*generic->compiled, shape_,
                          co_await find_literal_types(session_, compiled))) {
      entry = *generic->compiled;
      entry.foldable_expressions = list_foldable_expressions(*entry.plan);
    }
  } catch (const SqlError& error) {
    if (!is_compilation_error(error)) throw;
  }
  compiler_.cache_statement(get_key(), generation,
                            std::make_shared<const CompiledStatement>(std::move(entry)));
}

}  // namespace tessera
