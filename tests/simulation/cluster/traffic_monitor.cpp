#include "simulation/cluster/traffic_monitor.h"

#include "metadata/heartbeat.pb.h"
#include "transaction/log_entries.pb.h"
#include "transaction/messages.pb.h"
#include "transaction/participant/bulk/entry_compression.h"

namespace tessera {

TrafficMonitor::TrafficMonitor(MessageTap& tap) {
  tap.add_listener([this](const TappedFrame& frame) { inspect_frame(frame); });
}

void TrafficMonitor::inspect_frame(const TappedFrame& frame) {
  // A replayed frame says nothing about the nodes.
  if (frame.source.get_name() == "replayer") return;
  if (const auto request = frame.parse_request<proto::ReplicationRequest>()) {
    for (const auto appends = parse_appends(request->appends());
         const ShardAppend& append : appends.value()) {
      LogIndex index = append.previous_index;
      for (const LogEntryView& entry : append.entries) {
        if (inspected_entries_.emplace(append.shard_id, entry.epoch, ++index).second) {
          inspect_entry(append.shard_id, entry);
        }
      }
    }
  } else if (const auto copy = frame.parse_request<proto::ShardCopyRequest>()) {
    if (copy->part_index() == 0) ++path_counts_["shard copy"];
  } else if (const auto heartbeat = frame.parse_request<proto::NodeHeartbeatRequest>()) {
    oldest_snapshots_[frame.source.get_name()] = heartbeat->oldest_snapshot();
  } else if (frame.is_request<proto::ResolveRequest>() &&
             frame.source.get_name().starts_with("worker")) {
    ++path_counts_["participant asks home shard"];
  } else if (frame.is_request<proto::CommitVoteRequest>()) {
    ++path_counts_["home shard asks for a vote"];
  }
}

void TrafficMonitor::inspect_entry(ShardId shard_id, const LogEntryView& log_entry) {
  proto::ShardEntry entry;
  if (!entry.ParseFromString(std::string(log_entry.content))) return;
  if (entry.kind() == proto::ShardEntry::COMPRESSED) entry.ParseFromString(decompress_entry(entry));
  const std::pair key(shard_id, entry.transaction_id());
  if (entry.kind() == proto::ShardEntry::COMMIT_PREPARED) committed_ids_.push_back(key);
  switch (entry.kind()) {
    case proto::ShardEntry::COMMIT_BARRIER:
      ++path_counts_["fence"];
      break;
    case proto::ShardEntry::EXPIRE:
      ++path_counts_["expired decisions"];
      break;
    case proto::ShardEntry::SPILL:
      ++path_counts_["spill"];
      if (!entry.spill().pending_rows().empty()) ++path_counts_["pending version"];
      break;
    case proto::ShardEntry::MERGE_SPILL:
      ++path_counts_["merged spill"];
      if (!entry.spill().purged_versions().empty()) ++path_counts_["purged version"];
      break;
    case proto::ShardEntry::PREPARE:
      if (!entry.vote().predecessor_ids().empty()) ++path_counts_["conditional vote"];
      if (!prepare_epochs_.emplace(key, log_entry.epoch).second) ++path_counts_["chunked commit"];
      break;
    case proto::ShardEntry::COMMIT_PREPARED:
    case proto::ShardEntry::ABORT_PREPARED:
      if (const auto prepare = prepare_epochs_.extract(key);
          prepare && prepare.mapped() != log_entry.epoch) {
        ++path_counts_[entry.timestamp() != 0 ? "restored and committed" : "restored and aborted"];
      }
      break;
    default:
      break;
  }
}

}  // namespace tessera
