#pragma once

#include "coordinator/session_context.h"

// The objects that depend on a relation: see RelationDescriptor::dependents.
namespace tessera {

// Records in the entry `name`, which must exist, that `dependent` uses it.
Task<> add_dependent(SessionContext& session, QualifiedName name, QualifiedName dependent);
Task<> remove_dependent(SessionContext& session, QualifiedName name, QualifiedName dependent);

// Locks and returns the views that name the locked `relation`, or with `column_index` those that
// use this column of it.
Task<std::vector<DescriptorPtr>> lock_dependent_views(SessionContext& session,
                                                      const RelationDescriptor& relation,
                                                      std::optional<uint32_t> column_index = {});
// Locks and returns the entries of the locked `schema`, except for indexes and owned sequences,
// which follow their tables.
Task<std::vector<DescriptorPtr>> lock_schema_contents(SessionContext& session,
                                                      const RelationDescriptor& schema);
// Applies follow_source_change to the views that name `old_relation`, which has been replaced.
Task<> update_dependent_views(SessionContext& session, const RelationDescriptor& old_relation,
                              const RelationDescriptor& new_relation);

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

}  // namespace tessera
