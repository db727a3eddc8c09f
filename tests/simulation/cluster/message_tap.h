#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "rpc/frame.h"
#include "simulation/runtime/simulator.h"

namespace tessera {

// An RPC frame at the moment when its source writes its last byte.
struct TappedFrame {
  template <typename Request>
  [[nodiscard]] bool is_request() const {
    return frame.header.type == FrameType::kRequest &&
           frame.header.method_id == get_method_id<Request>();
  }
  template <typename Request>
  [[nodiscard]] std::optional<Request> parse_request() const {
    Request request;
    if (!is_request<Request>() ||
        !request.ParseFromArray(frame.payload.data(), static_cast<int>(frame.payload.size()))) {
      return std::nullopt;
    }
    return request;
  }

  SimulatedProcess& source;
  SimulatedProcess& target;
  Frame frame;
};

// Shows the simulation's RPC traffic to a test, which needs no hooks in production code.
class MessageTap {
 public:
  // Runs inside the source process, so it must inject faults through Simulator::schedule_event.
  using Listener = std::function<void(const TappedFrame&)>;

  explicit MessageTap(Simulator& simulator);
  MessageTap(const MessageTap&) = delete;
  MessageTap& operator=(const MessageTap&) = delete;
  ~MessageTap() { simulator_.set_write_interceptor(nullptr); }

  // `listener` must stay valid while the simulation runs.
  void add_listener(Listener listener) { listeners_.push_back(std::move(listener)); }
  // For listeners: the source loses the connection now, but the current frame still arrives after
  // `delay`, and so after messages that the source sends on its next connection.
  void stall_frame(Duration delay) { stall_delay_ = delay; }

 private:
  // A stream id, and a channel id or 0.
  using ChannelKey = std::pair<uint64_t, uint64_t>;

  void report_frames(TappedFrame tapped, ChannelKey key, std::string_view data);

  Simulator& simulator_;
  std::vector<Listener> listeners_;
  std::optional<Duration> stall_delay_;
  std::map<ChannelKey, std::string> incomplete_frames_;
};

}  // namespace tessera
