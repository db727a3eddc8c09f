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

}  // namespace

struct SharedMemory::Layout {
  std::atomic<bool> is_accepted;
  // The creator writes to the first one.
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
      ::fcntl(descriptor, F_ADD_SEALS, F_SEAL_SHRINK) != 0 || !memory->map_memory()) {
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
  const std::string expected_target =
      fmt::format("/memfd:{} (deleted)", format_memory_name(stream.get_loopback_id(), nonce));
  const auto is_offered_memory = [&](const std::string& path) {
    std::error_code error;
    return std::filesystem::read_symlink(path, error).native() == expected_target;
  };
  const std::string path = fmt::format("/proc/{}/fd/{}", process_id, peer_descriptor);
  if (!is_offered_memory(path)) return nullptr;
  const int descriptor = ::open(path.c_str(), O_RDWR | O_CLOEXEC | O_NONBLOCK | O_NOCTTY);
  std::unique_ptr<SharedMemory> memory(new SharedMemory(descriptor, /*is_creator=*/false));
  // The other process can have reused its descriptor in between. An access beyond the end of the
  // file would raise SIGBUS.
  struct stat status{};
  if (descriptor < 0 || !is_offered_memory(fmt::format("/proc/self/fd/{}", descriptor)) ||
      (::fcntl(descriptor, F_GET_SEALS) & F_SEAL_SHRINK) == 0 ||
      ::fstat(descriptor, &status) != 0 || status.st_size != sizeof(Layout) ||
      !memory->map_memory()) {
    return nullptr;
  }
  memory->layout_->is_accepted = true;
  return memory;
}

SharedMemory::~SharedMemory() {
  end_offer();
  if (layout_ != nullptr) ::munmap(layout_, sizeof(Layout));
}

bool SharedMemory::map_memory() {
  void* address =
      ::mmap(nullptr, sizeof(Layout), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor_, 0);
  if (address != MAP_FAILED) layout_ = static_cast<Layout*>(address);
  return layout_ != nullptr;
}

bool SharedMemory::is_accepted() const { return layout_->is_accepted; }

void SharedMemory::end_offer() {
  if (descriptor_ >= 0) ::close(std::exchange(descriptor_, -1));
}

SharedRing& SharedMemory::get_input_ring() { return layout_->rings[is_creator_ ? 1 : 0]; }

SharedRing& SharedMemory::get_output_ring() { return layout_->rings[is_creator_ ? 0 : 1]; }

}  // namespace tessera
