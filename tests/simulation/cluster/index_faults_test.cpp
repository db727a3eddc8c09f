#include <gtest/gtest.h>

#include <array>

#include "simulation/cluster/faulted_workload.h"
#include "simulation/cluster/savepoint_rollback.h"

namespace tessera {
namespace {

// The vouchers below this id always exist, with a code that equals their id. Only those with an odd
// id change their owner, and so their shard. Higher ids and codes come and go.
constexpr int kPermanentCount = 6;
constexpr int kTransientCount = 6;
constexpr int kOwnerCount = 12;

// The primary key, `code` and `batch` are global, and the other indexes local. Clients also build
// and drop further indexes.
class IndexWorkload final : public FaultedWorkload {
 public:
  explicit IndexWorkload(SimulatedCluster& cluster)
      : FaultedWorkload(cluster, {SqlState::kUniqueViolation}) {}

  Task<> create_table(SqlClient& client) const override {
    co_await client.execute_with_retries(fmt::format(
        "DROP TABLE IF EXISTS vouchers;"
        "CREATE TABLE vouchers (id int PRIMARY KEY, owner int, code int UNIQUE, batch int, "
        "  revision int DEFAULT 0, UNIQUE (owner, batch)) WITH (speculative_increments);"
        "SELECT create_distributed_table('vouchers', 'owner');"
        "CREATE INDEX ON vouchers (batch) WITH (global = true);"
        "CREATE INDEX ON vouchers (revision DESC) WHERE id % 2 = 1;"
        "INSERT INTO vouchers SELECT n, n, n, n FROM generate_series(0, {}) AS n",
        kPermanentCount - 1));
  }

  Task<std::vector<std::string>> check_final_state(SqlClient& client) override {
    co_await client.execute_with_retries("SELECT tessera_check_indexes('vouchers')");
    for (int id = 0; id < kPermanentCount; ++id) co_await look_up_voucher(client, id);
    co_return violations_;
  }

 private:
  Task<> run_operation(SqlClient& client) override {
    const int choice = draw_below(100);
    const int id = draw_below(kPermanentCount);
    if (choice < 30) co_return co_await look_up_voucher(client, id);
    if (choice < 55) co_return co_await revise_voucher(client, id);
    if (choice < 65) co_return co_await change_owner(client, id | 1);
    if (choice < 92) co_return co_await change_transient_vouchers(client);
    if (choice < 96) co_return co_await change_indexes(client);
    co_await client.execute_query("SELECT tessera_check_indexes('vouchers')");
    ++path_counts_["index check"];
  }

  std::string draw_condition(int id) {
    const std::array conditions = {"id = {0}",
                                   "code = {0}",
                                   "batch = {0}",
                                   "code IN ({0}, -1)",
                                   "code + 0 = {0}",
                                   "revision >= 0 AND id % 2 = 1 AND id + 0 = {0}",
                                   "owner = {0} AND batch = {0}"};
    const int number = draw_below(conditions.size() - 1);
    return fmt::format(fmt::runtime(conditions[number == 5 && id % 2 == 0 ? 6 : number]), id);
  }

  // `rows` must be the voucher's id and a revision of at least `min_revision`.
  void check_voucher(const std::string& query, const TextRows& rows, int id, int min_revision) {
    if (rows.size() != 1 || std::stoi(rows[0][0]) != id || std::stoi(rows[0][1]) < min_revision) {
      violations_.push_back(fmt::format("{} gave {}; expected revision {} or later", query,
                                        testing::PrintToString(rows), min_revision));
      return;
    }
    seen_revisions_[id] = std::max(seen_revisions_[id], std::stoi(rows[0][1]));
  }

  Task<> look_up_voucher(SqlClient& client, int id) {
    const int min_revision = seen_revisions_[id];
    const std::string query = "SELECT id, revision FROM vouchers WHERE " + draw_condition(id);
    check_voucher(query, co_await client.execute_query(query), id, min_revision);
  }

  // The block makes the commit span several shards.
  Task<> revise_voucher(SqlClient& client, int id) {
    const int min_revision = seen_revisions_[id] + 1;
    const bool is_upsert = draw_below(2) == 0;
    const std::string query =
        is_upsert ? fmt::format(
                        "INSERT INTO vouchers AS v VALUES (-1, {}, {}) ON CONFLICT (code) DO "
                        "UPDATE SET revision = v.revision + 1 RETURNING id, revision",
                        draw_below(kOwnerCount), id)
                  : fmt::format(
                        "UPDATE vouchers SET revision = revision + 1 WHERE {} RETURNING id, "
                        "revision",
                        draw_condition(id));
    co_await client.execute_query("BEGIN");
    if (draw_below(2) == 0) co_await client.execute_query(draw_transient_change());
    const TextRows rows = co_await client.execute_query(query);
    co_await client.execute_query("COMMIT");
    // As in PostgreSQL, an UPDATE misses a row that is deleted and inserted again meanwhile.
    if (is_upsert || id % 2 == 0 || !rows.empty()) check_voucher(query, rows, id, min_revision);
    ++path_counts_["acknowledged revision"];
  }

  Task<> change_owner(SqlClient& client, int id) {
    const int owner = draw_below(kOwnerCount);
    co_await client.execute_query(
        draw_below(2) == 0
            ? fmt::format("UPDATE vouchers SET owner = {} WHERE code = {}", owner, id)
            : fmt::format(
                  "WITH old AS (DELETE FROM vouchers WHERE id = {} RETURNING *) INSERT INTO "
                  "vouchers SELECT id, {}, code, batch, revision FROM old",
                  id, owner));
    ++path_counts_["change of owner"];
  }

  std::string draw_transient_change() {
    const std::array statements = {
        "INSERT INTO vouchers VALUES ({0}, {3}, {1}, {2})",
        "INSERT INTO vouchers VALUES ({0}, {3}, {1}, {2}), ({1}, 0, {2}, NULL) ON CONFLICT DO "
        "NOTHING",
        "INSERT INTO vouchers VALUES ({0}, {3}, {1}, {2}) ON CONFLICT (id) DO UPDATE SET code = "
        "{2}",
        "UPDATE vouchers SET id = {0} WHERE code = {1}",
        "UPDATE vouchers SET code = nullif({0}, {1}), owner = {3} WHERE batch = {2}",
        "DELETE FROM vouchers WHERE id = {0} OR code = {1}",
        "DELETE FROM vouchers WHERE id IN ({0}, {1})"};
    const std::array numbers = {kPermanentCount + draw_below(kTransientCount),
                                kPermanentCount + draw_below(kTransientCount),
                                kPermanentCount + draw_below(kTransientCount),
                                draw_below(kOwnerCount)};
    return fmt::format(fmt::runtime(statements[draw_below(statements.size())]), numbers[0],
                       numbers[1], numbers[2], numbers[3]);
  }

  Task<> change_transient_vouchers(SqlClient& client) {
    if (draw_below(2) == 0) {
      co_await client.execute_query(draw_transient_change());
      co_return;
    }
    co_await client.execute_query(draw_below(4) == 0 ? "BEGIN ISOLATION LEVEL REPEATABLE READ"
                                                     : "BEGIN");
    co_await client.execute_query(draw_transient_change());
    co_await run_and_roll_back(client, draw_transient_change());
    co_await client.execute_query(draw_transient_change());
    co_await client.execute_query("COMMIT");
  }

  Task<> change_indexes(SqlClient& client) {
    const std::array statements = {
        "CREATE UNIQUE INDEX CONCURRENTLY IF NOT EXISTS by_code ON vouchers ((code + 0))",
        "CREATE INDEX CONCURRENTLY IF NOT EXISTS by_code ON vouchers ((code + 0), revision)",
        "CREATE UNIQUE INDEX CONCURRENTLY IF NOT EXISTS by_code ON vouchers (batch)",
        "DROP INDEX CONCURRENTLY IF EXISTS by_code",
        "DROP INDEX IF EXISTS by_code",
        "REINDEX INDEX CONCURRENTLY vouchers_code_key",
        "REINDEX INDEX vouchers_pkey"};
    const int number = draw_below(statements.size());
    try {
      co_await client.execute_query(statements[number]);
      if (number < 3) ++path_counts_["concurrent build"];
    } catch (const SqlError& error) {
      // Another client has changed the same index.
      if (error.sqlstate != SqlState::kObjectNotInPrerequisiteState &&
          error.sqlstate != SqlState::kDuplicateTable) {
        throw;
      }
      ++path_counts_["overtaken index change"];
    }
    co_await client.execute_query("ROLLBACK");
  }

  // For each permanent voucher, the highest committed revision that a client has seen.
  std::array<int, kPermanentCount> seen_revisions_{};
};

TEST(IndexFaults, IndexesMatchTheirTableAndLookupsFindEveryRow) {
  expect_no_violations(
      [](SimulatedCluster& cluster, std::mt19937_64& /*random*/) {
        return std::make_unique<IndexWorkload>(cluster);
      },
      /*default_seed_count=*/20, "acknowledged revision",
      {"index check", "concurrent build", "change of owner", "error 23505",
       "restored and committed", "shard copy", "move for request: done"});
}

}  // namespace
}  // namespace tessera
