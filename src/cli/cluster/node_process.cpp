#include "cli/cluster/node_process.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <csignal>
#include <cstdio>
#include <stdexcept>
#include <system_error>
#include <thread>

#include "cli/local_files.h"
#include "runtime/posix_file_system.h"

namespace tessera {
namespace {

using std::chrono::milliseconds;
using std::chrono::steady_clock;

constexpr milliseconds kPollInterval{10};
constexpr milliseconds kStopTimeout{20'000};
// etcd's leader waits for a successor when all members stop together. Killing etcd loses nothing.
constexpr milliseconds kEtcdStopTimeout{300};
constexpr int kInheritedLockDescriptor = 3;

// Returns the null-terminated environment of the nodes. etcd refuses to start if one of its
// variables conflicts with a flag.
std::vector<char*> build_environment() {
  std::vector<char*> environment;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    if (!std::string_view(*variable).starts_with("ETCD_")) environment.push_back(*variable);
  }
  environment.push_back(nullptr);
  return environment;
}

// Runs in the child. It writes its own pid, so that the file is complete even if the parent dies.
//
// A process group of its own shields it from the terminal's signals. It stays in the session,
// because with kernel.sched_autogroup_enabled, thread priorities apply only within one session.
[[noreturn]] void execute_node(int input_descriptor, int log_descriptor, int lock_descriptor,
                               char* const* arguments, char* const* environment) {
  std::array<char, 16> pid_text{};
  const ssize_t length =
      std::to_chars(pid_text.begin(), pid_text.end(), getpid()).ptr - pid_text.data();
  if (write(lock_descriptor, pid_text.data(), length) == length && setpgid(0, 0) == 0 &&
      chdir("/") == 0 && dup2(input_descriptor, STDIN_FILENO) >= 0 &&
      dup2(log_descriptor, STDOUT_FILENO) >= 0 && dup2(log_descriptor, STDERR_FILENO) >= 0 &&
      dup2(lock_descriptor, kInheritedLockDescriptor) >= 0 &&
      fcntl(kInheritedLockDescriptor, F_SETFD, 0) == 0) {
    closefrom(kInheritedLockDescriptor + 1);
    execve(arguments[0], arguments, environment);
  }
  std::perror(arguments[0]);
  _exit(127);
}

// Sends `signal_number` to the running `nodes`, and returns those that outlive `timeout`.
std::vector<LocalNode> signal_nodes(const ClusterLayout& layout, std::vector<LocalNode> nodes,
                                    int signal_number, milliseconds timeout) {
  for (const LocalNode& node : nodes) {
    if (const std::optional<pid_t> pid = find_running_pid(layout, node)) {
      kill(*pid, signal_number);
      kill(*pid, SIGCONT);
    }
  }
  const auto deadline = steady_clock::now() + timeout;
  while (!nodes.empty() && steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kPollInterval);
    std::erase_if(nodes, [&](const LocalNode& node) { return !find_running_pid(layout, node); });
  }
  return nodes;
}

}  // namespace

std::optional<pid_t> find_running_pid(const ClusterLayout& layout, const LocalNode& node) {
  const std::filesystem::path path = layout.get_pid_path(node);
  const auto deadline = steady_clock::now() + kStopTimeout;
  while (is_file_locked(path)) {
    if (pid_t pid = 0; absl::SimpleAtoi(read_file(path), &pid) && pid > 1) return pid;
    // The process has just been forked and is about to write its pid.
    if (steady_clock::now() > deadline) {
      throw std::runtime_error(fmt::format("\"{}\" is locked but contains no pid", path.string()));
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return std::nullopt;
}

pid_t spawn_node(const ClusterLayout& layout, const LocalNode& node,
                 std::vector<std::string> command) {
  const std::filesystem::path pid_path = layout.get_pid_path(node);
  const std::filesystem::path log_path = layout.get_log_path(node);
  for (const auto& directory :
       {pid_path.parent_path(), log_path.parent_path(), layout.get_data_directory(node)}) {
    create_private_directory(directory);
  }
  // The old pid is erased before the lock makes the file's contents valid. The file remains,
  // because find_running_pid in another process can be about to open it.
  if (exists(pid_path) && !is_file_locked(pid_path)) resize_file(pid_path, 0);
  const std::optional<OpenFile> pid_file = try_lock_file(pid_path);
  if (!pid_file.has_value()) throw std::runtime_error(node.name + " is already running");
  const OpenFile input_file("/dev/null", O_RDONLY);
  const OpenFile log_file(log_path, O_WRONLY | O_CREAT | O_APPEND);

  std::vector<char*> arguments;
  arguments.reserve(command.size() + 1);
  for (std::string& argument : command) arguments.push_back(argument.data());
  arguments.push_back(nullptr);
  const std::vector<char*> environment = build_environment();
  const pid_t pid = fork();
  if (pid < 0) throw std::system_error(errno, std::generic_category(), "could not fork");
  if (pid == 0) {
    execute_node(input_file.get_descriptor(), log_file.get_descriptor(), pid_file->get_descriptor(),
                 arguments.data(), environment.data());
  }
  return pid;
}

size_t stop_nodes(const ClusterLayout& layout, const std::vector<LocalNode>& nodes) {
  size_t stopped_count = 0;
  for (const std::string_view role : {kCoordinatorRole, kWorkerRole, kControllerRole, kEtcdRole}) {
    std::vector<LocalNode> running_nodes = nodes;
    std::erase_if(running_nodes, [&](const LocalNode& node) {
      return node.role != role || !find_running_pid(layout, node);
    });
    stopped_count += running_nodes.size();
    // SIGINT skips the handover, for which no node would remain.
    running_nodes = signal_nodes(layout, running_nodes, role == kEtcdRole ? SIGTERM : SIGINT,
                                 role == kEtcdRole ? kEtcdStopTimeout : kStopTimeout);
    running_nodes = signal_nodes(layout, running_nodes, SIGKILL, kStopTimeout);
    if (!running_nodes.empty()) {
      throw std::runtime_error(running_nodes.front().name + " is still running after SIGKILL");
    }
  }
  return stopped_count;
}

void stop_node_gracefully(const ClusterLayout& layout, const LocalNode& node) {
  stop_nodes(layout, signal_nodes(layout, {node}, SIGTERM, kStopTimeout));
}

}  // namespace tessera
