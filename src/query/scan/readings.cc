#include "query/scan/readings.h"

#include "query/billing/fillers.h"
#include "query/scan/sibling_fields.h"

namespace weir {
namespace {

// Of one series' samples, which must come in order of time.
class Judge {
 public:
  Judge(const DeclaredQualities& qualities, SeriesId series, std::vector<double> fillers)
      : quality_(qualities.of(series)),
        lost_marks_(qualities.lost_marks_of(series)),
        fillers_(std::move(fillers)) {}

  // Empty if it counts.
  std::string_view fault_of(const Rows& rows, size_t row) {
    const int64_t time_ns = rows.time_ns[row];
    if (lost_marks_ && lost_marks_->cover(time_ns)) return "unknown_quality";
    if (quality_ && quality_->state_at(time_ns) != kGoodQuality) return "quality";
    return is_filler(fillers_, rows.type[row], rows.bits[row]) ? "filler" : "";
  }

 private:
  std::optional<SiblingCursor> quality_;
  std::optional<LostMarks> lost_marks_;
  std::vector<double> fillers_;
};

// One series at a time, so that only its own changes of quality are in memory.
Status scan_one(const Snapshot& snapshot, const Selection& one, const ReadingScan& kind,
                const SensorCatalog& sensors, PageBuilder& out) {
  const SeriesId series = one.series.front();
  DeclaredQualities qualities(/*heeds_marks=*/true);
  WEIR_TRY(qualities.read(snapshot, one, {}, kind.quality, sensors, out));
  Judge judge(qualities, series,
              sensors.find(snapshot.source(), snapshot.catalog().name(series)).fillers);
  const auto samples = snapshot.scan(one);
  for (Rows rows;;) {
    WEIR_ASSIGN(const bool more, samples->next(rows));
    WEIR_TRY(out.pulse());
    if (!more) return ok();
    for (size_t row = 0; row < rows.size(); ++row) {
      const std::string_view fault = judge.fault_of(rows, row);
      WEIR_TRY(out.begin_row(series, rows.time_ns[row]));
      fault.empty() ? out.end_row({out.value(rows, row), Cell{}})
                    : out.end_row({Cell{}, out.text(fault)});
    }
  }
}

}  // namespace

Status scan(const Snapshot& snapshot, const Selection& selection, const ReadingScan& kind,
            const SensorCatalog& sensors, PageBuilder& out) {
  for (const SeriesId series : selection.series) {
    WEIR_TRY(
        scan_one(snapshot, {{series}, selection.from_ns, selection.to_ns}, kind, sensors, out));
  }
  return ok();
}

}  // namespace weir
