#pragma once

#include <map>
#include <string>
#include <vector>

namespace prometheus {
struct MetricFamily;
}

namespace weir {

// One scrape. The logic keeps plain counters, and copies them in here when asked.
class Metrics {
 public:
  using Labels = std::map<std::string, std::string>;

  Metrics();
  ~Metrics();

  // `name` starts with "weir_"; a counter's ends in "_total".
  void counter(const std::string& name, const std::string& help, double value,
               const Labels& labels = {});
  void gauge(const std::string& name, const std::string& help, double value,
             const Labels& labels = {});

  std::string prometheus_text() const;

 private:
  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace weir
