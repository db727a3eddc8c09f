#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "coordinator/introspection/system_catalogs/catalog_snapshot.h"
#include "sql/binder/binding_context.h"
#include "sql/parser/ast.h"

namespace tessera {

struct TableStatistics;

// A snapshot as one session sees it through its search path. Lookups return null if there is no
// such object.
class CatalogReader {
 public:
  CatalogReader(const SessionContext& session, std::shared_ptr<const CatalogSnapshot> snapshot,
                std::shared_ptr<const RoleDirectory> roles, DescriptorPtr database);

  [[nodiscard]] const CatalogSnapshot& get_objects() const { return *snapshot_; }
  [[nodiscard]] const RoleDirectory& get_roles() const { return *roles_; }
  // Returns an empty string for an unknown `oid`.
  [[nodiscard]] std::string_view get_role_name(uint32_t oid) const;
  [[nodiscard]] std::string_view get_owner_name(const RelationObject& relation) const {
    return get_role_name(get_owner_oid(*relation.descriptor));
  }
  [[nodiscard]] uint32_t get_current_role_oid() const;
  [[nodiscard]] RoleRights compute_rights(uint32_t role_oid) const {
    return {*roles_, role_oid, get_owner_oid(*database_)};
  }
  [[nodiscard]] const RoleRights& get_current_rights() const { return current_rights_; }
  // Whether the current role has the USAGE privilege.
  [[nodiscard]] bool can_use_schema(const SchemaObject& schema) const;
  [[nodiscard]] std::string_view get_database_name() const;
  // The existing schemas of search_path. `includes_implicit` adds pg_catalog if it is not listed.
  [[nodiscard]] std::vector<std::string_view> list_schemas(bool includes_implicit) const;
  // Returns null unless this coordinator has sampled `table`.
  [[nodiscard]] std::shared_ptr<const TableStatistics> find_statistics(
      const RelationDescriptor& table) const;
  // For stored expressions. The result refers to this object.
  [[nodiscard]] BindingContext create_binding_context() const;
  // Call it only on the loop's thread. The result is valid until the next call.
  [[nodiscard]] CachedRows& get_cached_rows(const SystemTable& table) const;

  // An empty `schema` stands for the search path.
  [[nodiscard]] const RelationObject* find_relation(std::string_view schema,
                                                    std::string_view name) const;
  [[nodiscard]] const TypeObject* find_type(std::string_view schema, std::string_view name) const;
  // Whether the unqualified name means this object.
  [[nodiscard]] bool is_visible(const RelationObject& relation) const {
    return find_relation({}, relation.name) == &relation;
  }
  [[nodiscard]] bool is_visible(const TypeObject& type) const {
    return find_type({}, type.name) == &type;
  }

  // These return SQL text, with the schema unless the object is visible.
  [[nodiscard]] std::string format_relation(const RelationObject& relation) const;
  [[nodiscard]] std::string format_type(DataType type) const;
  // Returns the schema in which PostgreSQL has the objects of `extension`, and a dot. Returns an
  // empty string if that schema is in the search path, or the extension is not installed.
  [[nodiscard]] std::string format_extension_qualifier(std::string_view extension) const;

 private:
  const SessionContext& session_;
  std::shared_ptr<const CatalogSnapshot> snapshot_;
  std::shared_ptr<const RoleDirectory> roles_;
  DescriptorPtr database_;
  RoleRights current_rights_;
  std::vector<std::string_view> search_path_;
  bool has_implicit_schema_ = false;
};

// Returns schema.name as SQL text.
std::string format_with_schema(const SchemaObject& schema, std::string_view name);

}  // namespace tessera
