#pragma once

#include <string>
#include <string_view>
#include <utility>

#include "common/sql_error.h"

namespace tessera {

inline constexpr std::string_view kRecheckErrorHint =
    "The statement needs a newer snapshot. Retry the transaction.";

// The error of a READ COMMITTED statement that cannot evaluate a concurrently changed row at its
// snapshot. The coordinator runs the statement again if it has had no visible effect.
inline SqlError make_recheck_error(std::string detail) {
  return SqlError(SqlState::kSerializationFailure,
                  "could not serialize access due to concurrent update")
      .with_detail(std::move(detail))
      .with_hint(std::string(kRecheckErrorHint));
}

inline bool is_recheck_error(const SqlError& error) {
  return error.sqlstate == SqlState::kSerializationFailure && error.hint == kRecheckErrorHint;
}

}  // namespace tessera
