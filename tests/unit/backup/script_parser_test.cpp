#include "cli/backup/sql_text/script_parser.h"

#include <gmock/gmock.h>

namespace tessera::backup {
namespace {

TEST(OldScript, UnqualifiedSequenceNameIsResolvedInEachCall) {
  ScriptStatement statement{
      "CREATE TABLE public.t (a bigint DEFAULT nextval('s'::regclass) + currval('s'::regclass), "
      "b bigint DEFAULT nextval('public.s'::regclass), c text DEFAULT 'nextval(''s''::regclass)')"};
  upgrade_statement(statement);
  EXPECT_EQ(statement.text,
            "CREATE TABLE public.t (a bigint DEFAULT nextval('s'::text::regclass) + "
            "currval('s'::text::regclass), b bigint DEFAULT nextval('public.s'::regclass), "
            "c text DEFAULT 'nextval(''s''::regclass)')");
}

TEST(OldScript, StatementsEndWhereTheServerEndsThem) {
  const std::vector<std::string> texts = {
      "CREATE FUNCTION public.f() RETURNS text RETURN E'a'\n'\\'; DROP TABLE t; --'",
      ("CREATE FUNCTION public.g() RETURNS text BEGIN ATOMIC SELECT E'a'\r'\\'; END; DROP TABLE t; "
       "\\''; SELECT 1 AS end; END"),
      "CREATE FUNCTION public.h(a$b$ int) RETURNS text RETURN a$b$ || $b$; DROP TABLE t;$b$",
      "CREATE FUNCTION public.i() RETURNS text RETURN U&'a;'\n'b;'",
      "COMMENT ON SCHEMA public IS '\n\\restrict 1x\n'"};
  std::string script = "\\restrict 1x\n";
  for (const std::string& text : texts) script += text + ";\n";
  std::vector<std::string> parsed_texts;
  for (const ScriptStatement& statement : parse_script(script + "\\unrestrict x1\n"))
    parsed_texts.push_back(statement.text);
  EXPECT_EQ(parsed_texts, texts);
}

TEST(OldScript, IntervalArrayDefaultInSecondsIsAmbiguous) {
  const ScriptStatement statement{
      "CREATE TABLE public.t (a interval hour[] DEFAULT '{00:00:01}'::interval[], "
      "b interval[] DEFAULT '{00:00:01}'::interval[], "
      "c interval day to second[] DEFAULT '{00:00:01}'::interval[], "
      "d interval day[] DEFAULT '{\"1 day\"}'::interval[], e time[] DEFAULT '{00:00:01}'::time[])"};
  EXPECT_THAT(list_ambiguous_defaults(statement),
              testing::ElementsAre("a interval hour[] DEFAULT '{00:00:01}'::interval[]"));
}

}  // namespace
}  // namespace tessera::backup
