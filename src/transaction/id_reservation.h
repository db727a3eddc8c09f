#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/ids.h"

namespace tessera {

// The id that tessera_next_xact_id has disclosed to a session's client. The first transaction that
// needs an id in a later statement takes it. The write that the client has in mind therefore
// commits under that id or not at all, and no other write does.
class IdReservation {
 public:
  // Returns the id that a further call of tessera_next_xact_id must repeat, or 0.
  [[nodiscard]] TransactionId get_pending_id() const {
    return state_ == State::kDisclosing || state_ == State::kUsable ? id_ : 0;
  }
  // Whether the client takes the id's status for the outcome of the current statement.
  [[nodiscard]] bool is_active() const {
    return get_pending_id() != 0 || state_ == State::kTaken || state_ == State::kRefused;
  }
  void reserve_id(TransactionId id, bool has_transaction_id);
  // Returns the id for the current transaction, or 0 if it needs a new one. Throws 40001 if
  // it can be a driver's repetition of a transaction that has used up the id.
  TransactionId take_id();
  // No transaction will have the id. Call it when the session can pass to another client.
  void cancel_reservation() { state_ = State::kNone; }
  // False if the client would expect a write of the current transaction to have the reserved id,
  // although that transaction has another one.
  [[nodiscard]] bool allows_write() const { return state_ != State::kUsable || !has_other_id_; }

  void end_client_statement() {
    if (state_ == State::kDisclosing) state_ = State::kUsable;
  }
  // Keeps the current transaction, which the client has not asked for, from taking the id.
  void mark_internal() { is_internal_ = true; }
  // Precedes fail_transaction if a driver can respond to the error by preparing `statement_text`
  // again and repeating the transaction, without telling the application. An empty text stands for
  // an unknown one.
  void record_stale_statement(std::string_view statement_text);
  void record_parse(std::string_view statement_text);
  // Call it before aborting a transaction because of an error. That uses up the id.
  void fail_transaction() {
    if (get_pending_id() != 0) cancel_reservation();
  }
  void end_transaction();

 private:
  enum class State : uint8_t {
    kNone,
    // The statement that has reserved the id is still running.
    kDisclosing,
    kUsable,
    // The current transaction has the id.
    kTaken,
    // A Parse of `stale_statement_text_` makes the id usable again.
    kAwaitingParse,
    // Shards have seen the id. A delayed abort could hit a second transaction with it.
    kRefusingRepetition,
    // The current transaction is that repetition.
    kRefused,
  };

  TransactionId id_ = 0;
  State state_ = State::kNone;
  // These two describe the current transaction.
  bool has_other_id_ = false;
  bool is_internal_ = false;
  std::string stale_statement_text_;
};

}  // namespace tessera
