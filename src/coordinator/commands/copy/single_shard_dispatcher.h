#pragma once

#include "sql/executor/shard_dispatcher.h"

namespace tessera {

// Limits a scan of all shards to one of them, for the SHARD option of COPY TO.
class SingleShardDispatcher final : public ShardDispatcher {
 public:
  SingleShardDispatcher(ShardDispatcher& inner, ShardId shard_id)
      : inner_(inner), shard_id_(shard_id) {}

  [[nodiscard]] uint32_t get_shard_count() const override { return inner_.get_shard_count(); }
  [[nodiscard]] uint64_t get_lost_id_block() const override { return inner_.get_lost_id_block(); }
  Task<> acquire_snapshot(SnapshotKind kind) override { return inner_.acquire_snapshot(kind); }
  std::unique_ptr<ShardStream> start_request(ShardRequest request) override {
    request.shards = {{.shard_id = shard_id_}};
    return inner_.start_request(std::move(request));
  }
  Task<> yield_if_needed() override { return inner_.yield_if_needed(); }

 private:
  ShardDispatcher& inner_;
  ShardId shard_id_;
};

}  // namespace tessera
