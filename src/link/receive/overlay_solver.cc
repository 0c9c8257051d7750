#include "link/receive/overlay_solver.h"

#include <algorithm>

#include "base/wire.h"

namespace weir {
namespace {

// These bound memory. A window has about 500 spans, and a packet's labels take about 600 bytes.
constexpr size_t kPartialSpansMax = 8192;
constexpr size_t kUnsolvedPacketsMax = 500'000;

}  // namespace

OverlaySolver::OverlaySolver(FileSystem& fs, SpanShelf& shelf, const std::string& folder,
                             uint64_t bytes_max)
    : shelf_(shelf),
      known_(fs, shelf, folder),
      spool_(fs, folder + "/unsolved"),
      bytes_max_(bytes_max) {}

Status OverlaySolver::recover() {
  WEIR_TRY(known_.recover());
  for (const auto& [head, place] : spool_.recover()) {
    const PacketLabel label{wire::decode<std::vector<Term>>(head).value_or(std::vector<Term>{})};
    if (label.well_formed() && label.size_bytes() == place.size) {
      list({label.terms, place});
      solvable_.insert(packets_held_);
    } else {
      spool_.release(place);
    }
  }
  return ok();
}

size_t OverlaySolver::count_unknown(const std::vector<Term>& terms) const {
  return std::ranges::count_if(terms, [&](const Term& term) { return !known_.knows(term); });
}

bool OverlaySolver::wants(const PacketLabel& label, SpanFilter needed) {
  return std::ranges::any_of(label.terms, [&](const Term& term) {
    return !known_.knows(term) && needed(id_of(term.span));
  });
}

Status OverlaySolver::add(const PacketLabel& label, std::string_view bytes) {
  const size_t unknown = count_unknown(label.terms);
  if (unknown == 0) return ok();
  if (label.terms.size() == 1) return learn(label.terms.front(), bytes, {});
  if (unknown == 1) {
    if (auto learnt = solve_packet(label.terms, sum_.assign(bytes))) return *std::move(learnt);
  }
  return hold(label.terms, bytes);
}

// Just one term must be unknown. Says whether its shard was kept, or nothing if another term could
// not be read, and so is unknown as well.
std::optional<Status> OverlaySolver::solve_packet(std::vector<Term> terms, std::string& sum) {
  std::ranges::partition(terms, [&](const Term& term) { return !known_.knows(term); });
  const std::span<const Term> known = std::span(terms).subspan(1);
  for (const Term& term : known) {
    if (!known_.cancel(term, sum).ok()) return std::nullopt;
  }
  return learn(terms.front(), std::string_view(sum).substr(0, terms.front().span.shard_bytes),
               known);
}

Status OverlaySolver::learn(const Term& term, std::string_view bytes,
                            std::span<const Term> cancelled) {
  const auto is_full = [&] {
    // Unsolved packets have a bound of their own, and solving them frees it.
    return known_.partial_bytes() + bytes.size() >
               bytes_max_ - std::min(bytes_max_ / 2, spool_.bytes()) ||
           (known_.partial_spans() >= kPartialSpansMax && !known_.has_begun(term.span));
  };
  const auto make_room = [&] {
    const uint64_t before = known_.partial_bytes();
    const bool made = known_.make_room_for(term.span);
    count_dropped(before - known_.partial_bytes(), bytes.size());
    return made;
  };
  while (is_full() && make_room()) {
  }
  Result<KnownShards::Gain> gain =
      is_full() ? spool_is_full() : known_.learn(term, bytes, cancelled);
  while (absl::IsResourceExhausted(gain.status()) && make_room()) {
    gain = known_.learn(term, bytes, cancelled);
  }
  const Position last = term.span.range.last;
  if (!gain.ok()) {
    count_dropped(bytes.size(), bytes.size());
  } else if (*gain == KnownShards::Gain::stripe) {
    wake({last, term.stripe, 0, 0}, {last, term.stripe + 1, 0, 0});
  } else {
    wake({last, term.stripe, term.shard, 0}, {last, term.stripe, term.shard + 1, 0});
  }
  return gain.status();
}

Status OverlaySolver::hold(const std::vector<Term>& terms, std::string_view bytes) {
  // It comes again if another packet of its parcel found no room.
  const Term& first = terms.front();
  const Position last = first.span.range.last;
  for (auto same = listings_.lower_bound({last, first.stripe, first.shard, 0});
       same != listings_.end() && *same < Listing{last, first.stripe, first.shard + 1, 0}; ++same) {
    if (unsolved_.at(std::get<uint64_t>(*same)).terms == terms) return ok();
  }
  const bool fits =
      spool_.bytes() + bytes.size() <= bytes_max_ / 2 && unsolved_.size() < kUnsolvedPacketsMax;
  const Result<Spool::Place> place =
      fits ? spool_.append(wire::encode(terms), bytes) : spool_is_full();
  place.ok() ? list({terms, *place}) : count_dropped(bytes.size(), bytes.size());
  return place.status();
}

void OverlaySolver::list(Unsolved packet) {
  const uint64_t number = ++packets_held_;
  for (const Term& term : packet.terms) {
    listings_.emplace(term.span.range.last, term.stripe, term.shard, number);
  }
  stats_.unsolved_bytes += packet.place.size;
  unsolved_.emplace(number, std::move(packet));
}

void OverlaySolver::wake(const Listing& from, const Listing& to) {
  for (auto next = listings_.lower_bound(from); next != listings_.end() && *next < to; ++next) {
    solvable_.insert(std::get<uint64_t>(*next));
  }
}

void OverlaySolver::release(uint64_t number) {
  const Unsolved packet = std::move(unsolved_.extract(number).mapped());
  for (const Term& term : packet.terms) {
    listings_.erase({term.span.range.last, term.stripe, term.shard, number});
  }
  solvable_.erase(number);
  stats_.unsolved_bytes -= packet.place.size;
  spool_.release(packet.place);
}

void OverlaySolver::count_dropped(uint64_t bytes, uint64_t shard_bytes) {
  stats_.dropped_bytes += bytes;
  stats_.dropped_shards += bytes / shard_bytes;
}

void OverlaySolver::note_whole(const SpanId& span) {
  wake({span.range.last, 0, 0, 0}, {span.range.last + 1, 0, 0, 0});
}

void OverlaySolver::solve(uint64_t bytes_max) {
  for (uint64_t bytes = 0; bytes < bytes_max && !solvable_.empty();) {
    const uint64_t number = solvable_.extract(solvable_.begin()).value();
    const Unsolved& packet = unsolved_.at(number);
    const size_t unknown = count_unknown(packet.terms);
    if (unknown > 1) continue;
    if (unknown == 1) {
      bytes += packet.place.size;
      sum_.clear();
      if (!spool_.read(packet.place, sum_).ok()) {
        count_dropped(packet.place.size, packet.place.size);
      } else if (solve_packet(packet.terms, sum_)) {
        ++stats_.solved_late;
      } else {
        continue;
      }
    }
    release(number);
  }
}

void OverlaySolver::tidy(SpanFilter needed, Position window_after) {
  stats_.unsolved_after = stats_.cancels_after = std::nullopt;
  lacking_.clear();
  const auto lower = [](std::optional<Position>& least, Position position) {
    least = std::min(position, least.value_or(position));
  };
  for (auto next = unsolved_.begin(); next != unsolved_.end();) {
    const auto& [number, packet] = *next++;
    const auto is_coming = [&](const Term& term) {
      return term.span.range.last > window_after && needed(id_of(term.span)) && !known_.knows(term);
    };
    if (!solvable_.contains(number) && std::ranges::none_of(packet.terms, is_coming)) {
      release(number);
      continue;
    }
    for (const Term& term : packet.terms) {
      const SpanId span = id_of(term.span);
      lower(stats_.cancels_after, span.range.after);
      if (shelf_.has(span) || !lacking_.insert(span).second) continue;
      if (needed(span)) lower(stats_.unsolved_after, span.range.after);
    }
  }
  known_.retain([&](const SpanId& span) { return needed(span) || lacking_.contains(span); });
}

void OverlaySolver::add_to(Leftovers& leftovers) const {
  known_.add_to(leftovers);
  leftovers.add_spool(spool_.folder(), [](std::string_view head) -> Result<PacketLabel> {
    WEIR_ASSIGN(std::vector<Term> terms, wire::decode<std::vector<Term>>(head));
    return PacketLabel{std::move(terms)};
  });
}

SolverStats OverlaySolver::stats() const {
  SolverStats stats = stats_;
  stats.partial_spans = known_.partial_spans();
  stats.partial_bytes = known_.partial_bytes();
  stats.rebuilt_shards = known_.rebuilt_shards();
  stats.failed_spans = known_.failed_spans();
  return stats;
}

}  // namespace weir
