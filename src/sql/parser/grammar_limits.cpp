#include "sql/parser/grammar_limits.h"

#include <dlfcn.h>

#include <utility>

#include "common/allocation_tracking.h"

namespace {
thread_local int pending_mode_token = 0;
}

void tessera::set_grammar_mode_token(int token) noexcept { pending_mode_token = token; }

bool tessera::try_check_allocations(size_t expected_byte_count) noexcept {
  try {
    check_allocations(expected_byte_count);
    return true;
  } catch (...) {
    return false;
  }
}

extern "C" {

[[noreturn]] void scanner_yyerror(const char* message, void* scanner);

// libpg_query has no memory limit and no cancellation. Its grammar reads each token through this
// symbol, for which the dynamic linker prefers the program's definition to the library's.
int base_yylex(void* value, int* location, void* scanner) {
  static const auto kLibraryFunction =
      reinterpret_cast<decltype(&base_yylex)>(dlsym(RTLD_NEXT, "base_yylex"));
  if (pending_mode_token != 0) {
    *location = 0;
    return std::exchange(pending_mode_token, 0);
  }
  const int token = kLibraryFunction(value, location, scanner);
  if (!tessera::try_check_allocations()) scanner_yyerror("out of memory", scanner);
  return token;
}
}
