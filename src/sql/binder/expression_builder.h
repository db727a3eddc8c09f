#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/relation_descriptor.h"
#include "common/sql_error.h"
#include "sql/binder/binding_context.h"
#include "sql/binder/literal_types.h"
#include "sql/functions/resolution.h"
#include "sql/plan/expression.h"

namespace tessera {

// Builds the typed expressions of one statement: inserts casts, gives string literals, NULL and
// parameters the type of their context, and folds constants. All methods throw SqlError.
class ExpressionBuilder {
 public:
  // While one exists, expressions are built for a branch that might never be evaluated, so an
  // error in folding them is left for execution to raise.
  class ConditionalRegion {
   public:
    explicit ConditionalRegion(ExpressionBuilder& builder) : depth_(builder.conditional_depth_) {
      ++depth_;
    }
    ConditionalRegion(const ConditionalRegion&) = delete;
    ConditionalRegion& operator=(const ConditionalRegion&) = delete;
    ~ConditionalRegion() { --depth_; }

   private:
    int& depth_;
  };

  ExpressionBuilder(const BindingContext& context, std::span<const DataType> parameter_types,
                    bool allows_undeclared_parameters);

  // Returns the number of ConditionalRegions that exist.
  [[nodiscard]] int get_conditional_depth() const { return conditional_depth_; }

  // Records that a predicate is expanded into comparisons, one of which uses `operand`. Throws
  // 54001 beyond a limit for the statement, because nested expansions grow exponentially.
  void count_repeated_operand(const Expression& operand);

  // Return a leaf, of type kUnknown unless the parameter has a type by now.
  ExpressionPtr build_string_literal(std::string_view text, int position);
  // A routine checks the domains of a variable when it assigns it, and not for an unset field.
  ExpressionPtr build_parameter(int number, int position, bool is_variable = false);
  [[nodiscard]] bool is_void_parameter(size_t number) const {
    return number - 1 < parameter_types_.size() && parameter_types_[number - 1].id == TypeId::kVoid;
  }

  // Returns null if `context` allows no cast to `target`.
  ExpressionPtr try_coerce(ExpressionPtr operand, DataType target, CastContext context);
  ExpressionPtr coerce(ExpressionPtr operand, DataType target,
                       CastContext context = CastContext::kImplicit);
  // For the argument of `construct`, such as WHERE or LIMIT.
  ExpressionPtr coerce_argument(ExpressionPtr operand, TypeId target, std::string_view construct);
  // `description` names the operand in the error message.
  ExpressionPtr coerce_to_column(ExpressionPtr operand, const ColumnDescriptor& column,
                                 std::string_view description = "expression");
  // Tests all constraints of the type of `value`, which an input function has produced.
  ExpressionPtr check_input(ExpressionPtr value);
  // The same for the result of a `call` with ScalarFunction::parses_result. It skips the fields
  // that keep their value in the call's base record.
  ExpressionPtr check_parsed_result(ExpressionPtr call, bool allows_session_calls);
  // Sets RelationUse::call_leaf for later domain checks. Only the builder of a statement may,
  // because the plan can have other copies of the expressions of any other builder.
  void track_domain_calls() { tracks_domain_calls_ = true; }
  // Sets BindingContext::literal_enum_types for the later literals, and returns the previous ones.
  std::span<const TypeId> exchange_literal_enum_types(std::span<const TypeId> types) {
    return std::exchange(literal_enum_types_, types);
  }
  // Gives an operand of type kUnknown the type text.
  ExpressionPtr resolve_unknown(ExpressionPtr operand);
  // Coerces `operands` to their common type, and returns it.
  DataType unify_types(std::span<ExpressionPtr> operands, std::string_view construct);
  void coerce_arguments(ExpressionList& arguments, std::span<const TypeId> types);
  // Like coerce_arguments, but a date beyond the range of timestamps is no error.
  void coerce_comparison_operands(ExpressionList& operands, std::span<const TypeId> types);

  // Returns the DataType::domain of the result of a polymorphic `function`, such as array_agg, and
  // tests the untyped `arguments` that get that domain.
  TypeId apply_polymorphic_domains(const FunctionSignature& signature,
                                   const ResolvedFunction& function, ExpressionList& arguments);
  ExpressionPtr build_call(const ResolvedFunction& function, ExpressionList arguments);
  ExpressionPtr build_operator(std::string_view symbol, ExpressionList operands);

  // `name` is from internal_functions.h.
  ExpressionPtr build_internal_call(std::string_view name, DataType type, ExpressionList arguments);
  // Without `names`, the fields are called f1, f2 and so on.
  ExpressionPtr build_record(ExpressionList values, std::span<const std::string_view> names = {},
                             bool is_relation_row = false);
  // For ROW(...). A conversion to a composite type gives its untyped `values` the fields' types.
  ExpressionPtr build_row_constructor(const ExpressionList& values);
  ExpressionPtr build_field(const ExpressionPtr& record, size_t index);
  // Returns all fields. Throws 42809 if `record` has another type.
  ExpressionList expand_record(const ExpressionPtr& record);

  // Ends the statement. Throws if a parameter has no type or a constant could not be computed.
  std::vector<DataType> finish_statement();

  LiteralTypes& get_literal_types() { return literal_types_; }
  // The types of the literals so far that are named types, arrays of them or regclass, by position.
  absl::btree_map<int, TypeId>& get_catalog_literals() { return catalog_literals_; }

  [[nodiscard]] const BindingContext& get_context() const { return context_; }

 private:
  class PopulatedRecordChecker;

  ExpressionPtr assign_leaf_type(const ExpressionPtr& leaf, DataType target);
  ExpressionPtr apply_conversion(ExpressionPtr operand, DataType target, CastContext context);
  // Returns `value` unless it has an OID alias type.
  [[nodiscard]] ExpressionPtr resolve_oid_alias(ExpressionPtr value) const;
  ExpressionPtr fold_constants(ExpressionPtr expression);

  // coerce_defined_types.cpp. The methods that check `value` return it, or raise a violation.
  ExpressionPtr coerce_to_defined_type(ExpressionPtr operand, DataType target, CastContext context);
  ExpressionPtr coerce_to_composite(const ExpressionPtr& record, TypeId target,
                                    CastContext context);
  // Undoes the effects of resolve_unknown on `leaf`, whose result the caller discards.
  void revert_leaf_type(const ExpressionPtr& leaf);
  // Returns NULL if `record` is NULL, and otherwise `build_result` of its fields.
  ExpressionPtr transform_record(const ExpressionPtr& record,
                                 absl::FunctionRef<ExpressionPtr(ExpressionList)> build_result);
  ExpressionPtr build_let(ExpressionKind kind, DataType type, ExpressionPtr value,
                          ExpressionPtr body);
  // Tests the fields of a composite value or of the elements of an array.
  ExpressionPtr check_fields(ExpressionPtr value);
  // `domain` is as in DataType.
  ExpressionPtr check_domain(ExpressionPtr value, TypeId domain);
  // Returns the body of a kLet that checks the constraints of `domain`, or null if it has none.
  ExpressionPtr bind_domain_tests(const DomainDefinition& domain);

  const BindingContext& context_;
  FunctionContext function_context_;
  std::vector<DataType> parameter_types_;
  // By index, the number of references to a parameter that have the type text.
  absl::flat_hash_map<uint32_t, int> text_parameter_counts_;
  // The arguments of build_row_constructor, by its result.
  absl::flat_hash_map<ExpressionPtr, ExpressionList> row_constructors_;
  // By domain, and by whether the tested value has a column.
  absl::flat_hash_map<std::pair<TypeId, bool>, ExpressionPtr> domain_tests_;
  bool allows_undeclared_parameters_;
  // The positions of the string literals, and of the parameter references that have no type yet.
  absl::flat_hash_map<ExpressionPtr, int> untyped_leaves_;
  LiteralTypes literal_types_;
  absl::btree_map<int, TypeId> catalog_literals_;
  std::span<const TypeId> literal_enum_types_;
  int conditional_depth_ = 0;
  bool tracks_domain_calls_ = false;
  size_t repeated_node_count_ = 0;
  // Raised last, because PostgreSQL folds constants after it has checked the whole statement.
  std::optional<SqlError> folding_error_;
};

// The session function that returns the name of the function with the OID of its argument if the
// current role lacks EXECUTE on it, and otherwise NULL.
inline constexpr std::string_view kDenialFinderName = "tessera_find_denied_function";

inline ExpressionPtr make_let_value(DataType type, uint32_t depth = 0) {
  return make_expression(ExpressionKind::kLetValue, type, {}, depth);
}

// Returns `value` with another DataType::domain, without testing any constraint.
ExpressionPtr set_domain(ExpressionPtr value, TypeId domain);

using TypeList = absl::InlinedVector<TypeId, 4>;
TypeList list_types(std::span<const ExpressionPtr> expressions);

// Whether two calls can share these operands, either of which can be null. Volatile ones are never
// equal, because each draws its own values.
bool are_operands_equal(const ExpressionPtr& left, const ExpressionPtr& right);

// Returns the kAnd or kOr of `operands`, or the operand if there is only one.
ExpressionPtr make_connective(ExpressionKind kind, ExpressionList operands);
// Returns NOT `operand` if `is_negated`, and otherwise `operand`.
ExpressionPtr negate_if(bool is_negated, ExpressionPtr operand);

}  // namespace tessera
