#pragma once

#include "coordinator/state/settings.h"
#include "sql/parser/copy_statement.h"

namespace tessera {

// Whether a superuser runs a script of pg_dump or pg_restore. They turn check_function_bodies off.
inline bool is_restore_session(const SessionSettings& settings) {
  return settings.get_current_role().is_superuser &&
         settings.get_setting("check_function_bodies") == "off";
}

// Whether the COPY FROM `statement` loads a backup or a dump, and so accepts whatever a table can
// contain.
inline bool is_restore_copy(const ast::CopyStatement& statement, const SessionSettings& settings) {
  return includes_generated_columns(statement) || is_restore_session(settings);
}

}  // namespace tessera
