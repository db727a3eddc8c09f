#include "sql/plan/session_accesses.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "types/type_dependencies.h"

namespace tessera {
namespace {

// `name` is the first argument of set_config.
bool can_be_format_setting(const Expression& name) {
  constexpr std::string_view kNames[] = {"timezone", "datestyle", "intervalstyle",
                                         "extra_float_digits"};
  if (name.kind != ExpressionKind::kConstant || name.value.is_null()) return true;
  return std::ranges::count(kNames, absl::AsciiStrToLower(std::string(name.value.get_string()))) >
         0;
}

bool has_state_access(const Expression& node, StateAccess access) {
  return node.kind == ExpressionKind::kSessionCall && node.session_function->state_access == access;
}

bool is_temporal_type(TypeId type) {
  return get_type_info(type).category == TypeCategory::kDatetime || type == TypeId::kInterval;
}

constexpr char kSequenceOidPrefix = '#';

// Returns an element of SessionAccesses::advanced_sequences_ for the `argument` of nextval. The
// spellings of a name have the same letters and digits in their last part.
Value make_sequence_key(const Expression& argument) {
  if (argument.kind != ExpressionKind::kConstant || argument.value.is_null()) return {};
  if (get_type_info(argument.type.id).category != TypeCategory::kString)
    return Value::from_string(kSequenceOidPrefix + std::to_string(argument.value.get_integer()));
  const std::string_view name = argument.value.get_string();
  std::string key;
  for (const char character : name.substr(name.rfind('.') + 1)) {
    if (absl::ascii_isalnum(character)) key += absl::ascii_tolower(character);
  }
  return Value::from_string(key);
}

// A name is resolved only during the execution, so it can mean the sequence with any OID.
bool can_be_same_sequence(const Value& left_key, const Value& right_key) {
  return left_key.is_null() || right_key.is_null() || left_key == right_key ||
         left_key.get_string().starts_with(kSequenceOidPrefix) !=
             right_key.get_string().starts_with(kSequenceOidPrefix);
}

}  // namespace

bool depends_on_time_settings(const Expression& node) {
  const bool is_call = node.kind == ExpressionKind::kCall;
  if (is_call && node.function->name == "to_char") {
    // It converts a date to timestamptz and back.
    const Expression* value = node.children[0].get();
    if (value->kind == ExpressionKind::kCast && value->children[0]->type.id == TypeId::kDate)
      value = value->children[0].get();
    return value->type.id == TypeId::kTimestamptz || depends_on_time_settings(*value) ||
           depends_on_time_settings(*node.children[1]);
  }
  bool has_temporal_operand = false;
  for (const ExpressionPtr& child : node.children) {
    if (depends_on_time_settings(*child)) return true;
    has_temporal_operand |= contains_type(child->type.id, is_temporal_type);
  }
  if (node.kind == ExpressionKind::kCast && node.cast.volatility != Volatility::kImmutable)
    return has_temporal_operand || contains_type(node.type.id, is_temporal_type);
  return is_call && node.function->volatility != Volatility::kImmutable &&
         (has_temporal_operand || node.type.id == TypeId::kTimestamptz);
}

bool reads_time_settings(const ExpressionPtr& root) {
  if (root->volatility == Volatility::kImmutable || !depends_on_time_settings(*root)) return false;
  const auto replace_clock = [](const ExpressionPtr& node) {
    const bool is_clock = node->kind == ExpressionKind::kCall && node->children.empty();
    return is_clock ? make_constant({}, node->type) : nullptr;
  };
  return depends_on_time_settings(*rewrite_expression(root, replace_clock));
}

bool depends_on_search_settings(const Expression& node) {
  return (node.kind == ExpressionKind::kCall && node.function->reads_search_settings) ||
         std::ranges::any_of(node.children, [](const ExpressionPtr& child) {
           return depends_on_search_settings(*child);
         });
}

bool is_session_call(const Expression& node, std::string_view name) {
  return node.kind == ExpressionKind::kSessionCall && node.session_function->name == name;
}

bool is_sequence_read(const Expression& node) {
  return has_state_access(node, StateAccess::kReadsSequence);
}

bool is_sequence_write(const Expression& node) {
  return has_state_access(node, StateAccess::kAdvancesSequence) ||
         has_state_access(node, StateAccess::kSetsSequence);
}

bool can_change_settings(const Expression& node) {
  return has_state_access(node, StateAccess::kChangesSetting) ||
         (has_state_access(node, StateAccess::kOpaque) &&
          node.session_function->volatility == Volatility::kVolatile);
}

void SessionAccesses::add_calls(const Expression& root) {
  if (!root.contains_kind(ExpressionKind::kSessionCall)) return;
  visit_expression(root, [&](const Expression& node) {
    if (node.kind == ExpressionKind::kSessionCall) add_call(node);
  });
}

void SessionAccesses::add_call(const Expression& call) {
  const bool is_volatile = call.session_function->volatility == Volatility::kVolatile;
  switch (call.session_function->state_access) {
    case StateAccess::kReadsSequence:
      read_state_ |= kSequences;
      return;
    case StateAccess::kAdvancesSequence:
      changed_state_ |= kSequences;
      add_sequence(make_sequence_key(*call.children[0]));
      return;
    case StateAccess::kSetsSequence:
      changed_state_ |= kSequences;
      break;
    case StateAccess::kChangesSetting:
      changed_state_ |= kSettings;
      if (can_be_format_setting(*call.children[0])) changed_state_ |= kFormat;
      break;
    case StateAccess::kNone:
      // Most stable functions depend on the role or the search path.
      if (!is_volatile) read_state_ |= kSettings;
      break;
    case StateAccess::kOpaque:
      read_state_ |= kSequences | kSettings;
      // A stable function reads tables at the statement's snapshot, which no call changes.
      if (!is_volatile) break;
      read_state_ |= kTables;
      changed_state_ |= kSequences | kSettings | kFormat | kTables;
      break;
  }
  has_other_effects_ |= is_volatile;
}

void SessionAccesses::add_sequence(const Value& argument) {
  // The bound keeps the planning time linear.
  constexpr size_t kMaxSequenceCount = 32;
  if (advanced_sequences_.size() < kMaxSequenceCount &&
      std::ranges::count(advanced_sequences_, argument) == 0)
    advanced_sequences_.push_back(argument);
}

bool SessionAccesses::shares_sequence(const SessionAccesses& other) const {
  return std::ranges::find_first_of(advanced_sequences_, other.advanced_sequences_,
                                    can_be_same_sequence) != advanced_sequences_.end();
}

void SessionAccesses::add_accesses(const SessionAccesses& other) {
  read_state_ |= other.read_state_;
  changed_state_ |= other.changed_state_;
  for (const Value& argument : other.advanced_sequences_) add_sequence(argument);
  has_other_effects_ |= other.has_other_effects_;
}

}  // namespace tessera
