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
// Each of two nodes may be a second from the median.
constexpr Duration kClocksApartMax = 2s;
// Or one leap of the clocks would withhold the time for years.
constexpr Duration kWithheldForMax = Snapshot::kClockLeadMax;

bool leads(int64_t one_ns, int64_t other_ns, Duration by) {
  return one_ns > add_saturating(other_ns, by.count());
}

}  // namespace

void Plant::read_present(Callback<Result<Present>> done) { read_present(std::move(done), true); }

// The read returns all that was saved before it began, however old its last boundary is.
void Plant::read_present(Callback<Result<Present>> done, bool is_first_try) {
  read_whole([this, is_first_try, began_ns = clock_->passed_ns(), known_ns = noted_passed_ns_,
              done = std::move(done)](const Result<SnapshotPtr>& snapshot) mutable {
    if (!snapshot.ok()) return done(snapshot.status());
    // A later time has come meanwhile. An earlier query may have had it, but this snapshot need not
    // reach it.
    const bool is_outdated = noted_passed_ns_ != known_ns && noted_passed_ns_ > began_ns;
    if (is_first_try && (is_outdated || !began_ns)) return read_present(std::move(done), false);
    if (!began_ns) return done(unavailable("this node has yet to hear a peer's clock"));
    const int64_t now_ns = clock_->passed_ns().value_or(*began_ns);
    const int64_t latest_ns = std::max(*began_ns, now_ns);
    Present present{*snapshot, *began_ns};
    if (noted_passed_ns_ && !leads(latest_ns, *noted_passed_ns_, kNoteEvery) &&
        !leads(*noted_passed_ns_, latest_ns, kWithheldForMax)) {
      if (leads(*noted_passed_ns_, now_ns, kClocksApartMax))
        present.taken_back_ns = noted_passed_ns_;
      return done(std::move(present));
    }
    replica_->submit(
        encode_entry(Note{kPassedRegister, wire::encode(latest_ns)}),
        [present = std::move(present), done = std::move(done)](const Status& noted) mutable {
          noted.ok() ? done(std::move(present)) : done(noted);
        });
  });
}

void Plant::hear_passed(std::string_view note) {
  const Result<int64_t> wall_ns = wire::decode<int64_t>(note);
  if (!wall_ns.ok()) return;
  noted_passed_ns_ = *wall_ns;
  clock_->hear_passed(*wall_ns);
}

}  // namespace weir
