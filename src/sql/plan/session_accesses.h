#pragma once

#include <set>
#include <string>

#include "sql/plan/expression.h"

namespace tessera {

// The `index` of a session call whose first argument had the type text before any coercion. As in
// PostgreSQL, each such call of a sequence function resolves that name again.
inline constexpr uint32_t kTextNameCallIndex = 1;

// These test `node` itself, not its children.
bool is_session_call(const Expression& node, std::string_view name);
bool is_sequence_read(const Expression& node);
bool is_sequence_write(const Expression& node);
bool is_setting_change(const Expression& node);

// The sequences and settings that some session calls read and write.
class SessionAccesses {
 public:
  // Adds the calls within `root`, except those in its subqueries.
  void add_calls(const Expression& root);
  void add_accesses(const SessionAccesses& other);

  [[nodiscard]] bool changes_settings() const { return !written_settings_.empty(); }
  // Whether it can change a setting such as TimeZone, on which any expression can depend.
  [[nodiscard]] bool changes_format() const { return changes_format_; }
  // Whether a call such as currval or current_setting can return what a call of `writer` has set.
  [[nodiscard]] bool reads_from(const SessionAccesses& writer) const;
  // Whether both can advance or set the same sequence.
  [[nodiscard]] bool shares_written_sequence(const SessionAccesses& other) const;

 private:
  // Lowercase names without schemas. An empty name stands for any sequence.
  std::set<std::string> read_sequences_;
  std::set<std::string> written_sequences_;
  // Lowercase names of custom settings. An empty name stands for any setting.
  std::set<std::string> read_settings_;
  std::set<std::string> written_settings_;
  bool changes_format_ = false;
};

}  // namespace tessera
