#include "query/scan/expired_samples.h"

#include "query/sensors/joined_rows.h"

namespace weir {

Result<std::optional<int64_t>> samples_expired_until_ns(const Snapshot& snapshot, SeriesId series,
                                                        Needed needed, int64_t named_since_ns) {
  const JoinedRows* joined = JoinedRows::of(snapshot);
  if (joined != nullptr) return joined->expired_until_ns(series, needed, named_since_ns);
  return expired_until_ns(snapshot, series, needed);
}

Status send_expiry(const Snapshot& snapshot, const Selection& selection, Needed needed,
                   PageSink& sink) {
  PageBuilder out(sink);
  for (const SeriesId series : selection.series) {
    const std::optional<int64_t> until_ns = expired_until_ns(snapshot, series, needed);
    if (until_ns) WEIR_TRY(out.add_row(series, *until_ns, {Cell::of(*until_ns)}));
  }
  return out.flush();
}

}  // namespace weir
