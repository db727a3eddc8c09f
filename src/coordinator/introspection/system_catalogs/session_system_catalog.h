#pragma once

#include <memory>
#include <span>

#include "coordinator/introspection/system_catalogs/catalog_reader.h"

namespace tessera {

// The catalog at the snapshot of a REPEATABLE READ or SERIALIZABLE transaction.
struct TransactionCatalog {
  std::shared_ptr<const CatalogSnapshot> objects;
  std::shared_ptr<const RoleDirectory> roles;
  std::vector<DescriptorPtr> databases;
  // The session's element of `databases`.
  DescriptorPtr database;
};

// Gives each statement of a session the latest version of the catalog, which it loads at its first
// use. In a transaction with one snapshot, the system relations show the TransactionCatalog
// instead, until it changes the catalog itself. So do the functions if it is READ ONLY, as that of
// pg_dump.
class SessionSystemCatalog {
 public:
  explicit SessionSystemCatalog(SessionContext& session) : session_(session) {}

  // Returns null unless the statement has called load_reader.
  [[nodiscard]] const CatalogReader* find_reader() const;
  // For functions and DDL.
  Task<std::shared_ptr<const CatalogReader>> load_reader();
  // For the rows of system relations.
  Task<std::shared_ptr<const CatalogReader>> load_relation_reader();
  // For rows that show the present state of the cluster.
  Task<std::shared_ptr<const CatalogReader>> load_latest_reader();
  // Returns the databases in the version of load_relation_reader.
  Task<std::vector<DescriptorPtr>> list_databases();
  // `relation` is a descriptor of get_system_tables.
  std::unique_ptr<RowSource> open_table(const RelationDescriptor& relation,
                                        std::vector<ColumnLookup> lookups);

  void record_snapshot_import() { has_imported_snapshot_ = true; }
  [[nodiscard]] bool has_imported_snapshot() const { return has_imported_snapshot_; }
  // Whether the transaction is READ ONLY, and has imported its snapshot or read the catalog at it.
  // Its client can rely on the definitions of the TransactionCatalog: see dump_consistency.h.
  [[nodiscard]] bool is_dump_transaction() const;
  // Requires a running statement of a transaction with one snapshot.
  Task<std::shared_ptr<const TransactionCatalog>> load_transaction_catalog();

  void end_transaction() {
    latest_reader_.reader.reset();
    transaction_reader_.reader.reset();
    latest_objects_.reset();
    transaction_catalog_.reset();
    has_imported_snapshot_ = false;
  }

 private:
  struct StatementReader {
    std::shared_ptr<const CatalogReader> reader;
    // When `reader` was created.
    uint64_t statement_number = 0;
    uint64_t scope_id = 0;
  };

  [[nodiscard]] bool can_use_transaction_catalog() const;
  [[nodiscard]] bool uses_only_transaction_catalog() const;
  [[nodiscard]] bool is_current(const StatementReader& cached) const;
  [[nodiscard]] StatementReader create_reader(std::shared_ptr<const CatalogSnapshot> objects,
                                              std::shared_ptr<const RoleDirectory> roles,
                                              DescriptorPtr database) const;
  Task<> load_latest_objects();

  SessionContext& session_;
  std::shared_ptr<const CatalogSnapshot> latest_objects_;
  std::shared_ptr<const TransactionCatalog> transaction_catalog_;
  StatementReader latest_reader_;
  StatementReader transaction_reader_;
  bool has_imported_snapshot_ = false;
};

}  // namespace tessera
