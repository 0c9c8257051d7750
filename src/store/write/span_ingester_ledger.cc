// The ingester's ledger: how an era's floor rises, by expiry or from a peer.
#include <algorithm>

#include "base/wall.h"
#include "span/ahead.h"
#include "store/read/snapshot_parts.h"
#include "store/write/span_ingester.h"

namespace weir::storage {
namespace {

// Of the files that go early, each series with a row this far ahead of its writing is noted by
// itself. So a forecast, or one fast clock, does not stop the queries of all other series.
constexpr Duration kEarlyLeadMax = 5s;

// A file that cannot be read must expire too. Any of its series may then have had its last time.
void note_ahead(std::vector<StampedAhead>& list, const SpanPtr& span, int64_t after_ns) {
  Status read = add_ahead(list, span, after_ns);
  read.Update(add_erased_ahead(list, *span));
  read.Update(add_untimed(list, span));
  const SpanHeader& header = span->header();
  if (read.ok() || header.max_time_ns <= after_ns) return;
  for (SeriesId series = 0; series < header.series_after; ++series) {
    add_ahead(list, {series, after_ns + 1, header.max_time_ns});
  }
}

// A file that cannot be read gives none, which only makes a mark's check stricter.
void note_epoch_ends(Ledger& ledger, const Stored& stored) {
  const Range range = stored.range();
  const auto begun = std::ranges::subrange(
      std::ranges::upper_bound(ledger.notes.epochs, range.after, {}, &Epoch::first),
      std::ranges::upper_bound(ledger.notes.epochs, range.last, {}, &Epoch::first));
  if (begun.empty()) return;
  const Result<std::vector<Boundary>> boundaries = all_boundaries(stored);
  if (!boundaries.ok()) return;
  for (const Epoch& epoch : begun) {
    const auto next = std::ranges::lower_bound(*boundaries, epoch.first, {}, &Boundary::position);
    if (next[-1].position > Position{}) ledger.epoch_ends.push_back(next[-1]);
  }
}

}  // namespace

absl::AnyInvocable<Ledger()> SpanIngester::ledger_maker(const Mark& floor) const {
  return [ledger = era_.ledger_at(floor), ids = era_.used_ids(),
          catalog = context_.catalog]() mutable {
    for (SeriesId id = 0; id < std::min(ledger.floor.series, ids->end()); ++id) {
      if (const auto known = ids->to_store(id)) {
        ledger.names.push_back({id, catalog->name(*known).copy()});
      }
    }
    return std::move(ledger);
  };
}

void SpanIngester::expire(const Mark& floor, bool early, Callback<Status> done) {
  std::vector<std::pair<Stored, int64_t>> leaving;
  for (const auto& [last, entry] : era_.entries()) {
    if (last > floor.position()) break;
    const Boundary& written = entry.stored.header().last;
    const int64_t closely_ns =
        early ? add_saturating(written.wall_ns, kEarlyLeadMax.count()) : INT64_MAX;
    leaving.emplace_back(entry.stored, std::min(era_.ahead_after_ns(written), closely_ns));
  }
  write_ledger(
      [make = ledger_maker(floor), leaving = std::move(leaving), early]() mutable {
        Ledger ledger = make();
        for (const auto& [stored, after_ns] : std::exchange(leaving, {})) {
          note_ahead(ledger.erased_ahead, stored.span, after_ns);
          note_epoch_ends(ledger, stored);
          if (!early) continue;
          const std::optional through_ns = std::min(stored.header().max_time_ns, after_ns);
          ledger.dropped_through_ns = std::max(ledger.dropped_through_ns, through_ns);
        }
        return ledger;
      },
      std::move(done));
}

void SpanIngester::adopt_ledger(std::string bytes, Callback<Status> done) {
  context_.runtime.offload(
      context_.lanes.files, [bytes = std::move(bytes)] { return decode_ledger(bytes); },
      lifetime_.guard([this, done = std::move(done)](Result<Ledger> ledger) mutable {
        if (!ledger.ok()) return done(ledger.status());
        if (ledger->floor.position() <= era_.applied().position()) return done(ok());
        const bool rival =
            era_.contradicts(ledger->lineage, ledger->notes.epochs, ledger->floor.boundary);
        if (rival && era_.reach() > era_.origin()) {
          return done(refused("the peer holds another history of {}", context_.options.source));
        }
        const Range passed{era_.floor().position(), ledger->floor.position()};
        const Mark floor = ledger->floor;
        auto write = [this, ledger = std::move(ledger),
                      done = std::move(done)](const Status& status) mutable {
          if (!status.ok()) return done(status);
          write_ledger([ledger = std::move(ledger)]() mutable { return std::move(ledger); },
                       std::move(done));
        };
        if (rival) return pool_held(std::move(write));
        if (context_.pool) {
          return pool_held(std::move(write), [&floor](const SpanHeader& held) {
            return held.after.position <= floor.position() &&
                   floor.position() < held.last.position && start_of(held) != floor;
          });
        }
        context_.keep_stranded ? context_.keep_stranded(passed, std::move(write)) : write(ok());
      }));
}

void SpanIngester::write_ledger(absl::AnyInvocable<Result<Ledger>()> make, Callback<Status> done) {
  if (ledger_busy_) return done(unavailable("the ledger is being written"));
  ledger_busy_ = true;
  context_.runtime.offload(
      context_.lanes.files,
      [folder = folder_, make = std::move(make)]() mutable -> Result<Ledger> {
        WEIR_ASSIGN(Ledger ledger, make());
        WEIR_TRY(folder->write_ledger(encode_ledger(ledger)));
        return ledger;
      },
      lifetime_.guard([this, done = std::move(done)](const Result<Ledger>& ledger) mutable {
        ledger_busy_ = false;
        context_.disk_failure = ledger.status();
        if (ledger.ok()) era_.raise_floor(*ledger);
        sweep();
        done(ledger.status());
      }));
}

}  // namespace weir::storage
