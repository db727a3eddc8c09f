#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "common/pool_charge.h"
#include "sql/procedural/syntax_tree.h"
#include "sql/routines/scalar_evaluator.h"
#include "types/defined_types.h"
#include "types/record_type_scope.h"

namespace tessera::procedural {

inline bool is_enum_or_domain(TypeId type) { return is_enum_type(type) || is_domain_type(type); }

// The variables of one call of a routine. A variable of type `record` has the type of its last
// value.
class VariableStore {
 public:
  // The values are charged to `pool`, unless that is null.
  VariableStore(const Routine& routine, ScalarEvaluator& evaluator, SharedMemoryPool* pool)
      : routine_(routine), evaluator_(evaluator), charge_(pool) {}
  virtual ~VariableStore() = default;

  // Looks up the declared types. Call it first. It reads and fills
  // ParsedRoutine::builtin_types.
  Task<> resolve_types(std::span<const DataType> parameter_types, DataType result_type,
                       std::span<DataType> builtin_types);
  // Whether DDL of any session can have changed a declared type, such as a table's row type.
  [[nodiscard]] virtual bool needs_type_refresh() const { return false; }
  // Converts the variables to the current versions of their declared types.
  virtual Task<> refresh_types() { co_return; }

  TypedValue get_value(const Target& target);
  [[nodiscard]] DataType get_type(const Target& target) const;

  // Returns the values of all variables, for set_value.
  [[nodiscard]] std::vector<TypedValue> copy_values() const;
  // Stores `value` without a conversion or a check.
  void set_value(VariableIndex variable, TypedValue value);
  void reset_value(VariableIndex variable) { set_value(variable, {{}, declared_types_[variable]}); }
  // Converts `value` to the target's type, and checks NOT NULL.
  Task<> assign_value(const Target& target, TypedValue value);
  // The same for a value that needs neither. Returns false, and has no effect, for any other.
  bool try_assign_value(VariableIndex variable, TypedValue& value);
  [[nodiscard]] bool is_expanded(const Target& target) const {
    return expanded_arrays_.contains(target.variable);
  }
  // For an array that try_expand_array has accepted.
  [[nodiscard]] Value get_element(const Target& target, const Value& subscript) const;
  // Prepares an array for try_set_element, and returns its size. Returns nothing if that would
  // fail.
  std::optional<size_t> try_expand_array(const Target& target);
  // Replaces or appends an element of a one-dimensional array in constant time. `element` has the
  // array's element type. Returns false, and has no effect, for any other assignment.
  bool try_set_element(const Target& target, const Value& subscript, const Value& element);
  // An empty `row` makes all `columns` NULL.
  Task<> assign_row(const TargetList& targets, std::span<const Value> row,
                    const std::vector<ResultColumn>& columns);

 protected:
  Task<DataType> resolve_type(const Variable& variable, DataType& builtin_type);
  // For a type that is not built in.
  virtual Task<DataType> look_up_type(const TypeReference& reference) = 0;
  // As in PostgreSQL, a row keeps its type after DDL has replaced the declared one, until it is
  // assigned as a whole.
  [[nodiscard]] bool has_replaced_type(VariableIndex index) const {
    const TypeId type = declared_types_[index].id;
    return is_composite_type(type) && is_composite_type(values_[index].type.id) &&
           get_type_oid(type) != get_type_oid(values_[index].type.id);
  }

  const Routine& routine_;
  ScalarEvaluator& evaluator_;
  // Both are parallel to Routine::variables.
  std::vector<DataType> declared_types_;
  std::vector<TypedValue> values_;
  RecordTypeReferences record_types_;
  size_t parameter_count_ = 0;
  bool has_named_types_ = false;

 private:
  void add_byte_count(size_t added_count, size_t removed_count);
  TypeId intern_row_type(const std::vector<ResultColumn>& columns);
  // Throws 42703 if the row has no such field, and 55000 for a `record` without a value.
  [[nodiscard]] size_t find_field_index(const Target& target) const;
  [[nodiscard]] DataType get_field_type(VariableIndex variable, size_t field_index) const {
    return get_record_fields(values_[variable].type.id)[field_index].type;
  }

  // The elements of the arrays that try_set_element has changed since they were last read, from
  // subscript 1. They replace `values_`.
  absl::flat_hash_map<VariableIndex, Row> expanded_arrays_;
  // The last argument and result of intern_row_type.
  std::vector<ResultColumn> row_columns_;
  TypeId row_type_ = TypeId::kNone;
  // Of `values_` and `expanded_arrays_`.
  size_t byte_count_ = 0;
  PoolCharge charge_;
};

}  // namespace tessera::procedural
