#include "transaction/participant/early_release/receipts.h"

#include <algorithm>

#include "transaction/messages.pb.h"
#include "transaction/participant/early_release/provisional_versions.h"

namespace tessera {
namespace {

ShardTransactionPointer find_voter(ShardSet& shards, ShardId shard_id, TransactionId id) {
  const auto primary = shards.find_primary(shard_id);
  return primary ? primary->get_locks().find_transaction(id) : nullptr;
}

// Returns ReceiptResponse.max_vote_timestamp.
Task<Timestamp> wait_for_appended_votes(ShardSet& shards, const proto::ReceiptRequest& request) {
  EventLoop& loop = shards.get_environment().loop;
  Timestamp max_timestamp = 0;
  for (const ShardId shard_id : request.shard_ids()) {
    const ShardTransactionPointer voter = find_voter(shards, shard_id, request.transaction_id());
    if (!voter) co_return 0;
    if (voter->commit.is_active())
      co_await voter->progress.wait_for_notification(loop, loop.get_time() + kReceiptTimeout);
    if (!voter->commit.has_commit_vote() || voter->commit.has_ended() ||
        !voter->dependencies.are_predecessors_visible()) {
      co_return 0;
    }
    max_timestamp = std::max(max_timestamp, voter->commit.get_timestamp());
  }
  co_return max_timestamp;
}

Task<> send_receipt(RpcNode& rpc_node, ShardSet& shards, proto::ReceiptRequest request,
                    RpcCaller caller) {
  proto::ReceiptResponse receipt;
  receipt.set_max_vote_timestamp(co_await wait_for_appended_votes(shards, request));
  shards.get_environment().report_acknowledgement_delay(receipt, receipt.max_vote_timestamp());
  rpc_node.send_response(caller, receipt);
}

}  // namespace

void register_receipt_handlers(RpcNode& rpc_node, ShardSet& shards) {
  rpc_node.register_handler<proto::ReceiptRequest>(
      [&](proto::ReceiptRequest request, RpcCaller caller) {
        rpc_node.get_loop().spawn_task(send_receipt(rpc_node, shards, std::move(request), caller));
      });
  rpc_node.register_handler<proto::ReleaseRequest>(
      [&](const proto::ReleaseRequest& request, RpcCaller /*caller*/) {
        // The votes of its successors must be above its commit.
        shards.get_environment().clock.observe_timestamp(request.commit_timestamp());
        const TimePoint visibility_time =
            rpc_node.get_loop().get_time() +
            add_delay_margin(Duration(request.acknowledgement_delay_nanoseconds()));
        for (const ShardId shard_id : request.shard_ids()) {
          if (const auto voter = find_voter(shards, shard_id, request.transaction_id()))
            mark_commit_visible(*voter, visibility_time);
        }
      });
}

}  // namespace tessera
