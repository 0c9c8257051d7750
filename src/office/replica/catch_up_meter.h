// Estimates how long a replica's catch-up will still take (journal/time-left.md).
//
// It is the latest of three times. The gateway needs the bytes that it still lacks, at the rate at
// which useful packets have outrun new data. All must pass from there to the replica. And a plant
// up to release 0.3 needs one pass of the smallest carousel that holds the whole gap, and says how
// long that is.
#pragma once

#include <deque>

#include "office/cluster/report.h"

namespace weir::office {

class CatchUpMeter {
 public:
  // What a span costs on the link, with its parity and labels.
  static constexpr double kCodedShare = 1.15;

  struct Reading {
    Duration now{};
    Duration missing{};                     // plant time in gaps
    std::optional<uint64_t> missing_bytes;  // these three are as in gateway::Progress
    uint64_t taken_bytes = 0;
    uint64_t waiting_bytes = 0;
    uint64_t installed_bytes = 0;  // running total of what the replica has stored
    bool copies_later = false;     // it is the third copy, and waits for its peers
    // By the window code: each packet helps, but those that wait unsolved give their spans last.
    bool is_mixed = false;
    uint64_t unfinished_bytes = 0;  // as in gateway::Progress
    // The share done that its peers report, if this replica has only just started.
    double inherited_progress = 0;
  };

  // Several times a second, from when files arrive again until no gap is left.
  void observe(const Reading& reading);
  // `pass` is how long the link needs from the first reading, if the plant says so.
  CatchUp estimate(std::optional<Duration> pass) const;
  // The same, but with a time left only where that can be relied on: the link sets it, and the end
  // that it names has stood still of late. Its progress never falls. Call it after each reading.
  CatchUp forecast(std::optional<Duration> pass, bool is_foreseeable = true);

 private:
  struct Entry : Reading {
    Duration busy_for{};   // in all, while spans were waiting at the gateway
    uint64_t emptied = 0;  // how often it has stored spans and left none waiting

    uint64_t needed_bytes() const { return taken_bytes + missing_bytes.value_or(0); }
    uint64_t all_bytes() const {
      return installed_bytes + waiting_bytes + unfinished_bytes + missing_bytes.value_or(0);
    }
  };

  Duration elapsed() const { return entries_.back().now - first_.now; }
  CatchUp reliable(std::optional<Duration> pass, bool is_foreseeable);
  double share_done() const;
  bool is_installing() const;
  bool is_learning() const;
  bool lacks_a_pace(std::optional<Duration> pass) const;
  const Entry& half_way() const;
  std::optional<Duration> link_time_left(std::optional<Duration> pass) const;
  void note_new_spans(const Entry& last);
  double taken_bytes_per_s() const;
  double gained_bytes_per_s() const;
  std::optional<Duration> work_left() const;
  std::optional<Duration> solving_left() const;
  std::optional<double> seconds_per_byte() const;
  double new_bytes_per_s() const;
  std::optional<Duration> delivery_left() const;
  std::optional<Duration> extrapolated() const;

  Entry first_;
  Entry least_needed_;  // since which only new spans have added to what the link must bring
  Entry crossed_;       // since which only new spans have added to what must be delivered
  uint64_t new_span_bytes_ = 0;  // the most that they have added at once
  std::deque<Entry> entries_;    // of the last two minutes
  Duration missing_max_{};
  double progress_max_ = 0;
  double inherited_progress_ = 0;
  std::deque<std::pair<Duration, Duration>> ends_;  // when each was forecast, and for when
  Duration lacked_at_{};                            // when it last lacked a shard
  Duration solving_at_{};                           // when the solver last had any work
  Duration idle_at_{};                              // when no span was last waiting
  Duration gained_at_{};                            // when less was last missing
};

}  // namespace weir::office
