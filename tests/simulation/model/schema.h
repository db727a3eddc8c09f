#pragma once

#include <string>

#include "simulation/model/workload_options.h"

namespace tessera::model {

// An account has the branch id % kBranchCount and the code id + kCodeOffset.
inline constexpr int kBranchCount = 3;
inline constexpr int kCodeOffset = 100;
// The model covers slot 0 of each counter. In runs with large writes, counter 0 has this many more.
inline constexpr int kExtraSlotCount = 2100;
inline constexpr const char* kAllTableNames[] = {"accounts", "counters", "entries", "venues",
                                                 "bookings"};

// Returns a row for each violation of a constraint, and if the extra slots differ.
inline constexpr const char* kConstraintQuery =
    "SELECT 'orphaned booking', id FROM bookings b"
    " WHERE NOT EXISTS (SELECT FROM venues v WHERE v.id = b.venue_id)"
    " UNION ALL SELECT 'duplicate seat', seat FROM bookings GROUP BY seat HAVING count(*) > 1"
    " UNION ALL SELECT 'duplicate booking', id FROM bookings GROUP BY id HAVING count(*) > 1"
    " UNION ALL SELECT 'invalid entry of write', write_id FROM entries"
    " WHERE coalesce(account_id, -1) < 0 AND write_id IS NOT NULL"
    " UNION ALL SELECT 'unequal slots of counter', id FROM counters WHERE slot > 0"
    " GROUP BY id HAVING min(tally) <> max(tally)";

// Returns the statements that create and fill the tables, with random distributions and indexes.
std::string draw_schema(RandomSource& random, const WorkloadOptions& options);
// These two return DDL that changes the result of no generated statement.
std::string draw_concurrent_schema_change(RandomSource& random);
std::string draw_transactional_schema_change(RandomSource& random);

}  // namespace tessera::model
