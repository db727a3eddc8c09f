#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "coordinator/commands/copy/copy_formatter.h"
#include "coordinator/commands/copy/copy_parser.h"

namespace tessera {
namespace {

using Fields = std::vector<std::optional<std::string>>;
struct TestOption : ast::Option {
  TestOption(const char* option_name, std::optional<std::string> option_value = {},
             std::vector<std::string> option_list = {})
      : ast::Option{option_name, std::move(option_value), std::move(option_list)} {}
};
using Options = std::vector<TestOption>;
using namespace std::string_literals;  // NOLINT(google-build-using-namespace)

const std::vector<std::string> kColumnNames = {"a", "b"};
const TestOption kCsv = {"format", "csv"};
const TestOption kBinary = {"format", "binary"};

CopyOptions resolve_options(const Options& options, bool is_from,
                            std::span<const std::string> column_names) {
  return resolve_copy_options(std::vector<ast::Option>(options.begin(), options.end()), is_from,
                              column_names);
}

std::vector<Fields> parse_rows(const CopyOptions& options, CopyRecordReader& reader,
                               std::string_view input, size_t chunk_size) {
  CopyFieldSplitter splitter(options);
  std::vector<Fields> rows;
  const auto collect_rows = [&] {
    while (const auto record = reader.read_record()) {
      splitter.split_record(*record);
      rows.emplace_back(splitter.get_fields().begin(), splitter.get_fields().end());
    }
  };
  for (size_t offset = 0; offset < input.size(); offset += chunk_size) {
    reader.append_input(input.substr(offset, chunk_size));
    collect_rows();
  }
  reader.finish_input();
  collect_rows();
  return rows;
}

// Returns the rows as "a|b;", or the error with its line number.
std::string describe_outcome(const Options& options, std::string_view input, size_t chunk_size) {
  const CopyOptions resolved = resolve_options(options, true, kColumnNames);
  CopyRecordReader reader(resolved);
  std::string text;
  try {
    for (const Fields& row : parse_rows(resolved, reader, input, chunk_size)) {
      text += row[0].value_or("NULL") + "|" + row[1].value_or("NULL") + ";";
    }
  } catch (const SqlError& error) {
    return fmt::format("line {}: {}", reader.get_line_number(), error.message);
  }
  return text;
}

TEST(CopyParser, GivesTheSameOutcomeForEveryChunkSize) {
  struct TestCase {
    Options options;
    std::string input;
    std::string expected;
  };
  const std::string header = std::string(kBinaryCopySignature) + std::string(8, '\0');
  const TestCase test_cases[] = {
      {{}, "", ""},
      {{}, "1\t2\n\\N\t\n3\t4", "1|2;NULL|;3|4;"},
      {{}, "1\t2\r\n3\t4\r\n\\.\r\nignored", "1|2;3|4;"},
      {{}, "1\t2\r3\t4\r", "1|2;3|4;"},
      {{}, "\\101\\x42\\xg\\n\t\\\t\\\\N\\\n\n", "ABxg\n|\t\\N\n;"},
      {{}, "1\t2\\.\n3\t4\n", "1|2;"},
      {{}, "1\t2\n3\t4\r\n", "line 2: literal carriage return found in data"},
      {{}, "1\t2\r\n3\t4\n", "line 2: literal newline found in data"},
      {{}, "1\t2\n\\.x\n", "line 2: end-of-copy marker corrupt"},
      {{}, "1\t2\n\n", "line 2: missing data for column \"b\""},
      {{}, "1\t2\t3\n", "line 1: extra data after last expected column"},
      {{}, "1\t\\377\n", "line 1: invalid byte sequence for encoding \"UTF8\": 0xff"},
      {{kCsv}, "\"a,\"\"b\"\"\",\r\n\"\",\"x\r\ny\"\r\n", "a,\"b\"|NULL;|x\r\ny;"},
      {{kCsv}, "\\.x,\\\n\\.\n", "\\.x|\\;"},
      {{kCsv}, "1,2\n\"x\ny\",2\n3\n", "line 4: missing data for column \"b\""},
      {{kCsv}, "1,\"2\n", "line 1: unterminated CSV quoted field"},
      {{kCsv, {"escape", "\\"}, {"delimiter", ";"}}, R"("a\"\\";"\b")", R"(a"\|\b;)"},
      {{kCsv, {"force_not_null", {}, {"a"}}, {"force_null", {}, {"b"}}}, ",\"\"\n", "|NULL;"},
      {{kCsv, {"header"}}, "any title\n1,2\n", "1|2;"},
      {{kCsv, {"header", "match"}}, "a,\"b\"\n1,2\n", "1|2;"},
      {{kCsv, {"header", "match"}},
       "a,c\n",
       R"(line 1: column name mismatch in header line field 2: got "c", expected "b")"},
      {{kBinary}, header + "\0\2\0\0\0\1x\xff\xff\xff\xff\xff\xff"s, "x|NULL;"},
      {{kBinary}, header + "\0\2\0\0\0\5x"s, "line 1: unexpected EOF in COPY data"},
      {{kBinary}, header + "\0\3"s, "line 1: row field count is 3, expected 2"},
      {{kBinary}, header + "\xff\xff!", "line 1: received copy data after EOF marker"},
      {{kBinary}, header + "\0\2\x7f\0\0\0"s, "line 1: COPY line is longer than 134217728 bytes"},
      {{kBinary}, "1\t2\n", "line 0: COPY file signature not recognized"},
  };
  for (const auto& [options, input, expected] : test_cases) {
    for (const size_t chunk_size : {1, 2, 3, 1000}) {
      EXPECT_EQ(describe_outcome(options, input, chunk_size), expected)
          << testing::PrintToString(input) << " in chunks of " << chunk_size;
    }
  }
}

RC_GTEST_PROP(CopyParser, ReadsWhatTheFormatterWrites, ()) {
  const auto options = *rc::gen::element<Options>(
      Options{}, Options{kBinary}, Options{kCsv}, Options{{"delimiter", ","}, {"header"}},
      Options{kCsv, {"escape", "\\"}, {"null", "N"}, {"header"}});
  const std::vector<std::string> column_names(*rc::gen::inRange(1, 4), "column");
  const CopyOptions resolved = resolve_options(options, false, column_names);
  const auto generate_text =
      rc::gen::scale(0.1, rc::gen::container<std::string>(rc::gen::elementOf("\\.N\",\t\r\nx"s)));

  std::vector<Fields> rows(*rc::gen::inRange(0, 6));
  std::string data;
  append_copy_header(resolved, data);
  for (Fields& row : rows) {
    row.resize(column_names.size());
    for (auto& field : row) {
      if (*rc::gen::inRange(0, 4) > 0) field = *generate_text;
    }
    append_copy_row(resolved, std::vector<WireValue>(row.begin(), row.end()), data);
  }
  append_copy_trailer(resolved, data);
  CopyRecordReader reader(resolved);
  RC_ASSERT_FALSE(parse_rows(resolved, reader, data, *rc::gen::inRange(1, 20)) != rows);
}

TEST(CopyOptions, RejectsInvalidCombinations) {
  const std::pair<Options, std::string> test_cases[] = {
      {{{"format", "xml"}}, R"(COPY format "xml" not recognized)"},
      {{{"speed", "1"}}, R"(option "speed" not recognized)"},
      {{kCsv, kCsv}, "conflicting or redundant options"},
      {{{"delimiter", "ab"}}, "COPY delimiter must be a single one-byte character"},
      {{{"delimiter", "n"}}, R"(COPY delimiter cannot be "n")"},
      {{{"quote", "'"}}, "COPY quote available only in CSV mode"},
      {{kCsv, {"null", "a,b"}}, "COPY delimiter must not appear in the NULL specification"},
      {{kCsv, {"force_quote", "*"}}, "COPY force quote only available using COPY TO"},
      {{kCsv, {"force_null", {}, {"c"}}}, R"(FORCE_NULL column "c" not referenced by COPY)"},
      {{kBinary, {"header"}}, "cannot specify HEADER in BINARY mode"},
      {{{"encoding", "LATIN1"}}, "is not supported"},
  };
  for (const auto& [options, expected_message] : test_cases) {
    EXPECT_THAT([&] { resolve_options(options, true, kColumnNames); },
                testing::ThrowsMessage<SqlError>(testing::HasSubstr(expected_message)));
  }
}

}  // namespace
}  // namespace tessera
