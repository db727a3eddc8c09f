#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "catalog/relation_descriptor.h"
#include "sql/parser/ast.h"

// Records in BindingContext::relation_uses which privileges a statement needs.
namespace tessera {

struct Expression;
struct StatementState;

// One use of a relation. The descriptors are those of the BindingContext.
struct RelationUse {
  // Null for the use of a function.
  const RelationDescriptor* relation = nullptr;
  // The view whose query has the use, or null.
  const RelationDescriptor* view = nullptr;
  Privileges privileges = 0;
  // For the target of a modification: which columns it reads. Reading one needs SELECT too.
  std::shared_ptr<std::deque<bool>> column_reads = nullptr;
  // Identifies the use while the statement is bound.
  const ast::TableName* syntax = nullptr;
  // For the source of a modified view: that view's `column_reads`. Without one, no row is read.
  std::shared_ptr<const std::deque<bool>> view_column_reads = nullptr;
  // The use is in a WITH query without references or in an unread column, which is not planned and
  // needs no privilege.
  bool is_unread = false;
  // With kExecutePrivilege; see stored_calls.h.
  uint32_t function_oid = 0;
  // If set, a leaf of the expression that calls the function. Rewritten expressions share their
  // leaves, so it expires only if the planner removes the call.
  std::optional<std::weak_ptr<const Expression>> call_leaf{};
};

void record_relation_read(StatementState& state, const ast::TableName& name,
                          const RelationDescriptor& relation);
// Returns the flags that the target's scope must set, or null if nothing is recorded. The uses
// in the query of a view `relation` start at `first_use_index`.
std::deque<bool>* record_relation_write(StatementState& state, const RelationDescriptor& relation,
                                        Privileges privileges, size_t first_use_index);
// `select` has a locking clause, and its FROM has been bound.
void record_row_locks(StatementState& state, const ast::SelectStatement& select,
                      const ast::LockingClause& locking);

}  // namespace tessera
