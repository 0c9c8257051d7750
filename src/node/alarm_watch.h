#pragma once

#include <boost/json/array.hpp>
#include <deque>
#include <functional>
#include <map>

#include "base/alarm.h"
#include "base/metrics.h"
#include "base/runtime.h"

namespace weir {

// As GET /status lists them.
boost::json::object alarm_json(const Alarm& alarm);
boost::json::array alarms_json(const std::vector<Alarm>& alarms);

// Notices alarms coming and going, logs them, and tells a webhook. Lives on the loop.
class AlarmWatch {
 public:
  // Each alarm with its subject.
  using Alarms = std::vector<std::pair<std::string, Alarm>>;
  // Posts one JSON notice. Runs on a lane.
  using Webhook = std::function<Status(const std::string& notice)>;

  // `webhook` may be empty.
  AlarmWatch(Runtime& runtime, std::string node, Webhook webhook);

  void add(std::function<Alarms()> current);
  void collect(Metrics& metrics) const;

 private:
  using Key = std::pair<std::string, std::string>;  // subject, code

  void poll();
  void announce(const Key& key, const Alarm& alarm, bool firing);
  void post_next();

  Runtime& runtime_;
  std::string node_;
  Webhook webhook_;
  std::vector<std::function<Alarms()>> sources_;
  std::map<Key, Alarm> firing_;
  std::deque<std::string> unposted_;
  bool posting_ = false;
  uint64_t failed_posts_ = 0;
};

}  // namespace weir
