#include "sql/parser/comments.h"

#include <absl/cleanup/cleanup.h>
#include <pg_query.h>
#include <pg_query/pg_query.pb-c.h>

#include <algorithm>
#include <span>

namespace tessera {

bool erase_comments(std::string& text) {
  if (text.find("/*") == std::string::npos && text.find("--") == std::string::npos) return false;
  const PgQueryScanResult scan = pg_query_scan(text.c_str());
  const absl::Cleanup free_scan = [&] { pg_query_free_scan_result(scan); };
  if (scan.error != nullptr) return false;
  PgQuery__ScanResult* result = pg_query__scan_result__unpack(
      nullptr, scan.pbuf.len, reinterpret_cast<const uint8_t*>(scan.pbuf.data));
  if (result == nullptr) return false;
  bool has_comment = false;
  bool follows_string = false;
  for (const PgQuery__ScanToken* token : std::span(result->tokens, result->n_tokens)) {
    if (token->token != PG_QUERY__TOKEN__SQL_COMMENT &&
        token->token != PG_QUERY__TOKEN__C_COMMENT) {
      follows_string = token->token == PG_QUERY__TOKEN__SCONST;
      continue;
    }
    // Without it, a string on the next line would continue that string.
    if (follows_string && token->token == PG_QUERY__TOKEN__C_COMMENT) continue;
    std::fill(text.begin() + token->start, text.begin() + token->end, ' ');
    has_comment = true;
  }
  pg_query__scan_result__free_unpacked(result, nullptr);
  return has_comment;
}

}  // namespace tessera
