#include "coordinator/execution/speculation/speculation_policy.h"

#include <algorithm>

namespace tessera {
namespace {

constexpr uint64_t kInitialCommitCount = 16;
// Keeps the added errors below 1 in 10,000 transactions.
constexpr uint64_t kCommitCountPerError = 20'000;
constexpr size_t kMaxStatementCount = 16'384;

}  // namespace

bool SpeculationPolicy::allows_speculation(uint64_t statement_hash) const {
  const auto entry = required_commit_counts_.find(statement_hash);
  return entry != required_commit_counts_.end() && entry->second == 0;
}

void SpeculationPolicy::record_commit(uint64_t statement_hash) {
  if (uint64_t& count = open_required_count(statement_hash); count > 0) --count;
}

void SpeculationPolicy::record_revalidation(uint64_t statement_hash) {
  uint64_t& count = open_required_count(statement_hash);
  count = std::max(count, kInitialCommitCount);
}

void SpeculationPolicy::record_error_risk(uint64_t statement_hash) {
  uint64_t& count = open_required_count(statement_hash);
  count = std::max(count, kCommitCountPerError);
}

void SpeculationPolicy::record_error(uint64_t statement_hash) {
  open_required_count(statement_hash) += kCommitCountPerError;
}

uint64_t& SpeculationPolicy::open_required_count(uint64_t statement_hash) {
  if (required_commit_counts_.size() > kMaxStatementCount) required_commit_counts_.clear();
  return required_commit_counts_.try_emplace(statement_hash, kInitialCommitCount).first->second;
}

}  // namespace tessera
