#pragma once

#include <memory>
#include <span>

#include "coordinator/system_catalogs/catalog_reader.h"

namespace tessera {

// Gives each statement of a session one snapshot of the catalog, which it loads at its first use. A
// REPEATABLE READ transaction keeps that snapshot unless it changes the catalog itself.
class SessionSystemCatalog {
 public:
  explicit SessionSystemCatalog(SessionContext& session) : session_(session) {}

  // Returns null unless the statement has called load_reader.
  [[nodiscard]] const CatalogReader* find_reader() const;
  Task<std::shared_ptr<const CatalogReader>> load_reader();
  // `relation` is a descriptor of get_system_tables.
  std::unique_ptr<RowSource> open_table(const RelationDescriptor& relation,
                                        std::vector<ColumnLookup> lookups);

  void end_transaction() {
    reader_.reset();
    snapshot_.reset();
  }

 private:
  Task<> load_snapshot();

  SessionContext& session_;
  std::shared_ptr<const CatalogSnapshot> snapshot_;
  // Whether `snapshot_` has uncommitted changes, which a later statement can have rolled back.
  bool has_changes_ = false;
  std::shared_ptr<const CatalogReader> reader_;
  // When `reader_` was created.
  uint64_t statement_number_ = 0;
  uint64_t scope_id_ = 0;
};

}  // namespace tessera
