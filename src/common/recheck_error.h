#pragma once

#include <string>
#include <utility>

#include "common/sql_error.h"

namespace tessera {

// The error of a READ COMMITTED statement that cannot evaluate a concurrently changed row at its
// snapshot. The coordinator runs the statement again if it has had no visible effect.
inline SqlError make_recheck_error(std::string detail) {
  return SqlError(SqlState::kSerializationFailure,
                  "could not serialize access due to concurrent update")
      .with_detail(std::move(detail))
      .with_hint("The statement needs a newer snapshot. Retry the transaction.")
      .with_cause(ErrorCause::kChangedRow);
}

}  // namespace tessera
