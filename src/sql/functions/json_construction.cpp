#include <cmath>

#include "runtime/computation.h"
#include "sql/functions/json_access.h"
#include "sql/functions/registry_builder.h"
#include "types/array.h"
#include "types/json_text.h"
#include "types/numeric.h"
#include "types/range.h"

// The functions that convert SQL values to json and jsonb. `Writer` is TextWriter or BinaryWriter.
namespace tessera {
namespace {

using enum TypeId;
using Values = std::span<const Value>;

bool is_container(const Value& value, TypeId type) {
  return value.get_kind() == ValueKind::kArray && !is_range_type(type);
}

// The punctuation of a container in json, which differs among PostgreSQL's functions.
struct Layout {
  std::string_view item_separator = ",";
  std::string_view key_separator = ":";
  // Follows the opening and precedes the closing bracket.
  std::string_view padding = {};
};

constexpr Layout kSpacedLayout = {", ", " : "};
constexpr Layout kMultilineLayout = {",\n "};

class TextWriter {
 public:
  void add_null() { start_item() += "null"; }
  void add_bool(bool value) { start_item() += value ? "true" : "false"; }
  void add_string(std::string_view text) { append_json_string(text, start_item()); }
  void add_json(std::string_view text) { start_item() += text; }
  void add_digits(std::string_view digits) { add_json(digits); }
  void add_document(JsonbView document) { append_jsonb_text(document, start_item()); }
  void start_line() { separator_ = ", \n "; }
  void add_key(std::string_view key) {
    add_string(key);
    separator_ = layout_.key_separator;
  }
  template <typename Function>
  void add_container(JsonType type, Layout layout, const Function& add_items) {
    start_item().append(type == JsonType::kObject ? "{" : "[").append(layout.padding);
    const Layout outer_layout = std::exchange(layout_, layout);
    separator_ = {};
    add_items();
    text_.append(layout.padding).append(type == JsonType::kObject ? "}" : "]");
    layout_ = outer_layout;
    separator_ = layout_.item_separator;
  }
  [[nodiscard]] Value build_document() const {
    check_value_size(text_.size());
    return Value::from_string(text_);
  }

 private:
  std::string& start_item() {
    check_value_size(text_.size());
    return text_ += std::exchange(separator_, layout_.item_separator);
  }

  std::string text_;
  Layout layout_;
  // Precedes the next key or value.
  std::string_view separator_;
};

class BinaryWriter : public JsonbBuilder {
 public:
  static void start_line() {}
  void add_digits(std::string_view digits) { add_number(parse_numeric_text(digits)); }
  template <typename Function>
  void add_container(JsonType type, Layout /*layout*/, const Function& add_items) {
    begin_container(type);
    add_items();
    end_container();
  }
};

// Timestamps are written as in ISO 8601, with a T and the minutes of the offset.
std::string format_scalar(const Value& value, TypeId type, const FormatContext& context) {
  if (type == kBool) return value.get_bool() ? "true" : "false";
  FormatContext iso_context = context;
  iso_context.styles.date_format = DateFormat::kIso;
  std::string text = format_value(value, type, iso_context);
  const size_t time_start =
      type == kTimestamp || type == kTimestamptz ? text.find(' ') : std::string::npos;
  if (time_start == std::string::npos) return text;
  text[time_start] = 'T';
  const size_t end = std::min(text.find(' '), text.size());
  if (type == kTimestamptz && text[end - 3] != ':') text.insert(end, ":00");
  return text;
}

template <typename Writer>
class ValueWriter {
 public:
  explicit ValueWriter(const FormatContext& context) : context_(context) {}

  void add_value(const Value& value, TypeId type, Layout layout = {}) {
    if (value.is_null()) return writer_.add_null();
    switch (type) {
      case kBool:
        return writer_.add_bool(value.get_bool());
      case kText:
      case kVarchar:
        return writer_.add_string(value.get_string());
      case kJson:
        return writer_.add_json(value.get_string());
      case kJsonb:
        return writer_.add_document(JsonbView(value));
      default:
        break;
    }
    if (is_container(value, type)) return add_array_or_record(value, type, layout);
    const bool is_number =
        is_integer_type(type) || (type == kNumeric && is_finite_numeric(value)) ||
        (value.get_kind() == ValueKind::kFloat && std::isfinite(value.get_float()));
    const std::string text = format_scalar(value, type, context_);
    is_number ? writer_.add_digits(text) : writer_.add_string(text);
  }

  void add_key(const Value& key, TypeId type,
               SqlState null_error = SqlState::kInvalidParameterValue) {
    if (key.is_null()) throw SqlError(null_error, "null value not allowed for object key");
    if (is_container(key, type) || type == kJson || type == kJsonb) {
      throw_invalid_json_argument("key value must be scalar, not array, composite, or json");
    }
    writer_.add_key(format_scalar(key, type, context_));
  }

  void start_line() { writer_.start_line(); }

  // Returns the container whose items `add_items` adds.
  template <typename Function>
  Value build_container(JsonType type, Layout layout, const Function& add_items) {
    writer_.add_container(type, layout, add_items);
    return build_document();
  }
  [[nodiscard]] Value build_document() const { return writer_.build_document(); }

 private:
  void add_array_or_record(const Value& value, TypeId type, Layout layout) {
    const ArrayView view(value);
    ArrayView::Iterator element = view.begin();
    if (is_array_type(type))
      return add_elements(view.get_shape(), element, get_element_type(type), layout);
    writer_.add_container(JsonType::kObject, layout, [&] {
      for (const RecordField& field : get_record_fields(type)) {
        if (field.name.empty())
          throw SqlError(SqlState::kFeatureNotSupported,
                         "converting a mixture of records with different field names to JSON is "
                         "not supported");
        writer_.add_key(field.name);
        add_value(*element, field.type.id);
        ++element;
      }
    });
  }

  void add_elements(std::span<const ArrayDimension> dimensions, ArrayView::Iterator& element,
                    TypeId type, Layout layout) {
    writer_.add_container(JsonType::kArray, layout, [&] {
      for (int32_t index = 0; !dimensions.empty() && index < dimensions[0].length; ++index) {
        if (dimensions.size() > 1) {
          add_elements(dimensions.subspan(1), element, type, {});
        } else {
          add_value(*element, type);
          ++element;
        }
      }
    });
  }

  Writer writer_;
  const FormatContext& context_;
};

template <typename Writer>
Value convert_value(const Value& value, Values optional_pretty, FunctionContext& context) {
  ValueWriter<Writer> writer(context);
  writer.add_value(
      value, context.argument_types[0],
      !optional_pretty.empty() && optional_pretty[0].get_bool() ? kMultilineLayout : Layout{});
  return writer.build_document();
}

template <typename Writer, JsonType kType>
Value build_from_arguments(Values arguments, FunctionContext& context) {
  if (kType == JsonType::kObject && arguments.size() % 2 != 0) {
    throw_invalid_json_argument("argument list must have even number of elements");
  }
  ValueWriter<Writer> writer(context);
  return writer.build_container(kType, kSpacedLayout, [&] {
    for (size_t index = 0; index < arguments.size(); ++index) {
      if (kType == JsonType::kObject && index % 2 == 0) {
        writer.add_key(arguments[index], context.argument_types[index]);
      } else {
        writer.add_value(arguments[index], context.argument_types[index]);
      }
    }
  });
}

// The arguments are one array of pairs, or an array of keys and one of values.
template <typename Writer>
Value build_from_arrays(Values arguments, FunctionContext& context) {
  const ArrayView keys(arguments.front());
  const ArrayView values(arguments.back());
  const ArrayShape& shape = keys.get_shape();
  const size_t stride = arguments.size() == 1 ? 2 : 1;
  if (shape.size() > stride || values.get_shape().size() != shape.size() ||
      keys.get_size() != values.get_size() || keys.get_size() % stride != 0 ||
      (shape.size() == 2 && shape[1].length != 2)) {
    throw SqlError(SqlState::kArraySubscriptError,
                   "array dimensions do not form pairs of a key and a value");
  }
  ValueWriter<Writer> writer(context);
  return writer.build_container(JsonType::kObject, kSpacedLayout, [&] {
    for (size_t index = 0; index < keys.get_size(); index += stride) {
      writer.add_key(keys.get_element(index), kText, SqlState::kNullValueNotAllowed);
      writer.add_value(values.get_element(index + stride - 1), kText);
    }
  });
}

template <typename Writer>
Value aggregate_elements(const CollectedRows& input, FunctionContext& context) {
  if (input.rows.empty()) return {};
  const TypeId type = input.fields[0].type.id;
  ValueWriter<Writer> writer(context);
  return writer.build_container(JsonType::kArray, kSpacedLayout, [&] {
    for (const Values& row : input.rows) {
      if (&row != input.rows.data() && is_container(row[0], type)) writer.start_line();
      writer.add_value(row[0], type);
    }
  });
}

template <typename Writer>
Value aggregate_members(const CollectedRows& input, FunctionContext& context) {
  if (input.rows.empty()) return {};
  ValueWriter<Writer> writer(context);
  return writer.build_container(JsonType::kObject, {", ", " : ", " "}, [&] {
    for (const Values row : input.rows) {
      writer.add_key(row[0], input.fields[0].type.id);
      writer.add_value(row[1], input.fields[1].type.id);
    }
  });
}

void add_scalar(JsonbView scalar, BinaryWriter& writer) { writer.add_document(scalar); }

void add_scalar(JsonTextView scalar, TextWriter& writer) {
  scalar.get_type() == JsonType::kString ? writer.add_string(scalar.get_string())
                                         : writer.add_json(scalar.get_text());
}

template <typename View, typename Writer>
void copy_without_nulls(View document, size_t depth, Writer& writer) {
  if (depth > kMaxJsonDepth) throw_json_too_deep();
  const JsonType type = document.get_type();
  if (type < JsonType::kArray) return add_scalar(document, writer);
  Computation::throw_if_interrupted();
  writer.add_container(type, {}, [&] {
    document.visit_items([&](std::string_view key, View item) {
      if (type == JsonType::kObject && item.get_type() == JsonType::kNull) return;
      if (type == JsonType::kObject) writer.add_key(key);
      copy_without_nulls(item, depth + 1, writer);
    });
  });
}

template <typename View, typename Writer>
void add_constructors(RegistryBuilder& builder, TypeId type, const std::string& name) {
  builder.add_typed_function("to_" + name, {kAnyElement}, type, kFunction<convert_value<Writer>>);
  for (const auto& types : {std::vector<TypeId>{}, {kAny}}) {
    const auto accept_any_arguments = [&](ScalarFunction& function) {
      function.is_strict = false;
      function.is_variadic = !types.empty();
    };
    accept_any_arguments(
        builder.add_typed_function(name + "_build_array", types, type,
                                   kFunction<build_from_arguments<Writer, JsonType::kArray>>));
    accept_any_arguments(
        builder.add_typed_function(name + "_build_object", types, type,
                                   kFunction<build_from_arguments<Writer, JsonType::kObject>>));
  }
  builder.add_function(name + "_object", {kTextArray}, type, kFunction<build_from_arrays<Writer>>);
  builder.add_function(name + "_object", {kTextArray, kTextArray}, type,
                       kFunction<build_from_arrays<Writer>>);
  builder.add_function(name + "_strip_nulls", {type}, type, [](const Value& document) {
    Writer writer;
    copy_without_nulls(View(document), 0, writer);
    return writer.build_document();
  });
  builder.add_aggregate(name + "_agg", {kAnyElement}, type).finalize_rows =
      aggregate_elements<Writer>;
  builder.add_aggregate(name + "_object_agg", {kAny, kAny}, type).finalize_rows =
      aggregate_members<Writer>;
}

}  // namespace

void register_json_constructors(RegistryBuilder& builder) {
  add_constructors<JsonTextView, TextWriter>(builder, kJson, "json");
  add_constructors<JsonbView, BinaryWriter>(builder, kJsonb, "jsonb");
  for (const auto& [name, type] :
       {std::pair("row_to_json", kRecord), {"array_to_json", kAnyArray}}) {
    builder.add_typed_function(name, {type}, kJson, kFunction<convert_value<TextWriter>>);
    builder.add_typed_function(name, {type, kBool}, kJson, kFunction<convert_value<TextWriter>>);
  }
}

}  // namespace tessera
