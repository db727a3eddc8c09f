#include "coordinator/introspection/system_catalogs/object_definitions.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include "catalog/policies.h"
#include "catalog/table_indexes.h"
#include "common/allocation_tracking.h"
#include "coordinator/introspection/system_catalogs/oid_aliases.h"
#include "coordinator/schema/catalog/session_catalog.h"
#include "sql/binder/deparser.h"
#include "sql/binder/domains.h"
#include "sql/binder/stored_expressions.h"
#include "sql/functions/quoting.h"
#include "sql/parser/comments.h"
#include "sql/parser/parser.h"
#include "sql/plan/stored_text.h"

namespace tessera {
namespace {

// Separates the fields of a pg_node_tree: the target column's number or 0, the domain's OID, then
// the expressions.
constexpr char kTreeSeparator = '\n';

const RelationObject* find_named_relation(const CatalogReader& catalog, std::string_view text) {
  const ast::TableName name = parse_table_name(text);
  return catalog.find_relation(name.schema, name.name);
}

DeparseOptions make_deparse_options(const CatalogReader& catalog, bool is_pretty) {
  return {.is_pretty = is_pretty,
          .format_type = [&](DataType type) { return catalog.format_type(type); },
          .format_relation =
              [&](std::string_view name) {
                const RelationObject* relation = find_named_relation(catalog, name);
                return relation == nullptr ? std::string(name) : catalog.format_relation(*relation);
              },
          .format_extension_qualifier =
              std::bind_front(&CatalogReader::format_extension_qualifier, &catalog)};
}

const ViewDefinition* find_policy_condition(const RelationDescriptor& table,
                                            std::string_view text) {
  for (const PolicyDescriptor& policy : table.policies) {
    for (const ViewDefinition* condition : list_conditions(policy)) {
      if (!condition->query.empty() && text.starts_with(condition->query) &&
          make_policy_tree(*condition).expressions.front() == text)
        return condition;
    }
  }
  return nullptr;
}

DeparsedExpression deparse_text(const CatalogReader& catalog, const RelationDescriptor& table,
                                std::string_view text, bool is_pretty,
                                std::optional<DataType> target_type = std::nullopt) {
  DeparseOptions options = make_deparse_options(catalog, is_pretty);
  options.target_type = target_type;
  options.is_trigger_condition =
      std::ranges::count(table.triggers, text, &TriggerDescriptor::condition) > 0;
  const std::string expanded_text = expand_definition(catalog, table, text);
  try {
    return deparse_expression(catalog.create_binding_context(), copy_binding_inputs(table, text),
                              expanded_text, options);
  } catch (const SqlError&) {
    // An expression that an earlier release stored need not bind, and must not fail a dump.
    RelationDescriptor owner = table;
    if (std::ranges::none_of(list_stored_texts(owner),
                             [&](const std::string* stored) { return *stored == text; }))
      throw;
    return {remove_unneeded_quotes(expanded_text), TypeId::kUnknown, ""};
  }
}

std::string format_columns(const RelationDescriptor& table, std::span<const uint32_t> columns) {
  std::vector<std::string> names;
  for (const uint32_t column : columns)
    names.push_back(quote_identifier(table.columns[column].name));
  return fmt::format("({})", fmt::join(names, ", "));
}

std::string format_included_columns(const RelationObject& index) {
  const std::vector<uint32_t>& columns = index.index->included_columns;
  return columns.empty() ? "" : " INCLUDE " + format_columns(*index.descriptor, columns);
}

std::string format_key_options(const CatalogReader& catalog, const IndexKey& key) {
  std::string text = key.collation.empty() ? "" : " COLLATE " + quote_identifier(key.collation);
  if (!key.operator_class.empty()) text += ' ';
  if (key.operator_class.ends_with("_trgm_ops"))
    text += catalog.format_extension_qualifier("pg_trgm");
  if (!key.operator_class.empty()) text += quote_identifier(key.operator_class);
  if (key.is_descending) text += " DESC";
  if (key.has_nulls_first != key.is_descending) {
    text += key.has_nulls_first ? " NULLS FIRST" : " NULLS LAST";
  }
  return text;
}

std::string_view format_timing(ConstraintTiming timing) {
  if (timing == ConstraintTiming::kNotDeferrable) return "";
  return timing == ConstraintTiming::kDeferred ? " DEFERRABLE INITIALLY DEFERRED" : " DEFERRABLE";
}

std::string format_check(const CatalogReader& catalog, const RelationDescriptor& table,
                         std::string_view text, bool is_validated, bool is_pretty) {
  return fmt::format("CHECK ({}){}",
                     deparse_text(catalog, table, text, is_pretty, TypeId::kBool).text,
                     is_validated ? "" : " NOT VALID");
}

std::string format_foreign_key(const CatalogReader& catalog, const ConstraintObject& constraint) {
  const ForeignKey& key = *constraint.foreign_key;
  const RelationDescriptor& table = *constraint.table->descriptor;
  std::string text =
      fmt::format("FOREIGN KEY {} REFERENCES {}{}", format_columns(table, key.columns),
                  catalog.format_relation(*constraint.referenced_table),
                  format_columns(*constraint.referenced_table->descriptor, key.referenced_columns));
  if (key.is_match_full) text += " MATCH FULL";
  for (const auto& [event, action] :
       {std::pair("UPDATE", key.on_update), {"DELETE", key.on_delete}}) {
    if (action == ReferentialAction::kNoAction) continue;
    text += fmt::format(" ON {} {}", event, format_referential_action(action));
  }
  if (!key.delete_set_columns.empty()) text += ' ' + format_columns(table, key.delete_set_columns);
  text += format_timing(key.timing);
  return key.is_validated ? text : text + " NOT VALID";
}

std::vector<ColumnDescriptor> list_index_attributes(const CatalogReader& catalog,
                                                    const RelationObject& index) {
  const RelationDescriptor& table = *index.descriptor;
  std::vector<ColumnDescriptor> columns;
  const auto add_column = [&](const std::string& base_name, DataType type) {
    std::string name = base_name;
    for (int number = 1; std::ranges::count(columns, name, &ColumnDescriptor::name) > 0; ++number) {
      name = base_name + std::to_string(number);
    }
    columns.push_back({.name = name, .type = type});
  };
  for (const IndexKey& key : index.index->keys) {
    if (key.column) {
      add_column(table.columns[*key.column].name, table.columns[*key.column].type);
      continue;
    }
    const DeparsedExpression expression = deparse_text(catalog, table, key.expression, false);
    add_column(expression.function_name.empty() ? "expr" : expression.function_name,
               expression.type);
  }
  for (const uint32_t column : index.index->included_columns) {
    add_column(table.columns[column].name, table.columns[column].type);
  }
  return columns;
}

void collect_columns(const RelationDescriptor& table, const ast::Expression& expression,
                     std::vector<uint32_t>& columns) {
  if (expression.kind == ast::ExpressionKind::kColumn) {
    const std::optional<uint32_t> column = table.find_column(expression.text);
    if (column && std::ranges::count(columns, *column) == 0) columns.push_back(*column);
  }
  for (const auto& argument : expression.arguments) collect_columns(table, argument, columns);
}

std::string format_exclusion(const CatalogReader& catalog, const RelationObject& relation,
                             bool is_pretty) {
  const IndexDescriptor& index = *relation.index;
  std::vector<std::string> keys;
  keys.reserve(index.keys.size());
  const std::vector<ColumnDescriptor> attributes = list_index_attributes(catalog, relation);
  const std::string citext_qualifier = catalog.format_extension_qualifier("citext");
  for (const IndexKey& key : index.keys) {
    std::string symbol = key.tests_overlap ? "&&" : "=";
    if (attributes[keys.size()].type.id == TypeId::kCitext && !citext_qualifier.empty())
      symbol = fmt::format("OPERATOR({}=)", citext_qualifier);
    keys.push_back(fmt::format("{}{} WITH {}",
                               format_index_column(catalog, relation, keys.size() + 1, is_pretty),
                               format_key_options(catalog, key), symbol));
  }
  std::string text = fmt::format("EXCLUDE USING {} ({}){}", get_access_method_name(index),
                                 fmt::join(keys, ", "), format_included_columns(relation));
  if (!index.predicate.empty())
    text += " WHERE (" +
            deparse_text(catalog, *relation.descriptor, index.predicate, is_pretty).text + ')';
  return text.append(format_timing(index.timing));
}

}  // namespace

ExpressionTree make_policy_tree(const ViewDefinition& condition) {
  if (condition.query.empty()) return {};
  // After a rename, two conditions can have the same text and read other tables or columns.
  std::string text = condition.query;
  for (const ViewSource& source : condition.sources) {
    text += fmt::format(" {} {}", source.oid, format_qualified_name(source.local_name));
    for (const std::string& name : source.local_column_names) text += ' ' + format_name(name);
  }
  return {{std::move(text)}};
}

Value encode_expression_tree(const ExpressionTree& tree) {
  if (tree.expressions.empty()) return {};
  std::string text = fmt::format("{}{}{}", tree.target_column ? *tree.target_column + 1 : 0,
                                 kTreeSeparator, tree.domain_oid);
  for (const std::string& expression : tree.expressions) {
    text += kTreeSeparator + absl::CEscape(expression);
  }
  return Value::from_string(text);
}

ExpressionTree decode_expression_tree(const Value& value) {
  check_allocations(2 * sizeof(std::string) *
                    std::ranges::count(value.get_string(), kTreeSeparator));
  const std::vector<std::string> fields =
      absl::StrSplit(std::string(value.get_string()), kTreeSeparator);
  ExpressionTree tree;
  uint32_t column_number = 0;
  bool is_valid = fields.size() > 2 && absl::SimpleAtoi(fields[0], &column_number) &&
                  absl::SimpleAtoi(fields[1], &tree.domain_oid);
  if (column_number > 0) tree.target_column = column_number - 1;
  for (const std::string& field : std::span(fields).subspan(is_valid ? 2 : 0)) {
    is_valid = is_valid && absl::CUnescape(field, &tree.expressions.emplace_back());
  }
  if (!is_valid) throw SqlError(SqlState::kInvalidParameterValue, "invalid pg_node_tree value");
  return tree;
}

std::string format_expression_tree(const CatalogReader& catalog, const RelationDescriptor& table,
                                   const ExpressionTree& tree, bool is_pretty) {
  std::optional<DataType> target_type;
  if (tree.target_column && *tree.target_column < table.columns.size()) {
    target_type = table.columns[*tree.target_column].type;
  }
  std::vector<std::string> texts;
  texts.reserve(tree.expressions.size());
  for (const std::string& expression : tree.expressions) {
    if (const ViewDefinition* condition = find_policy_condition(table, expression)) {
      const PolicyText policy = format_policy_condition(catalog, table, *condition);
      if (policy.has_subquery) return policy.text;
      return deparse_expression(catalog.create_binding_context(), table, policy.text,
                                make_deparse_options(catalog, is_pretty))
          .text;
    }
    texts.push_back(deparse_text(catalog, table, expression, is_pretty, target_type).text);
  }
  return fmt::format("{}", fmt::join(texts, ", "));
}

std::string format_column_default(const CatalogReader& catalog, const RelationDescriptor& table,
                                  uint32_t column_index) {
  const ColumnDescriptor& column = table.columns[column_index];
  return deparse_text(catalog, table, column.default_expression, false, column.type).text;
}

std::vector<ColumnDescriptor> list_attributes(const CatalogReader& catalog,
                                              const RelationObject& relation) {
  if (relation.index != nullptr) return list_index_attributes(catalog, relation);
  if (relation.kind == RelationObject::Kind::kSequence) {
    return {{.name = "last_value", .type = TypeId::kInt8, .is_not_null = true},
            {.name = "log_cnt", .type = TypeId::kInt8, .is_not_null = true},
            {.name = "is_called", .type = TypeId::kBool, .is_not_null = true}};
  }
  const auto first_column = relation.descriptor->columns.begin();
  return {first_column, first_column + relation.count_columns()};
}

std::vector<uint32_t> list_constraint_columns(const ConstraintObject& constraint) {
  if (constraint.foreign_key != nullptr) return constraint.foreign_key->columns;
  if (constraint.check == nullptr) return list_key_columns(*constraint.index->index);
  std::vector<uint32_t> columns;
  collect_columns(
      *constraint.table->descriptor,
      parse_stored_expression(*constraint.table->descriptor, constraint.check->expression),
      columns);
  return columns;
}

std::string format_index_column(const CatalogReader& catalog, const RelationObject& index,
                                size_t number, bool is_pretty) {
  const std::vector<IndexKey>& keys = index.index->keys;
  const std::vector<uint32_t>& included_columns = index.index->included_columns;
  if (number < 1 || number > keys.size() + included_columns.size()) return "";
  const std::optional<uint32_t> column =
      number > keys.size() ? included_columns[number - keys.size() - 1] : keys[number - 1].column;
  if (column) return quote_identifier(index.descriptor->columns[*column].name);
  const DeparsedExpression key =
      deparse_text(catalog, *index.descriptor, keys[number - 1].expression, is_pretty);
  // AT TIME ZONE has a function's name, but not the syntax of a call.
  return key.function_name.empty() || key.text.starts_with('(') ? '(' + key.text + ')' : key.text;
}

std::string format_index(const CatalogReader& catalog, const RelationObject& index,
                         bool is_pretty) {
  const IndexDescriptor& definition = *index.index;
  const RelationObject& table = catalog.get_objects().relations.at(index.descriptor->oid);
  std::vector<std::string> keys;
  keys.reserve(definition.keys.size());
  for (const IndexKey& key : definition.keys) {
    keys.push_back(format_index_column(catalog, index, keys.size() + 1, is_pretty) +
                   format_key_options(catalog, key));
  }
  std::string text = fmt::format(
      "CREATE {}INDEX {} ON {}{} USING {} ({}){}",
      definition.is_unique && !definition.is_exclusion ? "UNIQUE " : "",
      quote_identifier(index.name), index.descriptor->is_partitioned() ? "ONLY " : "",
      is_pretty ? catalog.format_relation(table) : format_with_schema(*table.schema, table.name),
      get_access_method_name(definition), fmt::join(keys, ", "), format_included_columns(index));
  if (definition.has_equal_nulls) text += " NULLS NOT DISTINCT";
  std::vector<std::string> options;
  options.reserve(definition.storage_options.size() + 1);
  for (const auto& [name, value] : definition.storage_options) {
    options.push_back(
        fmt::format("{}={}", name, quote_identifier(value) == value ? value : '\'' + value + '\''));
  }
  if (definition.has_global_option) {
    // pg_dump sets an empty search path.
    if (catalog.list_schemas(/*includes_implicit=*/false).empty()) {
      text.append(" ").append(kGlobalOptionComment);
    } else {
      options.emplace_back("global='true'");
    }
  }
  if (!options.empty()) text += fmt::format(" WITH ({})", fmt::join(options, ", "));
  if (definition.predicate.empty()) return text;
  return text + " WHERE " +
         deparse_text(catalog, *index.descriptor, definition.predicate, is_pretty).text;
}

std::string format_constraint(const CatalogReader& catalog, const ConstraintObject& constraint,
                              bool is_pretty) {
  const RelationDescriptor& table = *constraint.table->descriptor;
  if (constraint.foreign_key != nullptr) return format_foreign_key(catalog, constraint);
  if (const CheckConstraint* check = constraint.check)
    return format_check(catalog, table, check->expression, check->is_validated, is_pretty);
  const IndexDescriptor& index = *constraint.index->index;
  if (index.is_exclusion) return format_exclusion(catalog, *constraint.index, is_pretty);
  return fmt::format("{}{} {}{}{}", constraint.index->is_primary_key() ? "PRIMARY KEY" : "UNIQUE",
                     index.has_equal_nulls ? " NULLS NOT DISTINCT" : "",
                     format_columns(table, list_key_columns(index)),
                     format_included_columns(*constraint.index), format_timing(index.timing));
}

std::string format_constraint(const CatalogReader& catalog,
                              const DomainConstraintObject& constraint, bool is_pretty) {
  return format_check(catalog, make_domain_table(get_domain_definition(constraint.domain->id)),
                      constraint.check->expression, constraint.check->is_validated, is_pretty);
}

std::string_view format_referential_action(ReferentialAction action) {
  switch (action) {
    case ReferentialAction::kRestrict:
      return "RESTRICT";
    case ReferentialAction::kCascade:
      return "CASCADE";
    case ReferentialAction::kSetNull:
      return "SET NULL";
    case ReferentialAction::kSetDefault:
      return "SET DEFAULT";
    case ReferentialAction::kNoAction:
      break;
  }
  return "NO ACTION";
}

std::string expand_definition(const CatalogReader& catalog, const RelationDescriptor& owner,
                              std::string_view text, bool pins_overloads) {
  return expand_stored_text(owner, text, [&](uint32_t oid) {
    if (pins_overloads) {
      if (std::string name = format_pinned_function_name(owner, oid); !name.empty()) return name;
    }
    // Objects of different kinds have different OIDs.
    for (const TypeId type :
         {TypeId::kRegclass, TypeId::kRegnamespace, TypeId::kRegrole, TypeId::kRegproc}) {
      if (std::string name = format_object_name(catalog, type, oid); !name.empty()) return name;
    }
    return std::string();
  });
}

std::vector<const RelationObject*> list_named_relations(const CatalogReader& catalog,
                                                        std::string_view text) {
  std::vector<const RelationObject*> relations;
  for (const Placeholder& placeholder : list_placeholders(text)) {
    if (placeholder.is_relation())
      relations.push_back(find_object(catalog.get_objects().relations, placeholder.id));
  }
  std::erase(relations, nullptr);
  return relations;
}

}  // namespace tessera
