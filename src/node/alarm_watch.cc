#include "node/alarm_watch.h"

#include <boost/json/serialize.hpp>

#include "base/log.h"

namespace weir {
namespace {

constexpr size_t kUnpostedMax = 1000;
constexpr Duration kRetryPause = 5s;

}  // namespace

boost::json::object alarm_json(const Alarm& alarm) {
  return {{"code", alarm.code}, {"message", alarm.message}, {"action", alarm.action}};
}

boost::json::array alarms_json(const std::vector<Alarm>& alarms) {
  boost::json::array list;
  for (const Alarm& alarm : alarms) list.push_back(alarm_json(alarm));
  return list;
}

AlarmWatch::AlarmWatch(Runtime& runtime, std::string node, Webhook webhook)
    : runtime_(runtime), node_(std::move(node)), webhook_(std::move(webhook)) {
  runtime_.after(1s, [this] { poll(); });
}

void AlarmWatch::add(std::function<Alarms()> current) { sources_.push_back(std::move(current)); }

void AlarmWatch::collect(Metrics& metrics) const {
  for (const auto& [key, alarm] : firing_) {
    metrics.gauge("weir_alarm", "1 for each alarm that is firing.", 1,
                  {{"subject", key.first}, {"code", key.second}});
  }
  metrics.counter("weir_webhook_failures_total", "Notices that the webhook did not take.",
                  static_cast<double>(failed_posts_));
}

void AlarmWatch::poll() {
  std::map<Key, Alarm> current;
  for (const auto& source : sources_) {
    for (const auto& [subject, alarm] : source()) current[{subject, alarm.code}] = alarm;
  }
  for (const auto& [key, alarm] : firing_) {
    if (!current.contains(key)) announce(key, alarm, false);
  }
  for (const auto& [key, alarm] : current) {
    if (!firing_.contains(key)) announce(key, alarm, true);
  }
  firing_ = std::move(current);
  runtime_.after(1s, [this] { poll(); });
}

void AlarmWatch::announce(const Key& key, const Alarm& alarm, bool firing) {
  const std::string& subject = key.first.empty() ? node_ : key.first;
  const std::string text = firing ? fmt::format("alarm {} on {}: {}. {}", alarm.code, subject,
                                                alarm.message, alarm.action)
                                  : fmt::format("alarm {} on {} has ended", alarm.code, subject);
  log::write(firing ? log::Level::error : log::Level::info, text);
  if (!webhook_) return;
  if (unposted_.size() == kUnpostedMax) unposted_.pop_front();
  boost::json::object notice = alarm_json(alarm);
  notice.insert({{"state", firing ? "firing" : "resolved"},
                 {"time", format_wall(runtime_.wall_ns())},
                 {"node", node_},
                 {"subject", subject},
                 {"text", text}});
  unposted_.push_back(boost::json::serialize(notice));
  if (!posting_) post_next();
}

void AlarmWatch::post_next() {
  posting_ = !unposted_.empty();
  if (!posting_) return;
  const std::string notice = std::move(unposted_.front());
  unposted_.pop_front();
  runtime_.offload(
      "webhook", [this, notice] { return webhook_(notice); },
      [this, notice](const Status& posted) {
        if (posted.ok()) return post_next();
        ++failed_posts_;
        if (unposted_.size() < kUnpostedMax) unposted_.push_front(notice);
        runtime_.after(kRetryPause, [this] { post_next(); });
      });
}

}  // namespace weir
