#include "sql/plan/evaluator.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

#include "runtime/computation.h"
#include "sql/functions/prefilter.h"
#include "sql/plan/session_accesses.h"
#include "types/array.h"
#include "types/comparison.h"

namespace tessera {

namespace {

using Arguments = absl::InlinedVector<Value, 3>;

// Unwinds the evaluator; see SessionEvaluation.
struct PendingCall {
  const Expression* node;
  Arguments arguments;
};

struct CallLog {
  SessionServices& services;
  Row& results;
  size_t next_index = 0;
};

struct LetFrame {
  const Value& value;
  const LetFrame* outer_frame;
};

// The functions for single kinds are not inlined, which keeps the recursion's frames small.
class Evaluator {
 public:
  Evaluator(std::span<const Value> row, EvaluationContext& context, CallLog* call_log)
      : row_(row), context_(context), call_log_(call_log) {}

  Value evaluate_node(const Expression& node) {
    const Value* leaf = find_leaf_value(node);
    return leaf != nullptr ? *leaf : evaluate_inner_node(node);
  }

  // Finds the next call of a stored function without the exception, which costs as much as a short
  // call, if only leaves and completed calls precede it. Returns false if the search must end.
  bool find_leading_call(const Expression& node, PendingCall& call) {
    if (find_leaf_value(node) != nullptr) return true;
    if (node.kind == ExpressionKind::kCall || node.kind == ExpressionKind::kCast) {
      for (const ExpressionPtr& child : node.children) {
        if (!find_leading_call(*child, call)) break;
      }
      return false;
    }
    const auto is_logged = [](const ExpressionPtr& child) {
      return child->can_suspend() || child->volatility == Volatility::kVolatile;
    };
    if (!node.user_function || std::ranges::any_of(node.children, is_logged)) return false;
    call.arguments.clear();
    if (evaluate_arguments(node, call.arguments) && node.session_function->is_strict) return true;
    if (call_log_->next_index++ < call_log_->results.size()) return true;
    call.node = &node;
    return false;
  }

 private:
  [[nodiscard]] const Value* find_leaf_value(const Expression& node) const {
    if (node.kind == ExpressionKind::kColumn) return &row_[node.index];
    if (node.kind == ExpressionKind::kConstant) return &node.value;
    if (node.kind == ExpressionKind::kParameter) return &context_.parameters[node.index];
    return nullptr;
  }

  // Avoids the copy of a leaf, whose reference count can be shared with other threads.
  const Value& evaluate_operand(const Expression& node, Value& storage) {
    const Value* leaf = find_leaf_value(node);
    return leaf != nullptr ? *leaf : storage = evaluate_inner_node(node);
  }

  Value evaluate_inner_node(const Expression& node) {
    switch (node.kind) {
      case ExpressionKind::kCall:
        return node.function->comparison ? evaluate_comparison(node) : evaluate_call(node);
      case ExpressionKind::kCast:
        if (node.cast.is_identity()) return evaluate_node(*node.children[0]);
        return evaluate_cast(node);
      case ExpressionKind::kAnd:
      case ExpressionKind::kOr:
        return evaluate_connective(node);
      case ExpressionKind::kNot:
      case ExpressionKind::kIsNull:
      case ExpressionKind::kIsTrue:
      case ExpressionKind::kIsFalse:
        return evaluate_test(node);
      case ExpressionKind::kIsDistinct:
        return evaluate_comparison(node);
      case ExpressionKind::kCase:
        return evaluate_case(node);
      case ExpressionKind::kCoalesce:
        return evaluate_coalesce(node);
      case ExpressionKind::kInList:
      case ExpressionKind::kInSubquery:
        return evaluate_membership(node);
      case ExpressionKind::kArrayComparison:
        return evaluate_array_comparison(node);
      case ExpressionKind::kGreatest:
      case ExpressionKind::kLeast:
        return evaluate_extremum(node);
      case ExpressionKind::kLet:
        return evaluate_let(node);
      case ExpressionKind::kLetValue:
        return get_let_value(node);
      case ExpressionKind::kMapArray:
        return evaluate_array_map(node);
      case ExpressionKind::kSubquery:
        return context_.subqueries[node.index].get_values()[0];
      case ExpressionKind::kVariable:
        return context_.variables[node.index];
      case ExpressionKind::kSessionCall:
      case ExpressionKind::kSubplan:
        return evaluate_session_call(node);
      default:
        fail_evaluation(node);
    }
  }

  [[noreturn, gnu::noinline]] static void fail_evaluation(const Expression& node) {
    throw SqlError(SqlState::kInternalError, "cannot evaluate an expression of kind {} here",
                   static_cast<int>(node.kind));
  }

  [[gnu::noinline]] Value evaluate_comparison(const Expression& node) {
    Value left_storage;
    Value right_storage;
    const Value& left = evaluate_operand(*node.children[0], left_storage);
    const Value& right = evaluate_operand(*node.children[1], right_storage);
    if (node.kind == ExpressionKind::kIsDistinct) {
      return Value::from_bool(!are_values_equal(left, right));
    }
    if (left.is_null() || right.is_null()) return {};
    return Value::from_bool(
        test_comparison(*node.function->comparison, compare_values(left, right)));
  }

  // A function takes at most about 100 ns for each byte of its arguments, or 1 ns for each pair of
  // bytes from two of them.
  void reject_long_call(std::span<const Value> arguments) const {
    constexpr size_t kMaxByteCount = size_t{256} << 10;
    constexpr size_t kMaxPairCount = size_t{32} << 20;
    if (!context_.rejects_long_calls) return;
    size_t byte_count = 0;
    size_t pair_count = 0;
    for (const Value& argument : arguments) {
      const size_t size = argument.get_memory_size() - sizeof(Value);
      pair_count += byte_count * size;
      byte_count += size;
    }
    if (byte_count > kMaxByteCount || pair_count > kMaxPairCount) {
      throw LongCall();
    }
  }

  [[gnu::noinline]] Value evaluate_cast(const Expression& node) {
    Value operand = evaluate_node(*node.children[0]);
    reject_long_call({&operand, 1});
    return apply_cast(node.cast, std::move(operand), context_.functions);
  }

  // Returns whether any argument is NULL.
  bool evaluate_arguments(const Expression& node, Arguments& arguments) {
    bool has_null = false;
    for (const ExpressionPtr& child : node.children) {
      has_null |= arguments.emplace_back(evaluate_node(*child)).is_null();
    }
    return has_null;
  }

  [[gnu::noinline]] Value evaluate_prefilter(const Expression& condition) {
    // An exception costs more than the transfer of many rows, so few rows may raise one.
    constexpr uint64_t kInitialFailureCount = 16;
    constexpr uint64_t kRowsPerFailure = 256;
    if (context_.prefilter_failure_count >=
        kInitialFailureCount + ++context_.prefilter_row_count / kRowsPerFailure)
      return Value::from_bool(true);
    const LetFrame* const frame = let_frame_;
    try {
      return evaluate_node(condition);
    } catch (const SqlError&) {
      Computation::throw_if_interrupted();
      let_frame_ = frame;
      ++context_.prefilter_failure_count;
      return Value::from_bool(true);
    }
  }

  [[gnu::noinline]] Value evaluate_call(const Expression& node) {
    const ScalarFunction& function = *node.function;
    if (!function.is_strict && function.name == kPrefilterRow)
      return evaluate_prefilter(*node.children[0]);
    Arguments arguments;
    if (evaluate_arguments(node, arguments) && function.is_strict) return {};
    Computation::throw_if_interrupted();
    if (context_.rejects_long_calls && function.can_be_long) throw LongCall();
    reject_long_call(arguments);
    if (function.reads_types) return call_with_types(node, arguments);
    if (call_log_ == nullptr || function.volatility != Volatility::kVolatile) {
      return function.implementation(arguments, context_.functions);
    }
    if (call_log_->next_index == call_log_->results.size()) {
      call_log_->results.push_back(function.implementation(arguments, context_.functions));
    }
    return call_log_->results[call_log_->next_index++];
  }

  [[gnu::noinline]] Value call_with_types(const Expression& node, const Arguments& arguments) {
    absl::InlinedVector<TypeId, 16> types;
    for (const ExpressionPtr& child : node.children) types.push_back(child->type.id);
    context_.functions.argument_types = types;
    context_.functions.result_type = node.type.id;
    return node.function->implementation(arguments, context_.functions);
  }

  [[gnu::noinline]] Value evaluate_array_comparison(const Expression& node) {
    Value operand_storage;
    const Value& operand = evaluate_operand(*node.children[0], operand_storage);
    if (!can_sort_array(node)) {
      Value array_storage;
      return compare_with_elements(
          node, operand, evaluate_operand(*node.children[1], array_storage), context_.functions);
    }
    const Value is_member = search_sorted_values(operand, load_sorted_elements(*node.children[1]));
    return is_member.is_null() ? Value()
                               : Value::from_bool(is_member.get_bool() == (node.index == 0));
  }

  const Row& load_sorted_elements(const Expression& array) {
    Arguments inputs;
    visit_expression(array, [&](const Expression& node) {
      if (node.kind == ExpressionKind::kParameter || node.kind == ExpressionKind::kVariable) {
        inputs.push_back(evaluate_node(node));
      }
    });
    std::vector<SortedArray>& entries = context_.sorted_arrays;
    const auto entry = std::ranges::find(entries, &array, &SortedArray::node);
    if (entry != entries.end() && std::ranges::equal(entry->inputs, inputs)) return entry->elements;
    const size_t index = entry - entries.begin();
    if (index == entries.size()) entries.emplace_back();
    // The evaluation can add entries.
    Row elements = sort_array_elements(evaluate_node(array));
    entries[index] = {&array, Row(inputs.begin(), inputs.end()), std::move(elements)};
    return entries[index].elements;
  }

  [[nodiscard]] const Value* find_earlier_result(const Expression& node,
                                                 const Arguments& arguments) const {
    if (!context_.call_results) return nullptr;
    const auto entry = context_.call_results->find(&node);
    return entry != context_.call_results->end() &&
                   std::ranges::equal(entry->second.arguments, arguments)
               ? &entry->second.result
               : nullptr;
  }

  [[gnu::noinline]] Value evaluate_session_call(const Expression& node) {
    if (call_log_ == nullptr) fail_evaluation(node);
    Arguments arguments;
    const bool is_subplan = node.kind == ExpressionKind::kSubplan;
    if (evaluate_arguments(node, arguments) && !is_subplan && node.session_function->is_strict) {
      return {};
    }
    if (call_log_->next_index == call_log_->results.size()) {
      std::optional<Value> result;
      if (const Value* earlier_result = find_earlier_result(node, arguments)) {
        result = *earlier_result;
      } else if (!is_subplan) {
        if (const LoopAccess access; access.is_granted()) {
          result = call_log_->services.try_call_function(*node.session_function, arguments);
        }
      } else if (const Value* known = context_.subplan_runner->find_result(node.index, arguments)) {
        result = *known;
      }
      if (!result) throw PendingCall{&node, std::move(arguments)};
      call_log_->results.push_back(std::move(*result));
    }
    return call_log_->results[call_log_->next_index++];
  }

  // Returns nullptr if the elements of `node`, a kOr or a kInList, must be tested one by one.
  MembershipIndex* find_membership_index(const Expression& node) {
    if (node.children.size() < MembershipIndex::kMinElementCount) return nullptr;
    MembershipIndex& index =
        context_.membership_indexes.try_emplace(&node, node, context_).first->second;
    return index.get_operands().empty() ? nullptr : &index;
  }

  [[gnu::noinline]] Value evaluate_connective(const Expression& node) {
    const bool deciding_value = node.kind == ExpressionKind::kOr;
    if (MembershipIndex* index = deciding_value ? find_membership_index(node) : nullptr) {
      Arguments operands;
      for (const ExpressionPtr& operand : index->get_operands()) {
        operands.push_back(evaluate_node(*operand));
      }
      return index->test_membership(operands);
    }
    bool has_null = false;
    for (const ExpressionPtr& child : node.children) {
      const Value value = evaluate_node(*child);
      if (value.is_null()) {
        has_null = true;
      } else if (value.get_bool() == deciding_value) {
        return Value::from_bool(deciding_value);
      }
    }
    return has_null ? Value() : Value::from_bool(!deciding_value);
  }

  [[gnu::noinline]] Value evaluate_test(const Expression& node) {
    Value storage;
    const Value& operand = evaluate_operand(*node.children[0], storage);
    if (node.kind == ExpressionKind::kIsNull) return Value::from_bool(operand.is_null());
    if (operand.is_null()) {
      return node.kind == ExpressionKind::kNot ? Value() : Value::from_bool(false);
    }
    return Value::from_bool(operand.get_bool() == (node.kind == ExpressionKind::kIsTrue));
  }

  [[gnu::noinline]] Value evaluate_case(const Expression& node) {
    for (size_t index = 0; index + 1 < node.children.size(); index += 2) {
      if (evaluate_node(*node.children[index]).is_true()) {
        return evaluate_node(*node.children[index + 1]);
      }
    }
    return evaluate_node(*node.children.back());
  }

  [[gnu::noinline]] Value evaluate_coalesce(const Expression& node) {
    for (const ExpressionPtr& child : node.children) {
      Value value = evaluate_node(*child);
      if (!value.is_null()) return value;
    }
    return {};
  }

  [[gnu::noinline]] Value evaluate_membership(const Expression& node) {
    Value operand_storage;
    const Value& operand = evaluate_operand(*node.children[0], operand_storage);
    if (node.kind == ExpressionKind::kInSubquery) {
      const SubqueryResult& result = context_.subqueries[node.index];
      if (result.is_unrestricted) return Value::from_bool(true);
      return search_sorted_values(operand, result.get_values());
    }
    if (!node.sorted_constants.empty()) return search_sorted_values(operand, node.sorted_constants);
    // As in PostgreSQL, the calls of all elements run.
    const bool evaluates_all = node.volatility == Volatility::kVolatile || node.can_suspend();
    if (operand.is_null() && !evaluates_all) return {};
    if (MembershipIndex* index = find_membership_index(node)) {
      return operand.is_null() ? Value() : index->test_membership({&operand, 1});
    }
    bool has_null = operand.is_null();
    bool has_match = false;
    for (const ExpressionPtr& child : std::span(node.children).subspan(1)) {
      Value element_storage;
      const Value& element = evaluate_operand(*child, element_storage);
      has_match |= !operand.is_null() && are_values_equal(operand, element);
      if (has_match && !evaluates_all) break;
      has_null |= element.is_null();
    }
    return has_null && !has_match ? Value() : Value::from_bool(has_match);
  }

  [[gnu::noinline]] Value evaluate_extremum(const Expression& node) {
    const ComparisonKind replacing_order =
        node.kind == ExpressionKind::kGreatest ? ComparisonKind::kGreater : ComparisonKind::kLess;
    Value result;
    for (const ExpressionPtr& child : node.children) {
      Value value = evaluate_node(*child);
      if (value.is_null()) continue;
      if (result.is_null() || test_comparison(replacing_order, compare_values(value, result))) {
        result = std::move(value);
      }
    }
    return result;
  }

  [[nodiscard]] const Value& get_let_value(const Expression& node) const {
    const LetFrame* frame = let_frame_;
    for (uint32_t depth = node.index; depth > 0; --depth) frame = frame->outer_frame;
    return frame->value;
  }

  Value evaluate_let_body(const Expression& node, const Value& value) {
    const LetFrame frame{value, let_frame_};
    let_frame_ = &frame;
    Value result = evaluate_node(*node.children[1]);
    let_frame_ = frame.outer_frame;
    return result;
  }

  [[gnu::noinline]] Value evaluate_let(const Expression& node) {
    return evaluate_let_body(node, evaluate_node(*node.children[0]));
  }

  [[gnu::noinline]] Value evaluate_array_map(const Expression& node) {
    const Value array = evaluate_node(*node.children[0]);
    if (array.is_null()) return {};
    reject_long_call({&array, 1});
    return transform_array(array,
                           [&](const Value& element) { return evaluate_let_body(node, element); });
  }

  std::span<const Value> row_;
  EvaluationContext& context_;
  CallLog* call_log_;
  const LetFrame* let_frame_ = nullptr;
};

}  // namespace

Value evaluate_expression(const Expression& expression, std::span<const Value> row,
                          EvaluationContext& context) {
  return Evaluator(row, context, nullptr).evaluate_node(expression);
}

std::optional<Value> SessionEvaluation::try_evaluate(const Expression& expression,
                                                     std::span<const Value> row) {
  CallLog call_log{services_, call_results_};
  Evaluator evaluator(row, context_, &call_log);
  PendingCall call{};
  evaluator.find_leading_call(expression, call);
  call_log.next_index = 0;
  try {
    if (call.node == nullptr) return evaluator.evaluate_node(expression);
  } catch (PendingCall& thrown_call) {
    call = std::move(thrown_call);
  }
  pending_node_ = call.node;
  pending_arguments_.assign(call.arguments.begin(), call.arguments.end());
  return std::nullopt;
}

Task<> SessionEvaluation::run_pending_call() {
  Task<Value> result =
      pending_node_->kind == ExpressionKind::kSubplan
          ? context_.subplan_runner->run_subplan(pending_node_->index, pending_arguments_)
          : services_.call_function(*pending_node_->session_function, pending_arguments_);
  call_results_.push_back(co_await result);
  if (context_.call_results && pending_node_->is_row_independent())
    (*context_.call_results)[pending_node_] = {pending_arguments_, call_results_.back()};
  if (!can_change_settings(*pending_node_)) co_return;
  services_.update_format_context(context_.functions);
  if (context_.subplan_runner != nullptr) co_await context_.subplan_runner->rerun_hoisted_calls();
  context_.sorted_arrays.clear();
  context_.membership_indexes.clear();
}

Value evaluate_constant_expression(const Expression& expression, FunctionContext& context) {
  EvaluationContext evaluation_context{.functions = context};
  Value result = evaluate_expression(expression, {}, evaluation_context);
  context = evaluation_context.functions;
  return result;
}

}  // namespace tessera
