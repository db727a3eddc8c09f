#include "sql/parser/parser.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace tessera {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

template <typename Node>
Node parse_as(std::string_view text) {
  return std::get<Node>(parse_statements(text).at(0).node);
}

// Returns the error of the grammar or of the first statement.
SqlError get_parse_error(std::string_view text) {
  try {
    return parse_as<ast::RejectedStatement>(text).error;
  } catch (const SqlError& error) {
    return error;
  } catch (const std::bad_variant_access&) {
    return {SqlState::kSuccessfulCompletion, "the statement was accepted"};
  }
}

std::string repeat_text(std::string_view text, size_t count) {
  std::string result;
  for (size_t index = 0; index < count; ++index) result += text;
  return result;
}

TEST(Parser, ReportsSourceRangesAndOmitsEmptyStatements) {
  const std::string text = "SELECT 'é';; BEGIN ; SELECT 2";
  std::vector<std::string> sources;
  for (const ast::Statement& statement : parse_statements(text)) {
    sources.push_back(text.substr(statement.source_offset, statement.source_length));
  }
  EXPECT_THAT(sources, ElementsAre("SELECT 'é'", " BEGIN ", " SELECT 2"));
  EXPECT_TRUE(parse_statements(" -- comment").empty());
}

TEST(Parser, ReportsSyntaxErrorAtByteOffset) {
  const SqlError error = get_parse_error("SELECT 'éé' FROM FROM");
  EXPECT_EQ(error.sqlstate, SqlState::kSyntaxError);
  EXPECT_EQ(error.position, 20);
  EXPECT_EQ(get_parse_error("SELECT 1 1 'implemented'").sqlstate, SqlState::kSyntaxError);
  EXPECT_EQ(get_parse_error("SELECT E'\\xff'").sqlstate, SqlState::kCharacterNotInRepertoire);
  EXPECT_EQ(get_parse_error("SELECT $0").sqlstate, SqlState::kUndefinedParameter);
}

TEST(Parser, RejectsOnlyTheUnsupportedStatement) {
  const auto statements = parse_statements("SELECT 1; CHECKPOINT");
  EXPECT_TRUE(statements.at(0).is_plannable());
  EXPECT_TRUE(std::holds_alternative<ast::RejectedStatement>(statements.at(1).node));
}

TEST(Parser, ListsReferencedTables) {
  const auto statements = parse_statements(
      "EXPLAIN INSERT INTO a SELECT (SELECT 1 FROM public.b) FROM c WHERE x IN (TABLE d)");
  const auto has_name = [](const char* name) { return Field(&ast::TableName::name, name); };
  const auto has_all_names =
      ElementsAre(has_name("a"), has_name("b"), has_name("c"), has_name("d"));
  EXPECT_THAT(statements.at(0).referenced_tables, has_all_names);
  EXPECT_THAT(std::get<ast::ExplainStatement>(statements[0].node).statement->referenced_tables,
              has_all_names);
}

TEST(Parser, NamesEachUnsupportedConstruct) {
  const std::pair<const char*, const char*> test_cases[] = {
      {"WITH RECURSIVE w AS (SELECT 1 a) CYCLE a SET b USING c SELECT 1", "CYCLE"},
      {"SELECT 1 FROM a JOIN b USING (c) AS d", "USING"},
      {"SELECT 1 FROM t TABLESAMPLE system (1)", "TABLESAMPLE"},
      {"SELECT 1 FROM t ORDER BY a USING <", "USING"},
      {"INSERT INTO t VALUES (1) ON CONFLICT (a int4_ops) DO NOTHING", "ON CONFLICT"},
      {"DELETE FROM t WHERE CURRENT OF c", "CURRENT OF"},
      {"CREATE TABLE t (a int, PRIMARY KEY (a) DEFERRABLE)", "DEFERRABLE"},
      {"CREATE TABLE t (a int PRIMARY KEY DEFERRABLE)", "DEFERRABLE"},
      {"CREATE TABLE t (a int, PRIMARY KEY (a) DEFERRABLE)", "DEFERRABLE"},
      {"CREATE TABLE t (a int) PARTITION BY HASH ((a + 1))", "an expression in PARTITION BY"},
      {"CREATE INDEX ON t USING brin (a)", "brin"},
      {"/* comment */ alter tablespace a SET (b = 1)", "ALTER TABLESPACE"},
      {"DROP EVENT TRIGGER t", "DROP EVENT TRIGGER"},
      {"COPY t FROM '/file'", "server file"},
      {"COPY t FROM STDIN WHERE a > 1", "WHERE"},
      {"PREPARE TRANSACTION 's'", "PREPARE TRANSACTION"},
      {"PREPARE TRANSACTION 'x'", "PREPARE TRANSACTION"},
      {"SET TIME ZONE INTERVAL '1' HOUR", "setting"},
  };
  for (const auto& [text, construct] : test_cases) {
    SCOPED_TRACE(text);
    const SqlError error = get_parse_error(text);
    EXPECT_EQ(error.sqlstate, SqlState::kFeatureNotSupported);
    EXPECT_THAT(error.message, HasSubstr(construct));
  }
}

TEST(Parser, ConvertsTransactionControl) {
  const auto begin =
      parse_as<ast::TransactionStatement>("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY");
  EXPECT_EQ(begin.modes.isolation_level, ast::IsolationLevel::kRepeatableRead);
  EXPECT_EQ(begin.modes.is_read_only, true);
  EXPECT_EQ(begin.modes.is_deferrable, std::nullopt);
  EXPECT_TRUE(parse_as<ast::TransactionStatement>("END AND CHAIN").is_chained);
  const auto defaults = parse_as<ast::SetTransactionStatement>(
      "SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE");
  EXPECT_TRUE(defaults.is_session_default);
  EXPECT_EQ(defaults.modes.is_read_only, false);
}

TEST(Parser, ConvertsUtilityStatements) {
  const auto set = parse_as<ast::SetStatement>("SET LOCAL x = a, 'B', -1, 1.5, true");
  EXPECT_TRUE(set.is_local);
  EXPECT_THAT(set.values, ElementsAre("a", "B", "-1", "1.5", "true"));
  EXPECT_EQ(parse_as<ast::SetStatement>("RESET ALL").kind, ast::SetStatement::Kind::kResetAll);
  EXPECT_EQ(parse_as<ast::ShowStatement>("SHOW TIME ZONE").name, "timezone");
  EXPECT_EQ(parse_as<ast::DeallocateStatement>("DEALLOCATE ALL").name, std::nullopt);
  EXPECT_EQ(parse_as<ast::TruncateStatement>("TRUNCATE a, public.b").tables.at(1).name, "b");
  EXPECT_FALSE(parse_as<ast::VacuumStatement>("ANALYZE t").is_vacuum);

  const auto prepare = parse_as<ast::PrepareStatement>("PREPARE p (numeric(5, 2)) AS SELECT $1");
  EXPECT_THAT(prepare.parameter_types.at(0).modifiers, ElementsAre(5, 2));
  EXPECT_TRUE(prepare.statement->is_plannable());

  const auto copy = parse_as<ast::CopyStatement>("COPY t (a) FROM STDIN CSV HEADER FORCE NULL a");
  EXPECT_EQ(copy.options.at(0).value, "csv");
  EXPECT_EQ(copy.options.at(1).value, "true");
  EXPECT_THAT(copy.options.at(2).list, ElementsAre("a"));
  EXPECT_TRUE(parse_as<ast::CopyStatement>("COPY t TO STDOUT").query->is_plannable());
}

TEST(Parser, FormatsExpressionsThatParseBack) {
  const std::pair<const char*, const char*> test_cases[] = {
      {"1 + 2 * -3", "(1 + (2 * (-3)))"},
      {"- a - -1.5", R"(((- "a") - (-1.5)))"},
      {R"(t."A""b" NOT LIKE 'it''s\')", R"(("t"."A""b" !~~ 'it''s\'))"},
      {"a AND b AND NOT c OR d", R"((("a" AND "b" AND (NOT "c")) OR "d"))"},
      {"1::decimal(5,2)", R"(CAST(1 AS "numeric"(5, 2)))"},
      {"1 NOT BETWEEN SYMMETRIC 2 AND $3", "(1 NOT BETWEEN SYMMETRIC 2 AND $3)"},
      {"1 NOT IN (2, NULL)", "(1 NOT IN (2, NULL))"},
      {"CASE 1 WHEN 2 THEN 3 END", "CASE 1 WHEN 2 THEN 3 ELSE NULL END"},
      {"(1, 2) IS NOT DISTINCT FROM ROW(3, 4)", "((1, 2) IS NOT DISTINCT FROM ROW(3, 4))"},
      {"1 <> ALL (VALUES (1), (2) LIMIT 3 OFFSET 4)",
       "(1 <> ALL (VALUES (1), (2) LIMIT 3 OFFSET 4))"},
      {"EXISTS (SELECT DISTINCT 1 a, * FROM (SELECT) s (b) WHERE true GROUP BY 1, 2 HAVING false)",
       R"(EXISTS (SELECT DISTINCT 1 AS "a", * FROM (SELECT) AS "s" ("b") WHERE TRUE)"
       " GROUP BY 1, 2 HAVING FALSE)"},
      {"(SELECT FROM public.t ORDER BY 1 DESC FOR UPDATE OF t NOWAIT)",
       R"((SELECT FROM "public"."t" ORDER BY 1 DESC NULLS FIRST FOR UPDATE OF "t" NOWAIT))"},
      {"true IS NOT UNKNOWN", "(TRUE IS NOT UNKNOWN)"},
      {"trim('a')", R"("btrim"('a'))"},
      {"count(*) FILTER (WHERE true)", R"("count"(*) FILTER (WHERE TRUE))"},
      {"least(nullif(1, 2), coalesce(3))", "LEAST(NULLIF(1, 2), COALESCE(3))"},
      {"f(a => CURRENT_TIMESTAMP(3))", R"("f"("a" => current_timestamp(3)))"},
  };
  for (const auto& [text, expected_text] : test_cases) {
    EXPECT_EQ(format_expression(parse_expression(text)), expected_text);
    EXPECT_EQ(format_expression(parse_expression(expected_text)), expected_text);
  }
}

TEST(Parser, LimitsNestingDepth) {
  const std::string statements[] = {
      "SELECT 1" + repeat_text("+1", 1'000'000),
      "SELECT " + repeat_text("(", 100'000) + "1" + repeat_text(")", 100'000),
      "SELECT " + repeat_text("(SELECT ", 200) + "1" + repeat_text(")", 200),
      "SELECT " + repeat_text("NOT ", 2000) + "true",
  };
  for (const std::string& text : statements) {
    EXPECT_EQ(get_parse_error(text).sqlstate, SqlState::kStatementTooComplex) << text.substr(0, 30);
  }
}

// The grammar walks the expression recursively to find the position of this error.
TEST(Parser, ReportsGrammarErrorInDeepExpression) {
  const std::string text = "(SELECT 1 LIMIT 1) LIMIT 1" + repeat_text("+1", 1'000'000);
  EXPECT_THAT(get_parse_error(text).message, HasSubstr("multiple LIMIT clauses"));
}

TEST(Parser, KeepsLongListsFlat) {
  constexpr size_t kLength = 100'000;
  const auto values = parse_as<ast::SelectStatement>("VALUES (1)" + repeat_text(",(1)", kLength));
  EXPECT_EQ(values.values.size(), kLength + 1);
  EXPECT_EQ(parse_expression("a" + repeat_text(" OR a", kLength)).arguments.size(), kLength + 1);
}

}  // namespace
}  // namespace tessera
