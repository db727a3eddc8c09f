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

// The columns whose privileges can replace those on their relation.
struct ColumnUses {
  explicit ColumnUses(size_t column_count)
      : reads(column_count + 1), insertions(column_count), updates(column_count) {}

  // The last element stands for a read that no column privilege covers, such as that of ctid.
  std::deque<bool> reads;
  std::deque<bool> insertions;
  std::deque<bool> updates;
};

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
  // Null if only privileges on the whole relation suffice.
  std::shared_ptr<ColumnUses> columns = nullptr;
};

// Returns the flags that the relation's scope must set, or null if nothing is recorded.
std::deque<bool>* record_relation_read(StatementState& state, const ast::TableName& name,
                                       const RelationDescriptor& relation);
// The same for a target. The uses in the query of a view `relation` start at `first_use_index`.
// Without that index, the relations below the view are not modified.
ColumnUses* record_relation_write(StatementState& state, const RelationDescriptor& relation,
                                  Privileges privileges, std::optional<size_t> first_use_index);
// `select` has a locking clause, and its FROM has been bound.
void record_row_locks(StatementState& state, const ast::SelectStatement& select,
                      const ast::LockingClause& locking);

}  // namespace tessera
