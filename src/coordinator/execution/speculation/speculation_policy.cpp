#include "coordinator/execution/speculation/speculation_policy.h"

#include <algorithm>

namespace tessera {
namespace {

constexpr uint64_t kInitialCommitCount = 16;
// Keeps the added errors below 1 in 10,000 transactions.
constexpr uint64_t kCommitCountPerError = 20'000;
constexpr size_t kMaxStatementCount = 16'384;

}  // namespace

bool SpeculationPolicy::allows_speculation(uint64_t statement_hash, bool is_hidden) const {
  const auto entry = statements_.find(statement_hash);
  if (entry == statements_.end()) return is_hidden;
  return entry->second.required_commit_count == 0 || (is_hidden && !entry->second.has_penalty);
}

void SpeculationPolicy::record_commit(uint64_t statement_hash) {
  if (uint64_t& count = open_statement(statement_hash).required_commit_count; count > 0) --count;
}

void SpeculationPolicy::record_revalidation(uint64_t statement_hash) {
  uint64_t& count = open_penalty(statement_hash);
  count = std::max(count, kInitialCommitCount);
}

void SpeculationPolicy::record_error_risk(uint64_t statement_hash) {
  uint64_t& count = open_penalty(statement_hash);
  count = std::max(count, kCommitCountPerError);
}

void SpeculationPolicy::record_error(uint64_t statement_hash) {
  open_penalty(statement_hash) += kCommitCountPerError;
}

SpeculationPolicy::Statement& SpeculationPolicy::open_statement(uint64_t statement_hash) {
  if (statements_.size() > kMaxStatementCount) statements_.clear();
  return statements_.try_emplace(statement_hash, Statement{kInitialCommitCount}).first->second;
}

uint64_t& SpeculationPolicy::open_penalty(uint64_t statement_hash) {
  Statement& statement = open_statement(statement_hash);
  statement.has_penalty = true;
  return statement.required_commit_count;
}

}  // namespace tessera
