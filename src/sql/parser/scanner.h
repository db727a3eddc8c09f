#pragma once

#include <pg_query/pg_query.pb-c.h>

#include <optional>
#include <string>
#include <vector>

namespace tessera {

struct SqlToken {
  PgQuery__Token kind = PG_QUERY__TOKEN__NUL;
  // Byte offsets in the text.
  size_t start = 0;
  size_t end = 0;
  bool is_reserved_keyword = false;
  bool is_keyword = false;

  [[nodiscard]] bool is_comment() const {
    return kind == PG_QUERY__TOKEN__SQL_COMMENT || kind == PG_QUERY__TOKEN__C_COMMENT;
  }
};

struct ScannedText {
  // With comments. Empty after an error.
  std::vector<SqlToken> tokens;
  // The byte offset of a lexical error.
  std::optional<size_t> error_offset;
  std::string error_message;
};

// The memory of scan_text, which cannot be interrupted.
inline constexpr size_t kScanBytesPerTextByte = 64;

// Runs PostgreSQL's lexer. Thread-safe.
ScannedText scan_text(const std::string& text);

// Converts a one-based character position in UTF-8 `text` to a one-based byte position.
int get_byte_position(std::string_view text, int character_position);

}  // namespace tessera
