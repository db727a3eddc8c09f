#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "catalog/relation_descriptor.h"

// The table options that make old rows expire (docs/guide/row-expiry.md).
namespace tessera {

inline constexpr std::string_view kExpiryColumnOption = "expiry_column";
inline constexpr std::string_view kExpiryAgeOption = "expiry_age";
// The first key of the advisory lock that expiry needs on a table. The second is the table's OID.
inline constexpr int32_t kExpiryLockKey = 1415936357;

struct RowExpiry {
  uint32_t column_index = 0;
  // An interval.
  std::string age;
};

inline bool is_expiry_option(std::string_view name) {
  return name == kExpiryColumnOption || name == kExpiryAgeOption;
}
// Returns nothing if `table` has neither option. Throws SqlError if they do not suit `table`.
std::optional<RowExpiry> parse_row_expiry(const RelationDescriptor& table);

}  // namespace tessera
