// One blind outage of one chain, with the real planner and overlay but only the names of shards.
// A run takes a tenth of a second, so many phases can be tried. Live spans count only as load on
// the link, and the office takes no time.
#pragma once

#include <random>

#include "link/format/cut_span.h"
#include "link/plan/forecast.h"
#include "link/send/overlay.h"
#include "link/test_solver.h"

namespace weir::test_link {

// Times count from the end of the outage.
struct Outage {
  Duration length{};
  Budget budget;
  double loss = budget.loss;
  double bytes_per_s = 150'000 * 2.35;
  Duration history = 2 * budget.outage;
  // Of the usual size, for the span that is sealed at a time.
  std::function<double(Duration)> traffic = [](Duration) { return 1; };
  // Whether the link is down again at a time.
  std::function<bool(Duration)> down = [](Duration) { return false; };
  Duration failover_every = Duration::max();
  // If set, hears each packet that arrives.
  std::function<void(Duration, const PacketLabel&)> listener;
};

struct Healing {
  std::optional<Duration> catch_up;  // empty if the chain halted
  Duration promised{};               // by the sender's steps, as the outage ended
  Duration expected{};               // by its passes
  bool is_foreseen = false;
  Range gap;  // the spans end at positions 1, 2, 3 and so on
  double link_share = 0;
  double terms_per_packet = 0;
  double unsolved_bytes_max = 0;
};

class OutageRun {
 public:
  OutageRun(const Outage& outage, uint64_t seed) : outage_(outage), random_(seed) {}

  Healing heal() {
    const Forecast usual = forecast(plan_, {outage_.bytes_per_s, 1});
    const Duration start = -from_seconds(to_seconds(usual.shares.turn) * (0.25 + unit()));
    shares_ = usual.shares;
    next_seal_ = -outage_.history - from_seconds(to_seconds(seal_interval_) * unit());
    led_since_ = now_ = start;
    seal();
    overlay_->count_as_flown(Position{spans_.size()});
    for (uint64_t tick = 0; now_ < Duration{} || !current(); now_ += plan_.tick, ++tick) {
      if (now_ >= Duration{} && halted()) return healing_;
      if (seal() || tick % kFilesPerPlan == 0) replan();
      if (now_ - led_since_ > outage_.failover_every) fail_over();
      send_file();
    }
    healing_.catch_up = now_;
    healing_.terms_per_packet = terms_ / packets_;
    healing_.unsolved_bytes_max = 1.0 * solver_.unsolved_max * plan_.sealed_shard_bytes_max;
    return healing_;
  }

 private:
  static constexpr uint64_t kFilesPerPlan = 28;

  double unit() { return static_cast<double>(random_() >> 11) * 0x1p-53; }

  // Spans that were sealed later are whole at the office as live ones.
  bool current() { return solver_.whole_spans() >= sealed_in_outage_; }

  // Packets that wait unsolved may still give a span for some turns after it has left the window.
  bool halted() {
    const uint64_t gap = solver_.whole_spans();
    if (gap >= expired_) return false;
    return spans_[expired_ - 1].sealed_at - spans_[gap].sealed_at > 8 * shares_.turn;
  }

  bool seal() {
    const size_t before = spans_.size();
    for (; next_seal_ <= now_; next_seal_ += seal_interval_) {
      double bytes = outage_.bytes_per_s * to_seconds(seal_interval_) * outage_.traffic(next_seal_);
      for (bytes *= 0.98 + 0.04 * unit(); bytes >= 1; bytes -= spans_.back().size_bytes) {
        const uint64_t size = std::min<uint64_t>(bytes, Budget::seal_bytes_max);
        spans_.push_back({Position{spans_.size() + 1}, spans_.size(), epoch_ + next_seal_, size});
        overlay_->add(spans_.back());
        const SpanLabel cut = cut_of(SpanKind::sealed, size, plan_.sealed_shard_bytes_max);
        solver_.add_span(cut.stripes(), cut.data_shards, plan_.parity_shards[cut.data_shards],
                         next_seal_ < -outage_.length);
        if (next_seal_ < -outage_.length) healing_.gap.after = spans_.back().last;
        if (next_seal_ <= Duration{}) healing_.gap.last = spans_.back().last;
        if (next_seal_ <= Duration{} || outage_.down(next_seal_)) sealed_in_outage_ = spans_.size();
      }
    }
    return spans_.size() > before;
  }

  void replan() {
    const Duration now = epoch_ + now_;
    const Duration oldest = now - plan_.window(plan_.stretch(shares_.turn));
    while (expired_ < spans_.size() && spans_[expired_].sealed_at < oldest) ++expired_;
    overlay_->expire(Position{expired_});
    overlay_->begin_last_chances([&](Duration sealed_at) { return sealed_at - oldest; });
    const double live = outage_.bytes_per_s * std::min(outage_.traffic(now_), 10.0);
    const Duration unflown = seal_interval_ * 11 / 20;
    shares_ = share_out(plan_, {live, live * to_seconds(unflown), 0, overlay_->demand(now)},
                        plan_.budget.link_bytes_per_s() * plan_.budget.link_share);
    overlay_->set_pace(wavering(plan_, shares_.pace, now), now);
    if (now_ > Duration{} || now_ < -3s) return;
    const auto age_of_youngest = [&](double share) { return overlay_->age_of_youngest(share); };
    const KeptBudget kept{
        .catch_up = plan_.catch_up(plan_.stretch(shares_.turn)),
        .steps = catch_up_steps(plan_, shares_.turn, shares_.pace, age_of_youngest),
        .passes = carousel_passes(plan_, shares_.turn, shares_.pace, now, age_of_youngest)};
    healing_.expected = kept.pass_after(outage_.length).value();
    healing_.is_foreseen = kept.foresees(outage_.length);
    healing_.promised = kept.catch_up_after(outage_.length);
    healing_.link_share = shares_.total / plan_.budget.link_bytes_per_s();
  }

  // A new leader goes on from the cursor, after a second without one.
  void fail_over() {
    overlay_.emplace(plan_, overlay_->cursor());
    for (size_t span = expired_; span < spans_.size(); ++span) overlay_->add(spans_[span]);
    led_since_ = now_ += 1s;
    replan();
  }

  void send_file() {
    const double burst = plan_.budget.burst;
    losing_ = losing_ ? unit() > 1 / burst : unit() < outage_.loss / burst / (1 - outage_.loss);
    const bool heard = now_ >= Duration{} && !losing_ && !outage_.down(now_);
    for (overlay_->earn(plan_.tick); overlay_->owed_s() > 0; ++packets_) {
      const std::vector<ShardName> terms = overlay_->next();
      terms_ += static_cast<double>(terms.size());
      if (heard) hear(terms);
    }
    while (const std::optional<ShardName> shard = overlay_->next_last_chance()) {
      if (heard) hear({*shard});
    }
  }

  void hear(const std::vector<ShardName>& terms) {
    solver_.take(terms);
    if (!outage_.listener) return;
    PacketLabel label;
    for (const auto& [last, stripe, shard] : terms) {
      SpanLabel cut =
          cut_of(SpanKind::sealed, spans_[last.value - 1].size_bytes, plan_.sealed_shard_bytes_max);
      cut.range = {last - 1, last};
      label.terms.push_back({cut, stripe, shard});
    }
    outage_.listener(now_, label);
  }

  const Outage outage_;
  const Plan plan_{outage_.budget};
  const Duration seal_interval_ = outage_.budget.seal_interval();
  std::mt19937_64 random_;
  const Duration epoch_ = from_seconds(1e7 * (1 + unit()));  // the log time as the outage ends
  std::optional<Overlay> overlay_{std::in_place, plan_, Overlay::Cursor{}};
  std::vector<Overlay::Sealed> spans_;
  uint64_t expired_ = 0;
  uint64_t sealed_in_outage_ = 0;
  Shares shares_;
  NameSolver solver_;
  Duration now_{};
  Duration next_seal_{};
  Duration led_since_{};
  bool losing_ = false;
  double packets_ = 0;
  double terms_ = 0;
  Healing healing_;
};

}  // namespace weir::test_link
