#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>

#include <chrono>
#include <thread>

namespace tessera {

// Ends the process with status 1 if this object still exists 20 s after SIGTERM, 10 s after SIGINT
// or 1 s after a second signal. An orderly exit joins threads and closes files, which a hung disk
// can block forever. It has its own thread, so it also covers the start of the process.
class ExitWatchdog {
 public:
  ExitWatchdog();
  ExitWatchdog(const ExitWatchdog&) = delete;
  ExitWatchdog& operator=(const ExitWatchdog&) = delete;
  ~ExitWatchdog();

 private:
  void start_timer(std::chrono::seconds timeout, int signal_number);

  boost::asio::io_context context_;
  boost::asio::signal_set signals_;
  boost::asio::steady_timer timer_{context_};
  std::thread thread_;
};

}  // namespace tessera
