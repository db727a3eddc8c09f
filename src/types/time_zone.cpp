#include "types/time_zone.h"

#include <absl/container/flat_hash_map.h>

#include <cmath>
#include <filesystem>

#include <algorithm>
#include "types/interval.h"
#include "types/text_scanning.h"

namespace tessera {
namespace {

// Abseil's limit for fixed offsets.
constexpr int kMaxOffsetSeconds = 24 * 3600;

// Minutes east of UTC.
constexpr std::pair<std::string_view, int> kAbbreviations[] = {
    {"acdt", 630},  {"acsst", 630},  {"acst", 570},  {"act", -300},  {"acwst", 525},
    {"adt", -180},  {"aedt", 660},   {"aesst", 660}, {"aest", 600},  {"aft", 270},
    {"akdt", -480}, {"akst", -540},  {"almst", 420}, {"almt", 360},  {"amt", -240},
    {"ast", -240},  {"awsst", 540},  {"awst", 480},  {"azost", 0},   {"azot", -60},
    {"bdst", 120},  {"bdt", 360},    {"bnt", 480},   {"bort", 480},  {"bot", -240},
    {"bra", -180},  {"brst", -120},  {"brt", -180},  {"bst", 60},    {"btt", 360},
    {"cadt", 630},  {"cast", 570},   {"cct", 480},   {"cdt", -300},  {"cest", 120},
    {"cet", 60},    {"cetdst", 120}, {"chadt", 825}, {"chast", 765}, {"chut", 600},
    {"clst", -180}, {"cot", -300},   {"cst", -360},  {"cxt", 420},   {"ddut", 600},
    {"eat", 180},   {"edt", -240},   {"eest", 180},  {"eet", 120},   {"eetdst", 180},
    {"egst", 0},    {"egt", -60},    {"est", -300},  {"fet", 180},   {"fjst", 780},
    {"fjt", 720},   {"fnst", -60},   {"fnt", -120},  {"galt", -360}, {"gamt", -540},
    {"gft", -180},  {"gilt", 720},   {"gmt", 0},     {"hkt", 480},   {"hst", -600},
    {"ict", 420},   {"idt", 180},    {"irt", 210},   {"ist", 120},   {"jayt", 540},
    {"jst", 540},   {"kdt", 600},    {"kgst", 360},  {"kst", 540},   {"lhst", 630},
    {"ligt", 600},  {"mart", -570},  {"mdt", -360},  {"mest", 120},  {"mesz", 120},
    {"met", 60},    {"metdst", 120}, {"mez", 60},    {"mht", 720},   {"mmt", 390},
    {"mpt", 600},   {"msd", 240},    {"mst", -420},  {"must", 300},  {"mut", 240},
    {"mvt", 300},   {"myt", 480},    {"ndt", -150},  {"nft", -210},  {"npt", 345},
    {"nst", -210},  {"nzdt", 780},   {"nzst", 720},  {"nzt", 720},   {"pdt", -420},
    {"pet", -300},  {"pgt", 600},    {"pht", 480},   {"pkst", 360},  {"pkt", 300},
    {"pmdt", -120}, {"pmst", -180},  {"pont", 660},  {"pst", -480},  {"pwt", 540},
    {"pyst", -180}, {"ret", 240},    {"sadt", 630},  {"sast", 120},  {"sct", 240},
    {"taht", -600}, {"tft", 300},    {"tjt", 300},   {"tot", 780},   {"trut", 600},
    {"tvt", 720},   {"uct", 0},      {"ulast", 540}, {"ut", 0},      {"utc", 0},
    {"uyst", -120}, {"uyt", -180},   {"uzst", 360},  {"uzt", 300},   {"vut", 660},
    {"wadt", 480},  {"wakt", 720},   {"wast", 420},  {"wat", 60},    {"wdt", 540},
    {"wet", 0},     {"wetdst", 60},  {"wft", 720},   {"wgst", -120}, {"wgt", -180},
    {"xjt", 360},   {"yapt", 600},   {"yekst", 360}, {"z", 0},       {"zulu", 0}};
// The offsets of these depend on the date.
constexpr std::string_view kVariableAbbreviations[] = {
    "amst",  "anast", "anat",  "arst", "art",   "azst", "azt",   "ckt",   "clt",   "davt",
    "easst", "east",  "fkst",  "fkt",  "gest",  "get",  "gyt",   "iot",   "irkst", "irkt",
    "kgt",   "kost",  "krast", "krat", "lhdt",  "lint", "lkt",   "magst", "magt",  "mawt",
    "msk",   "novst", "novt",  "nut",  "omsst", "omst", "petst", "pett",  "pyt",   "sgt",
    "tkt",   "tmt",   "ulat",  "vet",  "vlast", "vlat", "volt",  "yakst", "yakt",  "yekt"};

// Maps the lowercase names in the time zone database to their spelling. Client input reaches
// absl::LoadTimeZone only through it, because that function opens any path and caches every name.
const absl::flat_hash_map<std::string, std::string>& get_time_zone_names() {
  static const auto names = [] {
    absl::flat_hash_map<std::string, std::string> result = {{"utc", "UTC"}};
    const std::filesystem::path directory = "/usr/share/zoneinfo";
    std::error_code error;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(directory, error)) {
      const std::string name = entry.path().lexically_relative(directory);
      if (absl::ascii_isupper(name[0]) && entry.is_regular_file(error)) {
        result[convert_to_ascii_lowercase(name)] = name;
      }
    }
    return result;
  }();
  return names;
}

// Parses an optional name and hours[:minutes[:seconds]] west of UTC. Returns seconds east.
std::optional<int> parse_posix_offset(std::string_view input) {
  if (consume_character(input, '<')) {
    consume_while(input, [](char character) { return character != '>'; });
    if (!consume_character(input, '>')) return std::nullopt;
  } else {
    consume_letters(input);
  }
  const int sign = consume_sign(input) ? 1 : -1;
  int64_t offset = 0;
  for (const int unit : {3600, 60, 1}) {
    const std::optional<int64_t> number = parse_digits(consume_digits(input));
    if (!number || *number > 59) return std::nullopt;
    offset += *number * unit;
    if (input.empty() && offset <= kMaxOffsetSeconds) return sign * static_cast<int>(offset);
    if (std::string_view rest = input; consume_letters(rest).size() >= 3) {
      throw SqlError(SqlState::kFeatureNotSupported,
                     "a POSIX time zone with daylight saving time is not supported");
    }
    if (!consume_character(input, ':')) break;
  }
  return std::nullopt;
}

// Parses a number of hours, or INTERVAL '...'. Returns seconds east.
std::optional<double> parse_setting_offset(std::string_view text) {
  constexpr std::string_view kPrefix = "interval '";
  if (equals_ignoring_case(text.substr(0, kPrefix.size()), kPrefix) && text.ends_with('\'')) {
    text.remove_prefix(kPrefix.size());
    const Interval interval = parse_interval_text(text.substr(0, text.size() - 1));
    if (interval.months != 0 || interval.days != 0) return std::nullopt;
    return static_cast<double>(interval.microseconds) / 1e6;
  }
  consume_character(text, '+');
  double hours = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), hours);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  return hours * 3600;
}

TimeZoneSetting make_offset_setting(int offset) {
  const int magnitude = std::abs(offset);
  std::string text = fmt::format("{:02}", magnitude / 3600);
  if (magnitude % 3600 != 0) text += fmt::format(":{:02}", magnitude / 60 % 60);
  if (magnitude % 60 != 0) text += fmt::format(":{:02}", magnitude % 60);
  return {absl::FixedTimeZone(offset),
          offset < 0 ? fmt::format("<-{0}>+{0}", text) : fmt::format("<+{0}>-{0}", text)};
}

}  // namespace

void load_time_zone_names() { get_time_zone_names(); }

std::optional<TimeZoneSetting> find_time_zone(std::string_view text) {
  const auto& names = get_time_zone_names();
  if (const auto entry = names.find(convert_to_ascii_lowercase(text)); entry != names.end()) {
    absl::TimeZone time_zone;
    if (absl::LoadTimeZone(entry->second, &time_zone)) return {{time_zone, entry->second}};
  }
  if (const std::optional<int> offset = parse_posix_offset(text)) {
    const std::string name = absl::AsciiStrToUpper({text.data(), text.size()});
    const std::string abbreviation = name.starts_with('<')
                                         ? name.substr(1, name.find('>') - 1)
                                         : name.substr(0, consume_letters(text).size());
    return {{absl::FixedTimeZone(*offset), name, abbreviation}};
  }
  return std::nullopt;
}

TimeZoneSetting parse_time_zone_setting(std::string_view text) {
  if (const std::optional<double> offset = parse_setting_offset(text)) {
    if (std::abs(*offset) <= kMaxOffsetSeconds) {
      return make_offset_setting(static_cast<int>(*offset));
    }
  } else if (std::optional<TimeZoneSetting> setting = find_time_zone(text)) {
    return std::move(*setting);
  }
  throw SqlError(SqlState::kInvalidParameterValue,
                 "invalid value for parameter \"TimeZone\": \"{}\"", text);
}

absl::TimeZone load_time_zone(std::string_view name) {
  absl::TimeZone time_zone;
  if (name.empty() || absl::LoadTimeZone({name.data(), name.size()}, &time_zone)) return time_zone;
  throw SqlError(SqlState::kInvalidParameterValue, "time zone \"{}\" not recognized", name);
}

std::optional<int> find_time_zone_abbreviation(std::string_view abbreviation) {
  for (const auto& [name, minutes] : kAbbreviations) {
    if (name == abbreviation) return minutes * 60;
  }
  if (std::ranges::count(kVariableAbbreviations, abbreviation) > 0) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   R"(time zone abbreviation "{}" is not supported)", abbreviation)
        .with_hint("Use a name such as Europe/Moscow, or an offset.");
  }
  return std::nullopt;
}

}  // namespace tessera
