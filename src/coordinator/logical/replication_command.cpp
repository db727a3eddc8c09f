#include "coordinator/logical/replication_command.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <re2/re2.h>

#include "common/sql_error.h"
#include "coordinator/state/setting_definitions.h"

namespace tessera {
namespace {

class ReplicationCommandParser {
 public:
  explicit ReplicationCommandParser(std::string_view text) : input_(text.data(), text.size()) {}

  std::optional<ReplicationCommand> parse_command() {
    using enum ReplicationCommand::Kind;
    if (consume_keyword("create_replication_slot")) {
      command_ = {kCreateSlot, parse_identifier()};
      parse_slot_definition();
    } else if (consume_keyword("drop_replication_slot")) {
      command_ = {kDropSlot, parse_identifier()};
      if (consume_keyword("wait")) add_option("wait", "true");
    } else if (consume_keyword("start_replication")) {
      if (!consume_keyword("slot")) throw make_physical_error();
      command_ = {kStartReplication, parse_identifier()};
      if (!consume_keyword("logical")) throw make_physical_error();
      command_.start_lsn = parse_start_lsn();
      parse_options();
    } else if (consume_keyword("base_backup") || consume_keyword("timeline_history") ||
               consume_keyword("read_replication_slot")) {
      throw make_physical_error();
    } else if (!consume_keyword("identify_system")) {
      return std::nullopt;
    }
    consume_symbol(';');
    require_end();
    return command_;
  }

 private:
  static SqlError make_physical_error() {
    return {SqlState::kFeatureNotSupported, "physical replication is not supported"};
  }
  static SqlError make_syntax_error(std::string_view expected) {
    return {SqlState::kSyntaxError, "syntax error in replication command: expected {}", expected};
  }

  void skip_spaces() {
    while (!input_.empty() && absl::ascii_isspace(input_[0])) input_.remove_prefix(1);
  }
  template <typename... Captures>
  bool consume_pattern(const RE2& pattern, Captures... captures) {
    skip_spaces();
    return RE2::Consume(&input_, pattern, captures...);
  }
  bool consume_symbol(char symbol) {
    skip_spaces();
    if (input_.empty() || input_[0] != symbol) return false;
    input_.remove_prefix(1);
    return true;
  }
  // Returns the word in lower case, or an empty string.
  std::string consume_word() {
    static const RE2 kWord(R"(([A-Za-z_\x80-\xff][\w$\x80-\xff]*))", RE2::Latin1);
    std::string word;
    consume_pattern(kWord, &word);
    return absl::AsciiStrToLower(word);
  }
  bool consume_keyword(std::string_view keyword) {
    const re2::StringPiece start = input_;
    if (consume_word() == keyword) return true;
    input_ = start;
    return false;
  }
  void require_end() {
    skip_spaces();
    if (!input_.empty()) throw make_syntax_error("the end of the input");
  }

  std::string parse_identifier() {
    static const RE2 kQuoted(R"re("((?:[^"]|"")+)")re", RE2::Latin1);
    std::string name;
    if (consume_pattern(kQuoted, &name)) return absl::StrReplaceAll(name, {{R"("")", R"(")"}});
    name = consume_word();
    if (name.empty()) throw make_syntax_error("an identifier");
    return name;
  }

  Lsn parse_start_lsn() {
    static const RE2 kLsn("([[:xdigit:]]{1,8}/[[:xdigit:]]{1,8})");
    std::string text;
    if (!consume_pattern(kLsn, &text)) throw make_syntax_error("an LSN");
    return parse_lsn(text);
  }

  std::string parse_option_value() {
    static const RE2 kString("'((?:[^']|'')*)'", RE2::Latin1);
    static const RE2 kNumber(R"((\d+))");
    std::string value;
    if (consume_pattern(kString, &value)) return absl::StrReplaceAll(value, {{"''", "'"}});
    if (!consume_pattern(kNumber, &value)) value = consume_word();
    return value.empty() ? "true" : value;
  }

  void add_option(const std::string& name, std::string value) {
    if (!command_.options.emplace(name, std::move(value)).second)
      throw SqlError(SqlState::kSyntaxError, R"(conflicting or redundant option "{}")", name);
  }

  void parse_options() {
    if (!consume_symbol('(')) return;
    do {
      const std::string name = parse_identifier();
      add_option(name, parse_option_value());
    } while (consume_symbol(','));
    if (!consume_symbol(')')) throw make_syntax_error("a closing parenthesis");
  }

  void parse_slot_definition() {
    if (consume_keyword("temporary")) add_option("temporary", "true");
    if (consume_keyword("physical")) throw make_physical_error();
    if (!consume_keyword("logical")) throw make_syntax_error("LOGICAL");
    command_.plugin_name = parse_identifier();
    if (consume_keyword("export_snapshot")) add_option("snapshot", "export");
    if (consume_keyword("noexport_snapshot")) add_option("snapshot", "nothing");
    if (consume_keyword("use_snapshot")) add_option("snapshot", "use");
    if (consume_keyword("two_phase")) add_option("two_phase", "true");
    parse_options();
  }

  re2::StringPiece input_;
  ReplicationCommand command_;
};

}  // namespace

std::optional<ReplicationCommand> parse_replication_command(std::string_view text) {
  return ReplicationCommandParser(text).parse_command();
}

std::vector<std::string> parse_identifier_list(std::string_view text) {
  std::optional<std::vector<std::string>> names = split_identifiers(text, ',');
  if (names && !names->empty()) return std::move(*names);
  throw SqlError(SqlState::kSyntaxError, R"(invalid list of names: "{}")", text);
}

}  // namespace tessera
