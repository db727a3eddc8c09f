#pragma once

#include <span>

#include "coordinator/schema/catalog/catalog_plans.h"
#include "coordinator/schema/catalog/descriptor_cache.h"
#include "coordinator/state/session_transaction.h"

// The rows that represent an entry: one object, one name, and its dependencies.
namespace tessera {

// No database has this OID, so no name of a statement resolves to the entry of the roles.
inline constexpr uint32_t kRoleListDatabaseOid = 1;
inline CatalogKey make_roles_key() { return {kRoleListDatabaseOid, "pg_catalog", "roles"}; }
// No entry has this key. A transaction lists it if it changes the RoleRights of that role.
inline CatalogKey make_rights_key(uint32_t role_oid) {
  return {kRoleListDatabaseOid, "pg_catalog", "rights", std::to_string(role_oid)};
}

// Returns the level for locking and writing the row, unless that is the transaction's. Changes of
// roles are merged into the newest list, whatever the transaction's snapshot is.
std::optional<IsolationLevel> select_isolation_level(const CatalogKey& key);

// Returns the parameters that select the name row or the object row of `key`.
Row make_key_parameters(const CatalogKey& key);
// Returns null without a row.
DescriptorPtr decode_catalog_row(const std::optional<Row>& row);
// Returns the entry of `key`, or null. It reads single rows, because the snapshot of a join waits
// for every undecided write of the catalog. A name needs only one read if it still belongs to
// `expected_oid`, which can be 0.
Task<DescriptorPtr> read_committed_entry(SessionTransaction& transaction, const CatalogPlans& plans,
                                         const CatalogKey& key, uint32_t expected_oid);

// Replaces the rows of `old_entries` by those of `new_entries`, and writes only the rows that
// differ. Throws make_duplicate_entry_error if another entry has one of the names.
Task<> write_catalog_rows(SessionTransaction& transaction, const CatalogPlans& plans,
                          std::span<const DescriptorPtr> old_entries,
                          std::span<const DescriptorPtr> new_entries);

SqlError make_duplicate_table_error(std::string_view name);
SqlError make_duplicate_entry_error(const RelationDescriptor& entry);

}  // namespace tessera
