#pragma once

#include "coordinator/settings.h"
#include "sql/parser/copy_statement.h"

namespace tessera {

// Whether the COPY FROM `statement` loads a backup or a dump, and so accepts whatever a table can
// contain. The scripts of pg_dump and pg_restore turn check_function_bodies off.
inline bool is_restore_copy(const ast::CopyStatement& statement, const SessionSettings& settings) {
  return includes_generated_columns(statement) ||
         (settings.get_current_role().is_superuser &&
          settings.get_setting("check_function_bodies") == "off");
}

}  // namespace tessera
