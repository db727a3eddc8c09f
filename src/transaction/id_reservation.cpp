#include "transaction/id_reservation.h"

#include "common/sql_error.h"

namespace tessera {

void IdReservation::reserve_id(TransactionId id, bool has_transaction_id) {
  id_ = id;
  state_ = State::kDisclosing;
  has_other_id_ = has_transaction_id;
}

TransactionId IdReservation::take_id() {
  if (is_internal_) return 0;
  if (state_ == State::kDisclosing) {
    has_other_id_ = true;
    return 0;
  }
  if (state_ == State::kUsable) {
    state_ = State::kTaken;
    return id_;
  }
  if (state_ == State::kRefusingRepetition || state_ == State::kRefused) {
    state_ = State::kRefused;
    throw SqlError(SqlState::kSerializationFailure,
                   "could not repeat the transaction: an outdated prepared statement has used up "
                   "its reserved id {}",
                   id_)
        .with_hint("The transaction did not commit. Call tessera_next_xact_id, and run it again.");
  }
  state_ = State::kNone;
  return 0;
}

void IdReservation::record_stale_statement(std::string_view statement_text) {
  if (state_ == State::kTaken) {
    state_ = State::kRefusingRepetition;
  } else if (state_ == State::kUsable) {
    state_ = State::kAwaitingParse;
    stale_statement_text_ = statement_text;
  }
}

void IdReservation::record_parse(std::string_view statement_text) {
  if (state_ == State::kAwaitingParse &&
      (stale_statement_text_.empty() || statement_text == stale_statement_text_)) {
    state_ = State::kUsable;
  }
}

void IdReservation::end_transaction() {
  end_client_statement();
  if (state_ == State::kTaken || state_ == State::kRefused) state_ = State::kNone;
  has_other_id_ = false;
  is_internal_ = false;
}

}  // namespace tessera
