#include "coordinator/logical/published_writes.h"

#include "common/sql_error.h"

namespace tessera {
namespace {

constexpr std::string_view kHint =
    "While the database has a replication slot, run ALTER PUBLICATION in its own transaction.";

}  // namespace

void PublishedWrites::record_write(const RelationDescriptor& table) {
  if (unpublished_oids_.contains(table.get_root_oid())) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   R"(cannot write to table "{}" in the transaction that stops publishing it)",
                   table.name)
        .with_hint(std::string(kHint));
  }
  written_oids_.insert(table.get_root_oid());
}

void PublishedWrites::record_publication_start(const RelationDescriptor& table) {
  if (!has_written(table)) return;
  throw SqlError(
      SqlState::kFeatureNotSupported,
      R"(cannot change the publication of table "{}" in a transaction that has written to it)",
      table.name)
      .with_hint(std::string(kHint));
}

void PublishedWrites::end_transaction() {
  written_oids_.clear();
  unpublished_oids_.clear();
}

}  // namespace tessera
