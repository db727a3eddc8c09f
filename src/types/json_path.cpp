#include "types/json_path.h"

#include <fmt/format.h>

#include "types/json_text.h"

namespace tessera {
namespace {

using Kind = PathNode::Kind;

// An operand is in parentheses unless its precedence exceeds that of its operator.
constexpr int kNoPrecedence = -1;
constexpr int kMaxPrecedence = 6;

int get_precedence(const PathNode& node) {
  switch (node.kind) {
    case Kind::kOr:
      return 0;
    case Kind::kAnd:
      return 1;
    case Kind::kComparison:
      return 2;
    case Kind::kArithmetic:
      return node.text == "+" || node.text == "-" ? 3 : 4;
    case Kind::kSign:
      return 5;
    default:
      return node.kind == Kind::kLikeRegex ? kMaxPrecedence : kMaxPrecedence + 1;
  }
}

std::string quote_text(std::string_view text) {
  std::string quoted;
  append_json_string(text, quoted);
  return quoted;
}

std::string format_levels(const PathNode& node) {
  const auto format_level = [](uint32_t level) {
    return level == PathNode::kLastLevel ? "last" : std::to_string(level);
  };
  if (node.first_level == 0 && node.last_level == PathNode::kLastLevel) return "";
  if (node.first_level == node.last_level)
    return fmt::format("{{{}}}", format_level(node.first_level));
  return fmt::format("{{{} to {}}}", format_level(node.first_level), format_level(node.last_level));
}

std::string format_node(const PathNode& node, int outer_precedence = kNoPrecedence);

// Returns what follows the operand.
std::string format_accessor(const PathNode& node) {
  switch (node.kind) {
    case Kind::kMember:
      return "." + quote_text(node.text);
    case Kind::kAllMembers:
      return ".*";
    case Kind::kDescendants:
      return ".**" + format_levels(node);
    case Kind::kAllElements:
      return "[*]";
    case Kind::kMethod:
      return fmt::format(".{}()", node.text);
    case Kind::kFilter:
      return fmt::format("?({})", format_node(node.children[1]));
    default:
      break;
  }
  std::string text;
  for (size_t index = 1; index < node.children.size(); ++index)
    text += (index == 1 ? "[" : ",") + format_node(node.children[index]);
  return text + "]";
}

std::string format_without_parentheses(const PathNode& node) {
  const auto format_operand = [&](size_t index) {
    return format_node(node.children[index], get_precedence(node));
  };
  switch (node.kind) {
    case Kind::kLiteral: {
      std::string text;
      append_jsonb_text(JsonbView(node.literal), text);
      return text;
    }
    case Kind::kRoot:
      return "$";
    case Kind::kCurrent:
      return "@";
    case Kind::kLast:
      return "last";
    case Kind::kVariable:
      return "$" + quote_text(node.text);
    case Kind::kRange:
      return fmt::format("{} to {}", format_node(node.children[0]), format_node(node.children[1]));
    case Kind::kSign:
      return node.text + format_operand(0);
    case Kind::kArithmetic:
    case Kind::kComparison:
    case Kind::kAnd:
    case Kind::kOr:
      return fmt::format("{} {} {}", format_operand(0), node.text, format_operand(1));
    case Kind::kLikeRegex:
      return fmt::format("{} like_regex {}{}", format_operand(0),
                         quote_text(node.literal.get_string()),
                         node.text.empty() ? "" : " flag " + quote_text(node.text));
    case Kind::kNot:
      return fmt::format("!({})", format_node(node.children[0]));
    case Kind::kExists:
      return fmt::format("exists ({})", format_node(node.children[0]));
    case Kind::kIsUnknown:
      return fmt::format("({}) is unknown", format_node(node.children[0]));
    default:
      break;
  }
  const PathNode& operand = node.children[0];
  const bool is_number =
      operand.kind == Kind::kLiteral && JsonbView(operand.literal).get_type() == JsonType::kNumber;
  return format_node(operand,
                     is_number || operand.is_predicate() ? kMaxPrecedence + 1 : kMaxPrecedence) +
         format_accessor(node);
}

std::string format_node(const PathNode& node, int outer_precedence) {
  const std::string text = format_without_parentheses(node);
  return get_precedence(node) <= outer_precedence ? "(" + text + ")" : text;
}

}  // namespace

std::string format_json_path(const JsonPath& path) {
  return (path.is_strict ? "strict " : "") + format_node(path.root, kMaxPrecedence);
}

}  // namespace tessera
