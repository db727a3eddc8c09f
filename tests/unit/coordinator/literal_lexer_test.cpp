#include "coordinator/session/literals/literal_lexer.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <gtest/gtest.h>

namespace tessera {
namespace {

// Returns the shape without spaces, and then its literals and their type OIDs.
std::string describe_shape(std::string_view text) {
  StatementShape shape;
  if (!extract_literals(text, shape)) return "none";
  return absl::StrReplaceAll(shape.text, {{" ", ""}}) + " | " + absl::StrJoin(shape.literals, ",") +
         " | " + absl::StrJoin(shape.type_oids, ",");
}

TEST(LiteralLexer, ReplacesOnlyLiteralsThatAreValues) {
  const std::pair<const char*, const char*> test_cases[] = {
      {"SELECT 1 FROM t WHERE a = 7 AND b = 'it''s' ORDER BY 1 LIMIT 2 OFFSET 3;",
       "SELECT1FROMtWHEREa=$1ANDb=$2ORDERBY1LIMIT2OFFSET$3; | 7,it's,3 | 23,0,23"},
      {"insert into t values (2147483647, 2147483648, 2147483649, .5e-3, '')",
       "insertintotvalues($1,2147483648,$2,$3,$4) | 2147483647,2147483649,.5e-3, | 23,20,1700,0"},
      {"UPDATE t SET a = 1::numeric(5, 2), d = date '2020-01-01' /* 'x */ WHERE s LIKE 'a%' -- 5",
       "UPDATEtSETa=$1::numeric(5,2),d=date'2020-01-01'/*'x*/WHEREsLIKE'a%'--5 | 1 | 23"},
      {"INSERT INTO t VALUES (1) ON CONFLICT (a) WHERE b > 2 DO UPDATE SET b = 3 RETURNING 4",
       "INSERTINTOtVALUES($1)ONCONFLICT(a)WHEREb>2DOUPDATESETb=$2RETURNING4 | 1,3 | 23,23"},
      {R"(SELECT (SELECT 1 WHERE a = 2) FROM (SELECT 3 WHERE "a'1" = 4) x)",
       R"(SELECT(SELECT1WHEREa=2)FROM(SELECT3WHERE"a'1"=$1)x | 4 | 23)"},
      {"SELECT DISTINCT ON (1) t.on + 2, set + 3 FROM t GROUP BY 1", "none"},
      {"SELECT a WHERE a = 1; SELECT 2", "none"},
      {"SELECT a WHERE a = 1 AND b = $1", "none"},
      {R"(SELECT a WHERE a = 1 AND b = E'\'')", "none"},
      {"SELECT a WHERE a = 1 AND b = 'x", "none"},
      {"SELECT a WHERE a = 1x", "none"},
      {"SELECT a WHERE a = 1)", "none"},
      {"SELECT a WHERE a = 1 /* /* */ 2 */", "none"},
      {"EXPLAIN SELECT a WHERE a = 1", "none"},
  };
  for (const auto& [text, expected_description] : test_cases) {
    EXPECT_EQ(describe_shape(text), expected_description) << text;
  }
}

}  // namespace
}  // namespace tessera
