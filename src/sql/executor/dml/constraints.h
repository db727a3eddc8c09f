#pragma once

#include <span>
#include <string>

#include "catalog/relation_descriptor.h"
#include "sql/plan/evaluator.h"

// The rules for a row that is written. Each `row` has exactly the relation's columns.
namespace tessera {

// Throws 23502 or 23514 for the first violated constraint, in PostgreSQL's order.
// `check_constraints` is parallel to RelationDescriptor::check_constraints. Further elements are
// row security checks, which raise their own errors.
void check_row_constraints(const RelationDescriptor& relation,
                           std::span<const ExpressionPtr> check_constraints,
                           std::span<const Value> row, EvaluationContext& context);

// Replaces `key` with the encoded primary key of `row`.
// The key of a partitioned table starts with the storage number of the row's leaf.
void encode_primary_key(const RelationDescriptor& relation, std::span<const Value> row,
                        std::string& key);
// The same for the new version of the row `old_key`, which keeps a generated key.
void encode_updated_key(const RelationDescriptor& relation, std::span<const Value> row,
                        std::string_view old_key, std::string& key);

// Returns the 23505 error for a `row` whose primary key exists.
SqlError make_duplicate_key_error(const RelationDescriptor& relation, std::span<const Value> row,
                                  const FormatContext& context);

// The same for any index, with the key's values as `texts`.
SqlError make_duplicate_key_error(const RelationDescriptor& relation, const IndexDescriptor& index,
                                  std::span<const std::string> texts);

// Returns the 27000 error for a row that a trigger has changed before its statement could. `action`
// is "updated" or "deleted".
SqlError make_triggered_change_error(std::string_view action);

}  // namespace tessera
