#include "controller/coordinator_exit.h"

namespace tessera {
namespace {

constexpr uint64_t kExitDelayNanoseconds = Duration(1500ms).count();

}  // namespace

bool request_coordinator_exit(StateChange& change, proto::ClusterNodeRecord& coordinator,
                              const std::string& reason) {
  if (coordinator.exit_reason().empty()) {
    coordinator.set_exit_reason(reason);
    coordinator.set_exit_request_time(change.wall_time);
    change.mark_changed(coordinator);
  }
  // The difference wraps around after a backward step of the clock, which ends the wait.
  return change.wall_time - coordinator.exit_request_time() >= kExitDelayNanoseconds;
}

}  // namespace tessera
