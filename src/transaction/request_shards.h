#pragma once

#include <string>
#include <string_view>
#include <utility>

#include "common/ids.h"
#include "transaction/messages.pb.h"

// Accesses the parallel fields that describe the shards of an ExecuteRequest.
namespace tessera {

// As a version in an ExecuteRequest, it matches every version of a relation that exists.
inline constexpr uint64_t kAnyRelationVersion = UINT64_MAX;

inline void add_request_shard(proto::ExecuteRequest& request, ShardId shard_id, Epoch epoch,
                              uint32_t prior_request_count, std::string&& input) {
  const int index = request.shard_ids_size();
  request.add_shard_ids(shard_id);
  request.add_epochs(epoch);
  if (prior_request_count != 0) {
    request.mutable_prior_request_counts()->Resize(index, 0);
    request.add_prior_request_counts(prior_request_count);
  }
  if (!input.empty()) {
    while (request.inputs_size() < index) request.add_inputs();
    request.add_inputs(std::move(input));
  }
}

inline uint32_t get_prior_request_count(const proto::ExecuteRequest& request, size_t index) {
  const auto& counts = request.prior_request_counts();
  return std::cmp_less(index, counts.size()) ? counts[static_cast<int>(index)] : 0;
}

inline std::string_view get_shard_input(const proto::ExecuteRequest& request, size_t index) {
  if (std::cmp_greater_equal(index, request.inputs_size())) return {};
  return request.inputs(static_cast<int>(index));
}

}  // namespace tessera
