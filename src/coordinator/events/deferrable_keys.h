#pragma once

#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "coordinator/schema/catalog/descriptor_cache.h"
#include "runtime/task.h"
#include "sql/plan/reference_changes.h"

namespace tessera {

struct SessionContext;

// Verifies the keys that one session's transaction writes to DEFERRABLE unique constraints.
//
// A deferred key stays pending until the transaction ends, even if its row is rolled back or it has
// been verified. Verifying it again is harmless, so savepoints need no state.
class DeferrableKeys {
 public:
  explicit DeferrableKeys(SessionContext& session) : session_(session) {}

  // Verifies or defers the encoded kVerify operations of a statement that wrote `tables`.
  Task<> enforce_keys(std::span<const DescriptorPtr> tables, std::string_view operations);
  // Verifies the pending keys of all constraints, or of those that are no longer deferred.
  Task<> verify_pending_keys(bool includes_deferred);
  // Verifies the pending keys of `table`, even the deferred ones.
  Task<> verify_table_keys(DescriptorPtr table);
  [[nodiscard]] bool has_pending_keys() const { return !pending_keys_.empty(); }
  void end_transaction() { pending_keys_.clear(); }

 private:
  struct PendingKeys {
    DescriptorPtr table;
    std::string operations;
    std::vector<SpilledBlock> spilled_operations;
  };

  [[nodiscard]] bool is_deferred(const IndexDescriptor& index) const;
  Task<> verify_keys(DescriptorPtr table, uint32_t position, const PendingKeys& pending);
  Task<> verify_keys(DescriptorPtr table, uint32_t position, std::string_view operations);

  SessionContext& session_;
  // By the OID of the index.
  std::map<uint32_t, PendingKeys> pending_keys_;
};

}  // namespace tessera
