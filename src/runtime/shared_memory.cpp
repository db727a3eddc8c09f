#include "runtime/shared_memory.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <random>
#include <utility>
#include <vector>

#include "runtime/shared_ring.h"

namespace tessera {
namespace {

// The name ties the memory to one connection. The nonce distinguishes network namespaces.
std::string format_memory_name(const std::string& loopback_id, uint32_t nonce) {
  return fmt::format("tessera {} {}", loopback_id, nonce);
}

// Opens a file that a process has open, if its link in /proc is `expected_target`. Returns -1
// otherwise.
int reopen_file(const std::string& process, uint32_t descriptor,
                const std::string& expected_target) {
  const auto has_expected_target = [&](const std::string& path) {
    std::error_code error;
    return std::filesystem::read_symlink(path, error).native() == expected_target;
  };
  const std::string path = fmt::format("/proc/{}/fd/{}", process, descriptor);
  if (!has_expected_target(path)) return -1;
  const int result = ::open(path.c_str(), O_RDWR | O_CLOEXEC | O_NONBLOCK | O_NOCTTY);
  // The process can have reused its descriptor in between.
  if (result < 0 || has_expected_target(fmt::format("/proc/self/fd/{}", result))) return result;
  ::close(result);
  return -1;
}

// A pipe of the creator.
struct PipeId {
  uint32_t descriptor;
  uint64_t inode;
};

int reopen_pipe(const std::string& process, PipeId id) {
  return reopen_file(process, id.descriptor, fmt::format("pipe:[{}]", id.inode));
}

}  // namespace

struct SharedMemory::Layout {
  std::atomic<bool> is_accepted;
  // The creator writes to the first of each.
  std::array<PipeId, 2> pipe_ids;
  std::array<SharedRing, 2> rings;
};

std::unique_ptr<SharedMemory> SharedMemory::create_offer(const Stream& stream) {
  const std::string loopback_id = stream.get_loopback_id();
  if (loopback_id.empty()) return nullptr;
  const uint32_t nonce = std::random_device()();
  const int descriptor = ::memfd_create(format_memory_name(loopback_id, nonce).c_str(),
                                        MFD_CLOEXEC | MFD_ALLOW_SEALING);
  std::unique_ptr<SharedMemory> memory(new SharedMemory(descriptor, /*is_creator=*/true));
  if (descriptor < 0 || ::fchmod(descriptor, S_IRUSR | S_IWUSR) != 0 ||
      ::ftruncate(descriptor, sizeof(Layout)) != 0 ||
      ::fcntl(descriptor, F_ADD_SEALS, F_SEAL_SHRINK) != 0 || !memory->map_memory() ||
      !memory->create_pipe(0) || !memory->create_pipe(1)) {
    return nullptr;
  }
  memory->offer_ = fmt::format("{} {} {}", ::getpid(), descriptor, nonce);
  return memory;
}

std::unique_ptr<SharedMemory> SharedMemory::accept_offer(const Stream& stream,
                                                         std::string_view offer) {
  const std::vector<std::string> fields = absl::StrSplit(std::string(offer), ' ');
  uint32_t process_id = 0;
  uint32_t peer_descriptor = 0;
  uint32_t nonce = 0;
  if (fields.size() != 3 || !absl::SimpleAtoi(fields[0], &process_id) ||
      !absl::SimpleAtoi(fields[1], &peer_descriptor) || !absl::SimpleAtoi(fields[2], &nonce)) {
    return nullptr;
  }
  const std::string process = std::to_string(process_id);
  const int descriptor = reopen_file(
      process, peer_descriptor,
      fmt::format("/memfd:{} (deleted)", format_memory_name(stream.get_loopback_id(), nonce)));
  std::unique_ptr<SharedMemory> memory(new SharedMemory(descriptor, /*is_creator=*/false));
  // An access beyond the end of the file would raise SIGBUS.
  struct stat status{};
  if (descriptor < 0 || (::fcntl(descriptor, F_GET_SEALS) & F_SEAL_SHRINK) == 0 ||
      ::fstat(descriptor, &status) != 0 || status.st_size != sizeof(Layout) ||
      !memory->map_memory()) {
    return nullptr;
  }
  for (const size_t index : {0, 1}) {
    memory->pipe_descriptors_[index] = reopen_pipe(process, memory->layout_->pipe_ids[index]);
    if (memory->pipe_descriptors_[index] < 0) return nullptr;
  }
  memory->layout_->is_accepted = true;
  return memory;
}

SharedMemory::~SharedMemory() {
  end_offer();
  for (const int descriptor : pipe_descriptors_) {
    if (descriptor >= 0) ::close(descriptor);
  }
  if (layout_ != nullptr) ::munmap(layout_, sizeof(Layout));
}

bool SharedMemory::map_memory() {
  void* address =
      ::mmap(nullptr, sizeof(Layout), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor_, 0);
  if (address != MAP_FAILED) layout_ = static_cast<Layout*>(address);
  return layout_ != nullptr;
}

// One descriptor that both reads and writes replaces the two ends.
bool SharedMemory::create_pipe(size_t index) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return false;
  struct stat status{};
  ::fstat(ends[0], &status);
  const int descriptor = reopen_pipe("self", {static_cast<uint32_t>(ends[0]), status.st_ino});
  for (const int end : ends) ::close(end);
  pipe_descriptors_[index] = descriptor;
  layout_->pipe_ids[index] = {static_cast<uint32_t>(descriptor), status.st_ino};
  return descriptor >= 0;
}

bool SharedMemory::is_accepted() const { return layout_->is_accepted; }

void SharedMemory::end_offer() {
  if (descriptor_ >= 0) ::close(std::exchange(descriptor_, -1));
}

SharedRing& SharedMemory::get_input_ring() { return layout_->rings[is_creator_ ? 1 : 0]; }

SharedRing& SharedMemory::get_output_ring() { return layout_->rings[is_creator_ ? 0 : 1]; }

}  // namespace tessera
