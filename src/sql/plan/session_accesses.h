#pragma once

#include <cstdint>
#include <vector>

#include "sql/plan/expression.h"

namespace tessera {

// The `index` of a session call whose first argument had the type text before any coercion. As in
// PostgreSQL, each such call of a sequence function resolves that name again.
inline constexpr uint32_t kTextNameCallIndex = 1;

// These test `node` itself, not its children.
bool is_session_call(const Expression& node, std::string_view name);
bool is_sequence_read(const Expression& node);
bool is_sequence_write(const Expression& node);
bool can_change_settings(const Expression& node);

// Whether the value of `node` can depend on TimeZone, DateStyle, IntervalStyle or the current time.
bool depends_on_time_settings(const Expression& node);
// The same without the current time.
bool reads_time_settings(const ExpressionPtr& root);
// Whether it can depend on default_text_search_config or on a threshold of pg_trgm.
bool depends_on_search_settings(const Expression& node);

// The kinds of state that some session calls can read and change. Except for nextval, it does not
// distinguish between sequences or between settings, because the body of a function can use any of
// them.
class SessionAccesses {
 public:
  // Adds the calls within `root`, except those in its subqueries.
  void add_calls(const Expression& root);
  void add_accesses(const SessionAccesses& other);

  [[nodiscard]] bool has_side_effects() const {
    return !advanced_sequences_.empty() || has_other_effects_;
  }
  // Whether a call other than nextval has a side effect.
  [[nodiscard]] bool has_unbatchable_effects() const { return has_other_effects_; }
  [[nodiscard]] bool reads_session_state() const { return read_state_ != 0; }
  [[nodiscard]] bool changes_settings() const { return (changed_state_ & kSettings) != 0; }
  [[nodiscard]] bool changes_tables() const { return (changed_state_ & kTables) != 0; }
  // Whether it can change a setting such as TimeZone, on which any expression can depend.
  [[nodiscard]] bool changes_format() const { return (changed_state_ & kFormat) != 0; }
  // Whether a call such as currval or current_setting can return what a call of `writer` has set.
  [[nodiscard]] bool reads_from(const SessionAccesses& writer) const {
    return (read_state_ & writer.changed_state_) != 0;
  }

  // Whether both can call nextval for the same sequence.
  [[nodiscard]] bool shares_sequence(const SessionAccesses& other) const;

 private:
  // The bits of `read_state_` and `changed_state_`.
  static constexpr uint8_t kSequences = 1;
  static constexpr uint8_t kSettings = 2;
  static constexpr uint8_t kFormat = 4;
  static constexpr uint8_t kTables = 8;

  void add_call(const Expression& call);
  void add_sequence(const Value& argument);

  uint8_t read_state_ = 0;
  uint8_t changed_state_ = 0;
  // The distinct arguments of nextval in normalized form, with NULL for those that are not
  // constant.
  std::vector<Value> advanced_sequences_;
  bool has_other_effects_ = false;
};

}  // namespace tessera
