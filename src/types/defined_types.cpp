#include "types/defined_types.h"

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <variant>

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
  bool is_relation_row = false;
  // A record without a name has an empty CompositeDefinition.
  std::variant<CompositeDefinition, EnumDefinition, DomainDefinition> definition;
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
    if (references == nullptr) pin_entry(entry);
    if (references != nullptr) references->insert(entry.type);
    return entry.type->infos[0].id;
  }

  void pin_type(TypeId id) {
    const std::string& encoding = get_type(id).encoding;
    const std::lock_guard lock(mutex_);
    pin_entry(entries_.at(encoding));
  }

  [[nodiscard]] size_t get_pinned_size() const { return pinned_byte_count_; }

 private:
  using Block = std::array<std::atomic<const DefinedType*>, kBlockSize>;
  static_assert(kBlockSize * kBlockSize * sizeof(DefinedType) > kMaxTotalByteCount);

  struct Entry {
    std::shared_ptr<const DefinedType> type;
    bool is_permanent = false;
  };

  void pin_entry(Entry& entry) {
    if (!std::exchange(entry.is_permanent, true))
      pinned_byte_count_ += estimate_type_size(entry.type->encoding);
  }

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
  std::atomic<size_t> pinned_byte_count_ = 0;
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

// The first integer of an encoding, unless that is the OID of an enum. The numbers are stored.
constexpr int64_t kRecordTag = 0;
constexpr int64_t kDomainTag = -1;
constexpr int64_t kCompositeTag = -2;
constexpr int64_t kRelationRowTag = -3;
constexpr int64_t kPartitionRowTag = -4;

void encode_identity(const TypeIdentity& identity, std::string& output) {
  encode_integer(identity.oid, output);
  encode_string(identity.schema, output);
  encode_string(identity.name, output);
  encode_integer(identity.array_oid, output);
}

// Encodes a type that contains other types.
struct NestedTypeEncoder {
  explicit NestedTypeEncoder(int64_t tag) { encode_integer(tag, encoding); }

  void append_type(DataType type) {
    const TypeId id = type.get_declared_type();
    if (is_defined_type(id)) depth = std::max(depth, get_table().get_type(id).depth + 1);
    if (depth > kMaxRecordDepth) {
      throw SqlError(SqlState::kProgramLimitExceeded,
                     "records and domains can be nested {} levels deep", kMaxRecordDepth);
    }
    if (encoding.size() > kMaxDefinitionByteCount) return;
    add_type_reference(id, references);
    encode_integer(type.typmod + static_cast<int64_t>(type.collation) * kCollationFactor, encoding);
    encode_integer(get_type_oid(id), encoding);
    encode_string(encode_type_definition(id), encoding);
  }

  void append_fields(std::span<const RecordField> fields) {
    for (const auto& [name, type] : fields) {
      encode_string(name, encoding);
      append_type(type);
    }
  }

  TypeId intern_type(RecordTypeReferences* owner,
                     absl::FunctionRef<void(DefinedType&)> initialize) {
    return get_table().intern_type(std::move(encoding), owner, [&](DefinedType& type) {
      type.depth = depth;
      type.field_references = std::move(references);
      initialize(type);
    });
  }

  std::string encoding;
  RecordTypeReferences references;
  int depth = 1;
};

template <typename Definition>
const Definition& set_definition(Definition definition, TypeInfo info, DefinedType& type) {
  const Definition& stored = type.definition.emplace<Definition>(std::move(definition));
  info.name = info.display_name = stored.name;
  info.oid = stored.oid;
  type.infos[0] = info;
  type.infos[1].oid = stored.array_oid;
  return stored;
}

template <typename Definition>
const Definition& get_definition(TypeId id, std::string_view kind_name) {
  if (const auto* definition = std::get_if<Definition>(&get_table().get_type(id).definition))
    return *definition;
  throw SqlError(SqlState::kWrongObjectType, "{} is not {}", format_type_name(id), kind_name);
}

TypeId decode_definition(uint32_t oid, std::string_view input, int depth);

class TypeDecoder {
 public:
  TypeDecoder(std::string_view input, int depth) : input_(input), depth_(depth) {}

  TypeId read_definition() {
    const int64_t tag = read_integer();
    if (tag == kRecordTag || tag == kRelationRowTag)
      return intern_record_type(read_fields(), tag == kRelationRowTag);
    if (tag == kDomainTag) return intern_domain_type(read_domain());
    if (tag == kCompositeTag || tag == kPartitionRowTag)
      return intern_composite_type(read_composite(tag == kPartitionRowTag));
    EnumDefinition definition{read_identity(static_cast<uint32_t>(tag))};
    while (!input_.empty()) definition.labels.push_back({read_string(), read_integer()});
    return intern_enum_type(std::move(definition));
  }

 private:
  int64_t read_integer() { return decode_value(input_).get_integer(); }
  uint32_t read_oid() { return static_cast<uint32_t>(read_integer()); }
  std::string read_string() { return std::string(decode_value(input_).get_string()); }
  TypeIdentity read_identity(uint32_t oid) {
    return {read_string(), read_string(), oid, read_oid()};
  }

  CompositeDefinition read_composite(bool has_ancestors) {
    CompositeDefinition definition{read_identity(read_oid())};
    for (int64_t count = has_ancestors ? read_integer() : 0; count > 0; --count)
      definition.ancestor_oids.push_back(read_oid());
    definition.attributes = read_fields();
    return definition;
  }

  DataType read_type() {
    const int64_t modifiers = read_integer();
    const auto typmod = static_cast<int32_t>(modifiers);
    const uint32_t oid = read_oid();
    DataType type = resolve_domain(decode_definition(oid, read_string(), depth_ + 1), typmod);
    type.collation = static_cast<Collation>((modifiers - typmod) / kCollationFactor);
    return type;
  }

  std::vector<RecordField> read_fields() {
    std::vector<RecordField> fields;
    while (!input_.empty()) fields.push_back({read_string(), read_type()});
    return fields;
  }

  DomainDefinition read_domain() {
    DomainDefinition domain{read_identity(read_oid()), read_type(), read_integer() != 0,
                            read_string()};
    for (int64_t check_count = read_integer(); check_count > 0; --check_count)
      domain.checks.push_back({read_string(), read_string(), read_oid(), read_integer() != 0});
    for (int64_t relation_count = read_integer(); relation_count > 0; --relation_count)
      domain.default_relation_oids.push_back(read_oid());
    for (int64_t function_count = read_integer(); function_count > 0; --function_count)
      domain.functions.push_back({read_oid(), read_string()});
    while (!input_.empty()) domain.expression_types.push_back(read_type().get_declared_type());
    return domain;
  }

  std::string_view input_;
  int depth_;
};

TypeId decode_definition(uint32_t oid, std::string_view input, int depth) {
  if (input.empty()) {
    if (const std::optional<TypeId> id = find_type_by_oid(oid)) return *id;
    if (const TypeId id = find_signature_type(oid); id != TypeId::kNone) return id;
    throw SqlError(SqlState::kDataCorrupted, "unknown type OID {}", oid);
  }
  if (depth > kMaxRecordDepth) throw_invalid_definition(oid);
  TypeId id = TypeDecoder(input, depth).read_definition();
  if (get_type_oid(id) != oid) id = get_array_type(id);
  if (get_type_oid(id) != oid) throw_invalid_definition(oid);
  return id;
}

}  // namespace

void pin_type(TypeId id) {
  if (is_defined_type(id)) get_table().pin_type(id);
}

size_t get_pinned_type_size() { return get_table().get_pinned_size(); }

void add_type_reference(TypeId id, RecordTypeReferences& references) {
  if (is_defined_type(id)) references.insert(get_table().get_type(id).shared_from_this());
}

// The users of `scope_references` are not inlined, because a caller can change its thread.
[[gnu::noinline]] RecordTypeScope::RecordTypeScope(RecordTypeReferences* references)
    : outer_references_(std::exchange(scope_references, references)) {}

[[gnu::noinline]] RecordTypeScope::~RecordTypeScope() { scope_references = outer_references_; }

bool replaces_row_type(TypeId id) {
  return is_defined_type(id) && get_table().get_type(id).is_relation_row;
}

[[gnu::noinline]] TypeId intern_record_type(std::vector<RecordField> fields, bool is_relation_row) {
  for (auto& [name, type] : fields) {
    type.collation =
        has_ascii_letters(type.collation) ? Collation::kC : make_implicit(type.collation);
  }
  NestedTypeEncoder encoder(is_relation_row ? kRelationRowTag : kRecordTag);
  encoder.append_fields(fields);
  return encoder.intern_type(scope_references, [&](DefinedType& type) {
    type.fields = std::move(fields);
    type.is_relation_row = is_relation_row;
    type.infos[0] = get_type_info(TypeId::kRecord);
    type.infos[0].category = TypeCategory::kComposite;
    type.infos[1].oid = get_type_oid(TypeId::kRecordArray);
  });
}

[[gnu::noinline]] TypeId intern_composite_type(CompositeDefinition definition) {
  const std::vector<uint32_t>& ancestor_oids = definition.ancestor_oids;
  NestedTypeEncoder encoder(ancestor_oids.empty() ? kCompositeTag : kPartitionRowTag);
  encode_identity(definition, encoder.encoding);
  if (!ancestor_oids.empty()) encode_integer(std::ssize(ancestor_oids), encoder.encoding);
  for (const uint32_t oid : ancestor_oids) encode_integer(oid, encoder.encoding);
  encoder.append_fields(definition.attributes);
  // Queries can use the row types of any number of temporary tables.
  RecordTypeReferences* owner = definition.oid >= kRowTypeOidOffset ? scope_references : nullptr;
  return encoder.intern_type(owner, [&](DefinedType& type) {
    type.fields = definition.attributes;
    std::erase_if(type.fields, [](const RecordField& field) { return field.name.empty(); });
    set_definition(std::move(definition),
                   {.category = TypeCategory::kComposite, .value_kind = ValueKind::kArray}, type);
  });
}

TypeId intern_domain_type(DomainDefinition definition) {
  NestedTypeEncoder encoder(kDomainTag);
  encode_identity(definition, encoder.encoding);
  encoder.append_type(definition.base_type);
  encode_integer(definition.is_not_null, encoder.encoding);
  encode_string(definition.default_expression, encoder.encoding);
  encode_integer(std::ssize(definition.checks), encoder.encoding);
  for (const DomainCheck& check : definition.checks) {
    encode_string(check.name, encoder.encoding);
    encode_string(check.expression, encoder.encoding);
    encode_integer(check.oid, encoder.encoding);
    encode_integer(check.is_validated, encoder.encoding);
  }
  encode_integer(std::ssize(definition.default_relation_oids), encoder.encoding);
  for (const uint32_t oid : definition.default_relation_oids) encode_integer(oid, encoder.encoding);
  encode_integer(std::ssize(definition.functions), encoder.encoding);
  for (const auto& [oid, encoded_routine] : definition.functions) {
    encode_integer(oid, encoder.encoding);
    encode_string(encoded_routine, encoder.encoding);
  }
  for (const TypeId type : definition.expression_types) encoder.append_type(resolve_domain(type));
  return encoder.intern_type(nullptr, [&](DefinedType& type) {
    set_definition(std::move(definition), {.category = TypeCategory::kDomain}, type);
  });
}

TypeId intern_enum_type(EnumDefinition definition) {
  std::string encoding;
  encode_identity(definition, encoding);
  for (const auto& [name, position] : definition.labels) {
    encode_string(name, encoding);
    encode_integer(position, encoding);
  }
  return get_table().intern_type(std::move(encoding), nullptr, [&](DefinedType& type) {
    const EnumDefinition& stored = set_definition(
        std::move(definition),
        {.length = 4, .category = TypeCategory::kEnum, .value_kind = ValueKind::kInteger}, type);
    for (const auto& [name, position] : stored.labels) type.label_positions.emplace(name, position);
  });
}

std::span<const RecordField> get_record_fields(TypeId id) {
  return get_table().get_type(id).fields;
}

const EnumDefinition& get_enum_definition(TypeId id) {
  return get_definition<EnumDefinition>(id, "an enum");
}

const DomainDefinition& get_domain_definition(TypeId id) {
  return get_definition<DomainDefinition>(id, "a domain");
}

const CompositeDefinition& get_composite_definition(TypeId id) {
  return get_definition<CompositeDefinition>(id, "a composite type");
}

const TypeIdentity& get_type_identity(TypeId id) {
  return *std::visit([](const TypeIdentity& identity) { return &identity; },
                     get_table().get_type(id).definition);
}

TypeId find_named_type(DataType type) {
  TypeId id = type.get_declared_type();
  if (!is_defined_type(id)) return TypeId::kNone;
  if (is_array_type(id)) id = get_element_type(id);
  return is_record_type(id) && !is_composite_type(id) ? TypeId::kNone : id;
}

TypeId find_element_domain(DataType array_type) {
  TypeId domain = array_type.domain;
  while (is_domain_type(domain)) domain = get_domain_definition(domain).base_type.domain;
  return domain == TypeId::kNone ? domain : get_element_type(domain);
}

DataType remove_outer_domain(DataType type) {
  const TypeId element_domain = find_element_domain(type);
  type.domain = element_domain == TypeId::kNone ? element_domain : get_array_type(element_domain);
  return type;
}

DataType resolve_domain(TypeId declared_type, int32_t typmod) {
  const TypeId domain = find_named_type(declared_type);
  if (!is_domain_type(domain)) return {declared_type, typmod};
  DataType type = get_domain_definition(domain).base_type;
  type.domain = declared_type;
  if (declared_type == domain) return type;
  if (is_array_type(type.id)) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "type {} is not supported, because it is an array of arrays",
                   format_type_name(declared_type));
  }
  type.id = get_array_type(type.id);
  return type;
}

int64_t parse_enum_label(std::string_view label, TypeId id) {
  const DefinedType& type = get_table().get_type(id);
  const auto entry = type.label_positions.find(label);
  if (entry != type.label_positions.end()) return entry->second;
  throw SqlError(SqlState::kInvalidTextRepresentation, R"(invalid input value for enum {}: "{}")",
                 type.infos[0].name, label);
}

std::string_view get_enum_label(int64_t position, TypeId id) {
  const EnumDefinition& definition = get_enum_definition(id);
  const auto label =
      std::ranges::lower_bound(definition.labels, position, {}, &EnumLabel::position);
  if (label != definition.labels.end() && label->position == position) return label->name;
  throw SqlError(SqlState::kSerializationFailure,
                 "could not serialize access due to a concurrent change of enum {}",
                 definition.name)
      .with_cause(ErrorCause::kOtherTypeVersion);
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
