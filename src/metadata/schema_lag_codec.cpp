#include "metadata/schema_lag_codec.h"

namespace tessera {

SchemaLag decode_schema_lag(const proto::SchemaLagRecord& record) {
  SchemaLag lag;
  for (const auto& shard : record.shards()) lag.log_indexes[shard.id()] = shard.log_index();
  lag.outdated_shard_ids.insert(record.outdated_shard_ids().begin(),
                                record.outdated_shard_ids().end());
  lag.object_names.insert(record.object_names().begin(), record.object_names().end());
  return lag;
}

proto::SchemaLagRecord encode_schema_lag(const SchemaLag& lag) {
  proto::SchemaLagRecord record;
  for (const auto& [shard_id, log_index] : lag.log_indexes) {
    proto::SchemaLagRecord::Shard& shard = *record.add_shards();
    shard.set_id(shard_id);
    shard.set_log_index(log_index);
  }
  record.mutable_outdated_shard_ids()->Add(lag.outdated_shard_ids.begin(),
                                           lag.outdated_shard_ids.end());
  record.mutable_object_names()->Add(lag.object_names.begin(), lag.object_names.end());
  return record;
}

proto::SchemaLagReport encode_schema_lag_update(const SchemaLagUpdate& update) {
  proto::SchemaLagReport report;
  report.set_node_id(update.node_id);
  *report.mutable_lag() = encode_schema_lag(update.lag);
  for (const auto& [shard_id, epoch] : update.epochs) report.add_epochs(epoch);
  return report;
}

}  // namespace tessera
