#include "query/billing/meter_conflicts.h"

#include <map>

#include "base/wall.h"
#include "query/scan/sibling_fields.h"
#include "store/lineage/conflicts.h"

namespace weir {
namespace {

// Conflicts that are this close are kept as one stretch, which bounds their number.
constexpr int64_t kApartNs = Duration(1min).count();

// Widens each stretch up to the series' samples on either side.
Status widen(const MeterScan& scan, SeriesId sibling, std::vector<ConflictTimes::Stretch>& all) {
  for (auto& [from_ns, to_ns] : all) {
    const Selection own{{sibling}, from_ns, to_ns};
    WEIR_ASSIGN(const Neighbours beside, neighbours_of(scan.snapshot, own, INT64_MAX, scan.out));
    if (beside.before.size() > 0) from_ns = beside.before.time_ns[0] + 1;
    to_ns = beside.after.size() > 0 ? beside.after.time_ns[0] - 1 : INT64_MAX;
  }
  return ok();
}

}  // namespace

Result<MeterConflicts> read_conflicts(const MeterScan& scan, const std::vector<SeriesId>& meters) {
  MeterConflicts conflicts;
  if (scan.snapshot.has_plant_ids()) return conflicts;
  std::map<SeriesId, std::vector<SeriesId>> meters_of;
  for (const SeriesId meter : meters) {
    meters_of[meter].push_back(meter);
    std::vector<std::string_view> fields{scan.metering.serial_field};
    const auto quality =
        scan.metering.quality
            ? scan.metering.quality
            : scan.sensors.find(scan.snapshot.source(), scan.snapshot.catalog().name(meter))
                  .quality;
    if (quality) {
      fields.push_back(quality->field);
    } else {
      fields.insert(fields.end(), kQualityFields.begin(), kQualityFields.end());
    }
    for (const std::string_view field : fields) {
      if (const auto id = sibling_of(scan.snapshot, meter, field)) meters_of[*id].push_back(meter);
    }
  }
  Selection all;
  std::ranges::copy(meters_of | std::views::keys, std::back_inserter(all.series));
  std::map<SeriesId, std::vector<ConflictTimes::Stretch>> by_series;
  const auto note = [&](const Conflict& conflict) {
    std::vector<ConflictTimes::Stretch>& stretches = by_series[conflict.series];
    if (stretches.empty() || add_saturating(stretches.back().second, kApartNs) < conflict.time_ns) {
      stretches.emplace_back(conflict.time_ns, conflict.time_ns);
    }
    stretches.back().second = conflict.time_ns;
    return ok();
  };
  WEIR_TRY(for_each_conflict(scan.snapshot, all, [&] { return scan.out.pulse(); }, note));
  for (const auto& [series, stretches] : by_series) {
    for (const SeriesId meter : meters_of[series]) {
      std::vector<ConflictTimes::Stretch> reach = stretches;
      if (meter != series) WEIR_TRY(widen(scan, series, reach));
      conflicts[meter].add(reach);
    }
  }
  return conflicts;
}

}  // namespace weir
