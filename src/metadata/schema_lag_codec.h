#pragma once

#include "metadata/cluster_client.h"
#include "metadata/heartbeat.pb.h"

namespace tessera {

SchemaLag decode_schema_lag(const proto::SchemaLagRecord& record);
proto::SchemaLagRecord encode_schema_lag(const SchemaLag& lag);
proto::SchemaLagReport encode_schema_lag_update(const SchemaLagUpdate& update);

}  // namespace tessera
