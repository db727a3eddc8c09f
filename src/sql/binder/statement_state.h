#pragma once

#include <absl/container/flat_hash_map.h>

#include <forward_list>
#include <map>
#include <set>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "sql/binder/binding_context.h"
#include "sql/binder/bound_statement.h"
#include "sql/binder/expression_builder.h"
#include "sql/binder/rewritten_nodes.h"
#include "sql/binder/scope.h"
#include "sql/parser/ast.h"
#include "sql/plan/session_accesses.h"

namespace tessera {

class RecordUses;
struct ViewExpansion;
struct ViewRecorder;

// What all query levels of one statement share while it is bound.
struct StatementState {
  explicit StatementState(const BindingContext& binding_context,
                          std::span<const DataType> parameter_types = {},
                          bool allows_undeclared_parameters = false)
      : context(binding_context),
        builder(binding_context, parameter_types, allows_undeclared_parameters) {}

  const BindingContext& context;
  ExpressionBuilder builder;
  std::vector<BoundSubquery> subqueries;
  // The index of each subquery without volatile calls, by its kind, column type and text. A
  // repetition shares it, so that an expression with a subquery can match a GROUP BY key.
  absl::flat_hash_map<std::tuple<Subquery::Kind, TypeId, std::string>, uint32_t> subquery_indexes;
  size_t volatile_call_count = 0;
  // The calls so far for which has_side_effect holds.
  ExpressionList side_effects;
  // The session calls so far, including the column defaults that have one, and their accesses.
  ExpressionList session_calls;
  SessionAccesses session_accesses;
  // Those of the uncorrelated subqueries that must be deferred if they depend on a call that is
  // bound later. Unset without such subqueries.
  std::optional<SessionAccesses> early_subquery_accesses;
  // Those of the whole statement, if an earlier attempt to bind it has found such a call.
  SessionAccesses statement_accesses;
  // The subqueries being bound that are conditional or in an output clause.
  int lazy_subquery_depth = 0;
  struct ConflictClause {
    bool has_single_input_row = false;
    bool has_cte_side_effects = false;
    // As in ConflictAction.
    std::vector<uint32_t> dependent_subqueries{};
  };
  // Not null while the expressions of ON CONFLICT are bound, except within their subqueries.
  ConflictClause* conflict_clause = nullptr;
  // The column name of each scalar subquery, which the select item around it inherits.
  absl::flat_hash_map<const ast::SelectStatement*, std::string> subquery_column_names;
  std::vector<BoundCte> ctes;
  // The index in `ctes` of each reference so far.
  std::vector<uint32_t> cte_references;
  // The parts of `subqueries` and `cte_references` that are in the text of a WITH query.
  struct CteExtent {
    uint32_t cte_index = 0;
    size_t subquery_start = 0;
    size_t reference_start = 0;
    size_t reference_end = 0;
    // Its part of BindingContext::relation_uses. Empty if it contains a subquery or a WITH query,
    // which is planned separately and can run without it.
    size_t use_start = 0;
    size_t use_end = 0;
  };
  // For the WITH queries that modify no table, in the order of `ctes`.
  std::vector<CteExtent> cte_extents;
  // The query of WITH RECURSIVE that each UNION defines, while it is bound.
  absl::flat_hash_map<const ast::SelectStatement*, CommonTableName*> recursive_unions;
  // The WITH queries that INSERT, UPDATE or DELETE can use, or null.
  const Scope* command_scope = nullptr;
  uint32_t variable_count = 0;
  uint32_t work_table_count = 0;
  // Locking clauses and modifying WITH queries.
  size_t locking_clause_count = 0;
  // Those with NOWAIT or SKIP LOCKED.
  size_t nonblocking_clause_count = 0;
  // The tables in the FROM clauses of the latter.
  std::vector<RelationId> nonblocking_relation_ids;
  // The WITH queries that are being bound.
  int cte_depth = 0;
  size_t plan_level_count = 0;
  // The type that the expression being bound is for. See bind_stored_type.
  TypeId assigned_type = TypeId::kNone;
  // See MissingPresenceMarker.
  bool adds_presence_markers = false;

  // The named types that type names have meant so far, by the name as it is written.
  std::map<QualifiedName, TypeId> named_types;
  // The OID of the relation whose whole rows have an anonymous type, or 0 if several have it.
  std::map<TypeId, uint32_t> row_relation_oids;
  // The calls in FROM whose whole row is used, and has other field names than their column aliases.
  // Each is the size of `expanding_views` and the call's position.
  std::set<std::pair<size_t, int>> aliased_row_calls;
  // The stored functions in the statement's own text, by the position of the call.
  std::map<int, std::shared_ptr<const RelationDescriptor>> called_functions;
  RewrittenNodes rewritten_nodes;
  // Null if the call that was bound last is that of a built-in function.
  std::shared_ptr<const RelationDescriptor> last_called_function;
  // Set in the clauses that are matched with grouping sets. A call is another key than its body.
  bool forbids_inlining = false;
  // The table over whose row a check, an index or a generated column is being bound, or null.
  const RelationDescriptor* row_table = nullptr;
  // The table whose stored expressions are being bound, or null.
  const RelationDescriptor* stored_table = nullptr;
  // The routine or view whose statement this is, or null. Outside of `expanding_views`, the
  // statement sees only its types and functions, and the columns that its sources had.
  const RelationDescriptor* query_owner = nullptr;
  // Not null while the query of a new view or body is bound.
  ViewRecorder* view_recorder = nullptr;
  // The views whose queries are being bound, outermost first, and the sum of their nesting.
  std::vector<const RelationDescriptor*> expanding_views;
  size_t view_nesting_depth = 0;
  // That of the last of `expanding_views`, or null.
  ViewExpansion* view_expansion = nullptr;
  // A whole row in a view has the columns that its table had when the view was defined.
  bool uses_original_rows = false;
  // If not null, receives the uses in the first of `expanding_views`.
  RecordUses* record_uses = nullptr;
  // The syntax trees of all expanded views, whose names scopes borrow.
  std::forward_list<ast::SelectStatement> view_queries;
  // The results of make_condition_owner, which are in `expanding_views` while they are bound.
  std::forward_list<RelationDescriptor> condition_owners;
  // A locking clause applies to the query or FROM item that is bound next.
  bool is_source_locked = false;
  // If not null, the next table in a FROM clause is the target of a modification through a view. It
  // receives the result of find_reading_view.
  const RelationDescriptor** target_view = nullptr;

  // Returns the view or table that stores the text being bound, or null.
  [[nodiscard]] const RelationDescriptor* find_text_owner() const {
    return expanding_views.empty() ? stored_table : expanding_views.back();
  }
  // Returns the view with whose rights the text being bound reads relations, or null.
  [[nodiscard]] const RelationDescriptor* find_reading_view() const {
    const auto view = std::ranges::find(expanding_views.rbegin(), expanding_views.rend(),
                                        RelationKind::kView, &RelationDescriptor::kind);
    return view == expanding_views.rend() ? nullptr : *view;
  }
  // Counts a construct that makes the plan deeper without nesting in the text. Throws 54001 beyond
  // a limit for the statement.
  void count_plan_level();
};

struct ResolvedTable {
  std::shared_ptr<const RelationDescriptor> relation;
  bool is_virtual = false;
};

// Searches pg_catalog, then the search path. Throws 42P01, or 0A000 for PostgreSQL's system
// catalogs.
ResolvedTable resolve_table(const BindingContext& context, const ast::TableName& name);

}  // namespace tessera
