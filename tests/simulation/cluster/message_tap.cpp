#include "simulation/cluster/message_tap.h"

namespace tessera {

MessageTap::MessageTap(Simulator& simulator) : simulator_(simulator) {
  simulator.set_write_interceptor([this](SimulatedProcess& source, SimulatedProcess& target,
                                         std::string_view data, uint64_t stream_id) {
    report_frames({.source = source, .target = target}, {stream_id, 0}, data);
    return std::exchange(stall_delay_, std::nullopt);
  });
}

void MessageTap::report_frames(TappedFrame tapped, ChannelKey key, std::string_view data) {
  auto prefix = incomplete_frames_.extract(key);
  if (!prefix.empty()) data = prefix.mapped().append(data);
  const FrameHeader& header = tapped.frame.header;
  while (!data.empty()) {
    const FrameParseStatus status = parse_frame(data, kMaxRpcPayloadSize, tapped.frame);
    if (status == FrameParseStatus::kIncomplete) incomplete_frames_.emplace(key, data);
    if (status != FrameParseStatus::kComplete) return;
    if (header.type == FrameType::kChannelData) {
      report_frames(tapped, {key.first, header.request_id}, tapped.frame.payload);
    } else if (header.type < FrameType::kBatchStart) {
      for (const Listener& listener : listeners_) listener(tapped);
    }
  }
}

}  // namespace tessera
