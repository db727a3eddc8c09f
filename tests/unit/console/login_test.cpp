#include <gtest/gtest.h>

#include "console/login_limiter.h"
#include "console/login_table.h"

namespace tessera {
namespace {

TEST(LoginLimiterTest, AdmitsABurstAndThenOneAttemptPerInterval) {
  LoginLimiter limiter;
  TimePoint now;
  for (int count = 0; count < LoginLimiter::kBurstCount; ++count)
    EXPECT_TRUE(limiter.admit_attempt("a", now));
  EXPECT_FALSE(limiter.admit_attempt("a", now));
  EXPECT_TRUE(limiter.admit_attempt("b", now));
  now += LoginLimiter::kRefillInterval;
  EXPECT_TRUE(limiter.admit_attempt("a", now));
  EXPECT_FALSE(limiter.admit_attempt("a", now));
  limiter.refund_attempt("a");
  EXPECT_TRUE(limiter.admit_attempt("a", now));
}

TEST(LoginLimiterTest, BoundsTheAddresses) {
  LoginLimiter limiter;
  const TimePoint now;
  for (size_t index = 0; index < LoginLimiter::kMaxAddressCount; ++index)
    ASSERT_TRUE(limiter.admit_attempt(std::to_string(index), now));
  EXPECT_FALSE(limiter.admit_attempt("a", now));
  EXPECT_TRUE(limiter.admit_attempt("a", now + LoginLimiter::kRefillInterval));
}

TEST(LoginTableTest, ExpiresIdleAndOldLogins) {
  LoginTable logins;
  const TimePoint start_time;
  const std::string idle_token = logins.add_login({.user = "idle"}, start_time);
  const std::string active_token = logins.add_login({.user = "active"}, start_time);
  for (Duration age{}; age < LoginTable::kMaxLifetime; age += LoginTable::kIdleTimeout / 2)
    ASSERT_TRUE(logins.find_login(active_token, start_time + age));
  EXPECT_FALSE(logins.find_login(active_token, start_time + LoginTable::kMaxLifetime));
  EXPECT_FALSE(logins.find_login(idle_token, start_time + LoginTable::kIdleTimeout));
  EXPECT_EQ(logins.describe_expiry(active_token), "a login lasts at most 12 hours");
  EXPECT_EQ(logins.describe_expiry(idle_token), "the page was closed or hidden for 30 minutes");
}

TEST(LoginTableTest, OneRoleCannotEvictTheLoginsOfAnother) {
  LoginTable logins;
  TimePoint now;
  const std::string other_token = logins.add_login({.user = "other"}, now);
  const std::string first_token = logins.add_login({.user = "frequent"}, now += 1s);
  for (size_t count = 0; count < LoginTable::kMaxLoginCountPerUser; ++count)
    logins.add_login({.user = "frequent"}, now += 1s);
  EXPECT_FALSE(logins.find_login(first_token, now));
  EXPECT_TRUE(logins.find_login(other_token, now));
}

}  // namespace
}  // namespace tessera
