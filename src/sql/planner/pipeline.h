#pragma once

#include <span>
#include <vector>

#include "sql/executor/plan.h"

namespace tessera {

// Expressions over the current rows of a pipeline that later operators evaluate. An operation that
// renumbers the columns updates them.
using ExpressionUses = std::vector<ExpressionPtr*>;

// A chain of operators under construction, and where its top operator runs.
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

  [[nodiscard]] Location get_location() const { return location_; }
  // Returns the top operator if it is a scan, and otherwise null.
  [[nodiscard]] const ScanNode* find_top_scan() const;

  // Adds `operation` at the current location.
  void add_operator(PlanOperation operation);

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

  // Returns the finished tree, whose root is on the coordinator. The rows must have been projected.
  PlanNodePtr take_root();

 private:
  PlanNodePtr root_;
  Location location_ = Location::kCoordinator;
};

// Whether `expression` calls a session function for each row, which only a Values, Filter or
// Project on the coordinator can do.
bool needs_coordinator(const Expression& expression);

ExpressionUses list_uses(std::span<ExpressionPtr> expressions);
// The group keys, and the arguments and filters of the aggregates.
ExpressionUses list_uses(AggregateNode& grouping);

}  // namespace tessera
