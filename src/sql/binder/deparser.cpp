#include "sql/binder/deparser.h"
#include "sql/parser/extension_list.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include "catalog/routines.h"
#include "sql/binder/binder.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/routine_resolution.h"
#include "sql/binder/stored_text_writer.h"
#include "sql/functions/polymorphism.h"
#include "sql/functions/quoting.h"
#include "sql/functions/registry.h"
#include "sql/parser/parser.h"

namespace tessera {
namespace {

using Syntax = ast::ExpressionKind;

// What decides whether an expression needs parentheses as the operand of another.
enum class Form : uint8_t {
  // A name, a constant, a call, or anything else that is delimited.
  kPrimary,
  // As a parent only.
  kCast,
  kSum,
  kProduct,
  // Other operators, and the tests that start with IS.
  kOperator,
  kArrayOperator,
  kNot,
  kAnd,
  kOr,
};

struct Term {
  // Without outer parentheses.
  std::string text;
  Form form = Form::kPrimary;
};

bool is_connective(Form form) { return form >= Form::kNot; }

// PostgreSQL's pretty printer relies on fewer precedence rules than its grammar has.
bool needs_parentheses(Form operand, Form parent, bool is_first_operand) {
  if (operand == Form::kPrimary) return false;
  if (parent == Form::kPrimary) return operand == Form::kArrayOperator;
  if (operand == Form::kArrayOperator) return true;
  if (is_connective(operand)) {
    return parent < Form::kAnd || (operand == Form::kOr && parent == Form::kAnd);
  }
  if (is_connective(parent)) return false;
  if (operand == Form::kProduct && parent == Form::kSum) return false;
  return operand != parent || operand == Form::kOperator || !is_first_operand;
}

std::string quote_string(std::string_view text) {
  return '\'' + absl::StrReplaceAll(std::string(text), {{"'", "''"}}) + '\'';
}

std::string to_upper_case(const std::string& text) { return absl::AsciiStrToUpper(text); }

// Returns the type of a literal that is stored as the default of a column of `column_type`. The
// modifier of an interval selects the literal's unit.
DataType get_literal_type(DataType column_type) {
  const TypeId type = column_type.id;
  const bool has_unit = type == TypeId::kInterval || type == get_array_type(TypeId::kInterval);
  return {type, has_unit ? column_type.typmod : kNoTypmod};
}

// Whether the literal in `argument`, a sequence function's, is resolved in each call, as in
// nextval('name'::text).
bool is_late_bound_name(const ast::Expression& argument) {
  if (argument.kind != Syntax::kCast) return false;
  const ast::Expression& operand = argument.arguments[0];
  return operand.kind == Syntax::kString
             ? argument.type->name != "regclass" && argument.type->name != "unknown"
             : is_late_bound_name(operand);
}

// Returns the types to which PostgreSQL converts the operands of `symbol`. It has operators that
// take a `name` beside `text`, so a later change of the column's type selects the operator again.
TypeList list_operand_types(std::string_view symbol, TypeId left_type, TypeId right_type) {
  constexpr std::string_view kPatternSymbols[] = {"~",  "!~",  "~*",  "!~*",
                                                  "~~", "!~~", "~~*", "!~~*"};
  const ResolvedFunction function = resolve_operator(symbol, left_type, right_type);
  TypeList types(function.argument_types.begin(), function.argument_types.end());
  if (types != TypeList{TypeId::kText, TypeId::kText}) return types;
  const bool is_comparison = function.scalar->comparison.has_value();
  if (left_type == TypeId::kName &&
      (is_comparison || std::ranges::count(kPatternSymbols, symbol) > 0))
    types[0] = TypeId::kName;
  if (right_type == TypeId::kName && is_comparison) types[1] = TypeId::kName;
  return types;
}

class Deparser {
 public:
  Deparser(const BindingContext& context, const RelationDescriptor& table,
           const DeparseOptions& options)
      : state_(context), options_(options) {
    state_.stored_table = &table;
    scope_.add_table(table, options.is_trigger_condition ? "old" : "");
    if (options.is_trigger_condition) scope_.add_table(table, "new");
  }

  DeparsedExpression deparse_root(const ast::Expression& root) {
    const DataType type = get_type(root);
    const bool has_target = type.id == TypeId::kUnknown && options_.target_type;
    const Term term =
        has_target ? print_as(root, get_literal_type(*options_.target_type)) : print_term(root);
    if (root.is_at_time_zone) return {term.text, type, root.text};
    const bool is_call = root.kind == Syntax::kFunction || find_call_keyword(root.kind) != nullptr;
    return {term.form == Form::kPrimary || options_.is_pretty ? term.text : '(' + term.text + ')',
            type, is_call ? absl::AsciiStrToLower(term.text.substr(0, term.text.find('('))) : ""};
  }

 private:
  static const char* find_call_keyword(Syntax kind) {
    switch (kind) {
      case Syntax::kCoalesce:
        return "COALESCE";
      case Syntax::kNullIf:
        return "NULLIF";
      case Syntax::kGreatest:
        return "GREATEST";
      case Syntax::kLeast:
        return "LEAST";
      default:
        return nullptr;
    }
  }

  ExpressionPtr bind_expression(const ast::Expression& expression) {
    return ExpressionBinder(state_, scope_, {.name = "stored expression"})
        .bind_expression(expression);
  }
  DataType get_type(const ast::Expression& expression) { return bind_expression(expression)->type; }
  TypeList list_argument_types(std::span<const ast::Expression> arguments) {
    TypeList types;
    for (const ast::Expression& argument : arguments) types.push_back(get_type(argument).id);
    return types;
  }

  [[nodiscard]] std::string enclose(const Term& term, Form parent, bool is_first = false) const {
    const bool has_parentheses = options_.is_pretty ? needs_parentheses(term.form, parent, is_first)
                                                    : term.form != Form::kPrimary;
    return has_parentheses ? '(' + term.text + ')' : term.text;
  }

  [[nodiscard]] Term print_constant(const Value& value, DataType type) const {
    if (value.is_null()) return {"NULL::" + options_.format_type(type)};
    if (type.id == TypeId::kBool) return {value.get_bool() ? "true" : "false"};
    const std::string text = format_value(value, type.id, state_.context.format_context);
    const bool is_self_typed = absl::ascii_isdigit(text[0]) &&
                               (type.id == TypeId::kInt4 ||
                                (type == TypeId::kNumeric && text.find('.') != std::string::npos));
    return {is_self_typed ? text : quote_string(text) + "::" + options_.format_type(type)};
  }

  // Prints `expression`, converted to `target` if it has another type.
  Term print_as(const ast::Expression& expression, DataType target) {
    if (expression.kind == Syntax::kRow && is_composite_type(target.id) &&
        expression.arguments.size() == get_record_fields(target.id).size() &&
        std::ranges::none_of(expression.arguments, is_field_expansion)) {
      std::vector<std::string> texts;
      for (const RecordField& field : get_record_fields(target.id)) {
        // An explicit cast to varchar(n) would truncate where the implicit one fails.
        const ast::Expression& argument = expression.arguments[texts.size()];
        texts.push_back(enclose(print_as(argument, get_literal_type(field.type)), Form::kPrimary));
      }
      return {fmt::format("ROW({})::{}", fmt::join(texts, ", "), options_.format_type(target))};
    }
    const ExpressionPtr bound = bind_expression(expression);
    if (bound->type.id == TypeId::kUnknown && is_domain_type(target.domain))
      return print_cast(print_as(expression, get_literal_type(target)), target);
    if (bound->type.id == TypeId::kUnknown && target.id != TypeId::kUnknown) {
      if (target.id == TypeId::kAny) return print_term(expression);
      const ExpressionPtr constant = state_.builder.coerce(bound, target, CastContext::kExplicit);
      if (constant->kind == ExpressionKind::kConstant)
        return print_constant(constant->value, target);
      return {quote_string(expression.text) + "::" + options_.format_type(target)};
    }
    const Term term = print_term(expression);
    const bool has_type =
        (bound->type == target || target == bound->type.id) && bound->type.domain == target.domain;
    // A record without a name has no cast syntax.
    const bool is_anonymous =
        is_defined_type(target.id) && find_named_type(target) == TypeId::kNone;
    return target.id == TypeId::kAny || has_type || is_anonymous ? term : print_cast(term, target);
  }

  [[nodiscard]] Term print_cast(const Term& term, DataType target) const {
    const std::string operand =
        options_.is_pretty ? enclose(term, Form::kCast) : '(' + enclose(term, Form::kCast) + ')';
    return {operand + "::" + options_.format_type(target)};
  }

  // Prints one of the values of a CASE, COALESCE, GREATEST or LEAST whose result has `type`. A cast
  // to the base type of a domain would select other overloads for that result.
  std::string print_branch(const ast::Expression& branch, DataType type) {
    if (is_record_type(type.id) && find_named_type(type) == TypeId::kNone)
      return enclose(print_term(branch), Form::kPrimary);
    return enclose(print_as(branch, type.domain == TypeId::kNone ? DataType(type.id) : type),
                   Form::kPrimary);
  }

  // `types` has one element for each argument, or one for all.
  std::string print_list(std::span<const ast::Expression> arguments,
                         std::span<const TypeId> types) {
    std::vector<std::string> texts;
    for (const ast::Expression& argument : arguments) {
      const TypeId type = types[std::min(texts.size(), types.size() - 1)];
      texts.push_back(enclose(print_as(argument, type), Form::kPrimary));
    }
    return fmt::format("{}", fmt::join(texts, ", "));
  }

  // Returns the schema and a dot if the overloads for `type` are those of an extension whose
  // schema is not in the search path. PostgreSQL would otherwise choose those for text.
  [[nodiscard]] std::string get_overload_qualifier(TypeId type) const {
    if (type != TypeId::kCitext) return {};
    const std::string name = options_.format_type(type);
    return name.substr(0, name.rfind('.') + 1);
  }

  [[nodiscard]] std::string format_operator(std::string_view symbol, TypeId left_type) const {
    std::string qualifier = get_overload_qualifier(left_type);
    if (const Extension* extension = find_text_operator_extension(symbol);
        extension != nullptr && left_type == TypeId::kText && options_.format_extension_qualifier)
      qualifier = options_.format_extension_qualifier(extension->name);
    return qualifier.empty() || !is_extension_object(symbol)
               ? std::string(symbol)
               : fmt::format("OPERATOR({}{})", qualifier, symbol);
  }

  Term print_operator(std::string_view symbol, const ast::Expression& left,
                      const ast::Expression& right, std::string_view keyword = {}) {
    const TypeList types = list_operand_types(symbol, get_type(left).id, get_type(right).id);
    const Form form = symbol == "+" || symbol == "-"                    ? Form::kSum
                      : symbol == "*" || symbol == "/" || symbol == "%" ? Form::kProduct
                                                                        : Form::kOperator;
    return {fmt::format("{} {} {}", enclose(print_as(left, types[0]), form, /*is_first=*/true),
                        keyword.empty() ? format_operator(symbol, types[0]) : keyword,
                        enclose(print_as(right, types[1]), form)),
            form};
  }

  [[nodiscard]] Term join_terms(Form form, const std::vector<Term>& terms) const {
    std::vector<std::string> texts;
    texts.reserve(terms.size());
    for (const Term& term : terms) texts.push_back(enclose(term, form));
    return {fmt::format("{}", fmt::join(texts, form == Form::kAnd ? " AND " : " OR ")), form};
  }

  [[nodiscard]] Term negate_term(const Term& term) const {
    return {"NOT " + enclose(term, Form::kNot), Form::kNot};
  }

  Term print_test(const ast::Expression& test, std::string_view keyword) {
    return {fmt::format("{} IS {}{}", enclose(print_term(test.arguments[0]), Form::kOperator),
                        test.is_negated ? "NOT " : "", keyword),
            Form::kOperator};
  }

  // Whether `node` compares row constructors without expansions.
  static bool is_row_comparison(const ast::Expression& node) {
    constexpr std::string_view kSymbols[] = {"=", "<>", "<", "<=", ">", ">="};
    if (node.kind != Syntax::kInList && node.kind != Syntax::kIsDistinctFrom &&
        (node.kind != Syntax::kOperator || std::ranges::count(kSymbols, node.text) == 0))
      return false;
    return std::ranges::all_of(node.arguments, [](const ast::Expression& row) {
      return row.kind == Syntax::kRow &&
             std::ranges::none_of(row.arguments, [](const ast::Expression& field) {
               return field.kind == Syntax::kStar || is_field_expansion(field);
             });
    });
  }

  // Whether `node` compares row constructors, and a pair of their fields needs a qualified
  // operator.
  bool needs_field_comparisons(const ast::Expression& node) {
    return node.kind != Syntax::kIsDistinctFrom && is_row_comparison(node) &&
           std::ranges::any_of(node.arguments, [&](const ast::Expression& row) {
             return std::ranges::any_of(row.arguments, [&](const ast::Expression& field) {
               return !get_overload_qualifier(get_type(field).id).empty();
             });
           });
  }

  // Prints a simple CASE or a comparison of rows, with the types of the values.
  Term print_typed_comparisons(const ast::Expression& node) {
    std::map<const ast::Expression*, std::string> texts;
    const auto add_operands = [&](std::string_view symbol, const ast::Expression& left,
                                  const ast::Expression& right, bool includes_left) {
      const TypeId left_type = get_type(left).id;
      if (left_type == TypeId::kUnknown && !includes_left) return;
      if (is_record_type(left_type) || is_record_type(get_type(right).id)) return;
      const TypeList types = list_operand_types(symbol, left_type, get_type(right).id);
      if (includes_left) texts[&left] = '(' + print_as(left, types[0]).text + ')';
      texts[&right] = '(' + print_as(right, types[1]).text + ')';
    };
    const std::vector<ast::Expression>& arguments = node.arguments;
    if (node.kind == Syntax::kSimpleCase) {
      const DataType type = get_type(node);
      const auto add_result = [&](const ast::Expression& result) {
        texts[&result] = '(' + print_branch(result, type) + ')';
      };
      for (size_t index = 1; index + 1 < arguments.size(); index += 2) {
        add_operands("=", arguments[0], arguments[index], /*includes_left=*/false);
        add_result(arguments[index + 1]);
      }
      add_result(arguments.back());
    } else {
      const std::string symbol = node.kind == Syntax::kOperator ? node.text : "=";
      for (const ast::Expression& row : std::span(arguments).subspan(1)) {
        for (size_t index = 0; index < row.arguments.size(); ++index) {
          // The rows of a list can give one left field different types.
          add_operands(symbol, arguments[0].arguments.at(index), row.arguments[index],
                       /*includes_left=*/arguments.size() == 2);
        }
      }
    }
    return print_verbatim(node, texts);
  }

  // Prints a comparison of two rows as comparisons of their fields.
  Term print_field_comparisons(std::string_view symbol, std::span<const ast::Expression> left,
                               std::span<const ast::Expression> right) {
    if (left.size() == 1) return print_operator(symbol, left[0], right[0]);
    const Term rest = print_field_comparisons(symbol, left.subspan(1), right.subspan(1));
    if (symbol == "=" || symbol == "<>") {
      return join_terms(symbol == "=" ? Form::kAnd : Form::kOr,
                        {print_operator(symbol, left[0], right[0]), rest});
    }
    return join_terms(Form::kOr,
                      {print_operator(symbol.substr(0, 1), left[0], right[0]),
                       join_terms(Form::kAnd, {print_operator("=", left[0], right[0]), rest})});
  }

  Term print_row_comparison(const ast::Expression& node) {
    const std::string symbol = node.kind == Syntax::kOperator ? node.text
                               : node.is_negated              ? "<>"
                                                              : "=";
    std::vector<Term> terms;
    for (const ast::Expression& row : std::span(node.arguments).subspan(1))
      terms.push_back(print_field_comparisons(symbol, node.arguments[0].arguments, row.arguments));
    return terms.size() == 1 ? terms[0]
                             : join_terms(node.is_negated ? Form::kAnd : Form::kOr, terms);
  }

  Term print_in_list(const ast::Expression& list) {
    const ast::Expression& value = list.arguments[0];
    const auto elements = std::span(list.arguments).subspan(1);
    const std::string_view symbol = list.is_negated ? "<>" : "=";
    std::vector<DataType> types;
    for (const ast::Expression& argument : list.arguments) types.push_back(get_type(argument));
    const std::optional<DataType> common_type = find_common_type(types);
    const bool has_column = std::ranges::any_of(elements, [&](const ast::Expression& element) {
      return bind_expression(element)->contains_kind(ExpressionKind::kColumn);
    });
    if (elements.size() == 1) return print_operator(symbol, value, elements[0]);
    if (!common_type || has_column || is_array_type(common_type->id)) {
      std::vector<Term> terms;
      for (const auto& element : elements) terms.push_back(print_operator(symbol, value, element));
      return join_terms(list.is_negated ? Form::kAnd : Form::kOr, terms);
    }
    const TypeList operand_types = list_operand_types(symbol, types[0].id, common_type->id);
    std::string array = fmt::format("ARRAY[{}]", print_list(elements, {&common_type->id, 1}));
    if (operand_types[1] != common_type->id) {
      array = fmt::format("{}::{}[]", options_.is_pretty ? array : '(' + array + ')',
                          options_.format_type(operand_types[1]));
    }
    return {fmt::format(
                "{} {} {} ({})", enclose(print_as(value, operand_types[0]), Form::kOperator),
                format_operator(symbol, operand_types[0]), list.is_negated ? "ALL" : "ANY", array),
            Form::kArrayOperator};
  }

  Term print_user_call(const ast::Expression& call,
                       const std::shared_ptr<const RelationDescriptor>& function) {
    std::map<const ast::Expression*, std::string> texts;
    for (const auto& [argument, type] : list_typed_arguments(call, function))
      texts[argument] = enclose(print_as(*argument, resolve_domain(type)), Form::kPrimary);
    return print_verbatim(call, texts);
  }

  // Returns null unless `node` calls a stored function.
  std::shared_ptr<const RelationDescriptor> find_stored_function(const ast::Expression& node) {
    const auto is_function = [](const auto& reference) {
      return !reference.encoded_routine.empty();
    };
    if (node.kind != Syntax::kFunction ||
        std::ranges::none_of(state_.stored_table->references, is_function))
      return nullptr;
    bind_expression(node);
    return state_.last_called_function;
  }

  Term print_call(const ast::Expression& call) {
    if (const auto function = find_stored_function(call)) return print_user_call(call, function);
    const std::string name = quote_identifier(call.text);
    if (const std::string* sequence = find_sequence_argument(call);
        call.arguments.size() == 1 && sequence != nullptr) {
      if (is_late_bound_name(call.arguments[0]))
        return {fmt::format("{}({})", name, print_as(call.arguments[0], TypeId::kRegclass).text)};
      return {
          fmt::format("{}({}::regclass)", name, quote_string(options_.format_relation(*sequence)))};
    }
    if (get_function_overloads(call.text).empty() || call.integer > 0 ||
        std::ranges::count(call.arguments, Syntax::kNamedArgument, &ast::Expression::kind) > 0) {
      return print_verbatim(call);
    }
    const auto types =
        resolve_function(call.text, list_argument_types(call.arguments)).argument_types;
    if (call.is_at_time_zone) {
      return {fmt::format("({} AT TIME ZONE {})",
                          enclose(print_as(call.arguments[1], types[1]), Form::kCast),
                          enclose(print_as(call.arguments[0], types[0]), Form::kCast))};
    }
    std::string qualifier =
        types.empty() || !is_extension_object(call.text) ? "" : get_overload_qualifier(types[0]);
    const Extension* extension = find_function_extension(call.text);
    if (extension != nullptr && options_.format_extension_qualifier)
      qualifier = options_.format_extension_qualifier(extension->name);
    return {fmt::format("{}{}({})", qualifier, name, print_list(call.arguments, types))};
  }

  bool can_need_qualifier(const ast::Expression& node) {
    if (node.kind == Syntax::kFunction && find_function_extension(node.text) != nullptr)
      return true;
    if (node.kind == Syntax::kOperator && find_text_operator_extension(node.text) != nullptr)
      return is_collatable_type(get_type(node.arguments[0]).id);
    if (node.kind != Syntax::kInList &&
        ((node.kind != Syntax::kFunction && node.kind != Syntax::kOperator) ||
         !is_extension_object(node.text)))
      return false;
    return !get_overload_qualifier(TypeId::kCitext).empty() && !node.arguments.empty() &&
           get_type(node.arguments[0]).id == TypeId::kCitext;
  }

  // For the forms whose operands get no types. The casts, stored functions and extensions' objects
  // within them still have the usual syntax.
  Term print_verbatim(const ast::Expression& expression,
                      const std::map<const ast::Expression*, std::string>& operand_texts = {}) {
    const auto replace_cast = [&](const ast::Expression& node) {
      if (&node == &expression) return std::string();
      if (const auto text = operand_texts.find(&node); text != operand_texts.end())
        return text->second;
      constexpr Syntax kTypedKinds[] = {
          Syntax::kOperator,        Syntax::kFunction,   Syntax::kInList,
          Syntax::kArrayComparison, Syntax::kBetween,    Syntax::kIsDistinctFrom,
          Syntax::kSearchedCase,    Syntax::kSimpleCase, Syntax::kCoalesce,
          Syntax::kGreatest,        Syntax::kLeast,      Syntax::kNullIf};
      const bool is_typed =
          options_.has_typed_comparisons && std::ranges::count(kTypedKinds, node.kind) > 0;
      return is_typed || node.kind == Syntax::kCast || can_need_qualifier(node) ||
                     find_stored_function(node)
                 ? '(' + print_term(node).text + ')'
                 : "";
    };
    return {remove_unneeded_quotes(
        format_expression(expression, {.replace_expression = replace_cast}))};
  }

  Term print_array_comparison(const ast::Expression& comparison) {
    const ast::Expression& value = comparison.arguments[0];
    const ast::Expression& array = comparison.arguments[1];
    const TypeId array_type = get_type(array).id;
    const TypeList types = list_operand_types(
        comparison.text, get_type(value).id,
        array_type == TypeId::kUnknown ? array_type : get_element_type(array_type));
    return {fmt::format("{} {} {} ({})", enclose(print_as(value, types[0]), Form::kOperator),
                        format_operator(comparison.text, types[0]),
                        comparison.integer != 0 ? "ALL" : "ANY",
                        enclose(print_as(array, get_array_type(types[1])), Form::kOperator)),
            Form::kArrayOperator};
  }

  Term print_case(const ast::Expression& expression) {
    const DataType type = get_type(expression);
    std::string text = "CASE";
    std::span<const ast::Expression> branches = expression.arguments;
    for (; branches.size() > 1; branches = branches.subspan(2)) {
      text += fmt::format(" WHEN {} THEN {}",
                          enclose(print_as(branches[0], TypeId::kBool), Form::kPrimary),
                          print_branch(branches[1], type));
    }
    return {fmt::format("{} ELSE {} END", text, print_branch(branches[0], type))};
  }

  Term print_term(const ast::Expression& expression) {
    const std::vector<ast::Expression>& arguments = expression.arguments;
    if (needs_field_comparisons(expression)) return print_row_comparison(expression);
    if (options_.has_typed_comparisons &&
        (expression.kind == Syntax::kSimpleCase || is_row_comparison(expression))) {
      return print_typed_comparisons(expression);
    }
    if (std::ranges::count(arguments, Syntax::kRow, &ast::Expression::kind) > 0) {
      return print_verbatim(expression);
    }
    switch (expression.kind) {
      case Syntax::kBoolean:
      case Syntax::kInteger:
      case Syntax::kNumber: {
        const ExpressionPtr constant = bind_expression(expression);
        return print_constant(constant->value, constant->type);
      }
      case Syntax::kColumn:
        if (state_.stored_table->kind == RelationKind::kType) return {"VALUE"};
        if (options_.is_trigger_condition && !expression.qualifier.empty())
          return {expression.qualifier + '.' + quote_identifier(expression.text)};
        return {quote_identifier(expression.text)};
      case Syntax::kValueFunction:
        return {to_upper_case(format_expression(expression))};
      case Syntax::kCast:
        // Only the cast gives an empty array its type.
        if (arguments[0].kind == Syntax::kArray && arguments[0].arguments.empty()) {
          return {"ARRAY[]::" + options_.format_type(get_type(expression))};
        }
        if (arguments[0].kind == Syntax::kArray)
          return print_array(arguments[0], get_type(expression));
        return print_as(arguments[0], get_type(expression));
      case Syntax::kField:
        if (!is_composite_type(get_type(arguments[0]).id) || arguments.size() > 1)
          return print_verbatim(expression);
        return {fmt::format("({}).{}", print_term(arguments[0]).text,
                            quote_identifier(expression.text))};
      case Syntax::kCollate:
        return {enclose(print_as(arguments[0], get_type(expression)), Form::kOperator) +
                    " COLLATE " + format_name(expression.text),
                Form::kOperator};
      case Syntax::kArray:
        if (get_type(expression).domain != TypeId::kNone) return print_verbatim(expression);
        return print_array(expression, get_type(expression).id);
      case Syntax::kOperator:
        if (arguments.size() == 2)
          return print_operator(expression.text, arguments[0], arguments[1]);
        return {expression.text + ' ' + enclose(print_term(arguments[0]), Form::kOperator),
                Form::kOperator};
      case Syntax::kFunction:
        return print_call(expression);
      case Syntax::kArrayComparison:
        return print_array_comparison(expression);
      case Syntax::kSearchedCase:
        return print_case(expression);
      case Syntax::kInList:
        return print_in_list(expression);
      default:
        return print_predicate(expression);
    }
  }

  Term print_array(const ast::Expression& array, DataType type) {
    const auto is_nested = [&](const ast::Expression& element) {
      return element.kind == Syntax::kArray || is_array_type(get_type(element).id);
    };
    const bool is_plain = is_array_type(type.id) && type.typmod == kNoTypmod &&
                          type.domain == TypeId::kNone &&
                          std::ranges::none_of(array.arguments, is_nested);
    if (!is_plain) return {print_verbatim(array).text + "::" + options_.format_type(type)};
    const TypeId element_type = get_element_type(type.id);
    return {fmt::format("ARRAY[{}]", print_list(array.arguments, {&element_type, 1}))};
  }

  Term print_between(const ast::Expression& test) {
    const auto print_range = [&](const ast::Expression& low, const ast::Expression& high) {
      const ast::Expression& value = test.arguments[0];
      return join_terms(test.is_negated ? Form::kOr : Form::kAnd,
                        {print_operator(test.is_negated ? "<" : ">=", value, low),
                         print_operator(test.is_negated ? ">" : "<=", value, high)});
    };
    Term range = print_range(test.arguments[1], test.arguments[2]);
    if (test.integer == 0) return range;
    return join_terms(test.is_negated ? Form::kAnd : Form::kOr,
                      {range, print_range(test.arguments[2], test.arguments[1])});
  }

  Term print_nullif(const ast::Expression& call) {
    const DataType type = get_type(call.arguments[0]);
    const TypeList types = list_operand_types("=", type.id, get_type(call.arguments[1]).id);
    // The result has the type of the converted first operand. A date or an array is not converted.
    const bool keeps_type =
        type.id == TypeId::kDate || type.id == TypeId::kTimestamp || is_array_type(type.id);
    const DataType result_type = keeps_type ? remove_outer_domain(type) : DataType(types[0]);
    const DataType right_type =
        is_array_type(type.id) && type.id == types[1] ? result_type : types[1];
    return {fmt::format("NULLIF({}, {})", print_branch(call.arguments[0], result_type),
                        print_branch(call.arguments[1], right_type))};
  }

  Term print_predicate(const ast::Expression& expression) {
    const std::vector<ast::Expression>& arguments = expression.arguments;
    const bool is_negated = expression.is_negated;
    switch (expression.kind) {
      case Syntax::kAnd:
      case Syntax::kOr: {
        std::vector<Term> terms;
        terms.reserve(arguments.size());
        for (const auto& argument : arguments) terms.push_back(print_as(argument, TypeId::kBool));
        return join_terms(expression.kind == Syntax::kAnd ? Form::kAnd : Form::kOr, terms);
      }
      case Syntax::kNot:
        return negate_term(print_as(arguments[0], TypeId::kBool));
      case Syntax::kIsNull:
        return print_test(expression, "NULL");
      case Syntax::kIsTrue:
        return print_test(expression, "TRUE");
      case Syntax::kIsFalse:
        return print_test(expression, "FALSE");
      case Syntax::kIsUnknown:
        return print_test(expression, "UNKNOWN");
      case Syntax::kIsDistinctFrom: {
        const Term test = print_operator("=", arguments[0], arguments[1], "IS DISTINCT FROM");
        return is_negated ? negate_term(test) : test;
      }
      case Syntax::kBetween:
        return print_between(expression);
      case Syntax::kNullIf:
        return print_nullif(expression);
      case Syntax::kCoalesce:
      case Syntax::kGreatest:
      case Syntax::kLeast: {
        const DataType type = get_type(expression);
        std::vector<std::string> texts;
        texts.reserve(arguments.size());
        for (const auto& argument : arguments) texts.push_back(print_branch(argument, type));
        return {fmt::format("{}({})", find_call_keyword(expression.kind), fmt::join(texts, ", "))};
      }
      default:
        break;
    }
    return print_verbatim(expression);
  }

  StatementState state_;
  Scope scope_;
  const DeparseOptions& options_;
};

// Releases before 0.3 stored ROW(t.*), whose fields could not get their own operators.
void expand_all_table_rows(ast::Expression& node, const RelationDescriptor& table) {
  if (std::optional<ast::Expression> row = expand_table_rows(node, table)) node = *std::move(row);
  for (ast::Expression& argument : node.arguments) expand_all_table_rows(argument, table);
}

}  // namespace

DeparsedExpression deparse_expression(const BindingContext& context,
                                      const RelationDescriptor& table, std::string_view text,
                                      const DeparseOptions& options) {
  ast::Expression expression = parse_expression(text);
  expand_all_table_rows(expression, table);
  return Deparser(context, table, options).deparse_root(expression);
}

std::string remove_unneeded_quotes(std::string_view text, std::string_view quoted_name) {
  std::string result;
  for (size_t start = 0; (start = text.find_first_of("'\"")) != std::string_view::npos;) {
    const char quote = text[start];
    size_t end = start;
    // A doubled quote stands for itself.
    while (end < text.size() && text[end] == quote) {
      end = std::min(text.find(quote, end + 1), text.size() - 1) + 1;
    }
    const std::string_view token = text.substr(start, end - start);
    const std::string_view content = token.substr(1, token.size() - 2);
    result += text.substr(0, start);
    result += quote == '"' && content != quoted_name && quote_identifier(content) == content
                  ? content
                  : token;
    text.remove_prefix(end);
  }
  return result.append(text);
}

const std::string* find_sequence_argument(const ast::Expression& call) {
  constexpr std::string_view kNames[] = {"nextval", "currval", "setval", "pg_sequence_last_value",
                                         "tessera_sequence_position"};
  if (call.kind != Syntax::kFunction || call.arguments.empty() ||
      std::ranges::count(kNames, call.text) == 0) {
    return nullptr;
  }
  const ast::Expression* argument = call.arguments.data();
  while (argument->kind == Syntax::kCast) argument = argument->arguments.data();
  return argument->kind == Syntax::kString ? &argument->text : nullptr;
}

}  // namespace tessera
