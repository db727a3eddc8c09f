#pragma once

#include "coordinator/state/settings.h"
#include "sql/binder/binding_context.h"
#include "sql/parser/copy_statement.h"

namespace tessera {

// Whether a superuser runs a script of pg_dump or pg_restore. They turn check_function_bodies off.
inline bool is_restore_session(const SessionSettings& settings) {
  return settings.get_current_role().is_superuser &&
         settings.get_setting("check_function_bodies") == "off";
}

// Returns nothing unless tessera.legacy_dump names the earlier release that has printed the views
// and unquoted bodies that the session defines.
inline std::optional<DumpedDefinition> find_dumped_definition(const SessionSettings& settings) {
  const std::string release = settings.get_setting("tessera.legacy_dump");
  if (release == "off") return std::nullopt;
  return DumpedDefinition{.lacks_field_domains = release == "on" || release <= "0.5"};
}

// Whether the COPY FROM `statement` loads a backup or a dump, and so accepts whatever a table can
// contain.
inline bool is_restore_copy(const ast::CopyStatement& statement, const SessionSettings& settings) {
  return includes_generated_columns(statement) || is_restore_session(settings);
}

}  // namespace tessera
