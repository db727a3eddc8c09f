#include <absl/container/flat_hash_set.h>

#include "sql/functions/internal_functions.h"
#include "sql/functions/json_access.h"
#include "sql/functions/registry_builder.h"
#include "types/array.h"
#include "types/json_text.h"
#include "types/numeric.h"

// Searching and modifying jsonb.
namespace tessera {
namespace {

using enum TypeId;
using Values = std::span<const Value>;

// Returns whether `predicate`(key, item) holds for an item of `container`.
template <typename Predicate>
bool has_item(JsonbView container, const Predicate& predicate) {
  const bool is_object = container.get_type() == JsonType::kObject;
  for (size_t index = 0, size = container.get_size(); index < size; ++index) {
    if (predicate(is_object ? container.get_key(index) : "", container.get_item(index)))
      return true;
  }
  return false;
}

bool contains_part(JsonbView document, JsonbView part) {
  if (document.get_type() != part.get_type()) return false;
  if (part.get_type() == JsonType::kNumber)
    return compare_numerics(document.get_number(), part.get_number()) == 0;
  if (!part.is_container()) return document.get_bytes() == part.get_bytes();
  return !has_item(part, [&](std::string_view key, JsonbView item) {
    if (part.get_type() == JsonType::kArray) {
      return !has_item(document, [&](std::string_view, JsonbView element) {
        return contains_part(element, item);
      });
    }
    const std::optional<JsonbView> member = document.find_member(key);
    return !member || !contains_part(*member, item);
  });
}

bool contains_document(const Value& document, const Value& part) {
  const JsonbView view(document);
  const JsonbView part_view(part);
  if (view.get_type() != JsonType::kArray || part_view.is_container())
    return contains_part(view, part_view);
  return has_item(
      view, [&](std::string_view, JsonbView element) { return contains_part(element, part_view); });
}

bool has_key(const Value& document, std::string_view key) {
  const JsonbView view(document);
  if (view.get_type() == JsonType::kObject) return view.find_member(key).has_value();
  const auto is_key = [&](std::string_view, JsonbView item) {
    return item.get_type() == JsonType::kString && item.get_string() == key;
  };
  return is_key("", view) || has_item(view, is_key);
}

template <bool kIsAny>
bool has_keys(const Value& document, const Value& keys) {
  for (const Value& key : ArrayView(keys)) {
    if (!key.is_null() && has_key(document, key.get_string()) == kIsAny) return kIsAny;
  }
  return !kIsAny;
}

Value concatenate_documents(const Value& left, const Value& right) {
  const JsonbView operands[] = {JsonbView(left), JsonbView(right)};
  const JsonType type = std::ranges::count(operands, JsonType::kObject, &JsonbView::get_type) == 2
                            ? JsonType::kObject
                            : JsonType::kArray;
  JsonbBuilder builder;
  builder.begin_container(type);
  for (const JsonbView operand : operands) {
    if (operand.get_type() == type) {
      operand.visit_items(
          [&](std::string_view key, JsonbView item) { builder.add_item(key, item); });
    } else {
      builder.add_document(operand);
    }
  }
  builder.end_container();
  return builder.build_document();
}

JsonbView require_container(const Value& document) {
  const JsonbView view(document);
  if (!view.is_container()) throw_invalid_json_argument("cannot modify a part of a scalar");
  return view;
}

template <typename Predicate>
Value delete_items(JsonbView container, Predicate is_deleted) {
  JsonbBuilder builder;
  builder.begin_container(container.get_type());
  container.visit_items([&](std::string_view key, JsonbView item) {
    if (!is_deleted(key, item)) builder.add_item(key, item);
  });
  builder.end_container();
  return builder.build_document();
}

Value delete_keys(const Value& document, Values keys) {
  const JsonbView container = require_container(document);
  absl::flat_hash_set<std::string_view> names;
  for (const Value& key : keys) {
    if (!key.is_null()) names.insert(key.get_string());
  }
  return delete_items(container, [&](std::string_view key, JsonbView item) {
    if (container.get_type() == JsonType::kObject) return names.contains(key);
    return item.get_type() == JsonType::kString && names.contains(item.get_string());
  });
}

Value delete_element(const Value& document, int64_t index) {
  const JsonbView array = require_container(document);
  if (array.get_type() == JsonType::kObject)
    throw_invalid_json_argument("cannot delete from object using integer index");
  if (index < 0) index += static_cast<int64_t>(array.get_size());
  return delete_items(array, [&](std::string_view, JsonbView) { return index-- == 0; });
}

Row list_path_steps(const Value& path) {
  const ArrayView view(path);
  if (view.get_shape().size() > 1)
    throw SqlError(SqlState::kArraySubscriptError, "wrong number of array subscripts");
  return view.list_elements();
}

// What happens at the end of a path. kAssign also creates the containers and array elements before.
enum class Edit : uint8_t {
  kDelete,
  kReplace,
  kReplaceOrCreate,
  kInsertBefore,
  kInsertAfter,
  kAssign
};

// Copies a document with one change.
class PathEditor {
 public:
  PathEditor(Values path, Edit edit, const Value& value)
      : path_(path), edit_(edit), value_(value) {}

  Value edit_document(JsonbView document) && {
    copy_with_edit(document, 0);
    return builder_.build_document();
  }

 private:
  [[nodiscard]] bool is_last(size_t level) const { return level + 1 == path_.size(); }
  [[nodiscard]] bool is_insertion() const {
    return edit_ == Edit::kInsertBefore || edit_ == Edit::kInsertAfter;
  }
  [[nodiscard]] bool creates_missing_item(size_t level) const {
    return edit_ == Edit::kAssign || (is_last(level) && edit_ >= Edit::kReplaceOrCreate);
  }

  void copy_with_edit(JsonbView document, size_t level) {
    if (level == path_.size()) return builder_.add_document(JsonbView(value_));
    if (path_[level].is_null()) {
      throw SqlError(SqlState::kNullValueNotAllowed, "path element at position {} is null",
                     level + 1);
    }
    if (!document.is_container()) {
      if (edit_ == Edit::kAssign) throw_invalid_json_argument("cannot replace existing key");
      return builder_.add_document(document);
    }
    builder_.begin_container(document.get_type());
    document.get_type() == JsonType::kObject ? edit_members(document, level)
                                             : edit_elements(document, level);
    builder_.end_container();
  }

  void edit_members(JsonbView object, size_t level) {
    const std::string_view target_key = path_[level].get_string();
    object.visit_items([&](std::string_view key, JsonbView item) {
      if (key != target_key) builder_.add_item(key, item);
    });
    const std::optional<JsonbView> member = object.find_member(target_key);
    if (member && is_last(level) && is_insertion())
      throw_invalid_json_argument("cannot replace existing key");
    if (member ? is_last(level) && edit_ == Edit::kDelete : !creates_missing_item(level)) return;
    builder_.add_key(target_key);
    member ? copy_with_edit(*member, level + 1) : create_path(level + 1);
  }

  void edit_elements(JsonbView array, size_t level) {
    const std::optional<int64_t> step = parse_path_index(path_[level].get_string());
    if (!step) {
      throw SqlError(SqlState::kInvalidTextRepresentation,
                     R"(path element at position {} is not an integer: "{}")", level + 1,
                     path_[level].get_string());
    }
    const auto size = static_cast<int64_t>(array.get_size());
    const int64_t target = *step < 0 ? *step + size : *step;
    if (target < 0 && edit_ == Edit::kAssign) {
      throw SqlError(SqlState::kInvalidParameterValue,
                     "path element at position {} is out of range: {}", level + 1, *step);
    }
    if (target < 0 && creates_missing_item(level)) create_path(level + 1);
    for (int64_t index = 0; index < size; ++index) {
      const JsonbView element = array.get_item(index);
      const bool is_edited_here = index == target && is_last(level);
      if (index != target || (is_edited_here && edit_ == Edit::kInsertAfter))
        builder_.add_document(element);
      if (index == target && !(is_edited_here && edit_ == Edit::kDelete))
        copy_with_edit(element, level + 1);
      if (is_edited_here && edit_ == Edit::kInsertBefore) builder_.add_document(element);
    }
    if (target < size || !creates_missing_item(level)) return;
    if (edit_ == Edit::kAssign) add_nulls(target - size);
    create_path(level + 1);
  }

  // Adds the value, within a new container for each step from `level` on.
  void create_path(size_t level) {
    if (level == path_.size()) return builder_.add_document(JsonbView(value_));
    const std::optional<int64_t> index = parse_path_index(path_[level].get_string());
    builder_.begin_container(index ? JsonType::kArray : JsonType::kObject);
    index ? add_nulls(*index) : builder_.add_key(path_[level].get_string());
    create_path(level + 1);
    builder_.end_container();
  }

  void add_nulls(int64_t null_count) {
    // Each one also takes a 4-byte offset.
    check_value_size(Int128{null_count} * 5);
    for (; null_count > 0; --null_count) builder_.add_null();
  }

  Values path_;
  Edit edit_;
  const Value& value_;
  JsonbBuilder builder_;
};

Value edit_path(const Value& document, const Value& path, Edit edit, const Value& value) {
  const Row steps = list_path_steps(path);
  const JsonbView container = require_container(document);
  if (steps.empty() || (container.get_size() == 0 && edit <= Edit::kReplace)) return document;
  return PathEditor(steps, edit, value).edit_document(container);
}

Value delete_path(const Value& document, const Value& path) {
  return edit_path(document, path, Edit::kDelete, {});
}

Value set_path(const Value& document, const Value& path, const Value& value,
               bool creates_if_missing) {
  return edit_path(document, path, creates_if_missing ? Edit::kReplaceOrCreate : Edit::kReplace,
                   value);
}

Value set_path_leniently(const Value& document, const Value& path, const Value& value,
                         const Value& creates_if_missing, const Value& null_treatment) {
  if (document.is_null() || path.is_null() || creates_if_missing.is_null()) return {};
  const std::string_view treatment = null_treatment.get_string();
  if (!null_treatment.is_null() && (!value.is_null() || treatment == "use_json_null")) {
    return set_path(document, path, value.is_null() ? parse_jsonb_text("null") : value,
                    creates_if_missing.get_bool());
  }
  if (treatment == "delete_key") return delete_path(document, path);
  if (treatment == "return_target") return document;
  if (treatment == "raise_exception")
    throw SqlError(SqlState::kNullValueNotAllowed, "JSON value must not be null");
  throw_invalid_json_argument(
      R"(null_value_treatment must be "delete_key", "return_target", "use_json_null", or "raise_exception")");
}

Value assign_subscript(const Value& document, const Value& value, Values subscripts) {
  Row path;
  for (const Value& subscript : subscripts) {
    if (subscript.is_null())
      throw SqlError(SqlState::kNullValueNotAllowed,
                     "jsonb subscript in assignment must not be null");
    path.push_back(subscript.get_kind() == ValueKind::kInteger
                       ? Value::from_string(std::to_string(subscript.get_integer()))
                       : subscript);
  }
  const Value target =
      !document.is_null()
          ? document
          : parse_jsonb_text(subscripts[0].get_kind() == ValueKind::kInteger ? "[]" : "{}");
  return PathEditor(path, Edit::kAssign, value.is_null() ? parse_jsonb_text("null") : value)
      .edit_document(JsonbView(target));
}

void add_path_functions(RegistryBuilder& builder) {
  builder.add_function("#-", {kJsonb, kTextArray}, kJsonb, kFunction<delete_path>);
  builder
      .add_function("jsonb_set", {kJsonb, kTextArray, kJsonb, kBool}, kJsonb, kFunction<set_path>)
      .set_parameters({"jsonb_in", "path", "replacement", "create_if_missing"},
                      {Value::from_bool(true)});
  builder
      .add_lenient_function("jsonb_set_lax", {kJsonb, kTextArray, kJsonb, kBool, kText}, kJsonb,
                            kFunction<set_path_leniently>)
      .set_parameters(
          {"jsonb_in", "path", "replacement", "create_if_missing", "null_value_treatment"},
          {Value::from_bool(true), Value::from_string("use_json_null")});
  builder
      .add_function(
          "jsonb_insert", {kJsonb, kTextArray, kJsonb, kBool}, kJsonb,
          [](const Value& document, const Value& path, const Value& value, bool is_after) {
            return edit_path(document, path, is_after ? Edit::kInsertAfter : Edit::kInsertBefore,
                             value);
          })
      .set_parameters({"jsonb_in", "path", "replacement", "insert_after"},
                      {Value::from_bool(false)});
  builder.add_internal_function(kSetJsonbElement, kFunction<assign_subscript>).is_strict = false;
}

}  // namespace

void register_jsonb_operators(RegistryBuilder& builder) {
  builder.add_function("@>", {kJsonb, kJsonb}, kBool, kFunction<contains_document>);
  builder.add_function("<@", {kJsonb, kJsonb}, kBool, [](const Value& part, const Value& document) {
    return contains_document(document, part);
  });
  builder.add_function("jsonb_contains", {kJsonb, kJsonb}, kBool, kFunction<contains_document>);
  // Drivers whose parameter marker is the question mark use the function names.
  builder.add_function("?", {kJsonb, kText}, kBool, kFunction<has_key>);
  builder.add_alias("jsonb_exists", "?");
  builder.add_function("?|", {kJsonb, kTextArray}, kBool, kFunction<has_keys<true>>);
  builder.add_alias("jsonb_exists_any", "?|");
  builder.add_function("?&", {kJsonb, kTextArray}, kBool, kFunction<has_keys<false>>);
  builder.add_alias("jsonb_exists_all", "?&");
  builder.add_function("||", {kJsonb, kJsonb}, kJsonb, kFunction<concatenate_documents>);
  builder.add_function("jsonb_concat", {kJsonb, kJsonb}, kJsonb, kFunction<concatenate_documents>);
  builder.add_function("-", {kJsonb, kText}, kJsonb, kFunction<delete_keys>);
  builder.add_function("-", {kJsonb, kTextArray}, kJsonb,
                       [](const Value& document, const Value& keys) {
                         return delete_keys(document, list_path_steps(keys));
                       });
  builder.add_function("-", {kJsonb, kInt4}, kJsonb, kFunction<delete_element>);
  builder.add_function("jsonb_pretty", {kJsonb}, kText, [](const Value& document) {
    std::string text;
    append_jsonb_text(JsonbView(document), text, true);
    return text;
  });
  add_path_functions(builder);
}

}  // namespace tessera
