#pragma once

#include <thread>

#include "coordinator/coordinator.h"

namespace tessera::backup {

// Starts the thread with which a coordinator watches the cluster's archive, and takes it over when
// it has no owner that makes progress. The arguments must outlive the result.
std::jthread start_archive_supervisor(Runtime& runtime, Coordinator& coordinator);

}  // namespace tessera::backup
