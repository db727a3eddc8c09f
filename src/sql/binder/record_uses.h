#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/binder/statement_state.h"
#include "sql/plan/user_function.h"

// A whole row in a view has the current columns of its table, but the view's text selects and
// expands the fields that it had at the definition. Those that have not been dropped are still the
// first fields. Binding the text with the original rows gives their names.
namespace tessera {

// A field selection, an expansion, or a function in FROM that returns a record.
struct RecordUse {
  std::vector<std::string> original_names;
  std::vector<std::string> current_names;
  // Only for a function in FROM.
  std::string function_name{};
  // The record is the node's operand, and not its result.
  bool has_record_operand = false;
  // If the operand is the name of a FROM item, the names of its columns in the query.
  std::vector<std::string> column_names{};
};

// The uses in the text of one view. A copy of a node has the use of the original.
class RecordUses {
 public:
  RecordUse& add_use(const ast::Expression& node);
  [[nodiscard]] const RecordUse* find_use(const ast::Expression& node) const;

 private:
  // By the position and the text of the node.
  std::map<int, std::map<std::string, RecordUse>> uses_;
};

// A view whose query is being bound.
struct ViewExpansion {
  const ast::SelectStatement& query;
  // Set at the first use of a record. It is empty if no source has other columns now.
  std::optional<RecordUses> original_uses{};
};

// Whether a column of a source or function of `view` has been renamed or added since its
// definition.
bool has_changed_sources(const BindingContext& context, const RelationDescriptor& view);

// Returns the type that the result of `function` has for the query being bound: that of the view's
// definition if the query uses original rows.
DataType get_visible_result_type(const StatementState& state, const UserFunction& function);

// Returns the entry for `node` in StatementState::record_uses, or null if it is not recorded.
RecordUse* find_recorded_use(StatementState& state, const ast::Expression& node);
// Returns the names that `node` has for the first fields of `record_type`. It sees no other fields.
std::vector<std::string> list_field_names(StatementState& state, const ast::Expression& node,
                                          TypeId record_type);

// Binds `query`, which is that of `view`. Throws SqlError.
RecordUses list_record_uses(BindingContext context, const RelationDescriptor& view,
                            const ast::SelectStatement& query, bool uses_original_rows);

inline constexpr std::string_view kUnusedColumnPrefix = "unused_column_";

// Returns an alias for each column of the function `item`, whose records have `field_count` fields.
// Those after `original_names` get names that the query does not use.
std::vector<std::string> list_function_aliases(const ast::FromItem& item,
                                               std::vector<std::string> original_names,
                                               size_t field_count);

}  // namespace tessera
