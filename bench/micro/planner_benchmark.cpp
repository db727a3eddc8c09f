// Prints the microseconds to parse, and to parse and plan, the statements of the marketplace mix.

#include <fmt/core.h>

#include <algorithm>
#include <chrono>
#include <fstream>
#include <iterator>

#include "sql/parser/parser.h"
#include "sql/planner/planner.h"

namespace tessera {
namespace {

constexpr const char* kStatements[] = {
    "SELECT listing_id, quantity, amount_cents, status, created_at, details FROM orders"
    " WHERE buyer_id = 12345 AND order_id = 3",
    "SELECT order_id, amount_cents, status, created_at FROM orders WHERE buyer_id = 12345"
    " ORDER BY created_at DESC LIMIT 10",
    "UPDATE orders SET status = 'cart', quantity = 2 WHERE buyer_id = 12345 AND order_id = 3",
    "UPDATE seller_balances SET balance_cents = balance_cents + 500 WHERE seller_id = 77",
    "UPDATE inventory SET available = available - 2, sold = sold + 2 WHERE listing_id = 77"
    " RETURNING seller_id, price_cents",
    "INSERT INTO orders (buyer_id, order_id, listing_id, quantity, amount_cents, status, details)"
    " VALUES (12345, 987654321012, 77, 1, 0, 'cart', 'section 114, row K, mobile entry')",
};

// Returns the lowest mean of several rounds, which excludes most interference by other processes.
template <typename Operation>
double measure_microseconds(const Operation& operation) {
  constexpr int kRoundCount = 100;
  constexpr int kIterationCount = 200;
  std::chrono::duration<double, std::micro> best_duration = std::chrono::hours(1);
  for (int round = 0; round < kRoundCount; ++round) {
    const auto start = std::chrono::steady_clock::now();
    for (int iteration = 0; iteration < kIterationCount; ++iteration) operation();
    best_duration =
        std::min<decltype(best_duration)>(best_duration, std::chrono::steady_clock::now() - start);
  }
  return best_duration.count() / kIterationCount;
}

void run_benchmark(std::string_view schema) {
  std::vector<std::shared_ptr<const RelationDescriptor>> tables;
  for (const ast::Statement& statement : parse_statements(schema)) {
    auto relation = std::make_shared<RelationDescriptor>(
        build_relation_descriptor(std::get<ast::CreateTableStatement>(statement.node), {}));
    relation->placement.kind = RelationPlacement::Kind::kHashDistributed;
    tables.push_back(std::move(relation));
  }
  StoredExpressionCache cache;
  fmt::print("parse  parse+plan  without StoredExpressionCache\n");
  for (const std::string_view sql : kStatements) {
    const auto measure_planning = [&](const BindingContext& context) {
      return measure_microseconds([&] { plan_statement(parse_statements(sql)[0], context); });
    };
    fmt::print("{:5.1f}  {:10.1f}  {:7.1f}  {}\n",
               measure_microseconds([&] { parse_statements(sql); }),
               measure_planning({.tables = tables, .stored_expression_cache = &cache}),
               measure_planning({.tables = tables}), sql.substr(0, 40));
  }
}

}  // namespace
}  // namespace tessera

int main(int argument_count, char** arguments) {
  std::ifstream schema_file(argument_count == 2 ? arguments[1] : "");
  if (!schema_file) {
    fmt::print(stderr, "usage: planner_benchmark workload/schema.sql\n");
    return 2;
  }
  tessera::run_benchmark(std::string(std::istreambuf_iterator<char>(schema_file), {}));
}
