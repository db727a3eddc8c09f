#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "common/sql_error.h"
#include "sql/functions/array_functions.h"
#include "sql/functions/internal_functions.h"
#include "sql/functions/registry_builder.h"
#include "sql/functions/substring_search.h"
#include "types/comparison.h"
#include "types/utf8.h"

namespace tessera {
namespace {

using enum TypeId;
using Values = std::span<const Value>;

// Up to this many elements, a linear search is faster than a hash table.
constexpr size_t kMaxLinearSearchSize = 8;

bool is_empty_array(const Value& array) {
  return array.is_null() || ArrayView(array).get_size() == 0;
}

// Returns the lower bound of an array that has at most one dimension.
int32_t get_list_lower_bound(const ArrayView& array, SqlState sqlstate, std::string_view message) {
  if (array.get_shape().size() > 1) throw SqlError(sqlstate, "{}", message);
  return array.get_size() == 0 ? 1 : array.get_shape()[0].lower_bound;
}

Value insert_element(const Value& array, const Value& element, bool is_first) {
  if (array.is_null()) return make_array({&element, 1});
  const ArrayView view(array);
  const int32_t lower_bound = get_list_lower_bound(
      view, SqlState::kDataException, "argument must be empty or one-dimensional array");
  ArrayBuilder builder;
  if (is_first) builder.append_element(element);
  builder.append_elements(view);
  if (!is_first) builder.append_element(element);
  return builder.build_array(lower_bound);
}

Value concatenate_arrays(const Value& left, const Value& right) {
  if (right.is_null()) return left;
  if (is_empty_array(left)) return right;
  if (is_empty_array(right)) return left;
  const ArrayView left_view(left);
  const ArrayView right_view(right);
  const bool is_right_larger = right_view.get_shape().size() > left_view.get_shape().size();
  ArrayShape shape = (is_right_larger ? right_view : left_view).get_shape();
  std::span<const ArrayDimension> other = (is_right_larger ? left_view : right_view).get_shape();
  const bool has_same_rank = other.size() == shape.size();
  shape[0].length += has_same_rank ? other[0].length : 1;
  if (!std::ranges::equal(std::span(shape).subspan(1), other.subspan(has_same_rank))) {
    throw SqlError(SqlState::kArraySubscriptError, "cannot concatenate incompatible arrays");
  }
  ArrayBuilder builder;
  builder.append_elements(left_view);
  builder.append_elements(right_view);
  return builder.build_array(shape);
}

// Whether any (or without `kIsAny`, every) element of `candidates` is an element of `array`.
template <bool kIsAny>
bool test_membership(const Value& array, const Value& candidates) {
  const Row elements = ArrayView(array).list_elements();
  const ArrayView candidate_view(candidates);
  absl::flat_hash_set<Values, RowHash, RowEqual> index;
  if (std::min(elements.size(), candidate_view.get_size()) > kMaxLinearSearchSize) {
    index.reserve(elements.size());
    for (const Value& element : elements) index.emplace(&element, 1);
  }
  for (const Value& candidate : candidate_view) {
    const auto is_equal = [&](const Value& element) {
      return are_values_equal(element, candidate);
    };
    const bool is_found =
        !candidate.is_null() && (index.empty() ? std::ranges::any_of(elements, is_equal)
                                               : index.contains(Values(&candidate, 1)));
    if (is_found == kIsAny) return kIsAny;
  }
  return !kIsAny;
}

template <auto kProperty>
Value get_dimension_property(const Value& array, int64_t number) {
  const ArrayShape shape = ArrayView(array).get_shape();
  if (number < 1 || number > std::ssize(shape)) return {};
  return Value::from_integer(std::invoke(kProperty, shape[number - 1]));
}

Value format_dimensions(const Value& array) {
  const ArrayView view(array);
  std::string text;
  for (const ArrayDimension& dimension : view.get_shape()) {
    text += fmt::format("[{}:{}]", dimension.lower_bound, dimension.get_upper_bound());
  }
  return text.empty() ? Value() : Value::from_string(text);
}

// Calls `visit` with the subscript of each element that equals `target`, while it returns true.
template <typename Visitor>
void visit_positions(const Value& array, const Value& target, Visitor visit) {
  const ArrayView view(array);
  int64_t subscript =
      get_list_lower_bound(view, SqlState::kFeatureNotSupported,
                           "searching for elements in multidimensional arrays is not supported");
  for (const Value& element : view) {
    if (are_values_equal(element, target) && !visit(subscript)) return;
    ++subscript;
  }
}

Value find_position(const Value& array, const Value& target, Values optional_start) {
  Value position;
  if (is_empty_array(array)) return position;
  if (!optional_start.empty() && optional_start[0].is_null() &&
      ArrayView(array).get_shape().size() == 1) {
    throw SqlError(SqlState::kNullValueNotAllowed, "initial position must not be null");
  }
  visit_positions(array, target, [&](int64_t subscript) {
    if (optional_start.empty() || subscript >= optional_start[0].get_integer()) {
      position = Value::from_integer(subscript);
    }
    return position.is_null();
  });
  return position;
}

Value find_positions(const Value& array, const Value& target) {
  if (array.is_null()) return {};
  ArrayBuilder positions;
  visit_positions(array, target, [&](int64_t subscript) {
    positions.append_element(Value::from_integer(subscript));
    return true;
  });
  return positions.build_array();
}

Value remove_elements(const Value& array, const Value& target) {
  if (array.is_null()) return {};
  const ArrayView view(array);
  const int32_t lower_bound =
      get_list_lower_bound(view, SqlState::kFeatureNotSupported,
                           "removing elements from multidimensional arrays is not supported");
  ArrayBuilder builder;
  for (const Value& element : view) {
    if (!are_values_equal(element, target)) builder.append_element(element);
  }
  return builder.build_array(lower_bound);
}

Value replace_elements(const Value& array, const Value& target, const Value& replacement) {
  if (array.is_null()) return {};
  return transform_array(array, [&](const Value& element) {
    return are_values_equal(element, target) ? replacement : element;
  });
}

// The arguments are the lengths and optionally the lower bounds.
Value fill_array(const Value& element, Values arguments) {
  if (std::ranges::any_of(arguments, &Value::is_null)) {
    throw SqlError(SqlState::kNullValueNotAllowed,
                   "dimension array or low bound array cannot be null");
  }
  ArrayShape shape;
  for (const Value& argument : arguments) {
    const ArrayView numbers(argument);
    if (numbers.get_shape().size() == 1 && std::ranges::any_of(numbers, &Value::is_null)) {
      throw SqlError(SqlState::kNullValueNotAllowed, "dimension values cannot be null");
    }
    const bool has_lengths = &argument == arguments.data();
    if (numbers.get_shape().size() > 1 || (!has_lengths && numbers.get_size() != shape.size())) {
      throw SqlError(SqlState::kArraySubscriptError, "wrong number of array subscripts");
    }
    check_dimension_count(numbers.get_size());
    shape.resize(numbers.get_size());
    for (size_t index = 0; index < shape.size(); ++index) {
      const Value number = numbers.get_element(index);
      (has_lengths ? shape[index].length : shape[index].lower_bound) =
          static_cast<int32_t>(number.get_integer());
    }
  }
  ArrayBuilder builder;
  for (size_t count = count_array_elements(shape); count > 0; --count)
    builder.append_element(element);
  return builder.build_array(shape);
}

Value join_elements(const Value& array, const Value& delimiter, Values optional_null_text,
                    FunctionContext& context) {
  if (array.is_null() || delimiter.is_null()) return {};
  const TypeId element_type = get_element_type(context.argument_types[0]);
  const bool skips_nulls = optional_null_text.empty() || optional_null_text[0].is_null();
  std::string text;
  std::string_view separator;
  for (const Value& element : ArrayView(array)) {
    if (element.is_null() && skips_nulls) continue;
    text += std::exchange(separator, delimiter.get_string());
    if (element.is_null()) {
      text += optional_null_text[0].get_string();
    } else {
      append_text_value(element, element_type, context, text);
    }
    check_value_size(text.size());
  }
  return Value::from_string(text);
}

// A NULL delimiter separates the characters.
Value split_string(const Value& string, const Value& delimiter, Values optional_null_text) {
  if (string.is_null()) return {};
  ArrayBuilder parts;
  const auto add_part = [&](std::string_view text, bool /*is_last*/) {
    const Value part = Value::from_string(text);
    parts.append_element(!optional_null_text.empty() && part == optional_null_text[0] ? Value()
                                                                                      : part);
  };
  std::string_view text = string.get_string();
  if (!delimiter.is_null() && !text.empty()) visit_parts(text, delimiter.get_string(), add_part);
  while (delimiter.is_null() && !text.empty()) add_part(consume_first_character(text), false);
  return parts.build_array();
}

Value list_subscripts(const Value& array, int64_t number, Values optional_reverse) {
  const ArrayShape shape = ArrayView(array).get_shape();
  if (number < 1 || number > std::ssize(shape)) return {};
  const ArrayDimension dimension = shape[number - 1];
  const bool is_reversed = !optional_reverse.empty() && optional_reverse[0].get_bool();
  ArrayBuilder subscripts;
  for (int64_t index = 0; index < dimension.length; ++index) {
    subscripts.append_element(Value::from_integer(is_reversed ? dimension.get_upper_bound() - index
                                                              : dimension.lower_bound + index));
  }
  return subscripts.build_array();
}

Value number_elements(const Value& array) {
  int64_t number = 0;
  return transform_array(array, [&](const Value& element) {
    return make_record({element, Value::from_integer(++number)});
  });
}

// The binder passes the texts of the OID, the column list and the row filter of each table.
Value describe_published_tables(const Value& texts) {
  const Row fields = ArrayView(texts).list_elements();
  const auto parse_field = [&](size_t index, TypeId type) {
    return fields[index].is_null() ? Value()
                                   : parse_text_value(fields[index].get_string(), type, {});
  };
  ArrayBuilder tables;
  for (size_t index = 0; index + 2 < fields.size(); index += 3) {
    tables.append_element(
        make_record({parse_field(index, TypeId::kOid), parse_field(index + 1, TypeId::kInt2Vector),
                     fields[index + 2]}));
  }
  return tables.build_array();
}

Value split_options(const Value& options) {
  return transform_array(options, [](const Value& option) {
    const std::string_view text = option.get_string();
    const size_t offset = text.find('=');
    return make_record(
        {Value::from_string(text.substr(0, offset)),
         offset == std::string_view::npos ? Value() : Value::from_string(text.substr(offset + 1))});
  });
}

void add_constructors(RegistryBuilder& builder) {
  for (const std::string_view name : {kMakeArray, kMakeRecord}) {
    builder.add_internal_function(name, [](Values values) { return make_array(values); })
        .is_strict = false;
  }
  builder.add_internal_function(kStackArrays, kFunction<stack_arrays>).is_strict = false;
  builder
      .add_internal_function(kTestRecordFields,
                             [](const Value& record, bool is_null) {
                               if (record.is_null()) return is_null;
                               return std::ranges::all_of(
                                   ArrayView(record),
                                   [&](const Value& field) { return field.is_null() == is_null; });
                             })
      .is_strict = false;
  builder.add_lenient_function("array_fill", {kAnyElement, kInt4Array}, kAnyArray,
                               kFunction<fill_array>);
  builder.add_lenient_function("array_fill", {kAnyElement, kInt4Array, kInt4Array}, kAnyArray,
                               kFunction<fill_array>);
  for (const bool is_operator : {false, true}) {
    builder.add_lenient_function(is_operator ? "||" : "array_append",
                                 {kAnyCompatibleArray, kAnyCompatible}, kAnyCompatibleArray,
                                 [](const Value& array, const Value& element) {
                                   return insert_element(array, element, false);
                                 });
    builder.add_lenient_function(is_operator ? "||" : "array_prepend",
                                 {kAnyCompatible, kAnyCompatibleArray}, kAnyCompatibleArray,
                                 [](const Value& element, const Value& array) {
                                   return insert_element(array, element, true);
                                 });
    builder.add_lenient_function(is_operator ? "||" : "array_cat",
                                 {kAnyCompatibleArray, kAnyCompatibleArray}, kAnyCompatibleArray,
                                 kFunction<concatenate_arrays>);
  }
}

void add_searches(RegistryBuilder& builder) {
  const size_t first_index = builder.functions.size();
  builder.add_function("@>", {kAnyArray, kAnyArray}, kBool, kFunction<test_membership<false>>);
  builder.add_function("<@", {kAnyArray, kAnyArray}, kBool,
                       [](const Value& candidates, const Value& array) {
                         return test_membership<false>(array, candidates);
                       });
  builder.add_function("&&", {kAnyArray, kAnyArray}, kBool, kFunction<test_membership<true>>);
  builder.add_lenient_function("array_position", {kAnyCompatibleArray, kAnyCompatible}, kInt4,
                               kFunction<find_position>);
  builder.add_lenient_function("array_position", {kAnyCompatibleArray, kAnyCompatible, kInt4},
                               kInt4, kFunction<find_position>);
  builder.add_lenient_function("array_positions", {kAnyCompatibleArray, kAnyCompatible}, kInt4Array,
                               kFunction<find_positions>);
  builder.add_lenient_function("array_remove", {kAnyCompatibleArray, kAnyCompatible},
                               kAnyCompatibleArray, kFunction<remove_elements>);
  builder.add_lenient_function("array_replace",
                               {kAnyCompatibleArray, kAnyCompatible, kAnyCompatible},
                               kAnyCompatibleArray, kFunction<replace_elements>);
  for (ScalarFunction& function : std::span(builder.functions).subspan(first_index))
    function.compares_arguments = true;
}

}  // namespace

Value stack_arrays(Values arrays) {
  if (std::ranges::all_of(arrays, is_empty_array)) return make_array({});
  ArrayShape shape;
  ArrayBuilder builder;
  for (const Value& array : arrays) {
    if (!array.is_null() && &array == arrays.data()) shape = ArrayView(array).get_shape();
    if (is_empty_array(array) || ArrayView(array).get_shape() != shape) {
      throw SqlError(
          SqlState::kArraySubscriptError,
          "multidimensional arrays must have array expressions with matching dimensions");
    }
    builder.append_elements(ArrayView(array));
  }
  shape.insert(shape.begin(), {static_cast<int32_t>(arrays.size())});
  return builder.build_array(shape);
}

void register_array_functions(RegistryBuilder& builder) {
  add_constructors(builder);
  add_searches(builder);
  builder.add_function("array_length", {kAnyArray, kInt4}, kInt4,
                       kFunction<get_dimension_property<&ArrayDimension::length>>);
  builder.add_function("array_lower", {kAnyArray, kInt4}, kInt4,
                       kFunction<get_dimension_property<&ArrayDimension::lower_bound>>);
  builder.add_function("array_upper", {kAnyArray, kInt4}, kInt4,
                       kFunction<get_dimension_property<&ArrayDimension::get_upper_bound>>);
  builder.add_function("array_dims", {kAnyArray}, kText, kFunction<format_dimensions>);
  builder.add_function("array_ndims", {kAnyArray}, kInt4, [](const Value& array) {
    return is_empty_array(array) ? Value()
                                 : Value::from_integer(std::ssize(ArrayView(array).get_shape()));
  });
  builder.add_function("cardinality", {kAnyArray}, kInt4,
                       [](const Value& array) { return ArrayView(array).get_size(); });
  for (const auto& types : {std::vector{kAnyArray, kText}, {kAnyArray, kText, kText}}) {
    builder.add_typed_function("array_to_string", types, kText, kFunction<join_elements>)
        .is_strict = false;
  }
  for (const auto& types : {std::vector{kText, kText}, {kText, kText, kText}}) {
    builder.add_lenient_function("string_to_array", types, kTextArray, kFunction<split_string>);
    builder.add_set_function("string_to_table", types, kText, kFunction<split_string>).is_strict =
        false;
  }
  builder.add_set_function("unnest", {kAnyArray}, kAnyElement,
                           [](const Value& array) { return array; });
  builder.add_set_function("generate_subscripts", {kAnyArray, kInt4}, kInt4,
                           kFunction<list_subscripts>);
  builder.add_set_function("generate_subscripts", {kAnyArray, kInt4, kBool}, kInt4,
                           kFunction<list_subscripts>);
  builder.add_set_function("_pg_expandarray", {kAnyArray}, kRecord, kFunction<number_elements>)
      .result_fields = {{"x", kAnyElement}, {"n", kInt4}};
  builder
      .add_set_function("tessera_describe_published_tables", {kTextArray}, kRecord,
                        kFunction<describe_published_tables>)
      .result_fields = {{"relid", kOid}, {"attrs", kInt2Vector}, {"qual", kPgNodeTree}};
  builder.add_set_function("pg_options_to_table", {kTextArray}, kRecord, kFunction<split_options>)
      .result_fields = {{"option_name", kText}, {"option_value", kText}};
}

}  // namespace tessera
