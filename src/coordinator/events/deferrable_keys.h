#pragma once

#include <map>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "runtime/task.h"
#include "sql/executor/index/index_entries.h"
#include "sql/plan/statement_events.h"

namespace tessera {

struct SessionContext;

// Verifies the keys that statements have written to DEFERRABLE unique constraints, and to exclusion
// constraints.
//
// PostgreSQL checks only the rows that found their key in use, so a trigger that runs before the
// key's last write can still remove a duplicate.
class UniqueKeyVerifier {
 public:
  explicit UniqueKeyVerifier(SessionContext& session) : session_(session) {}

  // Removes the operations of `keys` whose keys are unique now. Those keys stay locked.
  Task<> keep_duplicate_keys(DeferrableKeyWrites& keys);
  // Throws 23505 or 23P01 for a duplicate, unless keep_duplicate_keys has kept a further operation
  // for the same key. Each operation that it has kept must be passed once.
  Task<> verify_keys(const DeferrableKeyWrites& keys);

 private:
  // Throws for a duplicate if `duplicates` is null.
  Task<> run_operations(const DeferrableKeyWrites& keys,
                        std::vector<GlobalEntryOperation>* duplicates);
  Task<> run_block(const DeferrableKeyWrites& keys, std::string_view operations,
                   std::vector<GlobalEntryOperation>* duplicates);

  SessionContext& session_;
  // By index id and key, the kept operations that verify_keys has not seen.
  std::map<std::pair<RelationId, std::string>, size_t> remaining_counts_;
};

// Implements SessionServices::find_excluded_rows.
Task<std::vector<size_t>> find_exclusion_conflicts(SessionContext& session,
                                                   std::shared_ptr<const RelationDescriptor> table,
                                                   uint32_t position, std::string operations);

}  // namespace tessera
