#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/relation_descriptor.h"
#include "sql/parser/ast.h"

namespace tessera {

enum class CopyFormat : uint8_t { kText, kCsv, kBinary };
// kMatch: the header of the input must list the copied columns.
enum class CopyHeader : uint8_t { kNone, kPresent, kMatch };

inline constexpr std::string_view kBinaryCopySignature{"PGCOPY\n\377\r\n\0", 11};

struct CopyColumn {
  std::string name;
  bool force_quote = false;
  bool force_not_null = false;
  bool force_null = false;
};

// The validated options of one COPY.
struct CopyOptions {
  CopyFormat format = CopyFormat::kText;
  CopyHeader header = CopyHeader::kNone;
  // FREEZE only saves a later vacuum, which rows here never need.
  bool requests_freeze = false;
  char delimiter = '\t';
  char quote = '"';
  char escape = '"';
  std::string null_text = "\\N";
  std::vector<CopyColumn> columns;
};

// Returns the value of the SHARD option of a COPY TO that reads `relations`, or throws SqlError.
std::optional<ShardId> find_copied_shard(
    const ast::CopyStatement& copy,
    std::span<const std::shared_ptr<const RelationDescriptor>> relations, uint32_t shard_count);

// Applies PostgreSQL's defaults and rules to `options`, or throws SqlError.
CopyOptions resolve_copy_options(std::span<const ast::Option> options, bool is_from,
                                 std::span<const std::string> column_names);

}  // namespace tessera
