#include "runtime/send_ring.h"

#include <liburing.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "common/check.h"

namespace tessera {
namespace {

constexpr size_t kRingEntryCount = 128;
// An entry has a 32-bit length, and no socket buffer accepts this much.
constexpr size_t kMaxSendSize = size_t{1} << 30;

}  // namespace

SendRing::SendRing() = default;

SendRing::~SendRing() {
  if (ring_) io_uring_queue_exit(ring_.get());
}

void SendRing::send_bytes(std::span<const Send> sends) {
  if (!ring_ && !has_failed_) {
    auto ring = std::make_unique<io_uring>();
    has_failed_ = io_uring_queue_init(kRingEntryCount, ring.get(), /*flags=*/0) != 0;
    if (!has_failed_) ring_ = std::move(ring);
  }
  while (ring_ && !sends.empty()) {
    const size_t count = std::min(sends.size(), kRingEntryCount);
    has_failed_ = !try_submit_sends(sends.first(count));
    if (has_failed_) io_uring_queue_exit(std::exchange(ring_, nullptr).get());
    sends = sends.subspan(count);
  }
}

bool SendRing::try_submit_sends(std::span<const Send> sends) {
  for (const Send& send : sends) {
    io_uring_sqe* entry = io_uring_get_sqe(ring_.get());
    // With MSG_DONTWAIT, the operation ends during the submission, if necessary with EAGAIN.
    io_uring_prep_send(entry, send.descriptor, send.bytes->get_data(),
                       std::min(send.bytes->get_size(), kMaxSendSize), MSG_DONTWAIT | MSG_NOSIGNAL);
    io_uring_sqe_set_data(entry, send.bytes);
  }
  const int submitted_count = io_uring_submit(ring_.get());
  for (int completed_count = 0; completed_count < submitted_count;) {
    io_uring_cqe* completion = nullptr;
    const int result = io_uring_wait_cqe(ring_.get(), &completion);
    if (result == -EINTR) continue;
    TESSERA_CHECK(result == 0, "io_uring_wait_cqe failed with errno {}", -result);
    if (completion->res > 0)
      static_cast<ByteQueue*>(io_uring_cqe_get_data(completion))->consume_bytes(completion->res);
    io_uring_cqe_seen(ring_.get(), completion);
    ++completed_count;
  }
  // A later submission would include the remaining entries, whose bytes are sent without the ring.
  return std::cmp_equal(submitted_count, sends.size());
}

}  // namespace tessera
