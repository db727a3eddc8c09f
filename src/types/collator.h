#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "types/data_type.h"

// Linguistic collations, from ICU or from the C library. No stored key depends on them.
namespace tessera {

// Parses a locale such as "en", "en-US" or "en_US.UTF-8". `provider` is kIcu or kLibc. Returns
// nothing for one with a script, a variant or options, and for a libc locale with its own letter
// case rules.
std::optional<Collation> parse_locale(std::string_view name, Collation provider);
// Returns "en-US" for ICU, and "en_US.UTF-8" for libc.
std::string format_locale(Collation collation);
// Returns the name in pg_collation: "en-US-x-icu" or "en_US".
std::string format_linguistic_name(Collation collation);
// The linguistic collations that this machine has, in ascending order.
const std::vector<Collation>& list_installed_collations();
bool is_installed(Collation collation);

// Thread-safe. Only identical strings are equal.
class Collator {
 public:
  virtual ~Collator() = default;
  // Returns a negative number if `left` precedes `right`, and 0 if they are identical.
  [[nodiscard]] int compare_strings(std::string_view left, std::string_view right) const;
  // Returns bytes with the same order. They end with a zero byte and `text`.
  [[nodiscard]] std::string make_sort_key(std::string_view text) const;
  // The sort keys of two versions are not comparable.
  [[nodiscard]] virtual std::string_view get_version() const = 0;

 private:
  [[nodiscard]] virtual int compare_weights(std::string_view left,
                                            std::string_view right) const = 0;
  // The result has no zero byte.
  [[nodiscard]] virtual std::string compute_weights(std::string_view text) const = 0;
};

// Throws 42704 if this machine lacks the locale.
const Collator& load_collator(Collation collation);

enum class LetterCase : uint8_t { kLower, kUpper, kTitle };
// Applies the full case mapping of an ICU collation's locale.
std::string convert_letter_case(std::string_view text, Collation collation, LetterCase letter_case);

}  // namespace tessera
