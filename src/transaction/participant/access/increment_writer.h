#pragma once

#include "transaction/participant/access/locker.h"
#include "transaction/participant/access/read_validator.h"
#include "transaction/participant/access/request_context.h"
#include "transaction/participant/access/row_writer.h"
#include "transaction/participant/early_release/provisional_reader.h"

namespace tessera {

// Increments escrow columns (docs/guide/escrow.md).
class IncrementWriter {
 public:
  IncrementWriter(RequestContext& context, Locker& locker, ReadValidator& validator,
                  ProvisionalReader& provisional, RowWriter& writer)
      : context_(context),
        locker_(locker),
        validator_(validator),
        provisional_(provisional),
        writer_(writer) {}

  // An increment has no write history, by which change feeds would order it after DDL.
  [[nodiscard]] bool can_buffer_increments() const {
    return context_.request.locking().definition_count() == 0;
  }

  Task<bool> increment_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                           const Row& missing_values, IncrementCallback decide_increment);

  // For both, the transaction holds the escrow lock of `row`.
  // Creates the EscrowRow, unless it exists or the row does not.
  Task<> load_escrow_row(const RequestTarget& target, RowTable::iterator row);
  // Returns false, and adds nothing, if the row, its backlog or the transaction's total is too
  // large.
  bool buffer_increment(const RequestTarget& target, RowTable::iterator row,
                        const EscrowOutcomes& outcomes, const Increment& increment);

 private:
  // Buffers the increment as a write, which can spill. `row` is locked exclusively, and has changed
  // since the REPEATABLE READ snapshot. Returns false like increment_row.
  bool write_increment(const RequestTarget& target, RowTable::iterator row, std::string_view value,
                       std::string_view snapshot_value, const Row& missing_values,
                       IncrementCallback decide_increment);
  // The transaction holds the escrow lock of `row`.
  IncrementAction try_increment(const RequestTarget& target, RowTable::iterator row,
                                IncrementCallback decide_increment);

  RequestContext& context_;
  Locker& locker_;
  ReadValidator& validator_;
  ProvisionalReader& provisional_;
  RowWriter& writer_;
};

}  // namespace tessera
