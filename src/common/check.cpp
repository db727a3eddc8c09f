#include "common/check.h"

#include <cstdio>
#include <cstdlib>

namespace tessera {

void fail_check(const char* file, int line, const char* condition, std::string_view message) {
  fmt::print(stderr, "{}:{}: check failed: {}: {}\n", file, line, condition, message);
  std::abort();
}

}  // namespace tessera
