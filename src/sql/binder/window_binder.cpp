#include "sql/binder/window_binder.h"

#include <absl/algorithm/container.h>

#include "sql/binder/collation.h"
#include "sql/binder/linguistic_order.h"
#include "sql/binder/select_list.h"
#include "sql/parser/parser.h"

namespace tessera {
namespace {

// Returns the types of the offset and of the arithmetic for a RANGE frame over `key_type`. Integers
// are added as numerics, which cannot overflow.
std::pair<TypeId, TypeId> select_range_types(TypeId key_type) {
  using enum TypeId;
  if (is_integer_type(key_type)) return {kInt8, kNumeric};
  switch (key_type) {
    case kNumeric:
      return {kNumeric, kNumeric};
    case kFloat4:
    case kFloat8:
      return {kFloat8, kFloat8};
    case kDate:
      return {kInterval, kTimestamp};
    case kTimestamp:
    case kTimestamptz:
    case kInterval:
      return {kInterval, key_type};
    default:
      throw SqlError(SqlState::kFeatureNotSupported,
                     "RANGE with offset PRECEDING/FOLLOWING is not supported for column type {}",
                     format_type_name(key_type));
  }
}

}  // namespace

ExpressionPtr WindowBinder::add_call(WindowCall call, DataType type,
                                     const ast::WindowDefinition& over_clause) {
  const bool is_named = !over_clause.name.empty();
  const size_t count =
      is_named ? find_definition(over_clause.name, definitions_.size()) : definitions_.size();
  const uint32_t window_index =
      add_window(expand_definition(is_named ? definitions_[count] : over_clause, count));
  std::vector<WindowCall>& calls = windows_[window_index].calls;
  const auto match = absl::c_find_if(calls, [&](const WindowCall& other) {
    return other.function == call.function && other.aggregate == call.aggregate &&
           are_operands_equal(other.filter, call.filter) &&
           std::ranges::equal(other.arguments, call.arguments, are_operands_equal);
  });
  const size_t call_index = match - calls.begin();
  if (match == calls.end()) calls.push_back(std::move(call));
  validate_output_count(calls.size());
  return make_expression(ExpressionKind::kWindowCall, type, {},
                         window_index * kWindowIndexFactor + call_index);
}

ExpressionList WindowBinder::list_operands(uint32_t index) const {
  const WindowCall& call = windows_[index / kWindowIndexFactor].calls[index % kWindowIndexFactor];
  ExpressionList operands = call.arguments;
  if (call.filter) operands.push_back(call.filter);
  return operands;
}

std::vector<WindowNode> WindowBinder::finish_windows() {
  for (size_t index = 0; index < definitions_.size(); ++index) {
    state_.count_plan_level();
    const ast::WindowDefinition& definition = definitions_[index];
    if (find_definition(definition.name, index + 1) != index) {
      throw SqlError(SqlState::kWindowingError, "window \"{}\" is already defined",
                     definition.name);
    }
    add_window(expand_definition(definition, index));
  }
  return std::move(windows_);
}

size_t WindowBinder::find_definition(std::string_view name, size_t definition_count) const {
  for (size_t index = 0; index < definition_count; ++index) {
    if (definitions_[index].name == name) return index;
  }
  throw SqlError(SqlState::kUndefinedObject, "window \"{}\" does not exist", name);
}

ast::WindowDefinition WindowBinder::expand_definition(const ast::WindowDefinition& syntax,
                                                      size_t definition_count) const {
  ast::WindowDefinition window = syntax;
  while (!window.base_name.empty()) {
    definition_count = find_definition(window.base_name, definition_count);
    const ast::WindowDefinition& base = definitions_[definition_count];
    if (base.frame) {
      throw SqlError(SqlState::kWindowingError,
                     "cannot copy window \"{}\" because it has a frame clause", base.name);
    }
    if (!window.partition_by.empty() || (!window.order_by.empty() && !base.order_by.empty())) {
      throw SqlError(SqlState::kWindowingError, "cannot override {} BY clause of window \"{}\"",
                     window.partition_by.empty() ? "ORDER" : "PARTITION", base.name);
    }
    window.partition_by = base.partition_by;
    if (window.order_by.empty()) window.order_by = base.order_by;
    window.base_name = base.base_name;
  }
  return window;
}

uint32_t WindowBinder::add_window(const ast::WindowDefinition& syntax) {
  std::string text = format_window(syntax);
  const size_t index = absl::c_find(window_texts_, text) - window_texts_.begin();
  const bool is_repeated = index < windows_.size();
  // A new view needs the types of the literals in each repetition too.
  if (is_repeated && state_.view_recorder == nullptr) return index;
  if (!is_repeated) state_.count_plan_level();
  ExpressionBinder binder(state_, scope_, {"window definitions", &aggregates_});
  const auto bind_key = [&](const ast::Expression& key) {
    ExpressionPtr value = state_.builder.resolve_unknown(binder.bind_expression(key));
    require_comparable_type(value->type.id);
    return value;
  };
  WindowNode window;
  for (const auto& key : syntax.partition_by) window.partition_keys.push_back(bind_key(key));
  for (const ast::SortItem& item : syntax.order_by) {
    const ExpressionPtr key = bind_key(item.expression);
    window.order_keys.push_back(
        {build_sort_key(state_.builder, key, key->type), item.is_descending, item.nulls_first});
  }
  if (syntax.frame) {
    window.frame.mode = static_cast<WindowFrame::Mode>(syntax.frame->mode);
    window.frame.exclusion = static_cast<WindowFrame::Exclusion>(syntax.frame->exclusion);
    if (window.frame.mode == WindowFrame::Mode::kGroups && window.order_keys.empty()) {
      throw SqlError(SqlState::kWindowingError, "GROUPS mode requires an ORDER BY clause");
    }
    window.frame.start = bind_frame_bound(syntax.frame->start, window);
    window.frame.end = bind_frame_bound(syntax.frame->end, window);
  }
  if (is_repeated) return index;
  window_texts_.push_back(std::move(text));
  windows_.push_back(std::move(window));
  return index;
}

FrameBound WindowBinder::bind_frame_bound(const ast::FrameBound& syntax, const WindowNode& window) {
  FrameBound bound{.kind = static_cast<FrameBound::Kind>(syntax.kind)};
  if (!syntax.offset) return bound;
  ExpressionBuilder& builder = state_.builder;
  ExpressionPtr offset =
      ExpressionBinder(state_, scope_, {"window frames"}).bind_expression(*syntax.offset);
  if (offset->contains_kind(ExpressionKind::kColumn)) {
    throw SqlError(SqlState::kInvalidColumnReference, "frame offset must not contain variables");
  }
  if (window.frame.mode != WindowFrame::Mode::kRange) {
    bound.offset = builder.coerce_argument(offset, TypeId::kInt8, "a window frame");
    return bound;
  }
  if (window.order_keys.size() != 1) {
    throw SqlError(SqlState::kWindowingError,
                   "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
  }
  const SortKey& key = window.order_keys[0];
  const auto [offset_type, sum_type] = select_range_types(key.expression->type.id);
  // As in PostgreSQL, a parameter without a type gets that of an integer key.
  if (offset->kind == ExpressionKind::kParameter && offset->type.id == TypeId::kUnknown &&
      is_integer_type(key.expression->type.id))
    offset = builder.coerce(std::move(offset), key.expression->type.id);
  bound.offset = builder.try_coerce(offset, offset_type, CastContext::kImplicit);
  if (bound.offset == nullptr || offset->volatility == Volatility::kVolatile) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "RANGE with offset PRECEDING/FOLLOWING is not supported for column type {} and "
                   "this offset of type {}",
                   format_type_name(key.expression->type), format_type_name(offset->type));
  }
  bound.range_key = builder.coerce(make_column(0, key.expression->type), sum_type);
  const bool is_addition = (bound.kind == FrameBound::Kind::kFollowing) != key.is_descending;
  bound.range_limit =
      builder.build_operator(is_addition ? "+" : "-", {bound.range_key, bound.offset});
  return bound;
}

std::optional<WindowFunction> find_window_function(std::string_view name) {
  const auto entry = absl::c_find(kWindowFunctionNames, name);
  if (entry == kWindowFunctionNames.end()) return std::nullopt;
  return static_cast<WindowFunction>(entry - kWindowFunctionNames.begin());
}

DataType resolve_window_call(ExpressionBuilder& builder, WindowCall& call) {
  using enum WindowFunction;
  using enum TypeId;
  ExpressionList& arguments = call.arguments;
  const bool is_shift = call.function == kLag || call.function == kLead;
  if (is_shift && arguments.size() == 3) {
    ExpressionList values = {arguments[0], arguments[2]};
    // Unlike in COALESCE, an untyped value gets the domain of the other one.
    for (const size_t index : {0, 1}) {
      const DataType other_type = values[1 - index]->type;
      if (values[index]->type.id == kUnknown && other_type.domain != kNone)
        values[index] = builder.coerce(values[index], other_type);
    }
    const DataType types[] = {values[0]->type, values[1]->type};
    if (find_common_type(types)) builder.unify_types(values, "lag or lead");
    arguments = {values[0], arguments[1], values[1]};
  }
  if (!arguments.empty() && call.function != kNtile) {
    arguments[0] = builder.resolve_unknown(arguments[0]);
  }
  const TypeId type = arguments.empty() ? kText : arguments[0]->type.id;
  std::vector<std::vector<TypeId>> overloads = {{type}};
  TypeId result_type = type;
  if (is_shift) {
    overloads = {{type}, {type, kInt4}, {type, kInt4, type}};
  } else if (call.function == kNthValue) {
    overloads = {{type, kInt4}};
  } else if (call.function == kNtile) {
    overloads = {{kInt4}};
    result_type = kInt4;
  } else if (call.function != kFirstValue && call.function != kLastValue) {
    overloads = {{}};
    result_type = call.function == kPercentRank || call.function == kCumeDist ? kFloat8 : kInt8;
  }
  const std::string_view name = kWindowFunctionNames[static_cast<size_t>(call.function)];
  builder.coerce_arguments(arguments,
                           overloads[select_overload(name, overloads, list_types(arguments))]);
  if (is_shift && arguments.size() == 1) {
    arguments.push_back(make_constant(Value::from_integer(1), kInt4));
  }
  const bool keeps_domain =
      !arguments.empty() && call.function != kNtile &&
      (arguments.size() < 3 || arguments[2]->type.domain == arguments[0]->type.domain);
  if (is_shift && arguments.size() == 2) arguments.push_back(make_constant({}, type));
  DataType result = derive_collation(result_type, arguments);
  if (keeps_domain) result.domain = arguments[0]->type.domain;
  return result;
}

}  // namespace tessera
