#include "link/send/overlay.h"

#include <cmath>
#include <ranges>

#include "link/format/cut_span.h"

namespace weir {
namespace {

constexpr double kSealsRemembered = 4;

}  // namespace

Overlay::Overlay(const Plan& plan, const Cursor& cursor)
    : plan_(plan), joined_(cursor.joined), flown_(cursor.joined) {
  for (size_t lane = 0; lane < kLanes; ++lane) {
    lanes_.emplace_back(lane < cursor.lanes.size() ? cursor.lanes[lane] : Nest::Cursor{});
  }
}

void Overlay::add(const Sealed& span) {
  const SpanLabel cut = cut_of(SpanKind::sealed, span.size_bytes, plan_.sealed_shard_bytes_max);
  spans_.push_back({span, cut, plan_.parity_shards[cut.data_shards]});
  if (span.last <= joined_) join(spans_.back());
}

void Overlay::count_as_flown(Position position) {
  flown_ = std::max(flown_, position);
  if (first_flight_ && first_flight_->last <= flown_) first_flight_.reset();
}

void Overlay::expire(Position position) {
  spans_.erase(spans_.begin(), first_after(position));
  for (Nest& lane : lanes_) lane.stripes().expire(position);
  last_chance_.expire(position);
  count_as_flown(position);
}

void Overlay::begin_last_chances(const std::function<Duration(Duration)>& time_left) {
  for (auto entry = first_after(leaving_); entry != spans_.end(); ++entry) {
    const Duration left = time_left(entry->span.sealed_at);
    // It must be listed before its first copy is due, and is looked at only now and then.
    if (left > plan_.last_chance() + 2 * plan_.replan_interval) break;
    leaving_ = entry->span.last;
    last_chance_.add(leaving_, entry->cut.stripes(), entry->cut.data_shards + entry->parity_shards,
                     left, plan_.last_chance());
  }
}

std::deque<Overlay::Entry>::iterator Overlay::first_after(Position position) {
  return std::ranges::upper_bound(spans_, position, {},
                                  [](const Entry& entry) { return entry.span.last; });
}

void Overlay::join(const Entry& entry) {
  lanes_[entry.span.seal % kLanes].stripes().add(entry.span.last, entry.cut.stripes(),
                                                 entry.cut.data_shards, entry.parity_shards);
  joined_ = std::max(joined_, entry.span.last);
}

SealedDemand Overlay::demand(Duration now) const {
  SealedDemand demand;
  const double memory_s = kSealsRemembered * to_seconds(plan_.budget.seal_interval());
  double bytes = 0;
  double stripes = 0;
  for (const Entry& entry : spans_) {
    const auto shards = static_cast<double>(entry.shards());
    demand.shards += shards;
    stripes += static_cast<double>(entry.cut.stripes());
    bytes += shards * entry.cut.shard_bytes;
    demand.shard_bytes += shards * entry.cut.shard_bytes * entry.cut.shard_bytes;
    demand.plain_bytes += static_cast<double>(plan_.coded_bytes(entry.span.size_bytes));
    if (entry.span.last > flown_) demand.unflown_shards += shards;
    if (entry.span.last <= leaving_) {
      demand.leaving_bytes += shards * (entry.cut.shard_bytes + kLabelBytes);
    }
    // Recent seals count for more, and a steady rate comes out as itself.
    const double age = to_seconds(now - entry.span.sealed_at) / memory_s;
    demand.new_shards_per_s += shards * std::exp(-std::max(age, 0.0)) / memory_s;
  }
  if (spans_.empty()) return demand;
  demand.shard_bytes /= bytes;
  demand.plain_bytes /= demand.shards;
  demand.stripe_shards = demand.shards / stripes;
  demand.history = now - spans_.front().span.sealed_at + plan_.budget.seal_interval();
  return demand;
}

void Overlay::set_pace(const SealedPace& pace, Duration now) {
  // A debt that was run up at a crawl must not hold up the new pace.
  if (owed_ < Duration{}) owed_ = std::max(owed_, -pace.time_for(last_cost_bytes_));
  pace_ = pace;
  now_ = now;
  last_chance_.set_copies(pace.last_chance_copies);
  shape_ = {.depth = pace.depth,
            .rows = plan_.stripe_shards_max,
            .reach = static_cast<uint32_t>(std::ceil(pace.stripes_in_flight / kLanes)) + 1,
            .growth = pace.growth};
  for (auto entry = first_after(joined_); entry != spans_.end(); ++entry) {
    if (entry->span.last > flown_ || entry->joins_at > now) break;
    join(*entry);
  }
}

void Overlay::earn(Duration elapsed) {
  owed_ = std::min(owed_ + elapsed, plan_.arrears_max());
  last_chance_.earn(elapsed);
}

std::vector<ShardName> Overlay::next() {
  std::vector<ShardName> terms;
  first_flights_due_ += pace_.first_flight_share;
  if (first_flights_due_ >= 1) {
    first_flights_due_ -= 1;
    terms = next_of_first_flight();
  }
  if (terms.empty()) terms = next_of_lanes();
  if (terms.empty()) terms = next_of_first_flight();
  if (terms.empty()) {
    owed_ = {};
    return terms;
  }
  uint32_t size_bytes = 0;
  for (const ShardName& term : terms) {
    size_bytes = std::max(size_bytes, first_after(term.span - 1)->cut.shard_bytes);
  }
  last_cost_bytes_ = size_bytes + kLabelBytes + (terms.size() - 1) * kTermBytes;
  owed_ -= pace_.time_for(last_cost_bytes_);
  return terms;
}

std::vector<ShardName> Overlay::next_of_first_flight() {
  for (auto entry = first_after(flown_); entry != spans_.end(); ++entry) {
    const uint32_t stripes = entry->cut.stripes();
    if (!first_flight_) {
      const bool goes_on =
          inherited_.span == entry->span.last && inherited_.shard_bytes == entry->cut.shard_bytes;
      const Sweep row_by_row({.to = stripes,
                              .rows = plan_.stripe_shards_max,
                              .reach = 2 * stripes,
                              .cells_read = goes_on ? uint64_t{inherited_.rounds} * stripes : 0});
      first_flight_.emplace(entry->span.last, entry->cut.shard_bytes, StripeList(), row_by_row);
      first_flight_->stripes.add(entry->span.last, stripes, entry->cut.data_shards,
                                 entry->parity_shards);
    }
    if (const auto shard = first_flight_->sweep.next(first_flight_->stripes)) return {*shard};
    entry->joins_at = now_ + plan_.settling;
    count_as_flown(entry->span.last);
  }
  return {};
}

std::vector<ShardName> Overlay::next_of_lanes() {
  if (lanes_.back().rounds() == 0) stagger_lanes();
  const auto progress = [&](size_t lane) { return lanes_[lane].rounds() - lane; };
  const auto slowest = [&] {
    return std::ranges::min(std::views::iota(size_t{0}, kLanes) | std::views::transform(progress));
  };
  // Whatever there is to send has its turn within the rest of one pass and the whole of the next.
  for (const uint64_t last = slowest() + 2 * kOuterRounds; slowest() <= last;) {
    const size_t index = lane_turns_++ % kLanes;
    // A lane that is a round ahead has only every other of its turns, and one that is two has none.
    if (progress(index) - slowest() > (lane_turns_ - 1) / kLanes % 2) continue;
    std::vector<ShardName> terms = lanes_[index].next(shape_);
    if (!terms.empty()) return terms;
    lanes_[index].begin_round(shape_);
  }
  return {};
}

void Overlay::stagger_lanes() {
  for (size_t index = 0; index < kLanes; ++index) {
    Nest& lane = lanes_[index];
    for (lane.begin_round(shape_); lane.rounds() <= index; lane.begin_round(shape_)) {
      while (!lane.next(shape_).empty()) {
      }
    }
  }
}

Duration Overlay::age_of_youngest(double share) const {
  double shards = 0;
  for (const Entry& entry : spans_) shards += static_cast<double>(entry.shards()) * share;
  Duration age{};
  for (const Entry& entry : spans_ | std::views::reverse) {
    shards -= static_cast<double>(entry.shards());
    if (shards < 0) break;
    age = now_ - entry.span.sealed_at;
  }
  return age;
}

Overlay::Cursor Overlay::cursor() const {
  Cursor cursor{.joined = joined_};
  for (const Nest& lane : lanes_) cursor.lanes.push_back(lane.cursor());
  return cursor;
}

Overlay::FirstFlights Overlay::first_flights() const {
  if (!first_flight_) return {flown_, inherited_};
  const Sweep::Cursor& sweep = first_flight_->sweep.cursor();
  const auto rounds = static_cast<uint32_t>(sweep.cells_read / sweep.to);
  return {flown_, {first_flight_->last, first_flight_->shard_bytes, rounds}};
}

void Overlay::go_on_from(const FirstFlights& earlier) {
  count_as_flown(earlier.flown);
  inherited_ = earlier.next;
}

}  // namespace weir
