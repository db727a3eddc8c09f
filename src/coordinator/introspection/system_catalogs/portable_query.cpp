#include "coordinator/introspection/system_catalogs/portable_query.h"

#include <fmt/ranges.h>

#include <climits>

#include "sql/binder/body_binder.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/modification_binder.h"
#include "sql/binder/routine_resolution.h"
#include "sql/binder/view_binder.h"
#include "sql/parser/extension_list.h"
#include "sql/parser/parser.h"

namespace tessera {
namespace {

using Syntax = ast::ExpressionKind;

class PortableFormatter {
 public:
  // `state` has bound the query with a recorder. `parameter_names` replace $1, $2 and so on.
  PortableFormatter(const CatalogReader& catalog, const StatementState& state,
                    std::vector<std::string> parameter_names)
      : catalog_(catalog),
        called_functions_(state.called_functions),
        parameter_names_(std::move(parameter_names)),
        recorder_(*state.view_recorder),
        joins_(*recorder_.using_joins),
        citext_qualifier_(catalog.format_extension_qualifier("citext")),
        hooks_{
            .replace_expression = std::bind_front(&PortableFormatter::replace_node, this),
            .replace_type =
                [this](const ast::TypeName& type) {
                  return type.name == "citext" && type.schema.empty() ? citext_qualifier_ + "citext"
                                                                      : "";
                },
            .replace_using = std::bind_front(&PortableFormatter::replace_using, this),
            .format_join_outputs = std::bind_front(&PortableFormatter::format_join_outputs, this)},
        replaces_using_(!citext_qualifier_.empty() && joins_.is_complete && has_citext_join()) {}

  [[nodiscard]] const FormatHooks& get_hooks() const { return hooks_; }

 private:
  [[nodiscard]] const Expression* find_bound_form(const ast::Expression& node) const {
    if (const auto field = expanded_fields_.find(node.position); field != expanded_fields_.end())
      return field->second;
    const auto bound = recorder_.expressions.find({node.position, node.kind});
    return bound == recorder_.expressions.end() ? nullptr : &*bound->second;
  }

  [[nodiscard]] TypeId get_type(const ast::Expression& node) const {
    // The bound form of (record).* is only its first field.
    if (is_field_expansion(node)) return TypeId::kRecord;
    const Expression* bound = find_bound_form(node);
    return bound == nullptr ? TypeId::kUnknown : bound->type.id;
  }

  [[nodiscard]] bool is_volatile(const ast::Expression& node) const {
    if (node.kind == Syntax::kRow)
      return std::ranges::any_of(node.arguments,
                                 std::bind_front(&PortableFormatter::is_volatile, this));
    const Expression* bound = find_bound_form(node);
    return bound != nullptr && (bound->volatility == Volatility::kVolatile ||
                                bound->contains_kind(ExpressionKind::kSetReturningCall) ||
                                bound->contains_kind(ExpressionKind::kSubplan));
  }

  [[nodiscard]] bool is_list_constant(const ast::Expression& node) const {
    return !recorder_.separate_list_elements.contains({node.position, node.kind});
  }

  // The types of the values that `node` compares with its first argument.
  [[nodiscard]] std::vector<TypeId> list_right_types(const ast::Expression& node) const {
    if (node.subquery) {
      const auto outputs = recorder_.subquery_types.find({node.position, node.kind});
      return outputs == recorder_.subquery_types.end() ? std::vector<TypeId>() : outputs->second;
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

  static bool selects_citext_operator(TypeId left_type, TypeId right_type) {
    std::set<TypeId> types{left_type, right_type};
    types.erase(TypeId::kUnknown);
    return types == std::set{TypeId::kCitext};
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
      return selects_citext_operator(left_type, right_type);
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

  [[nodiscard]] bool has_citext_join() const {
    for (const auto& [join, comparisons] : joins_.comparisons) {
      for (const auto& [name, columns] : comparisons) {
        if (selects_citext_operator(columns.first.type.id, columns.second.type.id)) return true;
      }
    }
    return false;
  }

  [[nodiscard]] std::string format_join_column(const UsingJoinRecorder::Column& column) const {
    if (column.operands.empty()) return format_expression(column.reference);
    std::string text = format_join_column(column.operands[0]);
    if (column.operands.size() > 1)
      text = fmt::format("COALESCE({}, {})", text, format_join_column(column.operands[1]));
    return fmt::format("CAST({} AS {})", text, catalog_.format_type(column.type));
  }

  [[nodiscard]] std::string replace_using(const ast::Join& join) const {
    if (!replaces_using_ || (!join.is_natural && join.using_columns.empty())) return {};
    const auto comparisons = joins_.comparisons.find(&join);
    // A NATURAL join can have no common column.
    if (comparisons == joins_.comparisons.end()) return "TRUE";
    std::string text;
    for (const auto& [name, columns] : comparisons->second) {
      const auto& [left, right] = columns;
      text += fmt::format(
          "{}({} {} {})", text.empty() ? "" : " AND ", format_join_column(left),
          selects_citext_operator(left.type.id, right.type.id) ? format_operator("=") : "=",
          format_join_column(right));
    }
    return comparisons->second.size() > 1 ? "(" + text + ")" : text;
  }

  [[nodiscard]] std::string format_join_outputs(const ast::Join& join) const {
    const auto columns = joins_.aliased_joins.find(&join);
    if (!replaces_using_ || columns == joins_.aliased_joins.end()) return {};
    std::string text;
    for (const auto& [name, column] : columns->second) {
      text += fmt::format("{}{} AS {}", text.empty() ? "" : ", ", format_join_column(column),
                          format_name(name));
    }
    return text;
  }

  // Without USING, a join column needs a qualified name, and its output needs an alias.
  [[nodiscard]] std::string replace_join_column(const ast::Expression& node) const {
    if (!replaces_using_) return {};
    if (const auto name = joins_.output_names.find(&node); name != joins_.output_names.end()) {
      // The copy is not in `output_names`.
      return format_node(ast::Expression(node)) + " AS " + format_name(name->second);
    }
    if (node.kind != Syntax::kColumn) return {};
    const auto column = joins_.references.find(node.position);
    return column == joins_.references.end() ? "" : format_join_column(column->second);
  }

  // Returns the schema and a dot if `node` is an operator on text of an extension that is not in
  // the search path.
  [[nodiscard]] std::string get_text_operator_qualifier(const ast::Expression& node) const {
    const Extension* extension = find_text_operator_extension(node.text);
    if (extension == nullptr ||
        (node.kind != Syntax::kOperator && node.kind != Syntax::kArrayComparison))
      return {};
    const bool has_strings = std::ranges::all_of(node.arguments, [&](const auto& operand) {
      return get_type(operand) == TypeId::kUnknown || is_collatable_type(get_type(operand));
    });
    return has_strings ? catalog_.format_extension_qualifier(extension->name) : "";
  }

  std::string replace_node(const ast::Expression& node) {
    if (std::exchange(unchanged_node_, nullptr) == &node) return {};
    if (const auto argument = argument_types_.extract(&node))
      return fmt::format("CAST({} AS {})", format_node(node),
                         catalog_.format_type(argument.mapped()));
    if (node.kind == Syntax::kParameter && node.integer <= std::ssize(parameter_names_) &&
        !parameter_names_[node.integer - 1].empty())
      return format_name(parameter_names_[node.integer - 1]);
    if (std::string text = replace_join_column(node); !text.empty()) return text;
    if (node.kind == Syntax::kFunction) return format_call(node);
    if (const std::string qualifier = get_text_operator_qualifier(node); !qualifier.empty()) {
      ast::Expression qualified = node;
      qualified.text = fmt::format("OPERATOR({}{})", qualifier, node.text);
      return format_unchanged_node(qualified);
    }
    if (citext_qualifier_.empty() || node.arguments.empty()) return {};
    if (node.arguments[0].kind == Syntax::kRow) return replace_row_comparison(expand_rows(node));
    return is_citext_operation(node) ? replace_citext_operation(node) : split_comparisons(node);
  }

  // Replaces each `*` in the rows that `node` compares with (ROW(x.*)).f1 and so on, which needs no
  // unique column names. That allows folding the case of single fields.
  ast::Expression expand_rows(ast::Expression node) {
    for (ast::Expression& row : node.arguments) {
      if (row.kind != Syntax::kRow) continue;
      for (ast::Expression& field : std::exchange(row.arguments, {})) {
        const auto values = recorder_.row_expansions.find({field.position, field.kind});
        if (values == recorder_.row_expansions.end()) {
          row.arguments.push_back(std::move(field));
          continue;
        }
        for (size_t index = 0; index < values->second.size(); ++index) {
          ast::Expression selection{.kind = Syntax::kField,
                                    .text = fmt::format("f{}", index + 1),
                                    .arguments = {{.kind = Syntax::kRow, .arguments = {field}}}};
          // A row of one element needs the keyword ROW.
          selection.arguments[0].integer = 1;
          selection.position = INT_MIN + static_cast<int>(expanded_fields_.size());
          expanded_fields_[selection.position] = &*values->second[index];
          row.arguments.push_back(std::move(selection));
        }
      }
    }
    return node;
  }

  [[nodiscard]] bool is_citext_pair(const ast::Expression& left,
                                    const ast::Expression& right) const {
    return selects_citext_operator(get_type(left), get_type(right));
  }

  // The same, or for two rows whether that is true of any field.
  [[nodiscard]] bool has_citext_pair(const ast::Expression& left,
                                     const ast::Expression& right) const {
    if (left.kind != Syntax::kRow || right.kind != Syntax::kRow) return is_citext_pair(left, right);
    return !std::ranges::equal(
        left.arguments, right.arguments,
        std::not_fn(std::bind_front(&PortableFormatter::is_citext_pair, this)));
  }

  // Folds the case of the fields and of the outputs that `node` compares as citext.
  std::string replace_row_subquery(const ast::Expression& node) {
    ast::Expression row = node.arguments[0];
    const std::vector<TypeId> types = list_right_types(node);
    if (types.size() != row.arguments.size()) return {};
    std::vector<std::string> names;
    std::vector<std::string> outputs;
    for (size_t index = 0; index < row.arguments.size(); ++index) {
      names.push_back(fmt::format("column{}", index + 1));
      const bool is_citext = selects_citext_operator(get_type(row.arguments[index]), types[index]);
      if (is_citext) fold_case(row.arguments[index]);
      outputs.push_back(is_citext ? fmt::format("lower({})", names.back()) : names.back());
    }
    if (outputs == names) return {};
    std::string comparison = node.text;
    if (node.kind == Syntax::kInSubquery) comparison = node.is_negated ? "<> ALL" : "IN";
    if (node.kind == Syntax::kQuantifiedSubquery) comparison += node.integer != 0 ? " ALL" : " ANY";
    return fmt::format("({} {} (SELECT {} FROM {} AS compared ({})))", format_node(row), comparison,
                       fmt::join(outputs, ", "),
                       format_node({.kind = Syntax::kScalarSubquery, .subquery = node.subquery}),
                       fmt::join(names, ", "));
  }

  // Folds the case of the fields that `node` compares as citext in all of its rows.
  std::string replace_row_comparison(const ast::Expression& node) {
    if (node.kind == Syntax::kInSubquery || node.kind == Syntax::kQuantifiedSubquery)
      return replace_row_subquery(node);
    constexpr Syntax kKinds[] = {Syntax::kOperator, Syntax::kInList, Syntax::kBetween,
                                 Syntax::kIsDistinctFrom};
    const std::vector<ast::Expression>& fields = node.arguments[0].arguments;
    if (std::ranges::count(kKinds, node.kind) == 0) return {};
    if (node.kind == Syntax::kInList || node.kind == Syntax::kBetween) {
      if (std::string text = split_comparisons(node); !text.empty()) return text;
    }
    ast::Expression result = node;
    for (size_t index = 0; index < fields.size(); ++index) {
      const auto has_citext_field = [&](const ast::Expression& row) {
        return row.kind == Syntax::kRow && row.arguments.size() == fields.size() &&
               is_citext_pair(fields[index], row.arguments[index]);
      };
      if (!std::ranges::all_of(std::span(node.arguments).subspan(1), has_citext_field)) continue;
      for (ast::Expression& row : result.arguments) fold_case(row.arguments[index]);
    }
    return format_unchanged_node(result);
  }

  // Writes `node` with separate comparisons if only some of them use an operator of citext. That
  // repeats its first argument, as PostgreSQL does for IN and BETWEEN, but not for CASE.
  std::string split_comparisons(const ast::Expression& node) {
    const ast::Expression& left = node.arguments[0];
    const std::span operands = std::span(node.arguments).subspan(1);
    if ((node.kind == Syntax::kSimpleCase &&
         (is_volatile(left) || get_type(left) == TypeId::kUnknown)) ||
        std::ranges::none_of(operands,
                             [&](const auto& right) { return has_citext_pair(left, right); })) {
      return {};
    }
    const auto make_comparison = [&](const char* symbol, const ast::Expression& right) {
      return ast::Expression{.kind = Syntax::kOperator, .text = symbol, .arguments = {left, right}};
    };
    ast::Expression result{.kind = Syntax::kOr};
    if (node.kind == Syntax::kSimpleCase) {
      result = {.kind = Syntax::kSearchedCase, .arguments = {operands.begin(), operands.end()}};
      for (size_t index = 0; index + 1 < operands.size(); index += 2)
        result.arguments[index] = make_comparison("=", operands[index]);
    } else if (node.kind == Syntax::kBetween) {
      const auto make_range_test = [&](size_t low_index) {
        return ast::Expression{.kind = Syntax::kAnd,
                               .arguments = {make_comparison(">=", operands[low_index]),
                                             make_comparison("<=", operands[1 - low_index])}};
      };
      if (node.integer == 0) {
        result = make_range_test(0);
      } else {
        result.arguments = {make_range_test(0), make_range_test(1)};
      }
    } else if (node.kind == Syntax::kInList) {
      // The constants of a list are converted to their common type, so they stay together.
      ast::Expression constants{.kind = Syntax::kInList, .arguments = {left}};
      for (const ast::Expression& operand : operands) {
        if (left.kind != Syntax::kRow && is_list_constant(operand)) {
          constants.arguments.push_back(operand);
        } else {
          result.arguments.push_back(make_comparison("=", operand));
        }
      }
      if (result.arguments.empty()) return {};
      if (constants.arguments.size() > 1) result.arguments.push_back(std::move(constants));
    } else {
      return {};
    }
    return format_node(
        node.is_negated ? ast::Expression{.kind = Syntax::kNot, .arguments = {result}} : result);
  }

  // A column that had the base `type` of a domain in release 0.5 can have the domain in a restore.
  [[nodiscard]] bool has_domain_overload(std::string_view name, TypeId type) const {
    const auto [first, last] = catalog_.get_objects().routines_by_name.equal_range(name);
    return std::any_of(first, last, [&](const auto& entry) {
      return std::ranges::any_of(entry.second->columns, [&](const ColumnDescriptor& parameter) {
        return parameter.type.id == type && parameter.type.domain != TypeId::kNone;
      });
    });
  }

  // With the exact types of its parameters, `call` selects no other overload.
  void plan_argument_casts(const ast::Expression& call) {
    const auto called = called_functions_.find(call.position);
    if (called == called_functions_.end() || called->second->name != call.text ||
        catalog_.get_objects().routines_by_name.count(call.text) < 2)
      return;
    // The sort keys of DISTINCT must equal the arguments.
    if (call.call && call.call->is_distinct && !call.call->order_by.empty()) return;
    for (const auto& [argument, type] : list_typed_arguments(call, called->second)) {
      const Expression* bound = find_bound_form(*argument);
      if (bound == nullptr || bound->type.get_declared_type() != type ||
          (argument->kind != Syntax::kCast && has_domain_overload(call.text, type)))
        argument_types_[argument] = type;
    }
  }

  std::string format_call(const ast::Expression& call) {
    plan_argument_casts(call);
    std::string text = format_unchanged_node(call);
    if (!call.qualifier.empty()) return text;
    // It is a keyword, not a function.
    if (call.text == "grouping") return "GROUPING" + text.substr(text.find('('));
    const bool has_citext_overload =
        call.text == "citext" || (!call.arguments.empty() && is_extension_object(call.text) &&
                                  get_type(call.arguments[0]) == TypeId::kCitext);
    if (const Extension* extension = find_function_extension(call.text))
      return catalog_.format_extension_qualifier(extension->name) + text;
    return has_citext_overload ? citext_qualifier_ + text : text;
  }

  // Only an explicit operator can have a schema. NULLIF of a volatile value keeps its form,
  // as in PostgreSQL's own dumps.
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
      case Syntax::kNullIf:
        if (is_volatile(arguments[0])) return {};
        // The outer call gives an output column its name.
        return fmt::format(
            "CAST(NULLIF({}, NULL) AS {}citext)",
            format_node(
                {.kind = Syntax::kSearchedCase,
                 .arguments = {{.kind = Syntax::kOperator, .text = "=", .arguments = arguments},
                               {},
                               arguments[0]}}),
            citext_qualifier_);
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
  const std::map<int, std::shared_ptr<const RelationDescriptor>>& called_functions_;
  const std::vector<std::string> parameter_names_;
  const ViewRecorder& recorder_;
  const UsingJoinRecorder& joins_;
  const std::string citext_qualifier_;
  const FormatHooks hooks_;
  // USING cannot name the schema of its operator.
  const bool replaces_using_;
  const ast::Expression* unchanged_node_ = nullptr;
  // The arguments that are about to be written with a cast.
  std::map<const ast::Expression*, DataType> argument_types_;
  // The bound form of each node that expand_rows has created, by its negative position.
  std::map<int, const Expression*> expanded_fields_;
};

bool can_bind_query(const BindingContext& context, const RelationDescriptor& owner,
                    const std::string& text) {
  StatementState state(context, list_input_types(owner));
  state.adds_presence_markers = true;
  try {
    bind_command(state, parse_printed_query(owner, text), nullptr);
    return true;
  } catch (const SqlError&) {
    return false;
  }
}

// Returns the names of the inputs of `owner`, unless a column or an output in `text` could hide
// them.
std::vector<std::string> list_visible_inputs(const RelationDescriptor& owner,
                                             const std::string& text) {
  std::vector<std::string> names;
  if (!text.starts_with("SELECT ") || text.find(" FROM ") != std::string::npos ||
      text.find(" BY ") != std::string::npos || text.find(" ON (") != std::string::npos)
    return names;
  // PostgreSQL 15 gives the inputs that follow an output the wrong names.
  const RoutineDefinition& definition = owner.get_routine();
  for (size_t index = 0; index < definition.get_parameter_count() && definition.is_input(index);
       ++index)
    names.push_back(owner.columns[index].name);
  return names;
}

}  // namespace

ast::Statement parse_printed_query(const RelationDescriptor& owner, const std::string& text) {
  ast::Statement statement = std::move(parse_statements(text).at(0));
  // It has no sources, whose names would be the former ones.
  statement.owner = std::make_shared<RelationDescriptor>(
      RelationDescriptor{.columns = owner.columns, .references = owner.references});
  return statement;
}

std::string format_portable_query(const CatalogReader& catalog, const BindingContext& context,
                                  const RelationDescriptor& owner, const std::string& text) {
  ViewRecorder recorder;
  recorder.using_joins.emplace();
  StatementState state(context, list_input_types(owner));
  state.view_recorder = &recorder;
  state.adds_presence_markers = true;
  try {
    const ast::Statement query = parse_printed_query(owner, text);
    bind_command(state, query, nullptr);
    const auto format_text = [&] {
      return format_statement(
          query, PortableFormatter(catalog, state, list_visible_inputs(owner, text)).get_hooks());
    };
    // A subquery hides the primary keys of its tables from GROUP BY, and FOR UPDATE cannot lock it.
    if (!recorder.using_joins->aliased_joins.empty() &&
        (state.locking_clause_count > 0 || !can_bind_query(context, owner, format_text())))
      recorder.using_joins->is_complete = false;
    return format_text();
  } catch (const SqlError&) {
    // No query can use this view or routine.
    return text;
  }
}

}  // namespace tessera
