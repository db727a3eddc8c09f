#pragma once

#include "simulation/cluster/faulted_workload.h"
#include "simulation/model/transaction_runner.h"

namespace tessera::model {

// Runs generated transactions, schema changes, status lookups and constraint checks.
class ModelWorkload final : public FaultedWorkload {
 public:
  ModelWorkload(SimulatedCluster& cluster, const RandomSource& random,
                const WorkloadOptions& options);

  Task<> create_table(SqlClient& client) const override;
  Task<std::vector<std::string>> check_final_state(SqlClient& client) override;
  [[nodiscard]] std::string describe_state() const override;

 private:
  Task<> run_operation(SqlClient& client) override;
  Task<> look_up_status(SqlClient& client, size_t transaction_index, bool is_final);
  void check_constraints(const TextRows& violating_rows);
  void delay_random_link();

  SimulatedCluster& cluster_;
  const WorkloadOptions options_;
  RunContext context_;
  const std::string schema_;
};

}  // namespace tessera::model
