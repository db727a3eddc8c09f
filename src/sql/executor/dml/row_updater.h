#pragma once

#include <span>
#include <string>
#include <string_view>

#include "sql/executor/execution_context.h"

namespace tessera {

// Whether one of `assignments` is to a column whose change needs kUpdateLock.
bool assigns_key_column(const RelationDescriptor& relation,
                        std::span<const Assignment> assignments);
// Whether `assignments` would change a key of `row`, which is not locked yet. Returns false for an
// error, which counts only if the locked version has it too. This can run as a ComputationStep.
bool predict_key_change(const RelationDescriptor& relation, std::span<const Assignment> assignments,
                        std::span<const Value> row, ExecutionContext& context);

// Whether each of `assignments` is a constant or a parameter.
bool assigns_only_constants(std::span<const Assignment> assignments);
// For such an `update` of the unlocked `row`. Throws if those values alone violate a constraint, so
// that no version of the row can be updated. This can run as a ComputationStep.
void check_assigned_constants(const RelationDescriptor& relation, const UpdateNode& update,
                              std::span<const Value> row, ExecutionContext& context);

// Applies assignments to locked rows and writes them. All arguments of the constructor outlive it.
// A row whose new values belong to another shard is only deleted, and the caller must insert it
// there.
class RowUpdater {
 public:
  RowUpdater(const RelationDescriptor& relation, std::span<const Assignment> assignments,
             const ExpressionList& check_constraints, ExecutionContext& context);

  // `row` starts with the relation's columns, which get the assigned values and are checked. This
  // can run as a ComputationStep.
  void compute_row(std::span<Value> row);
  // The two steps of compute_row.
  void assign_values(std::span<Value> row);
  void check_row(std::span<const Value> row);
  // Takes the row of the last compute_row. Returns false if that has changed a key of the row, in
  // which case nothing is written until change_key.
  [[nodiscard]] bool update_row(ShardId shard_id, std::string_view key, std::span<Value> row);
  // Takes the arguments of the last update_row.
  Task<> change_key(ShardId shard_id, std::string_view key, std::span<const Value> row);

 private:
  void apply_assignments(std::span<Value> row);
  // Returns false, without writing, if the primary key has changed.
  [[nodiscard]] bool write_row(ShardId shard_id, std::string_view key, std::span<const Value> row);

  const RelationDescriptor& relation_;
  std::span<const Assignment> assignments_;
  const ExpressionList& check_constraints_;
  ExecutionContext& context_;
  bool assigns_primary_key_;
  // An assigned column is part of a key or of a foreign key.
  bool compares_rows_;
  Row old_row_;
  std::string new_key_;
  std::string stored_row_;
};

}  // namespace tessera
