#include "simulation/metadata/simulated_metadata_store.h"

#include "common/check.h"

namespace tessera {
namespace {

constexpr Duration kRequestTimeout = 1s;

}  // namespace

void SimulatedMetadataService::restore_records(MetadataRecords records) {
  records_ = std::move(records);
  delayed_transactions_.clear();
}

Duration SimulatedMetadataService::draw_latency() {
  return Duration(random_() % (options_.max_latency.count() + 1));
}

bool SimulatedMetadataService::draw_failure() {
  return std::bernoulli_distribution(options_.failure_probability)(random_);
}

bool SimulatedMetadataService::apply_transaction(const MetadataTransaction& transaction) {
  const auto guard = records_.find(transaction.condition_key);
  if ((guard == records_.end() ? "" : guard->second) != transaction.expected_value) return false;
  for (const auto& [key, value] : transaction.values) records_[key] = value;
  return true;
}

void SimulatedMetadataService::apply_delayed_transaction() {
  if (delayed_transactions_.empty() || random_() % 2 == 0) return;
  apply_transaction(delayed_transactions_.back());
  delayed_transactions_.pop_back();
}

Task<bool> SimulatedMetadataStore::deliver_request() {
  co_await loop_.sleep_for(service_.draw_latency());
  if (!is_reachable_ || !service_.is_available_) {
    co_await loop_.sleep_for(kRequestTimeout);
    co_return false;
  }
  service_.apply_delayed_transaction();
  co_return true;
}

Task<std::optional<MetadataRecords>> SimulatedMetadataStore::read_records(std::string prefix) {
  if (!co_await deliver_request() || service_.draw_failure()) co_return std::nullopt;
  MetadataRecords records;
  for (const auto& entry : service_.records_) {
    if (entry.first.starts_with(prefix)) records.insert(entry);
  }
  co_await loop_.sleep_for(service_.draw_latency());
  co_return records;
}

Task<bool> SimulatedMetadataStore::write_records(MetadataTransaction transaction) {
  size_t byte_count = 0;
  for (const auto& [key, value] : transaction.values) byte_count += key.size() + value.size();
  TESSERA_CHECK(
      transaction.values.size() <= kMaxMetadataWriteCount && byte_count <= kMaxMetadataWriteSize,
      "metadata transaction has {} values and {} bytes", transaction.values.size(), byte_count);

  if (!co_await deliver_request()) co_return false;
  bool is_written = false;
  if (!service_.draw_failure()) {
    is_written = service_.apply_transaction(transaction);
  } else if (service_.random_() % 2 == 0) {
    service_.apply_transaction(transaction);
  } else {
    service_.delayed_transactions_.push_back(std::move(transaction));
  }
  co_await loop_.sleep_for(service_.draw_latency());
  co_return is_written;
}

}  // namespace tessera
