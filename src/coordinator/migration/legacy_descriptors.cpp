#include "coordinator/migration/legacy_descriptors.h"

#include <map>

#include "catalog/relation_descriptor.pb.h"
#include "catalog/table_indexes.h"
#include "common/sql_error.h"
#include "types/value_io.h"

namespace tessera {
namespace {

using Stored = proto::StoredRelation;

constexpr uint32_t kUnboundFormatVersion = 2;
constexpr uint32_t kNamedFormatVersion = 3;

// Returns `text` in the output format, or an empty string if it is no value of `type`.
std::string normalize_literal(std::string_view text, DataType type) {
  try {
    return format_value(parse_text_value(text, type, {}), type.id);
  } catch (const SqlError&) {
    return {};
  }
}

// In releases 0.1 and 0.2, the modifier of an interval array column selected the unit of the
// literal that is its default. Release 0.3 stored the literal in the output format, which is kept.
void add_default_interval_units(ColumnDescriptor& column) {
  std::string& stored_text = column.default_expression;
  if (column.type.typmod == kNoTypmod || !stored_text.starts_with('\'') ||
      column.type.id != get_array_type(TypeId::kInterval))
    return;
  const std::string literal = stored_text.substr(1, stored_text.size() - 2);
  if (normalize_literal(literal, column.type.id) == literal) return;
  if (const std::string text = normalize_literal(literal, column.type); !text.empty())
    stored_text = '\'' + text + '\'';
}

// Releases 0.1 and 0.2 did not record the index. They reported the primary key if that matched, but
// a foreign key cannot have selected a primary key that was created after it.
void assign_key_index(const RelationDescriptor& referenced_table, ForeignKey& key) {
  if (key.index_oid != 0 &&
      (key.index_oid == referenced_table.primary_key_oid ||
       std::ranges::count(referenced_table.indexes, key.index_oid, &IndexDescriptor::oid) > 0))
    return;
  const bool has_older_primary_key =
      referenced_table.primary_key_oid < key.oid &&
      std::ranges::is_permutation(referenced_table.primary_key, key.referenced_columns);
  key.index_oid = has_older_primary_key
                      ? referenced_table.primary_key_oid
                      : find_oldest_key_oid(referenced_table, key.referenced_columns);
}

// Fills in the OID fields of messages from their legacy_ fields.
class NameResolver {
 public:
  explicit NameResolver(std::span<const Stored> messages) {
    for (const Stored& stored : messages)
      messages_[{stored.database_oid(), stored.schema(), stored.name()}] = &stored;
    for (const Stored& stored : messages) {
      if (!stored.legacy_index_table().empty())
        index_tables_[stored.oid()] =
            get_message(stored, stored.schema(), stored.legacy_index_table()).oid();
    }
  }

  void resolve_names(Stored& stored) const {
    const auto get_oid = [&](const Stored::Name& name) {
      return get_message(stored, name.schema(), name.name()).oid();
    };
    for (auto& key : *stored.mutable_foreign_keys())
      key.set_referenced_table_oid(get_oid(key.legacy_referenced_table()));
    for (auto& copy : *stored.mutable_referencing_keys()) {
      copy.set_table_oid(get_oid(copy.legacy_table()));
      copy.mutable_key()->set_referenced_table_oid(stored.oid());
    }
    for (auto& source : *stored.mutable_view_sources()) {
      if (source.oid() == 0) source.set_oid(get_oid(source.legacy_relation()));
      if (!source.has_local_name()) *source.mutable_local_name() = source.legacy_relation();
    }
    for (auto& reference : *stored.mutable_references()) {
      if (reference.enum_definition().empty())
        reference.set_relation_oid(get_relation_oid(reference.oid()));
    }
    if (!stored.legacy_index_table().empty())
      stored.set_indexed_table_oid(get_relation_oid(stored.oid()));
    if (stored.has_sequence()) resolve_owner(stored);
  }

 private:
  // Returns an empty message if the database of `user` has no such entry.
  [[nodiscard]] const Stored& get_message(const Stored& user, const std::string& schema,
                                          const std::string& name) const {
    const auto found = messages_.find({user.database_oid(), schema, name});
    return found != messages_.end() ? *found->second : Stored::default_instance();
  }

  [[nodiscard]] uint32_t get_relation_oid(uint32_t oid) const {
    const auto found = index_tables_.find(oid);
    return found != index_tables_.end() ? found->second : oid;
  }

  void resolve_owner(Stored& stored) const {
    Stored::Sequence& sequence = *stored.mutable_sequence();
    const Stored& table = get_message(stored, stored.schema(), sequence.legacy_owner_table());
    for (int index = 0; index < table.columns_size(); ++index) {
      if (table.columns(index).name() != sequence.legacy_owner_column()) continue;
      sequence.set_owner_table_oid(table.oid());
      sequence.set_owner_column_index(index);
    }
  }

  // By database OID, schema and name.
  std::map<std::tuple<uint32_t, std::string, std::string>, const Stored*> messages_;
  // The OID of the table, by the OID of an index.
  std::map<uint32_t, uint32_t> index_tables_;
};

}  // namespace

LegacyCatalog decode_legacy_catalog(std::span<const std::string_view> encoded_entries) {
  std::vector<Stored> messages;
  for (const std::string_view bytes : encoded_entries) {
    Stored& stored = messages.emplace_back();
    if (!stored.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
        (stored.format_version() != kUnboundFormatVersion &&
         stored.format_version() != kNamedFormatVersion)) {
      throw SqlError(
          SqlState::kDataCorrupted,
          R"(could not upgrade the descriptor of "{}": it is malformed or has format version {})",
          stored.name(), stored.format_version());
    }
  }
  const NameResolver resolver(messages);
  LegacyCatalog catalog;
  std::map<uint32_t, size_t> indexes_by_oid;
  for (Stored& stored : messages) {
    const size_t index = catalog.entries.size();
    const bool is_unbound = stored.format_version() == kUnboundFormatVersion;
    resolver.resolve_names(stored);
    stored.set_format_version(kDescriptorFormatVersion);
    RelationDescriptor& entry =
        catalog.entries.emplace_back(decode_relation_descriptor(stored.SerializeAsString()));
    for (ColumnDescriptor& column : entry.columns) add_default_interval_units(column);
    if (is_unbound && !list_stored_texts(entry).empty()) catalog.unbound_indexes.insert(index);
    indexes_by_oid[entry.oid] = index;
  }
  for (RelationDescriptor& entry : catalog.entries) {
    for (ReferencingKey& copy : entry.referencing_keys) assign_key_index(entry, copy.key);
    for (ForeignKey& key : entry.foreign_keys) {
      if (const auto table = indexes_by_oid.find(key.referenced_table_oid);
          table != indexes_by_oid.end())
        assign_key_index(catalog.entries[table->second], key);
    }
  }
  return catalog;
}

}  // namespace tessera
