#include "plant/time/plant_time.h"

#include "base/wall.h"
#include "base/wire.h"
#include "store/read/write_times.h"

namespace weir {
namespace {

constexpr Duration kNoteEvery = 1s;
constexpr Duration kJitterMax = 100ms;
// The last stamp may be a note's worth past the time noted, and both it and the next are by a
// leader's clock, which may differ from this node's.
constexpr Duration kStampMargin = kNoteEvery + 2 * PeerClocks::kApartMax;
// Peers tell their clocks four times a second.
constexpr int kTriesMax = 8;
constexpr Duration kTryAgainAfter = 100ms;
// A clock that is further ahead is outvoted.
constexpr Duration kLeadAwaitedMax = PeerClocks::kApartMax / 2;
constexpr Duration kLeadMargin = 5ms;

bool leads(int64_t one_ns, int64_t other_ns, Duration by = PeerClocks::kApartMax) {
  return one_ns > add_saturating(other_ns, by.count());
}

Status no_clock_heard() { return unavailable("this node has yet to hear a peer's clock"); }

}  // namespace

void PlantTime::pin(bool is_current, Callback<Result<PinnedSource>> done) {
  const std::optional<TimeRange> own = clock_.read();
  const std::optional<TimeRange> sure = read_surely();
  if (!own || !sure || sure->earliest_ns >= own->earliest_ns) {
    return try_to_pin(is_current, kTriesMax, std::move(done));
  }
  // The query may ask for the present, by this node's clock.
  const Duration lead = std::min(Duration(own->earliest_ns - sure->earliest_ns), kLeadAwaitedMax);
  clock_.after(lead + kLeadMargin,
               lifetime_.guard([this, is_current, done = std::move(done)]() mutable {
                 try_to_pin(is_current, kTriesMax, std::move(done));
               }));
}

std::optional<TimeRange> PlantTime::read_surely() const {
  const std::optional<TimeRange> now = clock_.read();
  if (!now || !now->is_agreed()) return now;
  const int64_t sure_ns = sure_part(now->earliest_ns);
  return TimeRange{sure_ns, sure_ns};
}

int64_t PlantTime::sure_part(int64_t agreed_ns) const {
  return std::min(agreed_ns, clock_.sure_ns().value_or(INT64_MAX));
}

std::optional<Duration> PlantTime::stamp_lead() const {
  int64_t stamp_ns = clock_.wall_ns();
  const int64_t last_ns = replica_.log().last_wall_ns();
  if (!leads(last_ns, stamp_ns, kWallStepMax)) stamp_ns = std::max(stamp_ns, last_ns);
  const std::optional<int64_t> sure_ns = clock_.sure_ns();
  if (!sure_ns) return std::nullopt;
  return std::max(Duration(add_saturating(stamp_ns, -*sure_ns)), 0ns);
}

// The read returns all that was saved before it began, however old its last boundary is.
void PlantTime::try_to_pin(bool is_current, int tries_left, Callback<Result<PinnedSource>> done) {
  const std::optional<TimeRange> began = read_surely();
  // The note shares the read's sync, since slow disks leave a query no time for a second.
  if (is_current && began && began->is_agreed() && needs_note(began->earliest_ns) &&
      !replica_.spares_log()) {
    note(began->earliest_ns, [](const Status&) {});
  }
  read_([this, tries_left, began, began_at = clock_.now(), known = passed_,
         done = std::move(done)](const Result<SnapshotPtr>& snapshot) mutable {
    if (!snapshot.ok()) return done(snapshot.status());
    const std::optional<TimeRange> now = read_surely();
    // This node may have learned meanwhile that its time was behind.
    if (!began || !now ||
        leads(now->earliest_ns, began->earliest_ns, clock_.now() - began_at + kJitterMax)) {
      if (tries_left == 1) return done(no_clock_heard());
      return clock_.after(now ? 0s : kTryAgainAfter,
                          lifetime_.guard([this, tries_left, done = std::move(done)]() mutable {
                            try_to_pin(true, tries_left - 1, std::move(done));
                          }));
    }
    PinnedSource pinned{status_of(*began, *now, known), *snapshot};
    pinned.status.newest = (*snapshot)->position();
    const std::optional<int64_t> shown_ns = pinned.status.shown_through_ns();
    if (!shown_ns || !needs_note(*shown_ns)) return done(std::move(pinned));
    if (replica_.spares_log()) {
      pinned.status.complete_through_ns = std::min(*shown_ns, passed_.wall_ns);
      return done(std::move(pinned));
    }
    note(*shown_ns,
         [pinned = std::move(pinned), done = std::move(done)](const Status& noted) mutable {
           noted.ok() ? done(std::move(pinned)) : done(noted);
         });
  });
}

void PlantTime::vouch_for_stamp(bool is_current, Callback<Status> done) {
  if (is_current) return try_to_vouch(kTriesMax, std::move(done));
  replica_.submit(encode_entry(Tick{}),
                  [this, done = std::move(done)](const Status& saved) mutable {
                    saved.ok() ? try_to_vouch(kTriesMax, std::move(done)) : done(saved);
                  });
}

void PlantTime::try_to_vouch(int tries_left, Callback<Status> done) {
  if (!clock_.read() && tries_left > 1) {
    return clock_.after(kTryAgainAfter,
                        lifetime_.guard([this, tries_left, done = std::move(done)]() mutable {
                          try_to_vouch(tries_left - 1, std::move(done));
                        }));
  }
  const Result<int64_t> now_ns = agreed_ns();
  if (!now_ns.ok()) return done(now_ns.status());
  watch();
  if (std::pair(passed_.acceptances, *now_ns) < stamps_from_.rank()) {
    return done(unavailable("the plant's clocks have gone back behind {}. See its alarms",
                            format_second(passed_.wall_ns)));
  }
  // The next entry would get the time of the last (CommittedEntry::wall_ns).
  if (const int64_t last_ns = replica_.log().last_wall_ns();
      leads(last_ns, *now_ns) && !leads(last_ns, *now_ns, kWallStepMax)) {
    return done(unavailable("the plant's clocks have gone back behind {}", format_second(last_ns)));
  }
  if (const int64_t sure_ns = sure_part(*now_ns); needs_note(sure_ns)) {
    note(sure_ns, [](const Status&) {});
  }
  done(ok());
}

// `known` was given before the read began, so the read is complete through that too.
SourceStatus PlantTime::status_of(TimeRange began, TimeRange now, Passed known) const {
  const int64_t through_ns = std::min(began.earliest_ns, now.earliest_ns);
  SourceStatus status{.lag_s = 0, .complete_through_ns = through_ns, .plant_wall_ns = through_ns};
  if (!began.is_agreed() || !now.is_agreed()) {
    status.taken_back_ns = std::max({began.latest_ns, now.latest_ns, passed_.wall_ns});
    status.doubt = TimeDoubt::clocks_disagree;
  } else if (leads(passed_.wall_ns, now.earliest_ns)) {
    status.taken_back_ns = passed_.wall_ns;
    status.doubt = TimeDoubt::clocks_went_back;
  } else if (known.acceptances == passed_.acceptances) {
    status.complete_through_ns = std::max(through_ns, known.wall_ns);
  }
  return status;
}

// A node that had yet to hear of the latest note may have put an earlier one over it.
bool PlantTime::needs_note(int64_t wall_ns) const {
  return noted_.acceptances < passed_.acceptances ||
         leads(std::max(wall_ns, passed_.wall_ns), noted_.wall_ns, kNoteEvery);
}

void PlantTime::note(int64_t wall_ns, Callback<Status> done) {
  const Passed passed{std::max(wall_ns, passed_.wall_ns), passed_.acceptances};
  replica_.submit(encode_entry(Note{kPassedRegister, wire::encode(passed)}), std::move(done));
}

void PlantTime::hear(std::string_view name, std::string_view note) {
  if (name == kStampsRegister) {
    const Passed from = wire::decode<Passed>(note).value_or(Passed{});
    stamps_from_ = std::ranges::max(stamps_from_, from, {}, &Passed::rank);
    return;
  }
  if (name == kFormerPassedRegister) {
    // Its last value holds until this release has noted one.
    const auto former = wire::decode<std::pair<int64_t, bool>>(note);
    if (former.ok() && noted_.wall_ns == 0) passed_ = {former->first};
    return;
  }
  noted_ = wire::decode<Passed>(note).value_or(noted_);
  passed_ = std::ranges::max(passed_, noted_, {}, &Passed::rank);
}

Result<int64_t> PlantTime::agreed_ns() const {
  const std::optional<TimeRange> now = clock_.read();
  if (!now) return no_clock_heard();
  if (now->is_agreed()) return now->earliest_ns;
  return unavailable("no two of the plant's clocks agree: they say from {} to {}",
                     format_second(now->earliest_ns), format_second(now->latest_ns));
}

Result<Act> PlantTime::acceptance(const std::string& actor, const std::string& reason) const {
  WEIR_ASSIGN(const int64_t agreed, agreed_ns());
  const int64_t now_ns = sure_part(agreed);
  return Act{.actor = actor,
             .action = std::string(storage::kClockAction),
             .detail = describe_acceptance(passed_.wall_ns, now_ns, reason),
             .note = Note{kPassedRegister, wire::encode(Passed{now_ns, passed_.acceptances + 1})}};
}

void PlantTime::watch() {
  const std::optional<TimeRange> now = clock_.read();
  if (!now || !leads(passed_.wall_ns, now->latest_ns)) return;
  const Passed from{add_saturating(passed_.wall_ns, kStampMargin.count()), passed_.acceptances};
  if (from.rank() <= stamps_from_.rank()) return;
  stamps_from_ = from;
  replica_.submit(encode_entry(Note{kStampsRegister, wire::encode(from)}), [](const Status&) {});
}

std::optional<Alarm> PlantTime::alarm() const {
  const std::optional<TimeRange> now = clock_.read();
  if (now && !now->is_agreed()) {
    return Alarm{"clocks_disagree",
                 "no two of the plant's clocks agree, so queries here of recent times and lines "
                 "without a time get 503",
                 "Set the nodes' clocks right, or start a node that is down."};
  }
  if (!now || !leads(passed_.wall_ns, now->earliest_ns)) return std::nullopt;
  return Alarm{"time_withheld",
               fmt::format("the plant's clocks have gone back behind {}, which it has given",
                           format_second(passed_.wall_ns)),
               fmt::format("If they are slow now, set them right. If they were fast before, run "
                           "`weir clock accept {} --reason ...` at the plant.",
                           replica_.store().source())};
}

}  // namespace weir
