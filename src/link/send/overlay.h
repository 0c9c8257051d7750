// Repeats the sealed spans of the window, so that an outage heals in proportion to its length
// (docs/internals/link.md). It knows the spans only by their sizes, and answers with shards' names.
//
// A new span first flies plain, or no office could cancel it. It then joins one of three lanes,
// each a Nest. The lanes take turns to send a packet, and stay a round apart. So an office that
// lacks everything solves a third of it in each round, and never has all its work at once. Before
// a span leaves the window, it has its LastChance.
#pragma once

#include "link/plan/plan.h"
#include "link/send/last_chance.h"
#include "link/send/nest.h"

namespace weir {

class Overlay {
 public:
  static constexpr size_t kLanes = kOuterRounds;

  struct Cursor {
    Position joined;                  // the spans up to here are in the lanes
    std::vector<Nest::Cursor> lanes;  // none, to begin a new turn
  };
  struct FirstFlights {
    Position flown;
    PartlySent next;
  };
  struct Sealed {
    Position last;
    uint64_t seal = 0;  // its number, which picks its lane
    Duration sealed_at{};
    uint64_t size_bytes = 0;
  };

  // Add the spans that were in the window when `cursor` was taken, to go on from there.
  Overlay(const Plan& plan, const Cursor& cursor);

  // In order of position.
  void add(const Sealed& span);
  // The spans up to `position` need no first flight: they have had one, or will in a backlog.
  void count_as_flown(Position position);
  // Forgets the spans up to `position`, even in mid-flight.
  void expire(Position position);
  // `time_left` says how much longer a span that was sealed at some log time stays in the window.
  void begin_last_chances(const std::function<Duration(Duration)>& time_left);

  SealedDemand demand(Duration now) const;
  // Call it before `earn`, and again as the demand changes.
  void set_pace(const SealedPace& pace, Duration now);
  void earn(Duration elapsed);
  // How far it is behind its pace, in seconds; not positive if it may not send.
  double owed_s() const { return to_seconds(owed_); }

  // The terms of the next packet. Empty if there is nothing to send, which forfeits what is owed.
  std::vector<ShardName> next();
  // A shard to send plain, besides those packets. Empty if none is due.
  std::optional<ShardName> next_last_chance() { return last_chance_.next(); }

  // The age of the oldest span among the youngest `share` of the shards.
  Duration age_of_youngest(double share) const;
  // The spans up to here have had their first flight.
  Position flown() const { return flown_; }
  Cursor cursor() const;
  // Without this, a new sender makes the first flights after Cursor::joined anew.
  FirstFlights first_flights() const;
  void go_on_from(const FirstFlights& earlier);

 private:
  struct Entry {
    Sealed span;
    SpanLabel cut;
    uint32_t parity_shards = 0;
    Duration joins_at{};  // once it has flown

    uint64_t shards() const { return cut.stripes() * (cut.data_shards + parity_shards); }
  };

  std::deque<Entry>::iterator first_after(Position position);
  void join(const Entry& entry);
  std::vector<ShardName> next_of_first_flight();
  std::vector<ShardName> next_of_lanes();
  void stagger_lanes();

  const Plan& plan_;
  std::deque<Entry> spans_;
  std::vector<Nest> lanes_;
  Nest::Shape shape_;
  uint64_t lane_turns_ = 0;
  Position joined_;
  Position flown_;

  struct Flight {
    Position last;
    uint32_t shard_bytes = 0;
    StripeList stripes;
    Sweep sweep;
  };
  std::optional<Flight> first_flight_;
  PartlySent inherited_;
  double first_flights_due_ = 0.5;  // packets

  LastChance last_chance_;
  Position leaving_;  // the spans up to here have begun their last chance

  SealedPace pace_;
  Duration now_{};
  Duration owed_{};
  uint64_t last_cost_bytes_ = 0;
};

}  // namespace weir
