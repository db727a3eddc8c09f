#pragma once

#include <spdlog/common.h>

#include <cstdint>
#include <initializer_list>
#include <string>
#include <string_view>
#include <variant>

namespace tessera {

struct LogField {
  std::string_view name;
  std::variant<std::string_view, int64_t, double> value;
};

// Makes spdlog write each record to stderr as one line: a JSON object with the members "time",
// "level", "node" and "message".
void configure_logging(const std::string& node_name, spdlog::level::level_enum level);

// Logs a record that has `fields` as further members. Users' text belongs in a field.
void log_record(spdlog::level::level_enum level, std::string_view message,
                std::initializer_list<LogField> fields);

}  // namespace tessera
