#include "transaction/driver/delivered_rows.h"

#include <gtest/gtest.h>

#include "common/sql_error.h"
#include "sql/executor/result_batch.h"

namespace tessera {
namespace {

// Returns the part of `rows` that is delivered.
std::string filter_rows(DeliveredRows& delivered, std::string_view rows) {
  std::string batch(kBatchHeaderSize, '\0');
  batch += rows;
  delivered.filter_batch(batch);
  return std::string(find_plain_rows(batch).value_or(""));
}

TEST(DeliveredRows, SkipsTheLongestEarlierRunWhateverItsBatches) {
  DeliveredRows delivered;
  EXPECT_EQ(filter_rows(delivered, "abc"), "abc");
  delivered.restart_run();
  EXPECT_EQ(filter_rows(delivered, "a"), "");
  delivered.restart_run();
  EXPECT_EQ(filter_rows(delivered, "ab"), "");
  EXPECT_EQ(filter_rows(delivered, "cd"), "d");
  delivered.restart_run();
  EXPECT_EQ(filter_rows(delivered, "abcde"), "e");
  EXPECT_NO_THROW(delivered.check_end_of_run());
}

TEST(DeliveredRows, RefusesARunWithFewerOrOtherRows) {
  DeliveredRows delivered;
  EXPECT_EQ(filter_rows(delivered, "abc"), "abc");
  delivered.restart_run();
  EXPECT_EQ(filter_rows(delivered, "ba"), "");
  EXPECT_THROW(delivered.check_end_of_run(), SqlError);
  EXPECT_THROW(filter_rows(delivered, "cd"), SqlError);
}

}  // namespace
}  // namespace tessera
