#include "types/json_path.h"
#include "types/json_text.h"
#include "types/numeric.h"
#include "types/text_scanning.h"

#include <utf8proc.h>
#include <array>
#include <charconv>

namespace tessera {
namespace {

using Kind = PathNode::Kind;

constexpr int kMaxPathHeight = 200;
constexpr size_t kMaxPathSize = size_t{1} << 20;
constexpr std::string_view kMethodNames[] = {"abs", "ceiling", "double", "floor", "size", "type"};

PatternValidator pattern_validator = nullptr;

bool is_word_character(char character) {
  return !absl::ascii_isspace(character) &&
         std::string_view(R"(?%$.[]{}()|&!=<>@#,*:-+/\")").find(character) ==
             std::string_view::npos;
}

[[noreturn]] void throw_too_complex() {
  throw SqlError(SqlState::kStatementTooComplex,
                 "a jsonpath can have at most {} bytes and {} levels", kMaxPathSize,
                 kMaxPathHeight);
}

void add_child(PathNode& node, PathNode child) {
  node.height = std::max(node.height, child.height + 1);
  if (node.height > kMaxPathHeight) throw_too_complex();
  node.children.push_back(std::move(child));
}

template <typename... Children>
PathNode make_node(Kind kind, std::string_view text, Children... children) {
  PathNode node{kind, std::string(text)};
  (add_child(node, std::move(children)), ...);
  return node;
}

PathNode make_number(const Value& numeric) {
  JsonbBuilder builder;
  builder.add_number(numeric);
  return {.kind = Kind::kLiteral, .literal = builder.build_document()};
}

class PathParser {
 public:
  explicit PathParser(std::string_view text) : input_(text) {}

  JsonPath parse_path() {
    const bool is_strict = consume_keyword("strict");
    if (!is_strict) consume_keyword("lax");
    JsonPath path{is_strict, parse_disjunction()};
    require_syntax(trim_whitespace(input_).empty());
    return path;
  }

 private:
  void require_syntax(bool is_valid) const {
    if (!is_valid)
      throw SqlError(SqlState::kSyntaxError, "syntax error in jsonpath before \"{}\"", input_);
  }

  PathNode require_class(PathNode node, bool is_predicate) const {
    require_syntax(node.is_predicate() == is_predicate);
    return node;
  }

  bool is_next(std::string_view symbol) {
    consume_while(input_, absl::ascii_isspace);
    return input_.starts_with(symbol);
  }

  bool consume_symbol(std::string_view symbol) {
    if (!is_next(symbol)) return false;
    input_.remove_prefix(symbol.size());
    return true;
  }

  // Returns the first of `symbols` that follows, or an empty string.
  std::string_view consume_any_symbol(std::initializer_list<std::string_view> symbols) {
    for (const std::string_view symbol : symbols) {
      if (consume_symbol(symbol)) return symbol;
    }
    return {};
  }

  std::string_view consume_word() {
    consume_while(input_, absl::ascii_isspace);
    return consume_while(input_, is_word_character);
  }

  bool consume_keyword(std::string_view keyword) {
    const std::string_view start = input_;
    if (equals_ignoring_case(consume_word(), keyword)) return true;
    input_ = start;
    return false;
  }

  char32_t parse_hex_digits(size_t digit_count) {
    uint32_t code = 0;
    require_syntax(digit_count >= 1 && digit_count <= std::min<size_t>(6, input_.size()));
    const char* end = input_.data() + digit_count;
    require_syntax(std::from_chars(input_.data(), end, code, 16).ptr == end);
    input_.remove_prefix(digit_count);
    return code;
  }

  char32_t parse_code_unit() {
    if (!consume_character(input_, '{')) return parse_hex_digits(4);
    const char32_t code = parse_hex_digits(input_.find('}'));
    input_.remove_prefix(1);
    return code;
  }

  // Parses what follows \u, and the second half of a surrogate pair.
  char32_t parse_code_point() {
    const char32_t code = parse_code_unit();
    require_syntax(code <= 0x10FFFF);
    if (code < 0xD800 || code > 0xDFFF) return code;
    const bool has_pair =
        code < 0xDC00 && consume_character(input_, '\\') && consume_character(input_, 'u');
    const char32_t low_code = has_pair ? parse_code_unit() : 0;
    if (low_code < 0xDC00 || low_code > 0xDFFF)
      throw SqlError(SqlState::kInvalidTextRepresentation,
                     "invalid Unicode surrogate pair in jsonpath");
    return 0x10000 + ((code & 0x3FF) << 10) + (low_code & 0x3FF);
  }

  // Appends the character that the text after a backslash stands for.
  void parse_escape(std::string& output) {
    require_syntax(!input_.empty());
    const char letter = input_[0];
    input_.remove_prefix(1);
    if (letter != 'u' && letter != 'x') {
      const size_t index = std::string_view("bfnrtv").find(letter);
      output += index == std::string_view::npos ? letter : "\b\f\n\r\t\v"[index];
      return;
    }
    const char32_t code = letter == 'x' ? parse_hex_digits(2) : parse_code_point();
    if (code == 0)
      throw SqlError(SqlState::kUntranslatableCharacter, "unsupported Unicode escape sequence");
    std::array<uint8_t, 4> bytes{};
    output.append(bytes.begin(),
                  bytes.begin() + utf8proc_encode_char(static_cast<int32_t>(code), bytes.data()));
  }

  std::string parse_escaped_text(bool (*is_plain)(char)) {
    std::string text(consume_while(input_, is_plain));
    while (consume_character(input_, '\\')) {
      parse_escape(text);
      text += consume_while(input_, is_plain);
    }
    return text;
  }

  std::string parse_string() {
    require_syntax(consume_symbol("\""));
    std::string text =
        parse_escaped_text([](char character) { return character != '"' && character != '\\'; });
    require_syntax(consume_character(input_, '"'));
    return text;
  }

  Value parse_string_literal() {
    JsonbBuilder builder;
    builder.add_string(parse_string());
    return builder.build_document();
  }

  PathNode parse_connective(Kind kind, std::string_view symbol,
                            PathNode (PathParser::*parse_operand)()) {
    PathNode node = (this->*parse_operand)();
    while (consume_symbol(symbol)) {
      node = make_node(kind, symbol, require_class(std::move(node), true),
                       require_class((this->*parse_operand)(), true));
    }
    return node;
  }

  PathNode parse_disjunction() {
    // The text that format_json_path produces has one more level of parentheses.
    if (++depth_ > kMaxPathHeight + 2) throw_too_complex();
    PathNode node = parse_connective(Kind::kOr, "||", &PathParser::parse_conjunction);
    --depth_;
    return node;
  }

  PathNode parse_conjunction() {
    return parse_connective(Kind::kAnd, "&&", &PathParser::parse_predicate);
  }

  PathNode parse_parenthesized() {
    require_syntax(consume_symbol("("));
    PathNode node = parse_disjunction();
    require_syntax(consume_symbol(")"));
    return node;
  }

  PathNode parse_predicate() {
    const bool is_negated = consume_symbol("!");
    if (consume_keyword("exists")) {
      PathNode test = make_node(Kind::kExists, "", require_class(parse_parenthesized(), false));
      return is_negated ? make_node(Kind::kNot, "", std::move(test)) : std::move(test);
    }
    if (is_negated) return make_node(Kind::kNot, "", require_class(parse_parenthesized(), true));
    PathNode left = parse_sum();
    if (left.is_predicate()) {
      if (!consume_keyword("is")) return left;
      require_syntax(consume_keyword("unknown"));
      return make_node(Kind::kIsUnknown, "", std::move(left));
    }
    if (const std::string_view symbol =
            consume_any_symbol({"==", "!=", "<>", "<=", ">=", "<", ">"});
        !symbol.empty()) {
      return make_node(Kind::kComparison, symbol == "<>" ? "!=" : symbol, std::move(left),
                       require_class(parse_sum(), false));
    }
    if (consume_keyword("starts")) {
      require_syntax(consume_keyword("with") && (is_next("\"") || is_next("$")));
      PathNode prefix = parse_primary();
      require_syntax(prefix.kind != Kind::kRoot);
      return make_node(Kind::kComparison, "starts with", std::move(left), std::move(prefix));
    }
    return consume_keyword("like_regex") ? parse_regular_expression(std::move(left))
                                         : std::move(left);
  }

  PathNode parse_regular_expression(PathNode operand) {
    constexpr std::string_view kFlags = "ismxq";
    PathNode node = make_node(Kind::kLikeRegex, "", std::move(operand));
    node.literal = Value::from_string(parse_string());
    const std::string flags = consume_keyword("flag") ? parse_string() : "";
    require_syntax(flags.find_first_not_of(kFlags) == std::string::npos);
    std::ranges::copy_if(kFlags, std::back_inserter(node.text),
                         [&](char flag) { return flags.find(flag) != std::string::npos; });
    if (node.text.ends_with('x'))
      throw SqlError(SqlState::kFeatureNotSupported,
                     "the flag \"x\" of like_regex is not implemented");
    if (pattern_validator != nullptr && !node.text.ends_with('q')) pattern_validator(node.literal);
    return node;
  }

  PathNode parse_arithmetic(std::initializer_list<std::string_view> symbols,
                            PathNode (PathParser::*parse_operand)()) {
    PathNode node = (this->*parse_operand)();
    for (std::string_view symbol; !(symbol = consume_any_symbol(symbols)).empty();) {
      node = make_node(Kind::kArithmetic, symbol, require_class(std::move(node), false),
                       require_class((this->*parse_operand)(), false));
    }
    return node;
  }

  PathNode parse_sum() { return parse_arithmetic({"+", "-"}, &PathParser::parse_product); }
  PathNode parse_product() {
    return parse_arithmetic({"*", "/", "%"}, &PathParser::parse_signed_value);
  }

  PathNode parse_signed_value() {
    std::vector<std::string_view> signs;
    for (std::string_view sign; !(sign = consume_any_symbol({"+", "-"})).empty();)
      signs.push_back(sign);
    PathNode node = parse_accessors(parse_primary());
    for (; !signs.empty(); signs.pop_back()) {
      if (node.kind != Kind::kLiteral || JsonbView(node.literal).get_type() != JsonType::kNumber) {
        node = make_node(Kind::kSign, signs.back(), require_class(std::move(node), false));
      } else if (signs.back() == "-") {
        node = make_number(negate_numeric(JsonbView(node.literal).get_number()));
      }
    }
    return node;
  }

  PathNode parse_number() {
    const std::string_view start = input_;
    const std::string_view digits = consume_digits(input_);
    if (consume_character(input_, '.')) consume_digits(input_);
    if (consume_character(input_, 'e') || consume_character(input_, 'E')) {
      consume_sign(input_);
      require_syntax(!consume_digits(input_).empty());
    }
    require_syntax((digits.size() < 2 || digits[0] != '0') &&
                   (input_.empty() || !is_word_character(input_[0])));
    return make_number(parse_numeric_text(start.substr(0, start.size() - input_.size())));
  }

  PathNode parse_primary() {
    if (is_next("(")) return parse_parenthesized();
    if (is_next("\"")) return {.kind = Kind::kLiteral, .literal = parse_string_literal()};
    if (starts_with_digit(input_.substr(input_.starts_with('.')))) return parse_number();
    if (consume_symbol("$")) {
      if (input_.starts_with('"')) return {Kind::kVariable, parse_string()};
      const std::string_view name = consume_while(input_, is_word_character);
      return make_node(name.empty() ? Kind::kRoot : Kind::kVariable, name);
    }
    if (filter_depth_ > 0 && consume_symbol("@")) return {Kind::kCurrent};
    if (subscript_depth_ > 0 && consume_keyword("last")) return {Kind::kLast};
    const std::string_view word = consume_word();
    require_syntax(word == "true" || word == "false" || word == "null");
    return {.kind = Kind::kLiteral, .literal = parse_jsonb_text(word)};
  }

  PathNode parse_accessors(PathNode node) {
    while (true) {
      if (consume_symbol(".")) {
        node = parse_member_accessor(std::move(node));
      } else if (consume_symbol("[")) {
        node = consume_symbol("*") ? make_node(Kind::kAllElements, "", std::move(node))
                                   : parse_subscripts(std::move(node));
        require_syntax(consume_symbol("]"));
      } else if (consume_symbol("?")) {
        ++filter_depth_;
        node = make_node(Kind::kFilter, "", std::move(node),
                         require_class(parse_parenthesized(), true));
        --filter_depth_;
      } else {
        return node;
      }
    }
  }

  PathNode parse_subscripts(PathNode operand) {
    PathNode node = make_node(Kind::kElements, "", std::move(operand));
    ++subscript_depth_;
    do {
      PathNode index = require_class(parse_disjunction(), false);
      if (consume_keyword("to"))
        index = make_node(Kind::kRange, "", std::move(index),
                          require_class(parse_disjunction(), false));
      add_child(node, std::move(index));
    } while (consume_symbol(","));
    --subscript_depth_;
    return node;
  }

  uint32_t parse_level() {
    if (consume_keyword("last")) return PathNode::kLastLevel;
    const std::string_view word = consume_word();
    const int64_t level = parse_digits(word).value_or(INT64_MAX);
    require_syntax(level <= INT32_MAX && std::ranges::all_of(word, absl::ascii_isdigit));
    return level;
  }

  PathNode parse_member_accessor(PathNode operand) {
    if (consume_symbol("**")) {
      PathNode node = make_node(Kind::kDescendants, "", std::move(operand));
      if (!consume_symbol("{")) return node;
      node.first_level = parse_level();
      node.last_level = consume_keyword("to") ? parse_level() : node.first_level;
      require_syntax(consume_symbol("}"));
      return node;
    }
    if (consume_symbol("*")) return make_node(Kind::kAllMembers, "", std::move(operand));
    if (is_next("\"")) return make_node(Kind::kMember, parse_string(), std::move(operand));
    require_syntax(!starts_with_digit(input_));
    const std::string name = parse_escaped_text(is_word_character);
    require_syntax(!name.empty());
    if (!consume_symbol("(")) return make_node(Kind::kMember, name, std::move(operand));
    const std::string method = convert_to_ascii_lowercase(name);
    if (method == "keyvalue" || method == "datetime") {
      throw SqlError(SqlState::kFeatureNotSupported, "jsonpath method .{}() is not supported",
                     method);
    }
    require_syntax(std::ranges::count(kMethodNames, method) > 0 && consume_symbol(")"));
    return make_node(Kind::kMethod, method, std::move(operand));
  }

  std::string_view input_;
  int depth_ = 0;
  int filter_depth_ = 0;
  int subscript_depth_ = 0;
};

}  // namespace

void set_json_path_pattern_validator(PatternValidator validator) { pattern_validator = validator; }

JsonPath parse_json_path(std::string_view text) {
  if (trim_whitespace(text).empty()) throw_invalid_syntax("jsonpath", text);
  if (text.size() > kMaxPathSize) throw_too_complex();
  return PathParser(text).parse_path();
}

}  // namespace tessera
