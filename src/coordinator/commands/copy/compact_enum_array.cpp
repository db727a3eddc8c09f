#include "coordinator/commands/copy/compact_enum_array.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_cat.h>

#include "common/sql_error.h"
#include "types/array.h"
#include "types/value_io.h"

namespace tessera {

std::string format_compact_enum_array(const Value& array, TypeId type_id) {
  absl::flat_hash_map<int64_t, int64_t> label_indexes;
  ArrayBuilder labels;
  const Value indexes = transform_array(array, [&](const Value& element) {
    if (element.is_null()) return element;
    const auto [entry, is_new] =
        label_indexes.try_emplace(element.get_integer(), std::ssize(label_indexes));
    if (is_new) labels.append_element(element);
    return Value::from_integer(entry->second);
  });
  return absl::StrCat("#", format_value(indexes, TypeId::kInt8Array), "#",
                      format_value(labels.build_array(), type_id));
}

Value parse_compact_enum_array(std::string_view text, TypeId type_id) {
  const size_t separator = text.find('#', 1);
  if (separator == std::string_view::npos)
    throw SqlError(SqlState::kInvalidTextRepresentation, "compact enum array has no labels");
  const Value indexes = parse_text_value(text.substr(1, separator - 1), TypeId::kInt8Array, {});
  const Value label_array = parse_text_value(text.substr(separator + 1), type_id, {});
  const ArrayView labels(label_array);
  return transform_array(indexes, [&](const Value& element) {
    if (element.is_null()) return element;
    const auto index = static_cast<size_t>(element.get_integer());
    if (index < labels.get_size()) return labels.get_element(index);
    throw SqlError(SqlState::kInvalidTextRepresentation,
                   "compact enum array has the index {}, but {} labels", element.get_integer(),
                   labels.get_size());
  });
}

}  // namespace tessera
