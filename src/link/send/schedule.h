// Decides what a leading sender sends, and at which rates. It does no I/O: it reads the store's
// list of spans, and answers with orders for shards.
#pragma once

#include "link/send/cursors.h"
#include "link/send/live_feed.h"
#include "link/send/pass.h"

namespace weir {

class Schedule {
 public:
  // Goes on from an earlier sender's `cursors`. See Sweep for `head_start`.
  Schedule(const Store& store, const Plan& plan, Cursors cursors, Duration log_time,
           double head_start);

  // Queues the spans that the store has gained. Call it before they can be sealed away.
  void take_new_spans();
  // Once a tick. `flowing` is whether the outbox takes files, and `capacity` how many bytes a
  // second it has lately been able to.
  void advance(Duration log_time, bool flowing, double capacity_bytes_per_s);
  // Once a file is loaded: gives the repeats their share of the next one. Files leave every
  // `interval`. If the repeats are short of capacity, they take up an `allowance` that is above it.
  void earn_next_file(Duration since_last, Duration interval, double allowance_bytes_per_s);

  // The live packets of the next file.
  std::vector<ShardOrder> fill_live(FileRoom& room, LinkCredit& link) {
    return live_.fill(room, link);
  }
  // The sealed packets that are due, up to about `bytes_max`.
  std::vector<SliceOrder> order_sealed(uint64_t bytes_max, bool may_mix);

  // Empty while the repeats stand still.
  std::optional<SweepPhase> phase() const;
  // Keeps the sweep apart from those of the other diodes that go at its own pace.
  void keep_clear_of(std::span<const SweepPhase> others);

  // `refused` if too many wait already.
  Status resend(Range range);
  // As in EncoreFeed.
  void add_encores(Range range, double bytes_per_s) { encores_.add(range, bytes_per_s); }
  // A resend has passed over this span. It is sent once it may be readable again.
  void note_unread(const SpanPtr& span);
  bool is_resending() const { return !resends_.empty(); }
  double live_bytes_per_s() const { return live_bytes_per_s_; }

  // Whether a backlog or a resend is leaving, behind which the office shows no live span anyway.
  bool office_waits() const { return backlog_ || is_resending(); }
  uint64_t unsent_bytes() const;
  // How many times longer than the budget a catch-up would take, at the rate that packets leave.
  double stretch() const;
  // See Shares::can_heal.
  bool can_heal() const { return shares_.can_heal; }
  // Whether the capacity leaves no room for even one echo of each live span.
  bool lacks_echoes() const { return shares_.echo < live_bytes_per_s_ && !office_waits(); }
  // Where the tail begins, if it is being sent.
  std::optional<Position> tail_after() const {
    return shares_.tail > 0 ? std::optional(tail_.cursor().after) : std::nullopt;
  }
  const std::vector<CatchUpStep>& steps() const { return steps_; }
  Cursors cursors() const;

 private:
  // How the spans that are written during a backlog leave.
  enum class NewSpans : uint8_t {
    live_and_sealed,
    sealed,  // at the backlog's end
    live,
  };

  struct Unread {
    SpanPtr span;  // as it failed; null while it is being tried again
    Duration since{};
    Duration retry_at{};
  };

  void replan(double capacity_bytes_per_s);
  void follow_hiccup(double fill);
  double repeatable(double capacity_bytes_per_s) const {
    return plan_.repeatable(capacity_bytes_per_s, live_bytes_per_s_);
  }
  bool is_short() const;
  void begin_backlog(Range range);
  void choose_backlog_way(const SealedDemand& sealed, double capacity_bytes_per_s);
  void retry_unread();
  double tend_resends();
  bool is_on_first_pass() const;
  Position sent() const;
  WindowFeed::Age age() const;
  void move_window();
  Duration measured_turn(Duration elapsed);
  void follow_turn(Duration elapsed);
  std::optional<SliceOrder> next_sealed(bool may_mix);

  const Store& store_;
  const Plan& plan_;
  LiveFeed live_;
  WindowFeed window_;
  TailFeed tail_;
  EncoreFeed encores_;
  std::optional<Pass> backlog_;
  NewSpans new_spans_ = NewSpans::live_and_sealed;
  std::optional<Pass> resend_;  // the first of `resends_`
  std::vector<Range> resends_;
  std::map<Range, Unread> unread_;
  bool is_paused_ = false;       // as the window's clock was in the last tick
  bool resend_starves_ = false;  // it, or its limit, leaves the repeats too little room
  Position taken_;               // all up to here has been sent or queued
  Position counted_;             // in `new_live_bytes_`
  Position window_after_;
  Position core_after_;
  Position sealed_;  // as of the last tick
  SendingClock clock_;
  Duration now_;
  Duration replanned_at_;
  uint64_t new_live_bytes_ = 0;  // since the last plan
  Duration unearned_{};          // time that has passed, and that no file has had the repeats of
  double live_bytes_per_s_;
  double hiccup_bytes_ = 0;    // the mean of late
  double hiccup_surplus_ = 0;  // over its share, in bytes a second
  Shares shares_;
  double capacity_bytes_per_s_ = 1;  // that the shares are of
  // Fading sums of the window's packets: those that its pace asked for, and those that it sent.
  double packets_due_ = 0;
  double packets_sent_ = 0;
  Duration kept_turn_;
  Duration slowest_turn_;  // which the window is sized for
  Duration extension_;     // see Plan::extension_max
  std::vector<CatchUpStep> steps_;
};

}  // namespace weir
