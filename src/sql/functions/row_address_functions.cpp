#include "sql/functions/row_address_functions.h"

#include "sql/functions/internal_functions.h"
#include "sql/functions/registry_builder.h"
#include "types/comparison.h"
#include "types/key_codec.h"
#include "types/row_codec.h"

namespace tessera {

void register_row_address_functions(RegistryBuilder& builder) {
  builder.add_internal_function(kMakeRowAddress, [](std::span<const Value> columns) {
    std::string key;
    for (const Value& column : columns) append_key_value(column, key);
    return key;
  });
  builder
      .add_internal_function(
          kHashRow,
          [](std::span<const Value> columns) {
            // Adding a column without a default changes no hash.
            while (!columns.empty() && columns.back().is_null())
              columns = columns.first(columns.size() - 1);
            std::string encoded_columns;
            for (const Value& column : columns) encode_value(column, encoded_columns);
            return static_cast<int64_t>(hash_value(Value::from_string(encoded_columns)));
          })
      .is_strict = false;
  builder.add_alias(kLocateRow, kMakeRowAddress);
  builder.add_internal_function(kDecodeRowAddress, [](std::string_view key, int64_t kind) {
    return decode_key_value(key, static_cast<ValueKind>(kind)).value_or(Value());
  });
}

}  // namespace tessera
