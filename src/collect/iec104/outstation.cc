#include "collect/iec104/outstation.h"

#include <absl/strings/numbers.h>

#include <algorithm>

namespace weir::iec104 {
namespace {

// More than the window of any usual device, which is 12 frames by default.
constexpr size_t kRememberedUnits = 256;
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

int64_t Outstation::event_time(Tracked& tracked, const TimeTag& tag, int64_t now_ns) const {
  const int64_t tag_ns =
      time_of(tag, clock_.zone, clock_.sets_summer_bit ? std::nullopt : std::optional(now_ns));
  std::vector<int64_t>& times_ns = tracked.event_times_ns;
  const auto same = std::ranges::find_if(
      times_ns, [&](int64_t time_ns) { return time_ns - time_ns % kMillisecondNs == tag_ns; });
  if (same != times_ns.end()) return ++*same;
  if (times_ns.size() == kRememberedTimes) times_ns.erase(times_ns.begin());
  return times_ns.emplace_back(tag_ns);
}

DataUnit Outstation::write(const std::string& bytes, int64_t now_ns, std::string& lines,
                           Losses& losses) {
  DataUnit unit = read_unit(bytes);
  losses.add(Loss::unread_objects, unit.unread_objects);
  if (!unit.objects.empty() && std::ranges::all_of(unit.objects, [](const Object& object) {
        return object.tag.has_value();
      })) {
    if (const auto repeated = may_be_repeated_.find(bytes); repeated != may_be_repeated_.end()) {
      may_be_repeated_.erase(repeated);
      saved_.push_back(bytes);
      return unit;
    }
    may_be_repeated_.clear();  // since repeats come first
    unsettled_.push_back(bytes);
  }
  for (const Object& object : unit.objects) {
    Tracked* tracked = find(unit.station, object.address);
    if (tracked == nullptr) {
      losses.add(Loss::unread_objects);
      continue;
    }
    const int64_t time_ns =
        object.tag ? event_time(*tracked, *object.tag, now_ns) : tracked->point.stamp(now_ns);
    if (object.tag) unsettled_times_.emplace_back(tracked, time_ns);
    tracked->point.write(object.value, object.quality, time_ns, lines,
                         object.has_useless_tag ? ",time_quality=\"invalid\"" : "");
  }
  return unit;
}

void Outstation::settle(bool are_saved) {
  if (are_saved) std::ranges::move(unsettled_, std::back_inserter(saved_));
  unsettled_.clear();
  // Events that come again must get the same times.
  for (; !are_saved && !unsettled_times_.empty(); unsettled_times_.pop_back()) {
    const auto [tracked, time_ns] = unsettled_times_.back();
    if (time_ns % kMillisecondNs == 0) std::erase(tracked->event_times_ns, time_ns);
    std::ranges::replace(tracked->event_times_ns, time_ns, time_ns - 1);
  }
  unsettled_times_.clear();
  while (saved_.size() > kRememberedUnits) saved_.pop_front();
}

void Outstation::end_values(int64_t now_ns, std::string& lines) {
  for (auto& [id, tracked] : points_) tracked.point.end(now_ns, lines);
  for (std::string& unit : std::exchange(saved_, {})) may_be_repeated_.insert(std::move(unit));
}

}  // namespace weir::iec104
