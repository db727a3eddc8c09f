#include "changes/notification_queue.h"

#include <gtest/gtest.h>

namespace tessera {
namespace {

TEST(NotificationQueue, UsageCountsUndecidedTransactions) {
  NotificationQueue queue(/*epoch=*/1);
  const auto get_usage = [&] { return queue.read_status(UINT64_MAX, TimePoint()).usage(); };
  NotificationQueue::Update update;
  update.set_transaction_id(1);
  update.mutable_batch()->add_notifications()->set_payload(
      std::string(kMaxNotificationBatchSize / 2, 'x'));
  queue.apply_update(update, TimePoint());
  EXPECT_NEAR(get_usage(), 0.25, 0.01);
  update.set_state(NotificationQueue::Update::COMMITTED);
  queue.apply_update(update, TimePoint());
  EXPECT_EQ(get_usage(), 0);
}

}  // namespace
}  // namespace tessera
