#include "sql/functions/json_path_evaluator.h"

#include <absl/cleanup/cleanup.h>

#include <cmath>

#include "sql/functions/regular_expression.h"
#include "types/json_text.h"
#include "types/numeric.h"

namespace tessera {
namespace {

using Kind = PathNode::Kind;
// nullopt is unknown.
using Truth = std::optional<bool>;

// Nested wildcards take exponential time, which no row-level check would interrupt.
constexpr size_t kMaxStepCount = 20'000'000;
// The descent through the path and the one through the document share the stack.
constexpr int kMaxRecursionDepth = 3000;

[[noreturn]] void throw_path_error(SqlState sqlstate, std::string_view message) {
  throw JsonPathError({sqlstate, "{}", message});
}

// Gives `variable` the value `value` until the result is destroyed.
template <typename Type>
auto assign_temporarily(Type& variable, Type value) {
  return absl::Cleanup(
      [&variable, old_value = std::exchange(variable, value)] { variable = old_value; });
}

bool consume_items(JsonbView container, ItemConsumer consume) {
  for (size_t index = 0, size = container.get_size(); index < size; ++index) {
    if (!consume(container.get_item(index))) return false;
  }
  return true;
}

// Errors of `compute`, such as a division by zero, count as those of the path.
template <typename Function>
bool consume_number(const Function& compute, ItemConsumer consume) {
  JsonbBuilder builder;
  try {
    builder.add_number(compute());
  } catch (const SqlError& error) {
    throw JsonPathError(error);
  }
  return consume(JsonbView(builder.build_document()));
}

Value convert_through_double(JsonbView item) {
  constexpr std::string_view kMessage =
      "jsonpath item method .double() can only be applied to a string or number in the range of "
      "double precision";
  const bool is_string = item.get_type() == JsonType::kString;
  if (!is_string && item.get_type() != JsonType::kNumber)
    throw_path_error(SqlState::kNonNumericJsonItem, kMessage);
  Value number;
  try {
    number = parse_text_value(is_string ? std::string(item.get_string())
                                        : format_value(item.get_number(), TypeId::kNumeric),
                              TypeId::kFloat8, {});
  } catch (const SqlError&) {
    throw_path_error(SqlState::kNonNumericJsonItem, kMessage);
  }
  if (!std::isfinite(number.get_float())) throw_path_error(SqlState::kNonNumericJsonItem, kMessage);
  return is_string
             ? parse_numeric_text(format_value(number, TypeId::kFloat8, {.extra_float_digits = 0}))
             : item.get_number();
}

Value apply_numeric_method(std::string_view name, JsonbView item) {
  if (name == "double") return convert_through_double(item);
  if (item.get_type() != JsonType::kNumber)
    throw_path_error(
        SqlState::kNonNumericJsonItem,
        fmt::format("jsonpath item method .{}() can only be applied to a numeric value", name));
  const Value number = item.get_number();
  if (name == "abs") return get_numeric_sign(number) < 0 ? negate_numeric(number) : number;
  return round_numeric(number, 0, name == "floor" ? RoundingMode::kFloor : RoundingMode::kCeiling);
}

Truth compare_items(std::string_view symbol, JsonbView left, JsonbView right) {
  const JsonType type = left.get_type();
  if (symbol == "starts with") {
    return type == JsonType::kString && right.get_type() == type
               ? Truth(left.get_string().starts_with(right.get_string()))
               : std::nullopt;
  }
  if (type != right.get_type())
    return type == JsonType::kNull || right.get_type() == JsonType::kNull ? Truth(symbol == "!=")
                                                                          : std::nullopt;
  if (left.is_container()) return std::nullopt;
  const int order = compare_jsonb(left, right);
  return symbol == "!=" ? order != 0
         : order == 0   ? symbol.ends_with('=')
                        : symbol[0] == (order < 0 ? '<' : '>');
}

// Each `evaluate` method passes items to `consume`, and returns false once that has.
class PathEvaluator {
 public:
  PathEvaluator(bool is_strict, JsonbView root, JsonbView variables, FunctionContext& context)
      : is_strict_(is_strict),
        reports_mismatches_(is_strict),
        root_(root),
        current_(root),
        variables_(variables),
        context_(context) {}

  bool evaluate_node(const PathNode& node, ItemConsumer consume) {
    const auto depth_guard = count_step();
    switch (node.kind) {
      case Kind::kLiteral:
        return consume(JsonbView(node.literal));
      case Kind::kRoot:
        return consume(root_);
      case Kind::kCurrent:
        return consume(current_);
      case Kind::kLast:
        return consume_number([&] { return Value::from_numeric(last_index_); }, consume);
      case Kind::kVariable:
        if (const auto value = variables_.find_member(node.text)) return consume(*value);
        throw SqlError(SqlState::kUndefinedObject, "could not find jsonpath variable \"{}\"",
                       node.text);
      case Kind::kSign:
        return evaluate_sign(node, consume);
      case Kind::kArithmetic:
        return evaluate_arithmetic(node, consume);
      default:
        break;
    }
    if (node.is_predicate()) {
      const Truth truth = test_predicate(node);
      return consume(JsonbView(parse_jsonb_text(!truth ? "null" : *truth ? "true" : "false")));
    }
    const bool unwraps = node.kind == Kind::kMember || node.kind == Kind::kAllMembers ||
                         node.kind == Kind::kFilter ||
                         (node.kind == Kind::kMethod && node.text != "size" && node.text != "type");
    const auto apply = [&](JsonbView item) { return evaluate_accessor(node, item, consume); };
    return unwraps ? evaluate_unwrapped(node.children[0], apply)
                   : evaluate_node(node.children[0], apply);
  }

  // For a caller that needs only whether there is an item.
  bool evaluate_tested_node(const PathNode& node, ItemConsumer consume) {
    if (is_strict_ || node.kind != Kind::kSign) return evaluate_node(node, consume);
    return std::ranges::all_of(collect_items(node.children[0]), [&](const Value& operand) {
      return JsonbView(operand).get_type() != JsonType::kNumber || consume(JsonbView(operand));
    });
  }

 private:
  [[nodiscard]] auto count_step() -> decltype(assign_temporarily(std::declval<int&>(), 0)) {
    if (++step_count_ > kMaxStepCount || depth_ > kMaxRecursionDepth) {
      throw SqlError(SqlState::kStatementTooComplex,
                     "a jsonpath can take at most {} steps, {} of them nested", kMaxStepCount,
                     kMaxRecursionDepth);
    }
    return assign_temporarily(depth_, depth_ + 1);
  }

  // In lax mode, an array stands for its elements.
  bool evaluate_unwrapped(const PathNode& node, ItemConsumer consume) {
    return evaluate_node(node, [&](JsonbView item) {
      return !is_strict_ && item.get_type() == JsonType::kArray ? consume_items(item, consume)
                                                                : consume(item);
    });
  }

  Row collect_items(const PathNode& node, bool unwraps = true) {
    Row items;
    size_t byte_count = 0;
    const auto add_item = [&](JsonbView item) {
      check_value_size(byte_count += items.emplace_back(item.to_value()).get_memory_size());
      return true;
    };
    unwraps ? evaluate_unwrapped(node, add_item) : evaluate_node(node, add_item);
    return items;
  }

  [[nodiscard]] bool handle_mismatch(SqlState sqlstate, std::string_view message) const {
    if (reports_mismatches_) throw_path_error(sqlstate, message);
    return true;
  }

  bool evaluate_accessor(const PathNode& node, JsonbView item, ItemConsumer consume) {
    const auto depth_guard = count_step();
    const bool is_object = item.get_type() == JsonType::kObject;
    const bool is_array = item.get_type() == JsonType::kArray;
    const bool needs_array = node.kind == Kind::kAllElements || node.kind == Kind::kElements ||
                             (node.kind == Kind::kMethod && node.text == "size");
    if (needs_array && !is_array && is_strict_)
      return handle_mismatch(SqlState::kJsonArrayNotFound,
                             "jsonpath accessor can only be applied to an array");
    switch (node.kind) {
      case Kind::kMember:
        if (const auto member = is_object ? item.find_member(node.text) : std::nullopt)
          return consume(*member);
        return handle_mismatch(SqlState::kJsonMemberNotFound,
                               "JSON value is not an object with the requested key");
      case Kind::kAllMembers:
        return is_object
                   ? consume_items(item, consume)
                   : handle_mismatch(
                         SqlState::kJsonObjectNotFound,
                         "jsonpath wildcard member accessor can only be applied to an object");
      case Kind::kDescendants: {
        const auto guard = assign_temporarily(reports_mismatches_, false);
        return evaluate_descendants(node, item, 0, consume);
      }
      case Kind::kAllElements:
        return is_array ? consume_items(item, consume) : consume(item);
      case Kind::kElements:
        return evaluate_subscripts(node, item, consume);
      case Kind::kFilter:
        return test_filter(node.children[1], item) != true || consume(item);
      default:
        break;
    }
    if (node.text == "type") {
      JsonbBuilder builder;
      builder.add_string(get_json_type_name(item.get_type()));
      return consume(JsonbView(builder.build_document()));
    }
    return consume_number(
        [&] {
          return node.text == "size"
                     ? Value::from_numeric(is_array ? static_cast<int64_t>(item.get_size()) : 1)
                     : apply_numeric_method(node.text, item);
        },
        consume);
  }

  bool evaluate_descendants(const PathNode& node, JsonbView item, uint32_t level,
                            ItemConsumer consume) {
    const auto depth_guard = count_step();
    const bool selects_leaves =
        node.first_level == PathNode::kLastLevel && node.last_level == PathNode::kLastLevel;
    if ((level >= node.first_level || (selects_leaves && level > 0 && !item.is_container())) &&
        !consume(item))
      return false;
    return level == node.last_level || consume_items(item, [&](JsonbView child) {
             return evaluate_descendants(node, child, level + 1, consume);
           });
  }

  int64_t evaluate_index(const PathNode& node, int64_t size) {
    const auto guard = assign_temporarily(last_index_, size - 1);
    const Row items = collect_items(node, false);
    std::optional<int64_t> index;
    if (items.size() == 1 && JsonbView(items[0]).get_type() == JsonType::kNumber) {
      index = convert_numeric_to_exact_integer(
          round_numeric(JsonbView(items[0]).get_number(), 0, RoundingMode::kTowardZero));
    }
    if (!index || !std::in_range<int32_t>(*index))
      throw_path_error(SqlState::kInvalidJsonSubscript,
                       "jsonpath array subscript is not a single integer");
    return *index;
  }

  bool evaluate_subscripts(const PathNode& node, JsonbView item, ItemConsumer consume) {
    const bool is_array = item.get_type() == JsonType::kArray;
    const int64_t size = is_array ? static_cast<int64_t>(item.get_size()) : 1;
    for (const PathNode& subscript : std::span(node.children).subspan(1)) {
      const bool is_range = subscript.kind == Kind::kRange;
      const int64_t first = evaluate_index(is_range ? subscript.children[0] : subscript, size);
      const int64_t last = is_range ? evaluate_index(subscript.children[1], size) : first;
      if (reports_mismatches_ && (first < 0 || first > last || last >= size))
        throw_path_error(SqlState::kInvalidJsonSubscript,
                         "jsonpath array subscript is out of bounds");
      for (int64_t index = std::max<int64_t>(first, 0); index <= std::min(last, size - 1);
           ++index) {
        if (!consume(is_array ? item.get_item(index) : item)) return false;
      }
    }
    return true;
  }

  bool evaluate_sign(const PathNode& node, ItemConsumer consume) {
    return std::ranges::all_of(collect_items(node.children[0]), [&](const Value& operand) {
      const JsonbView item(operand);
      if (item.get_type() != JsonType::kNumber)
        throw_path_error(SqlState::kJsonNumberNotFound,
                         "operand of unary jsonpath operator is not a numeric value");
      return consume_number(
          [&] { return node.text == "-" ? negate_numeric(item.get_number()) : item.get_number(); },
          consume);
    });
  }

  bool evaluate_arithmetic(const PathNode& node, ItemConsumer consume) {
    const Row operands[] = {collect_items(node.children[0]), collect_items(node.children[1])};
    for (const Row& items : operands) {
      if (items.size() != 1 || JsonbView(items[0]).get_type() != JsonType::kNumber) {
        throw_path_error(
            SqlState::kSingletonJsonItemRequired,
            fmt::format("operand of jsonpath operator {} is not a single numeric value",
                        node.text));
      }
    }
    constexpr Value (*kOperations[])(const Value&, const Value&) = {
        add_numerics, subtract_numerics, multiply_numerics, divide_numerics,
        compute_numeric_remainder};
    const auto operation = kOperations[std::string_view("+-*/%").find(node.text)];
    return consume_number(
        [&] {
          return operation(JsonbView(operands[0][0]).get_number(),
                           JsonbView(operands[1][0]).get_number());
        },
        consume);
  }

  Truth test_filter(const PathNode& predicate, JsonbView item) {
    const auto guard = assign_temporarily(current_, item);
    return test_predicate(predicate);
  }

  Truth test_predicate(const PathNode& node) {
    if (node.kind == Kind::kAnd || node.kind == Kind::kOr) {
      const bool deciding_value = node.kind == Kind::kOr;
      const Truth left = test_predicate(node.children[0]);
      if (left == deciding_value) return left;
      const Truth right = test_predicate(node.children[1]);
      return right == !deciding_value ? left : right;
    }
    if (node.kind == Kind::kNot || node.kind == Kind::kIsUnknown) {
      const Truth operand = test_predicate(node.children[0]);
      return node.kind == Kind::kIsUnknown ? Truth(!operand)
             : operand                     ? Truth(!*operand)
                                           : std::nullopt;
    }
    try {
      if (node.kind != Kind::kExists) return test_pairs(node);
      bool exists = false;
      evaluate_tested_node(node.children[0], [&](JsonbView) {
        exists = true;
        return is_strict_;
      });
      return exists;
    } catch (const JsonPathError&) {
      return std::nullopt;
    }
  }

  Truth match_pattern(const PathNode& node, JsonbView item) {
    if (item.get_type() != JsonType::kString) return std::nullopt;
    const auto has_flag = [&](char flag) { return node.text.find(flag) != std::string::npos; };
    const uint32_t flags =
        (has_flag('i') ? kIgnoresCase : 0) | (has_flag('s') ? 0 : kExcludesNewlines) |
        (has_flag('m') ? kAnchorsAtNewlines : 0) | (has_flag('q') ? kIsLiteralPattern : 0);
    const std::string_view text = item.get_string();
    return RE2::PartialMatch({text.data(), text.size()},
                             *compile_pattern(node.literal, flags, text, context_).expression);
  }

  // In lax mode a true pair decides, and in strict mode an unknown one.
  Truth test_pairs(const PathNode& node) {
    const Row left_items = collect_items(node.children[0]);
    const Row right_items = node.kind == Kind::kLikeRegex
                                ? Row(1)
                                : collect_items(node.children[1], node.text != "starts with");
    Truth result = false;
    for (const Value& left : left_items) {
      for (const Value& right : right_items) {
        const auto depth_guard = count_step();
        const Truth truth = right.is_null()
                                ? match_pattern(node, JsonbView(left))
                                : compare_items(node.text, JsonbView(left), JsonbView(right));
        if (is_strict_ ? !truth : truth == true) return truth;
        if (truth != false) result = truth;
      }
    }
    return result;
  }

  bool is_strict_;
  // An accessor that does not fit its item is an error.
  bool reports_mismatches_;
  JsonbView root_;
  JsonbView current_;
  JsonbView variables_;
  FunctionContext& context_;
  int64_t last_index_ = 0;
  size_t step_count_ = 0;
  int depth_ = 0;
};

}  // namespace

void evaluate_json_path(const JsonPath& path, JsonbView document, JsonbView variables,
                        FunctionContext& context, bool is_existence_test, ItemConsumer consume) {
  PathEvaluator evaluator(path.is_strict, document, variables, context);
  is_existence_test ? evaluator.evaluate_tested_node(path.root, consume)
                    : evaluator.evaluate_node(path.root, consume);
}

}  // namespace tessera
