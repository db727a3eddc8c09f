#pragma once

// The unit of cost is the time that a scan takes for one stored row. See journal/statistics.md.
namespace tessera {

// A round of requests.
inline constexpr double kRequestCost = 1000;
inline constexpr double kShardCost = 4;
// Finding the start of a key range.
inline constexpr double kSeekCost = 4;
// Passing an index entry without reading its row.
inline constexpr double kSkippedEntryCost = 0.3;
inline constexpr double kIndexedRowCost = 4;
inline constexpr double kSortedRowCost = 0.1;
// Sending a row to the coordinator, where it is processed without parallelism.
inline constexpr double kGatheredRowCost = 6;
// Each worker event loop receives and hashes the row.
inline constexpr double kBroadcastRowCost = 20;
inline constexpr double kJoinedRowCost = 1;
// With fewer left rows, a join's lookups take few requests, and an estimate can easily be wrong.
inline constexpr double kMinHashedRowCount = 16384;
// For each row that a subquery or a system view reads, by whatever method.
inline constexpr double kComputedRowCost = 8;
// One run of a LATERAL subquery. Most are batched or concurrent.
inline constexpr double kLateralRunCost = 50;

}  // namespace tessera
