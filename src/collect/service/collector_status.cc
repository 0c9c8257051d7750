#include "collect/service/collector_status.h"

#include <boost/json.hpp>

#include "base/metrics.h"
#include "span/series_key.h"

namespace weir {

void CollectorStatus::note_sending(const Status& outcome) {
  const std::scoped_lock lock(mutex_);
  sending_ = outcome;
}

boost::json::value CollectorStatus::json() const {
  boost::json::array alarms;
  const auto raise = [&](const char* code, const Status& cause) {
    if (!cause.ok()) alarms.push_back({{"code", code}, {"message", message_of(cause)}});
  };
  boost::json::array devices;
  for (const auto& device : options_.devices) {
    const Device::State state = device->state();
    devices.push_back({{"name", device->name()}, {"receiving", state.is_receiving}});
    raise("device_lost", at(device->name(), state.problem));
  }
  raise("spool_refuses", spool_.problem());
  if (losses_.total() > 0) raise("collector_dropped", no_space("{}", losses_.text()));
  const std::scoped_lock lock(mutex_);
  raise("plant_refuses", sending_);
  return {{"role", "collector"},
          {"name", options_.name},
          {"waiting_bytes", spool_.waiting_bytes()},
          {"devices", std::move(devices)},
          {"alarms", std::move(alarms)}};
}

std::string CollectorStatus::metrics() const {
  Metrics all;
  all.gauge("weir_collect_waiting_bytes", "Text of the lines that the plant has yet to take.",
            static_cast<double>(spool_.waiting_bytes()));
  all.gauge("weir_collect_spool_max_bytes", "The most that may wait.",
            static_cast<double>(spool_.bytes_max()));
  all.counter("weir_collect_dropped_total", "Frames, lines and bytes that will not be saved.",
              static_cast<double>(losses_.total()));
  for (const auto& device : options_.devices) {
    all.gauge("weir_collect_device_up", "Whether data comes from the device.",
              device->state().is_receiving ? 1 : 0, {{"device", device->name()}});
  }
  return all.prometheus_text();
}

std::string CollectorStatus::lines(int64_t now_ns) const {
  std::string key = "weir_collector,collector=";
  append_escaped_name(key, options_.name);
  std::string text = fmt::format("{} waiting_bytes={}i,dropped={}i {}\n", key,
                                 spool_.waiting_bytes(), losses_.total(), now_ns);
  for (const auto& device : options_.devices) {
    append_escaped_name((text += key) += ",device=", device->name());
    text += fmt::format(" up={} {}\n", device->state().is_receiving, now_ns);
  }
  return text;
}

}  // namespace weir
