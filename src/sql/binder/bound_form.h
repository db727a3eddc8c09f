#pragma once

#include "sql/binder/binding_context.h"

// A table stores each of its expressions twice: as text, which is displayed, and in bound form,
// which is evaluated. The bound form keeps its operators, casts and literal types when a release or
// a new overload would resolve the text differently. It is stored under a hash of the text and of
// the types that it uses. DDL replaces it if the text binds differently before and after the
// change.
namespace tessera {

// One default, generation expression, check, index key, index predicate or WHEN clause of a table.
struct ExpressionSite {
  // The numbers are part of the stored hash.
  enum class Kind : uint8_t {
    kColumnValue = 0,
    kCheck = 1,
    kIndexKey = 2,
    kIndexPredicate = 3,
    kTriggerCondition = 4
  };

  Kind kind = Kind::kColumnValue;
  std::string_view text;
  // For kColumnValue.
  const ColumnDescriptor* column = nullptr;
};

// Decodes the bound form. Binds the text if `table` has none, because DDL has yet to store it.
// Throws SqlError.
ExpressionPtr load_table_expression(const BindingContext& context, const RelationDescriptor& table,
                                    const ExpressionSite& site);

// Binds the text of `site` only for the uses that this records in `context`.
void record_bound_calls(const BindingContext& context, const RelationDescriptor& table,
                        const ExpressionSite& site);

// Adds the missing bound forms to `table`, and removes the unused ones. A text that does not bind
// gets none, and keeps failing the statements that need it. `previous` is the version whose forms
// `table` has. It can be null if the columns and references are unchanged.
void update_bound_expressions(const BindingContext& context, RelationDescriptor& table,
                              const RelationDescriptor* previous = nullptr);

}  // namespace tessera
