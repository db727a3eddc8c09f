#pragma once

#include <memory>

#include "sql/plan/plan.h"

namespace tessera {

inline constexpr RelationId kCatalogRelationId = 1;
inline constexpr RelationId kSequenceStateRelationId = 2;

// The catalog is a built-in table on shard 0 with one row per entry: the three fields of its
// CatalogKey and its encoded RelationDescriptor. These are the plans that access it. In each one,
// $1 to $3 are the key and $4 the descriptor; the queries return the descriptor.
struct CatalogPlans {
  CatalogPlans();

  std::shared_ptr<const StatementPlan> select_row;
  std::shared_ptr<const StatementPlan> lock_row;
  // Returns no row instead of waiting.
  std::shared_ptr<const StatementPlan> try_lock_row;
  std::shared_ptr<const StatementPlan> share_row;
  std::shared_ptr<const StatementPlan> insert_row;
  std::shared_ptr<const StatementPlan> update_row;
  std::shared_ptr<const StatementPlan> delete_row;
  // Returns the entries of database $1.
  std::shared_ptr<const StatementPlan> select_rows;
  // Returns a value that changes whenever the result of `select_rows` does.
  std::shared_ptr<const StatementPlan> select_digest;
  // Returns the total size of the entries that have more than $1 bytes, in all databases.
  std::shared_ptr<const StatementPlan> select_large_entry_size;
  // Returns the temporary schemas of all databases.
  std::shared_ptr<const StatementPlan> select_temporary_schemas;
  // Inserts four rows, of four parameters each, unless this plan has ever committed.
  std::shared_ptr<const StatementPlan> insert_initial_rows;

  // Negative database OIDs have the rows of locks/announcement_store.h. An announcement is a table
  // OID ($1) and a transaction id ($2). A map version ($1) is a decimal number of fixed width.
  std::shared_ptr<const StatementPlan> insert_announcement;
  std::shared_ptr<const StatementPlan> delete_announcement;
  std::shared_ptr<const StatementPlan> select_announcements;
  std::shared_ptr<const StatementPlan> raise_map_version;
  std::shared_ptr<const StatementPlan> select_map_version;
  // The row of catalog/lost_invalidations.h, which has an id ($1) as a decimal number.
  std::shared_ptr<const StatementPlan> record_lost_invalidation;
  std::shared_ptr<const StatementPlan> select_lost_invalidation;

  // A second built-in table has the state of each sequence that has been used, by its id ($1): the
  // number of setval calls, a base value, and how many values from there on have been reserved.
  // Reserves $3 values, initially from base $2, and returns the three columns.
  std::shared_ptr<const StatementPlan> reserve_sequence_values;
  // Sets the base to $2 and the reserved count to $3, and returns the number of setval calls.
  std::shared_ptr<const StatementPlan> reset_sequence;
  std::shared_ptr<const StatementPlan> select_sequence_state;
  // Makes the number of setval calls negative for good, and returns the three columns. $2 is the
  // initial base.
  std::shared_ptr<const StatementPlan> retire_sequence;
  // Returns the ids of the retired states.
  std::shared_ptr<const StatementPlan> select_retired_sequences;
  std::shared_ptr<const StatementPlan> delete_sequence_state;
};

// Plans `text`, in which each of `tables` has its unqualified name.
std::shared_ptr<const StatementPlan> plan_internal_statement(
    std::string_view text, std::initializer_list<RelationDescriptor> tables);

}  // namespace tessera
