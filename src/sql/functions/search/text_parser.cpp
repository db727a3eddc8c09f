#include "sql/functions/search/text_parser.h"

#include <optional>

#include "runtime/computation.h"
#include "types/character_classes.h"
#include "types/letter_case.h"
#include "types/text_scanning.h"

// Each match function gets the offset at which its part of a token would start, and returns the
// longest match. Where two kinds of token are possible, the order of the attempts is PostgreSQL's.
namespace tessera {
namespace {

constexpr int kMaxEmailDepth = 1000;

class TextParser {
 public:
  using enum TextTokenType;

  TextParser(std::string_view text, TextTokenVisitor visit) : text_(text), visit_(visit) {}

  void split_text() {
    while (start_ < text_.size()) {
      Computation::throw_if_interrupted();
      const Match token = match_token();
      if (is_truncated_) return;
      if (token.type == kUrl || is_compound(token.type)) {
        visit_(token.type, text_.substr(start_, token.end - start_));
        if (token.type != kUrl) {
          split_compound();
          continue;
        }
        emit_token({kHost, text_.find('/', start_)});
      }
      emit_token({token.type == kUrl ? kUrlPath : token.type, token.end});
    }
  }

 private:
  struct Match {
    TextTokenType type;
    size_t end;
  };
  // A run of letters, digits and combining marks.
  struct Word {
    size_t end;
    bool has_letter = false;
    bool has_digit = false;
    bool is_ascii = true;

    [[nodiscard]] TextTokenType select_type(TextTokenType numeric_type, TextTokenType ascii_type,
                                            TextTokenType other_type) const {
      return has_digit ? numeric_type : is_ascii ? ascii_type : other_type;
    }
  };

  static bool is_compound(TextTokenType type) {
    return type >= kNumericCompound && type <= kCompound;
  }
  static bool is_file_character(char byte) { return absl::ascii_isalnum(byte) || byte == '_'; }
  static bool is_url_character(char byte) {
    return absl::ascii_isgraph(byte) && !is_one_of(byte, "\"<>\\^`{|}");
  }
  static bool is_one_of(char byte, std::string_view characters) {
    return characters.find(byte) != std::string_view::npos;
  }

  // Returns 0 beyond the end.
  [[nodiscard]] char get_byte(size_t offset) const {
    return offset < text_.size() ? text_[offset] : '\0';
  }
  [[nodiscard]] bool is_digit_at(size_t offset) const {
    return absl::ascii_isdigit(get_byte(offset));
  }
  // Returns the character at `offset`, and advances that.
  int32_t read_character(size_t& offset) const {
    if (absl::ascii_isascii(get_byte(offset))) return get_byte(offset++);
    std::string_view rest = text_.substr(offset);
    const int32_t code_point = consume_code_point(rest);
    offset = text_.size() - rest.size();
    return code_point;
  }
  [[nodiscard]] int32_t get_character(size_t offset) const { return read_character(offset); }
  template <typename Predicate>
  [[nodiscard]] size_t skip_bytes(size_t offset, Predicate predicate) const {
    while (predicate(get_byte(offset))) ++offset;
    return offset;
  }
  [[nodiscard]] size_t skip_digits(size_t offset) const {
    return skip_bytes(offset, absl::ascii_isdigit);
  }
  [[nodiscard]] size_t skip_name(size_t offset) const {
    while (is_letter_or_digit(get_character(offset)) || is_one_of(get_byte(offset), ":_.-"))
      read_character(offset);
    return offset;
  }

  void emit_token(Match token) {
    visit_(token.type, text_.substr(start_, token.end - start_));
    start_ = token.end;
  }

  Match match_token() {
    const char first = text_[start_];
    std::optional<Match> match;
    if (first == '<') {
      match = match_tag();
    } else if (is_in_script_) {
      return match_blank();
    } else if (is_letter_or_digit(get_character(start_))) {
      return match_alphanumeric_token();
    } else if (first == '-' || first == '+') {
      if (is_digit_at(start_ + 1)) match = match_number(start_ + 1, /*is_signed=*/true);
      if (match && match->type == kVersion) return {kBlank, start_ + 1};
    } else if (first == '&') {
      match = match_entity();
    } else if (is_one_of(first, "~/.")) {
      match = match_file(start_, FileState::kStart);
    }
    return match ? *match : match_blank();
  }

  [[nodiscard]] Match match_blank() const {
    size_t end = start_;
    do {
      read_character(end);
    } while (end < text_.size() && text_[end] != '<' &&
             (is_in_script_ ||
              !(is_one_of(text_[end], "-+&/") || is_letter_or_digit(get_character(end)))));
    return {kBlank, end};
  }

  [[nodiscard]] Word read_word(size_t offset) const {
    Word word{offset};
    for (;; word.end = offset) {
      const int32_t code_point = read_character(offset);
      const bool is_digit = is_decimal_digit(code_point);
      if (!is_digit && !is_letter(code_point) && !is_combining_mark(code_point)) return word;
      (is_digit ? word.has_digit : word.has_letter) = true;
      word.is_ascii &= code_point < 0x80;
    }
  }

  [[nodiscard]] Match match_alphanumeric_token() const {
    const Word word = read_word(start_);
    const char next = get_byte(word.end);
    if (const auto host =
            is_one_of(next, ".-_@") || !word.is_ascii ? match_host(start_, 0) : std::nullopt)
      return *host;
    if (is_digit_at(start_)) {
      const Match number = match_number(start_, /*is_signed=*/false);
      if (number.type != kUnsignedInteger) return number;
    }
    std::optional<Match> match;
    const bool is_plain = word.is_ascii && !word.has_digit;
    if (word.has_digit && word.has_letter && next == '@') match = match_email(word.end, 0);
    if ((is_plain || word.has_digit) && (next == '/' || (next == '.' && word.has_letter)))
      match = match_file(word.end, FileState::kAfterName);
    if (is_plain && text_.substr(word.end).starts_with("://")) return {kProtocol, word.end + 3};
    if (word.has_letter && next == '-') match = match_compound(word);
    if (match) return *match;
    return {word.has_letter ? word.select_type(kNumericWord, kAsciiWord, kWord) : kUnsignedInteger,
            word.end};
  }

  [[nodiscard]] std::optional<size_t> skip_exponent(size_t offset) const {
    if (!is_one_of(get_byte(offset++), "eE")) return std::nullopt;
    if (is_one_of(get_byte(offset), "+-")) ++offset;
    return is_digit_at(offset) ? std::optional(skip_digits(offset)) : std::nullopt;
  }

  [[nodiscard]] Match match_number(size_t offset, bool is_signed) const {
    Match number{is_signed ? kSignedInteger : kUnsignedInteger, skip_digits(offset)};
    for (TextTokenType type = kDecimalNumber;
         get_byte(number.end) == '.' && is_digit_at(number.end + 1); type = kVersion) {
      number = {type, skip_digits(number.end + 1)};
    }
    const auto end = number.type == kVersion ? std::nullopt : skip_exponent(number.end);
    return end ? Match{kScientificNumber, *end} : number;
  }

  // Also matches an email address, and with a `depth` of 0 a URL. The last label of a host has at
  // least two characters, which are letters.
  [[nodiscard]] std::optional<Match> match_host(size_t offset, int depth) const {
    if (!absl::ascii_isalnum(get_byte(offset)) ||
        (is_digit_at(offset) && skip_exponent(skip_digits(offset))))
      return std::nullopt;
    std::optional<Match> host;
    for (bool follows_dot = false;; follows_dot = text_[offset++] == '.') {
      const size_t letters_end = skip_bytes(offset, absl::ascii_isalpha);
      const size_t end = skip_bytes(letters_end, absl::ascii_isalnum);
      if (follows_dot && end == letters_end && end >= offset + 2) host = {kHost, end};
      offset = end;
      if (!is_one_of(get_byte(offset), ".-_") || !absl::ascii_isalnum(get_byte(offset + 1))) break;
    }
    if (const auto email = get_byte(offset) == '@' ? match_email(offset, depth) : std::nullopt)
      return email;
    if (!host || host->end != offset) return host;
    if (get_byte(offset) == ':' && is_digit_at(offset + 1)) host->end = skip_digits(offset + 1);
    if (depth == 0 && get_byte(host->end) == '/' && is_url_character(get_byte(host->end + 1)))
      return Match{kUrl, skip_bytes(host->end, is_url_character)};
    return host;
  }

  // `offset` is that of the @.
  [[nodiscard]] std::optional<Match> match_email(size_t offset, int depth) const {
    if (depth == kMaxEmailDepth) {
      throw SqlError(SqlState::kStatementTooComplex, "a word has more than {} @ signs",
                     kMaxEmailDepth);
    }
    const std::optional<Match> host = match_host(offset + 1, depth + 1);
    return host && host->type == kHost ? std::optional(Match{kEmail, host->end}) : std::nullopt;
  }

  enum class FileState : uint8_t {
    kStart,
    kAfterName,
    kAfterExtensionDot,
    kAfterSlash,
    kAfterTilde,
    kAfterLeadingDot,
    kAfterDot,
    kAfterTwoDots,
    kFailed,
  };

  static FileState advance_file_state(FileState state, char byte) {
    using enum FileState;
    if (is_file_character(byte))
      return state == kAfterLeadingDot || state == kAfterTwoDots ? kFailed : kAfterName;
    if (byte == '/')
      return state == kAfterSlash || state == kAfterExtensionDot ? kFailed : kAfterSlash;
    if (byte == '-') return state == kAfterName ? kAfterName : kFailed;
    if (byte == '~') return state == kAfterSlash || state == kStart ? kAfterTilde : kFailed;
    if (byte != '.') return kFailed;
    if (state == kAfterDot || state == kAfterLeadingDot) return kAfterTwoDots;
    return state == kStart        ? kAfterLeadingDot
           : state == kAfterName  ? kAfterExtensionDot
           : state == kAfterSlash ? kAfterDot
                                  : kFailed;
  }

  [[nodiscard]] std::optional<Match> match_file(size_t offset, FileState state) const {
    std::optional<Match> file;
    while ((state = advance_file_state(state, get_byte(offset++))) != FileState::kFailed) {
      if (state == FileState::kAfterName ||
          (state == FileState::kAfterTwoDots && (offset == text_.size() || text_[offset] == '/' ||
                                                 is_white_space(get_character(offset)))))
        file = {kFile, offset};
    }
    return file;
  }

  // Returns the word at `offset` if it can be a part of a hyphenated compound.
  [[nodiscard]] std::optional<Word> read_compound_part(size_t offset) const {
    const Word part = read_word(offset);
    return part.has_letter && is_letter_or_digit(get_character(offset)) ? std::optional(part)
                                                                        : std::nullopt;
  }

  [[nodiscard]] std::optional<Match> match_compound(Word word) const {
    std::optional<Match> compound;
    while (const auto part =
               get_byte(word.end) == '-' ? read_compound_part(word.end + 1) : std::nullopt) {
      word = {part->end, true, word.has_digit || part->has_digit, word.is_ascii && part->is_ascii};
      compound = {word.select_type(kNumericCompound, kAsciiCompound, kCompound), word.end};
    }
    return compound;
  }

  // The hyphen before a number that follows the compound is no sign.
  void split_compound() {
    while (const std::optional<Word> part = read_compound_part(start_)) {
      emit_token({part->select_type(kNumericWordPart, kAsciiWordPart, kWordPart), part->end});
      if (get_byte(start_) != '-' || read_word(start_ + 1).end == start_ + 1) return;
      emit_token({kBlank, start_ + 1});
    }
  }

  [[nodiscard]] std::optional<Match> match_entity() const {
    size_t start = start_ + 1;
    size_t end = start;
    if (get_byte(start) == '#') {
      const bool is_hexadecimal = is_one_of(get_byte(++start), "xX");
      end = is_hexadecimal ? skip_bytes(++start, absl::ascii_isxdigit) : skip_digits(start);
    } else if (absl::ascii_isalpha(get_byte(start)) || is_one_of(get_byte(start), ":_")) {
      end = skip_name(start);
    }
    return end > start && get_byte(end) == ';' ? std::optional(Match{kEntity, end + 1})
                                               : std::nullopt;
  }

  std::optional<Match> match_tag() {
    const std::string_view rest = text_.substr(start_);
    if (rest.starts_with("<!--")) {
      const size_t end = text_.find("-->", start_ + 4);
      return end == std::string_view::npos ? std::nullopt : std::optional(Match{kTag, end + 3});
    }
    if (rest.starts_with("<!D") || rest.starts_with("<!d") || rest.starts_with("<?x"))
      return match_attributes(start_ + 3);
    const bool is_closing = rest.starts_with("</");
    const char first = get_byte(start_ + 1 + is_closing);
    if (!absl::ascii_isalpha(first) && (is_closing || !is_one_of(first, ":_"))) return std::nullopt;
    const size_t end = skip_name(start_ + 1 + is_closing);
    if (text_.substr(end).starts_with("/>")) return Match{kTag, end + 2};
    if (get_byte(end) != '>' && !is_white_space(get_character(end))) return std::nullopt;
    const std::string_view name = rest.substr(1 + is_closing, end - start_ - 1 - is_closing);
    if (equals_ignoring_case(name, "script") || equals_ignoring_case(name, "style"))
      is_in_script_ = !is_closing;
    return match_attributes(end);
  }

  std::optional<Match> match_attributes(size_t offset) {
    while (true) {
      const char byte = get_byte(offset);
      const int32_t code_point = read_character(offset);
      if (byte == '>') return Match{kTag, offset};
      if (byte == '"' || byte == '\'') {
        offset = skip_quoted_text(offset, byte);
      } else if (!absl::ascii_isalnum(byte) && !is_one_of(byte, "=-_#/:.&?%~") &&
                 !is_white_space(code_point)) {
        return std::nullopt;
      }
    }
  }

  // As in PostgreSQL, a backslash directly after an escaped character escapes nothing.
  size_t skip_quoted_text(size_t offset, char quote) {
    for (bool follows_escape = false; offset < text_.size();) {
      const int32_t code_point = read_character(offset);
      if (code_point == quote) break;
      follows_escape = code_point == '\\' && !follows_escape && offset < text_.size();
      if (!follows_escape) continue;
      read_character(offset);
      is_truncated_ = offset == text_.size();
    }
    return offset;
  }

  std::string_view text_;
  TextTokenVisitor visit_;
  // The offset of the next token.
  size_t start_ = 0;
  // The content of a script or style element is blank.
  bool is_in_script_ = false;
  // PostgreSQL drops a tag in which the text ends with an escaped character.
  bool is_truncated_ = false;
};

}  // namespace

void split_text(std::string_view text, TextTokenVisitor visit) {
  TextParser(text, visit).split_text();
}

}  // namespace tessera
