#pragma once

#include <absl/container/inlined_vector.h>

#include <span>
#include <vector>

#include "sql/planner/conditions.h"

namespace tessera {

// A tree of operators under construction, and where its top operator runs.
class Pipeline {
 public:
  enum class Location : uint8_t {
    kCoordinator,
    // On the worker of one shard, which sees all rows.
    kOneShard,
    // On several workers, each of which sees some of the rows.
    kSeveralShards,
  };

  // `source` is an operator without input.
  explicit Pipeline(PlanOperation source);
  // `operation` runs on the coordinator.
  Pipeline(PlanOperation operation, std::vector<Pipeline> inputs);
  // Joins on the workers if all matching rows are on the same shard, and otherwise on the
  // coordinator.
  static Pipeline join_rows(JoinNode join, Pipeline left, Pipeline right);

  [[nodiscard]] Location get_location() const { return location_; }
  [[nodiscard]] const PlanNode& get_root() const { return *root_; }
  // Whether `expression` is a column whose value has determined the shard of each row.
  [[nodiscard]] bool is_distribution_column(const Expression& expression) const;
  // Returns the top operator if it is a scan, and otherwise null.
  [[nodiscard]] const ScanNode* find_top_scan() const;

  // Adds `operation` at the current location.
  void add_operator(PlanOperation operation);
  // Sets ScanNode::probed_lock_mode of the top scan, and returns the new column.
  ExpressionPtr add_row_probe(RowLockMode mode);
  // Moves to the coordinator, and runs `fragment` for the rows, which must have been projected.
  void add_keyed_gather(KeyedGatherNode gather, PlanNodePtr fragment);

  // Moves to the coordinator, unless already there. The rows must have been projected.
  void gather_rows();
  // Moves to the coordinator, unless already there, with only the columns that `uses` need.
  void gather_columns(const ExpressionUses& uses);

  // Adds a filter, on the coordinator if `condition` needs it.
  void filter_rows(ExpressionPtr condition, ExpressionUses later_uses);
  // Makes `expressions` the columns of the rows, on the coordinator if one of them needs it.
  void project_rows(ExpressionList expressions);
  // The same, and replaces each of `uses` with a reference to its column.
  void compute_uses(const ExpressionUses& uses);
  // The same, and keeps the columns that `later_uses` need.
  void compute_uses(const ExpressionUses& uses, const ExpressionUses& later_uses);

  // Returns the finished tree, whose root is on the coordinator. The rows must have been projected.
  PlanNodePtr take_root();

  // Returns the columns that `uses` need, which then refer to those.
  static ExpressionList renumber_columns(const ExpressionUses& uses);

 private:
  [[nodiscard]] bool is_colocated(const JoinNode& join, const Pipeline& right) const;
  void project_distribution_columns(const ExpressionList& expressions);

  PlanNodePtr root_;
  absl::InlinedVector<uint32_t, 2> distribution_columns_;
  Location location_ = Location::kCoordinator;
};

}  // namespace tessera
