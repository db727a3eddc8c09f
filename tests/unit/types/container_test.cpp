#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "common/sql_error.h"
#include "types/array.h"
#include "types/comparison.h"
#include "types/defined_types.h"
#include "types/json_text.h"
#include "types/key_codec.h"

namespace tessera {
namespace {

std::string generate_document(int depth) {
  const int kind = *rc::gen::resize(100, rc::gen::inRange(0, depth > 0 ? 3 : 1));
  if (kind == 0)
    return *rc::gen::element<std::string>("null", "true", "false", "1", "1.0", "-2", R"("")",
                                          R"("a")", R"("ab")", R"("b")");
  std::string text;
  for (int count = *rc::gen::resize(100, rc::gen::inRange(0, 3)); count > 0; --count) {
    if (!text.empty()) text += ',';
    if (kind == 2) text += *rc::gen::element<std::string>(R"("":)", R"("b":)", R"("aa":)");
    text += generate_document(depth - 1);
  }
  return kind == 1 ? "[" + text + "]" : "{" + text + "}";
}

Value generate_array() {
  ArrayShape shape(*rc::gen::element(0, 1, 1, 2));
  for (ArrayDimension& dimension : shape)
    dimension = {*rc::gen::element(1, 2), *rc::gen::element(0, 1)};
  ArrayBuilder builder;
  while (builder.get_size() < count_array_elements(shape)) {
    builder.append_element(
        *rc::gen::element(Value(), Value::from_string(""), Value::from_string("a")));
  }
  return builder.build_array(shape);
}

void check_key_order(const Value& left, const Value& right) {
  std::string left_key;
  std::string right_key;
  append_key_value(left, left_key);
  append_key_value(right, right_key);
  const int order = compare_values(left, right);
  RC_ASSERT((left_key < right_key) == (order < 0));
  RC_ASSERT(left_key.starts_with(right_key) == (order == 0));
  RC_ASSERT((hash_value(left) == hash_value(right)) == (order == 0));
}

RC_GTEST_PROP(Containers, KeysAndHashesAgreeWithComparison, ()) {
  for (int index = 0; index < 20; ++index) {
    check_key_order(parse_jsonb_text(generate_document(2)), parse_jsonb_text(generate_document(2)));
    check_key_order(generate_array(), generate_array());
  }
}

RC_GTEST_PROP(Containers, SubscriptsFindEachElement, (const std::vector<std::string>& strings)) {
  Row elements;
  for (const std::string& text : strings) elements.push_back(Value::from_string(text));
  const Value array = make_array(elements);
  for (size_t index = 0; index < elements.size(); ++index) {
    RC_ASSERT(ArrayView(array).get_element(index) == elements[index]);
  }
}

TEST(Containers, BuilderLimitsTheDepthOfNestedDocuments) {
  const Value deepest =
      parse_jsonb_text(std::string(kMaxJsonDepth, '[') + std::string(kMaxJsonDepth, ']'));
  JsonbBuilder builder;
  builder.begin_container(JsonType::kArray);
  EXPECT_THROW(builder.add_document(JsonbView(deepest)), SqlError);
}

TEST(DefinedTypes, DefinitionsIdentifyTheirTypes) {
  const TypeId named_type =
      intern_enum_type({{"public", "mood", 20000, 20001}, {{"sad", -1}, {"ok", 5}}});
  const TypeId record_type =
      intern_record_type({{"a", get_array_type(named_type)}, {"b", {TypeId::kVarchar, 9}}});
  for (const TypeId type :
       {named_type, record_type, get_array_type(named_type), get_array_type(record_type)}) {
    EXPECT_EQ(decode_type_definition(get_type_oid(type), encode_type_definition(type)), type);
  }
  EXPECT_NE(intern_enum_type({{"public", "mood", 20000, 20001}, {{"sad", -1}}}), named_type);
  EXPECT_THROW(decode_type_definition(20002, encode_type_definition(named_type)), SqlError);
}

}  // namespace
}  // namespace tessera
