// The input is a query and a document, separated by a zero byte. They go to the parsers of text
// search and to the analysis of regular expressions, which must return or throw SqlError.
#include "common/sql_error.h"
#include "sql/functions/registry.h"
#include "sql/functions/search/required_literals.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tessera;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  const size_t separator_index = input.find('\0');
  FunctionContext context;
  const auto call_function = [&](std::string_view signature, const Row& arguments) {
    return find_function_by_signature(signature)->implementation(arguments, context);
  };
  for (const std::string_view parser : {"to_tsquery(text)", "websearch_to_tsquery(text)"}) {
    try {
      const Value text = parse_text_value(input.substr(0, separator_index), TypeId::kText, context);
      const Value document =
          parse_text_value(input.substr(separator_index + 1), TypeId::kText, context);
      find_required_literals(text.get_string(), /*ignores_case=*/false);
      const Value vector = call_function("to_tsvector(text)", {document});
      const Value query = call_function(parser, {text});
      for (const std::string_view signature :
           {"@@(tsvector,tsquery)", "ts_rank(tsvector,tsquery)", "ts_rank_cd(tsvector,tsquery)"})
        call_function(signature, {vector, query});
      for (const Value& options : {Value::from_string("MaxFragments=2,MinWords=1,MaxWords=3"),
                                   Value::from_string("MinWords=1,MaxWords=3"), document})
        call_function("ts_headline(text,tsquery,text)", {document, query, options});
    } catch (const SqlError&) {
    }
  }
  return 0;
}
