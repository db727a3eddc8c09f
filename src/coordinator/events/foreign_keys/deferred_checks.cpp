#include "coordinator/events/foreign_keys/deferred_checks.h"

#include <algorithm>

#include "sql/executor/dml/pending_keys.h"
#include "sql/executor/statement_execution.h"

namespace tessera {

uint32_t get_referencing_table_oid(const ReferenceChange& change) {
  const RelationDescriptor& relation = *change.relation;
  if (change.kind == ReferenceChange::Kind::kReferencingWrite) return relation.oid;
  return relation.referencing_keys[change.key_index].table_oid;
}

bool DeferredChecks::is_deferred(const ReferenceChange& change) const {
  return is_deferred(change.get_key().oid, change.get_key().timing);
}

bool DeferredChecks::is_deferred(uint32_t oid, ConstraintTiming timing) const {
  if (timing == ConstraintTiming::kNotDeferrable) return false;
  if (const auto mode = modes_.by_oid.find(oid); mode != modes_.by_oid.end()) return mode->second;
  return modes_.for_all.value_or(timing == ConstraintTiming::kDeferred);
}

bool DeferredChecks::has_checks(const RelationDescriptor& table) const {
  return std::ranges::any_of(checks_, [&](const Check& check) {
    return !check.is_taken && check.change.relation->oid == table.oid;
  });
}

void DeferredChecks::add_check(ReferenceChange change) {
  const size_t byte_count = get_memory_size() + sizeof(Check) + tessera::get_memory_size(change);
  if (byte_count > kDefaultStatementMemoryLimit) {
    throw SqlError(SqlState::kOutOfMemory, "out of memory")
        .with_detail(fmt::format("The transaction has deferred checks of more than {} bytes.",
                                 kDefaultStatementMemoryLimit))
        .with_hint("Run SET CONSTRAINTS ALL IMMEDIATE first, or use several transactions.");
  }
  checks_.push_back({.change = std::move(change), .total_byte_count = byte_count});
}

std::vector<ReferenceChange> DeferredChecks::take_immediate_checks() {
  std::vector<ReferenceChange> merged;
  for (size_t index = 0; index < checks_.size(); ++index) {
    const ReferenceChange& change = checks_[index].change;
    if (checks_[index].is_taken || is_deferred(change)) continue;
    checks_[index].is_taken = true;
    taken_indexes_.push_back(index);
    const auto same = std::ranges::find_if(merged, [&](const ReferenceChange& other) {
      return other.relation->id == change.relation->id && other.kind == change.kind &&
             other.relation->version == change.relation->version &&
             other.key_index == change.key_index;
    });
    if (same == merged.end()) {
      merged.push_back(change);
    } else {
      same->values.insert(change.values.begin(), change.values.end());
      std::ranges::copy(change.spilled_values, std::back_inserter(same->spilled_values));
    }
  }
  return merged;
}

void DeferredChecks::restore_mark(const Mark& mark) {
  for (; taken_indexes_.size() > mark.taken_count; taken_indexes_.pop_back()) {
    checks_[taken_indexes_.back()].is_taken = false;
  }
  checks_.resize(mark.check_count);
  modes_ = mark.modes;
}

}  // namespace tessera
