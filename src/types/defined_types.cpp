#include "types/defined_types.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <memory>
#include <mutex>

#include "common/sql_error.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

constexpr size_t kMaxDefinitionByteCount = size_t{1} << 20;
constexpr size_t kMaxTotalByteCount = size_t{1} << 30;
constexpr int kMaxRecordDepth = 32;
// The table has this many blocks of this many entries, more than kMaxTotalByteCount allows.
constexpr size_t kBlockSize = 2048;

struct DefinedType {
  // The type, and its array type.
  std::array<TypeInfo, 2> infos;
  // Identifies the type.
  std::string encoding;
  std::vector<RecordField> fields;
  int depth = 0;
  EnumDefinition enumeration;
  absl::flat_hash_map<std::string_view, int64_t> label_positions;
  std::string array_name;
  std::string array_display_name;
};

// Entries are only added, so a thread that has obtained a TypeId reads its entry without a lock.
class TypeTable {
 public:
  [[nodiscard]] const DefinedType& get_type(TypeId id) const {
    const size_t index = (static_cast<uint32_t>(id) - kFirstDefinedTypeId) / 2;
    return *(*blocks_[index / kBlockSize])[index % kBlockSize];
  }

  // `initialize` completes a new entry.
  template <typename Initializer>
  TypeId intern_type(std::string encoding, Initializer initialize) {
    const std::lock_guard lock(mutex_);
    if (const auto entry = ids_.find(encoding); entry != ids_.end()) return entry->second;
    const size_t byte_count = sizeof(DefinedType) + 4 * encoding.size();
    if (encoding.size() > kMaxDefinitionByteCount ||
        byte_count_ + byte_count > kMaxTotalByteCount) {
      throw SqlError(SqlState::kProgramLimitExceeded, "type definitions are too large")
          .with_detail(fmt::format("The limits are {} bytes for one and {} bytes for a process.",
                                   kMaxDefinitionByteCount, kMaxTotalByteCount));
    }
    const size_t index = ids_.size();
    const auto id = static_cast<TypeId>(kFirstDefinedTypeId + 2 * index);
    const auto array_id = static_cast<TypeId>(kFirstDefinedTypeId + 2 * index + 1);
    auto type = std::make_unique<DefinedType>();
    type->encoding = std::move(encoding);
    initialize(*type);
    auto& [info, array_info] = type->infos;
    info.id = array_info.element_type = id;
    array_info.id = info.array_type = array_id;
    array_info.name = type->array_name = fmt::format("_{}", info.name);
    array_info.display_name = type->array_display_name = fmt::format("{}[]", info.display_name);
    array_info.length = -1;
    array_info.category = TypeCategory::kArray;
    array_info.value_kind = ValueKind::kArray;
    auto& block = blocks_[index / kBlockSize];
    if (block == nullptr) block = std::make_unique<Block>();
    ids_.emplace(type->encoding, id);
    (*block)[index % kBlockSize] = std::move(type);
    byte_count_ += byte_count;
    return id;
  }

 private:
  using Block = std::array<std::unique_ptr<const DefinedType>, kBlockSize>;
  static_assert(kBlockSize * kBlockSize * sizeof(DefinedType) > kMaxTotalByteCount);

  std::array<std::unique_ptr<Block>, kBlockSize> blocks_;
  std::mutex mutex_;
  absl::flat_hash_map<std::string_view, TypeId> ids_;
  size_t byte_count_ = 0;
};

TypeTable& get_table() {
  static TypeTable table;
  return table;
}

// One integer encodes the typmod and the collation of a record's field.
constexpr int64_t kCollationFactor = int64_t{1} << 32;

void encode_integer(int64_t number, std::string& output) {
  encode_value(Value::from_integer(number), output);
}

void encode_string(std::string_view text, std::string& output) {
  encode_value(Value::from_string(text), output);
}

[[noreturn]] void throw_invalid_definition(uint32_t oid) {
  throw SqlError(SqlState::kDataCorrupted, "invalid definition of the type with OID {}", oid);
}

TypeId decode_definition(uint32_t oid, std::string_view input, int depth) {
  if (input.empty()) {
    if (const std::optional<TypeId> id = find_type_by_oid(oid)) return *id;
    throw SqlError(SqlState::kDataCorrupted, "unknown type OID {}", oid);
  }
  if (depth > kMaxRecordDepth) throw_invalid_definition(oid);
  const auto read_integer = [&] { return decode_value(input).get_integer(); };
  const auto read_string = [&] { return std::string(decode_value(input).get_string()); };
  TypeId id{};
  if (const auto enum_oid = static_cast<uint32_t>(read_integer()); enum_oid != 0) {
    EnumDefinition definition{
        read_string(), read_string(), enum_oid, static_cast<uint32_t>(read_integer()), {}};
    while (!input.empty()) definition.labels.push_back({read_string(), read_integer()});
    id = intern_enum_type(std::move(definition));
  } else {
    std::vector<RecordField> fields;
    while (!input.empty()) {
      RecordField& field = fields.emplace_back(RecordField{read_string(), {}});
      const int64_t modifiers = read_integer();
      field.type.typmod = static_cast<int32_t>(modifiers);
      field.type.collation =
          static_cast<Collation>((modifiers - field.type.typmod) / kCollationFactor);
      const auto field_oid = static_cast<uint32_t>(read_integer());
      field.type.id = decode_definition(field_oid, read_string(), depth + 1);
    }
    id = intern_record_type(std::move(fields));
  }
  if (get_type_oid(id) != oid) id = get_array_type(id);
  if (get_type_oid(id) != oid) throw_invalid_definition(oid);
  return id;
}

}  // namespace

TypeId intern_record_type(std::vector<RecordField> fields) {
  for (auto& [name, type] : fields)
    type.collation = has_ascii_letters(type.collation) ? Collation::kC : Collation::kDefault;
  std::string encoding;
  encode_integer(0, encoding);
  int depth = 1;
  for (const auto& [name, type] : fields) {
    if (is_defined_type(type.id)) depth = std::max(depth, get_table().get_type(type.id).depth + 1);
    if (encoding.size() > kMaxDefinitionByteCount) break;
    encode_string(name, encoding);
    encode_integer(type.typmod + static_cast<int64_t>(type.collation) * kCollationFactor, encoding);
    encode_integer(get_type_oid(type.id), encoding);
    encode_string(encode_type_definition(type.id), encoding);
  }
  if (depth > kMaxRecordDepth) {
    throw SqlError(SqlState::kProgramLimitExceeded, "records can be nested {} levels deep",
                   kMaxRecordDepth);
  }
  return get_table().intern_type(std::move(encoding), [&](DefinedType& type) {
    type.fields = std::move(fields);
    type.depth = depth;
    type.infos[0] = get_type_info(TypeId::kRecord);
    type.infos[0].category = TypeCategory::kComposite;
    type.infos[1].oid = get_type_oid(TypeId::kRecordArray);
  });
}

TypeId intern_enum_type(EnumDefinition definition) {
  std::string encoding;
  encode_integer(definition.oid, encoding);
  encode_string(definition.schema, encoding);
  encode_string(definition.name, encoding);
  encode_integer(definition.array_oid, encoding);
  for (const auto& [name, position] : definition.labels) {
    encode_string(name, encoding);
    encode_integer(position, encoding);
  }
  return get_table().intern_type(std::move(encoding), [&](DefinedType& type) {
    const EnumDefinition& stored = type.enumeration = std::move(definition);
    for (const auto& [name, position] : stored.labels) type.label_positions.emplace(name, position);
    type.infos[0] = {.name = stored.name,
                     .display_name = stored.name,
                     .length = 4,
                     .category = TypeCategory::kEnum,
                     .value_kind = ValueKind::kInteger,
                     .oid = stored.oid};
    type.infos[1].oid = stored.array_oid;
  });
}

std::span<const RecordField> get_record_fields(TypeId id) {
  return get_table().get_type(id).fields;
}

const EnumDefinition& get_enum_definition(TypeId id) {
  return get_table().get_type(id).enumeration;
}

int64_t parse_enum_label(std::string_view label, TypeId id) {
  const DefinedType& type = get_table().get_type(id);
  const auto entry = type.label_positions.find(label);
  if (entry != type.label_positions.end()) return entry->second;
  throw SqlError(SqlState::kInvalidTextRepresentation, R"(invalid input value for enum {}: "{}")",
                 type.enumeration.name, label);
}

std::string_view get_enum_label(int64_t position, TypeId id) {
  const EnumDefinition& definition = get_enum_definition(id);
  const auto label =
      std::ranges::lower_bound(definition.labels, position, {}, &EnumLabel::position);
  if (label != definition.labels.end() && label->position == position) return label->name;
  throw SqlError(SqlState::kSerializationFailure,
                 "could not serialize access due to a concurrent change of enum {}",
                 definition.name);
}

std::string encode_type_definition(TypeId id) {
  return is_defined_type(id) ? get_table().get_type(id).encoding : "";
}

TypeId decode_type_definition(uint32_t oid, std::string_view definition) {
  return decode_definition(oid, definition, 0);
}

const TypeInfo& detail::get_defined_type_info(TypeId id) {
  return get_table().get_type(id).infos[static_cast<uint32_t>(id) % 2];
}

}  // namespace tessera
