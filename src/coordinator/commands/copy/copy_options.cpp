#include "coordinator/commands/copy/copy_options.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <boost/algorithm/string/predicate.hpp>

#include <algorithm>
#include <map>

#include "coordinator/state/setting_definitions.h"

namespace tessera {
namespace {

using OptionsByName = std::map<std::string_view, const ast::Option*>;

void require_condition(bool condition, std::string_view message,
                       SqlState sqlstate = SqlState::kFeatureNotSupported) {
  if (!condition) throw SqlError(sqlstate, "{}", message);
}

OptionsByName index_options(std::span<const ast::Option> options) {
  constexpr std::string_view kNames[] = {
      "format",   "freeze", "delimiter",        "null",           "header",
      "quote",    "escape", "force_quote",      "force_not_null", "force_null",
      "encoding", "shard",  "include_generated"};
  OptionsByName indexed;
  for (const ast::Option& option : options) {
    if (std::ranges::count(kNames, option.name) == 0) {
      throw SqlError(SqlState::kSyntaxError, R"(option "{}" not recognized)", option.name);
    }
    require_condition(indexed.emplace(option.name, &option).second,
                      "conflicting or redundant options", SqlState::kSyntaxError);
  }
  return indexed;
}

std::optional<std::string> find_string_option(const OptionsByName& options, std::string_view name) {
  const auto entry = options.find(name);
  if (entry == options.end()) return std::nullopt;
  if (!entry->second->value)
    throw SqlError(SqlState::kSyntaxError, "{} requires a parameter", name);
  return entry->second->value;
}

char get_character_option(const OptionsByName& options, std::string_view name, char default_value) {
  const std::optional<std::string> text = find_string_option(options, name);
  if (!text) return default_value;
  require_condition(text->size() == 1,
                    fmt::format("COPY {} must be a single one-byte character", name));
  return text->front();
}

CopyFormat get_format_option(const OptionsByName& options) {
  const std::string name = find_string_option(options, "format").value_or("text");
  if (name == "text") return CopyFormat::kText;
  if (name == "csv") return CopyFormat::kCsv;
  if (name == "binary") return CopyFormat::kBinary;
  throw SqlError(SqlState::kInvalidParameterValue, R"(COPY format "{}" not recognized)", name);
}

CopyHeader get_header_option(const OptionsByName& options, bool is_from) {
  const auto entry = options.find("header");
  if (entry == options.end()) return CopyHeader::kNone;
  const std::string text = entry->second->value.value_or("true");
  if (boost::iequals(text, "match")) {
    require_condition(is_from, R"(cannot use "match" with HEADER in COPY TO)");
    return CopyHeader::kMatch;
  }
  const std::optional<bool> has_header = parse_boolean_word(text);
  require_condition(has_header.has_value(), R"(header requires a Boolean value or "match")",
                    SqlState::kSyntaxError);
  return has_header == true ? CopyHeader::kPresent : CopyHeader::kNone;
}

void apply_column_option(const OptionsByName& options, std::string_view name, bool is_from,
                         bool CopyColumn::* flag, CopyOptions& resolved) {
  const auto entry = options.find(name);
  if (entry == options.end()) return;
  const ast::Option& option = *entry->second;
  const bool is_output_option = flag == &CopyColumn::force_quote;
  const bool selects_all = is_output_option && option.value == "*";
  std::string words(name);
  std::ranges::replace(words, '_', ' ');
  require_condition(selects_all || !option.list.empty(),
                    fmt::format(R"(argument to option "{}" must be a list of column names)", name),
                    SqlState::kInvalidParameterValue);
  require_condition(resolved.format == CopyFormat::kCsv,
                    fmt::format("COPY {} available only in CSV mode", words));
  require_condition(
      is_from != is_output_option,
      fmt::format("COPY {} only available using COPY {}", words, is_output_option ? "TO" : "FROM"));
  for (CopyColumn& column : resolved.columns) column.*flag = selects_all;
  for (const std::string& column_name : option.list) {
    const auto column = std::ranges::find(resolved.columns, column_name, &CopyColumn::name);
    if (column == resolved.columns.end()) {
      throw SqlError(SqlState::kInvalidColumnReference, R"({} column "{}" not referenced by COPY)",
                     absl::AsciiStrToUpper(std::string(name)), column_name);
    }
    (*column).*flag = true;
  }
}

void check_special_characters(const CopyOptions& resolved) {
  constexpr SqlState kInvalidValue = SqlState::kInvalidParameterValue;
  const char delimiter = resolved.delimiter;
  require_condition(delimiter != '\r' && delimiter != '\n',
                    "COPY delimiter cannot be newline or carriage return", kInvalidValue);
  require_condition(resolved.null_text.find_first_of("\r\n") == std::string::npos,
                    "COPY null representation cannot use newline or carriage return",
                    kInvalidValue);
  if (resolved.format == CopyFormat::kCsv) {
    require_condition(delimiter != resolved.quote, "COPY delimiter and quote must be different",
                      kInvalidValue);
    require_condition(!absl::StrContains(resolved.null_text, resolved.quote),
                      "CSV quote character must not appear in the NULL specification");
  } else {
    // These characters are part of backslash sequences.
    require_condition(delimiter != '\\' && delimiter != '.' && !absl::ascii_islower(delimiter) &&
                          !absl::ascii_isdigit(delimiter),
                      fmt::format(R"(COPY delimiter cannot be "{}")", delimiter), kInvalidValue);
  }
  require_condition(!absl::StrContains(resolved.null_text, delimiter),
                    "COPY delimiter must not appear in the NULL specification");
}

}  // namespace

std::optional<ShardId> find_copied_shard(
    const ast::CopyStatement& copy,
    std::span<const std::shared_ptr<const RelationDescriptor>> relations, uint32_t shard_count) {
  const std::optional<std::string> text = find_string_option(index_options(copy.options), "shard");
  if (!text) return std::nullopt;
  // `relations` is empty for a system catalog.
  require_condition(
      !copy.table.name.empty() && !relations.empty() && relations.front()->is_hash_distributed(),
      "COPY shard available only for a distributed table");
  ShardId shard_id = 0;
  require_condition(
      absl::SimpleAtoi(*text, &shard_id) && shard_id < shard_count,
      fmt::format(R"(COPY shard must be between 0 and {}, not "{}")", shard_count - 1, *text),
      SqlState::kInvalidParameterValue);
  return shard_id;
}

CopyOptions resolve_copy_options(std::span<const ast::Option> options, bool is_from,
                                 std::span<const std::string> column_names) {
  const OptionsByName indexed = index_options(options);
  CopyOptions resolved{.format = get_format_option(indexed),
                       .header = get_header_option(indexed, is_from)};
  const bool is_csv = resolved.format == CopyFormat::kCsv;
  if (resolved.format == CopyFormat::kBinary) {
    require_condition(!indexed.contains("delimiter"), "cannot specify DELIMITER in BINARY mode",
                      SqlState::kSyntaxError);
    require_condition(!indexed.contains("null"), "cannot specify NULL in BINARY mode",
                      SqlState::kSyntaxError);
    require_condition(resolved.header == CopyHeader::kNone, "cannot specify HEADER in BINARY mode");
  }
  require_condition(is_csv || !indexed.contains("quote"), "COPY quote available only in CSV mode");
  require_condition(is_csv || !indexed.contains("escape"),
                    "COPY escape available only in CSV mode");
  require_condition(!is_from || !indexed.contains("shard"),
                    "COPY shard only available using COPY TO");
  const auto generated_option = indexed.find("include_generated");
  require_condition(generated_option == indexed.end() || (!generated_option->second->value &&
                                                          generated_option->second->list.empty()),
                    "include_generated takes no parameter", SqlState::kSyntaxError);
  resolved.delimiter = get_character_option(indexed, "delimiter", is_csv ? ',' : '\t');
  resolved.quote = get_character_option(indexed, "quote", '"');
  resolved.escape = get_character_option(indexed, "escape", resolved.quote);
  resolved.null_text = find_string_option(indexed, "null").value_or(is_csv ? "" : "\\N");
  check_special_characters(resolved);

  if (const auto freeze = indexed.find("freeze"); freeze != indexed.end()) {
    const std::optional<bool> value = parse_boolean_word(freeze->second->value.value_or("true"));
    require_condition(value.has_value(), "freeze requires a Boolean value", SqlState::kSyntaxError);
    resolved.requests_freeze = value == true;
  }
  if (const std::optional<std::string> encoding = find_string_option(indexed, "encoding")) {
    const SettingDefinition& definition = *find_setting_definition("client_encoding");
    SettingValues unused_values;
    definition.parse_value(definition, *encoding, unused_values);
  }

  for (const std::string& name : column_names) resolved.columns.push_back({.name = name});
  apply_column_option(indexed, "force_quote", is_from, &CopyColumn::force_quote, resolved);
  apply_column_option(indexed, "force_not_null", is_from, &CopyColumn::force_not_null, resolved);
  apply_column_option(indexed, "force_null", is_from, &CopyColumn::force_null, resolved);
  return resolved;
}

}  // namespace tessera
