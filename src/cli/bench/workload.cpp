#include "cli/bench/workload.h"

#include <fmt/format.h>

#include <algorithm>
#include <regex>
#include <sstream>
#include <stdexcept>

#include "cli/bench/workload_files.h"

namespace tessera::bench {
namespace {

constexpr std::array<std::string_view, kVariableCount> kVariableNames{
    "buyers",     "listings",    "sellers",    "buyer_id",  "order_id",    "listing_id",
    "seller_id",  "source_id",   "target_id",  "quantity",  "price_cents", "amount_cents",
    "items",      "customers",   "last_names", "w_id",      "d_id",        "c_id",
    "i_id",       "other_w_id",  "other_d_id", "last_name", "line_count",  "line_number",
    "carrier_id", "total_cents", "row_count"};
constexpr std::string_view kGsetCommand = "\\gset";
constexpr std::string_view kPickCommand = "\\pick";
constexpr double kZipfExponent = 1.001;
constexpr int64_t kMaxOrderId = 9'000'000'000'000'000'000;
constexpr int64_t kLoadedOrdersPerBuyer = 5;

Statement make_statement(std::string text) {
  Statement statement;
  statement.requires_row = !text.ends_with(kPickCommand);
  statement.sets_variables = text.ends_with(kGsetCommand) || !statement.requires_row;
  if (statement.sets_variables) text.resize(text.rfind('\\'));
  // The first group tells a variable from a cast.
  const std::regex variable_pattern("([^:]):([a-z_]+)");
  for (std::smatch match; std::regex_search(text, match, variable_pattern);
       text = match.suffix().str()) {
    statement.fragments.push_back(match.prefix().str() + match.str(1));
    const std::optional<Variable> variable = find_variable(match.str(2));
    if (!variable)
      throw std::runtime_error(fmt::format("the workload has no variable \"{}\"", match.str(2)));
    statement.variables.push_back(*variable);
    statement.parameterized_text +=
        fmt::format("{}${}", statement.fragments.back(), statement.variables.size());
  }
  statement.parameterized_text += text;
  statement.fragments.push_back(text);
  return statement;
}

void add_id_request(IdRequest request, const TransactionTraits& traits,
                    std::vector<Statement>& script) {
  auto position = script.begin();
  std::string call = "1";
  if (request == IdRequest::kRouted) {
    call = fmt::format("tessera_next_xact_id({}::bigint)", traits.home_arguments);
  } else if (request == IdRequest::kUnrouted) {
    const bool is_block = script.size() > 1;
    call = is_block ? "pg_current_xact_id()" : "tessera_next_xact_id()";
    position += is_block ? 1 : 0;
  }
  script.insert(position, make_statement("SELECT " + call));
}

}  // namespace

Variables make_variables(const DataSize& size) {
  Variables variables{};
  variables[kBuyers] = size.buyer_count;
  variables[kListings] = size.listing_count;
  variables[kSellers] = size.seller_count;
  return variables;
}

std::string Statement::format_text(const Variables& values) const {
  std::string text;
  text.reserve(parameterized_text.size() + 20 * variables.size());
  for (size_t index = 0; index < variables.size(); ++index) {
    text.append(fragments[index]).append(fmt::format_int(values[variables[index]]).c_str());
  }
  text.append(fragments.back());
  return text;
}

std::optional<Variable> find_variable(std::string_view name) {
  const auto* position = std::ranges::find(kVariableNames, name);
  if (position == kVariableNames.end()) return std::nullopt;
  return static_cast<Variable>(position - kVariableNames.begin());
}

std::vector<Statement> read_statements(std::string_view file_name) {
  return parse_statements(get_workload_file(file_name));
}

std::vector<Statement> parse_statements(std::string_view script) {
  std::vector<Statement> statements;
  std::istringstream lines{std::string(script)};
  std::string text;
  for (std::string line; std::getline(lines, line);) {
    if (line.empty() || line.starts_with("--") || line.starts_with("\\set")) continue;
    text += text.empty() ? line : "\n" + line;
    if (line.ends_with(';') || line.ends_with(kGsetCommand) || line.ends_with(kPickCommand)) {
      statements.push_back(make_statement(std::exchange(text, "")));
    }
  }
  return statements;
}

Scripts read_scripts(IdRequest id_request, bool calls_procedures) {
  Scripts scripts;
  for (size_t type = 0; type < kMarketplaceTypeCount; ++type) {
    const bool is_call = calls_procedures && (type == kCheckout || type == kTransfer);
    scripts[type] = read_statements(
        fmt::format("{}{}.pgbench", is_call ? "call_" : "", kTransactionTraits[type].name));
    if (id_request != IdRequest::kNone && !kTransactionTraits[type].is_read_only) {
      add_id_request(id_request, kTransactionTraits[type], scripts[type]);
    }
  }
  return scripts;
}

TransactionGenerator::TransactionGenerator(const MixOptions& options, uint64_t seed)
    : TransactionSource(seed),
      options_(options),
      // Abseil requires at least two values; generate_key handles a table with one row.
      listing_distribution_(std::max<int64_t>(options.size.listing_count - 1, 1), kZipfExponent),
      seller_distribution_(std::max<int64_t>(options.size.seller_count - 1, 1), kZipfExponent) {}

int64_t TransactionGenerator::generate_order_id() {
  return generate_uniform(kMinInsertedOrderId, kMaxOrderId / options_.generator_count) *
             options_.generator_count +
         options_.generator_index;
}

Transaction TransactionGenerator::generate_transaction() {
  Transaction transaction{options_.only_type ? *options_.only_type : generate_type(kCheckout)};
  while (options_.is_multi_shard && transaction.type != kCheckout && transaction.type != kTransfer)
    transaction.type = generate_type(kCheckout);
  Variables& variables = transaction.variables;
  const DataSize& size = options_.size;
  if (transaction.type == kTransfer) {
    variables[kSourceId] = generate_key(seller_distribution_, size.seller_count);
    variables[kTargetId] = generate_key(seller_distribution_, size.seller_count);
    variables[kAmountCents] = generate_uniform(1, 5000);
    return transaction;
  }
  variables[kBuyerId] = generate_uniform(1, size.buyer_count);
  variables[kOrderId] = kTransactionTraits[transaction.type].inserted_status.empty()
                            ? generate_uniform(1, kLoadedOrdersPerBuyer)
                            : generate_order_id();
  if (transaction.type == kCheckout) {
    variables[kListingId] = generate_key(listing_distribution_, size.listing_count);
    variables[kQuantity] = generate_uniform(1, 4);
  } else if (transaction.type == kCreateOrder) {
    variables[kListingId] = generate_uniform(1, size.listing_count);
  } else if (transaction.type == kUpdateOrder) {
    variables[kQuantity] = generate_uniform(1, 8);
  }
  return transaction;
}

TransactionType TransactionSource::generate_type(TransactionType first_type) {
  int64_t remainder = generate_uniform(0, 99);
  size_t type = first_type;
  while (remainder >= kTransactionTraits[type].weight) {
    remainder -= kTransactionTraits[type++].weight;
  }
  return static_cast<TransactionType>(type);
}

int64_t TransactionSource::generate_uniform(int64_t minimum, int64_t maximum) {
  return std::uniform_int_distribution<int64_t>(minimum, maximum)(random_);
}

int64_t TransactionGenerator::generate_key(ZipfDistribution& distribution, int64_t row_count) {
  if (options_.has_uniform_keys || row_count == 1) return generate_uniform(1, row_count);
  return 1 + distribution(get_random());
}

}  // namespace tessera::bench
