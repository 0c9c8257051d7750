// How a Plant reads for a query, and tells up to what time that read is complete.
//
// A node that hears one peer has two clocks, and cannot see which is wrong. So each time that a
// query is given is in the log first, to within a second, and no later query gets an earlier one.
// If most clocks then step back, either they are wrong or that time was. So it is neither repeated
// nor lowered, but withheld until they reach it again.
#include "base/wall.h"
#include "base/wire.h"
#include "plant/plant.h"

namespace weir {
namespace {

constexpr Duration kNoteEvery = 1s;
constexpr Duration kJitterMax = 100ms;
// Or one leap of the clocks would withhold the time for years.
constexpr Duration kWithheldForMax = Snapshot::kClockLeadMax;

bool leads(int64_t one_ns, int64_t other_ns, Duration by) {
  return one_ns > add_saturating(other_ns, by.count());
}

}  // namespace

void Plant::read_present(Callback<Result<Present>> done) { read_present(std::move(done), true); }

// The read returns all that was saved before it began, however old its last boundary is.
void Plant::read_present(Callback<Result<Present>> done, bool is_first_try) {
  const std::optional<int64_t> began_ns = clock_->passed_ns();
  // The note shares the read's sync, since slow disks leave a query no time for a second.
  if (began_ns && knows_registers() && needs_note(*began_ns)) {
    note_passed(*began_ns, [](const Status&) {});
  }
  read_whole([this, is_first_try, began_ns, began_at = clock_->now(), known = passed_,
              done = std::move(done)](const Result<SnapshotPtr>& snapshot) mutable {
    if (!snapshot.ok()) return done(snapshot.status());
    const std::optional<int64_t> now_ns = clock_->passed_ns();
    if (!began_ns || !now_ns) {
      if (is_first_try) return read_present(std::move(done), false);
      return done(unavailable("this node has yet to hear a peer's clock"));
    }
    // This node may have learned meanwhile that its time was behind, from its peers' clocks or, if
    // those cannot tell, from the log. This snapshot need not reach the later time.
    const int64_t expected_ns = add_saturating(*began_ns, (clock_->now() - began_at).count());
    const bool is_outdated =
        leads(*now_ns, expected_ns, kJitterMax) ||
        (clock_->is_disputed() && passed_ && passed_ != known && passed_->wall_ns > *began_ns);
    if (is_first_try && is_outdated) return read_present(std::move(done), false);
    Present present{*snapshot, std::min(*began_ns, *now_ns)};
    if (is_binding(*now_ns) &&
        leads(passed_->wall_ns, std::min(*now_ns, expected_ns), SiteClock::kApartMax)) {
      present.taken_back_ns = passed_->wall_ns;
    }
    const int64_t through_ns = present.complete_through_ns;
    if (!needs_note(through_ns)) return done(std::move(present));
    note_passed(through_ns, [present = std::move(present),
                             done = std::move(done)](const Status& noted) mutable {
      noted.ok() ? done(std::move(present)) : done(noted);
    });
  });
}

bool Plant::is_binding(int64_t now_ns) const {
  return passed_ && !leads(passed_->wall_ns, now_ns, kWithheldForMax);
}

// A node that had yet to hear of the latest note may have put an earlier one over it.
bool Plant::needs_note(int64_t wall_ns) const {
  return !is_binding(wall_ns) ||
         leads(std::max(wall_ns, passed_->wall_ns), last_noted_ns_, kNoteEvery);
}

void Plant::note_passed(int64_t wall_ns, Callback<Status> done) {
  const Passed passed =
      is_binding(wall_ns) && passed_->wall_ns >= wall_ns ? *passed_ : Passed{wall_ns};
  replica_->submit(encode_entry(Note{kPassedRegister, wire::encode(passed)}), std::move(done));
}

// Or a node that restarts with a fast clock would take that time for a witness on its side.
void Plant::doubt_passed() {
  if (role() != LogRole::leader || !passed_ || passed_->is_doubted ||
      !leads(passed_->wall_ns, wall_ns(), SiteClock::kApartMax))
    return;
  const Passed doubted{passed_->wall_ns, true};
  replica_->submit(encode_entry(Note{kPassedRegister, wire::encode(doubted)}),
                   [](const Status&) {});
}

void Plant::hear_passed(std::string_view note) {
  const Result<Passed> heard = wire::decode<Passed>(note);
  if (!heard.ok()) return;
  last_noted_ns_ = heard->wall_ns;
  if (is_binding(heard->wall_ns) && heard->wall_ns < passed_->wall_ns) return;
  passed_ = *heard;
  heard->is_doubted ? clock_->forget_passed() : clock_->hear_passed(heard->wall_ns);
}

}  // namespace weir
