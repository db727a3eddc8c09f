#include "transaction/participant/speculation/claim_set.h"

#include <algorithm>

#include "sql/plan/evaluator.h"

namespace tessera {

bool ClaimSet::admits_claim(TransactionId id, const SpeculationClaim& claim,
                            const RowBounds& bounds) const {
  const auto is_exceeded = [&](const ColumnLimits& limits) {
    return is_value_less(bounds.lowest[limits.column_index], limits.lowest) ||
           is_value_less(limits.highest, bounds.highest[limits.column_index]);
  };
  for (const Entry& other : entries_) {
    if (other.transaction_id == id) continue;
    if ((other.read_columns & claim.changed_columns) != 0) return false;
    if ((other.changed_columns & claim.read_columns) != 0) return false;
    if (std::ranges::any_of(other.limits, is_exceeded)) return false;
  }
  return true;
}

void ClaimSet::add_claim(TransactionId id, uint32_t command_id, const SpeculationClaim& claim,
                         const EscrowRow& escrow) {
  Entry entry{id, command_id, claim.changed_columns, claim.read_columns};
  for (size_t index = 0; index < claim.lower_margin.size(); ++index) {
    if (claim.lower_margin[index].is_null()) continue;
    const Value& lowest = escrow.get_lowest()[index];
    const Value& highest = escrow.get_highest()[index];
    // The comparisons discard a margin that wraps around.
    entry.limits.push_back(
        {index,
         std::min(lowest, subtract_amounts(lowest, claim.lower_margin[index]), is_value_less),
         std::max(highest, add_amounts(highest, claim.upper_margin[index]), is_value_less)});
  }
  const auto own = std::ranges::find(entries_, id, &Entry::transaction_id);
  if (own == entries_.end()) {
    entries_.push_back(std::move(entry));
  } else {
    own->merge_entry(entry);
  }
}

void ClaimSet::Entry::merge_entry(const Entry& later) {
  changed_columns |= later.changed_columns;
  read_columns |= later.read_columns;
  for (const ColumnLimits& added : later.limits) {
    const auto known = std::ranges::find(limits, added.column_index, &ColumnLimits::column_index);
    if (known == limits.end()) {
      limits.push_back(added);
      continue;
    }
    known->lowest = std::max(known->lowest, added.lowest, is_value_less);
    known->highest = std::min(known->highest, added.highest, is_value_less);
  }
}

void ClaimSet::remove_claims(TransactionId id) {
  std::erase_if(entries_, [id](const Entry& entry) { return entry.transaction_id == id; });
}

std::optional<uint32_t> ClaimSet::find_first_command(TransactionId id) const {
  const auto entry = std::ranges::find(entries_, id, &Entry::transaction_id);
  return entry == entries_.end() ? std::nullopt : std::optional(entry->command_id);
}

}  // namespace tessera
