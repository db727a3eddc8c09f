#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "coordinator/introspection/system_catalogs/catalog_reader.h"

namespace tessera {

// Translates the relation ids and keys that workers report into what a session may see of them.
class RelationResolver {
 public:
  static Task<RelationResolver> load_relations(SessionContext& session);

  // Returns null unless `id` stores a table or an index of the session's database.
  [[nodiscard]] const RelationObject* find_relation(RelationId id) const;
  [[nodiscard]] bool has_relation(uint32_t oid) const {
    return catalog_->get_objects().relations.contains(oid);
  }
  // Returns text such as "(id)=(7)". Returns NULL if the current role cannot read the table, and
  // for a key that is not a primary key or cannot be decoded.
  [[nodiscard]] Value format_key(const RelationObject& relation, std::string_view key) const;

 private:
  RelationResolver(std::shared_ptr<const CatalogReader> catalog, FormatContext format_context);

  std::shared_ptr<const CatalogReader> catalog_;
  RoleRights rights_;
  FormatContext format_context_;
  absl::flat_hash_map<RelationId, const RelationObject*> relations_;
};

}  // namespace tessera
