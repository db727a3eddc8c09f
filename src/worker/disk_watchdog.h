#pragma once

#include <functional>
#include <memory>

#include "rpc/rpc_node.h"

namespace tessera {

// Answers the requests of one event loop that wait for the disk without a timeout. It must outlive
// the loop's work.
class DiskWatchdog {
 public:
  DiskWatchdog(RpcNode& rpc_node, std::function<Duration()> get_log_stall_duration)
      : rpc_node_(rpc_node), get_log_stall_duration_(std::move(get_log_stall_duration)) {}

  // Sends the result or the SqlError of `task` to `caller`, or an error once the disk is hung.
  template <typename Response>
  void start_request(Task<Response> task, RpcCaller caller) {
    const auto is_answered = std::make_shared<bool>(false);
    rpc_node_.get_loop().spawn_task(send_result(std::move(task), caller, is_answered));
    rpc_node_.get_loop().spawn_task(watch_disk(caller, is_answered));
  }

 private:
  static constexpr Duration kHungDiskTimeout = 10s;
  static constexpr Duration kPollInterval = 500ms;

  template <typename Response>
  Task<> send_result(Task<Response> task, RpcCaller caller, std::shared_ptr<bool> is_answered) {
    try {
      const Response response = co_await task;
      if (!std::exchange(*is_answered, true)) rpc_node_.send_response(caller, response);
    } catch (const SqlError& error) {
      if (!std::exchange(*is_answered, true)) rpc_node_.send_error(caller, error);
    }
  }

  Task<> watch_disk(RpcCaller caller, std::shared_ptr<bool> is_answered) {
    while (!*is_answered && get_log_stall_duration_() < kHungDiskTimeout)
      co_await rpc_node_.get_loop().sleep_for(kPollInterval);
    if (std::exchange(*is_answered, true)) co_return;
    rpc_node_.send_error(caller,
                         SqlError(SqlState::kIoError, "the disk has finished no sync for {} s",
                                  kHungDiskTimeout / 1s));
  }

  RpcNode& rpc_node_;
  std::function<Duration()> get_log_stall_duration_;
};

}  // namespace tessera
