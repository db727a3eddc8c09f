// The input is a pattern and a text, separated by a zero byte. It goes to the parsers of LIKE
// patterns and regular expressions, which must return or throw SqlError.
#include "common/sql_error.h"
#include "sql/functions/registry.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tessera;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  const size_t separator_index = input.find('\0');
  for (const std::string_view signature :
       {"~~(text,text)", "~~*(text,text)", "~(text,text)", "like_escape(text,text)"}) {
    try {
      FunctionContext context;
      const Row arguments = {
          parse_text_value(input.substr(separator_index + 1), TypeId::kText, context),
          parse_text_value(input.substr(0, separator_index), TypeId::kText, context)};
      find_function_by_signature(signature)->implementation(arguments, context);
    } catch (const SqlError&) {
    }
  }
  return 0;
}
