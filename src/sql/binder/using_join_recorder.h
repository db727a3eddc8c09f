#pragma once

#include <map>
#include <set>

#include "sql/binder/scope.h"

namespace tessera {

// Returns a qualified name that means `column` within `scope`, if there is one. `column` belongs to
// `owner`, which is `scope` or encloses it.
std::optional<ast::Expression> qualify_column(const Scope& scope, const Scope& owner,
                                              const Scope::Column& column);

// Collects what is needed to write the USING and NATURAL joins of a query with ON instead.
class UsingJoinRecorder {
 public:
  // The column `reference` of a FROM item, or else the first of `operands` that is not NULL.
  struct Column {
    DataType type;
    ast::Expression reference{};
    std::vector<Column> operands{};
  };

  // Records that `join` compares `left` with `right`, and replaces them with `merged`.
  void record_merge(const Scope& scope, const ast::Join& join, const Scope::Column& left,
                    const Scope::Column& right, const Scope::Column& merged);
  // Call it before the alias of `join` replaces the names since `start`.
  void record_alias(const Scope& scope, const ast::Join& join, Scope::Mark start);
  void record_reference(const Scope& scope, const ast::Expression& reference);
  // `item` is an item of a select list that has no alias.
  void record_output(const ast::Expression& item, const std::string& name);

  // The pairs of columns that each join compares.
  std::map<const ast::Join*, std::map<std::string, std::pair<Column, Column>>> comparisons;
  // The columns of each join that has an alias and contains USING. Only a subquery can merge them.
  std::map<const ast::Join*, std::vector<std::pair<std::string, Column>>> aliased_joins;
  // The meaning of each unqualified reference to a join column, by its position.
  std::map<int, Column> references;
  // The select list items that can have their name from such a reference.
  std::map<const ast::Expression*, std::string> output_names;
  // False if the query needs a join column that qualified names cannot express.
  bool is_complete = true;

 private:
  // `column` belongs to `owner`, which is `scope` or encloses it.
  Column describe_column(const Scope& scope, const Scope& owner, const Scope::Column& column);

  std::set<std::string> merged_names_;
  // By Scope::Column::merged_value.
  std::map<ExpressionPtr, Column> computed_columns_;
};

}  // namespace tessera
