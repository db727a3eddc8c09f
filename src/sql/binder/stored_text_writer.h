#pragma once

#include <absl/container/flat_hash_set.h>

#include "sql/binder/statement_state.h"

namespace tessera {

// If `row` is a constructor that expands the row of `table`, returns it with the present columns.
std::optional<ast::Expression> expand_table_rows(const ast::Expression& row,
                                                 const RelationDescriptor& table);

// Converts syntax that has just been bound with `state` to stored text (sql/plan/stored_text.h).
// Date and time literals keep the value that they have now, in this session's time zone. The
// placeholders of relations are unresolved.
class StoredTextWriter {
 public:
  // Takes the literals and type names that `state` has recorded.
  explicit StoredTextWriter(StatementState& state);

  // `expression` is over the columns of `table`.
  std::string write_expression(const ast::Expression& expression, const RelationDescriptor& table);
  // The same for a WHEN clause, whose references to the rows keep their qualifiers.
  std::string write_trigger_condition(const ast::Expression& condition,
                                      const RelationDescriptor& table);
  // See RewrittenNodes.
  [[nodiscard]] const ast::Expression* find_replacement(const ast::Expression& node) const {
    return rewritten_nodes_.find_replacement(node);
  }
  // These implement FormatHooks.
  std::string replace_literal(const ast::Expression& node);
  std::string replace_type(const ast::TypeName& type_name);
  [[nodiscard]] std::string replace_function_name(const ast::Expression& call) const;

  // Adds the named types and functions that the text so far uses.
  void add_references(RelationDescriptor& owner) const;

 private:
  std::string write_named_type(TypeId type);
  std::string write_typed_literal(const std::string& text, TypeId type);

  FormatContext format_context_;
  LiteralTypes literal_types_;
  absl::btree_map<int, TypeId> catalog_literals_;
  std::map<QualifiedName, TypeId> named_types_;
  std::map<int, std::shared_ptr<const RelationDescriptor>> called_functions_;
  RewrittenNodes rewritten_nodes_;
  // The first arguments of the sequence functions so far.
  absl::flat_hash_set<const ast::Expression*> sequence_arguments_;
  std::vector<TypeId> used_types_;
};

}  // namespace tessera
