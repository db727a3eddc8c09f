#include "simulation/cluster/message_replayer.h"

#include "replication/replication.pb.h"
#include "transaction/messages.pb.h"

namespace tessera {

MessageReplayer::MessageReplayer(SimulatedCluster& cluster, MessageTap& tap)
    : simulator_(cluster.simulator),
      process_(simulator_.add_process("replayer")),
      rpc_server_(
          process_.own_object(create_rpc_server(process_, "", NodeOptions().cluster_name))) {
  tap.add_listener([this](const TappedFrame& frame) {
    if (&frame.source == &process_ || !simulator_.generate_boolean(probability_)) return;
    schedule_replay<proto::PrepareRequest>(frame);
    schedule_replay<proto::CommitRequest>(frame);
    schedule_replay<proto::FinishRequest>(frame);
    schedule_replay<proto::ResolveRequest>(frame);
    schedule_replay<proto::CommitVoteRequest>(frame);
    schedule_replay<proto::PrepareWatermarkRequest>(frame);
    schedule_replay<proto::DeadlockProbe>(frame);
    schedule_replay<proto::ReplicationRequest>(frame);
  });
}

template <typename Request>
void MessageReplayer::schedule_replay(const TappedFrame& frame) {
  std::optional<Request> request = frame.parse_request<Request>();
  if (!request) return;
  // After kRpcReceiveTimeout, the original has arrived or never will.
  const Duration delay = kRpcReceiveTimeout + simulator_.generate_duration(500ms, 4s);
  EventLoop& loop = process_.get_loop(0);
  loop.start_timer(
      loop.get_time() + delay, [this, &target = frame.target, request = std::move(*request)] {
        for (uint32_t index = 0; index < target.get_loop_count(); ++index) {
          rpc_server_.get_node(0).get_peer(target.get_name() + ":1", index).send_message(request);
        }
      });
}

}  // namespace tessera
