#include "query/scan/expired_samples.h"

#include "base/wall.h"
#include "query/sensors/joined_rows.h"

namespace weir {
namespace {

// A live row is stamped a little before it is written, and so seems back-filled just before it
// expires.
constexpr Duration kEdgeOfRetention = 1min;

// Gives the times of one series, in order.
class Times {
 public:
  Times(const Snapshot& snapshot, const Selection& one, PageBuilder& out)
      : scan_(snapshot.scan(one)), out_(out) {}

  // INT64_MAX at the end, which is no sample's time.
  Result<int64_t> next() {
    while (row_ == rows_.size()) {
      row_ = 0;
      WEIR_TRY(out_.pulse());
      WEIR_ASSIGN(const bool more, scan_->next(rows_));
      if (!more) return INT64_MAX;
    }
    return rows_.time_ns[row_++];
  }

 private:
  std::unique_ptr<Scan> scan_;
  PageBuilder& out_;
  Rows rows_;
  size_t row_ = 0;
};

}  // namespace

Result<std::optional<int64_t>> samples_expired_until_ns(const Snapshot& snapshot, SeriesId series,
                                                        Needed needed, int64_t named_since_ns) {
  const JoinedRows* joined = JoinedRows::of(snapshot);
  if (joined != nullptr) return joined->expired_until_ns(series, needed, named_since_ns);
  return expired_until_ns(snapshot, series, needed);
}

Result<std::optional<int64_t>> last_unmarked_ns(const Snapshot& snapshot, const Selection& samples,
                                                SeriesId mark, int64_t expired_ns,
                                                PageBuilder& out) {
  std::optional<int64_t> last_ns;
  WEIR_ASSIGN(const Rows in_force, snapshot.newest({.series = {mark}, .to_ns = samples.from_ns}));
  if (in_force.size() > 0 && in_force.time_ns[0] > expired_ns) return last_ns;
  Times own(snapshot, samples, out);
  Times marks(snapshot, {{mark}, samples.from_ns, samples.to_ns}, out);
  for (int64_t mark_ns = INT64_MIN;;) {
    WEIR_ASSIGN(const int64_t time_ns, own.next());
    if (time_ns == INT64_MAX) return last_ns;
    while (mark_ns < time_ns && mark_ns <= expired_ns) {
      WEIR_ASSIGN(mark_ns, marks.next());
    }
    if (mark_ns > expired_ns && mark_ns <= time_ns) return last_ns;
    if (mark_ns != time_ns) last_ns = time_ns;
  }
}

Result<std::optional<TimeBounds>> samples_in_doubt(const Snapshot& snapshot, Selection samples,
                                                   SeriesId mark, int64_t first_mark_ns,
                                                   PageBuilder& out) {
  WEIR_ASSIGN(const std::optional<int64_t> expired_ns,
              samples_expired_until_ns(snapshot, mark, Needed::row, INT64_MIN));
  if (first_mark_ns > expired_ns || first_mark_ns > samples.to_ns) return std::nullopt;
  samples.from_ns = std::max(samples.from_ns, first_mark_ns);
  WEIR_ASSIGN(const auto last_ns, last_unmarked_ns(snapshot, samples, mark, *expired_ns, out));
  if (!last_ns) return std::nullopt;
  const int64_t edge_ns = add_saturating(*expired_ns, -kEdgeOfRetention.count());
  WEIR_ASSIGN(const auto early_ns, last_unmarked_ns(snapshot, samples, mark, edge_ns, out));
  if (!early_ns) return TimeBounds{edge_ns + 1, *last_ns};
  const SeriesView name = snapshot.catalog().name(mark);
  return refused(
      "a row of '{} {}' was written late and later ones may have expired, so it cannot tell "
      "whether the samples up to {} were good. Leave that time out, write the quality with each "
      "sample, or ask a site that keeps it longer",
      name.key, name.field, format_wall(*last_ns));
}

Result<bool> has_all_marks(const Snapshot& snapshot, const Selection& one, SeriesId mark,
                           int64_t first_mark_ns, PageBuilder& out) {
  WEIR_ASSIGN(const std::optional<int64_t> expired_ns,
              samples_expired_until_ns(snapshot, mark, Needed::row, INT64_MIN));
  if (first_mark_ns > expired_ns) return true;
  WEIR_ASSIGN(const Rows in_force, snapshot.newest({.series = {mark}, .to_ns = one.from_ns}));
  WEIR_TRY(out.pulse());
  return in_force.size() > 0 &&
         (in_force.time_ns[0] > expired_ns || in_force.time_ns[0] == one.to_ns);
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
