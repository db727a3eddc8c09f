#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <array>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "common/cluster_version.h"
#include "rpc/busy_peer_tracker.h"
#include "rpc/rpc_node.h"
#include "rpc/shared_link_pool.h"
#include "rpc/stream_rpc_node.h"
#include "rpc/transport.pb.h"
#include "runtime/process_runtime.h"

namespace tessera {
namespace {

// A refused node retries many times per second.
constexpr Duration kRefusalLogInterval = 5s;

// Accepts connections on the monitor loop, verifies their handshakes and passes each to the loop
// that it names.
class StreamRpcServer : public RpcServer {
 public:
  StreamRpcServer(Runtime& runtime, const std::string& listen_address, std::string cluster_name)
      : loop_(runtime.get_monitor_loop()),
        cluster_name_(std::move(cluster_name)),
        link_pool_(runtime, loop_, std::bind_front(&StreamRpcServer::start_handshake, this)) {
    for (size_t index = 0; index < runtime.get_loop_count(); ++index) {
      nodes_.push_back(
          std::make_unique<StreamRpcNode>(runtime.get_loop(index), cluster_name_, &link_pool_));
    }
    nodes_.push_back(std::make_unique<StreamRpcNode>(loop_, cluster_name_, nullptr));
    if (auto* process = dynamic_cast<ProcessRuntime*>(&runtime)) {
      busy_peers_.emplace(*process, *nodes_.back());
      for (size_t index = 0; index < runtime.get_loop_count(); ++index)
        nodes_[index]->set_busy_peer_tracker(*busy_peers_);
    }
    if (listen_address.empty()) return;
    listener_ = loop_.get_network().create_listener(
        listen_address, std::bind_front(&StreamRpcServer::start_handshake, this));
  }

  RpcNode& get_node(size_t loop_index) override { return *nodes_.at(loop_index); }
  RpcNode& get_monitor_node() override { return *nodes_.back(); }

  void set_cluster_id(uint64_t cluster_id) override {
    for (const auto& node : nodes_) node->set_cluster_id(cluster_id);
  }

 private:
  struct Handshake : StreamObserver {
    explicit Handshake(StreamRpcServer& server) : server(server) {}
    void handle_readable() override { server.read_handshake(*this); }
    void handle_writable() override {}

    StreamRpcServer& server;
    std::unique_ptr<Stream> stream;
    std::string input;
    TimerId timer_id = 0;
    std::list<Handshake>::iterator iterator;
  };

  void start_handshake(std::unique_ptr<Stream> stream) {
    Handshake& handshake = handshakes_.emplace_front(*this);
    handshake.iterator = handshakes_.begin();
    handshake.stream = std::move(stream);
    handshake.stream->attach_to_loop(loop_, handshake);
    handshake.timer_id = loop_.start_timer(loop_.get_time() + kRpcReceiveTimeout,
                                           [this, &handshake] { end_handshake(handshake); });
  }

  void read_handshake(Handshake& handshake) {
    std::array<char, 512> buffer;
    while (true) {
      const IoResult result = handshake.stream->read_bytes(buffer);
      if (result.is_closed) break;
      if (result.byte_count == 0) return;
      std::string_view input = handshake.input.append(buffer.data(), result.byte_count);
      Frame frame;
      const FrameParseStatus status = parse_frame(input, kMaxHandshakePayloadSize, frame);
      if (status == FrameParseStatus::kIncomplete) continue;
      if (status == FrameParseStatus::kComplete && frame.header.type == FrameType::kBatchStart) {
        handshake.stream->detach_from_loop();
        link_pool_.adopt_link(std::move(handshake.stream), std::move(handshake.input));
        break;
      }
      proto::RpcHandshake message;
      if (status == FrameParseStatus::kComplete && frame.header.type == FrameType::kHandshake &&
          input.empty() &&
          message.ParseFromArray(frame.payload.data(), static_cast<int>(frame.payload.size()))) {
        respond_to_handshake(std::move(handshake.stream), message);
      }
      break;
    }
    end_handshake(handshake);
  }

  void respond_to_handshake(std::unique_ptr<Stream> stream, const proto::RpcHandshake& message) {
    if (const std::optional<std::string> reason = find_refusal_reason(message)) {
      if (loop_.get_time() >= next_log_time_) {
        next_log_time_ = loop_.get_time() + kRefusalLogInterval;
        spdlog::warn("refusing an RPC connection: {}", *reason);
      }
      ByteQueue output;
      append_error_frame(output, 0, SqlError(SqlState::kConnectionFailure, "{}", *reason));
      stream->write_bytes(output.get_bytes());
      return;
    }
    stream->detach_from_loop();
    const uint32_t index = message.loop_index() == kHeartbeatLoopIndex ? 0 : message.loop_index();
    StreamRpcNode& node = index == kMonitorLoopIndex ? *nodes_.back() : *nodes_[index];
    node.get_loop().post_callback([&node, stream = std::move(stream), message]() mutable {
      node.adopt_stream(std::move(stream), message);
    });
  }

  [[nodiscard]] std::optional<std::string> find_refusal_reason(
      const proto::RpcHandshake& message) const {
    if (message.protocol_version() != kRpcProtocolVersion) {
      return fmt::format("the connecting binary is too {}: protocol_version is {}; expected {}",
                         message.protocol_version() < kRpcProtocolVersion ? "old" : "new",
                         message.protocol_version(), kRpcProtocolVersion);
    }
    if (const VersionRange range = read_version_range(message);
        !range.overlaps_range(supported_versions_)) {
      return fmt::format(
          "the connecting binary is too {}: it supports the cluster versions {}, and this node {}",
          range.max < supported_versions_.min ? "old" : "new", format_version_range(range),
          format_version_range(supported_versions_));
    }
    if (message.cluster_name() != cluster_name_) {
      return fmt::format("cluster_name is \"{}\"; expected \"{}\"",
                         absl::CHexEscape(message.cluster_name().substr(0, 256)), cluster_name_);
    }
    const size_t loop_count = nodes_.size() - 1;
    if (message.loop_index() >= loop_count && !is_failure_detection_loop(message.loop_index())) {
      return fmt::format("loop_index is {}; expected less than {}", message.loop_index(),
                         loop_count);
    }
    return std::nullopt;
  }

  void end_handshake(Handshake& handshake) {
    loop_.cancel_timer(handshake.timer_id);
    handshakes_.erase(handshake.iterator);
  }

  EventLoop& loop_;
  const std::string cluster_name_;
  const VersionRange supported_versions_ = get_supported_versions();
  // The last one is that of the monitor loop.
  std::vector<std::unique_ptr<StreamRpcNode>> nodes_;
  std::optional<BusyPeerTracker> busy_peers_;
  std::list<Handshake> handshakes_;
  std::unique_ptr<Listener> listener_;
  TimePoint next_log_time_;
  // Destroyed first, so that closing the channels above posts no callbacks.
  SharedLinkPool link_pool_;
};

}  // namespace

std::unique_ptr<RpcServer> create_rpc_server(Runtime& runtime, const std::string& listen_address,
                                             const std::string& cluster_name) {
  return std::make_unique<StreamRpcServer>(runtime, listen_address, cluster_name);
}

}  // namespace tessera
