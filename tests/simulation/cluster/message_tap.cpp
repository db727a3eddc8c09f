#include "simulation/cluster/message_tap.h"

namespace tessera {

MessageTap::MessageTap(Simulator& simulator) : simulator_(simulator) {
  simulator.set_write_interceptor(
      [this](SimulatedProcess& source, SimulatedProcess& target, std::string_view data) {
        TappedFrame tapped{.source = source, .target = target};
        while (parse_frame(data, kMaxRpcPayloadSize, tapped.frame) == FrameParseStatus::kComplete) {
          for (const Listener& listener : listeners_) listener(tapped);
        }
        return std::exchange(stall_delay_, std::nullopt);
      });
}

}  // namespace tessera
