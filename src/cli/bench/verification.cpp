#include "cli/bench/verification.h"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>

namespace tessera::bench {

Verifier::Verifier(const RunOptions& options, size_t endpoint_index)
    : session_(options.endpoints, endpoint_index),
      retry_timeout_(options.timeout),
      mix_(options.mix) {}

ResultHandle Verifier::run_query(const std::string& text) {
  return session_.query_with_retries(text, retry_timeout_);
}

DataSize Verifier::complete_data_size(DataSize size) {
  const auto complete_count = [&](int64_t& count, std::string_view table, std::string_view column) {
    if (count > 0) return;
    count =
        get_integer(run_query(fmt::format("SELECT max({}) FROM {}", column, table)).get(), 0, 0);
    if (count > 0) return;
    throw std::runtime_error(fmt::format("table {} is empty; run `tessera bench load`", table));
  };
  complete_count(size.buyer_count, "orders", "buyer_id");
  complete_count(size.listing_count, "inventory", "listing_id");
  complete_count(size.seller_count, "seller_balances", "seller_id");
  return size;
}

AuditResult Verifier::run_audit(const DataSize& size) {
  const ResultHandle result =
      run_query(read_statements("audit.sql").at(0).format_text(make_variables(size)));
  if (PQgetisnull(result.get(), 0, 0) != 0 || PQgetisnull(result.get(), 0, 1) != 0) {
    throw std::runtime_error("the audit returned NULL: seller_balances or inventory is empty");
  }
  return {get_integer(result.get(), 0, 0), get_integer(result.get(), 0, 1)};
}

OrderTotalsByType Verifier::read_order_totals() {
  const ResultHandle result =
      run_query(fmt::format("SELECT status, count(*), sum(order_id % {}) FROM orders WHERE "
                            "order_id >= {} AND order_id % {} = {} GROUP BY status",
                            OrderTotals::kChecksumModulus, kMinInsertedOrderId,
                            mix_.generator_count, mix_.generator_index));
  OrderTotalsByType totals;
  for (int row = 0; row < PQntuples(result.get()); ++row) {
    for (size_t type = 0; type < kTransactionTypeCount; ++type) {
      if (kTransactionTraits[type].inserted_status != PQgetvalue(result.get(), row, 0)) continue;
      totals[type] = {get_integer(result.get(), row, 1), get_integer(result.get(), row, 2)};
    }
  }
  return totals;
}

OrderTotalsByType Verifier::sum_stored_inserts(const std::vector<Transaction>& inserts) {
  OrderTotalsByType totals;
  for (const Transaction& insert : inserts) {
    const Variables& variables = insert.variables;
    const ResultHandle result =
        run_query(fmt::format("SELECT 1 FROM orders WHERE buyer_id = {} AND order_id = {}",
                              variables[kBuyerId], variables[kOrderId]));
    if (PQntuples(result.get()) > 0)
      totals[insert.type] += OrderTotals::from_order_id(variables[kOrderId]);
  }
  return totals;
}

std::vector<OrderCheck> Verifier::check_orders(const OrderTotalsByType& initial_totals,
                                               const RunStatistics& statistics) {
  // Unknown outcomes are looked up, because an allowance for them would hide as many lost commits.
  // One of them can still commit now, so the totals count only between two equal lookups.
  OrderTotalsByType stored_unknown = sum_stored_inserts(statistics.unknown_inserts);
  OrderTotalsByType stored = read_order_totals();
  for (size_t round = 0; round < statistics.unknown_inserts.size(); ++round) {
    const OrderTotalsByType previous =
        std::exchange(stored_unknown, sum_stored_inserts(statistics.unknown_inserts));
    if (previous == stored_unknown) break;
    stored = read_order_totals();
  }

  std::vector<OrderCheck> checks;
  for (size_t index = 0; index < kTransactionTypeCount; ++index) {
    if (kTransactionTraits[index].inserted_status.empty()) continue;
    const auto type = static_cast<TransactionType>(index);
    OrderTotals expected = initial_totals[type];
    expected += statistics.acknowledged_orders[type];
    expected += stored_unknown[type];
    checks.push_back({
        .type = type,
        .acknowledged_count = statistics.acknowledged_orders[type].row_count,
        .unknown_count = std::ranges::count(statistics.unknown_inserts, type, &Transaction::type),
        .stored_unknown_count = stored_unknown[type].row_count,
        .stored_count = stored[type].row_count - initial_totals[type].row_count,
        .is_exact = stored[type] == expected,
    });
  }
  return checks;
}

}  // namespace tessera::bench
