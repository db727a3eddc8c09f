#pragma once

#include <set>

#include "coordinator/state/session_context.h"

// The objects that depend on a relation: see RelationDescriptor::dependents.
namespace tessera {

// Gives the unresolved placeholders of `entry` the OIDs of their relations, which it locks. Throws
// 42P01 if one does not exist. A new table gets its OID if it names itself.
Task<> resolve_relation_placeholders(SessionContext& session, RelationDescriptor& entry);
// Add `entry` to, or remove it from, the dependents of the relations that it refers to.
Task<> add_dependencies(SessionContext& session, const RelationDescriptor& entry);
Task<> remove_dependencies(SessionContext& session, const RelationDescriptor& entry);
// Returns the relations that have `entry` among their dependents.
std::set<QualifiedName> list_used_relations(const RelationDescriptor& entry);
// Changes the name by which `entry` finds a relation that it refers to.
void move_references(RelationDescriptor& entry, const QualifiedName& old_name,
                     const QualifiedName& new_name);
// Returns the entries that refer to the locked `relation` or its indexes. Their use of it changes
// only under its lock. DDL on one of them can hold its own lock while it waits for that, so a
// caller locks only the entries that it changes.
Task<std::vector<DescriptorPtr>> find_dependents(SessionContext& session,
                                                 const RelationDescriptor& relation);
// Locks and returns all of them.
Task<std::vector<DescriptorPtr>> lock_dependents(SessionContext& session,
                                                 const RelationDescriptor& relation);

// Returns the views that name the locked `relation`, or with `column_index` those that
// use this column of it.
Task<std::vector<DescriptorPtr>> find_dependent_views(SessionContext& session,
                                                      const RelationDescriptor& relation,
                                                      std::optional<uint32_t> column_index = {});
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

// Removes the defaults that name the locked `relation` or one of its indexes, or only `index_oid`.
// `object` is as in DropCascade::add_dependent.
Task<> drop_dependent_defaults(SessionContext& session, const RelationDescriptor& relation,
                               std::optional<uint32_t> index_oid, std::string object,
                               DropCascade& cascade);

}  // namespace tessera
