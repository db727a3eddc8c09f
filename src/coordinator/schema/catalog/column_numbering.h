#pragma once

#include <optional>
#include <vector>

#include "catalog/relation_descriptor.h"

namespace tessera {

// Gives the columns of a table other indexes, in its descriptor and in the entries that use it.
// The order in which statements see the columns of the table and of its partitions stays the same.
class ColumnNumbering {
 public:
  // `new_indexes` has an element for each column, which is empty to omit a dropped one. The other
  // indexes below `new_columns.size()` get those columns, which are dropped.
  ColumnNumbering(std::vector<std::optional<uint32_t>> new_indexes,
                  std::vector<ColumnDescriptor> new_columns)
      : new_indexes_(std::move(new_indexes)), new_columns_(std::move(new_columns)) {}
  // Numbers the columns of `table` in the order that statements see.
  explicit ColumnNumbering(const RelationDescriptor& table);

  [[nodiscard]] bool is_identity() const;
  [[nodiscard]] RelationDescriptor renumber_table(RelationDescriptor table) const;
  // Returns the PartitionProperties::column_order for the former `indexes`.
  [[nodiscard]] std::vector<uint32_t> renumber_order(const std::vector<uint32_t>& indexes) const;
  // Whether renumber_user keeps the meaning of a query with `source`. It does if no column is
  // omitted or added.
  [[nodiscard]] bool can_renumber_source(const ViewSource& source) const;
  // Changes what `user` has of the columns of the table `oid`.
  void renumber_user(uint32_t oid, RelationDescriptor& user) const;

 private:
  void renumber_indexes(std::vector<uint32_t>& indexes) const;
  void renumber_text(std::string& text) const;
  void renumber_partitions(RelationDescriptor& table) const;
  void renumber_source(ViewSource& source) const;

  std::vector<std::optional<uint32_t>> new_indexes_;
  std::vector<ColumnDescriptor> new_columns_;
};

// Throws 0A000 if `root` has a check or an index on the whole row, whose value depends on the
// order of the columns, and a partition with another order.
void validate_column_orders(const RelationDescriptor& root);

}  // namespace tessera
