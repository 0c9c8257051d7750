#include "query/sensors/amendment_scan.h"

namespace weir {

Status scan(const Snapshot& snapshot, const Selection& selection, const AmendmentScan&,
            const SensorCatalog& sensors, PageBuilder& out) {
  for (const SeriesId series : selection.series) {
    for (const Amendment& one :
         sensors.amendments_of(snapshot.source(), snapshot.catalog().name(series))) {
      const auto& withdrawn = one.withdrawn;
      WEIR_TRY(out.begin_row(series, one.from_ns));
      out.end_row({one.is_reading() ? Cell{one.type, one.bits} : Cell{},
                   Cell::when(!one.is_reading(), one.to_ns + 1), Cell::of(one.number),
                   out.text(name_of(one.kind)), out.text(one.recorded.actor),
                   out.text(one.recorded.reason), Cell::of(one.recorded.wall_ns),
                   withdrawn ? out.text(withdrawn->actor) : Cell{},
                   withdrawn ? out.text(withdrawn->reason) : Cell{},
                   withdrawn ? Cell::of(withdrawn->wall_ns) : Cell{}});
    }
  }
  return ok();
}

}  // namespace weir
