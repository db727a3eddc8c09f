#include "sql/procedural/token_stream.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "common/allocation_tracking.h"
#include "sql/parser/parser.h"
#include "sql/parser/scanner.h"
#include "types/utf8.h"

namespace tessera::procedural {
namespace {

using KeywordSet = absl::flat_hash_set<absl::string_view>;

constexpr size_t kMaxIdentifierSize = 63;

bool is_reserved_keyword(const std::string& word) {
  static const KeywordSet kKeywords = absl::StrSplit(
      "all begin by case declare else end execute for foreach from if in into loop not null or "
      "strict then to using when while",
      ' ');
  return kKeywords.contains(word);
}

Token convert_token(const SqlToken& source, const std::string& text) {
  Token token{
      .kind = Token::Kind::kOther, .start = source.start, .end = source.start + text.size()};
  const auto set_name = [&](std::string_view name) {
    token.kind = Token::Kind::kName;
    size_t size = std::min(name.size(), kMaxIdentifierSize);
    while (size < name.size() && is_continuation_byte(name[size])) --size;
    token.names.emplace_back(name.substr(0, size));
  };
  if (source.kind == PG_QUERY__TOKEN__SCONST) {
    token.kind = Token::Kind::kString;
  } else if (source.kind == PG_QUERY__TOKEN__ICONST) {
    token.kind = Token::Kind::kInteger;
  } else if (text.starts_with('"')) {
    set_name(absl::StrReplaceAll(text.substr(1, text.size() - 2), {{R"("")", R"(")"}}));
  } else {
    token.spelling = absl::AsciiStrToLower(text);
    const bool is_word = source.is_keyword || source.kind == PG_QUERY__TOKEN__IDENT ||
                         source.kind == PG_QUERY__TOKEN__PARAM;
    if (is_word && !is_reserved_keyword(token.spelling)) set_name(token.spelling);
  }
  return token;
}

}  // namespace

bool Token::is_one_of(Spellings spellings) const {
  return std::ranges::find(spellings, spelling) != spellings.end();
}

bool Token::is_unreserved_keyword() const {
  static const KeywordSet kKeywords = absl::StrSplit(
      "absolute alias and array assert backward call chain close collate column column_name "
      "commit constant constraint constraint_name continue current cursor datatype debug default "
      "detail diagnostics do dump elseif elsif errcode error exception exit fetch first forward "
      "get hint import info insert is last log merge message message_text move next no notice "
      "open option perform pg_context pg_datatype_name pg_exception_context pg_exception_detail "
      "pg_exception_hint print_strict_params prior query raise relative return returned_sqlstate "
      "reverse rollback row_count rowtype schema schema_name scroll slice sqlstate stacked table "
      "table_name type use_column use_variable variable_conflict warning",
      ' ');
  return kKeywords.contains(spelling);
}

TokenStream::TokenStream(std::string_view body) : body_(body) {
  check_allocations(body.size() * kScanBytesPerTextByte);
  validate_utf8(body);
  const ScannedText scanned = scan_text(std::string(body));
  if (scanned.error_offset) {
    throw_at({.start = *scanned.error_offset},
             SqlError(classify_grammar_error(scanned.error_message), "{}", scanned.error_message));
  }
  for (size_t index = 0; index < scanned.tokens.size(); ++index) {
    const SqlToken& source = scanned.tokens[index];
    if (source.is_comment()) continue;
    check_allocations();
    // A token extends to the start of the next one, however many lexer rules it has matched.
    const size_t limit =
        index + 1 < scanned.tokens.size() ? scanned.tokens[index + 1].start : body.size();
    std::string text(get_text(source.start, limit));
    absl::StripTrailingAsciiWhitespace(&text);
    append_token(convert_token(source, text));
  }
  tokens_.push_back({.start = body.size(), .end = body.size()});
  for (size_t offset = 0; offset < body.size(); ++offset) {
    if (body[offset] == '\n') newline_offsets_.push_back(offset);
  }
}

void TokenStream::append_token(Token token) {
  const size_t count = tokens_.size();
  const bool continues_name =
      token.kind == Token::Kind::kName && !token.spelling.starts_with('$') && count >= 2 &&
      tokens_[count - 1].spelling == "." && tokens_[count - 2].kind == Token::Kind::kName &&
      tokens_[count - 2].names.size() < 3;
  if (!continues_name) {
    tokens_.push_back(std::move(token));
    return;
  }
  tokens_.pop_back();
  Token& name = tokens_.back();
  name.spelling.clear();
  name.names.push_back(std::move(token.names[0]));
  name.end = token.end;
}

const Token& TokenStream::peek_token(size_t distance) const {
  return tokens_[std::min(index_ + distance, tokens_.size() - 1)];
}

const Token& TokenStream::take_token() {
  const Token& token = peek_token();
  if (token.kind != Token::Kind::kEnd) ++index_;
  return token;
}

bool TokenStream::accept_token(std::string_view spelling) { return accept_one_of({spelling}); }

bool TokenStream::accept_one_of(Spellings spellings) {
  if (!peek_token().is_one_of(spellings)) return false;
  take_token();
  return true;
}

void TokenStream::expect_one_of(Spellings spellings) {
  if (!accept_one_of(spellings)) throw_syntax_error();
}

const Token& TokenStream::expect_name() {
  if (peek_token().kind != Token::Kind::kName) throw_syntax_error();
  return take_token();
}

const Token& TokenStream::expect_identifier() {
  if (!peek_token().is_identifier()) throw_syntax_error();
  return take_token();
}

std::string TokenStream::expect_string() {
  if (peek_token().kind != Token::Kind::kString) throw_syntax_error();
  const Token& token = take_token();
  return parse_expression(get_text(token.start, token.end)).text;
}

int TokenStream::expect_integer() {
  if (peek_token().kind != Token::Kind::kInteger) throw_syntax_error();
  const Token& token = take_token();
  return parse_expression(get_text(token.start, token.end)).integer;
}

int TokenStream::get_line_number(const Token& token) const {
  const auto next_newline = std::ranges::lower_bound(newline_offsets_, token.start);
  return static_cast<int>(next_newline - newline_offsets_.begin()) + 1;
}

void TokenStream::throw_syntax_error(std::string_view message) const {
  const Token& token = peek_token();
  if (token.kind == Token::Kind::kEnd)
    throw_at(token, SqlError(SqlState::kSyntaxError, "{} at end of input", message));
  throw_at(token, SqlError(SqlState::kSyntaxError, R"({} at or near "{}")", message,
                           get_text(token.start, token.end)));
}

void throw_at(const Token& token, SqlError error) {
  error.position = static_cast<int>(token.start) + 1;
  throw error;
}

}  // namespace tessera::procedural
