#include "transaction/participant/early_release/receipts.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "transaction/parallel_commit.h"
#include "transaction/participant/early_release/provisional_versions.h"
#include "transaction/peer_groups.h"

namespace tessera {
namespace {

// The home shard, which `participant_shard_ids` omits, has the last bit.
uint32_t get_voter_bit(const proto::PrepareRequest& request, ShardId shard_id) {
  const auto& shard_ids = request.participant_shard_ids();
  return uint32_t{1} << (std::ranges::find(shard_ids, shard_id) - shard_ids.begin());
}

}  // namespace

ReceiptExchange::ReceiptExchange(RpcNode& rpc_node, ClusterView& cluster_view, ShardSet& shards)
    : loop_(rpc_node.get_loop()), cluster_view_(cluster_view), shards_(shards) {
  rpc_node.register_handler<proto::Receipt>(
      [this](const proto::Receipt& receipt, RpcCaller /*caller*/) { handle_receipt(receipt); });
}

ShardTransactionPointer ReceiptExchange::find_voter(ShardId shard_id, TransactionId id) {
  const auto primary = shards_.find_primary(shard_id);
  return primary ? primary->get_locks().find_transaction(id) : nullptr;
}

// Returns Receipt.max_vote_timestamp, or 0 if there is no receipt.
Task<Timestamp> ReceiptExchange::wait_for_appended_votes(const proto::PrepareRequest& request) {
  Timestamp max_timestamp = 0;
  for (const ShardId shard_id : request.shard_ids()) {
    const ShardTransactionPointer voter = find_voter(shard_id, request.transaction_id());
    if (!voter) co_return 0;
    if (voter->commit.is_active())
      co_await voter->progress.wait_for_notification(loop_, loop_.get_time() + kReceiptTimeout);
    if (!voter->commit.has_commit_vote() || voter->commit.has_ended() ||
        !voter->dependencies.are_predecessors_visible()) {
      co_return 0;
    }
    max_timestamp = std::max(max_timestamp, voter->commit.get_timestamp());
  }
  co_return max_timestamp;
}

Task<> ReceiptExchange::send_receipt(proto::PrepareRequest request) {
  proto::Receipt receipt;
  receipt.set_max_vote_timestamp(co_await wait_for_appended_votes(request));
  if (receipt.max_vote_timestamp() == 0) co_return;
  receipt.set_transaction_id(request.transaction_id());
  receipt.set_voter_count(request.participant_shard_ids_size() + 1);
  for (const ShardId shard_id : request.shard_ids())
    receipt.set_voter_mask(receipt.voter_mask() | get_voter_bit(request, shard_id));
  PeerGroups<proto::Receipt> remote_receipts;
  proto::Receipt local_receipt = receipt;
  for (const ShardId shard_id : request.receipt_shard_ids()) {
    proto::Receipt& copy =
        shards_.find_primary(shard_id)
            ? local_receipt
            : remote_receipts.open_group(cluster_view_.get_primary_peer(shard_id));
    copy.add_shard_ids(shard_id);
  }
  for (auto& [peer, remote_receipt] : remote_receipts.get_groups()) {
    remote_receipt.MergeFrom(receipt);
    if (request.holds_hot_lock()) loop_.expedite_next_message();
    peer->send_message(remote_receipt);
  }
  handle_receipt(local_receipt);
}

void ReceiptExchange::handle_receipt(const proto::Receipt& receipt) {
  for (const ShardId shard_id : receipt.shard_ids()) {
    const ShardTransactionPointer voter = find_voter(shard_id, receipt.transaction_id());
    if (!voter) continue;
    ReceivedReceipts& received = voter->dependencies.receipts;
    received.voter_mask |= receipt.voter_mask();
    received.max_timestamp = std::max(received.max_timestamp, receipt.max_vote_timestamp());
    if (std::cmp_less(std::popcount(received.voter_mask), receipt.voter_count())) continue;
    // The votes of its successors must be above its commit.
    const Timestamp commit_timestamp = compute_commit_timestamp(received.max_timestamp);
    shards_.get_environment().clock.observe_timestamp(commit_timestamp);
    mark_commit_visible(*voter, commit_timestamp);
  }
}

void request_receipts_of_holder(RpcNode& rpc_node, ShardId shard_id, const RowEntry& row) {
  const ShardTransaction* holder = row.lock.find_holder(get_mode_bit(kNoKeyUpdateLock));
  if (holder == nullptr || !holder->commit.is_active()) return;
  proto::ReceiptRequest request;
  request.set_transaction_id(holder->id);
  request.set_shard_id(shard_id);
  rpc_node.send_to_connection(holder->connection_id, request);
}

}  // namespace tessera
