#include "base/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <algorithm>

namespace weir {
namespace {

prometheus::ClientMetric& add(std::vector<prometheus::MetricFamily>& families,
                              prometheus::MetricType type, const std::string& name,
                              const std::string& help, const Metrics::Labels& labels) {
  auto family = std::ranges::find(families, name, &prometheus::MetricFamily::name);
  if (family == families.end()) family = families.insert(family, {name, help, type, {}});
  prometheus::ClientMetric& metric = family->metric.emplace_back();
  for (const auto& [label, value] : labels) metric.label.push_back({label, value});
  return metric;
}

}  // namespace

Metrics::Metrics() = default;
Metrics::~Metrics() = default;

void Metrics::counter(const std::string& name, const std::string& help, double value,
                      const Labels& labels) {
  add(families_, prometheus::MetricType::Counter, name, help, labels).counter.value = value;
}

void Metrics::gauge(const std::string& name, const std::string& help, double value,
                    const Labels& labels) {
  add(families_, prometheus::MetricType::Gauge, name, help, labels).gauge.value = value;
}

std::string Metrics::prometheus_text() const {
  return prometheus::TextSerializer().Serialize(families_);
}

}  // namespace weir
