#pragma once

#include "catalog/relation_descriptor.h"
#include "changes/row_block.h"
#include "cli/backup/shard_mapping.h"
#include "cli/parallel_jobs.h"
#include "cli/sql_connection.h"

// Creates the relations of tables and indexes and loads them, in the connection's transaction.
namespace tessera::backup {

inline constexpr size_t kRestoreRequestSize = size_t{2} << 20;

// Creates `table` on those of its shards from `first_id` up to `end_id`, without its indexes.
void create_relation(SqlConnection& connection, const RelationDescriptor& table, ShardId first_id,
                     ShardId end_id);
// `position` is in RelationDescriptor::indexes, or absent for a global primary key.
void load_index(SqlConnection& connection, const RelationDescriptor& table,
                std::optional<uint32_t> position);
// False for the SQLSTATE classes that report the state of the cluster.
bool is_caused_by_rows(const QueryError& error);
// For a FailureLog.
std::string describe_invalid_index(const RelationDescriptor& table, uint32_t position);

// Sends the rows that belong to a range of the target's shards.
class RangeLoader {
 public:
  // `progress` can be null. With `renumbers_rows`, the rows of tables without a primary key get new
  // keys.
  RangeLoader(SqlConnection& connection, ShardMapping mapping, ShardId first_id, ShardId end_id,
              ProgressMeter* progress, bool renumbers_rows)
      : connection_(connection),
        mapping_(mapping),
        first_id_(first_id),
        blocks_(end_id - first_id),
        progress_(progress),
        renumbers_rows_(renumbers_rows) {}

  // `table` is the target's descriptor, and `row` is as the source has stored it.
  void add_row(const RelationDescriptor& table, BlockRow row);
  void send_rows();
  [[nodiscard]] uint64_t get_row_count() const { return row_count_; }

 private:
  ShardId route_row(const RelationDescriptor& table, const BlockRow& row);

  SqlConnection& connection_;
  const ShardMapping mapping_;
  const ShardId first_id_;
  std::vector<RowBlockWriter> blocks_;
  ProgressMeter* const progress_;
  const bool renumbers_rows_;
  size_t buffered_size_ = 0;
  uint64_t row_count_ = 0;
  std::string generated_key_;
  Row values_;
};

}  // namespace tessera::backup
