#include "node/alarm_watch.h"

#include <algorithm>
#include <boost/json.hpp>
#include <utility>

#include "base/log.h"

namespace weir {
namespace {

constexpr size_t kUnpostedMax = 1000;
constexpr Duration kRetryPause = 5s;

// The file is a JSON list of these: subject, code, message and action.
using Row = std::tuple<std::string, std::string, std::string, std::string>;

}  // namespace

boost::json::object alarm_json(const Alarm& alarm) {
  return {{"code", alarm.code}, {"message", alarm.message}, {"action", alarm.action}};
}

boost::json::array alarms_json(const std::vector<Alarm>& alarms) {
  boost::json::array list;
  for (const Alarm& alarm : alarms) list.push_back(alarm_json(alarm));
  return list;
}

AlarmWatch::AlarmWatch(Runtime& runtime, FileSystem& fs, std::string path, std::string node,
                       Webhook webhook)
    : runtime_(runtime),
      fs_(fs),
      path_(std::move(path)),
      node_(std::move(node)),
      webhook_(std::move(webhook)) {
  if (webhook_) load();
  runtime_.after(1s, [this] {
    for (auto& [key, open] : open_) open.held_until = runtime_.now() + kShowsWithin;
    poll();
  });
}

void AlarmWatch::add(std::function<Alarms()> current, Sight sees) {
  sources_.push_back(std::move(current));
  if (sees) sights_.push_back(std::move(sees));
}

// A file that is lost or damaged costs only the notices of those alarms' ends.
void AlarmWatch::load() {
  boost::system::error_code error;
  const auto rows = boost::json::try_value_to<std::vector<Row>>(
      boost::json::parse(read_file(fs_, path_).value_or(""), error));
  if (!rows) return;
  for (const auto& [subject, code, message, action] : *rows) {
    told_[{subject, code}] = open_[{subject, code}].alarm = {code, message, action};
  }
}

// On a lane of its own, since a disk that hangs must not hold up its own alarm.
void AlarmWatch::save() {
  if (is_saved_ || saving_) return;
  std::vector<Row> rows;
  rows.reserve(told_.size());
  for (const auto& [key, alarm] : told_) {
    rows.emplace_back(key.first, key.second, alarm.message, alarm.action);
  }
  is_saved_ = saving_ = true;
  runtime_.offload(
      "alarms",
      [this, text = boost::json::serialize(boost::json::value_from(rows))] {
        return publish_file(fs_, path_, text);
      },
      [this](const Status& saved) {
        saving_ = false;
        is_saved_ &= saved.ok();
        if (!posting_) post_next();
      });
}

void AlarmWatch::collect(Metrics& metrics) const {
  for (const auto& [key, alarm] : firing_) {
    metrics.gauge("weir_alarm", "1 for each alarm that is firing.", 1,
                  {{"subject", key.first}, {"code", key.second}});
  }
  metrics.counter("weir_webhook_failures_total", "Notices that the webhook did not take.",
                  static_cast<double>(failed_posts_));
}

// A notice waits for the file, or a restart could lose its end. But it waits only for the next
// poll.
void AlarmWatch::poll() {
  if (!posting_) post_next();
  std::map<Key, Alarm> current;
  for (const auto& source : sources_) {
    for (const auto& [subject, alarm] : source()) current[{subject, alarm.code}] = alarm;
  }
  for (auto entry = open_.begin(); entry != open_.end();) {
    auto& [key, open] = *entry;
    const auto is_seen_by = [&](const Sight& sees) {
      return sees(entry->first.first, entry->second.alarm);
    };
    if (!current.contains(key) && !std::ranges::all_of(sights_, is_seen_by))
      open.held_until = runtime_.now() + kShowsWithin;
    const bool has_ended = !current.contains(key) && runtime_.now() >= open.held_until;
    if (has_ended) announce(key, open.alarm, false);
    entry = has_ended ? open_.erase(entry) : std::next(entry);
  }
  for (const auto& [key, alarm] : current) {
    if (!std::exchange(open_[key], {alarm, true}).is_announced) announce(key, alarm, true);
  }
  firing_ = std::move(current);
  save();
  if (!saving_ && !posting_) post_next();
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
  unposted_.push_back({key, firing, boost::json::serialize(notice)});
  if (firing) {
    told_[key] = alarm;
    is_saved_ = false;
  }
}

void AlarmWatch::post_next() {
  posting_ = !unposted_.empty();
  if (!posting_) return;
  const Notice notice = std::move(unposted_.front());
  unposted_.pop_front();
  runtime_.offload(
      "webhook", [this, notice] { return webhook_(notice.json); },
      [this, notice](const Status& posted) {
        if (posted.ok()) {
          if (!notice.firing && !open_.contains(notice.key)) {
            told_.erase(notice.key);
            is_saved_ = false;
          }
          return post_next();
        }
        ++failed_posts_;
        if (unposted_.size() < kUnpostedMax) unposted_.push_front(notice);
        runtime_.after(kRetryPause, [this] { post_next(); });
      });
}

}  // namespace weir
