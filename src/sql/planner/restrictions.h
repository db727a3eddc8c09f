#pragma once

#include <memory>

#include "sql/plan/plan.h"

namespace tessera {

// Returns a scan of `relation` with `filter`, which can be null, and with the restrictions that the
// filter implies for the distribution column and the primary key.
ScanNode build_scan(std::shared_ptr<const RelationDescriptor> relation, ExpressionPtr filter);

// Returns what `filter`, which can be null, implies about `key`: a column, or a key of an index.
ColumnRestriction derive_restriction(const ExpressionPtr& filter, const Expression& key);
bool is_restricted(const ColumnRestriction& restriction);

// Returns the distribution column, or the first column of the primary key or of an index, that
// `filter` limits to listed values or to a closed range, if there is one.
std::optional<uint32_t> find_selective_column(const RelationDescriptor& table,
                                              const ExpressionPtr& filter);
// Whether the primary key or an index of all rows starts with the column.
bool is_leading_key_column(const RelationDescriptor& table, uint32_t column_index);
// Whether `filter` gives one value for each column of a unique key.
bool selects_one_row(const RelationDescriptor& table, const ExpressionPtr& filter);

}  // namespace tessera
