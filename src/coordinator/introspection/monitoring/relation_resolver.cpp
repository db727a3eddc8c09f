#include "coordinator/introspection/monitoring/relation_resolver.h"

#include <absl/strings/str_join.h>

#include "coordinator/state/session_context.h"
#include "types/key_codec.h"

namespace tessera {

Task<RelationResolver> RelationResolver::load_relations(SessionContext& session) {
  auto catalog = co_await session.system_catalog.load_latest_reader();
  co_return RelationResolver(std::move(catalog), session.transaction.get_format_context());
}

RelationResolver::RelationResolver(std::shared_ptr<const CatalogReader> catalog,
                                   FormatContext format_context)
    : catalog_(std::move(catalog)),
      rights_(catalog_->compute_rights(catalog_->get_current_role_oid())),
      format_context_(format_context) {
  for (const auto& [oid, relation] : catalog_->get_objects().relations) {
    if (relation.is_system()) continue;
    if (relation.kind == RelationObject::Kind::kTable) {
      relations_[relation.descriptor->id] = &relation;
    } else if (relation.kind == RelationObject::Kind::kIndex && relation.index->id != 0) {
      relations_[relation.index->id] = &relation;
    }
  }
}

const RelationObject* RelationResolver::find_relation(RelationId id) const {
  const auto entry = relations_.find(id);
  return entry == relations_.end() ? nullptr : entry->second;
}

Value RelationResolver::format_key(const RelationObject& relation, std::string_view key) const {
  const RelationDescriptor& table = *relation.descriptor;
  if (relation.kind != RelationObject::Kind::kTable || table.primary_key.empty() ||
      !rights_.can_read_all_rows(table) ||
      (rights_.get_privileges(*relation.schema->descriptor) & kUsagePrivilege) == 0) {
    return {};
  }
  if (table.partitioning) key.remove_prefix(std::min(key.size(), kStorageNumberSize));
  std::vector<std::string> names;
  std::vector<std::string> texts;
  for (const uint32_t index : table.primary_key) {
    const ColumnDescriptor& column = table.columns[index];
    // The key of an enum has its sort order, and not its label.
    if (is_defined_type(column.type.id)) return {};
    const auto value = decode_key_value(key, get_type_info(column.type.id).value_kind);
    if (!value) return {};
    names.push_back(column.name);
    texts.push_back(format_value(*value, column.type.id, format_context_));
  }
  return Value::from_string(
      fmt::format("({})=({})", absl::StrJoin(names, ", "), absl::StrJoin(texts, ", ")));
}

}  // namespace tessera
