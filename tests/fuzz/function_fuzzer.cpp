// The first two bytes select a function that interprets a template, a pattern, a path or a
// document. The other bytes are the text of its arguments, separated by zero bytes.
#include <absl/strings/str_split.h>

#include "common/sql_error.h"
#include "sql/functions/registry.h"
#include "types/time_zone.h"

namespace tessera {
namespace {

std::vector<const ScalarFunction*> list_functions() {
  std::vector<const ScalarFunction*> functions;
  for (const std::string_view name : {"to_char",
                                      "to_date",
                                      "to_timestamp",
                                      "to_number",
                                      "format",
                                      "decode",
                                      "similar_to_escape",
                                      "regexp_replace",
                                      "regexp_instr",
                                      "regexp_split_to_array",
                                      "->",
                                      "#>>",
                                      "#-",
                                      "@>",
                                      "jsonb_set",
                                      "jsonb_insert",
                                      "json_each_text",
                                      "json_strip_nulls",
                                      "jsonb_pretty",
                                      "make_timestamptz",
                                      "@?",
                                      "jsonb_path_query_array"}) {
    for (const ScalarFunction& function : get_function_overloads(name))
      functions.push_back(&function);
  }
  return functions;
}

void call_function(size_t selector, std::string input) {
  static const std::vector<const ScalarFunction*> functions = list_functions();
  static const absl::TimeZone time_zone = parse_time_zone_setting("America/Chicago").time_zone;
  const ScalarFunction& function = *functions[selector % functions.size()];
  std::vector<std::string> texts = absl::StrSplit(input, '\0');
  texts.resize(function.argument_types.size());
  FunctionContext context{{time_zone}};
  try {
    Row arguments;
    for (const TypeId type : function.argument_types) {
      arguments.push_back(parse_text_value(
          texts[arguments.size()], type == TypeId::kAnyArray ? TypeId::kTextArray : type, context));
    }
    const Value result = function.implementation(arguments, context);
    if (!function.returns_set) format_value(result, function.result_type, context);
  } catch (const SqlError&) {
  }
}

}  // namespace
}  // namespace tessera

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size >= 2)
    tessera::call_function(data[0] << 8 | data[1],
                           {reinterpret_cast<const char*>(data) + 2, size - 2});
  return 0;
}
