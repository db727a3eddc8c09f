#include "sql/parser/normalization.h"

#include <gmock/gmock.h>

namespace tessera {
namespace {

using testing::HasSubstr;
using testing::Not;

uint64_t compute_query_id(std::string_view text) { return normalize_statement(text).query_id; }

TEST(NormalizationTest, ReplacesConstantsAndDropsComments) {
  const std::pair<std::string_view, std::string_view> cases[] = {
      {" SELECT 1, 'a''b', 2.5e3 ;", "SELECT $1, $2, $3"},
      {"SELECT $2, 7 /* secret */ FROM t1 -- secret", "SELECT $2, $3 FROM t1"},
      {"SELECT a - 1, -2, f(-3)\n  WHERE b = -$1", "SELECT a - $2, $3, f($4) WHERE b = -$1"},
      {R"(SELECT E'\'x', $q$x$q$, B'1', X'f', U&'\0041' AS U&"n" , "A b")",
       R"(SELECT $1, $2, $3, $4, $5 AS U&"n" , "A b")"},
      {"ALTER ROLE r PASSWORD 'sec'\n'ret'", "ALTER ROLE r PASSWORD $1"}};
  for (const auto& [text, expected] : cases) EXPECT_EQ(normalize_statement(text).text, expected);
}

TEST(NormalizationTest, QueryIdDependsOnlyOnTheShape) {
  const uint64_t query_id = compute_query_id("SELECT a FROM t WHERE b = 1");
  EXPECT_EQ(compute_query_id("select A from T /* c */ where b=-27;"), query_id);
  EXPECT_EQ(compute_query_id("SELECT a FROM t WHERE b = $1"), query_id);
  EXPECT_NE(compute_query_id("SELECT a FROM t WHERE b > 1"), query_id);
  EXPECT_NE(compute_query_id(R"(SELECT "a")"), compute_query_id(R"(SELECT "A")"));
}

TEST(NormalizationTest, TruncationRevealsNoPartOfAString) {
  for (const std::string_view literal :
       {"'secret''secret'", R"(E'secret\'\u00e9secret')", "$tag$secret $ secret$tag$",
        "U&'secret é secret'", "'secret'\n'secret'", "/* secret /* secret */ secret */ ''"}) {
    for (size_t kept_size = 0; kept_size <= literal.size(); ++kept_size) {
      std::string text = "ALTER ROLE r PASSWORD";
      text.resize(kMaxNormalizedInputSize - kept_size, ' ');
      const std::string result = normalize_statement(text.append(literal) + " LOGIN").text;
      EXPECT_THAT(result, Not(HasSubstr("sec"))) << literal << " cut after " << kept_size;
      EXPECT_THAT(result, testing::StartsWith("ALTER ROLE r"));
      EXPECT_THAT(result, testing::EndsWith(" ..."));
    }
  }
}

TEST(NormalizationTest, BoundsTheText) {
  std::string text = "SELECT a";
  while (text.size() < 2 * kMaxNormalizedTextSize) text += ", é";
  EXPECT_LE(normalize_statement(text).text.size(), kMaxNormalizedTextSize + 4);
  EXPECT_NE(compute_query_id(text + ", b"), compute_query_id(text + ", c"));
}

}  // namespace
}  // namespace tessera
