// The time that a plant gives to its own queries, and to lines that have none.
//
// It gives one while two clocks agree, and never one below the last that it gave. So
// each such time is in the log first, to within a second. If the clocks fall behind it, either they
// are wrong or it was. It is then neither repeated nor lowered, but withheld until they reach it
// again, or until an operator accepts them.
#pragma once

#include "plant/replica/replica.h"
#include "plant/time/site_clock.h"
#include "query/sources.h"

namespace weir {

// The register with the time that was last given.
inline constexpr const char* kPassedRegister = "stated";
// The same of release 0.3.0, which lowered it with no command.
inline constexpr const char* kFormerPassedRegister = "passed";
// The register with the time from which lines are stamped again, after the clocks went back.
inline constexpr const char* kStampsRegister = "stamps-from";

class PlantTime {
 public:
  // Gives a snapshot with all that was saved before the call.
  using Read = std::function<void(Callback<Result<SnapshotPtr>>)>;

  PlantTime(SiteClock& clock, Replica& replica, Read read)
      : clock_(clock), replica_(replica), read_(std::move(read)) {}

  // `is_current`: the node has applied all that was saved before it started.
  void pin(bool is_current, Callback<Result<PinnedSource>> done);
  // Succeeds if an entry that is submitted in `done` may be stamped. `done` may run at once.
  void vouch_for_stamp(bool is_current, Callback<Status> done);
  // `unavailable` unless two clocks agree.
  Result<int64_t> agreed_ns() const;
  // As PlantHealth::stamp_lead. Empty if this node knows no second clock.
  std::optional<Duration> stamp_lead() const;
  // The act by which the time goes on from what the clocks now say.
  Result<Act> acceptance(const std::string& actor, const std::string& reason) const;
  // Takes each value of those registers.
  void hear(std::string_view name, std::string_view note);
  // Call twice a second.
  void watch();
  std::optional<Alarm> alarm() const;

 private:
  struct Passed {
    int64_t wall_ns = 0;
    uint64_t acceptances = 0;  // a time that has seen more of them outranks any other

    auto rank() const { return std::pair(acceptances, wall_ns); }
  };

  // As SiteClock::read, but an agreed time is a sure one.
  std::optional<TimeRange> read_surely() const;
  // As much of that time as two clocks have reached. No more may be noted, since every node states
  // what was noted.
  int64_t sure_part(int64_t agreed_ns) const;
  void try_to_pin(bool is_current, int tries_left, Callback<Result<PinnedSource>> done);
  void try_to_vouch(int tries_left, Callback<Status> done);
  SourceStatus status_of(TimeRange began, TimeRange now, Passed known) const;
  bool needs_note(int64_t wall_ns) const;
  void note(int64_t wall_ns, Callback<Status> done);

  SiteClock& clock_;
  Replica& replica_;
  Read read_;
  Passed passed_;  // the highest that the register has held
  Passed noted_;   // what it holds
  Passed stamps_from_;
  Lifetime lifetime_;
};

}  // namespace weir
