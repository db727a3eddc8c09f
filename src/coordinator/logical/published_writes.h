#pragma once

#include <absl/container/flat_hash_set.h>

#include "catalog/relation_descriptor.h"

namespace tessera {

// A change stream has a transaction's net effect, so it sends a table's changes if a publication
// has the table before or after the transaction. This class throws 0A000 for the writes that
// PostgreSQL would omit instead, because they happen while the publication lacks the table.
class PublishedWrites {
 public:
  void record_write(const RelationDescriptor& table);
  [[nodiscard]] bool has_written(const RelationDescriptor& table) const {
    return written_oids_.contains(table.get_root_oid());
  }
  void record_publication_start(const RelationDescriptor& table);
  void record_publication_end(uint32_t table_oid) { unpublished_oids_.insert(table_oid); }
  void end_transaction();

 private:
  absl::flat_hash_set<uint32_t> written_oids_;
  absl::flat_hash_set<uint32_t> unpublished_oids_;
};

}  // namespace tessera
