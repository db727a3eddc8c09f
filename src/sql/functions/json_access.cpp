#include "sql/functions/json_access.h"

#include "runtime/computation.h"
#include "sql/functions/array_functions.h"
#include "sql/functions/registry_builder.h"
#include "types/json_text.h"

// The functions that read parts of json and jsonb. `View` is JsonTextView or JsonbView.
namespace tessera {
namespace {

using enum TypeId;
using Values = std::span<const Value>;

template <typename View>
constexpr bool kIsBinary = std::is_same_v<View, JsonbView>;

template <typename View>
Value format_document(View document) {
  if constexpr (kIsBinary<View>) {
    std::string text;
    append_jsonb_text(document, text);
    return Value::from_string(text);
  } else {
    return document.to_value();
  }
}

// With `kAsText`, a string loses its quotes and null becomes NULL.
template <bool kAsText, typename View>
Value convert_part(const std::optional<View>& part) {
  if (!part || (kAsText && part->get_type() == JsonType::kNull)) return {};
  if (!kAsText) return part->to_value();
  return part->get_type() == JsonType::kString ? Value::from_string(part->get_string())
                                               : format_document(*part);
}

template <typename View>
std::optional<View> find_member(View document, std::string_view key) {
  return document.get_type() == JsonType::kObject ? document.find_member(key) : std::nullopt;
}

template <typename View>
std::optional<View> find_element(View document, std::optional<int64_t> index) {
  if (!index || document.get_type() != JsonType::kArray) return std::nullopt;
  const auto size = static_cast<int64_t>(document.get_size());
  if (*index < -size || *index >= size) return std::nullopt;
  return document.get_item(*index < 0 ? *index + size : *index);
}

template <typename View, bool kAsText>
Value get_member(const Value& document, std::string_view key) {
  return convert_part<kAsText>(find_member(View(document), key));
}

template <typename View, bool kAsText>
Value get_element(const Value& document, int64_t index) {
  const View view(document);
  // PostgreSQL stores a jsonb scalar as an array of one element.
  const bool is_own_element =
      kIsBinary<View> && view.get_type() < JsonType::kArray && (index == 0 || index == -1);
  return convert_part<kAsText>(is_own_element ? view : find_element(view, index));
}

template <typename View, bool kAsText, typename Path>
Value follow_path(const Value& document, Path path) {
  std::optional<View> part(document);
  for (const Value& step : path) {
    if (!part || step.is_null()) return {};
    // Each step scans the remaining text.
    if constexpr (!kIsBinary<View>) Computation::throw_if_interrupted();
    part = part->get_type() == JsonType::kArray
               ? find_element(*part, parse_path_index(step.get_string()))
               : find_member(*part, step.get_string());
  }
  return convert_part<kAsText>(part);
}

template <typename View>
View require_type(View document, JsonType type) {
  if (document.get_type() == type) return document;
  throw SqlError(SqlState::kInvalidParameterValue, "expected a JSON {} but got a JSON {}",
                 get_json_type_name(type), get_json_type_name(document.get_type()));
}

// Returns the array of `convert`(key, item) for the items of `container`, which must have `type`.
template <typename View, typename Converter>
Value list_items(View container, JsonType type, const Converter& convert) {
  ArrayBuilder results;
  require_type(container, type).visit_items([&](std::string_view key, View item) {
    results.append_element(convert(key, item));
  });
  return results.build_array();
}

template <typename View, bool kAsText>
Value list_elements(const Value& array) {
  return list_items(View(array), JsonType::kArray,
                    [](std::string_view, View item) { return convert_part<kAsText, View>(item); });
}

template <typename View, bool kAsText>
Value list_members(const Value& object) {
  return list_items(View(object), JsonType::kObject, [](std::string_view key, View item) {
    return make_record({Value::from_string(key), convert_part<kAsText, View>(item)});
  });
}

template <typename View>
Value list_keys(const Value& object) {
  return list_items(View(object), JsonType::kObject,
                    [](std::string_view key, View) { return Value::from_string(key); });
}

template <typename View>
Value convert_to_sql(const std::optional<View>& part, DataType type, const FormatContext& context);

template <typename View>
Value convert_to_record(View object, TypeId record_type, const Value& base,
                        const FormatContext& context);

// Appends the elements of `part`, which must have the dimensions `shape`.
template <typename View>
void append_sql_elements(View part, std::span<const ArrayDimension> shape, DataType element_type,
                         const FormatContext& context, ArrayBuilder& elements) {
  if (shape.empty())
    return elements.append_element(convert_to_sql<View>(part, element_type, context));
  if (part.get_type() != JsonType::kArray || std::cmp_not_equal(part.get_size(), shape[0].length))
    throw SqlError(SqlState::kInvalidTextRepresentation, "malformed JSON array");
  part.visit_items([&](std::string_view, View item) {
    append_sql_elements(item, shape.subspan(1), element_type, context, elements);
  });
}

// The nesting of the first element determines the dimensions. A deeper array is one element.
template <typename View>
Value convert_to_sql_array(View array, DataType type, const FormatContext& context) {
  ArrayShape shape;
  for (View part = array; part.get_type() == JsonType::kArray; part = part.get_item(0)) {
    shape.push_back({.length = static_cast<int32_t>(part.get_size())});
    check_dimension_count(shape.size());
    if (shape.back().length == 0) break;
  }
  ArrayBuilder elements;
  append_sql_elements(array, shape, {get_element_type(type.id), type.typmod}, context, elements);
  return elements.get_size() == 0 ? elements.build_array() : elements.build_array(shape);
}

template <typename View>
Value convert_to_sql(const std::optional<View>& part, DataType type, const FormatContext& context) {
  if (!part || part->get_type() == JsonType::kNull) return {};
  if (is_array_type(type.id) && part->get_type() == JsonType::kArray)
    return convert_to_sql_array(*part, type, context);
  if (is_record_type(type.id) && part->get_type() != JsonType::kString)
    return convert_to_record(*part, type.id, {}, context);
  const Value text =
      type.id == kJson || type.id == kJsonb ? format_document(*part) : convert_part<true>(part);
  return parse_text_value(text.get_string(), type, context);
}

// A field without a member has its value in `base`, which can be NULL.
template <typename View>
Value convert_to_record(View object, TypeId record_type, const Value& base,
                        const FormatContext& context) {
  require_type(object, JsonType::kObject);
  ArrayBuilder record;
  for (const auto& [name, type] : get_record_fields(record_type)) {
    const std::optional<View> member = object.find_member(name);
    const Value old_field = base.is_null() ? base : ArrayView(base).get_element(record.get_size());
    if (member && member->get_type() == JsonType::kObject && is_record_type(type.id)) {
      record.append_element(convert_to_record(*member, type.id, old_field, context));
    } else {
      record.append_element(member ? convert_to_sql(member, type, context) : old_field);
    }
  }
  return record.build_array();
}

// The arguments are the optional base record and the document.
template <typename View, bool kReturnsSet>
Value populate_records(Values arguments, FunctionContext& context) {
  const TypeId type = kReturnsSet ? get_element_type(context.result_type) : context.result_type;
  if (type == kNone || !is_record_type(type))
    throw SqlError(SqlState::kDatatypeMismatch, "first argument must be a row type");
  const Value base = arguments.size() > 1 ? arguments.front() : Value();
  if (arguments.back().is_null()) return kReturnsSet ? Value() : base;
  const auto convert_object = [&](std::string_view, View object) {
    return convert_to_record(object, type, base, context);
  };
  const View document(arguments.back());
  return kReturnsSet ? list_items(document, JsonType::kArray, convert_object)
                     : convert_object("", document);
}

template <typename View, bool kReturnsSet>
void add_record_functions(RegistryBuilder& builder, TypeId type, const std::string& prefix) {
  const std::string noun = kReturnsSet ? "recordset" : "record";
  constexpr auto kPopulate = kFunction<populate_records<View, kReturnsSet>>;
  const auto add_function = [&](const std::string& verb, std::vector<TypeId> types,
                                TypeId result_type) {
    ScalarFunction& function =
        builder.add_typed_function(prefix + verb + noun, std::move(types), result_type, kPopulate);
    function.is_strict = result_type == kRecord;
    function.returns_set = kReturnsSet;
    function.parses_result = true;
  };
  add_function("to_", {type}, kRecord);
  add_function("populate_", {kAnyElement, type}, kAnyElement);
}

template <typename View, bool kAsText>
void add_extractions(RegistryBuilder& builder, TypeId type, TypeId result_type,
                     const std::string& prefix) {
  const std::string suffix = kAsText ? "_text" : "";
  builder.add_function(kAsText ? "->>" : "->", {type, kText}, result_type,
                       kFunction<get_member<View, kAsText>>);
  builder.add_function(kAsText ? "->>" : "->", {type, kInt4}, result_type,
                       kFunction<get_element<View, kAsText>>);
  builder.add_function(kAsText ? "#>>" : "#>", {type, kTextArray}, result_type,
                       [](const Value& document, const Value& path) {
                         return follow_path<View, kAsText>(document, ArrayView(path));
                       });
  builder
      .add_function(prefix + "extract_path" + suffix, {type, kText}, result_type,
                    kFunction<follow_path<View, kAsText, Values>>)
      .is_variadic = true;
  builder
      .add_set_function(prefix + "array_elements" + suffix, {type}, result_type,
                        kFunction<list_elements<View, kAsText>>)
      .result_fields = {{"value", result_type}};
  builder
      .add_set_function(prefix + "each" + suffix, {type}, kRecord,
                        kFunction<list_members<View, kAsText>>)
      .result_fields = {{"key", kText}, {"value", result_type}};
}

template <typename View>
void add_access_functions(RegistryBuilder& builder, TypeId type, const std::string& prefix) {
  add_extractions<View, false>(builder, type, type, prefix);
  add_extractions<View, true>(builder, type, kText, prefix);
  builder.add_set_function(prefix + "object_keys", {type}, kText, kFunction<list_keys<View>>);
  builder.add_function(prefix + "typeof", {type}, kText, [](const Value& document) {
    return get_json_type_name(View(document).get_type());
  });
  builder.add_function(prefix + "array_length", {type}, kInt4, [](const Value& array) {
    return require_type(View(array), JsonType::kArray).get_size();
  });
  add_record_functions<View, false>(builder, type, prefix);
  add_record_functions<View, true>(builder, type, prefix);
}

}  // namespace

void register_json_access_functions(RegistryBuilder& builder) {
  add_access_functions<JsonTextView>(builder, kJson, "json_");
  add_access_functions<JsonbView>(builder, kJsonb, "jsonb_");
}

}  // namespace tessera
