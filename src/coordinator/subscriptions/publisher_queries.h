#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "catalog/relation_descriptor.h"
#include "coordinator/logical/lsn.h"
#include "coordinator/subscriptions/publisher_connection.h"

namespace tessera {

struct PublisherTable {
  // Quoted, and separated by commas.
  std::string column_list;
  // A SELECT of its published rows and columns.
  std::string query;
};

struct CreatedSlot {
  // The snapshot has the commits below this LSN, and the slot sends the others.
  Lsn consistent_lsn = 0;
  std::string snapshot_name;
};

// Returns those of `publications` that do not exist.
Task<std::set<std::string>> fetch_missing_publications(
    PublisherConnection& publisher, const std::vector<std::string>& publications);
Task<std::map<QualifiedName, PublisherTable>> fetch_published_tables(
    PublisherConnection& publisher, const std::vector<std::string>& publications);
// Returns rows that change whenever one of `tables`, or a partition in its tree, is rewritten,
// truncated or renamed.
Task<PublisherConnection::Rows> fetch_table_storage(PublisherConnection& publisher,
                                                    const std::vector<std::string>& tables);

// The others need a replication connection.
// Returns the publisher's system id. Throws 55000 if `system_id` is another one and not empty, or
// if the publisher's log ends before `applied_lsn`.
Task<std::string> identify_publisher(PublisherConnection& publisher, std::string system_id,
                                     Lsn applied_lsn);
// Only a temporary slot exports its snapshot.
Task<CreatedSlot> create_publisher_slot(PublisherConnection& publisher, std::string name,
                                        bool is_temporary);
// Returns the slot's confirmed LSN, or nothing if it does not exist. If the publisher's process
// `process_id` is streaming it, that is terminated first.
Task<std::optional<Lsn>> release_publisher_slot(PublisherConnection& publisher, std::string name,
                                                int32_t process_id);
// Returns `name` in double quotes, as replication commands need it for their own keywords.
std::string quote_replication_name(std::string_view name);

}  // namespace tessera
