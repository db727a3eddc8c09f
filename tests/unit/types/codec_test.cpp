#include <gtest/gtest.h>

#include "types/bytea.h"
#include "types/comparison.h"
#include "types/key_codec.h"
#include "types/row_codec.h"
#include "unit/types/capture_sqlstate.h"
#include "unit/types/value_generators.h"

namespace tessera {
namespace {

int get_sign(int number) { return (number > 0) - (number < 0); }

std::string make_key(const Value& value, bool is_descending = false) {
  std::string key;
  append_key_value(value, key, is_descending);
  return key;
}

std::string make_encoded_row(const Row& row) {
  std::string encoded_row;
  encode_row(row, encoded_row);
  return encoded_row;
}

std::string format_hex(std::string_view bytes) {
  std::string text;
  append_hex(bytes, text);
  return text;
}

TEST(KeyCodec, PreservesOrderAndIsPrefixFree) {
  EXPECT_TRUE(check_property([] {
    const TypeId type = generate_type();
    const Value left = generate_nullable_value(type);
    const Value right = generate_nullable_value(type);
    const int order = get_sign(compare_values(left, right));
    RC_ASSERT(get_sign(make_key(left).compare(make_key(right))) == order);
    RC_ASSERT(get_sign(make_key(left, true).compare(make_key(right, true))) == -order);
    RC_ASSERT(make_key(left).starts_with(make_key(right)) == (order == 0));
    RC_ASSERT((hash_value(left) == hash_value(right)) == (order == 0));
  }));
}

TEST(KeyCodec, ComputesPrefixSuccessor) {
  EXPECT_EQ(get_prefix_successor("ab"), "ac");
  EXPECT_EQ(get_prefix_successor("a\x7F\xFF\xFF"), "a\x80");
  EXPECT_EQ(get_prefix_successor("\xFF"), "");
  EXPECT_EQ(get_prefix_successor(""), "");
}

// Stored data depends on these bytes.
TEST(Codecs, KeepTheirFormats) {
  struct TestCase {
    Value value;
    std::string expected_key;
    std::string expected_row;
  };
  const TestCase test_cases[] = {
      {Value(), "ff", "010100"},
      {Value::from_bool(true), "8101", "010102"},
      {Value::from_integer(5), "8105", "010145"},
      {Value::from_integer(-300), "7dfed4", "010112d4fe"},
      {Value::from_float(1), "01bff0000000000000", "010103000000000000f03f"},
      {Value::from_numeric(1250, 2), "0481020d3300", "01010705000200e204"},
      {Value::from_string("ab"), "0161620001", "0101826162"},
      {Value::from_padded_string("a "), "01610001", "010106026120"},
      {Value::from_interval({1, 0, 0}), "800000000000000001", "01010401" + std::string(30, '0')},
  };
  for (const auto& [value, expected_key, expected_row] : test_cases) {
    EXPECT_EQ(format_hex(make_key(value)), expected_key);
    EXPECT_EQ(format_hex(make_encoded_row({value})), expected_row);
  }
}

TEST(RowCodec, DecodesConcatenatedRows) {
  EXPECT_TRUE(check_property([] {
    const Row rows[] = {generate_row(), generate_row()};
    const std::string encoded_rows = make_encoded_row(rows[0]) + make_encoded_row(rows[1]);
    std::string_view input = encoded_rows;
    Row row;
    for (const Row& expected_row : rows) {
      decode_next_row(input, row);
      RC_ASSERT(row == expected_row);
    }
    RC_ASSERT(input.empty());
  }));
}

TEST(RowCodec, DecodesSelectedAndAddedColumns) {
  EXPECT_TRUE(check_property([] {
    Row full_row = generate_row();
    const std::string encoded_row = make_encoded_row(full_row);
    const Row missing_values(full_row.size() + 1, Value::from_integer(7));
    full_row.insert(full_row.end(), {Value::from_integer(7), Value()});

    Row row(full_row.size(), Value::from_string("unchanged"));
    Row expected_row = row;
    std::vector<uint32_t> column_indexes;
    for (uint32_t index = 0; index < row.size(); ++index) {
      if (*rc::gen::arbitrary<bool>()) continue;
      column_indexes.push_back(index);
      expected_row[index] = full_row[index];
    }
    decode_columns(encoded_row, column_indexes, row, missing_values);
    RC_ASSERT(row == expected_row);
    decode_all_columns(encoded_row, row, missing_values);
    RC_ASSERT(row == full_row);
  }));
}

TEST(RowCodec, RejectsTruncatedRows) {
  EXPECT_TRUE(check_property([] {
    std::string encoded_row = make_encoded_row(generate_row());
    encoded_row.resize(generate_in_range(0, std::ssize(encoded_row)));
    RC_ASSERT(capture_sqlstate([&] { decode_row(encoded_row); }) == "XX001");
  }));
}

TEST(RowCodec, RejectsUnknownVersionAndTag) {
  EXPECT_EQ(capture_sqlstate([] { decode_row("\x02\x01\x45"); }), "XX001");
  EXPECT_EQ(capture_sqlstate([] { decode_row("\x01\x01\x30"); }), "XX001");
}

}  // namespace
}  // namespace tessera
