#include <absl/strings/numbers.h>

#include <algorithm>

#include "sql/parser/raw_tree.h"

namespace tessera::raw_tree {
namespace {

std::string get_option_text(const ast::Option& option) {
  return option.value.value_or(option.list.empty() ? "true" : option.list[0]);
}

bool parse_boolean_option(const ast::Option& option) {
  const std::string text = get_option_text(option);
  bool is_enabled = text == "on";
  if (!is_enabled && text != "off" && !absl::SimpleAtob(text, &is_enabled)) {
    throw SqlError(SqlState::kInvalidParameterValue, R"(invalid value for boolean option "{}": {})",
                   option.name, text);
  }
  return is_enabled;
}

void validate_integer_option(const ast::Option& option, int minimum, int maximum) {
  int number = 0;
  if (absl::SimpleAtoi(option.value.value_or(""), &number) && number >= minimum &&
      number <= maximum)
    return;
  throw SqlError(SqlState::kInvalidParameterValue,
                 R"(option "{}" must be an integer from {} to {})", option.name, minimum, maximum);
}

// PostgreSQL's own parameters only tune the layout of index pages, which do not exist here.
void apply_index_options(const List* options, ast::IndexDefinition& index) {
  const bool is_gin = index.is_inverted && !index.is_gist;
  for (const ast::Option& option : convert_options(options)) {
    if (option.name == "global") {
      index.has_global_option = parse_boolean_option(option);
      continue;
    }
    if (option.name == (is_gin ? "fastupdate" : "deduplicate_items")) {
      parse_boolean_option(option);
    } else if (is_gin && option.name == "gin_pending_list_limit") {
      validate_integer_option(option, 64, INT32_MAX);
    } else if (!is_gin && option.name == "fillfactor") {
      validate_integer_option(option, 10, 100);
    } else {
      throw SqlError(SqlState::kInvalidParameterValue, R"(unrecognized parameter "{}")",
                     option.name);
    }
    // PostgreSQL would refuse a dump with a repeated option, or with this one for a hash index.
    std::erase_if(index.storage_options,
                  [&](const auto& earlier) { return earlier.first == option.name; });
    if (index.is_hash && option.name == "deduplicate_items") continue;
    index.storage_options.emplace_back(option.name, get_option_text(option));
  }
}

void validate_access_method(std::string_view name) {
  constexpr std::string_view kUnsupportedMethods[] = {"spgist", "brin"};
  if (name == "btree" || name == "hash" || name == "gin" || name == "gist") return;
  if (std::ranges::count(kUnsupportedMethods, name) > 0) {
    throw_unsupported(fmt::format("index access method {}", name));
  }
  throw SqlError(SqlState::kUndefinedObject, R"(access method "{}" does not exist)", name);
}

}  // namespace

ast::IndexElement Converter::convert_index_element(const IndexElem& node) {
  std::string collation = node.collation == nullptr ? "" : get_builtin_name(node.collation, -1);
  if (collation == "default") collation.clear();
  // The signatures of GiST pages do not exist here.
  for (const ast::Option& option : convert_options(node.opclassopts)) {
    if (option.name != "siglen") throw_unsupported("operator class option " + option.name);
    validate_integer_option(option, 1, 2024);
  }
  const bool is_descending = node.ordering == SORTBY_DESC;
  return {.column_name = copy_optional_string(node.name),
          .expression = convert_optional_expression(node.expr),
          .operator_class = node.opclass == nullptr ? "" : get_builtin_name(node.opclass, -1),
          .collation = std::move(collation),
          .is_descending = is_descending,
          .has_nulls_first = node.nulls_ordering == SORTBY_NULLS_DEFAULT
                                 ? is_descending
                                 : node.nulls_ordering == SORTBY_NULLS_FIRST};
}

ast::CreateIndexStatement Converter::convert_create_index(const IndexStmt& node) {
  if (node.tableSpace != nullptr) throw_unsupported("TABLESPACE");
  const std::string_view method = node.accessMethod;
  validate_access_method(method);
  ast::IndexDefinition index{.name = copy_optional_string(node.idxname),
                             .predicate = convert_optional_expression(node.whereClause),
                             .is_unique = node.unique,
                             .has_equal_nulls = node.nulls_not_distinct,
                             .is_hash = method == "hash",
                             .is_inverted = method == "gin" || method == "gist",
                             .is_gist = method == "gist"};
  for (const ListCell& cell : get_cells(node.indexParams)) {
    index.elements.push_back(convert_index_element(cast_node<IndexElem>(cell.ptr_value)));
  }
  for (const ListCell& cell : get_cells(node.indexIncludingParams)) {
    const auto& element = cast_node<IndexElem>(cell.ptr_value);
    if (element.name == nullptr) throw_unsupported("an expression in INCLUDE");
    if (element.collation != nullptr || element.opclass != nullptr ||
        element.ordering != SORTBY_DEFAULT || element.nulls_ordering != SORTBY_NULLS_DEFAULT) {
      throw SqlError(SqlState::kInvalidObjectDefinition,
                     "an included column cannot have a collation, an operator class or an order");
    }
    index.included_columns.emplace_back(element.name);
  }
  apply_index_options(node.options, index);
  return {convert_table_name(*node.relation), std::move(index), node.if_not_exists,
          node.concurrent};
}

ast::IndexDefinition Converter::convert_unique_constraint(const Constraint& node,
                                                          std::vector<std::string> key_columns) {
  if (node.indexspace != nullptr) throw_unsupported("TABLESPACE", node.location);
  ast::IndexDefinition index{.name = copy_optional_string(node.conname),
                             .included_columns = convert_names(node.including),
                             .is_unique = true,
                             .is_constraint = true,
                             .has_equal_nulls = node.nulls_not_distinct,
                             .is_deferrable = node.deferrable,
                             .is_initially_deferred = node.initdeferred,
                             .position = node.location + 1};
  for (std::string& name : key_columns) index.elements.push_back({.column_name = std::move(name)});
  apply_index_options(node.options, index);
  if (node.contype != CONSTR_EXCLUSION) return index;
  const std::string_view method = node.access_method;
  if (method != "gist" && method != "btree")
    throw_unsupported(fmt::format("EXCLUDE USING {}", method), node.location);
  index.is_gist = method == "gist";
  index.is_exclusion = true;
  index.predicate = convert_optional_expression(node.where_clause);
  for (const ListCell& cell : get_cells(node.exclusions)) {
    const auto pair = get_cells(cell.ptr_value);
    ast::IndexElement element = convert_index_element(cast_node<IndexElem>(pair[0].ptr_value));
    const std::string symbol = get_builtin_name(&cast_node<List>(pair[1].ptr_value), node.location);
    element.tests_overlap = symbol == "&&";
    if (symbol != "=" && !element.tests_overlap)
      throw_unsupported(fmt::format("EXCLUDE with the operator {}", symbol), node.location);
    if (element.tests_overlap && !index.is_gist) {
      throw SqlError(SqlState::kWrongObjectType,
                     R"(operator && is not a member of an operator family of "btree")");
    }
    index.elements.push_back(std::move(element));
  }
  if (std::ranges::count(index.elements, true, &ast::IndexElement::tests_overlap) > 1)
    throw_unsupported("EXCLUDE with several && operators", node.location);
  return index;
}

ast::DropIndexStatement Converter::convert_drop_index(const DropStmt& node) {
  ast::DropIndexStatement statement{.if_exists = node.missing_ok,
                                    .is_concurrent = node.concurrent,
                                    .is_cascading = node.behavior == DROP_CASCADE};
  for (const ListCell& cell : get_cells(node.objects)) {
    statement.indexes.push_back(convert_qualified_name(get_cells(cell.ptr_value)));
  }
  if (node.concurrent && (statement.indexes.size() > 1 || statement.is_cascading)) {
    throw_unsupported("DROP INDEX CONCURRENTLY with several indexes or CASCADE");
  }
  return statement;
}

ast::ReindexStatement Converter::convert_reindex(const ReindexStmt& node) {
  if (node.relation == nullptr) throw_unsupported("REINDEX of a schema or database");
  ast::ReindexStatement statement{.relation = convert_table_name(*node.relation),
                                  .is_table = node.kind == REINDEX_OBJECT_TABLE};
  for (const ast::Option& option : convert_options(node.params)) {
    if (option.name == "tablespace") throw_unsupported("TABLESPACE");
    if (option.name != "concurrently" && option.name != "verbose") {
      throw SqlError(SqlState::kSyntaxError, R"(unrecognized REINDEX option "{}")", option.name);
    }
    const bool is_enabled = parse_boolean_option(option);
    if (option.name == "concurrently") statement.is_concurrent = is_enabled;
  }
  return statement;
}

}  // namespace tessera::raw_tree
