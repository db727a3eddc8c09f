#include "common/metrics.h"

#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include <atomic>

namespace tessera {
namespace {

prometheus::Registry& get_registry() {
  // Threads can still update metrics while the process exits.
  static auto* const kRegistry = new prometheus::Registry;
  return *kRegistry;
}

template <typename Builder>
auto& get_family(Builder builder, const std::string& name, const std::string& help) {
  return builder.Name("tessera_" + name).Help(help).Register(get_registry());
}

}  // namespace

prometheus::Counter& get_counter(const std::string& name, const std::string& help,
                                 const prometheus::Labels& labels) {
  return get_family(prometheus::BuildCounter(), name, help).Add(labels);
}

prometheus::Gauge& get_gauge(const std::string& name, const std::string& help,
                             const prometheus::Labels& labels) {
  return get_family(prometheus::BuildGauge(), name, help).Add(labels);
}

prometheus::Histogram& get_duration_histogram(const std::string& name, const std::string& help) {
  static std::atomic<int> thread_count = 0;
  thread_local const int kThreadIndex = thread_count++;
  const prometheus::Histogram::BucketBoundaries boundaries = {
      0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.3, 1, 3, 10};
  return get_family(prometheus::BuildHistogram(), name, help)
      .Add({{"thread", std::to_string(kThreadIndex)}}, boundaries);
}

std::string format_metrics() {
  return prometheus::TextSerializer().Serialize(get_registry().Collect());
}

}  // namespace tessera
