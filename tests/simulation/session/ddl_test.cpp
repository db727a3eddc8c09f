#include "simulation/session/session_fixture.h"

namespace tessera {
namespace {

class DdlTest : public SessionFixture {
 protected:
  // Afterwards, only the shards can tell the other coordinator about DDL.
  void block_invalidations() {
    cluster.simulator.partition_processes(cluster.coordinators[0].process,
                                          cluster.coordinators[1].process);
  }
};

TEST_F(DdlTest, IsTransactional) {
  expect_script(client, {{"BEGIN; DROP TABLE items; CREATE TABLE items (name text)",
                          "C(BEGIN) C(DROP TABLE) C(CREATE TABLE) Z(T)"},
                         {"SELECT * FROM items", "T(name) C(SELECT 0) Z(T)"},
                         {"CREATE TABLE drafts (id int)", "C(CREATE TABLE) Z(T)"},
                         {"SELECT * FROM drafts", "T(id) C(SELECT 0) Z(T)"}});
  expect_script(connect_client(0), {{"SELECT * FROM drafts", "E(42P01) Z(I)"}});
  expect_script(client, {{"ROLLBACK; SELECT * FROM drafts", "C(ROLLBACK) E(42P01) Z(I)"},
                         {"TRUNCATE items; SELECT 1 / 0", "C(TRUNCATE TABLE) E(22012) Z(I)"},
                         {"SELECT sum(quantity) FROM items", "T(sum) D(60) C(SELECT 1) Z(I)"}});
}

TEST_F(DdlTest, ReportsMissingAndDuplicateTables) {
  expect_script(
      client, {
                  {"CREATE TABLE items (id int)", "E(42P07) Z(I)"},
                  {"CREATE TABLE IF NOT EXISTS items (id int)", "N(42P07) C(CREATE TABLE) Z(I)"},
                  {"DROP TABLE items, missing", "E(42P01) Z(I)"},
                  {"DROP TABLE tessera_shards", "E(42501) Z(I)"},
                  {"SELECT create_distributed_table('items', 'id')", "E(42P16) Z(I)"},
                  {"CREATE TABLE orders (id text PRIMARY KEY, buyer int)", "C(CREATE TABLE) Z(I)"},
                  {"SELECT create_distributed_table('orders', 'missing')", "E(42703) Z(I)"},
                  {"SELECT create_distributed_table('orders', 'id', colocate_with => 'items')",
                   "E(22023) Z(I)"},
                  {"DROP TABLE IF EXISTS items, missing, items", "N(00000) C(DROP TABLE) Z(I)"},
              });
}

TEST_F(DdlTest, ConcurrentDdlOnOneNameWaits) {
  client.run_query("BEGIN; CREATE TABLE drafts (id int); TRUNCATE items");
  RecordingClient& third = connect_client(1);
  other.start_query("CREATE TABLE drafts (name text)");
  third.start_query("DROP TABLE items");
  cluster.simulator.run_for(1s);
  EXPECT_TRUE(other.is_query_running() && third.is_query_running());
  client.run_query("COMMIT");
  EXPECT_EQ(other.wait_for_query(), "E(42P07) Z(I)");
  EXPECT_EQ(third.wait_for_query(), "C(DROP TABLE) Z(I)");
}

TEST_F(DdlTest, OtherCoordinatorsDescribeTheNewDefinition) {
  for (int count = 0; count < 3; ++count) other.run_query("SELECT * FROM items");
  client.run_query("DROP TABLE items; CREATE TABLE items (name text)");
  other.send_parse("", "SELECT * FROM items");
  other.send_describe("");
  EXPECT_EQ(other.send_sync(), "t() T(name) Z(I)");
}

TEST_F(DdlTest, StalePlansAreMadeAgainWithoutInvalidations) {
  other.run_query(
      "PREPARE add_item AS INSERT INTO items VALUES ($1, 1); PREPARE list_items AS TABLE items");
  block_invalidations();
  client.run_query("TRUNCATE items");
  expect_script(other, {{"EXECUTE add_item (1); EXECUTE list_items",
                         "C(INSERT 0 1) T(id,quantity) D(1,1) C(SELECT 1) Z(I)"}});
  client.run_query("DROP TABLE items; CREATE TABLE items (name text)");
  expect_script(other, {{"SELECT name FROM items", "T(name) C(SELECT 0) Z(I)"},
                        {"EXECUTE list_items", "E(0A000) Z(I)"}});
  EXPECT_EQ(other.last_error->routine, "RevalidateCachedQuery");
  client.run_query("DROP TABLE items; CREATE TABLE items (title text)");
  expect_script(other, {{"SELECT * FROM items", "T(title) C(SELECT 0) Z(I)"}});
  client.run_query("DROP TABLE items");
  expect_script(other, {{"SELECT * FROM items", "E(42P01) Z(I)"}});
}

TEST_F(DdlTest, DistributionKeepsConcurrentWrites) {
  client.run_query(
      "CREATE TABLE orders (id int); INSERT INTO orders SELECT generate_series FROM "
      "generate_series(1, 100)");
  other.run_query("BEGIN; INSERT INTO orders VALUES (101)");
  client.start_query("SELECT create_distributed_table('orders', 'id')");
  cluster.simulator.run_for(1s);
  RecordingClient& third = connect_client(1);
  third.start_query("INSERT INTO orders VALUES (102)");
  cluster.simulator.run_for(1s);
  other.run_query("COMMIT");
  client.wait_for_query();
  EXPECT_EQ(third.wait_for_query(), "C(INSERT 0 1) Z(I)");
  EXPECT_EQ(query_value(client, "SELECT count(*) FROM orders"), "102");
  EXPECT_EQ(query_value(client, "SELECT id FROM orders WHERE id = 101"), "101");
}

TEST_F(DdlTest, OlderSnapshotNeverSeesADistributedTableAsEmpty) {
  client.run_query("CREATE TABLE orders (id int); INSERT INTO orders VALUES (1)");
  other.run_query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM items");
  client.run_query("SELECT create_distributed_table('orders', 'id')");
  expect_script(other, {{"SELECT count(*) FROM orders", "E(40001) Z(E)"}});
}

TEST_F(DdlTest, VirtualTablesShowTheCluster) {
  EXPECT_EQ(query_value(client, "SELECT count(*) FROM tessera_shards WHERE epoch > 0"), "8");
  EXPECT_EQ(query_value(client, "SELECT count(*) FROM tessera_nodes WHERE role = 'worker'"), "3");
  const std::string holder_id =
      query_value(client, "BEGIN; DELETE FROM items; SELECT txid_current()");
  other.start_query("DELETE FROM items WHERE id = 1");
  cluster.simulator.run_for(1s);
  EXPECT_EQ(query_value(client, "SELECT blocking_xact_id FROM tessera_lock_waits"), holder_id);
  EXPECT_EQ(query_value(client, "SELECT count(*) FROM tessera_prepared_xacts"), "0");
}

}  // namespace
}  // namespace tessera
