#include "coordinator/system_catalogs/portable_query.h"

#include "sql/binder/deparser.h"
#include "sql/binder/select_binder.h"
#include "sql/binder/view_binder.h"
#include "sql/parser/extension_list.h"
#include "sql/parser/parser.h"

namespace tessera {
namespace {

using Syntax = ast::ExpressionKind;

class PortableFormatter {
 public:
  PortableFormatter(const CatalogReader& catalog, const ViewRecorder& recorder)
      : catalog_(catalog),
        recorder_(recorder),
        citext_qualifier_(catalog.format_extension_qualifier("citext")),
        hooks_{.replace_expression = std::bind_front(&PortableFormatter::replace_node, this),
               .replace_type = [this](const ast::TypeName& type) {
                 return type.name == "citext" && type.schema.empty() ? citext_qualifier_ + "citext"
                                                                     : "";
               }} {}

  [[nodiscard]] const FormatHooks& get_hooks() const { return hooks_; }

 private:
  [[nodiscard]] TypeId get_type(const ast::Expression& node) const {
    const auto type = recorder_.expression_types.find({node.position, node.kind});
    return type == recorder_.expression_types.end() ? TypeId::kUnknown : type->second;
  }

  // The types of the values that `node` compares with its first argument.
  [[nodiscard]] std::vector<TypeId> list_right_types(const ast::Expression& node) const {
    if (const ast::SelectStatement* query = node.subquery.get()) {
      while (query->set_operation) query = query->set_operation->operands[0].get();
      return {get_type(query->items.empty() ? node.arguments[0] : query->items[0].expression)};
    }
    std::vector<TypeId> types;
    const size_t stride = node.kind == Syntax::kSimpleCase ? 2 : 1;
    for (size_t index = 1; index + stride <= node.arguments.size(); index += stride) {
      const TypeId type = get_type(node.arguments[index]);
      const bool compares_elements = node.kind == Syntax::kArrayComparison && is_array_type(type);
      types.push_back(compares_elements ? get_element_type(type) : type);
    }
    return types;
  }

  // Whether every comparison of `node` uses an operator of citext. With an operand of another
  // string type, PostgreSQL chooses the operator of text. Arrays have built-in operators.
  [[nodiscard]] bool is_citext_operation(const ast::Expression& node) const {
    if (citext_qualifier_.empty() || node.arguments.empty()) return false;
    const TypeId left_type = get_type(node.arguments[0]);
    // CASE resolves an untyped operand as text.
    if (node.kind == Syntax::kSimpleCase && left_type == TypeId::kUnknown) return false;
    const std::vector<TypeId> right_types = list_right_types(node);
    return !right_types.empty() && std::ranges::all_of(right_types, [&](TypeId right_type) {
      std::set<TypeId> types{left_type, right_type};
      types.erase(TypeId::kUnknown);
      return types == std::set{TypeId::kCitext};
    });
  }

  [[nodiscard]] std::string format_node(const ast::Expression& node) const {
    return format_expression(node, hooks_);
  }

  // Replaces only the descendants of `node`.
  std::string format_unchanged_node(const ast::Expression& node) {
    unchanged_node_ = &node;
    return format_node(node);
  }

  [[nodiscard]] std::string format_operator(std::string_view symbol) const {
    return fmt::format("OPERATOR({}{})", citext_qualifier_, symbol);
  }

  std::string replace_node(const ast::Expression& node) {
    if (std::exchange(unchanged_node_, nullptr) == &node) return {};
    if (node.kind == Syntax::kFunction) return format_call(node);
    return is_citext_operation(node) ? replace_citext_operation(node) : "";
  }

  std::string format_call(const ast::Expression& call) {
    const std::string text = format_unchanged_node(call);
    // It is a keyword, not a function.
    if (call.text == "grouping") return "GROUPING" + text.substr(text.find('('));
    const bool has_citext_overload =
        call.text == "citext" || (!call.arguments.empty() && is_extension_object(call.text) &&
                                  get_type(call.arguments[0]) == TypeId::kCitext);
    if (const Extension* extension = find_function_extension(call.text))
      return catalog_.format_extension_qualifier(extension->name) + text;
    return has_citext_overload ? citext_qualifier_ + text : text;
  }

  // Only an explicit operator can have a schema. NULLIF and JOIN USING keep their form, as in
  // PostgreSQL's own dumps.
  std::string replace_citext_operation(ast::Expression node) {
    std::vector<ast::Expression>& arguments = node.arguments;
    switch (node.kind) {
      case Syntax::kOperator:
      case Syntax::kArrayComparison:
      case Syntax::kQuantifiedSubquery:
        if (is_extension_object(node.text)) node.text = format_operator(node.text);
        return format_unchanged_node(node);
      case Syntax::kInSubquery:
        node.kind = Syntax::kQuantifiedSubquery;
        node.integer = node.is_negated;
        node.text = format_operator(node.is_negated ? "<>" : "=");
        return format_unchanged_node(node);
      case Syntax::kInList:
        return fmt::format(
            "({} {} {} (CAST({} AS {}citext[])))", format_node(arguments[0]),
            format_operator(node.is_negated ? "<>" : "="), node.is_negated ? "ALL" : "ANY",
            format_unchanged_node(
                {.kind = Syntax::kArray, .arguments = {arguments.begin() + 1, arguments.end()}}),
            citext_qualifier_);
      case Syntax::kSimpleCase:
        fold_case(arguments[0]);
        for (size_t index = 1; index + 1 < arguments.size(); index += 2)
          fold_case(arguments[index]);
        return format_unchanged_node(node);
      case Syntax::kBetween:
      case Syntax::kIsDistinctFrom:
        std::ranges::for_each(arguments, fold_case);
        return format_unchanged_node(node);
      default:
        return {};
    }
  }

  static void fold_case(ast::Expression& operand) {
    ast::Expression call{.kind = Syntax::kFunction, .text = "lower"};
    call.arguments.push_back(std::move(operand));
    operand = std::move(call);
  }

  const CatalogReader& catalog_;
  const ViewRecorder& recorder_;
  const std::string citext_qualifier_;
  const FormatHooks hooks_;
  const ast::Expression* unchanged_node_ = nullptr;
};

}  // namespace

std::string format_portable_query(const CatalogReader& catalog, const BindingContext& context,
                                  const std::string& text) {
  ViewRecorder recorder;
  StatementState state(context);
  state.view_recorder = &recorder;
  state.adds_presence_markers = true;
  try {
    const ast::SelectStatement query = parse_view_query({.view_query = text});
    bind_select(state, query, nullptr);
    return remove_unneeded_quotes(
        format_query(query, PortableFormatter(catalog, recorder).get_hooks()));
  } catch (const SqlError&) {
    // No query can use this view.
    return text;
  }
}

}  // namespace tessera
