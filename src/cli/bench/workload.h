#pragma once

#include <absl/random/zipf_distribution.h>

#include <array>
#include <cstdint>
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

// The variables of the files in workload/, which write them as :name.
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
  // The statement ends with \gset: its result columns set the variables of the same names.
  bool sets_variables = false;

  // Returns the text with the variables' values in their place.
  [[nodiscard]] std::string format_text(const Variables& values) const;
};

// Returns the SQL statements of workload/`file_name`, without comments and \set commands.
std::vector<Statement> read_statements(std::string_view file_name);
// Throws std::runtime_error if no variable has that name.
Variable find_variable(std::string_view name);

enum TransactionType : uint8_t {
  kCheckout,
  kTransfer,
  kGetOrder,
  kListOrders,
  kCreateOrder,
  kUpdateOrder,
  kTransactionTypeCount,
};

struct TransactionTraits {
  // The script is workload/<name>.pgbench.
  std::string_view name;
  // The percentage of the marketplace mix.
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

Scripts read_scripts(IdRequest id_request = IdRequest::kNone);

struct Transaction {
  TransactionType type = kCheckout;
  Variables variables{};

  // Evaluates the \set commands that follow a \gset.
  void update_derived_variables() {
    variables[kAmountCents] = variables[kQuantity] * variables[kPriceCents];
  }
};

struct MixOptions {
  DataSize size;
  bool has_uniform_keys = false;
  // Replaces the marketplace mix.
  std::optional<TransactionType> only_type;
  // Inserted order ids are `generator_index` modulo `generator_count`, so that each of several
  // concurrent runs can check its own orders.
  int64_t generator_index = 0;
  int64_t generator_count = 1;
};

// Draws transactions as workload/run and the \set commands of its scripts do.
class TransactionGenerator {
 public:
  TransactionGenerator(const MixOptions& options, uint64_t seed);
  Transaction generate_transaction();

 private:
  using ZipfDistribution = absl::zipf_distribution<int64_t>;

  TransactionType generate_type();
  int64_t generate_order_id();
  // Both bounds are inclusive.
  int64_t generate_uniform(int64_t minimum, int64_t maximum);
  int64_t generate_key(ZipfDistribution& distribution, int64_t row_count);

  MixOptions options_;
  std::mt19937_64 random_;
  ZipfDistribution listing_distribution_;
  ZipfDistribution seller_distribution_;
};

}  // namespace tessera::bench
