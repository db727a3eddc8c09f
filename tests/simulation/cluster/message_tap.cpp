#include "simulation/cluster/message_tap.h"

namespace tessera {

MessageTap::MessageTap(Simulator& simulator) : simulator_(simulator) {
  simulator.set_write_interceptor(
      [this](SimulatedProcess& source, SimulatedProcess& target, std::string_view data) {
        report_frames({.source = source, .target = target}, data);
        return std::exchange(stall_delay_, std::nullopt);
      });
}

void MessageTap::report_frames(TappedFrame tapped, std::string_view data) const {
  while (parse_frame(data, kMaxRpcPayloadSize, tapped.frame) == FrameParseStatus::kComplete) {
    if (tapped.frame.header.type == FrameType::kChannelData) {
      report_frames(tapped, tapped.frame.payload);
    } else if (tapped.frame.header.type < FrameType::kBatchStart) {
      for (const Listener& listener : listeners_) listener(tapped);
    }
  }
}

}  // namespace tessera
