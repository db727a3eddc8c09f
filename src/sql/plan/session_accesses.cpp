#include "sql/plan/session_accesses.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace tessera {
namespace {

// All spellings of a sequence's name have the same result. Different sequences can share one.
std::string normalize_sequence_name(const Expression& call) {
  if (call.children.empty()) return {};
  const Expression& argument = *call.children[0];
  if (argument.kind != ExpressionKind::kConstant || argument.value.is_null()) return {};
  const std::string_view text = argument.value.get_string();
  std::string name;
  for (const char character : text.substr(text.rfind('.') + 1)) {
    if (character != '"' && !absl::ascii_isspace(character)) name += absl::ascii_tolower(character);
  }
  const bool is_oid = std::ranges::all_of(name, absl::ascii_isdigit);
  return is_oid ? std::string() : name;
}

// `name` is the first argument of set_config.
bool can_be_format_setting(const Expression& name) {
  constexpr std::string_view kNames[] = {"timezone", "datestyle", "intervalstyle",
                                         "extra_float_digits"};
  if (name.kind != ExpressionKind::kConstant || name.value.is_null()) return true;
  return std::ranges::count(kNames, absl::AsciiStrToLower(std::string(name.value.get_string()))) >
         0;
}

// Returns an empty name unless `call` accesses only one custom setting.
std::string get_custom_setting_name(const Expression& call) {
  if (!is_setting_change(call) && !is_session_call(call, "current_setting")) return {};
  const Expression& argument = *call.children[0];
  if (argument.kind != ExpressionKind::kConstant || argument.value.is_null()) return {};
  const std::string name(argument.value.get_string());
  return std::ranges::count(name, '.') == 0 ? std::string() : absl::AsciiStrToLower(name);
}

bool can_overlap(const std::set<std::string>& left, const std::set<std::string>& right) {
  return !right.empty() && std::ranges::any_of(left, [&](const std::string& name) {
    return name.empty() || right.contains("") || right.contains(name);
  });
}

}  // namespace

bool is_session_call(const Expression& node, std::string_view name) {
  return node.kind == ExpressionKind::kSessionCall && node.session_function->name == name;
}

bool is_sequence_read(const Expression& node) {
  return is_session_call(node, "currval") || is_session_call(node, "lastval");
}

bool is_sequence_write(const Expression& node) {
  return is_session_call(node, "nextval") || is_session_call(node, "setval");
}

bool is_setting_change(const Expression& node) { return is_session_call(node, "set_config"); }

void SessionAccesses::add_calls(const Expression& root) {
  if (!root.contains_kind(ExpressionKind::kSessionCall)) return;
  visit_expression(root, [&](const Expression& node) {
    if (node.kind != ExpressionKind::kSessionCall) return;
    if (is_sequence_read(node)) read_sequences_.insert(normalize_sequence_name(node));
    if (is_sequence_write(node)) written_sequences_.insert(normalize_sequence_name(node));
    if (is_setting_change(node)) written_settings_.insert(get_custom_setting_name(node));
    changes_format_ |= is_setting_change(node) && can_be_format_setting(*node.children[0]);
    // Most stable functions depend on the role or the search path.
    if (node.session_function->volatility != Volatility::kVolatile)
      read_settings_.insert(get_custom_setting_name(node));
  });
}

void SessionAccesses::add_accesses(const SessionAccesses& other) {
  read_sequences_.insert(other.read_sequences_.begin(), other.read_sequences_.end());
  written_sequences_.insert(other.written_sequences_.begin(), other.written_sequences_.end());
  read_settings_.insert(other.read_settings_.begin(), other.read_settings_.end());
  written_settings_.insert(other.written_settings_.begin(), other.written_settings_.end());
  changes_format_ |= other.changes_format_;
}

bool SessionAccesses::reads_from(const SessionAccesses& writer) const {
  return can_overlap(read_settings_, writer.written_settings_) ||
         can_overlap(read_sequences_, writer.written_sequences_);
}

bool SessionAccesses::shares_written_sequence(const SessionAccesses& other) const {
  return can_overlap(written_sequences_, other.written_sequences_);
}

}  // namespace tessera
