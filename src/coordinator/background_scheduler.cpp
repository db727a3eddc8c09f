#include "coordinator/background_scheduler.h"

#include <spdlog/spdlog.h>

#include "catalog/publications.h"
#include "catalog/row_expiry.h"
#include "coordinator/expiry/expiry_scheduler.h"
#include "coordinator/state/session_context.h"
#include "coordinator/subscriptions/subscription_scheduler.h"
#include "pgwire/null_client.h"

namespace tessera {
namespace {

constexpr Duration kSchedulingInterval = 2s;
// A coordinator can miss the invalidation of an entry.
constexpr Duration kMaxListingAge = 600s;

// Returns a superset of the tables with row expiry or RetiredRows and of the subscriptions, in all
// databases.
Task<std::vector<DescriptorPtr>> list_scheduled_entries(LoopContext& loop) {
  NullClient client;
  SessionContext session(loop, {}, client);
  Row parameters{Value::from_string(kExpiryColumnOption),
                 Value::from_string(kSubscriptionQualifier),
                 Value::from_string(kRetiredRowsMarker)};
  const std::vector<Row> rows = co_await session.transaction.read_rows_separately(
      loop.catalog_plans.select_objects_containing, std::move(parameters));
  std::vector<DescriptorPtr> entries;
  entries.reserve(rows.size());
  for (const Row& row : rows) entries.push_back(decode_catalog_row(row));
  co_return entries;
}

}  // namespace

Task<> schedule_background_work(LoopContext& loop, const IdBlockClient& id_blocks) {
  ExpiryScheduler expiry(loop, id_blocks);
  SubscriptionScheduler subscriptions(loop, id_blocks);
  uint64_t listed_generation = 0;
  TimePoint listing_time;
  while (true) {
    co_await loop.event_loop.sleep_for(kSchedulingInterval);
    if (!loop.cluster_view.has_map() || loop.cluster_view.get_map().is_standby) continue;
    const uint64_t generation = loop.descriptor_cache.get_generation();
    const TimePoint now = loop.event_loop.get_time();
    try {
      // It reads the catalog only after DDL, so that an idle cluster sends no requests.
      if (generation != listed_generation || now >= listing_time + kMaxListingAge) {
        const std::vector<DescriptorPtr> entries = co_await list_scheduled_entries(loop);
        expiry.set_tables(entries);
        subscriptions.set_subscriptions(entries);
        listed_generation = generation;
        listing_time = now;
      }
      expiry.start_due_passes();
    } catch (const SqlError& error) {
      spdlog::debug("could not list the subscriptions and the tables with row expiry: {}",
                    error.message);
    }
  }
}

}  // namespace tessera
