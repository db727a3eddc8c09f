#include <absl/strings/str_split.h>

#include "common/check.h"
#include "common/sql_error.h"
#include "sql/procedural/parser.h"

// Any input yields a tree or a SqlError with a position in the body. The first byte selects the
// signature. Bytes from 128 on stand for words, which a fuzzer without a corpus would rarely find.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tessera::procedural;
  static const std::vector<std::string> kWords = absl::StrSplit(
      "begin|end|end;|declare|if a then|end if;|elsif|else|case|when|then|end case;|loop|end loop;|"
      "while|for|foreach|slice|in|array|reverse|1..2|by|exit|continue|return|next|query|raise|"
      "notice|'%'|using|hint|sqlstate|'22012'|exception when|others|or|assert|get|stacked|"
      "diagnostics|row_count|execute|into|strict|perform|call|select 1|open|cursor|scroll|fetch|"
      "move|forward|all|from|close|commit|and|chain|null;|alias for|constant|not null|int|record|"
      "%type|%rowtype|:=|<<l>>|l|a|r|r.x|c|bound|;|,|(|)|[|]",
      '|');
  if (size == 0) return -1;
  const Signature signature{.name = "f",
                            .kind = static_cast<Signature::Kind>(data[0] % 4),
                            .result = static_cast<Signature::Result>(data[0] % 3),
                            .parameters = {{"a", data[0] % 5 == 0}}};
  std::string body = "DECLARE r record; c refcursor; bound CURSOR (p int) FOR SELECT p; ";
  if (data[0] < 192) body += "BEGIN ";
  for (const uint8_t byte : std::span(data + 1, size - 1)) {
    body += byte < 128 ? std::string(1, static_cast<char>(byte))
                       : ' ' + kWords[byte % kWords.size()] + ' ';
  }
  body += " END";
  try {
    const Routine routine = parse_routine(body, signature);
    for (const ScopeEntry& entry : routine.scope_entries)
      TESSERA_CHECK(entry.variable < routine.variables.size(), "{} has no variable", entry.name);
  } catch (const tessera::SqlError& error) {
    TESSERA_CHECK(error.position >= 0 && static_cast<size_t>(error.position) <= body.size() + 1,
                  "position {} is outside the body", error.position);
  }
  return 0;
}
