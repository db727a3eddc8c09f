#pragma once

#include "coordinator/logical/lsn.h"
#include "coordinator/subscriptions/apply_attempt.h"

namespace tessera {

// Applies the stream of the subscription's slot until it throws. `ordered_lsn` outlives the
// attempt: it identifies the last transaction that has failed, which is repeated in its original
// order.
Task<> apply_slot_stream(ApplyAttempt& attempt, ApplySession& session, Lsn& ordered_lsn);

// Whether `error` results from a failure or from concurrency, instead of from the data.
bool is_transient_apply_error(const SqlError& error);

}  // namespace tessera
