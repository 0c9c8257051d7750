#include "link/receive/solver.h"

#include <algorithm>

#include "base/wire.h"

namespace weir {
namespace {

// These bound memory. A window has about 500 spans, and a packet's labels take about 600 bytes.
constexpr size_t kPartialSpansMax = 8192;
constexpr size_t kUnsolvedPacketsMax = 500'000;

Status spool_is_full() { return too_large("unfinished spans have reached office.spool_max"); }

}  // namespace

Solver::Solver(FileSystem& fs, const std::string& folder, uint64_t bytes_max)
    : known_(fs, folder), spool_(fs, folder + "/unsolved"), bytes_max_(bytes_max) {}

Status Solver::recover() {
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

size_t Solver::count_unknown(const std::vector<Term>& terms) const {
  return std::ranges::count_if(terms, [&](const Term& term) { return !known_.knows(term); });
}

Status Solver::add(const PacketLabel& label, std::string_view bytes, uint64_t tags) {
  for (const Term& term : label.terms) {
    const KeptFile* kept = known_.kept().overlapping(term.span.range);
    if (kept == nullptr) continue;
    // A plain packet cancels nothing, so any encoding of its span will do.
    if (kept->range == term.span.range && label.terms.size() == 1) return ok();
    // The store's own sealing gave other bytes than the plant's. They must not pass for known.
    if (kept->range != term.span.range || kept->fingerprint != term.span.fingerprint) {
      forget(kept->range.last);
    }
  }
  const size_t unknown = count_unknown(label.terms);
  if (unknown == 0) return ok();
  if (label.terms.size() == 1) return learn(label.terms.front(), bytes, {}, tags);
  if (unknown == 1) {
    if (auto learnt = solve_packet(label.terms, sum_.assign(bytes), tags))
      return *std::move(learnt);
  }
  return hold(label.terms, bytes, tags);
}

// Just one term must be unknown. Says whether its shard was kept, or nothing if another term could
// not be read, and so is unknown as well.
std::optional<Status> Solver::solve_packet(std::vector<Term> terms, std::string& sum,
                                           uint64_t tags) {
  std::ranges::partition(terms, [&](const Term& term) { return !known_.knows(term); });
  const std::span<const Term> known = std::span(terms).subspan(1);
  for (const Term& term : known) {
    if (!known_.cancel(term, sum).ok()) return std::nullopt;
  }
  return learn(terms.front(), std::string_view(sum).substr(0, terms.front().span.shard_bytes),
               known, tags);
}

Status Solver::learn(const Term& term, std::string_view bytes, std::span<const Term> cancelled,
                     uint64_t tags) {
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
  if (gain.ok() && tags != 0) learnt_.push_back({term, tags});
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

Status Solver::hold(const std::vector<Term>& terms, std::string_view bytes, uint64_t tags) {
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
  place.ok() ? list({terms, *place, tags}) : count_dropped(bytes.size(), bytes.size());
  return place.status();
}

void Solver::list(Unsolved packet) {
  const uint64_t number = ++packets_held_;
  for (const Term& term : packet.terms) {
    listings_.emplace(term.span.range.last, term.stripe, term.shard, number);
  }
  stats_.unsolved_bytes += packet.place.size;
  unsolved_.emplace(number, std::move(packet));
}

void Solver::wake(const Listing& from, const Listing& to) {
  for (auto next = listings_.lower_bound(from); next != listings_.end() && *next < to; ++next) {
    solvable_.insert(std::get<uint64_t>(*next));
  }
}

void Solver::release(uint64_t number) {
  const Unsolved packet = std::move(unsolved_.extract(number).mapped());
  for (const Term& term : packet.terms) {
    listings_.erase({term.span.range.last, term.stripe, term.shard, number});
  }
  solvable_.erase(number);
  stats_.unsolved_bytes -= packet.place.size;
  spool_.release(packet.place);
}

void Solver::count_dropped(uint64_t bytes, uint64_t shard_bytes) {
  stats_.dropped_bytes += bytes;
  stats_.dropped_shards += bytes / shard_bytes;
}

void Solver::adopt(const KeptFile& file) {
  if (known_.adopt(file)) wake({file.range.last, 0, 0, 0}, {file.range.last + 1, 0, 0, 0});
}

void Solver::solve(uint64_t bytes_max) {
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
      } else if (solve_packet(packet.terms, sum_, packet.tags)) {
        ++stats_.solved_late;
      } else {
        continue;
      }
    }
    release(number);
  }
}

bool Solver::append_shard(const Term& term, std::string& out) {
  sum_.assign(term.span.shard_bytes, '\0');
  if (!known_.knows(term) || !known_.cancel(term, sum_).ok()) return false;
  out += sum_;
  return true;
}

void Solver::tidy(const Wants& wants, Position window_after) {
  stats_.unsolved_after.reset();
  for (auto next = unsolved_.begin(); next != unsolved_.end();) {
    const auto& [number, packet] = *next++;
    const auto is_coming = [&](const Term& term) {
      return term.span.range.last > window_after && wants.wants(term.span.range) &&
             !known_.knows(term);
    };
    if (!solvable_.contains(number) && std::ranges::none_of(packet.terms, is_coming)) {
      release(number);
      continue;
    }
    for (const Term& term : packet.terms) {
      const Range range = term.span.range;
      if (wants.stored.covers(range)) continue;
      stats_.unsolved_after = std::min(range.after, stats_.unsolved_after.value_or(range.after));
    }
  }

  const auto is_listed = [&](Position last) {
    const auto next = listings_.lower_bound({last, 0, 0, 0});
    return next != listings_.end() && std::get<Position>(*next) == last;
  };
  known_.retain([&](Range range) {
    return !wants.stored.covers(range) || (wants.solving && range.last > window_after) ||
           is_listed(range.last);
  });
  const KeptFiles::Files& files = known_.kept().files();
  for (auto next = files.begin(); next != files.end() && next->first <= window_after;) {
    const Range range = (next++)->second.range;
    if (wants.stored.covers(range) && !is_listed(range.last)) forget(range.last);
  }
}

SolverStats Solver::stats() const {
  SolverStats stats = stats_;
  stats.partial_spans = known_.partial_spans();
  stats.partial_bytes = known_.partial_bytes();
  stats.rebuilt_shards = known_.rebuilt_shards();
  stats.failed_spans = known_.failed_spans();
  return stats;
}

}  // namespace weir
