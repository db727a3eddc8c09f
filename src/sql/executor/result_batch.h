#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace tessera {

// The affected row count and the size of the reference changes, which follow the rows.
inline constexpr size_t kBatchHeaderSize = 2 * sizeof(uint32_t);

// Returns the rows of a fragment's result batch, unless it has one of those two as well.
inline std::optional<std::string_view> find_plain_rows(std::string_view batch) {
  if (!batch.starts_with(std::string(kBatchHeaderSize, '\0'))) return std::nullopt;
  return batch.substr(kBatchHeaderSize);
}

}  // namespace tessera
