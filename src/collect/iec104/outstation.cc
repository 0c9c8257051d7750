#include "collect/iec104/outstation.h"

#include <absl/strings/numbers.h>

#include <algorithm>

namespace weir::iec104 {
namespace {

// More than the window of any usual device, which by default is 12 frames of up to 22 events.
constexpr size_t kRememberedEvents = 4096;
constexpr size_t kRememberedTimes = 8;
constexpr int64_t kMillisecondNs = 1'000'000;

}  // namespace

Status Outstation::add_point(const PointRow& row) {
  const size_t slash = row.address.find('/');
  uint32_t station = station_;
  uint32_t address = 0;
  if ((slash != std::string::npos && !absl::SimpleAtoi(row.address.substr(0, slash), &station)) ||
      !absl::SimpleAtoi(row.address.substr(slash + 1), &address) || station >= UINT16_MAX ||
      address > kObjectAddressMax) {
    return invalid(
        "address: '{:.60}' is not that of an object, such as 4001, or 2/4001 in station 2",
        row.address);
  }
  if (!row.kind.empty() && row.kind != "state" && row.kind != "measurement" &&
      row.kind != "counter") {
    return invalid("kind: '{:.60}' is not state, measurement or counter", row.kind);
  }
  if (row.every || !row.order.empty()) return invalid("every and order are only for Modbus");
  const auto [first, is_new] =
      points_.try_emplace(id_of(station, address), Tracked{row.point, row.line});
  if (!is_new) return invalid("line {} has the same device and address", first->second.line);
  stations_.insert(station);
  has_counters_ |= row.kind == "counter";
  return ok();
}

// The device forgets what it has sent, so a point that the list lacks is kept under its address.
Outstation::Tracked* Outstation::find(uint16_t station, uint32_t address) {
  const uint64_t id = id_of(station, address);
  if (const auto found = points_.find(id); found != points_.end()) return &found->second;
  if (unlisted_ == kUnlistedMax) return nullptr;
  ++unlisted_;
  const std::string tags = fmt::format("address={},station={}", address, station);
  return &points_.try_emplace(id, Tracked{PointWriter(*point_key("unlisted", device_, tags))})
              .first->second;
}

int64_t Outstation::event_time(Tracked& tracked, int64_t tag_ns) {
  std::vector<int64_t>& times_ns = tracked.event_times_ns;
  const auto same = std::ranges::find_if(
      times_ns, [&](int64_t time_ns) { return time_ns - time_ns % kMillisecondNs == tag_ns; });
  if (same != times_ns.end()) return ++*same;
  if (times_ns.size() == kRememberedTimes) times_ns.erase(times_ns.begin());
  return times_ns.emplace_back(tag_ns);
}

// None for an event that was saved on the connection before.
std::optional<int64_t> Outstation::time_for(Tracked& tracked, const Object& object, bool is_event,
                                            int64_t now_ns) {
  // A present value may have the tag of its last change, which lies before any loss of connection.
  if (!object.tag || (!is_event && !object.is_counter)) {
    return tracked.point.stamp(now_ns);
  }
  const int64_t tag_ns = time_of(*object.tag, clock_.zone,
                                 clock_.sets_summer_bit ? std::nullopt : std::optional(now_ns));
  if (object.is_counter) return tag_ns;  // of its freezing, however often it is read
  const Event event{&tracked, tag_ns, object.value, object.quality};
  if (const auto repeated = std::ranges::find(may_be_repeated_, event);
      repeated != may_be_repeated_.end()) {
    saved_.push_back(event);
    may_be_repeated_.erase(may_be_repeated_.begin(), repeated + 1);
    return std::nullopt;
  }
  may_be_repeated_.clear();  // since repeats come first
  return unsettled_.emplace_back(event, event_time(tracked, tag_ns)).second;
}

DataUnit Outstation::write(std::string_view bytes, int64_t now_ns, std::string& lines,
                           Losses& losses) {
  DataUnit unit = read_unit(bytes);
  losses.add(Loss::unread_objects, unit.unread_objects);
  for (const Object& object : unit.objects) {
    Tracked* tracked = find(unit.station, object.address);
    if (tracked == nullptr) {
      losses.add(Loss::unread_objects);
    } else if (const auto time_ns = time_for(*tracked, object, unit.has_events, now_ns)) {
      tracked->point.write(object.value, object.quality, *time_ns, lines,
                           object.has_useless_tag ? ",time_quality=\"invalid\"" : "");
    }
  }
  return unit;
}

void Outstation::settle(bool are_saved) {
  // Events that come again must get the same times.
  for (; !are_saved && !unsettled_.empty(); unsettled_.pop_back()) {
    const auto& [event, time_ns] = unsettled_.back();
    if (time_ns == event.tag_ns) std::erase(event.of->event_times_ns, time_ns);
    std::ranges::replace(event.of->event_times_ns, time_ns, time_ns - 1);
  }
  for (const auto& [event, time_ns] : unsettled_) saved_.push_back(event);
  unsettled_.clear();
  while (saved_.size() > kRememberedEvents) saved_.pop_front();
}

void Outstation::end_values(int64_t now_ns, std::string& lines) {
  for (auto& [id, tracked] : points_) tracked.point.end(now_ns, lines);
  // A connection may end before the device has repeated all.
  saved_.insert(saved_.end(), may_be_repeated_.begin(), may_be_repeated_.end());
  may_be_repeated_ = std::exchange(saved_, {});
}

}  // namespace weir::iec104
