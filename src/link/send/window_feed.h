// Sends the sealed spans of the window (docs/internals/link.md). It does no I/O.
//
// A new span has its first flight, plain. From then on it is part of every mix, and any mix helps
// any outage. But mixes give nothing until nearly all have come, so a sweep also sends the window
// layer by layer, which lets the office store most of a long outage while the rest is still
// crossing. Young shards ride on its old layers, so that it helps a short outage too.
#pragma once

#include "link/plan/credit.h"
#include "link/plan/shares.h"
#include "link/send/slicer.h"
#include "link/send/sweep.h"

namespace weir {

class WindowFeed {
 public:
  // Part of the sender's note. Any values are safe to go on from.
  struct Cursor {
    Position flown;             // the spans up to here have had their first flight
    uint64_t flying_bytes = 0;  // that have left of the next one
    uint32_t stream = 0;        // zero before the first span
    Position after;             // the span that follows this position
    uint64_t offset = 0;        // begins here in the stream
    uint64_t layer_bytes = 0;
    uint64_t swept = 0;        // the offset of the sweep's next old byte
    uint64_t mixed_bytes = 0;  // a running total, which gives the next column
    // The offsets of the next spans to list: among all, and among the youngest.
    uint64_t listed = 0;
    uint64_t listed_young = 0;
    uint64_t run_bytes = 0;  // that the sweep sends in order
    // Its other parts. The old one is owed what these are not.
    Sweep::Place youngest;
    Sweep::Place young;
  };
  // How much sending there has been since a log time.
  using Age = std::function<Duration(Duration)>;

  // See Sweep for `head_start`.
  WindowFeed(const Plan& plan, const Cursor& cursor, double head_start = 0);

  // Takes the sealed spans of the window, oldest first. One that the store has repaired, or that
  // could not be read a while ago, is verified afresh.
  void take(const std::vector<SpanPtr>& window, Duration now);
  // Forgets the spans up to `position`, even in mid-flight. Call it after each `take`.
  void expire(Position position);
  // A backlog carries the spans up to `position`.
  void count_as_flown(Position position);

  SealedDemand demand(Duration now, const Age& age) const;
  // Of the spans that an outage of this length would have taken.
  uint64_t bytes_within(Duration outage, const Age& age) const;
  // Call it before `earn`, and again as the demand changes.
  void set_pace(const SealedPace& pace, const Age& age);
  void earn(Duration elapsed) { credit_.earn(pace_.bytes_per_s, elapsed, plan_.arrears_max()); }
  // How far it is behind its pace, in seconds; not positive if it may not send.
  double owed_s() const { return credit_.bytes() / pace_.bytes_per_s; }

  // Each is empty if there is nothing to send, which forfeits what is owed. While mixes cannot be
  // made quickly enough, the sweep has their share.
  std::optional<SliceOrder> next(bool may_mix);
  std::optional<SliceOrder> next_of_first_flight() { return pay_for(fly()); }

  // Without the turn. Empty until it has swept anything.
  std::optional<SweepPhase> phase() const;
  // As in Sweep.
  void keep_clear_of(std::span<const SweepPhase::Parts> others) {
    mix_due_ += sweep_.keep_clear_of(others);
  }

  uint32_t shard_bytes() const { return first_column_.width; }
  const Cursor& cursor() const { return cursor_; }

 private:
  std::optional<Stream::Spans> continued(const std::vector<SpanPtr>& window, bool retries) const;
  Stream::Spans::const_iterator first_unflown() const;
  ByteRange flown_extent() const;
  std::optional<SliceOrder> pay_for(std::optional<SliceOrder> order);
  std::optional<SliceOrder> fly();
  std::optional<SliceOrder> repeat(bool may_mix);
  SliceOrder sweep(ByteRange bytes, double mix_share);
  SliceOrder with_riders(SliceOrder plain);
  SliceOrder mix(ByteRange bytes);

  const Plan& plan_;
  Cursor cursor_;
  std::shared_ptr<const Stream> stream_ = std::make_shared<Stream>();
  StreamColumn first_column_;
  std::shared_ptr<MixStock> stock_;
  uint64_t stocked_columns_ = 0;
  uint64_t readable_from_ = 0;  // the end of the newest span that could not be read
  Duration retried_at_{};

  SealedPace pace_;
  uint64_t sweep_from_ = 0;
  Sweep sweep_;
  Credit credit_;
  // In bytes, what each is behind its share.
  double flight_due_ = 0;
  double mix_due_ = 0;

  double listing_due_ = 0;  // spans
  uint64_t listings_ = 0;
};

}  // namespace weir
