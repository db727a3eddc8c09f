#pragma once

#include "transaction/participant/access/request_context.h"

namespace tessera {

// Records and validates the reads of a SERIALIZABLE transaction (docs/reference/serializable.md).
//
// Invariant: between its validation on a shard and its end there, no other validated transaction
// has a write in its read ranges. A later writer therefore commits at a higher timestamp.
class ReadValidator {
 public:
  explicit ReadValidator(RequestContext& context) : context_(context) {}

  // Under SERIALIZABLE: the result depends on `range`, which no lock protects.
  void record_read(const RequestTarget& target, RelationId relation_id, const KeyRange& range);
  // A search of the key directory reads its ranges on all shards, up to `stop_key`.
  void record_search(const ShardSearch& search, const std::optional<std::string>& stop_key);
  // The same for the keys of a write that has failed or is undone. They also validate in an index
  // that is being dropped.
  void record_write_dependency(const RequestTarget& target, RelationId relation_id,
                               const KeyRange& range);
  // The same for a key that a write has probed or changed. It omits the entries of an index that is
  // being dropped, which never validate: the write also reads or locks each entry's table row.
  void record_write_probe(const RequestTarget& target, RelationId relation_id,
                          std::string_view key);
  // Takes back the read of a row: its escrow lock protects the columns that an increment uses.
  void record_increment(const RequestTarget& target, RelationId relation_id, std::string_view key);
  // Moves the ranges that have been read since the last call to `response`.
  void report_reads(proto::ExecuteResponse& response);
  // These two implement the operations of the same names.
  Task<> validate_reads();
  Task<> check_reads();

 private:
  Task<> compare_reads(const RequestTarget& target, std::span<const RelationRanges> reads);
  Task<> protect_reads(const RequestTarget& target, std::vector<RelationRanges> reads);
  Task<bool> is_range_unchanged(const RequestTarget& target, RelationId relation_id, KeyRange range,
                                bool allows_dropping_index);

  RequestContext& context_;
  std::vector<proto::ReadRange> read_ranges_;
};

}  // namespace tessera
