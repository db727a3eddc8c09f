#include "common/check.h"
#include "common/sql_error.h"
#include "sql/parser/normalization.h"
#include "types/utf8.h"

// Any valid UTF-8 yields a bounded text in valid UTF-8.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tessera;
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  try {
    validate_utf8(text);
  } catch (const SqlError&) {
    return -1;
  }
  const NormalizedStatement normalized = normalize_statement(text);
  validate_utf8(normalized.text);
  TESSERA_CHECK(normalized.text.size() <= kMaxNormalizedTextSize + 4, "the text has {} bytes",
                normalized.text.size());
  return 0;
}
