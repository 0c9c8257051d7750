#pragma once

#include <boost/json/array.hpp>
#include <deque>
#include <functional>
#include <map>

#include "base/alarm.h"
#include "base/file_system.h"
#include "base/metrics.h"
#include "base/runtime.h"

namespace weir {

// As GET /status lists them.
boost::json::object alarm_json(const Alarm& alarm);
boost::json::array alarms_json(const std::vector<Alarm>& alarms);

// Notices alarms coming and going, logs them, and tells a webhook. Lives on the loop.
//
// An alarm has ended only if this node would have seen it go on. So one that fired before a
// restart, or whose subject is out of sight, stays open until the node has watched for a while.
class AlarmWatch {
 public:
  // Each alarm with its subject.
  using Alarms = std::vector<std::pair<std::string, Alarm>>;
  // Posts one JSON notice. Runs on a lane.
  using Webhook = std::function<Status(const std::string& notice)>;

  // Whether this node now hears enough of a subject to know of that alarm.
  using Sight = std::function<bool(const std::string& subject, const Alarm& alarm)>;

  // Time for an alarm to show again on a node that has just started, or got its subject back.
  static constexpr Duration kShowsWithin = 30s;

  // `webhook` may be empty. With one, the file `path` keeps the alarms that it knows as firing.
  AlarmWatch(Runtime& runtime, FileSystem& fs, std::string path, std::string node, Webhook webhook);

  void add(std::function<Alarms()> current, Sight sees = {});
  void collect(Metrics& metrics) const;

 private:
  using Key = std::pair<std::string, std::string>;  // subject, code

  struct Open {
    Alarm alarm;
    bool is_announced = false;  // since this process began
    Duration held_until{};
  };
  struct Notice {
    Key key;
    bool firing = false;
    std::string json;
  };

  void load();
  void save();
  void poll();
  void announce(const Key& key, const Alarm& alarm, bool firing);
  void post_next();

  Runtime& runtime_;
  FileSystem& fs_;
  std::string path_;
  std::string node_;
  Webhook webhook_;
  std::vector<std::function<Alarms()>> sources_;
  std::vector<Sight> sights_;
  std::map<Key, Alarm> firing_;
  std::map<Key, Open> open_;   // whose end is yet to be announced
  std::map<Key, Alarm> told_;  // that the webhook may know as firing
  bool is_saved_ = true;
  bool saving_ = false;
  std::deque<Notice> unposted_;
  bool posting_ = false;
  uint64_t failed_posts_ = 0;
};

}  // namespace weir
