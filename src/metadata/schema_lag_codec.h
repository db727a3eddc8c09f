#pragma once

#include "metadata/cluster_client.h"
#include "metadata/heartbeat.pb.h"

namespace tessera {

// In SchemaLag::log_indexes: the metadata store has lost writes, which can include the actual log
// index. Only the controller uses such entries, so a ClusterMap omits them.
constexpr LogIndex kUnknownSchemaLagIndex = 0;

SchemaLag decode_schema_lag(const proto::SchemaLagRecord& record);
proto::SchemaLagRecord encode_schema_lag(const SchemaLag& lag);
proto::SchemaLagReport encode_schema_lag_update(const SchemaLagUpdate& update);

}  // namespace tessera
