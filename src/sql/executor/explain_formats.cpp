// The text and JSON forms of a PlanDescription.

#include <nlohmann/json.hpp>

#include "sql/executor/explain.h"
#include "sql/executor/plan_statistics.h"

namespace tessera {
namespace {

using Json = nlohmann::ordered_json;

constexpr double kMaxJsonRowCount = 1e18;

double convert_to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

std::string format_statistics(const NodeStatistics& statistics, const ExplainOptions& options) {
  if (statistics.run_count == 0) return " (never executed)";
  std::string text = " (actual";
  if (options.shows_timing)
    text += fmt::format(" time={:.3f}", convert_to_milliseconds(statistics.duration));
  text += fmt::format(" rows={} loops={}", statistics.row_count, statistics.run_count);
  if (statistics.request_count > 0) {
    text += fmt::format(" requests={} shards={}", statistics.request_count, statistics.shard_count);
  }
  return text + ")";
}

// `prefix` precedes the node's title, and as many spaces precede its other lines.
void append_lines(const NodeDescription& node, const std::string& prefix,
                  const ExplainOptions& options, std::vector<std::string>& lines) {
  lines.push_back(prefix + node.title);
  if (const auto estimate = options.estimates.find(node.plan_node);
      estimate != options.estimates.end())
    lines.back() += fmt::format(" (estimated rows={:.0f})", estimate->second);
  if (node.statistics != nullptr) lines.back() += format_statistics(*node.statistics, options);
  const std::string indentation(prefix.size(), ' ');
  for (const auto& [name, value] : node.properties)
    lines.push_back(fmt::format("{}  {}: {}", indentation, name, value));
  for (const NodeDescription& input : node.inputs)
    append_lines(input, indentation + "  ->  ", options, lines);
}

// As in PostgreSQL, the actual figures are means over the loops.
void add_statistics(const NodeStatistics& statistics, const ExplainOptions& options, Json& json) {
  const auto run_count = static_cast<double>(std::max<uint64_t>(statistics.run_count, 1));
  if (options.shows_timing)
    json["Actual Total Time"] = convert_to_milliseconds(statistics.duration) / run_count;
  json["Actual Rows"] = std::llround(static_cast<double>(statistics.row_count) / run_count);
  json["Actual Loops"] = statistics.run_count;
  if (statistics.request_count == 0) return;
  json["Requests"] = statistics.request_count;
  json["Shards"] = statistics.shard_count;
}

Json convert_to_json(const NodeDescription& node, const ExplainOptions& options) {
  Json json = {{"Node Type", node.title}};
  if (const auto estimate = options.estimates.find(node.plan_node);
      estimate != options.estimates.end())
    json["Plan Rows"] = std::llround(std::min(estimate->second, kMaxJsonRowCount));
  if (node.statistics != nullptr) add_statistics(*node.statistics, options, json);
  for (const auto& [name, value] : node.properties) json[name] = value;
  for (const NodeDescription& input : node.inputs)
    json["Plans"].push_back(convert_to_json(input, options));
  return json;
}

}  // namespace

std::vector<std::string> explain_plan(const StatementPlan& plan, uint32_t shard_count,
                                      const ExplainOptions& options) {
  const PlanDescription description = describe_plan(plan, shard_count, options.statistics);
  std::vector<std::string> lines;
  append_lines(description.root, "", options, lines);
  for (const auto& [name, root] : description.subplans) {
    lines.push_back(name);
    append_lines(root, "  ->  ", options, lines);
  }
  for (const std::string& statement : options.suggested_indexes)
    lines.push_back("Suggested Index: " + statement);
  if (options.execution_time) {
    lines.push_back(
        fmt::format("Execution Time: {:.3f} ms", convert_to_milliseconds(*options.execution_time)));
  }
  return lines;
}

std::string explain_plan_as_json(const StatementPlan& plan, uint32_t shard_count,
                                 const ExplainOptions& options) {
  const PlanDescription description = describe_plan(plan, shard_count, options.statistics);
  Json result = {{"Plan", convert_to_json(description.root, options)}};
  for (const auto& [name, root] : description.subplans) {
    Json subplan = convert_to_json(root, options);
    subplan["Subplan Name"] = name;
    result["Plan"]["Plans"].push_back(std::move(subplan));
  }
  if (!options.suggested_indexes.empty()) result["Suggested Indexes"] = options.suggested_indexes;
  if (options.execution_time)
    result["Execution Time"] = convert_to_milliseconds(*options.execution_time);
  return Json::array({result}).dump(2, ' ', false, Json::error_handler_t::replace);
}

}  // namespace tessera
