#pragma once

#include "simulation/model/statement_generator.h"

namespace tessera::model {

struct TransactionScript {
  enum class Ending : uint8_t {
    // There is no BEGIN: all statements are in one query string, or precede one Sync.
    kImplicitCommit,
    kCommit,
    kRollback,
    kDisconnect,
  };

  int transaction_index = 0;
  // Prepares the session in a transaction of its own.
  std::string setup_query;
  // Empty, or a call of tessera_next_xact_id.
  std::string reservation_query;
  // Each SAVEPOINT has a matching RELEASE, and the deltas between the two add up to 0.
  std::vector<Statement> statements;
  Ending ending = Ending::kImplicitCommit;
  // The errors that the settings of `setup_query` can cause.
  std::set<SqlState> possible_errors;
};

// These add a transaction and its writes to `history`, and return its script.
TransactionScript draw_transaction(RandomSource& random, const WorkloadOptions& options,
                                   History& history);
TransactionScript draw_schema_change(RandomSource& random, const WorkloadOptions& options,
                                     History& history);

}  // namespace tessera::model
