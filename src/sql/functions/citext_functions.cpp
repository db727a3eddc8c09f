// The overloads of the extension citext, which call those for text with case-insensitive arguments.
// The comparisons are those of ValueKind::kCaselessString.

#include <absl/strings/ascii.h>

#include "sql/functions/registry.h"
#include "sql/functions/registry_builder.h"
#include "types/array.h"
#include "types/letter_case.h"

namespace tessera {
namespace {

using enum TypeId;
using std::string_view;
using Values = std::span<const Value>;

Value call_function(string_view signature, std::initializer_list<string_view> texts,
                    FunctionContext& context) {
  Row arguments;
  for (const string_view text : texts) arguments.push_back(Value::from_string(text));
  return find_function_by_signature(signature)->implementation(arguments, context);
}

// `flags` is empty or has the caller's flags, in which "c" asks for a case-sensitive match.
std::string make_flags(Values flags) {
  return "i" + std::string(flags.empty() ? "" : flags[0].get_string());
}

Value replace_substrings(string_view text, string_view substring, string_view replacement,
                         FunctionContext& context) {
  std::string pattern;
  for (const char character : substring) {
    if (absl::ascii_ispunct(character)) pattern += '\\';
    pattern += character;
  }
  return call_function("regexp_replace(text,text,text,text)", {text, pattern, replacement, "gi"},
                       context);
}

void add_operators(RegistryBuilder& builder) {
  for (const string_view symbol : {"~", "!~", "~~", "!~~"}) {
    const std::string caseless_symbol = std::string(symbol) + '*';
    const ScalarImplementation implementation =
        std::ranges::find(builder.functions, caseless_symbol, &ScalarFunction::name)
            ->implementation;
    for (const TypeId pattern_type : {kCitext, kText}) {
      builder.add_implementation(symbol, {kCitext, pattern_type}, kBool, implementation);
      builder.add_implementation(caseless_symbol, {kCitext, pattern_type}, kBool, implementation);
    }
  }
}

// Adds a function of a string and a pattern, with and without flags.
template <const string_view& kName>
void add_pattern_function(RegistryBuilder& builder, TypeId result_type, bool returns_set) {
  const auto call = [](string_view text, string_view pattern, Values flags,
                       FunctionContext& context) {
    static const std::string signature = std::string(kName) + "(text,text,text)";
    return call_function(signature, {text, pattern, make_flags(flags)}, context);
  };
  builder.add_function(kName, {kCitext, kCitext}, result_type, call).returns_set = returns_set;
  builder.add_function(kName, {kCitext, kCitext, kText}, result_type, call).returns_set =
      returns_set;
}

constexpr string_view kMatch = "regexp_match";
constexpr string_view kMatches = "regexp_matches";
constexpr string_view kSplitToArray = "regexp_split_to_array";
constexpr string_view kSplitToTable = "regexp_split_to_table";

}  // namespace

void register_citext_functions(RegistryBuilder& builder) {
  add_operators(builder);
  add_pattern_function<kMatch>(builder, kTextArray, /*returns_set=*/false);
  add_pattern_function<kMatches>(builder, kTextArray, /*returns_set=*/true);
  add_pattern_function<kSplitToArray>(builder, kTextArray, /*returns_set=*/false);
  add_pattern_function<kSplitToTable>(builder, kText, /*returns_set=*/true);
  const auto replace_matches = [](string_view text, string_view pattern, string_view replacement,
                                  Values flags, FunctionContext& context) {
    return call_function("regexp_replace(text,text,text,text)",
                         {text, pattern, replacement, make_flags(flags)}, context);
  };
  builder.add_function("regexp_replace", {kCitext, kCitext, kText}, kText, replace_matches);
  builder.add_function("regexp_replace", {kCitext, kCitext, kText, kText}, kText, replace_matches);
  builder.add_function("replace", {kCitext, kCitext, kCitext}, kText,
                       kFunction<replace_substrings>);
  builder.add_function("strpos", {kCitext, kCitext}, kInt4,
                       [](string_view text, string_view substring, FunctionContext& context) {
                         return call_function(
                             "strpos(text,text)",
                             {convert_to_lowercase(text), convert_to_lowercase(substring)},
                             context);
                       });
  builder.add_function(
      "split_part", {kCitext, kCitext, kInt4}, kText,
      [](string_view text, string_view separator, int64_t number, FunctionContext& context) {
        if (text.empty() && number == 1) return Value::from_string("");
        const Value uniform_text = replace_substrings(text, separator, separator, context);
        const Value parts =
            separator.empty()
                ? call_function("regexp_split_to_array(text,text)", {text, ""}, context)
                : call_function("string_to_array(text,text)",
                                {uniform_text.get_string(), separator}, context);
        for (const Value& part : ArrayView(parts)) {
          if (number > 0 && --number == 0) return part;
        }
        return Value();
      });
  builder.add_function(
      "translate", {kCitext, kCitext, kText}, kText,
      [](string_view text, string_view from, string_view to, FunctionContext& context) {
        constexpr string_view kSignature = "translate(text,text,text)";
        const Value result =
            call_function(kSignature, {text, convert_to_lowercase(from), to}, context);
        return call_function(kSignature, {result.get_string(), convert_to_uppercase(from), to},
                             context);
      });
}

}  // namespace tessera
