#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/executor/plan.h"
#include "sql/parser/ast.h"

namespace tessera {

// The names that one query level can use: the columns of its FROM items, numbered consecutively.
// All names are borrowed and must outlive the scope.
class Scope {
 public:
  struct Column {
    std::string_view relation_name;
    std::string_view name;
    DataType type;
    // As in ResultColumn.
    RelationId relation_id = 0;
    int16_t column_number = 0;
  };

  // `parent` is the scope of the enclosing query, if any.
  explicit Scope(const Scope* parent = nullptr) : parent_(parent) {}

  // Add a FROM item whose first columns are renamed to `column_aliases`. An empty `alias` stands
  // for the table's name.
  void add_table(const RelationDescriptor& relation, std::string_view alias = {},
                 std::span<const std::string> column_aliases = {});
  void add_derived_table(std::string_view alias, std::span<const ResultColumn> columns,
                         std::span<const std::string> column_aliases = {});

  [[nodiscard]] const Scope* get_parent() const { return parent_; }
  [[nodiscard]] const Column& get_column(uint32_t index) const { return columns_[index]; }
  [[nodiscard]] bool has_relation(std::string_view name) const;

  // Looks up a kColumn in this level only. Throws 42702 if several columns match.
  [[nodiscard]] std::optional<uint32_t> find_column(const ast::Expression& reference) const;
  // As find_column, but throws if there is none: 0A000 if it belongs to an enclosing query.
  [[nodiscard]] uint32_t resolve_column(const ast::Expression& reference) const;
  // Returns the indexes of the columns that a kStar stands for.
  [[nodiscard]] std::vector<uint32_t> expand_star(const ast::Expression& star) const;

 private:
  void finish_relation(std::string_view name, size_t first_column,
                       std::span<const std::string> column_aliases);
  // Throws unless `qualifier` is empty or names a FROM item of this level.
  void validate_qualifier(std::string_view qualifier) const;

  const Scope* parent_;
  absl::InlinedVector<std::string_view, 1> relation_names_;
  std::vector<Column> columns_;
};

// Whether PostgreSQL reserves `name` for a column that every table has, such as ctid.
bool is_system_column_name(std::string_view name);

}  // namespace tessera
