#pragma once

#include <fmt/core.h>

#include <string_view>

namespace tessera {

// Logs the violated invariant and aborts the process.
[[noreturn]] void fail_check(const char* file, int line, const char* condition,
                             std::string_view message);

}  // namespace tessera

// Asserts an invariant in every build type. The remaining arguments are passed to fmt::format.
#define TESSERA_CHECK(condition, ...) \
  ((condition) ? void()               \
               : ::tessera::fail_check(__FILE__, __LINE__, #condition, fmt::format(__VA_ARGS__)))
