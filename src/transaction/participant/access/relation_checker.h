#pragma once

#include "transaction/participant/access/locker.h"
#include "transaction/participant/access/request_context.h"

namespace tessera {

// Compares the relation versions of a request with those of its shards.
class RelationChecker {
 public:
  explicit RelationChecker(RequestContext& context) : context_(context) {}

  void check_relation_version(const RequestTarget& target, bool has_started) const;
  // Implements ShardRequest::waits_for_writers_of.
  Task<> wait_for_writers(const RequestTarget& target, Locker& locker);
  // Waits for undecided DDL on the request's relations. Throws kStalePlan if one then has another
  // version.
  Task<> wait_for_versions(const RequestTarget& target);
  // False if wait_for_versions would neither wait nor throw.
  [[nodiscard]] bool has_version_conflict(const RequestTarget& target) const;

 private:
  [[nodiscard]] std::vector<ShardTransactionPointer> find_undecided_changes(
      const RequestTarget& target) const;
  static ShardState::Relation get_visible_relation(const RequestTarget& target,
                                                   RelationId relation_id);
  // Returns the error for a relation that the request cannot use. Once it has started, only a
  // relation that has been dropped or is newer than the snapshot is one.
  [[nodiscard]] std::optional<SqlError> find_version_error(const RequestTarget& target,
                                                           bool has_started) const;
  Task<> wait_for_online_changes(const RequestTarget& target);

  RequestContext& context_;
};

}  // namespace tessera
