#include "coordinator/commands/indexes/index_upgrade.h"

#include <spdlog/spdlog.h>

#include "coordinator/commands/ddl/background_transaction.h"
#include "coordinator/commands/indexes/index_ddl.h"

namespace tessera {
namespace {

bool needs_rebuild(const IndexDescriptor& index) {
  return index.has_outdated_entries && index.state == IndexState::kValid;
}

class IndexUpgrade {
 public:
  explicit IndexUpgrade(bool is_unique) : is_unique_(is_unique) {}

  [[nodiscard]] bool is_finished() const { return is_finished_; }

  Task<> rebuild_next_index(SessionContext& session) {
    // An empty transaction ends run_in_background, which resets its retry interval.
    if (std::exchange(has_failed_, false)) co_return;
    const std::vector<DescriptorPtr> entries = co_await session.catalog.list_entries();
    const auto listed = std::ranges::find_if(
        entries, [&](const DescriptorPtr& entry) { return find_position(entry).has_value(); });
    is_finished_ = listed == entries.end();
    if (is_finished_) co_return;
    const DescriptorPtr table = co_await session.catalog.lock_entry(get_oid_key(**listed));
    // Another coordinator can have rebuilt it.
    const std::optional<uint32_t> position = find_position(table);
    if (!position) co_return;
    const IndexDescriptor& index = table->indexes[*position];
    spdlog::info(R"(rebuilding index "{}", whose entries are outdated)", index.name);
    session.transaction.update_timestamps();
    try {
      co_await rebuild_table_index(session, table, *position);
    } catch (const SqlError& error) {
      if (is_repeatable_failure(error)) throw;
      failed_ids_.insert(index.id);
      has_failed_ = true;
      spdlog::warn(R"(index "{}" is unusable until REINDEX succeeds: {})", index.name,
                   error.message);
      throw;
    }
  }

 private:
  [[nodiscard]] std::optional<uint32_t> find_position(const DescriptorPtr& table) const {
    if (!table || !needs_index_upgrade(*table)) return std::nullopt;
    for (uint32_t position = 0; position < table->indexes.size(); ++position) {
      const IndexDescriptor& index = table->indexes[position];
      if (needs_rebuild(index) && index.is_unique == is_unique_ && !failed_ids_.contains(index.id))
        return position;
    }
    return std::nullopt;
  }

  // Selects the unique indexes or the others.
  const bool is_unique_;
  std::set<RelationId> failed_ids_;
  bool has_failed_ = false;
  bool is_finished_ = false;
};

}  // namespace

bool needs_index_upgrade(const RelationDescriptor& table) {
  return table.persistence != RelationPersistence::kTemporary &&
         std::ranges::any_of(table.indexes, needs_rebuild);
}

Task<> upgrade_indexes(LoopContext& loop, uint32_t database_oid) {
  // Unique indexes are first, because they refuse new keys until they are rebuilt.
  for (const bool is_unique : std::array{true, false}) {
    for (IndexUpgrade upgrade(is_unique); !upgrade.is_finished();) {
      co_await run_in_background(
          loop, database_oid, "rebuild the remaining outdated indexes",
          [&upgrade](SessionContext& session) { return upgrade.rebuild_next_index(session); });
    }
  }
}

}  // namespace tessera
