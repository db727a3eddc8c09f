#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/pool_charge.h"
#include "coordinator/schema/statistics/statistics_use.h"
#include "sql/binder/relation_uses.h"
#include "sql/parser/parsed_text.h"
#include "sql/plan/plan.h"
#include "types/record_type_scope.h"
#include "types/value_io.h"

namespace tessera {

struct CompiledCall;
struct RowSecurityRules;

// A statement that is ready to be described and run. Immutable, and shared between sessions.
struct CompiledStatement {
  std::shared_ptr<const ParsedText> source;
  // Points into `source`. Null for an empty text.
  const ast::Statement* syntax = nullptr;
  // For a query or data modification, also inside EXPLAIN or COPY TO. Otherwise null.
  std::shared_ptr<const StatementPlan> plan;
  // What the names of `plan` resolved to, views included.
  std::vector<std::shared_ptr<const RelationDescriptor>> relations;
  // No shard would reject an outdated `plan`: see get_unchecked_lookup_count.
  bool has_unchecked_names = false;
  std::vector<DataType> parameter_types;
  // Whether the client gets RowDescription, with `result_columns`.
  bool returns_rows = false;
  std::vector<ResultColumn> result_columns;
  // Other sessions and transactions would compile the same text alike.
  bool is_cacheable = false;
  // For a LiteralStatement: the expressions whose errors planning with the literals would raise.
  ExpressionList foldable_expressions{};
  // Points into `relations`.
  std::vector<RelationUse> relation_uses{};
  // The result of list_locked_relations for `plan`.
  std::vector<std::shared_ptr<const RelationDescriptor>> locked_relations{};
  // What `plan` was chosen with.
  std::vector<StatisticsUse> statistics_uses{};
  // With literals instead of its parameters, the statement could get a much better plan.
  bool has_parameter_dependent_plan = false;
  // As in PlannedStatement and plan_statement.
  uint64_t max_row_count = UINT64_MAX;
  bool has_fallible_outputs = false;
  bool locks_on_demand = false;
  // See PortalNames::count_sequence_names.
  size_t sequence_name_count = 0;
  // `plan` can call a stored function, or one for which is_repeatable_function is false.
  bool has_irreversible_calls = false;
  // Those from which `parameter_types` were inferred.
  std::vector<DataType> declared_types{};
  // Of the parameters and result columns, which can outlive `plan`.
  RecordTypeReferences record_types{};
  RetainedMemory plan_memory{};
  // Set if `source` or `plan` is charged: the context in which the literals were interpreted.
  std::shared_ptr<const FormatContext> literal_context{};
  // As in BindingContext.
  std::vector<TypeId> literal_enum_types{};
  // Set for CALL, which has no `plan`.
  std::shared_ptr<const CompiledCall> call{};
  // What `plan` was bound with, or null.
  std::shared_ptr<const RowSecurityRules> row_security{};
  // The last successful check of `relation_uses`, which holds while the DescriptorCache is
  // unchanged.
  struct Authorization {
    uint32_t role_oid = 0;
    uint64_t cache_generation = 0;
    bool can_read_targets = false;
  };
  mutable Authorization authorization{};
  // The last replacement of this statement after DDL, which the other sessions that have prepared
  // it can adopt under the conditions of the PlanCache.
  struct Successor {
    std::weak_ptr<const CompiledStatement> statement;
    uint64_t scope_id = 0;
    uint64_t cache_generation = 0;
  };
  mutable Successor successor{};
  // NormalizedStatement::query_id, or 0 until the statement has run.
  mutable uint64_t query_id = 0;

  template <typename Node>
  [[nodiscard]] const Node* find_node() const {
    return syntax == nullptr ? nullptr : std::get_if<Node>(&syntax->node);
  }
};

}  // namespace tessera
