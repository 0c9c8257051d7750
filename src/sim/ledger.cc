#include "sim/ledger.h"

#include <algorithm>
#include <vector>

#include "sim/run.h"

namespace weir::sim {
namespace {

// Ten seconds of log time, and a tick's worth.
constexpr Duration kSeamMax = 11s;
// The office allows two plants' clocks to differ by 2 s, and a tick adds to that.
constexpr Duration kClearlyEarlier = 3s;

std::optional<std::string> value_in(const View& view, const Cell& cell) {
  const auto found = view.cells.find(cell);
  return found == view.cells.end() ? std::nullopt : std::optional(found->second);
}

// Whether the cell is as an earlier lineage left it, having changed it since the parting.
bool is_kept(const View& view, const Origin& origin, const Cell& cell) {
  return origin.overruled.contains(cell) && value_in(view, cell) == value_in(origin.base, cell);
}

}  // namespace

void Ledger::submitted(RequestId id, Effects effects, Duration now) {
  requests_[id] = {std::move(effects), now};
  requests_[id].log_time = log_time_;
}

void Ledger::saved(RequestId id, Duration now, std::optional<Duration> log_time) {
  requests_.at(id).saved_at = now;
  requests_.at(id).log_time = log_time_ = log_time.value_or(now);
}

void Ledger::failed(RequestId id, Duration now) { requests_.at(id).failed_at = now; }

void Ledger::doubt_since(Duration time) {
  for (auto& [id, request] : requests_) request.doubted = request.saved_at > time;
  parted_at_ = time;
}

std::set<Cell> Ledger::touched(const View& before, const View& after) const {
  std::set<Cell> cells;
  for (const auto& [id, request] : requests_) {
    if (before.requests.contains(id) || !after.requests.contains(id)) continue;
    for (const auto& [cell, value] : request.effects) cells.insert(cell);
  }
  return cells;
}

std::map<Cell, Duration> Ledger::written_apart(const Ledger& other, const View& view) const {
  std::map<Cell, Duration> times;
  for (const auto& [id, request] : requests_) {
    if (!view.requests.contains(id) || other.requests_.contains(id)) continue;
    for (const auto& [cell, value] : request.effects) times[cell] = request.submitted_at;
  }
  return times;
}

Status Ledger::judge(const View& view, const Views& others, const Origin& origin) const {
  Duration newest = Duration::min();
  for (const RequestId id : view.requests) {
    if (origin.base.requests.contains(id)) continue;
    if (!requests_.contains(id)) return violation("P5: request {} was never made", id);
    newest = std::max(newest, requests_.at(id).submitted_at);
  }
  WEIR_TRY(at("P2: a later request is shown", covers(view, newest, origin)));

  const auto later = others.lower_bound(view.position);
  if (later != others.end() && later->first == view.position) {
    if (later->second == view) return ok();
    const View& other = later->second;
    return violation(
        "P2: two reads at {} differ in their {}", view.position,
        other.requests == view.requests && other.cells == view.cells ? "conflicts" : "rows");
  }
  WEIR_TRY(
      judge_step(later == others.begin() ? origin.base : std::prev(later)->second, view, origin));
  return later == others.end() ? ok() : judge_step(view, later->second, origin);
}

Status Ledger::covers(const View& view, Duration time, const Origin& origin) const {
  // A request that was made after a new one was saved cannot be in the lost stretch.
  Duration resumed = origin.skips ? Duration::max() : Duration::min();
  for (const auto& [id, request] : requests_) {
    if (view.requests.contains(id) && !origin.base.requests.contains(id)) {
      resumed = std::min(resumed, request.saved_at);
    }
  }
  for (const auto& [id, request] : requests_) {
    if (id < origin.first || (origin.lacks_some && request.submitted_at < parted_at_)) continue;
    if (request.saved_at < time && request.submitted_at > resumed && !view.requests.contains(id)) {
      return violation("saved request {} is missing at position {}", id, view.position);
    }
  }
  return ok();
}

Status Ledger::equals(const View& view, const View& plant, const Origin& origin) const {
  for (const RequestId id : plant.requests) {
    if (!view.requests.contains(id) || origin.base.requests.contains(id)) continue;
    for (const auto& [cell, value] : requests_.at(id).effects) {
      if (value_in(view, cell) == value_in(plant, cell)) continue;
      if (may_yield(id, origin) && is_kept(view, origin, cell) && view.conflicts.contains(cell))
        continue;
      return violation("P1: {} at time {} is not as at the plant", cell.first, cell.second);
    }
  }
  return ok();
}

bool Ledger::may_yield(RequestId id, const Origin& origin) const {
  if (origin.within_seam && !origin.within_seam->contains(id)) return false;
  const Request& request = requests_.at(id);
  if (request.doubted || origin.lacks_some || request.submitted_at < origin.overlap.end)
    return true;
  // One that was made after the parting, and saved, proves the two histories to differ.
  const auto ends_seam = [&](const auto& other) {
    return other.second.submitted_at > parted_at_ && other.second.saved_at < request.submitted_at &&
           other.second.log_time < request.log_time - kSeamMax;
  };
  return keeps_epoch_ && std::ranges::none_of(requests_, ends_seam);
}

bool Ledger::must_yield(RequestId id, const Cell& cell, const Origin& origin) const {
  const auto written = origin.overlap.written_at.find(cell);
  return written != origin.overlap.written_at.end() &&
         requests_.at(id).saved_at < written->second - kClearlyEarlier;
}

Status Ledger::judge_step(const View& before, const View& after, const Origin& origin) const {
  if (!std::ranges::includes(after.requests, before.requests)) {
    return violation("P2: position {} lacks a request that {} has", after.position,
                     before.position);
  }
  std::map<Cell, std::vector<RequestId>> writers;
  for (const View* view : {&before, &after}) {
    for (const auto& [cell, value] : view->cells) writers[cell];
  }
  Duration newest_before = Duration::min();
  for (const auto& [id, request] : requests_) {
    if (!before.requests.contains(id) || origin.base.requests.contains(id)) continue;
    newest_before = std::max(newest_before, request.submitted_at);
  }
  for (const RequestId id : after.requests) {
    if (before.requests.contains(id)) continue;
    if (!requests_.contains(id)) return violation("P2: request {} is from another history", id);
    if (requests_.at(id).placed_by() < newest_before) {
      return violation("P2: request {} had expired, yet follows a later one", id);
    }
    for (const auto& [cell, value] : requests_.at(id).effects) writers[cell].push_back(id);
  }

  for (const auto& [cell, requests] : writers) {
    const std::optional<std::string> value = value_in(after, cell);
    Duration newest = Duration::min();
    for (const RequestId id : requests) newest = std::max(newest, requests_.at(id).submitted_at);
    if (value == value_in(before, cell) && is_kept(after, origin, cell) &&
        std::ranges::all_of(requests, [&](RequestId id) { return may_yield(id, origin); })) {
      continue;
    }
    if (!requests.empty() && value != value_in(before, cell) &&
        std::ranges::all_of(
            requests, [&, &cell = cell](RequestId id) { return must_yield(id, cell, origin); })) {
      return violation("P1: request {} undoes the other plant's later write of {} at time {}",
                       requests.back(), cell.first, cell.second);
    }
    // A request may have come last unless it had its place before another was made.
    const auto explains = [&, &cell = cell](RequestId id) {
      const Request& request = requests_.at(id);
      return request.placed_by() >= newest && request.effects.at(cell) == value;
    };
    if (requests.empty() ? value != value_in(before, cell)
                         : std::ranges::none_of(requests, explains)) {
      return violation("P2: {} at time {} is {:.40} at position {}, which is not its last write",
                       cell.first, cell.second, value.value_or("absent"), after.position);
    }
  }
  return ok();
}

}  // namespace weir::sim
