#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <deque>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/parser/ast.h"
#include "sql/plan/plan.h"

namespace tessera {

// What a nested query takes from the queries around it. Each such value becomes a variable.
struct Correlation {
  // The number of variables of the statement.
  uint32_t& variable_count;
  // The query is a subquery in an expression, which also has its own variable for each variable of
  // an enclosing query, so that `bindings` determine its result.
  bool is_expression = false;
  std::vector<VariableBinding> bindings;
  // Parallel to `bindings`: the qualifier and name of the reference, or empty strings. They are
  // copies, because a reference can be part of a temporary syntax tree. An expanded column has no
  // name, and a qualifier that describes it.
  std::vector<std::pair<std::string, std::string>> names;
  // Also set by uses that have no binding: outer variables, work tables and correlated WITH
  // queries.
  bool is_correlated = false;

  // Returns the expression that stands for `value` within the query.
  ExpressionPtr capture_value(ExpressionPtr value, std::string_view qualifier = {},
                              std::string_view name = {});
};

// The name of a WITH query.
struct CommonTableName {
  enum class State : uint8_t {
    // A later query of WITH RECURSIVE.
    kPending,
    // The query itself, outside of its recursive term.
    kInNonRecursiveTerm,
    kInRecursiveTerm,
    kBound,
  };
  const ast::CommonTable* syntax = nullptr;
  State state = State::kPending;
  std::vector<ResultColumn> columns;
  // In StatementState::ctes, or with kInRecursiveTerm that of the work table.
  uint32_t index = 0;
  bool is_correlated = false;
  bool has_recursive_reference = false;
};

// A whole-row reference is NULL, and not a record of NULLs, in the rows that an outer join adds.
// Only a column that is otherwise never NULL tells them apart. If a FROM item has none, this is
// thrown, and the statement is bound again with such a column in every item that is not a table.
struct MissingPresenceMarker : SqlError {
  MissingPresenceMarker()
      : SqlError(
            SqlState::kFeatureNotSupported,
            "this whole-row reference to the nullable side of an outer join is not supported") {}
};

// The names that one query level can use: the columns of its FROM items, numbered consecutively,
// and WITH queries. All names are borrowed and must outlive the scope.
class Scope {
 public:
  struct Column {
    // Empty for a column of a join without an alias.
    std::string_view relation_name;
    std::string_view name;
    DataType type;
    // As in ResultColumn.
    uint32_t relation_oid = 0;
    int16_t column_number = 0;
    // A join with USING has replaced it, except in qualified references.
    bool needs_qualifier = false;
    uint32_t index = 0;
    // For a column of USING, which has no `index`.
    ExpressionPtr merged_value;
    // A system column, which * omits.
    bool is_hidden = false;
    // If not null, make_value sets it.
    bool* is_used = nullptr;
    // That of Relation.
    std::string_view schema{};
    // The name in the row type of a table or view, which a column alias does not change.
    std::string_view declared_name{};

    [[nodiscard]] ExpressionPtr make_value() const {
      if (is_used != nullptr) *is_used = true;
      return merged_value ? merged_value : make_column(index, type);
    }
  };
  struct Relation {
    std::string_view name;
    // Null unless it is a table.
    const RelationDescriptor* table = nullptr;
    uint32_t first_column = 0;
    // It is a function that returns no record.
    bool is_scalar = false;
    // It is on the nullable side of an outer join.
    bool is_nullable = false;
    // Empty unless it is a table or view without an alias.
    std::string_view schema{};
    // A column that only an outer join makes NULL, or null.
    ExpressionPtr presence_marker = nullptr;
    // The table or view whose columns all follow `first_column`, or null.
    const RelationDescriptor* row_source = nullptr;
    // The result type of a function, if it is a composite type with exactly these columns.
    std::optional<DataType> function_row_type{};
    // It is a function with a composite result type and WITH ORDINALITY.
    bool has_numbered_rows = false;
    // The position of the call if it is a function whose aliases differ from its fields, or 0.
    int aliased_call_position = 0;
    // See row_address.h.
    bool has_row_address = false;
    // The last element of ColumnUses::reads, or null.
    bool* is_row_used = nullptr;
  };
  struct WholeRow {
    std::vector<Column> columns;
    bool is_scalar = false;
    // Null unless the relation is nullable.
    ExpressionPtr presence_marker = nullptr;
    // Null unless it is a table.
    const RelationDescriptor* table = nullptr;
    // Those of Relation.
    std::optional<DataType> function_row_type{};
    bool has_numbered_rows = false;
    int aliased_call_position = 0;
  };
  // For the tables that a view names.
  struct ColumnAccess {
    // Later columns have no names.
    uint32_t visible_count;
    // If not null, has Column::is_used for each column.
    std::deque<bool>* uses;
    // If not null, has the names of the table and its columns.
    const ViewSource* source;
    // See StatementState::uses_original_rows.
    bool has_original_row;
  };
  static constexpr ColumnAccess kFullAccess{UINT32_MAX, nullptr, nullptr, false};
  // A position between two FROM items.
  struct Mark {
    size_t column_offset = 0;
    size_t relation_offset = 0;
  };

  // `parent` is the scope of the enclosing query, if any. A query that can use the parent's columns
  // needs a scope with a `correlation` between the two.
  explicit Scope(const Scope* parent = nullptr, Correlation* correlation = nullptr)
      : parent_(parent), correlation_(correlation) {}

  // Add a FROM item whose first columns are renamed to `column_aliases`. An empty `alias` stands
  // for the table's name.
  void add_table(const RelationDescriptor& relation, std::string_view alias = {},
                 std::span<const std::string> column_aliases = {},
                 ColumnAccess access = kFullAccess);
  void add_derived_table(std::string_view alias, std::span<const ResultColumn> columns,
                         std::span<const std::string> column_aliases = {});
  // Adds a view whose columns are `values` over the next `column_count` columns.
  void add_computed_view(const RelationDescriptor& view, std::string_view alias,
                         ExpressionList values, uint32_t column_count, ColumnAccess access);
  // Gives the last columns `names`, except within a whole row.
  void rename_last_columns(std::span<const ResultColumn> names);
  // Gives the last relation the system column `name`.
  void add_system_column(std::string_view name, ExpressionPtr value);
  // Numbers the shard and key columns of the last table, which have no names.
  void add_row_identity();
  // Numbers a nameless last column of the last relation as its `presence_marker`.
  void add_presence_marker() {
    relations_.back().presence_marker = make_column(column_count_++, TypeId::kBool);
  }
  void mark_nullable(Mark start, Mark end);
  Relation& get_last_relation() { return relations_.back(); }
  // Replaces the unqualified names since `start` with `columns`.
  void merge_columns(Mark start, std::vector<Column> columns);
  // Replaces all names since `start` with one relation.
  void add_join_alias(Mark start, std::string_view alias,
                      std::span<const std::string> column_aliases);
  // Throws 42712 if a relation from `start` to `middle` has the name of a later one.
  void validate_relation_names(Mark start, Mark middle) const;
  // Hides the names before `start`, until the next call.
  void set_visible_start(Mark start) { visible_start_ = start; }
  // Hides the names of the first relation, which is a table.
  void hide_first_relation() {
    const auto is_source_column = [&](const Column& column) {
      return column.relation_name != relations_[0].name;
    };
    visible_start_ = {
        static_cast<size_t>(std::ranges::find_if(columns_, is_source_column) - columns_.begin()),
        1};
  }
  void add_common_table(CommonTableName& name) { common_tables_.push_back(&name); }

  [[nodiscard]] const Scope* get_parent() const { return parent_; }
  [[nodiscard]] bool is_in_subquery_expression() const {
    return (correlation_ != nullptr && correlation_->is_expression) ||
           (parent_ != nullptr && parent_->is_in_subquery_expression());
  }
  [[nodiscard]] Mark get_mark() const { return {columns_.size(), relations_.size()}; }
  [[nodiscard]] uint32_t get_column_count() const { return column_count_; }
  [[nodiscard]] std::span<const Relation> get_relations() const { return relations_; }
  // Returns the columns between two marks that need no qualifier.
  [[nodiscard]] std::vector<Column> list_columns(Mark start, Mark end) const;
  // For error messages.
  [[nodiscard]] std::string format_column(uint32_t index) const;
  [[nodiscard]] const Relation* find_relation(std::string_view name,
                                              std::string_view schema = {}) const;

  // Looks up a kColumn in this level only. Throws 42702 if several columns match.
  [[nodiscard]] const Column* find_column(const ast::Expression& reference) const;
  // Also searches the enclosing queries. Returns null for the name of a relation, and throws
  // for any other name that is not a column.
  [[nodiscard]] ExpressionPtr resolve_column(const ast::Expression& reference) const;
  // Whether the kColumn stands for its ast::Expression::variable. Throws 42702 if that is
  // ambiguous.
  [[nodiscard]] bool resolves_to_variable(const ast::Expression& reference) const;
  [[nodiscard]] WholeRow resolve_whole_row(std::string_view relation_name) const;
  // Returns the columns that a kStar stands for.
  [[nodiscard]] std::vector<Column> expand_star(const ast::Expression& star) const;
  // Searches all levels. Throws 42P19 for a recursive reference from within a subquery.
  [[nodiscard]] CommonTableName* find_common_table(std::string_view name) const;

 private:
  void finish_relation(Relation relation, size_t column_offset,
                       std::span<const std::string> column_aliases);
  // Returns null unless `reference` is the ctid of a table of this level.
  [[nodiscard]] ExpressionPtr find_row_address(const ast::Expression& reference) const;
  // Returns null if an unqualified name is unknown.
  [[nodiscard]] ExpressionPtr find_value(const ast::Expression& reference) const;

  const Scope* parent_;
  Correlation* correlation_;
  absl::InlinedVector<Relation, 1> relations_;
  std::vector<Column> columns_;
  uint32_t column_count_ = 0;
  Mark visible_start_;
  std::vector<CommonTableName*> common_tables_;
};

// Whether PostgreSQL reserves `name` for a column that every table has, such as ctid.
bool is_system_column_name(std::string_view name);

}  // namespace tessera
