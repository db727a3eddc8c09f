#pragma once

#include <set>

#include "coordinator/state/session_context.h"

// The objects that depend on a relation: see CatalogStore::list_dependents.
namespace tessera {

// Gives the unresolved placeholders of `entry` the OIDs of their relations, which it locks. Throws
// 42P01 if one does not exist. A new table gets its OID if it names itself.
Task<> resolve_relation_placeholders(SessionContext& session, RelationDescriptor& entry);
// Keeps the objects that a new view or body names, and their columns, until it is recorded as their
// dependent. Returns whether one of its relations is temporary.
Task<bool> lock_query_objects(SessionContext& session, std::span<const ast::TableName> names);
// Returns BindingContext::tables for the list_query_owners of `entry`.
Task<std::vector<DescriptorPtr>> load_query_entries(SessionContext& session, DescriptorPtr entry);
// Takes EntryLock::kExclusive on `entry`, and returns its dependents and those of its partitions.
// DDL on one of them can hold its own lock while it waits for that of `entry`, so a caller locks
// only those that it changes.
Task<std::vector<DescriptorPtr>> find_dependents(SessionContext& session,
                                                 const RelationDescriptor& entry);
// The same, but locks and returns only the dependents that satisfy `predicate`.
Task<std::vector<DescriptorPtr>> lock_dependents(
    SessionContext& session, const RelationDescriptor& entry,
    absl::FunctionRef<bool(const RelationDescriptor&)> predicate);
// Whether one of `sources` is `table` or a partition of it, and uses the column.
bool uses_table_column(std::span<const ViewSource> sources, const RelationDescriptor& table,
                       uint32_t column_index);
// Calls lock_dependents for the views and bodies that use a column of `table`.
Task<std::vector<DescriptorPtr>> lock_column_views(SessionContext& session,
                                                   const RelationDescriptor& table,
                                                   uint32_t column_index);

// Locks and returns the entries of the locked `schema`, except for indexes and owned sequences,
// which follow their tables.
Task<std::vector<DescriptorPtr>> lock_schema_contents(SessionContext& session,
                                                      const RelationDescriptor& schema);

// Applies CASCADE or RESTRICT to the dependents of the objects that one statement drops.
class DropCascade {
 public:
  explicit DropCascade(bool is_cascading) : is_cascading_(is_cascading) {}

  [[nodiscard]] bool is_cascading() const { return is_cascading_; }
  // Throws 2BP01 without CASCADE. Both arguments are as in "view name".
  void add_dependent(std::string dependent, std::string_view object);
  // Sends one notice for all dependents.
  void send_notice(SessionContext& session) const;

 private:
  bool is_cascading_;
  std::vector<std::string> dependents_;
};

// Removes the defaults that name `relation` or one of its indexes, or only `index_oid`.
// `object` is as in DropCascade::add_dependent.
Task<> drop_dependent_defaults(SessionContext& session, const RelationDescriptor& relation,
                               std::optional<uint32_t> index_oid, std::string object,
                               DropCascade& cascade);

}  // namespace tessera
