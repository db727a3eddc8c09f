#include "runtime/disk_ballast.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <mutex>

namespace tessera {
namespace {

constexpr off_t kStepSize = off_t{1} << 20;

std::mutex ballast_mutex;
int ballast_descriptor = -1;
// A multiple of kStepSize.
off_t ballast_size = 0;

// Requires `ballast_mutex`.
bool try_truncate_ballast(off_t size) {
  if (ftruncate(ballast_descriptor, size) != 0) return false;
  ballast_size = size;
  return true;
}

}  // namespace

void open_disk_ballast(const std::string& directory) {
  const std::lock_guard lock(ballast_mutex);
  if (ballast_descriptor >= 0) return;
  ballast_descriptor = open(directory.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, S_IRUSR | S_IWUSR);
}

void resize_disk_ballast(uint64_t byte_count) {
  const std::lock_guard lock(ballast_mutex);
  if (ballast_descriptor < 0) return;
  const off_t size = static_cast<off_t>(byte_count) / kStepSize * kStepSize;
  if (2 * size < ballast_size) {
    try_truncate_ballast(size);
  } else if (size > ballast_size) {
    // A failed call can have allocated a part.
    const bool is_allocated =
        fallocate(ballast_descriptor, 0, ballast_size, size - ballast_size) == 0;
    try_truncate_ballast(is_allocated ? size : ballast_size);
  }
}

bool try_release_disk_ballast() {
  const std::lock_guard lock(ballast_mutex);
  return ballast_size > 0 && try_truncate_ballast(ballast_size - kStepSize);
}

uint64_t get_disk_ballast_size() {
  const std::lock_guard lock(ballast_mutex);
  return ballast_size;
}

}  // namespace tessera
