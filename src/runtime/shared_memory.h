#pragma once

#include <array>
#include <memory>
#include <string>
#include <string_view>

#include "runtime/network.h"

namespace tessera {

struct SharedRing;

// Two ring buffers that both ends of one loopback connection have mapped, and two pipes for
// signals. They have no name in the file system, and are freed when both processes have released
// them.
class SharedMemory {
 public:
  // Returns null unless `stream` is a plain loopback connection, or if the kernel refuses.
  static std::unique_ptr<SharedMemory> create_offer(const Stream& stream);
  // Opens the memory that the other end of `stream` has created and still has. Returns null if
  // `offer` is empty or invalid, or if that process has another user or process namespace.
  static std::unique_ptr<SharedMemory> accept_offer(const Stream& stream, std::string_view offer);
  SharedMemory(const SharedMemory&) = delete;
  SharedMemory& operator=(const SharedMemory&) = delete;
  ~SharedMemory();

  [[nodiscard]] const std::string& get_offer() const { return offer_; }
  [[nodiscard]] bool is_accepted() const;
  // Makes the offer invalid, which frees a descriptor.
  void end_offer();
  SharedRing& get_input_ring();
  SharedRing& get_output_ring();
  // These descriptors do not block, and a write to them never raises SIGPIPE.
  [[nodiscard]] int get_input_pipe() const { return pipe_descriptors_[is_creator_ ? 1 : 0]; }
  [[nodiscard]] int get_output_pipe() const { return pipe_descriptors_[is_creator_ ? 0 : 1]; }

 private:
  struct Layout;

  SharedMemory(int descriptor, bool is_creator)
      : descriptor_(descriptor), is_creator_(is_creator) {}
  bool map_memory();
  bool create_pipe(size_t index);

  int descriptor_;
  std::array<int, 2> pipe_descriptors_{-1, -1};
  const bool is_creator_;
  std::string offer_;
  Layout* layout_ = nullptr;
};

}  // namespace tessera
