#pragma once

#include <absl/random/zipf_distribution.h>

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <random>
#include <string>
#include <string_view>
#include <vector>

namespace tessera::bench {

struct DataSize {
  int64_t buyer_count = 0;
  int64_t listing_count = 0;
  int64_t seller_count = 0;
};

// The variables of the files in workload/ and tpcc/sql, which write them as :name.
enum Variable : uint8_t {
  kBuyers,
  kListings,
  kSellers,
  kBuyerId,
  kOrderId,
  kListingId,
  kSellerId,
  kSourceId,
  kTargetId,
  kQuantity,
  kPriceCents,
  kAmountCents,
  kItems,
  kCustomers,
  kLastNames,
  kWarehouseId,
  kDistrictId,
  kCustomerId,
  kItemId,
  kOtherWarehouseId,
  kOtherDistrictId,
  kLastName,
  kLineCount,
  kLineNumber,
  kCarrierId,
  kTotalCents,
  // Of the last statement that sets variables.
  kRowCount,
  kVariableCount,
};
using Variables = std::array<int64_t, kVariableCount>;

// Returns variables in which only the sizes are set.
Variables make_variables(const DataSize& size);

// One statement of a workload file.
struct Statement {
  // The text around the variables. It has one more element than `variables`.
  std::vector<std::string> fragments;
  std::vector<Variable> variables;
  // The text with $1, $2 and so on in place of the variables.
  std::string parameterized_text;
  // The statement ends with \gset or \pick: the columns of its middle row set the variables of the
  // same names.
  bool sets_variables = false;
  // With \pick, it may return no row.
  bool requires_row = true;

  // Returns the text with the variables' values in their place.
  [[nodiscard]] std::string format_text(const Variables& values) const;
};

// Returns the SQL statements of `script`, without comments and \set commands.
std::vector<Statement> parse_statements(std::string_view script);
// The same for workload/`file_name`.
std::vector<Statement> read_statements(std::string_view file_name);
std::optional<Variable> find_variable(std::string_view name);

enum TransactionType : uint8_t {
  kCheckout,
  kTransfer,
  kGetOrder,
  kListOrders,
  kCreateOrder,
  kUpdateOrder,
  // The rest belongs to the TPC-C-like workload.
  kNewOrder,
  kPayment,
  kOrderStatus,
  kDelivery,
  kStockLevel,
  // A new order that names a missing item, and so rolls back.
  kInvalidOrder,
  kTransactionTypeCount,
};
inline constexpr size_t kMarketplaceTypeCount = kNewOrder;

struct TransactionTraits {
  // The script is workload/<name>.pgbench or tpcc/sql/<name>.sql.
  std::string_view name;
  // The percentage of its workload.
  int weight;
  bool is_read_only;
  // The status of the order that it inserts, or empty.
  std::string_view inserted_status;
  // The table and key of its first write.
  std::string_view home_arguments;
};

inline constexpr std::array<TransactionTraits, kTransactionTypeCount> kTransactionTraits{{
    {"checkout", 18, false, "paid", "'inventory', :listing_id"},
    {"transfer", 2, false, "", "'seller_balances', :source_id"},
    {"get_order", 25, true, "", ""},
    {"list_orders", 15, true, "", ""},
    {"create_order", 20, false, "cart", "'orders', :buyer_id"},
    {"update_order", 20, false, "", "'orders', :buyer_id"},
    {"new_order", 45, false, "", ""},
    {"payment", 43, false, "", ""},
    {"order_status", 4, true, "", ""},
    {"delivery", 4, false, "", ""},
    {"stock_level", 4, true, "", ""},
    {"rollback", 0, true, "", ""},
}};
// Loaded orders have smaller ids.
inline constexpr int64_t kMinInsertedOrderId = 100;

// The statements of each transaction type.
using Scripts = std::array<std::vector<Statement>, kTransactionTypeCount>;

// How a write learns its transaction id before it starts.
enum class IdRequest : uint8_t {
  kNone,
  // tessera_next_xact_id with the table and key of the first write.
  kRouted,
  // Without a home shard: pg_current_xact_id after BEGIN, and otherwise tessera_next_xact_id.
  kUnrouted,
  // SELECT 1 instead, which measures the round trip alone.
  kPlaceholder,
};

Scripts read_scripts(IdRequest id_request = IdRequest::kNone, bool calls_procedures = false);

struct OrderLine {
  int64_t item_id = 0;
  int64_t warehouse_id = 0;
  int64_t quantity = 0;

  auto operator<=>(const OrderLine&) const = default;
};

struct Transaction {
  TransactionType type = kCheckout;
  Variables variables{};
  std::vector<OrderLine> lines{};
  // Returns the index of the statement that follows the one at `index`, and sets its variables. If
  // it is null, the statements run in order. The script always ends with its last statement.
  size_t (*advance_script)(Transaction& transaction, size_t index) = nullptr;

  // Evaluates the \set commands that follow a \gset of the price.
  void update_derived_variables() {
    variables[kAmountCents] = variables[kQuantity] * variables[kPriceCents];
  }
};

// Draws the transactions of one thread.
class TransactionSource {
 public:
  explicit TransactionSource(uint64_t seed) : random_(seed) {}
  virtual ~TransactionSource() = default;
  virtual Transaction generate_transaction() = 0;

 protected:
  // Draws by weight among the types from `first_type` on.
  TransactionType generate_type(TransactionType first_type);
  // Both bounds are inclusive.
  int64_t generate_uniform(int64_t minimum, int64_t maximum);
  std::mt19937_64& get_random() { return random_; }

 private:
  std::mt19937_64 random_;
};

struct Workload {
  Scripts scripts{};
  std::function<std::unique_ptr<TransactionSource>(uint64_t seed)> create_source;
};

struct MixOptions {
  DataSize size;
  bool has_uniform_keys = false;
  // Replaces the marketplace mix.
  std::optional<TransactionType> only_type;
  // Omits the mix's single-shard transactions.
  bool is_multi_shard = false;
  // Inserted order ids are `generator_index` modulo `generator_count`, so that each of several
  // concurrent runs can check its own orders.
  int64_t generator_index = 0;
  int64_t generator_count = 1;
  // Checkouts and transfers call the procedures of workload/procedures.sql.
  bool calls_procedures = false;
};

// Draws transactions as workload/run and the \set commands of its scripts do.
class TransactionGenerator final : public TransactionSource {
 public:
  TransactionGenerator(const MixOptions& options, uint64_t seed);
  Transaction generate_transaction() override;

 private:
  using ZipfDistribution = absl::zipf_distribution<int64_t>;

  int64_t generate_order_id();
  int64_t generate_key(ZipfDistribution& distribution, int64_t row_count);

  MixOptions options_;
  ZipfDistribution listing_distribution_;
  ZipfDistribution seller_distribution_;
};

}  // namespace tessera::bench
