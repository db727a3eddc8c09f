#pragma once

#include <memory>

#include <array>
#include "sql/plan/plan.h"

namespace tessera {

inline constexpr RelationId kRecordRelationId = 1;
inline constexpr RelationId kSequenceStateRelationId = 2;
inline constexpr RelationId kObjectRelationId = 3;
inline constexpr RelationId kNameRelationId = 4;
inline constexpr RelationId kDependencyRelationId = 5;
inline constexpr RelationId kSlotRelationId = 6;

// OIDs come from the sequence state with this id, which no sequence has.
inline constexpr int64_t kOidCounterId = 1;
// The built-in tables of shard 0.
inline constexpr std::array kCatalogRelationIds = {
    kRecordRelationId, kObjectRelationId, kNameRelationId, kDependencyRelationId, kSlotRelationId};

// The plans that access the catalog's tables. Unless a comment says otherwise, $1 is a database
// OID, and a query returns encoded RelationDescriptors.
struct CatalogPlans {
  CatalogPlans();

  // Objects have the key $1 and an OID ($2), and a descriptor ($3).
  std::shared_ptr<const StatementPlan> select_object;
  std::shared_ptr<const StatementPlan> lock_object_for_update;
  std::shared_ptr<const StatementPlan> lock_object_for_no_key_update;
  // The same, but returns no row instead of waiting.
  std::shared_ptr<const StatementPlan> try_lock_object;
  std::shared_ptr<const StatementPlan> lock_object_for_share;
  // Returns a row without columns.
  std::shared_ptr<const StatementPlan> lock_object_for_key_share;
  std::shared_ptr<const StatementPlan> insert_object;
  std::shared_ptr<const StatementPlan> update_object;
  std::shared_ptr<const StatementPlan> delete_object;
  std::shared_ptr<const StatementPlan> select_objects;
  // Has no parameters, and reads all databases.
  std::shared_ptr<const StatementPlan> select_max_oid;
  // Those of all databases whose encoding contains the bytes $1, $2 or $3.
  std::shared_ptr<const StatementPlan> select_objects_containing;
  // Returns a value that changes whenever the result of `select_objects` does.
  std::shared_ptr<const StatementPlan> select_digest;
  // Returns the total size of the entries that have more than $1 bytes, in all databases.
  std::shared_ptr<const StatementPlan> select_large_entry_size;

  // Names have the key $1, a schema ($2), a name ($3) and its qualifier ($4), and an OID ($5).
  std::shared_ptr<const StatementPlan> select_named_object;
  // Returns the OID.
  std::shared_ptr<const StatementPlan> select_name;
  // Returns the OIDs of the name's entries that have a qualifier.
  std::shared_ptr<const StatementPlan> select_overloads;
  std::shared_ptr<const StatementPlan> insert_name;
  std::shared_ptr<const StatementPlan> delete_name;
  // Returns the database OID and the name of each temporary schema.
  std::shared_ptr<const StatementPlan> select_temporary_schemas;

  // Dependencies consist of $1, the referenced OID ($2) and the dependent OID ($3).
  std::shared_ptr<const StatementPlan> select_dependents;
  std::shared_ptr<const StatementPlan> insert_dependency;
  std::shared_ptr<const StatementPlan> delete_dependency;
  // Takes the four columns of a row of the definition log.
  std::shared_ptr<const StatementPlan> insert_definition_change;

  // The record table had all entries in releases 0.1 to 0.3: see catalog_setup.h. These plans have
  // no parameters.
  std::shared_ptr<const StatementPlan> lock_setup_record;
  std::shared_ptr<const StatementPlan> select_legacy_entries;
  std::shared_ptr<const StatementPlan> select_legacy_databases;
  std::shared_ptr<const StatementPlan> delete_legacy_entries;

  // Its negative database OIDs have the rows of locks/announcement_store.h. An announcement is a
  // table OID ($1) and a transaction id ($2). A map version ($1) is a decimal number of fixed
  // width.
  std::shared_ptr<const StatementPlan> insert_announcement;
  std::shared_ptr<const StatementPlan> delete_announcement;
  std::shared_ptr<const StatementPlan> select_announcements;
  std::shared_ptr<const StatementPlan> raise_map_version;
  std::shared_ptr<const StatementPlan> select_map_version;
  // The rows of catalog/change_log.h. A query returns a transaction id as text, which is empty in
  // the log's row, and bytes. The parameters are the keys, the row of a new log, the encoded
  // position at which that starts, the log's maximum size and the transaction id.
  std::shared_ptr<const StatementPlan> append_to_change_log;
  std::shared_ptr<const StatementPlan> select_change_log;
  // $1 is the transaction id.
  std::shared_ptr<const StatementPlan> delete_pending_change;
  // The rows of sequences/uncommitted_states.h: a sequence id ($1), and the transaction id ($2),
  // node id ($3) and incarnation ($4) of its creator.
  std::shared_ptr<const StatementPlan> insert_uncommitted_sequence;
  std::shared_ptr<const StatementPlan> delete_uncommitted_sequence;
  std::shared_ptr<const StatementPlan> select_uncommitted_sequences;

  // A distributed built-in table has the state of each sequence that has been used, by its id ($1):
  // the number of setval calls, a base value, and how many values from there on have been reserved.
  // Reserves $3 values, initially from base $2 with $4 reserved ones, and returns the three
  // columns.
  std::shared_ptr<const StatementPlan> reserve_sequence_values;
  // Sets the base to $2 and the reserved count to $3, and returns the number of setval calls.
  std::shared_ptr<const StatementPlan> reset_sequence;
  std::shared_ptr<const StatementPlan> select_sequence_state;
  // Makes the number of setval calls negative for good, and returns the three columns. $2 is the
  // initial base, and $3 the initial count.
  std::shared_ptr<const StatementPlan> retire_sequence;
  // Undoes that after an abandonment.
  std::shared_ptr<const StatementPlan> revive_sequence;
  // Returns the ids of the retired states.
  std::shared_ptr<const StatementPlan> select_retired_sequences;
  std::shared_ptr<const StatementPlan> delete_sequence_state;
};

// The first `key_size` columns are the primary key.
RelationDescriptor make_catalog_table(
    RelationId id, const std::string& name, uint32_t key_size,
    std::initializer_list<std::pair<const char*, TypeId>> columns);
RelationDescriptor make_record_table();
RelationDescriptor make_sequence_state_table();
// Plans `text`, in which each of `tables` has its unqualified name.
std::shared_ptr<const StatementPlan> plan_internal_statement(
    std::string_view text, std::initializer_list<RelationDescriptor> tables);

}  // namespace tessera
