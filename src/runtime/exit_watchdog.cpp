#include "runtime/exit_watchdog.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <cstdlib>

namespace tessera {
namespace {

using boost::system::error_code;

// The handover after SIGTERM takes up to 10 s.
constexpr std::chrono::seconds kTerminateTimeout{20};
constexpr std::chrono::seconds kInterruptTimeout{10};
constexpr std::chrono::seconds kSecondSignalTimeout{1};
// The log file can be on the hung disk.
constexpr std::chrono::milliseconds kLogTimeout{200};

}  // namespace

ExitWatchdog::ExitWatchdog() : signals_(context_, SIGTERM, SIGINT) {
  signals_.async_wait([this](const error_code& /*error*/, int first_signal) {
    start_timer(first_signal == SIGINT ? kInterruptTimeout : kTerminateTimeout, first_signal);
    signals_.async_wait([this](const error_code& /*error*/, int second_signal) {
      start_timer(kSecondSignalTimeout, second_signal);
    });
  });
  thread_ = std::thread([this] { context_.run(); });
}

ExitWatchdog::~ExitWatchdog() {
  context_.stop();
  thread_.join();
}

void ExitWatchdog::start_timer(std::chrono::seconds timeout, int signal_number) {
  timer_.expires_after(timeout);
  timer_.async_wait([timeout, signal_number](const error_code& error) {
    if (error) return;
    std::thread([timeout, signal_number] {
      spdlog::critical("terminating the process: it is still running {} s after signal {}",
                       timeout.count(), signal_number);
      spdlog::default_logger()->flush();
    }).detach();
    std::this_thread::sleep_for(kLogTimeout);
    std::_Exit(EXIT_FAILURE);
  });
}

}  // namespace tessera
