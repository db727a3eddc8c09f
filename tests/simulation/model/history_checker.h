#pragma once

#include "simulation/model/history.h"

namespace tessera::model {

// Compares `history` with the rows that are stored at its end. Returns the first violations of
// atomicity, durability, isolation and transaction statuses, each with its transactions' traces.
std::vector<std::string> check_history(const History& history, const RowStates& final_rows);

// Returns the trace of a transaction under a heading.
std::string describe_transaction(const History& history, size_t index);

}  // namespace tessera::model
