// Makes each series' track, from raw rows and from the summaries of smaller rollups alike.
#pragma once

#include "store/read/series_fold.h"
#include "store/rollup/climb.h"
#include "store/rollup/polling_period.h"
#include "store/rollup/track.h"

namespace weir::storage {

class Summarizer final : public SeriesFold {
 public:
  // Gets the track of each series that has rows, and whether any of it comes from kept rollups.
  using Sink = std::function<Status(SeriesId, Track, bool has_kept)>;

  // If the rows `are_going`, even a slow series keeps its summaries.
  Summarizer(Sink sink, bool are_going) : sink_(std::move(sink)), are_going_(are_going) {}

  void begin(SeriesId series) override;
  Status add(const Rows& rows, size_t row, size_t end) override;
  Status end() override;

  bool can_take(const Summary& /*summary*/, bool is_in_rhythm) const override {
    return is_in_rhythm;
  }
  Status take(const Summary& summary) override;
  bool follows_rhythm() const override { return true; }
  void resume(std::span<const int64_t> last_times_ns) override;
  void meet_kept_rollups() override { has_kept_ = true; }
  Status lack(const Summary& hole) override;

 private:
  int64_t hold_ns() const { return taken_hold_ns_ ? *taken_hold_ns_ : period_.hold_ns(); }
  size_t extend(const Rows& rows, size_t row, size_t end);
  void reach(const Summary& next);
  void open_run(const Summary& first);
  void step_to(const Summary& next);
  void go_through(const Summary& next);
  void close();
  void join_grain();
  void add_hole(const Summary& next);

  Sink sink_;
  const bool are_going_;
  SeriesId series_ = 0;
  bool has_kept_ = false;
  size_t singles_left_ = 0;  // until the polling period is known
  Track track_;
  uint64_t samples_ = 0;
  PollingPeriod period_;
  std::optional<int64_t> taken_hold_ns_;  // after a summary, until `resume`
  std::optional<Summary> open_;           // the last run or hole, which may go on
  Totals totals_;                         // of that run
  Climber climber_;
  // The runs of the last quarter hour, if no hole has come since.
  size_t grain_runs_ = 0;
  uint64_t samples_before_grain_ = 0;
};

}  // namespace weir::storage
