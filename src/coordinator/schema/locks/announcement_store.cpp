#include "coordinator/schema/locks/announcement_store.h"

#include <string>

namespace tessera {
namespace {

Row make_parameters(const LockAnnouncement& announcement) {
  const std::vector<uint32_t>& oids = announcement.table_oids;
  return {Value::from_integer(oids.size() == 1 ? oids.front() : kAllTablesOid),
          Value::from_integer(static_cast<int64_t>(announcement.transaction_id))};
}

}  // namespace

Task<uint64_t> AnnouncementStore::insert_announcement(LockAnnouncement announcement) {
  co_await transaction_.run_plan_separately(plans_.insert_announcement,
                                            make_parameters(announcement));
  co_return co_await fetch_map_version();
}

Task<> AnnouncementStore::delete_announcement(LockAnnouncement announcement) {
  co_await transaction_.run_plan_separately(plans_.delete_announcement,
                                            make_parameters(announcement));
}

Task<std::vector<LockAnnouncement>> AnnouncementStore::register_coordinator(uint64_t map_version) {
  if (co_await fetch_map_version() < map_version) {
    Row parameters{Value::from_string(fmt::format("{:020}", map_version))};
    co_await transaction_.run_plan_separately(plans_.raise_map_version, std::move(parameters));
  }
  co_return co_await list_announcements();
}

Task<std::vector<LockAnnouncement>> AnnouncementStore::list_announcements() {
  const std::vector<Row> rows =
      co_await transaction_.read_rows_separately(plans_.select_announcements, {});
  std::vector<LockAnnouncement> announcements;
  announcements.reserve(rows.size());
  for (const Row& row : rows) {
    announcements.push_back({{static_cast<uint32_t>(row[0].get_integer())},
                             static_cast<TransactionId>(row[1].get_integer())});
  }
  co_return announcements;
}

Task<uint64_t> AnnouncementStore::fetch_map_version() {
  const std::optional<Row> row =
      co_await transaction_.run_plan_separately(plans_.select_map_version, {});
  co_return row ? std::stoull(std::string(row->front().get_string())) : 0;
}

}  // namespace tessera
