// How a Plant reads for a query, and tells up to what time that read is complete.
//
// A node that hears one peer has two clocks, and cannot see which is wrong. So each time that a
// query is given is in the log first, to within a second, and no later query gets an earlier one.
#include "base/wall.h"
#include "base/wire.h"
#include "plant/plant.h"

namespace weir {
namespace {

// Clocks that count as the same differ by as much.
bool are_close(int64_t one_ns, int64_t other_ns) {
  return add_saturating(std::min(one_ns, other_ns), Duration(1s).count()) >
         std::max(one_ns, other_ns);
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
    note_passed([present = Present{*snapshot, *began_ns},
                 done = std::move(done)](const Status& noted) mutable {
      noted.ok() ? done(std::move(present)) : done(noted);
    });
  });
}

// An earlier time is noted too, since all clocks may have been fast.
void Plant::note_passed(Callback<Status> done) {
  const std::optional<int64_t> passed_ns = clock_->passed_ns();
  if (!passed_ns || replica_->reports().peers().empty() ||
      (noted_passed_ns_ && are_close(*noted_passed_ns_, *passed_ns)))
    return done(ok());
  replica_->submit(encode_entry(Note{kPassedRegister, wire::encode(*passed_ns)}), std::move(done));
}

void Plant::hear_passed(std::string_view note) {
  const Result<int64_t> wall_ns = wire::decode<int64_t>(note);
  if (!wall_ns.ok()) return;
  noted_passed_ns_ = *wall_ns;
  clock_->hear_passed(*wall_ns);
}

}  // namespace weir
