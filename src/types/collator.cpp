#include "types/collator.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gnu/libc-version.h>
#include <unicode/coll.h>
#include <unicode/locid.h>
#include <unicode/unistr.h>

#include <algorithm>
#include <clocale>
#include <cstring>
#include <map>
#include <memory>
#include <mutex>
#include <span>

#include "common/sql_error.h"

namespace tessera {
namespace {

// A locale has three letters for its language and then two for its region, from the lowest bits
// on. A missing letter is 0.
constexpr size_t kLanguageLength = 3;
constexpr size_t kRegionLength = 2;
constexpr size_t kLetterBitCount = 5;

bool is_icu(Collation collation) { return has_bits(collation, Collation::kIcu); }

std::string format_language_and_region(Collation collation, char separator) {
  std::string name;
  for (size_t index = 0; index < kLanguageLength + kRegionLength; ++index) {
    const uint32_t letter =
        (static_cast<uint32_t>(collation) >> (index * kLetterBitCount)) % (1U << kLetterBitCount);
    if (letter == 0) continue;
    if (index == kLanguageLength) name += separator;
    name += static_cast<char>((index < kLanguageLength ? 'a' : 'A') + letter - 1);
  }
  return name;
}

icu::Locale make_icu_locale(Collation collation) {
  return {format_language_and_region(collation, '_').c_str()};
}

icu::StringPiece make_piece(std::string_view text) {
  return {text.data(), static_cast<int32_t>(text.size())};
}

// Returns null if the locale is not installed.
locale_t open_libc_locale(Collation collation) {
  return newlocale(LC_COLLATE_MASK, format_locale(collation).c_str(), nullptr);
}

[[noreturn]] void throw_missing_locale(Collation collation) {
  throw SqlError(SqlState::kUndefinedObject, R"(locale "{}" is not installed on every node)",
                 format_locale(collation));
}

class IcuCollator final : public Collator {
 public:
  explicit IcuCollator(Collation collation) {
    UErrorCode status = U_ZERO_ERROR;
    collator_.reset(icu::Collator::createInstance(make_icu_locale(collation), status));
    if (U_FAILURE(status) != 0) throw_missing_locale(collation);
    UVersionInfo version;
    collator_->getVersion(version);
    version_ = fmt::format("{}", fmt::join(version, "."));
  }
  [[nodiscard]] std::string_view get_version() const override { return version_; }

 private:
  [[nodiscard]] int compare_weights(std::string_view left, std::string_view right) const override {
    UErrorCode status = U_ZERO_ERROR;
    const int order = collator_->compareUTF8(make_piece(left), make_piece(right), status);
    if (U_FAILURE(status) != 0)
      throw SqlError(SqlState::kInternalError, "ICU comparison failed: {}", u_errorName(status));
    return order;
  }

  [[nodiscard]] std::string compute_weights(std::string_view text) const override {
    const icu::UnicodeString source = icu::UnicodeString::fromUTF8(make_piece(text));
    std::string weights((2 * text.size()) + 16, '\0');
    const auto write_weights = [&]() -> size_t {
      return collator_->getSortKey(source, reinterpret_cast<uint8_t*>(weights.data()),
                                   static_cast<int32_t>(weights.size()));
    };
    // It includes a final zero byte.
    const size_t size = write_weights();
    if (size == 0) throw SqlError(SqlState::kInternalError, "ICU could not compute a sort key");
    if (size > weights.size()) {
      weights.resize(size);
      write_weights();
    }
    weights.resize(size - 1);
    return weights;
  }

  std::unique_ptr<icu::Collator> collator_;
  std::string version_;
};

class LibcCollator final : public Collator {
 public:
  explicit LibcCollator(Collation collation) : locale_(open_libc_locale(collation), freelocale) {
    if (!locale_) throw_missing_locale(collation);
  }
  [[nodiscard]] std::string_view get_version() const override { return gnu_get_libc_version(); }

 private:
  [[nodiscard]] int compare_weights(std::string_view left, std::string_view right) const override {
    // The result of strcoll can contradict that of strxfrm, which ORDER BY uses.
    return compute_weights(left).compare(compute_weights(right));
  }

  [[nodiscard]] std::string compute_weights(std::string_view text) const override {
    const std::string source(text);
    std::string weights((8 * text.size()) + 16, '\0');
    const auto write_weights = [&] {
      return strxfrm_l(weights.data(), source.c_str(), weights.size(), locale_.get());
    };
    const size_t size = write_weights();
    if (size >= weights.size()) {
      weights.resize(size + 1);
      write_weights();
    }
    weights.resize(size);
    return weights;
  }

  std::unique_ptr<std::remove_pointer_t<locale_t>, decltype(&freelocale)> locale_;
};

std::vector<Collation> find_installed_collations() {
  std::vector<Collation> collations{*parse_locale("und", Collation::kIcu)};
  int32_t locale_count = 0;
  const icu::Locale* locales = icu::Locale::getAvailableLocales(locale_count);
  for (const icu::Locale& locale : std::span(locales, locale_count)) {
    if (const auto collation = parse_locale(locale.getName(), Collation::kIcu))
      collations.push_back(*collation);
    // The C library cannot list its locales.
    const auto collation = parse_locale(
        fmt::format("{}_{}", locale.getLanguage(), locale.getCountry()), Collation::kLibc);
    if (const locale_t libc_locale = collation ? open_libc_locale(*collation) : nullptr) {
      freelocale(libc_locale);
      collations.push_back(*collation);
    }
  }
  std::ranges::sort(collations);
  collations.erase(std::unique(collations.begin(), collations.end()), collations.end());
  return collations;
}

}  // namespace

std::optional<Collation> parse_locale(std::string_view name, Collation provider) {
  constexpr std::string_view kTurkicLanguages[] = {"az", "crh", "ku", "tr", "tt"};
  const std::string lowercase_name = absl::AsciiStrToLower(std::string(name));
  std::string_view text = lowercase_name;
  if (text.ends_with(".utf-8") || text.ends_with(".utf8")) text = text.substr(0, text.rfind('.'));
  const std::string_view language = text.substr(0, text.find_first_of("-_"));
  const std::string_view region = text.substr(std::min(language.size() + 1, text.size()));
  if (language.size() < 2 || language.size() > kLanguageLength ||
      (language != text && region.size() != kRegionLength) ||
      (provider == Collation::kLibc &&
       (region.empty() || std::ranges::count(kTurkicLanguages, language) > 0)))
    return std::nullopt;
  Collation collation = provider;
  for (auto [letters, index] : {std::pair(language, size_t{0}), {region, kLanguageLength}}) {
    for (const char letter : letters) {
      if (!absl::ascii_islower(letter)) return std::nullopt;
      collation = add_bits(collation, Collation{static_cast<uint32_t>(letter - 'a' + 1)
                                                << (index++ * kLetterBitCount)});
    }
  }
  return collation;
}

std::string format_locale(Collation collation) {
  return is_icu(collation) ? format_language_and_region(collation, '-')
                           : format_language_and_region(collation, '_') + ".UTF-8";
}

std::string format_linguistic_name(Collation collation) {
  return is_icu(collation) ? format_locale(collation) + "-x-icu"
                           : format_language_and_region(collation, '_');
}

const std::vector<Collation>& list_installed_collations() {
  static const std::vector<Collation> kCollations = find_installed_collations();
  return kCollations;
}

bool is_installed(Collation collation) {
  return std::ranges::binary_search(list_installed_collations(), collation);
}

int Collator::compare_strings(std::string_view left, std::string_view right) const {
  const int order = compare_weights(left, right);
  return order != 0 ? order : left.compare(right);
}

std::string Collator::make_sort_key(std::string_view text) const {
  std::string key = compute_weights(text);
  key += '\0';
  key += text;
  return key;
}

const Collator& load_collator(Collation collation) {
  thread_local std::pair<Collation, const Collator*> last_result;
  if (last_result.first == collation && last_result.second != nullptr) return *last_result.second;
  static std::mutex mutex;
  // Other threads can still use it while the process exits.
  static auto& collators = *new std::map<Collation, std::unique_ptr<Collator>>();
  const std::lock_guard lock(mutex);
  std::unique_ptr<Collator>& collator = collators[collation];
  if (!collator && is_icu(collation)) collator = std::make_unique<IcuCollator>(collation);
  if (!collator) collator = std::make_unique<LibcCollator>(collation);
  last_result = {collation, collator.get()};
  return *collator;
}

std::string convert_letter_case(std::string_view text, Collation collation,
                                LetterCase letter_case) {
  const icu::Locale locale = make_icu_locale(collation);
  icu::UnicodeString letters = icu::UnicodeString::fromUTF8(make_piece(text));
  if (letter_case == LetterCase::kLower) letters.toLower(locale);
  if (letter_case == LetterCase::kUpper) letters.toUpper(locale);
  if (letter_case == LetterCase::kTitle) letters.toTitle(nullptr, locale);
  std::string result;
  return letters.toUTF8String(result);
}

}  // namespace tessera
