#include "query/scan/expired_samples.h"

#include "query/sensors/joined_rows.h"
#include "store/read/expired_series.h"

namespace weir {

Result<std::optional<int64_t>> samples_expired_until_ns(const Snapshot& snapshot, SeriesId series,
                                                        int64_t named_since_ns) {
  const JoinedRows* joined = JoinedRows::of(snapshot);
  if (joined != nullptr) return joined->expired_until_ns(series, named_since_ns);
  return expired_until_ns(snapshot, series);
}

Status send_expiry(const Snapshot& snapshot, const Selection& selection, PageSink& sink) {
  PageBuilder out(sink);
  for (const SeriesId series : selection.series) {
    const std::optional<int64_t> until_ns = expired_until_ns(snapshot, series);
    if (until_ns) WEIR_TRY(out.add_row(series, *until_ns, {Cell::of(*until_ns)}));
  }
  return out.flush();
}

}  // namespace weir
