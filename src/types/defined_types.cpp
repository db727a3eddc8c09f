#include "types/defined_types.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <deque>
#include <memory>
#include <mutex>

#include "common/sql_error.h"
#include "types/record_type_scope.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

constexpr size_t kMaxDefinitionByteCount = size_t{1} << 20;
constexpr size_t kMaxTotalByteCount = size_t{1} << 30;
constexpr int kMaxRecordDepth = 32;
// The table has this many blocks of this many entries, more than kMaxTotalByteCount allows.
constexpr size_t kBlockSize = 2048;
// The next type in a slot has an id that is this much higher.
constexpr uint32_t kIdsPerGeneration = 2 * kBlockSize * kBlockSize;
// Unreferenced types are freed whenever the table has grown by this size.
constexpr size_t kCollectionIntervalBytes = size_t{16} << 20;

thread_local RecordTypeReferences* scope_references = nullptr;

struct DefinedType : std::enable_shared_from_this<DefinedType> {
  // The type, and its array type.
  std::array<TypeInfo, 2> infos;
  // Identifies the type.
  std::string encoding;
  std::vector<RecordField> fields;
  RecordTypeReferences field_references;
  int depth = 0;
  EnumDefinition enumeration;
  absl::flat_hash_map<std::string_view, int64_t> label_positions;
  std::string array_name;
  std::string array_display_name;
};

size_t estimate_type_size(const std::string& encoding) {
  return sizeof(DefinedType) + 4 * encoding.size();
}

// Types are immutable, so a thread that has obtained a TypeId reads its type without a lock.
class TypeTable {
 public:
  [[nodiscard]] const DefinedType& get_type(TypeId id) const {
    const DefinedType* type = get_slot(id).load(std::memory_order_acquire);
    if (type == nullptr || type->infos[static_cast<uint32_t>(id) % 2].id != id) {
      throw SqlError(SqlState::kInternalError, "record type {} has been freed",
                     static_cast<uint32_t>(id));
    }
    return *type;
  }

  // `initialize` completes a new type. The type is never freed if `references` is null.
  template <typename Initializer>
  TypeId intern_type(std::string encoding, RecordTypeReferences* references,
                     Initializer initialize) {
    const std::lock_guard lock(mutex_);
    const auto found = entries_.find(encoding);
    Entry& entry =
        found != entries_.end() ? found->second : add_entry(std::move(encoding), initialize);
    entry.is_permanent |= references == nullptr;
    if (references != nullptr) references->insert(entry.type);
    return entry.type->infos[0].id;
  }

 private:
  using Block = std::array<std::atomic<const DefinedType*>, kBlockSize>;
  static_assert(kBlockSize * kBlockSize * sizeof(DefinedType) > kMaxTotalByteCount);

  struct Entry {
    std::shared_ptr<const DefinedType> type;
    bool is_permanent = false;
  };

  [[nodiscard]] Block::value_type& get_slot(TypeId id) const {
    const size_t index = static_cast<uint32_t>(id) % kIdsPerGeneration / 2;
    return (*blocks_[index / kBlockSize])[index % kBlockSize];
  }

  TypeId allocate_id() {
    if (free_ids_.empty()) {
      auto& block = blocks_[slot_count_ / kBlockSize];
      if (block == nullptr) block = std::make_unique<Block>();
      return static_cast<TypeId>(kFirstDefinedTypeId + 2 * slot_count_++);
    }
    const auto freed_id = static_cast<uint32_t>(free_ids_.front());
    free_ids_.pop_front();
    return static_cast<TypeId>((freed_id + kIdsPerGeneration) | kFirstDefinedTypeId);
  }

  void free_unreferenced_types() {
    absl::erase_if(entries_, [this](const auto& element) {
      const auto& [type, is_permanent] = element.second;
      if (is_permanent || type.use_count() > 1) return false;
      get_slot(type->infos[0].id) = nullptr;
      free_ids_.push_back(type->infos[0].id);
      byte_count_ -= estimate_type_size(type->encoding);
      return true;
    });
    collection_byte_count_ = std::min(byte_count_ + kCollectionIntervalBytes, kMaxTotalByteCount);
  }

  template <typename Initializer>
  Entry& add_entry(std::string encoding, Initializer initialize) {
    const size_t byte_count = estimate_type_size(encoding);
    if (byte_count_ + byte_count > collection_byte_count_) free_unreferenced_types();
    if (encoding.size() > kMaxDefinitionByteCount ||
        byte_count_ + byte_count > kMaxTotalByteCount) {
      throw SqlError(SqlState::kProgramLimitExceeded, "type definitions are too large")
          .with_detail(fmt::format("The limits are {} bytes for one and {} bytes for a process.",
                                   kMaxDefinitionByteCount, kMaxTotalByteCount));
    }
    const auto type = std::make_shared<DefinedType>();
    type->encoding = std::move(encoding);
    initialize(*type);
    const TypeId id = allocate_id();
    const auto array_id = static_cast<TypeId>(static_cast<uint32_t>(id) + 1);
    auto& [info, array_info] = type->infos;
    info.id = array_info.element_type = id;
    array_info.id = info.array_type = array_id;
    array_info.name = type->array_name = fmt::format("_{}", info.name);
    array_info.display_name = type->array_display_name = fmt::format("{}[]", info.display_name);
    array_info.length = -1;
    array_info.category = TypeCategory::kArray;
    array_info.value_kind = ValueKind::kArray;
    get_slot(id) = type.get();
    byte_count_ += byte_count;
    return entries_[type->encoding] = {.type = type};
  }

  std::array<std::unique_ptr<Block>, kBlockSize> blocks_;
  std::mutex mutex_;
  // By encoding.
  absl::flat_hash_map<std::string_view, Entry> entries_;
  size_t slot_count_ = 0;
  std::deque<TypeId> free_ids_;
  size_t byte_count_ = 0;
  size_t collection_byte_count_ = kCollectionIntervalBytes;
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

void add_type_reference(TypeId id, RecordTypeReferences& references) {
  if (is_defined_type(id)) references.insert(get_table().get_type(id).shared_from_this());
}

// The users of `scope_references` are not inlined, because a caller can change its thread.
[[gnu::noinline]] RecordTypeScope::RecordTypeScope(RecordTypeReferences* references)
    : outer_references_(std::exchange(scope_references, references)) {}

[[gnu::noinline]] RecordTypeScope::~RecordTypeScope() { scope_references = outer_references_; }

[[gnu::noinline]] TypeId intern_record_type(std::vector<RecordField> fields) {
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
  return get_table().intern_type(std::move(encoding), scope_references, [&](DefinedType& type) {
    type.fields = std::move(fields);
    for (const RecordField& field : type.fields)
      add_type_reference(field.type.id, type.field_references);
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
  return get_table().intern_type(std::move(encoding), nullptr, [&](DefinedType& type) {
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
