#include "sql/procedural/parser.h"

#include <gmock/gmock.h>

#include "sql/parser/ast.h"
#include "sql/procedural/conditions.h"

namespace tessera::procedural {
namespace {

using testing::ElementsAre;

const Signature kFunction{.name = "f", .parameters = {{"a", false, TypeClass::kScalar}}};
const Signature kSetFunction{.name = "f", .result = Signature::Result::kSet};

const Block& get_block(const Routine& routine) { return std::get<Block>(routine.body.node); }

template <typename Node>
const Node& get_node(const StatementList& statements, size_t index = 0) {
  return std::get<Node>(statements.at(index).node);
}

SqlError get_error(std::string_view body, const Signature& signature = kFunction,
                   const TypeClassifier& classify_type = {}) {
  try {
    parse_routine(body, signature, classify_type);
  } catch (const SqlError& error) {
    return error;
  }
  return {SqlState::kSuccessfulCompletion, "no error"};
}

std::string get_sqlstate(std::string_view body, const Signature& signature = kFunction) {
  return format_sqlstate(get_error(body, signature).sqlstate);
}

TEST(ProceduralParser, ParsesDeclarations) {
  const Routine routine = parse_routine(R"(#variable_conflict use_column
    DECLARE amount CONSTANT numeric(10, 2) NOT NULL := a + 1 /* comment */;
      "Copy" amount%TYPE; id s.t.id%TYPE; item t%ROWTYPE; title text COLLATE "C" DEFAULT 'x';
      input ALIAS FOR $1; items NO SCROLL CURSOR (low int, high int) IS SELECT low, high;
    BEGIN input := 1; END)",
                                        kFunction);
  const auto get_variable = [&](size_t index) -> const Variable& {
    return routine.variables[get_block(routine).variables.at(index)];
  };
  EXPECT_EQ(routine.variable_conflict, VariableConflict::kUseColumn);
  EXPECT_TRUE(get_variable(0).is_constant && get_variable(0).is_not_null);
  EXPECT_EQ(get_variable(0).type.text, "numeric(10, 2)");
  EXPECT_EQ(get_variable(0).default_value.value_or(EmbeddedSql()).text, "a + 1");
  EXPECT_EQ(get_variable(1).name, "Copy");
  EXPECT_EQ(get_variable(1).line_number, 3);
  EXPECT_EQ(get_variable(1).type.variable, get_block(routine).variables[0]);
  EXPECT_THAT(get_variable(2).type.names, ElementsAre("s", "t", "id"));
  EXPECT_EQ(get_variable(3).type.kind, TypeReference::Kind::kRowType);
  EXPECT_THAT(get_variable(4).collation, ElementsAre("C"));
  EXPECT_EQ(get_variable(5).cursor.value_or(BoundCursor()).parameters.size(), 2);
  EXPECT_EQ(get_node<Assignment>(get_block(routine).body).variable, 0);
}

TEST(ProceduralParser, ResolvesShadowedAndQualifiedNames) {
  const Routine routine = parse_routine(
      "<<top>> DECLARE a int := a; r record; BEGIN DECLARE r int; BEGIN RETURN 1; END; END top",
      kFunction);
  const Block& outer = get_block(routine);
  const auto& inner = get_node<Block>(outer.body);
  const auto resolve_names = [&](const std::optional<EmbeddedSql>& sql,
                                 const std::vector<std::string>& names) {
    const auto resolved = resolve_variable(routine, sql ? sql->scope : 0, names);
    return resolved ? static_cast<int64_t>(resolved->variable) : -1;
  };
  const auto& value = get_node<Return>(inner.body).value;
  EXPECT_EQ(resolve_names(routine.variables[outer.variables[0]].default_value, {"a"}), 0);
  EXPECT_EQ(resolve_names(value, {"a"}), outer.variables[0]);
  EXPECT_EQ(resolve_names(value, {"f", "a"}), 0);
  EXPECT_EQ(resolve_names(value, {"$1"}), 0);
  EXPECT_EQ(resolve_names(value, {"found"}), routine.found_variable);
  EXPECT_EQ(resolve_names(value, {"r"}), inner.variables[0]);
  EXPECT_EQ(resolve_names(value, {"r", "x"}), outer.variables[1]);
  EXPECT_EQ(resolve_names(value, {"top", "r", "x"}), outer.variables[1]);
  EXPECT_EQ(resolve_names(value, {"a", "x"}), -1);
}

TEST(ProceduralParser, ResolvesLabelsAndLoopKinds) {
  const Routine routine = parse_routine(R"(DECLARE c CURSOR (x int, y int) FOR SELECT 1; r record;
    BEGIN
      <<numbers>> FOR a IN REVERSE a..1 BY 2 LOOP
        WHILE true LOOP EXIT; CONTINUE numbers WHEN a > 1; END LOOP;
      END LOOP numbers;
      FOR item IN c(y := 2, x := 1) LOOP END LOOP;
      FOR r IN SELECT 1 LOOP END LOOP;
      FOR r IN EXECUTE 'x' USING 1, 2 LOOP END LOOP;
      FOREACH a SLICE 1 IN ARRAY '{}' LOOP END LOOP;
    END)",
                                        kFunction);
  const StatementList& body = get_block(routine).body;
  std::vector<std::string> contexts;
  for (const Statement& statement : body)
    contexts.push_back(fmt::format("{} {}", statement.line_number, describe_statement(statement)));
  EXPECT_THAT(contexts, ElementsAre("3 FOR with integer loop variable", "6 FOR over cursor",
                                    "7 FOR over SELECT rows", "8 FOR over EXECUTE statement",
                                    "9 FOREACH over array"));
  const auto& outer = get_node<Loop>(body);
  const auto& inner = get_node<Loop>(outer.body);
  EXPECT_NE(std::get<IntegerLoop>(outer.control).variable, 0);
  EXPECT_EQ(get_node<Exit>(inner.body, 0).level, inner.level);
  EXPECT_EQ(get_node<Exit>(inner.body, 1).level, outer.level);
  EXPECT_EQ(std::get<CursorLoop>(get_node<Loop>(body, 1).control).arguments.at(0).text, "1");
}

TEST(ProceduralParser, ExtractsEmbeddedSql) {
  const std::string text = R"(DECLARE r record; BEGIN
    SELECT x INTO STRICT a, r.y FROM t; INSERT INTO t VALUES (1) RETURNING * INTO r;
    PERFORM g(); r.items[1][:a].end = max(x) FROM t;
    RAISE NOTICE E'%%\t% of %', 1, U&'d' USING HINT = 'h'; END)";
  const Routine routine = parse_routine(text, kFunction);
  const StatementList& body = get_block(routine).body;
  const auto& select = get_node<SqlCommand>(body);
  EXPECT_EQ(select.sql.text, "SELECT x                    FROM t");
  EXPECT_EQ(select.sql.position, text.find("SELECT") + 1);
  EXPECT_TRUE(select.into && select.into->is_strict && select.into->targets.at(1).field == "y");
  EXPECT_EQ(get_node<SqlCommand>(body, 1).sql.text, "INSERT INTO t VALUES (1) RETURNING *");
  EXPECT_EQ(get_node<SqlCommand>(body, 2).sql.text, "SELECT g()");
  const auto& assignment = get_node<Assignment>(body, 3);
  ASSERT_EQ(assignment.path.size(), 4);
  EXPECT_TRUE(assignment.path[2].is_slice && !assignment.path[2].lower_bound);
  EXPECT_EQ(assignment.path[3].field, "end");
  EXPECT_EQ(parse_embedded_sql(assignment.value).referenced_tables.at(1).name, "t");
  const auto& raise = get_node<Raise>(body, 4);
  EXPECT_THAT(raise.message_parts, ElementsAre("%\t", " of ", ""));
  EXPECT_EQ(raise.arguments.at(1).text, "U&'d'");
}

TEST(ProceduralParser, ReportsSqlStatesOfStatements) {
  const std::pair<const char*, const char*> cases[] = {
      {"exception := 1;", "00000"},
      {"CREATE RULE x AS ON INSERT TO t DO (SELECT 1; SELECT 2);", "00000"},
      {"CREATE FUNCTION g() RETURNS int BEGIN ATOMIC SELECT 1; END;", "00000"},
      {"MOVE BACKWARD ALL IN c; FETCH RELATIVE -2 FROM c INTO r; COMMIT AND NO CHAIN;", "00000"},
      {"CASE a WHEN 1, 2 THEN NULL; ELSE ASSERT a > 0, 'm'; END CASE;", "00000"},
      {"EXECUTE 'x' USING 1 INTO a; GET STACKED DIAGNOSTICS a = pg_context;", "00000"},
      {"missing := 1;", "42601"},
      {"a.x := 1;", "42601"},
      {"k := 2;", "22005"},
      {"SELECT 1 INTO k;", "22005"},
      {"SELECT 1, 2 INTO r, a;", "42601"},
      {"SELECT 1 INTO a INTO a;", "42601"},
      {"IF (a THEN END IF;", "42601"},
      {"EXIT;", "42601"},
      {"<<b>> BEGIN CONTINUE b; END;", "42601"},
      {"LOOP END LOOP b;", "42601"},
      {"FOR missing IN SELECT 1 LOOP END LOOP;", "42601"},
      {"FOR missing IN EXECUTE 'x' LOOP END LOOP;", "42804"},
      {"RETURN;", "42601"},
      {"RETURN NEXT 1;", "42804"},
      {"RAISE '% %', 1;", "42601"},
      {"RAISE no_such_condition;", "42704"},
      {"RAISE SQLSTATE '2201b';", "42601"},
      {"EXCEPTION WHEN others THEN sqlerrm := '';", "22005"},
      {"GET DIAGNOSTICS a = message_text;", "42601"},
      {"OPEN c;", "42601"},
      {"OPEN c(1, 2);", "42601"},
      {"CLOSE a;", "42804"},
      {"FETCH 1 FROM c INTO a;", "0A000"}};
  for (const auto& [statement, expected] : cases) {
    EXPECT_EQ(get_sqlstate(fmt::format("DECLARE r record; k CONSTANT int := 1; exception int; "
                                       "c CURSOR (p int) FOR SELECT 1; BEGIN {} END",
                                       statement)),
              expected)
        << statement;
  }
}

TEST(ProceduralParser, ReportsSqlStatesOfDeclarationsAndResults) {
  EXPECT_EQ(get_sqlstate("DECLARE x int; x int; BEGIN END"), "42601");
  EXPECT_EQ(get_sqlstate("DECLARE x int int; BEGIN END"), "42601");
  EXPECT_EQ(get_sqlstate("DECLARE x int NOT NULL; BEGIN END"), "22004");
  EXPECT_EQ(get_sqlstate("DECLARE x ALIAS FOR $2; BEGIN END"), "42704");
  EXPECT_EQ(get_sqlstate("BEGIN RAISE 'x; END"), "42601");
  EXPECT_EQ(get_sqlstate("BEGIN RETURN NEXT 1; RETURN QUERY TABLE t; RETURN; END", kSetFunction),
            "00000");
  const char* const body = "BEGIN RETURN 1; END";
  EXPECT_EQ(get_sqlstate(body, kSetFunction), "42804");
  EXPECT_EQ(get_sqlstate(body, {.result = Signature::Result::kVoid}), "42804");
  EXPECT_EQ(get_sqlstate(body, {.parameters = {{"x", true}}}), "42804");
  EXPECT_EQ(get_sqlstate(body, {.kind = Signature::Kind::kProcedure}), "42601");
  EXPECT_EQ(get_sqlstate(body, {.parameters = {{"x"}, {"x", true}}}), "42P13");
  EXPECT_EQ(
      get_sqlstate("BEGIN NEW.x := TG_OP; RETURN NEW; END", {.kind = Signature::Kind::kTrigger}),
      "00000");
}

TEST(ProceduralParser, LocatesErrorsOfEmbeddedSql) {
  const std::string body = "BEGIN\n  PERFORM 'é' FROM FROM;\nEND";
  const SqlError error = get_error(body);
  EXPECT_EQ(error.position, body.rfind("FROM") + 1);
  EXPECT_EQ(error.context, R"(compilation of PL/pgSQL function "f" near line 2)");
}

TEST(ProceduralParser, UsesTheClassifierForCatalogTypes) {
  const char* const body = "DECLARE x amount; BEGIN x.cents := 1; END";
  EXPECT_EQ(get_sqlstate(body), "00000");
  const auto classify_type = [](const TypeReference&) { return TypeClass::kScalar; };
  EXPECT_EQ(get_error(body, kFunction, classify_type).message,
            R"("x.cents" is not a known variable)");
}

TEST(ProceduralParser, LimitsNestingAndScopeSize) {
  std::string body;
  for (int depth = 0; depth < kMaxStatementDepth; ++depth)
    body = fmt::format("BEGIN {} END;", body);
  EXPECT_EQ(get_sqlstate(body), "00000");
  EXPECT_EQ(get_sqlstate("BEGIN " + body + " END"), "54001");
  body = "DECLARE";
  for (size_t index = 0; index < kMaxScopeSize; ++index) body += fmt::format(" v{} int;", index);
  EXPECT_EQ(get_sqlstate(body + " BEGIN END"), "54000");
}

TEST(ProceduralConditions, MatchCodesClassesAndOthers) {
  const SqlState data_exception = find_condition_codes("data_exception").at(0);
  EXPECT_TRUE(matches_condition(data_exception, SqlState::kDivisionByZero));
  EXPECT_FALSE(matches_condition(SqlState::kDivisionByZero, data_exception));
  EXPECT_TRUE(matches_condition(kOthersCondition, SqlState::kSyntaxError));
  EXPECT_FALSE(matches_condition(kOthersCondition, SqlState::kQueryCanceled));
  EXPECT_FALSE(matches_condition(kOthersCondition, find_condition_codes("assert_failure").at(0)));
  EXPECT_EQ(find_condition_codes("null_value_not_allowed").size(), 2);
}

}  // namespace
}  // namespace tessera::procedural
