#include "simulation/model/history_checker.h"

#include <gmock/gmock.h>

namespace tessera::model {
namespace {

constexpr RowKey kFirstKey{Table::kAccounts, 0};
constexpr RowKey kSecondKey{Table::kAccounts, 1};

RowStates make_rows(std::vector<int> first_write_ids, std::vector<int> second_write_ids) {
  return {{kFirstKey, {kInitialAmounts[0], std::move(first_write_ids)}},
          {kSecondKey, {kInitialAmounts[0], std::move(second_write_ids)}}};
}

class HistoryCheckerTest : public testing::Test {
 protected:
  // Adds a committed transaction with one write, whose id equals the transaction's index.
  Transaction& add_transaction(std::initializer_list<RowKey> written_keys) {
    const auto index = static_cast<int>(history_.transactions.size());
    Write& write = history_.writes.emplace_back(Write{.transaction_index = index});
    for (const RowKey& key : written_keys) write.deltas[key] = 0;
    return history_.transactions.emplace_back(Transaction{
        .outcome = Outcome::kCommitted, .acknowledgement_time = 1s, .write_ids = {index}});
  }
  void expect_violation(const RowStates& final_rows, const std::string& text) {
    EXPECT_THAT(check_history(history_, final_rows), testing::Contains(testing::HasSubstr(text)));
  }

  History history_;
};

TEST_F(HistoryCheckerTest, ComparesResponsesWithStoredWrites) {
  Transaction& transaction = add_transaction({kFirstKey, kSecondKey});
  expect_violation(make_rows({0, 0}, {0}), "stored 2 times");
  expect_violation(make_rows({}, {}), "stored 0 times");
  transaction.outcome = Outcome::kNotCommitted;
  expect_violation(make_rows({0}, {0}), "failed or rolled back is stored");
  transaction.outcome = Outcome::kUnknown;
  EXPECT_THAT(check_history(history_, make_rows({}, {})), testing::IsEmpty());
  expect_violation(make_rows({0}, {}), "stored 0 times");
  transaction.transaction_id = "7";
  transaction.status_lookups = {{.status = "aborted"}};
  expect_violation(make_rows({0}, {0}), R"(status was "aborted")");
}

TEST_F(HistoryCheckerTest, FindsInconsistentSnapshots) {
  add_transaction({kFirstKey, kSecondKey});
  add_transaction({kSecondKey}).outcome = Outcome::kNotCommitted;
  Read& read = add_transaction({}).reads.emplace_back();
  read = {.rows = make_rows({0}, {})};
  expect_violation(make_rows({0}, {0}), "includes another write");
  read = {.start_time = 2s, .rows = make_rows({}, {})};
  expect_violation(make_rows({0}, {0}), "acknowledged earlier");
  read = {.rows = make_rows({0}, {0, 1})};
  expect_violation(make_rows({0}, {0}), "uncommitted");
}

TEST_F(HistoryCheckerTest, FindsALostUpdateUnderRepeatableRead) {
  add_transaction({kFirstKey});
  Transaction& transaction = add_transaction({kFirstKey});
  transaction.reads = {{.rows = make_rows({}, {})}};
  EXPECT_THAT(check_history(history_, make_rows({0, 1}, {})), testing::IsEmpty());
  transaction.isolation = Isolation::kRepeatableRead;
  expect_violation(make_rows({0, 1}, {}), "seen or overwritten");
}

TEST_F(HistoryCheckerTest, FindsWriteSkewUnderSerializable) {
  for (const RowKey& key : {kFirstKey, kSecondKey}) {
    Transaction& transaction = add_transaction({key});
    transaction.reads = {{.rows = make_rows({}, {})}};
    transaction.isolation = Isolation::kSerializable;
  }
  expect_violation(make_rows({0}, {1}), "SERIALIZABLE transactions form the cycle");
}

}  // namespace
}  // namespace tessera::model
