#pragma once

#include <fmt/core.h>

#include <exception>
#include <optional>
#include <string>
#include <utility>

#include "common/error_cause.h"
#include "common/sql_state.h"

namespace tessera {

// An error that a client can receive. `message` is lowercase without a period; `detail` (facts)
// and `hint` (action) are sentences. Violated invariants use TESSERA_CHECK instead.
struct SqlError : std::exception {
  template <typename... Arguments>
  SqlError(SqlState state, fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : sqlstate(state), message(fmt::format(format, std::forward<Arguments>(arguments)...)) {}

  SqlError&& with_detail(std::string text) && {
    detail = std::move(text);
    return std::move(*this);
  }
  SqlError&& with_hint(std::string text) && {
    hint = std::move(text);
    return std::move(*this);
  }
  SqlError&& with_cause(ErrorCause error_cause) && {
    cause = error_cause;
    return std::move(*this);
  }
  [[nodiscard]] const char* what() const noexcept override { return message.c_str(); }

  SqlState sqlstate;
  ErrorCause cause = ErrorCause::kNone;
  std::string message;
  std::string detail;
  std::string hint;
  std::string context;
  std::string schema_name;
  std::string table_name;
  std::string column_name;
  std::string data_type_name;
  std::string constraint_name;
  std::string routine;
  // One-based byte offset in the statement text, or 0.
  int position = 0;
  // Its meaning depends on `cause`.
  std::string cause_data;
  // Identifies the inserted row that has caused the error: see sql/executor/dml/row_errors.h.
  std::optional<int64_t> row_ordinal;
  // From a worker: at least the commit timestamp of each row that the failed request has read.
  uint64_t read_timestamp = 0;
};

}  // namespace tessera
