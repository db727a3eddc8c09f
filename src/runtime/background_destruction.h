#pragma once

#include <absl/functional/any_invocable.h>

#include <utility>

namespace tessera {

// Calls and destroys `owner` on a thread that the process shares. Thread-safe.
void submit_destruction(absl::AnyInvocable<void()> owner);

// Freeing millions of values would stall an event loop for tens of milliseconds. The destructor of
// `object` must be safe on any thread, at any later time.
template <typename Object>
void destroy_in_background(Object object) {
  submit_destruction([object = std::move(object)] {});
}

}  // namespace tessera
