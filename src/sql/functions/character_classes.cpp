#include "sql/functions/character_classes.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>
#include <re2/re2.h>
#include <utf8proc.h>

#include <vector>

#include "types/letter_case.h"

namespace tessera {
namespace {

// The characters of Unicode 14 outside the category L that are Alphabetic or digits beyond ASCII.
constexpr std::string_view kOtherAlphabetic =
    "\u0345\u05B0-\u05BD\u05BF\u05C1\u05C2\u05C4\u05C5\u05C7\u0610-\u061A\u064B-\u0657"
    "\u0659-\u0669\u0670\u06D6-\u06DC\u06E1-\u06E4\u06E7\u06E8\u06ED\u06F0-\u06F9\u0711"
    "\u0730-\u073F\u07A6-\u07B0\u07C0-\u07C9\u0816\u0817\u081B-\u0823\u0825-\u0827\u0829-\u082C"
    "\u08D4-\u08DF\u08E3-\u08E9\u08F0-\u0903\u093A\u093B\u093E-\u094C\u094E\u094F\u0955-\u0957"
    "\u0962\u0963\u0966-\u096F\u0981-\u0983\u09BE-\u09C4\u09C7\u09C8\u09CB\u09CC\u09D7"
    "\u09E2\u09E3\u09E6-\u09EF\u0A01-\u0A03\u0A3E-\u0A42\u0A47\u0A48\u0A4B\u0A4C\u0A51"
    "\u0A66-\u0A71\u0A75\u0A81-\u0A83\u0ABE-\u0AC5\u0AC7-\u0AC9\u0ACB\u0ACC\u0AE2\u0AE3"
    "\u0AE6-\u0AEF\u0AFA-\u0AFC\u0B01-\u0B03\u0B3E-\u0B44\u0B47\u0B48\u0B4B\u0B4C\u0B56\u0B57"
    "\u0B62\u0B63\u0B66-\u0B6F\u0B82\u0BBE-\u0BC2\u0BC6-\u0BC8\u0BCA-\u0BCC\u0BD7\u0BE6-\u0BEF"
    "\u0C00-\u0C03\u0C3E-\u0C44\u0C46-\u0C48\u0C4A-\u0C4C\u0C55\u0C56\u0C62\u0C63\u0C66-\u0C6F"
    "\u0C81-\u0C83\u0CBE-\u0CC4\u0CC6-\u0CC8\u0CCA-\u0CCC\u0CD5\u0CD6\u0CE2\u0CE3\u0CE6-\u0CEF"
    "\u0D00-\u0D03\u0D3E-\u0D44\u0D46-\u0D48\u0D4A-\u0D4C\u0D57\u0D62\u0D63\u0D66-\u0D6F"
    "\u0D81-\u0D83\u0DCF-\u0DD4\u0DD6\u0DD8-\u0DDF\u0DE6-\u0DEF\u0DF2\u0DF3\u0E31\u0E34-\u0E3A"
    "\u0E4D\u0E50-\u0E59\u0EB1\u0EB4-\u0EB9\u0EBB\u0EBC\u0ECD\u0ED0-\u0ED9\u0F20-\u0F29"
    "\u0F71-\u0F81\u0F8D-\u0F97\u0F99-\u0FBC\u102B-\u1036\u1038\u103B-\u103E\u1040-\u1049"
    "\u1056-\u1059\u105E-\u1060\u1062-\u1064\u1067-\u106D\u1071-\u1074\u1082-\u108D\u108F-\u109D"
    "\u16EE-\u16F0\u1712\u1713\u1732\u1733\u1752\u1753\u1772\u1773\u17B6-\u17C8\u17E0-\u17E9"
    "\u1810-\u1819\u1885\u1886\u18A9\u1920-\u192B\u1930-\u1938\u1946-\u194F\u19D0-\u19D9"
    "\u1A17-\u1A1B\u1A55-\u1A5E\u1A61-\u1A74\u1A80-\u1A89\u1A90-\u1A99\u1ABF\u1AC0\u1ACC-\u1ACE"
    "\u1B00-\u1B04\u1B35-\u1B43\u1B50-\u1B59\u1B80-\u1B82\u1BA1-\u1BA9\u1BAC\u1BAD\u1BB0-\u1BB9"
    "\u1BE7-\u1BF1\u1C24-\u1C36\u1C40-\u1C49\u1C50-\u1C59\u1DE7-\u1DF4\u2160-\u2182\u2185-\u2188"
    "\u24B6-\u24E9\u2DE0-\u2DFF\u3007\u3021-\u3029\u3038-\u303A\uA620-\uA629\uA674-\uA67B"
    "\uA69E\uA69F\uA6E6-\uA6EF\uA802\uA80B\uA823-\uA827\uA880\uA881\uA8B4-\uA8C3\uA8C5"
    "\uA8D0-\uA8D9\uA8FF-\uA909\uA926-\uA92A\uA947-\uA952\uA980-\uA983\uA9B4-\uA9BF\uA9D0-\uA9D9"
    "\uA9E5\uA9F0-\uA9F9\uAA29-\uAA36\uAA43\uAA4C\uAA4D\uAA50-\uAA59\uAA7B-\uAA7D\uAAB0"
    "\uAAB2-\uAAB4\uAAB7\uAAB8\uAABE\uAAEB-\uAAEF\uAAF5\uABE3-\uABEA\uABF0-\uABF9\uFB1E"
    "\uFF10-\uFF19\U00010140-\U00010174\U00010341\U0001034A\U00010376-\U0001037A"
    "\U000103D1-\U000103D5\U000104A0-\U000104A9\U00010A01-\U00010A03\U00010A05\U00010A06"
    "\U00010A0C-\U00010A0F\U00010D24-\U00010D27\U00010D30-\U00010D39\U00010EAB\U00010EAC"
    "\U00011000-\U00011002\U00011038-\U00011045\U00011066-\U0001106F\U00011073\U00011074"
    "\U00011082\U000110B0-\U000110B8\U000110C2\U000110F0-\U000110F9\U00011100-\U00011102"
    "\U00011127-\U00011132\U00011136-\U0001113F\U00011145\U00011146\U00011180-\U00011182"
    "\U000111B3-\U000111BF\U000111CE-\U000111D9\U0001122C-\U00011234\U00011237\U0001123E"
    "\U000112DF-\U000112E8\U000112F0-\U000112F9\U00011300-\U00011303\U0001133E-\U00011344"
    "\U00011347\U00011348\U0001134B\U0001134C\U00011357\U00011362\U00011363\U00011435-\U00011441"
    "\U00011443-\U00011445\U00011450-\U00011459\U000114B0-\U000114C1\U000114D0-\U000114D9"
    "\U000115AF-\U000115B5\U000115B8-\U000115BE\U000115DC\U000115DD\U00011630-\U0001163E"
    "\U00011640\U00011650-\U00011659\U000116AB-\U000116B5\U000116C0-\U000116C9"
    "\U0001171D-\U0001172A\U00011730-\U00011739\U0001182C-\U00011838\U000118E0-\U000118E9"
    "\U00011930-\U00011935\U00011937\U00011938\U0001193B\U0001193C\U00011940\U00011942"
    "\U00011950-\U00011959\U000119D1-\U000119D7\U000119DA-\U000119DF\U000119E4"
    "\U00011A01-\U00011A0A\U00011A35-\U00011A39\U00011A3B-\U00011A3E\U00011A51-\U00011A5B"
    "\U00011A8A-\U00011A97\U00011C2F-\U00011C36\U00011C38-\U00011C3E\U00011C50-\U00011C59"
    "\U00011C92-\U00011CA7\U00011CA9-\U00011CB6\U00011D31-\U00011D36\U00011D3A"
    "\U00011D3C\U00011D3D\U00011D3F-\U00011D41\U00011D43\U00011D47\U00011D50-\U00011D59"
    "\U00011D8A-\U00011D8E\U00011D90\U00011D91\U00011D93-\U00011D96\U00011DA0-\U00011DA9"
    "\U00011EF3-\U00011EF6\U00012400-\U0001246E\U00016A60-\U00016A69\U00016AC0-\U00016AC9"
    "\U00016B50-\U00016B59\U00016F4F\U00016F51-\U00016F87\U00016F8F-\U00016F92"
    "\U00016FF0\U00016FF1\U0001BC9E\U0001D7CE-\U0001D7FF\U0001E000-\U0001E006"
    "\U0001E008-\U0001E018\U0001E01B-\U0001E021\U0001E023\U0001E024\U0001E026-\U0001E02A"
    "\U0001E140-\U0001E149\U0001E2F0-\U0001E2F9\U0001E947\U0001E950-\U0001E959"
    "\U0001F130-\U0001F149\U0001F150-\U0001F169\U0001F170-\U0001F189\U0001FBF0-\U0001FBF9";
// Those outside the category Lu that are Uppercase or have a lowercase mapping.
constexpr std::string_view kOtherUppercase =
    "\u01C5\u01C8\u01CB\u01F2\u1F88-\u1F8F\u1F98-\u1F9F\u1FA8-\u1FAF\u1FBC\u1FCC\u1FFC"
    "\u2160-\u216F\u24B6-\u24CF\U0001F130-\U0001F149\U0001F150-\U0001F169\U0001F170-\U0001F189";
// Those outside the category Ll that are Lowercase or have an uppercase mapping.
constexpr std::string_view kOtherLowercase =
    "\u00AA\u00BA\u01C5\u01C8\u01CB\u01F2\u02B0-\u02B8\u02C0\u02C1\u02E0-\u02E4\u0345\u037A"
    "\u1D2C-\u1D6A\u1D78\u1D9B-\u1DBF\u2071\u207F\u2090-\u209C\u2170-\u217F\u24D0-\u24E9"
    "\u2C7C\u2C7D\uA69C\uA69D\uA770\uA7F8\uA7F9\uAB5C-\uAB5F\U00010780\U00010783-\U00010785"
    "\U00010787-\U000107B0\U000107B2-\U000107BA";

// Returns the ranges of the marks and of the category So that are not alphabetic.
std::string format_other_punctuation() {
  // The later planes have only private and unassigned characters.
  constexpr int32_t kEndCodePoint = 0xF0000;
  const RE2 alphabetic(absl::StrCat("[", std::string(kOtherAlphabetic), "]"));
  const auto is_member = [&](int32_t code_point) {
    const utf8proc_category_t category = utf8proc_category(code_point);
    if (category != UTF8PROC_CATEGORY_SO &&
        (category < UTF8PROC_CATEGORY_MN || category > UTF8PROC_CATEGORY_ME))
      return false;
    std::string character;
    append_code_point(code_point, character);
    return !RE2::FullMatch(character, alphabetic);
  };
  std::string ranges;
  for (int32_t code_point = 0; code_point < kEndCodePoint; ++code_point) {
    if (!is_member(code_point)) continue;
    append_code_point(code_point, ranges);
    while (is_member(code_point + 1)) ++code_point;
    ranges += '-';
    append_code_point(code_point, ranges);
  }
  return ranges;
}

}  // namespace

std::span<const SupplementaryClass> get_supplementary_classes() {
  static const std::string kOtherPunctuation = format_other_punctuation();
  static const SupplementaryClass kClasses[] = {{R"(\p{OtherAlpha})", kOtherAlphabetic},
                                                {R"(\p{OtherUpper})", kOtherUppercase},
                                                {R"(\p{OtherLower})", kOtherLowercase},
                                                {R"(\p{OtherPunct})", kOtherPunctuation}};
  return kClasses;
}

std::string expand_supplementary_classes(const std::string& pattern) {
  if (pattern.find(R"(\p{Other)") == std::string::npos) return pattern;
  // An escaped backslash starts no class.
  std::vector<std::pair<std::string, std::string>> replacements = {{R"(\\)", R"(\\)"}};
  for (const auto& [name, members] : get_supplementary_classes())
    replacements.emplace_back(name, members);
  return absl::StrReplaceAll(pattern, replacements);
}

}  // namespace tessera
