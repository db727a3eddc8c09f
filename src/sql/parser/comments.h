#pragma once

#include <string>
#include <string_view>

namespace tessera {

// In CREATE INDEX, a spelling of the option that PostgreSQL ignores. pg_dump saves no security
// labels of indexes.
inline constexpr std::string_view kGlobalOptionComment = "/* tessera: global */";
// In UPDATE, the equivalent of OVERRIDING SYSTEM VALUE, for which the grammar has no clause. It
// needs session_replication_role = replica, which only superusers can set.
inline constexpr std::string_view kOverridingComment = "/* tessera: overriding system value */";

// Whether `comment` is one of the SQL comments in `text`.
bool contains_comment(std::string_view text, std::string_view comment);

// Replaces each byte of the SQL comments in `text` with a space. Returns whether there were any.
bool erase_comments(std::string& text);

}  // namespace tessera
