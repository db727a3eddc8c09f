#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "coordinator/introspection/system_catalogs/catalog_reader.h"

// The definitions of objects as SQL text, in the forms of PostgreSQL's pg_get_* functions.
// `is_pretty` omits unnecessary parentheses.
namespace tessera {

// The content of a pg_node_tree value.
struct ExpressionTree {
  // Stored SQL text.
  std::vector<std::string> expressions;
  // The column that the only expression is the default of.
  std::optional<uint32_t> target_column = std::nullopt;
  // The domain that has the expressions, or 0 for those of a table.
  uint32_t domain_oid = 0;
};

// The tree of a policy's absent condition has no expression.
ExpressionTree make_policy_tree(const ViewDefinition& condition);
// Returns NULL for a tree without expressions.
Value encode_expression_tree(const ExpressionTree& tree);
// Throws 22023 if `value` is not a result of encode_expression_tree.
ExpressionTree decode_expression_tree(const Value& value);

std::string format_expression_tree(const CatalogReader& catalog, const RelationDescriptor& table,
                                   const ExpressionTree& tree, bool is_pretty);
std::string format_column_default(const CatalogReader& catalog, const RelationDescriptor& table,
                                  uint32_t column_index);

// Returns the columns of `relation` in pg_attribute's order, including dropped ones.
std::vector<ColumnDescriptor> list_attributes(const CatalogReader& catalog,
                                              const RelationObject& relation);

// Returns the columns of the constraint's table that it uses, as in pg_constraint.conkey.
std::vector<uint32_t> list_constraint_columns(const ConstraintObject& constraint);

std::string format_index(const CatalogReader& catalog, const RelationObject& index, bool is_pretty);
// Returns the key or included column `number`, from 1, or an empty string if there is none.
std::string format_index_column(const CatalogReader& catalog, const RelationObject& index,
                                size_t number, bool is_pretty);
std::string format_constraint(const CatalogReader& catalog, const ConstraintObject& constraint,
                              bool is_pretty);
std::string format_constraint(const CatalogReader& catalog,
                              const DomainConstraintObject& constraint, bool is_pretty);
std::string format_trigger(const CatalogReader& catalog, const RelationObject& relation,
                           const TriggerDescriptor& trigger, bool is_pretty);
std::string format_view(const CatalogReader& catalog, const RelationObject& view);
// Returns BEGIN ATOMIC ... END or RETURN ..., printed from the syntax tree. No text of the user
// remains, so each client divides a dump into statements as the server does.
std::string format_unquoted_body(const CatalogReader& catalog, const RelationDescriptor& routine);

std::string_view format_referential_action(ReferentialAction action);

// Like expand_stored_text, with the names of all relations.
// With `pins_overloads`, functions get their format_pinned_function_name.
std::string expand_definition(const CatalogReader& catalog, const RelationDescriptor& owner,
                              std::string_view text, bool pins_overloads = false);
// Returns the relations that the constants in the stored `text` of `owner` name.
std::vector<const RelationObject*> list_named_relations(const CatalogReader& catalog,
                                                        std::string_view text);

struct PolicyText {
  std::string text;
  bool has_subquery = false;
};
// Returns `condition`, which is that of a policy of `table`, with the current names.
PolicyText format_policy_condition(const CatalogReader& catalog, const RelationDescriptor& table,
                                   const ViewDefinition& condition);

}  // namespace tessera
