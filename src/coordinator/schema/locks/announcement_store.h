#pragma once

#include <vector>

#include "coordinator/state/session_transaction.h"

namespace tessera {

// In a stored announcement, this replaces a list of several tables.
inline constexpr uint32_t kAllTablesOid = 0;

// Replaces a table's OID in the announcement of a lock that blocks writers, but no reader.
constexpr uint32_t make_writer_oid(uint32_t table_oid) { return table_oid | 1U << 31; }

// A transaction requests ACCESS EXCLUSIVE on at least one table, or such a weaker lock.
struct LockAnnouncement {
  std::vector<uint32_t> table_oids;
  TransactionId transaction_id = 0;
};

// The value increases with what the announcement guarantees.
enum class AnnouncementResult : uint8_t {
  // A loop that can be running has not acknowledged it.
  kIncomplete,
  // All locks are transferred, but a commit that is in flight would not notice the loss of one.
  kHasCommittingReader,
  kComplete,
};

// The catalog rows through which a locker and a starting coordinator find each other, however stale
// their cluster maps are. The locker stores its announcement and then reads the required map
// version. The coordinator raises that version and then lists the announcements. At least one of
// them thus sees the other's write. Each method runs separate transactions.
class AnnouncementStore {
 public:
  AnnouncementStore(const CatalogPlans& plans, SessionTransaction& transaction)
      : plans_(plans), transaction_(transaction) {}

  // Returns the version from which the map has each coordinator that has missed `announcement`.
  Task<uint64_t> insert_announcement(LockAnnouncement announcement);
  Task<> delete_announcement(LockAnnouncement announcement);
  // The map with `map_version` has the caller's coordinator. Returns the stored announcements.
  Task<std::vector<LockAnnouncement>> register_coordinator(uint64_t map_version);
  Task<std::vector<LockAnnouncement>> list_announcements();
  // Returns the version from which the map has each coordinator that has registered.
  Task<uint64_t> fetch_map_version();

 private:
  const CatalogPlans& plans_;
  SessionTransaction& transaction_;
};

}  // namespace tessera
