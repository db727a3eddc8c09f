#include "transaction/participant/locks/escrow_row.h"

#include "types/comparison.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

// Moves `extreme` to `total` in each column where `total` is further from 0 in the direction of
// `sign`, and moves `bound` by the same amount.
void extend_bound(Row& bound, Increment& extreme, const Increment& total, int sign) {
  for (size_t index = 0; index < total.size(); ++index) {
    const Value& amount = total[index];
    if (amount.is_null() || is_assignment(amount)) continue;
    const Value previous = index < extreme.size() && !extreme[index].is_null()
                               ? extreme[index]
                               : subtract_amounts(amount, amount);
    if (sign * compare_values(amount, previous) <= 0) continue;
    bound[index] = add_amounts(subtract_amounts(bound[index], previous), amount);
    if (extreme.size() <= index) extreme.resize(total.size());
    extreme[index] = amount;
  }
}

}  // namespace

Row EscrowRow::compute_outcomes(TransactionId id, Row& lowest, Row& highest) const {
  Row current = committed_;
  lowest = lowest_;
  highest = highest_;
  if (const auto own = reservations_.find(id); own != reservations_.end()) {
    subtract_increment(lowest, own->second.lowest_total);
    subtract_increment(highest, own->second.highest_total);
    for (Row* row : {&current, &lowest, &highest}) {
      add_increment(*row, own->second.steps.back().total);
    }
  }
  return current;
}

std::optional<RowBounds> EscrowRow::compute_bounds(TransactionId id,
                                                   const Increment& increment) const {
  Increment total;
  Increment lowest_total;
  Increment highest_total;
  if (const auto own = reservations_.find(id); own != reservations_.end()) {
    total = own->second.steps.back().total;
    lowest_total = own->second.lowest_total;
    highest_total = own->second.highest_total;
  }
  if (!accumulate_increment(total, increment)) return std::nullopt;
  RowBounds bounds{lowest_, highest_};
  extend_bound(bounds.lowest, lowest_total, total, -1);
  extend_bound(bounds.highest, highest_total, total, 1);
  return bounds;
}

bool EscrowRow::add_pending_increment(TransactionId id, uint32_t command_id,
                                      const Increment& increment) {
  Reservation& reservation = reservations_[id];
  Increment total = reservation.steps.empty() ? Increment() : reservation.steps.back().total;
  if (!accumulate_increment(total, increment)) return false;
  add_step(reservation, command_id, std::move(total));
  return true;
}

void EscrowRow::add_step(Reservation& reservation, uint32_t command_id, Increment total) {
  extend_bound(lowest_, reservation.lowest_total, total, -1);
  extend_bound(highest_, reservation.highest_total, total, 1);
  reservation.steps.push_back({command_id, std::move(total)});
}

const Increment* EscrowRow::find_total_before(TransactionId id, uint32_t command_id) const {
  const auto own = reservations_.find(id);
  if (own == reservations_.end()) return nullptr;
  for (auto step = own->second.steps.rbegin(); step != own->second.steps.rend(); ++step) {
    if (step->command_id < command_id) return &step->total;
  }
  return nullptr;
}

bool EscrowRow::is_incremented_since(TransactionId id, uint32_t command_id) const {
  const auto own = reservations_.find(id);
  return own != reservations_.end() && own->second.steps.back().command_id >= command_id;
}

void EscrowRow::encode_increment(TransactionId id, proto::RowWrite& write) const {
  const auto own = reservations_.find(id);
  if (own == reservations_.end()) return;
  write.set_is_lock_only(false);
  encode_row(logged_, *write.mutable_value());
  encode_row(own->second.steps.back().total, *write.mutable_increment());
}

void EscrowRow::save_increments(TransactionId id, proto::MigratedTransaction::Escrow& saved) const {
  encode_row(committed_, *saved.mutable_committed_row());
  encode_row(missing_values_, *saved.mutable_missing_values());
  for (const Reservation::Step& step : reservations_.at(id).steps) {
    auto& saved_step = *saved.add_steps();
    saved_step.set_command_id(step.command_id);
    encode_row(step.total, *saved_step.mutable_total());
  }
}

void EscrowRow::restore_increments(TransactionId id,
                                   const proto::MigratedTransaction::Escrow& saved) {
  missing_values_ = decode_row(saved.missing_values());
  for (const auto& step : saved.steps())
    add_step(reservations_[id], step.command_id(), decode_row(step.total()));
}

void EscrowRow::record_commit(TransactionId id, Timestamp commit_timestamp) {
  const auto own = reservations_.find(id);
  if (own == reservations_.end()) return;
  own->second.is_committed = true;
  Increment& total = own->second.steps.back().total;
  set_assignment_order(total, commit_timestamp, id);
  logged_sum_.add_to_row(logged_, total);
}

void EscrowRow::release_increments(TransactionId id) {
  const auto own = reservations_.find(id);
  if (own == reservations_.end()) return;
  const Reservation& reservation = own->second;
  subtract_increment(lowest_, reservation.lowest_total);
  subtract_increment(highest_, reservation.highest_total);
  if (reservation.is_committed) {
    for (Row* row : {&committed_, &lowest_, &highest_}) {
      committed_sum_.add_to_row(*row, reservation.steps.back().total);
    }
  }
  reservations_.erase(own);
}

void EscrowRow::undo_increments(TransactionId id, uint32_t command_id) {
  if (!is_incremented_since(id, command_id)) return;
  Reservation& reservation = reservations_.at(id);
  auto& steps = reservation.steps;
  while (!steps.empty() && steps.back().command_id >= command_id) steps.pop_back();
  if (steps.empty()) return release_increments(id);
  // The bounds cover every remaining total, because another rollback can return to any of them.
  subtract_increment(lowest_, std::exchange(reservation.lowest_total, {}));
  subtract_increment(highest_, std::exchange(reservation.highest_total, {}));
  for (const Reservation::Step& step : steps) {
    extend_bound(lowest_, reservation.lowest_total, step.total, -1);
    extend_bound(highest_, reservation.highest_total, step.total, 1);
  }
}

std::string EscrowRow::add_to_version(std::string_view encoded_row,
                                      const Increment& increment) const {
  Row row(committed_.size());
  decode_all_columns(encoded_row, row, missing_values_);
  add_increment(row, increment);
  std::string result;
  encode_row(row, result);
  return result;
}

}  // namespace tessera
