#include "cli/backup/script_parser.h"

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
