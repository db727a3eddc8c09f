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

// Returns nothing unless the view or unquoted body with the SQL `text` comes from a dump or a
// backup. Other scripts can also turn check_function_bodies off, but lack the other settings of
// pg_dump.
inline std::optional<DumpedDefinition> detect_dumped_definition(const SessionSettings& settings,
                                                                std::string_view text) {
  if (!is_restore_session(settings)) return std::nullopt;
  if (settings.get_setting("tessera.legacy_dump") == "on")
    return DumpedDefinition{.lacks_field_domains = true};
  if (settings.get_setting("row_security") == "on" && !settings.get_values().search_path.empty())
    return std::nullopt;
  return DumpedDefinition{.text = text};
}

// Whether the COPY FROM `statement` loads a backup or a dump, and so accepts whatever a table can
// contain.
inline bool is_restore_copy(const ast::CopyStatement& statement, const SessionSettings& settings) {
  return includes_generated_columns(statement) || is_restore_session(settings);
}

}  // namespace tessera
