// Keeps the sealed packets that have crossed the diode until the replicas that want them have taken
// them, each at its own pace. What does not fit in memory waits on this node's disk, through
// restarts, or in its own replica (forwarder_solved.cc). Chains take turns, so one chain's catch-up
// cannot crowd out another's.
#pragma once

#include "base/alarm.h"
#include "base/metrics.h"
#include "office/cluster/backlogs.h"
#include "office/intake/destinations.h"
#include "office/intake/own_replicas.h"
#include "office/intake/packet_queue.h"

namespace weir::office {

class Forwarder {
 public:
  struct Options {
    std::string folder;
    uint64_t disk_bytes_max = 0;  // for each chain
    uint64_t memory_bytes_max = 256 << 20;
    OwnReplicas* own_replicas = nullptr;
  };

  Forwarder(Environment environment, const Roster& roster, Options options);

  // `directory` must stay until the next call.
  void adopt(const Directory& directory);
  // Ten times a second.
  void tick();

  // `queued` runs once the packets are within the bound on memory, or on the disk. `taken`, if
  // given, says whether a replica has had them all. Either may run before this returns.
  void send(const Origin& origin, std::vector<Packet> packets, Task queued, Callback<Status> taken);

  // Whether some replica of the chain is too far behind to be fed from memory.
  bool is_backlogged(const std::string& source) const;
  // By source, then by the replica that has yet to take them. Only where that has lasted.
  std::map<std::string, std::map<NodeName, uint64_t>> queued_bytes() const;
  // Each byte is counted once, in memory or on the disk, and each delivery once as in flight.
  void check_invariants() const;
  std::vector<Alarm> alarms() const;
  void report(Metrics& metrics) const;

 private:
  // Of one call of `send`, whose parcels share it.
  struct Outcome {
    size_t unqueued = 1;
    size_t untaken = 1;
    Task queued;
    Callback<Status> taken;
    bool sender_waits = static_cast<bool>(taken);  // and so still has the packets

    void note_queued() {
      if (--unqueued == 0) queued();
    }
    void note_fate(const Status& fate) {
      if ((--untaken == 0 || !fate.ok()) && taken) std::exchange(taken, nullptr)(fate);
    }
  };
  static constexpr uint64_t kParcelBytes = 2 << 20;

  enum class Place : uint8_t { memory, disk, own_replica };
  struct Waiting {
    Parcel parcel;
    Place place = Place::memory;
    uint64_t bytes = 0;
    uint64_t tags = 0;  // of the feeds that it is withheld from
    Duration since{};
    bool taken = false;  // by any replica
    bool was_set_aside = false;
    std::set<NodeName> settled;               // have taken it, want none of it, or had no room
    std::map<NodeName, std::string> no_room;  // why not
    std::set<NodeName> in_flight;
    std::shared_ptr<Outcome> outcome;
  };
  // One chain's packets on their way to one replica.
  struct Feed {
    uint64_t next = 0;  // all earlier parcels are settled or in flight
    uint64_t in_flight_bytes = 0;
    Duration retry_at{};
    bool stalled = false;      // its last delivery to end was refused, or got no answer
    uint64_t taken_bytes = 0;  // since the chain last had no parcel here
    // What has yet to leave, and since when. Measured at each tick.
    uint64_t queued_bytes = 0;
    Duration queued_since{};
    uint64_t tag = 0;  // a bit of its own, once a parcel has been withheld from it
    uint64_t withheld_through = 0;
  };
  struct Chain {
    std::unique_ptr<PacketQueue> queue;
    std::map<uint64_t, Waiting> parcels;  // by number
    uint64_t numbered = PacketQueue::kFirstNumber;
    uint64_t tags_given = 0;
    uint64_t parcels_on_disk = 0;
    Destinations destinations;
    std::vector<NodeName> holders;  // up or not
    std::map<NodeName, Feed> feeds;
    std::map<uint64_t, Parcel> set_aside;  // on the disk, since no replica had room
    Duration bring_back_at{};
    Duration landed_at{};    // the last parcel of a diode's
    Duration alone_since{};  // with such parcels here, and no files on another replica's node
    // After a split, the replicas are heard again one by one.
    Duration awaits_all_until = Duration::min();
  };
  struct Peer {
    uint64_t in_flight_bytes = 0;
    std::string last_served;
    Duration patience{};
    Duration room_at{};  // when the next parcel keeps within the rate that it asks for
    Duration doubled_at = Duration::min();
  };
  struct Delivery {
    std::string source;
    uint64_t number = 0;
    NodeName to;
    uint64_t bytes = 0;
    Duration sent_at{};
  };
  using Parcels = std::map<uint64_t, Waiting>;

  void recovered(const std::string& source, PacketQueue::Recovered parcels);
  void note_split(const std::string& source, Chain& chain);
  void locate(const std::string& source, Chain& chain);
  Waiting& begin_parcel(Chain& chain, Parcel parcel, Place place) const;
  void spill(const std::string& source, uint64_t number, const std::shared_ptr<Outcome>& outcome);
  void write_out(const std::string& source, uint64_t number,
                 const std::shared_ptr<Outcome>& outcome);
  bool make_room(const std::string& source, Chain& chain);
  bool is_third(const std::string& source, const NodeName& node) const;
  std::optional<double> room_towards(const NodeName& to) const;
  void pump(const NodeName& to);
  bool send_next(const std::string& source, Chain& chain, const NodeName& to);
  void finish(const BulkReceipt& receipt);
  void note_taken(const Delivery& delivery);
  bool release(Chain& chain, Parcels::iterator parcel);
  void sweep(Chain& chain);
  void erase(Chain& chain, Parcels::iterator parcel, const Status& fate);
  Waiting take_out(Chain& chain, Parcels::iterator parcel);
  void count_dropped(uint64_t bytes, const Status& why);

  // In forwarder_no_room.cc.
  static bool found_no_room(const Chain& chain, const Waiting& waiting);
  static void offer_again(Chain& chain, uint64_t number, Waiting& waiting);
  void set_aside(Chain& chain, Parcels::iterator parcel);
  void bring_back(Chain& chain);
  bool drop_set_aside(Chain& chain, const Status& why);

  // In forwarder_solved.cc.
  void measure_queues();
  bool lands_here_alone(const std::string& source, Chain& chain) const;
  void withhold_from_laggards(Chain& chain, uint64_t number, Waiting& waiting) const;
  void queue_solved(const std::string& source, Chain& chain);

  // In forwarder_report.cc.
  template <class Visit>
  void for_each_queue(Duration length, Visit visit) const;

  Environment environment_;
  const Roster& roster_;
  Options options_;
  const Directory* directory_ = nullptr;
  std::optional<Backlogs> backlogs_;  // as of the last tick, if any packet waits here
  std::map<std::string, Chain> chains_;
  std::map<NodeName, Peer> peers_;
  std::map<uint64_t, Delivery> deliveries_;  // in flight, by id
  std::map<uint64_t, Delivery> overdue_;     // given up, though a receipt may yet come
  uint64_t memory_bytes_ = 0;
  uint64_t lagging_bytes_ = options_.memory_bytes_max / 2;  // a longer queue makes a peer a laggard
  uint64_t spilled_bytes_ = 0;
  uint64_t set_aside_bytes_ = 0;
  uint64_t solved_bytes_ = 0;
  uint64_t dropped_bytes_ = 0;
  std::optional<std::pair<Duration, Status>> last_drop_;
};

}  // namespace weir::office
