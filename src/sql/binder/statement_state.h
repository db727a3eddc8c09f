#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "sql/binder/binding_context.h"
#include "sql/binder/bound_statement.h"
#include "sql/binder/expression_builder.h"
#include "sql/parser/ast.h"

namespace tessera {

// What all query levels of one statement share while it is bound.
struct StatementState {
  explicit StatementState(const BindingContext& binding_context,
                          std::span<const DataType> parameter_types = {},
                          bool allows_undeclared_parameters = false)
      : context(binding_context),
        builder(binding_context.format_context, parameter_types, allows_undeclared_parameters) {}

  const BindingContext& context;
  ExpressionBuilder builder;
  std::vector<BoundSubquery> subqueries;
  // The index of each subquery without volatile calls, by its kind, column type and text. A
  // repetition shares it, so that an expression with a subquery can match a GROUP BY key.
  absl::flat_hash_map<std::tuple<Subquery::Kind, TypeId, std::string>, uint32_t> subquery_indexes;
  size_t volatile_call_count = 0;
  // The column name of each scalar subquery, which the select item around it inherits.
  absl::flat_hash_map<const ast::SelectStatement*, std::string> subquery_column_names;
};

struct ResolvedTable {
  std::shared_ptr<const RelationDescriptor> relation;
  bool is_virtual = false;
};

// Searches pg_catalog, then public. Throws 42P01, or 0A000 for PostgreSQL's system catalogs.
ResolvedTable resolve_table(const BindingContext& context, const ast::TableName& name);

}  // namespace tessera
