#include "cli/bench/tpcc/tpcc_workload.h"

#include <fmt/core.h>

#include <algorithm>

#include "cli/bench/workload_files.h"

namespace tessera::bench {
namespace {

constexpr int64_t kDistrictCount = 10;
constexpr int64_t kCustomersPerLastName = 3;
constexpr int64_t kNoLastName = -1;

// Indexes of statements in their scripts.
constexpr size_t kItemLookupIndex = 6;
constexpr size_t kNewOrderEndIndex = 10;
constexpr size_t kPaymentNameLookupIndex = 5;
constexpr size_t kStatusNameLookupIndex = 1;
constexpr size_t kNewOrderLookupIndex = 1;
constexpr size_t kDeliveryEndIndex = 8;

size_t advance_new_order(Transaction& transaction, size_t index) {
  Variables& variables = transaction.variables;
  if (index == 0) variables[kLineNumber] = 0;
  if (index == kItemLookupIndex && variables[kRowCount] == 0) return kNewOrderEndIndex;
  if (index + 1 != kItemLookupIndex && index + 1 != kNewOrderEndIndex) return index + 1;
  if (variables[kLineNumber] == variables[kLineCount]) return kNewOrderEndIndex;
  const OrderLine& line = transaction.lines[variables[kLineNumber]++];
  variables[kItemId] = line.item_id;
  variables[kOtherWarehouseId] = line.warehouse_id;
  variables[kQuantity] = line.quantity;
  return kItemLookupIndex;
}

template <size_t kLookupIndex>
size_t advance_past_name_lookup(Transaction& transaction, size_t index) {
  const bool skips_lookup =
      index + 1 == kLookupIndex && transaction.variables[kLastName] == kNoLastName;
  return index + (skips_lookup ? 2 : 1);
}

size_t advance_delivery(Transaction& transaction, size_t index) {
  Variables& variables = transaction.variables;
  if (index == 0) variables[kDistrictId] = 0;
  const bool ends_district = index == 0 || index + 1 == kDeliveryEndIndex ||
                             (index == kNewOrderLookupIndex && variables[kRowCount] == 0);
  if (!ends_district) return index + 1;
  return ++variables[kDistrictId] > kDistrictCount ? kDeliveryEndIndex : kNewOrderLookupIndex;
}

class TpccGenerator final : public TransactionSource {
 public:
  TpccGenerator(const TpccSize& size, uint64_t seed)
      : TransactionSource(seed), size_(size), size_variables_(make_variables(size)) {}

  Transaction generate_transaction() override {
    Transaction transaction{generate_type(kNewOrder), size_variables_};
    Variables& variables = transaction.variables;
    variables[kWarehouseId] = generate_uniform(1, size_.warehouse_count);
    variables[kDistrictId] = generate_uniform(1, kDistrictCount);
    variables[kCustomerId] = 1 + generate_skewed(1023, size_.customer_count);
    variables[kLastName] =
        is_selected(60) ? generate_skewed(255, variables[kLastNames]) : kNoLastName;
    if (transaction.type == kNewOrder) {
      generate_order(transaction);
    } else if (transaction.type == kPayment) {
      const bool is_remote = is_selected(15);
      variables[kOtherWarehouseId] = select_warehouse(variables[kWarehouseId], is_remote);
      variables[kOtherDistrictId] =
          is_remote ? generate_uniform(1, kDistrictCount) : variables[kDistrictId];
      variables[kAmountCents] = generate_uniform(100, 500'000);
      transaction.advance_script = advance_past_name_lookup<kPaymentNameLookupIndex>;
    } else if (transaction.type == kOrderStatus) {
      transaction.advance_script = advance_past_name_lookup<kStatusNameLookupIndex>;
    } else if (transaction.type == kDelivery) {
      variables[kCarrierId] = generate_uniform(1, 10);
      transaction.advance_script = advance_delivery;
    } else {
      variables[kQuantity] = generate_uniform(10, 20);
    }
    return transaction;
  }

 private:
  bool is_selected(int64_t percentage) { return generate_uniform(1, 100) <= percentage; }

  // TPC-C's NURand. The result is below `count`.
  int64_t generate_skewed(int64_t mask, int64_t count) {
    const int64_t bits = generate_uniform(0, mask);
    return (bits | generate_uniform(0, count - 1)) % count;
  }

  int64_t select_warehouse(int64_t home_id, bool is_remote) {
    if (!is_remote || size_.warehouse_count == 1) return home_id;
    return 1 +
           (home_id - 1 + generate_uniform(1, size_.warehouse_count - 1)) % size_.warehouse_count;
  }

  // The lines are sorted, so that orders do not deadlock.
  void generate_order(Transaction& transaction) {
    transaction.variables[kLineCount] = generate_uniform(5, 15);
    transaction.lines.resize(transaction.variables[kLineCount]);
    for (OrderLine& line : transaction.lines) {
      line = {.item_id = 1 + generate_skewed(8191, size_.item_count),
              .warehouse_id = select_warehouse(transaction.variables[kWarehouseId], is_selected(1)),
              .quantity = generate_uniform(1, 10)};
    }
    std::ranges::sort(transaction.lines);
    transaction.advance_script = advance_new_order;
    if (!is_selected(1)) return;
    transaction.type = kInvalidOrder;
    transaction.lines.back().item_id = size_.item_count + 1;
  }

  const TpccSize size_;
  const Variables size_variables_;
};

}  // namespace

Variables make_variables(const TpccSize& size) {
  Variables variables{};
  variables[kItems] = size.item_count;
  variables[kCustomers] = size.customer_count;
  variables[kLastNames] = std::max<int64_t>(size.customer_count / kCustomersPerLastName, 1);
  return variables;
}

std::vector<Statement> read_tpcc_statements(std::string_view file_name) {
  return parse_statements(get_tpcc_file(file_name));
}

Workload create_tpcc_workload(const TpccSize& size) {
  Workload workload{.create_source = [size](uint64_t seed) {
    return std::make_unique<TpccGenerator>(size, seed);
  }};
  for (const TransactionType type : {kNewOrder, kPayment, kOrderStatus, kDelivery, kStockLevel}) {
    workload.scripts[type] =
        read_tpcc_statements(fmt::format("{}.sql", kTransactionTraits[type].name));
  }
  workload.scripts[kInvalidOrder] = workload.scripts[kNewOrder];
  workload.scripts[kInvalidOrder].back() = parse_statements("ROLLBACK;").at(0);
  return workload;
}

}  // namespace tessera::bench
