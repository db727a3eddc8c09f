#pragma once

#include <span>

#include "sql/binder/binding_context.h"
#include "sql/plan/plan.h"

namespace tessera {

struct ScanOrder {
  // The scan sorts its rows by this many leading keys.
  uint32_t key_count = 0;
  bool is_backward = false;
};

// Returns how far the entries of `index` that pass `filter`, which can be null, are sorted by
// `keys`.
ScanOrder find_scan_order(const RelationDescriptor& table, const BoundIndex& index,
                          const ExpressionPtr& filter, std::span<const SortKey> keys);

// Whether a usable index of `table` sorts the rows that pass `filter` by the first of `keys` that
// has several values. PostgreSQL can then return the first rows without reading the others.
bool has_index_for_order(const std::shared_ptr<const RelationDescriptor>& table,
                         const ExpressionPtr& filter, std::span<const SortKey> keys,
                         const BindingContext& context);

// Returns the number of leading `keys` whose order an index of `table` provides in PostgreSQL,
// where entries do not end with the primary key.
size_t count_indexed_keys(const std::shared_ptr<const RelationDescriptor>& table,
                          const ExpressionPtr& filter, std::span<const SortKey> keys,
                          const BindingContext& context);

// Whether `index` has an entry for each row that passes `filter`, which can be null.
bool can_scan_index(const BoundIndex& index, const ExpressionPtr& filter,
                    const BindingContext& context);

// Whether PostgreSQL can use `condition`, with all of its session calls, as a bound of an index of
// `table`, which it computes once for the scan. `filter` is the scan's whole condition.
bool is_index_bound(const Expression& condition,
                    const std::shared_ptr<const RelationDescriptor>& table,
                    const ExpressionPtr& filter, const BindingContext& context);

}  // namespace tessera
