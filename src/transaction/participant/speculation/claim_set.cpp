#include "transaction/participant/speculation/claim_set.h"

#include <algorithm>

#include "sql/plan/evaluator.h"
#include "types/row_codec.h"

namespace tessera {

bool ClaimSet::Conditions::admits_claim(const SpeculationClaim& claim,
                                        const RowBounds& bounds) const {
  const auto is_exceeded = [&](const ColumnLimits& column) {
    return is_value_less(bounds.lowest[column.column_index], column.lowest) ||
           is_value_less(column.highest, bounds.highest[column.column_index]);
  };
  if (admits_nothing) return false;
  if ((read_columns & claim.changed_columns) != 0) return false;
  if ((changed_columns & claim.read_columns) != 0) return false;
  return std::ranges::none_of(limits, is_exceeded);
}

void ClaimSet::Conditions::merge_conditions(const Conditions& other) {
  changed_columns |= other.changed_columns;
  read_columns |= other.read_columns;
  admits_nothing |= other.admits_nothing;
  for (const ColumnLimits& added : other.limits) {
    auto* known = std::ranges::find(limits, added.column_index, &ColumnLimits::column_index);
    if (known == limits.end()) {
      limits.push_back(added);
      continue;
    }
    if (is_value_less(known->lowest, added.lowest)) known->lowest = added.lowest;
    if (is_value_less(added.highest, known->highest)) known->highest = added.highest;
  }
}

bool ClaimSet::admits_claim(TransactionId id, const SpeculationClaim& claim,
                            const RowBounds& bounds) {
  if (summary_.admits_claim(claim, bounds)) return true;
  Conditions exact_summary;
  for (const auto& [other_id, other] : entries_) {
    if (other_id != id && !other.conditions.admits_claim(claim, bounds)) return false;
    exact_summary.merge_conditions(other.conditions);
  }
  summary_ = std::move(exact_summary);
  return true;
}

void ClaimSet::add_claim(TransactionId id, uint32_t command_id, const SpeculationClaim& claim,
                         bool is_speculative, const EscrowRow& escrow) {
  Entry entry{command_id, is_speculative, {claim.changed_columns, claim.read_columns}};
  for (uint32_t index = 0; index < claim.lower_margin.size(); ++index) {
    if (claim.lower_margin[index].is_null()) continue;
    const Value& lowest = escrow.get_lowest()[index];
    const Value& highest = escrow.get_highest()[index];
    // The comparisons discard a margin that wraps around.
    entry.conditions.limits.push_back(
        {index,
         std::min(lowest, subtract_amounts(lowest, claim.lower_margin[index]), is_value_less),
         std::max(highest, add_amounts(highest, claim.upper_margin[index]), is_value_less)});
  }
  add_entry(id, std::move(entry));
}

// Only a speculative claim has `changed_columns`.
void ClaimSet::add_unknown_claim(TransactionId id, bool has_guard) {
  add_entry(id, {.conditions = {.read_columns = ~ColumnMask{0}, .admits_nothing = has_guard}});
}

void ClaimSet::add_entry(TransactionId id, Entry entry) {
  summary_.merge_conditions(entry.conditions);
  if (const auto own = entries_.find(id); own != entries_.end()) {
    own->second.conditions.merge_conditions(entry.conditions);
  } else {
    entries_.emplace(id, std::move(entry));
  }
}

void ClaimSet::remove_claims(TransactionId id, uint32_t command_id) {
  const auto own = entries_.find(id);
  if (own == entries_.end() || own->second.command_id < command_id) return;
  entries_.erase(own);
  // The row can then get other columns.
  if (entries_.empty()) summary_ = {};
}

std::optional<uint32_t> ClaimSet::find_speculative_command(TransactionId id) const {
  const auto own = entries_.find(id);
  if (own == entries_.end() || !own->second.is_speculative) return std::nullopt;
  return own->second.command_id;
}

bool ClaimSet::has_guard(TransactionId id) const {
  const auto own = entries_.find(id);
  return own != entries_.end() && !own->second.is_speculative;
}

void ClaimSet::save_claim(TransactionId id, proto::MigratedTransaction::Escrow& saved) const {
  const auto own = entries_.find(id);
  if (own == entries_.end()) return;
  const auto& [command_id, is_speculative, conditions] = own->second;
  proto::MigratedTransaction::Claim& claim = *saved.mutable_claim();
  claim.set_command_id(command_id);
  claim.set_is_speculative(is_speculative);
  claim.set_changed_columns(conditions.changed_columns);
  claim.set_read_columns(conditions.read_columns);
  for (const ColumnLimits& column : conditions.limits) {
    proto::MigratedTransaction::Claim::Limits& limits = *claim.add_limits();
    limits.set_column_index(column.column_index);
    encode_row(Row{column.lowest, column.highest}, *limits.mutable_lowest_and_highest());
  }
}

void ClaimSet::restore_claim(TransactionId id, const proto::MigratedTransaction::Claim& saved) {
  Entry entry{
      saved.command_id(), saved.is_speculative(), {saved.changed_columns(), saved.read_columns()}};
  for (const auto& limits : saved.limits()) {
    const Row values = decode_row(limits.lowest_and_highest());
    entry.conditions.limits.push_back({limits.column_index(), values.at(0), values.at(1)});
  }
  add_entry(id, std::move(entry));
}

}  // namespace tessera
