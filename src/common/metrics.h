#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/labels.h>

#include <string>

// The metrics of this process. They are served without a login, so no name or label can contain
// user data. The getters are thread-safe, register a metric on first use, prefix `name` with
// "tessera_", and take a lock: hot paths keep the result, which is valid until the process exits.
namespace tessera {

prometheus::Counter& get_counter(const std::string& name, const std::string& help,
                                 const prometheus::Labels& labels = {});
prometheus::Gauge& get_gauge(const std::string& name, const std::string& help,
                             const prometheus::Labels& labels = {});
// Returns the calling thread's own series, so that threads do not contend. Values are in seconds.
prometheus::Histogram& get_duration_histogram(const std::string& name, const std::string& help);

// Returns all metrics in Prometheus's text format.
std::string format_metrics();

}  // namespace tessera
