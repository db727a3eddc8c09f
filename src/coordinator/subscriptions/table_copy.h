#pragma once

#include "coordinator/subscriptions/apply_attempt.h"

namespace tessera {

// Copies the tables that need it from one snapshot of the publisher, several at a time. Each
// commits by itself, with the snapshot's LSN.
Task<> copy_subscribed_tables(ApplyAttempt& attempt, ApplySession& session);

}  // namespace tessera
