#include "types/character_classes.h"

#include <absl/strings/ascii.h>
#include <utf8proc.h>

#include <algorithm>
#include <clocale>
#include <cwctype>

#include "common/check.h"

namespace tessera {
namespace {

locale_t get_unicode_locale() {
  static const auto kLocale = newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
  TESSERA_CHECK(kLocale != nullptr, "the C library has no locale C.UTF-8");
  return kLocale;
}

}  // namespace

bool is_letter(int32_t code_point) {
  return code_point < 0x80 ? absl::ascii_isalpha(code_point)
                           : iswalpha_l(code_point, get_unicode_locale()) != 0;
}

bool is_combining_mark(int32_t code_point) {
  if (code_point < 0x80) return false;
  const utf8proc_category_t category = utf8proc_category(code_point);
  // The spacing marks that PostgreSQL lists and that are no letters.
  constexpr int32_t kSpacingMarks[] = {0xF3E, 0xF3F, 0x1B44, 0x1BAA, 0xA953};
  return category == UTF8PROC_CATEGORY_MN || category == UTF8PROC_CATEGORY_ME ||
         std::ranges::count(kSpacingMarks, code_point) > 0;
}

bool is_white_space(int32_t code_point) {
  return code_point < 0x80 ? absl::ascii_isspace(code_point)
                           : iswspace_l(code_point, get_unicode_locale()) != 0;
}

}  // namespace tessera
