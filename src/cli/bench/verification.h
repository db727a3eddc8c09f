#pragma once

#include <cstdint>
#include <vector>

#include "cli/bench/control_session.h"
#include "cli/bench/run_options.h"
#include "cli/bench/statistics.h"

namespace tessera::bench {

// The result of workload/audit.sql.
struct AuditResult {
  int64_t money_difference = 0;
  int64_t ticket_difference = 0;

  [[nodiscard]] bool is_exact() const { return money_difference == 0 && ticket_difference == 0; }
};

// Compares the orders that one transaction type inserted during the run with the stored ones.
struct OrderCheck {
  TransactionType type = kCheckout;
  int64_t acknowledged_count = 0;
  int64_t unknown_count = 0;
  // How many of the orders with an unknown outcome are stored.
  int64_t stored_unknown_count = 0;
  int64_t stored_count = 0;
  // The count and the checksum of the stored orders equal those of the expected ones.
  bool is_exact = false;
};

// Runs the queries that check the database. They throw std::runtime_error if they cannot be run.
class Verifier {
 public:
  explicit Verifier(const RunOptions& options, size_t endpoint_index = 0);

  // Replaces each count of 0 in `size` with the size that was loaded.
  DataSize complete_data_size(DataSize size);
  AuditResult run_audit(const DataSize& size);
  OrderTotalsByType read_order_totals();
  // `initial_totals` are from before the run. Assumes that only this run has inserted orders since.
  std::vector<OrderCheck> check_orders(const OrderTotalsByType& initial_totals,
                                       const RunStatistics& statistics);

 private:
  ResultHandle run_query(const std::string& text);
  OrderTotalsByType sum_stored_inserts(const std::vector<Transaction>& inserts);

  ControlSession session_;
  Seconds retry_timeout_;
  MixOptions mix_;
};

}  // namespace tessera::bench
