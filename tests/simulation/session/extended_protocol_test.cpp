#include "simulation/session/session_fixture.h"

namespace tessera {
namespace {

using ExtendedProtocolTest = SessionFixture;

TEST_F(ExtendedProtocolTest, PipelineIsAtomicUpToSync) {
  client.send_statement("DELETE FROM items WHERE id = 1");
  client.send_statement("UPDATE items SET quantity = -1 WHERE id = 2", true);
  EXPECT_EQ(client.send_sync(), "C(DELETE 1) E(23514) Z(I)");
  client.send_statement("DELETE FROM items WHERE id = 1");
  EXPECT_EQ(query_value(other, "SELECT count(*) FROM items"), "3");
  EXPECT_EQ(client.send_sync(), "C(DELETE 1) Z(I)");
  EXPECT_EQ(query_value(other, "SELECT count(*) FROM items"), "2");
}

TEST_F(ExtendedProtocolTest, CommitsBeforeTheLastCommandComplete) {
  client.send_statement("DELETE FROM items", true);
  EXPECT_EQ(client.transcript, "C(DELETE 3)");
  EXPECT_EQ(query_value(other, "SELECT count(*) FROM items"), "0");
}

TEST_F(ExtendedProtocolTest, PortalKeepsItsSnapshotUntilTheTransactionEnds) {
  client.run_query("BEGIN");
  client.send_parse("", "SELECT id FROM items WHERE id >= $1 ORDER BY id");
  client.send_describe("");
  client.send_bind("rows", "", {"1"});
  client.send_execute("rows", 2, true);
  EXPECT_EQ(client.send_sync(), "t(23) T(id) D(1) D(2) s Z(T)");
  client.run_query("DELETE FROM items");
  client.send_execute("rows", 2);
  client.send_execute("rows", 2);
  client.send_statement("COMMIT");
  client.send_execute("rows", 2);
  EXPECT_EQ(client.send_sync(), "D(3) C(SELECT 1) C(SELECT 0) C(COMMIT) E(34000) Z(I)");
}

TEST_F(ExtendedProtocolTest, RejectsInvalidMessages) {
  client.send_parse("", "SELECT 1; SELECT 2");
  EXPECT_EQ(client.send_sync(), "E(42601) Z(I)");
  client.send_parse("one", "SELECT $1::int");
  client.send_parse("one", "SELECT 2");
  EXPECT_EQ(client.send_sync(), "E(42P05) Z(I)");
  client.send_bind("", "one");
  EXPECT_EQ(client.send_sync(), "E(08P01) Z(I)");
  client.send_bind("", "one", {"x"});
  EXPECT_EQ(client.send_sync(), "E(22P02) Z(I)");
  client.send_statement("DELETE FROM items");
  client.send_execute("");
  EXPECT_EQ(client.send_sync(), "C(DELETE 3) E(55000) Z(I)");
  EXPECT_EQ(client.run_query("SELECT '\xff'"), "E(22021) Z(I)");
  EXPECT_EQ(client.run_query("SELECT 'ééé', missing"), "E(42703) Z(I)");
  EXPECT_EQ(client.last_error->position, 15);
}

TEST_F(ExtendedProtocolTest, CachedParametersAreAnErrorInASimpleQuery) {
  for (int count = 0; count < 3; ++count) client.send_parse("", "SELECT $1::int");
  client.send_sync();
  EXPECT_EQ(client.run_query("SELECT $1::int"), "E(42P02) Z(I)");
}

TEST_F(ExtendedProtocolTest, SqlAndProtocolShareStatements) {
  client.run_query("PREPARE find_item (bigint) AS SELECT quantity FROM items WHERE id = $1");
  client.send_bind("", "find_item", {"3"});
  client.send_execute("");
  client.send_parse("remove_item", "DELETE FROM items WHERE id = $1");
  EXPECT_EQ(client.send_sync(), "D(30) C(SELECT 1) Z(I)");
  expect_script(client,
                {{"EXECUTE find_item (1 + 1)", "T(quantity) D(20) C(SELECT 1) Z(I)"},
                 {"EXECUTE remove_item (1)", "C(DELETE 1) Z(I)"},
                 {"DEALLOCATE find_item; DEALLOCATE find_item", "C(DEALLOCATE) E(26000) Z(I)"},
                 {"DISCARD ALL", "C(DISCARD ALL) Z(I)"},
                 {"EXECUTE remove_item (2)", "E(26000) Z(I)"}});
}

TEST_F(ExtendedProtocolTest, CopyFromIsAllOrNothing) {
  std::string rows;
  for (int id = 4; id <= 5000; ++id) rows += fmt::format("{},1\r\n", id);
  client.copy_input = {rows, "5001,many\r\n"};
  EXPECT_EQ(client.run_query("COPY items FROM STDIN CSV"), "G E(22P02) Z(I)");
  EXPECT_EQ(client.last_error->context, R"(COPY items, line 4998, column quantity: "many")");
  client.copy_input = {rows, "\\.\r\n", "FAIL"};
  EXPECT_EQ(client.run_query("COPY items FROM STDIN CSV"), "G E(57014) Z(I)");
  client.copy_input = {rows, "1,1"};
  EXPECT_EQ(client.run_query("COPY items FROM STDIN CSV"), "G E(23505) Z(I)");
  client.copy_input = {rows};
  EXPECT_EQ(client.run_query("COPY items FROM STDIN CSV"), "G C(COPY 4997) Z(I)");
  EXPECT_EQ(client.run_query("COPY (SELECT count(*), NULL AS n FROM items) TO STDOUT CSV HEADER"),
            "H d(count,n\n) d(5000,\n) c C(COPY 1) Z(I)");
}

}  // namespace
}  // namespace tessera
