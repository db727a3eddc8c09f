#pragma once

#include <span>
#include <string>
#include <string_view>

#include "sql/executor/execution_context.h"

namespace tessera {

// Applies assignments to locked rows and writes them. All arguments of the constructor outlive it.
class RowUpdater {
 public:
  // `is_relocating` is as in UpdateNode.
  RowUpdater(const RelationDescriptor& relation, std::span<const Assignment> assignments,
             const ExpressionList& check_constraints, ExecutionContext& context,
             bool is_relocating);

  // `row` starts with the relation's columns, which get the assigned values. Returns false if that
  // changes the row's key, in which case nothing is written until move_row.
  [[nodiscard]] bool update_row(ShardId shard_id, std::string_view key, std::span<Value> row);
  // Takes the arguments of the last update_row.
  Task<> move_row(ShardId shard_id, std::string_view key, std::span<const Value> row);

 private:
  void apply_assignments(std::span<Value> row);

  const RelationDescriptor& relation_;
  std::span<const Assignment> assignments_;
  const ExpressionList& check_constraints_;
  ExecutionContext& context_;
  bool assigns_primary_key_;
  bool is_relocating_;
  std::string new_key_;
  std::string stored_row_;
};

}  // namespace tessera
