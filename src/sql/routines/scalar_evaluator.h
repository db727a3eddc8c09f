#pragma once

#include <string>
#include <vector>

#include "sql/binder/binding_context.h"
#include "sql/executor/execution_context.h"

namespace tessera::procedural {

struct TypedValue {
  Value value;
  DataType type;
};

inline bool is_same_type(DataType left, DataType right) {
  return left == right && left.domain == right.domain && left.collation == right.collation;
}

// Evaluates the expressions of a routine that need no plan, and converts its values.
class ScalarEvaluator {
 public:
  struct Conversion {
    DataType source;
    DataType target;
    // Over one parameter.
    ExpressionPtr expression;
  };

  // `builtin_conversions`, if any, keeps the conversions between built-in types for the later
  // evaluators of this thread.
  explicit ScalarEvaluator(std::vector<Conversion>* builtin_conversions)
      : builtin_conversions_(builtin_conversions) {}
  virtual ~ScalarEvaluator() = default;

  // The caller sets these before evaluate_expression.
  Row& get_parameters() { return context_.parameters; }
  // `expression` has no column and no subquery.
  virtual Task<Value> evaluate_expression(const Expression& expression) = 0;
  // The same if is_arithmetic_expression holds.
  Value evaluate_arithmetic(const Expression& expression) {
    context_.membership_indexes.clear();
    return tessera::evaluate_expression(expression, {}, context_);
  }

  // False if convert_value would return `source.value`.
  static bool needs_conversion(const TypedValue& source, DataType target);
  // Uses the assignment cast or, if there is none, the text format. Rows are converted by position.
  Task<Value> convert_value(TypedValue source, DataType target);
  // Returns a value of the record type `target`. `types` are those of `fields`.
  Task<Value> convert_fields(Row fields, std::span<const DataType> types, TypeId target);
  // `source` is not NULL.
  Task<std::string> format_text(const TypedValue& source);
  // Returns null if the value must be converted through its text.
  ExpressionPtr find_or_bind_conversion(DataType source, DataType target);

 protected:
  [[nodiscard]] virtual BindingContext create_binding_context() const = 0;
  // Precedes each conversion to `domain`, whose checks can call functions.
  virtual Task<> authorize_domain(TypeId /*domain*/) { co_return; }
  // Clears the caches that were built from earlier parameters.
  void clear_parameter_caches() {
    context_.membership_indexes.clear();
    context_.sorted_arrays.clear();
  }

  ExecutionContext context_;

 private:
  std::vector<Conversion>* const builtin_conversions_;
  std::vector<Conversion> conversions_;
};

}  // namespace tessera::procedural
