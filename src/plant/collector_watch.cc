#include "plant/collector_watch.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include "base/printable.h"
#include "base/tagged.h"

namespace weir {
namespace {

constexpr std::string_view kKeyPrefix = "weir_collector,collector=";
// Six of a collector's reports.
constexpr Duration kSilentAfter = 1min;
// Nobody may be at the plant to say that a collector has been taken away.
constexpr Duration kForgottenAfter = 7 * 24h;
constexpr size_t kCollectorsMax = 256;
constexpr size_t kGaugesMax = 65'536;
constexpr size_t kNameBytesMax = 200;
constexpr SeriesId kSearchedAtOnce = 50'000;
constexpr size_t kNamedMax = 4;

std::string list_of(const std::vector<std::string>& names) {
  const size_t named = std::min(names.size(), kNamedMax);
  const std::string text = fmt::format("{}", fmt::join(std::span(names).first(named), ", "));
  return named == names.size() ? text : fmt::format("{} and {} more", text, names.size() - named);
}

}  // namespace

void CollectorWatch::find_gauges() {
  const Catalog& catalog = replica_.store().catalog();
  const SeriesId end = std::min<uint64_t>(catalog.size(), uint64_t{searched_} + kSearchedAtOnce);
  for (; searched_ < end; ++searched_) {
    const SeriesView name = catalog.name(searched_);
    if (!name.key.starts_with(kKeyPrefix) || name.key.size() > kNameBytesMax ||
        gauges_.size() >= kGaugesMax) {
      continue;
    }
    const std::pair<std::string, std::string> tags = absl::StrSplit(
        std::string(name.key.substr(kKeyPrefix.size())), absl::MaxSplits(",device=", 1));
    if (name.field != (tags.second.empty() ? "dropped" : "up")) continue;
    gauges_[searched_] = {std::string(printable(tags.first)), std::string(printable(tags.second))};
    is_gauge_.resize(searched_ + 1);
    is_gauge_[searched_] = true;
  }
}

void CollectorWatch::note_tick(const ClosedTick& tick) {
  if (!watching_since_) return;
  find_gauges();
  const Rows& rows = tick.rows;
  for (size_t row = 0; row < rows.size() && !gauges_.empty(); ++row) {
    const SeriesId series = rows.series[row];
    if (series >= is_gauge_.size() || !is_gauge_[series]) continue;
    Gauge& gauge = gauges_.at(series);
    // A spool's backlog comes after its live lines. But a clock may also have been set back.
    if (rows.time_ns[row] < gauge.time_ns && is_fresh(gauge)) continue;
    gauge.time_ns = rows.time_ns[row];
    gauge.value = rows.bits[row];
    gauge.heard_at = runtime_.now();
  }
}

bool CollectorWatch::is_fresh(const Gauge& gauge) const {
  return gauge.heard_at && runtime_.now() - *gauge.heard_at < kSilentAfter / 2;
}

void CollectorWatch::hear(const std::string& value) {
  expected_ = tagged::decode<Expected>(value).value_or(Expected{});
}

CollectorWatch::Expected CollectorWatch::expected_now() const {
  const Duration now = runtime_.now();
  std::set<std::string> heard;
  for (const auto& [series, gauge] : gauges_) {
    if (gauge.heard_at && now - *gauge.heard_at < kSilentAfter) heard.insert(gauge.collector);
  }
  const Duration log_time = replica_.log().log_time();
  Expected expected;
  for (auto [name, silent_from] : expected_) {
    if (!silent_from && now - *watching_since_ >= kSilentAfter) silent_from = log_time;
    if (!silent_from || log_time - *silent_from < kForgottenAfter) expected[name] = silent_from;
  }
  for (const std::string& name : heard) {
    if (expected.contains(name) || expected.size() < kCollectorsMax) expected[name].reset();
  }
  return expected;
}

void CollectorWatch::tick() {
  if (replica_.log().role() != LogRole::leader) return watching_since_.reset();
  find_gauges();
  if (!watching_since_ || searched_ + kSearchedAtOnce < replica_.store().catalog().size()) {
    watching_since_ = runtime_.now();
  }
  const Expected expected = expected_now();
  if (expected == expected_ || std::exchange(is_noting_, true)) return;
  replica_.submit(encode_entry(Note{kCollectorsRegister, tagged::encode(expected)}),
                  [this](const Status&) { is_noting_ = false; });
}

std::vector<Alarm> CollectorWatch::alarms() const {
  std::vector<std::string> silent;
  std::vector<std::string> lost;
  std::vector<std::string> dropping;
  if (!watching_since_) return {};
  for (const auto& [name, silent_from] : expected_) {
    if (silent_from) silent.push_back(name);
  }
  for (const auto& [series, gauge] : gauges_) {
    if (!is_fresh(gauge)) continue;
    if (gauge.device.empty() && gauge.value != 0) dropping.push_back(gauge.collector);
    if (!gauge.device.empty() && gauge.value == 0) {
      lost.push_back(fmt::format("{} at {}", gauge.device, gauge.collector));
    }
  }
  std::vector<Alarm> alarms;
  if (!silent.empty()) {
    alarms.push_back({"collector_silent", fmt::format("no word from {}", list_of(silent)),
                      "Check that the collector runs and reaches the plant."});
  }
  if (!lost.empty()) {
    alarms.push_back({"device_lost", fmt::format("no data from {}", list_of(lost)),
                      "Check the device and its line. The collector's status has the cause."});
  }
  if (!dropping.empty()) {
    alarms.push_back({"collector_dropped", fmt::format("data was dropped by {}", list_of(dropping)),
                      "The collector's status says what. A restart of it ends the alarm."});
  }
  return alarms;
}

}  // namespace weir
