#include "query/scan/expired_samples.h"

#include "query/sensors/joined_rows.h"

namespace weir {
namespace {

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

// Tells of each sample whether its mark may have expired, until no later one's can have.
Status visit_samples(const Snapshot& snapshot, const Selection& samples, SeriesId mark,
                     int64_t expired_ns, PageBuilder& out,
                     absl::FunctionRef<void(int64_t time_ns, bool is_unmarked)> visit) {
  WEIR_ASSIGN(const Rows in_force, snapshot.newest({.series = {mark}, .to_ns = samples.from_ns}));
  if (in_force.size() > 0 && in_force.time_ns[0] > expired_ns) return ok();
  Times own(snapshot, samples, out);
  Times marks(snapshot, {{mark}, samples.from_ns, samples.to_ns}, out);
  for (int64_t mark_ns = INT64_MIN;;) {
    WEIR_ASSIGN(const int64_t time_ns, own.next());
    if (time_ns == INT64_MAX) return ok();
    while (mark_ns < time_ns && mark_ns <= expired_ns) {
      WEIR_ASSIGN(mark_ns, marks.next());
    }
    if (mark_ns > expired_ns && mark_ns <= time_ns) return ok();
    visit(time_ns, mark_ns != time_ns);
  }
}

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
  const auto note = [&](int64_t time_ns, bool is_unmarked) {
    if (is_unmarked) last_ns = time_ns;
  };
  WEIR_TRY(visit_samples(snapshot, samples, mark, expired_ns, out, note));
  return last_ns;
}

Result<std::vector<TimeBounds>> samples_in_doubt(const Snapshot& snapshot, Selection samples,
                                                 SeriesId mark, int64_t first_mark_ns,
                                                 PageBuilder& out) {
  std::vector<TimeBounds> stretches;
  WEIR_ASSIGN(const std::optional<int64_t> expired_ns,
              samples_expired_until_ns(snapshot, mark, Needed::row, INT64_MIN));
  if (first_mark_ns > expired_ns || first_mark_ns > samples.to_ns) return stretches;
  samples.from_ns = std::max(samples.from_ns, first_mark_ns);
  bool goes_on = false;
  const auto note = [&](int64_t time_ns, bool is_unmarked) {
    if (is_unmarked && !goes_on) stretches.push_back({time_ns, time_ns});
    if (is_unmarked) stretches.back().to_ns = time_ns;
    goes_on = is_unmarked;
  };
  WEIR_TRY(visit_samples(snapshot, samples, mark, *expired_ns, out, note));
  return stretches;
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
