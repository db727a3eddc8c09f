#include "cli/config_file.h"

#include <absl/strings/str_replace.h>
#include <fmt/core.h>
#include <toml++/toml.h>

#include <stdexcept>

namespace tessera {
namespace {

std::string format_scalar(const toml::node& node) {
  if (const auto* text = node.as_string()) return text->get();
  if (const auto* integer = node.as_integer()) return std::to_string(integer->get());
  if (const auto* flag = node.as_boolean()) return flag->get() ? "true" : "false";
  throw std::runtime_error(
      "expected a string, an integer or an array of strings, or true or false");
}

void apply_value(CLI::App& command, std::string_view key, const toml::node& value) {
  const std::string flag = "--" + absl::StrReplaceAll(std::string(key), {{"_", "-"}});
  CLI::Option* option = command.get_option_no_throw(flag);
  if (option == nullptr || !option->get_configurable()) {
    throw std::runtime_error(
        fmt::format("unknown key; `tessera {} --help` lists the settings", command.get_name()));
  }
  if (option->count() > 0) return;
  if (const toml::array* elements = value.as_array()) {
    if (elements->empty()) throw std::runtime_error("expected at least one value");
    for (const toml::node& element : *elements) option->add_result(format_scalar(element));
  } else {
    option->add_result(format_scalar(value));
  }
  option->run_callback();
}

}  // namespace

void apply_config_file(CLI::App& command, const std::string& path) {
  toml::table table;
  try {
    table = toml::parse_file(path);
  } catch (const toml::parse_error& error) {
    throw std::runtime_error(
        fmt::format("{}:{}: {}", path, error.source().begin.line, error.description()));
  }
  for (const auto& [key, value] : table) {
    try {
      apply_value(command, key.str(), value);
    } catch (const std::runtime_error& error) {
      throw std::runtime_error(fmt::format("{}:{}: key \"{}\": {}", path, key.source().begin.line,
                                           key.str(), error.what()));
    }
  }
}

}  // namespace tessera
