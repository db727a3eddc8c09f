#include "common/logging.h"

#include <absl/cleanup/cleanup.h>
#include <absl/time/time.h>
#include <spdlog/spdlog.h>

#include <memory>
#include <nlohmann/json.hpp>
#include <span>

#include "common/stderr_sink.h"

namespace tessera {
namespace {

// spdlog has no structured arguments. It formats a record on the thread that logs it.
thread_local std::span<const LogField> current_fields;

class JsonFormatter final : public spdlog::formatter {
 public:
  void format(const spdlog::details::log_msg& record, spdlog::memory_buf_t& output) override {
    using Json = nlohmann::ordered_json;
    const auto to_string = [](spdlog::string_view_t text) {
      return std::string(text.data(), text.size());
    };
    Json object = {{"time", absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromChrono(record.time),
                                             absl::UTCTimeZone())},
                   {"level", to_string(spdlog::level::to_string_view(record.level))},
                   {"node", to_string(record.logger_name)},
                   {"message", to_string(record.payload)}};
    for (const LogField& field : current_fields) {
      std::visit([&](auto value) { object[std::string(field.name)] = value; }, field.value);
    }
    // Escaping all but ASCII also covers the Unicode line separators and terminal controls.
    output.append(object.dump(-1, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace));
    output.push_back('\n');
  }

  [[nodiscard]] std::unique_ptr<formatter> clone() const override {
    return std::make_unique<JsonFormatter>();
  }
};

}  // namespace

void configure_logging(const std::string& node_name, spdlog::level::level_enum level) {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(node_name, create_stderr_sink()));
  spdlog::set_formatter(std::make_unique<JsonFormatter>());
  spdlog::set_level(level);
}

void log_record(spdlog::level::level_enum level, std::string_view message,
                std::initializer_list<LogField> fields) {
  current_fields = fields;
  const absl::Cleanup clear_fields = [] { current_fields = {}; };
  spdlog::log(level, "{}", message);
}

}  // namespace tessera
