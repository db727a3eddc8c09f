#include "sql/parser/scanner.h"

#include <absl/cleanup/cleanup.h>
#include <pg_query.h>

#include <algorithm>
#include <span>

namespace tessera {

ScannedText scan_text(const std::string& text) {
  const PgQueryScanResult scan = pg_query_scan(text.c_str());
  const absl::Cleanup free_scan = [&] { pg_query_free_scan_result(scan); };
  if (scan.error != nullptr) {
    return {.error_offset = std::max(get_byte_position(text, scan.error->cursorpos), 1) - 1,
            .error_message = scan.error->message};
  }
  PgQuery__ScanResult* result = pg_query__scan_result__unpack(
      nullptr, scan.pbuf.len, reinterpret_cast<const uint8_t*>(scan.pbuf.data));
  if (result == nullptr) return {.error_offset = 0};
  const absl::Cleanup free_result = [&] { pg_query__scan_result__free_unpacked(result, nullptr); };
  ScannedText scanned;
  scanned.tokens.reserve(result->n_tokens);
  for (const PgQuery__ScanToken* token : std::span(result->tokens, result->n_tokens)) {
    scanned.tokens.push_back({token->token, static_cast<size_t>(token->start),
                              static_cast<size_t>(token->end),
                              token->keyword_kind == PG_QUERY__KEYWORD_KIND__RESERVED_KEYWORD,
                              token->keyword_kind != PG_QUERY__KEYWORD_KIND__NO_KEYWORD});
  }
  // libpg_query does not compute the end of U&'...'.
  for (size_t index = 0; index < scanned.tokens.size(); ++index) {
    if (scanned.tokens[index].kind != PG_QUERY__TOKEN__USCONST) continue;
    const bool is_last = index + 1 == scanned.tokens.size();
    scanned.tokens[index].end =
        text.rfind('\'', is_last ? text.size() : scanned.tokens[index + 1].start - 1) + 1;
  }
  return scanned;
}

int get_byte_position(std::string_view text, int character_position) {
  if (character_position <= 0) return 0;
  size_t offset = 0;
  for (; offset < text.size(); ++offset) {
    const bool starts_character = (text[offset] & 0xC0) != 0x80;
    if (starts_character && --character_position == 0) break;
  }
  return static_cast<int>(offset) + 1;
}

}  // namespace tessera
