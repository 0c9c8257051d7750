// One replica's part in reading a chain through a majority, as the reader and as its peer.
//
// The reader pins its own synced position p, and only then asks both peers to confirm p and its
// hash on their disks. An open peer that stood at or below p when asked completes the read. If it
// stood higher, the reader waits to reach that, pins again, and takes any peer's confirmation.
// A peer that cannot reach p says where it stands. If that is on the reader's history, the other's
// confirmation will do. So three replicas that are stuck at three positions, as on full disks,
// answer from the middle one.
//
// If one peer is stuck behind and the other does not answer, the reader goes back to an earlier
// point: the furthest that a read with it may have shown, or the stuck peer's if that is later.
// Every read that has ended had one of the two. The stuck peer pledges to count that point as its
// own position from then on, so every later read knows of it too. Say that A and C agreed on 90
// before C died, A has gone on to 100, and B's disk is full at 40. A then answers as of 90, and B
// tells every later reader 90. In an office with witnesses, A first asks those for the point,
// unless it knows that one has noted it.
//
// Each side also takes over the other's `complete_through` once it has the position that goes with
// it. So a majority knows the time that a read gave, and no later read gives an earlier one.
// Retention's floors pass in the same way, so no read shows a row that an earlier one left out.
//
// One answer is nearly always enough, so the question to the second peer is held back until
// `hurry` or the next tick, and mostly never sent. To the rules above, that is only a slow message.
//
// Last, a third node notes the point, unless one has already (witness.h).
#pragma once

#include <list>
#include <set>

#include "office/cluster/requests.h"
#include "office/lag/complete_through.h"
#include "office/replica/attester.h"
#include "office/replica/shown_points.h"
#include "office/replica/testimony.h"
#include "query/sources.h"
#include "store/read/snapshot.h"
#include "store/upkeep/retention_control.h"

namespace weir::office {

class QuorumRead {
 public:
  class Reader {
   public:
    virtual ~Reader() = default;
    virtual ChainRef chain() const = 0;
    virtual std::vector<NodeName> peers() const = 0;
    // What `pin_own` would pin. That makes a snapshot, which takes time for each live span.
    virtual Position position() const = 0;
    virtual PinnedSource pin_own() const = 0;
    // Its status, but for a snapshot that ends earlier.
    virtual SourceStatus status_at(const Boundary& last, int64_t complete_through_ns) const = 0;
    // That of `pin_own`, which `vouch` raises.
    virtual std::optional<int64_t> complete_through_ns() const = 0;
    virtual void vouch(std::optional<int64_t> complete_through_ns) = 0;
    virtual CompleteThrough::Caveat caveat() const = 0;
    virtual DirectoryState directory_state() const = 0;
    virtual const NodeName& self() const = 0;
    // Whether it is through its gate, and may answer.
    virtual bool is_open() const = 0;
    // Whether it must hold still for a moment, while a lineage break is agreed.
    virtual bool is_frozen() const = 0;
    virtual RetentionControl& retention() const = 0;
  };

  static constexpr Duration kReadTimeout = 3s;

  QuorumRead(Runtime& runtime, Calls& calls, Attester& attester, Reader& reader,
             const OfficeStore& store)
      : runtime_(runtime),
        calls_(calls),
        attester_(attester),
        reader_(reader),
        testimony_(runtime, calls, store) {}
  // Reads in progress end with `unavailable`.
  ~QuorumRead();

  // A read that `may_give_way` fails early if both peers could answer sooner.
  void read(Callback<Result<PinnedSource>> done, bool may_give_way = false);
  // Fails each such read that has waited longer than a sound one does.
  void give_way(std::string_view why);
  void read_for_witness(Calls::Respond<ReadForWitness> respond);
  // The request's placement version is this replica's.
  void answer(const NodeName& from, const Confirm& request, Calls::Respond<Confirm> respond);
  // The same, while the store lacks a break that has been ruled. It can only pledge.
  Confirm::Reply answer_before_break(const Confirm& request);
  // Asks the second peer too, for the reads that have waited Sources::kHurryEvery.
  void hurry();
  // Call it when the store has advanced, and every tick.
  void advance();

  // Whether a read, here or on a peer, waits for this replica to advance.
  bool is_awaited() const;
  // Reads for nobody, or asks as a read would, to bring `dissenters` and `failure` up to date.
  void try_a_read();
  // Why the last read failed. Empty if it did not.
  const std::string& failure() const { return failure_; }
  // Where the last read ended, and its time, if that was at an earlier point.
  const std::optional<std::pair<Boundary, int64_t>>& held_at() const { return held_at_; }
  // Those whose hash differed from this replica's at the last comparison.
  const std::set<NodeName>& dissenters() const { return dissenters_; }

  // Adds what its reads have shown to its answer to a peer's gate. It has been open since
  // `opened_at`.
  void tell_gate(const Landmark& opened_at, Probe::Reply& reply) const;
  // No read that it took part in since it started has shown more.
  Landmark agreed() const;
  Position served() const { return finished_at_.position; }
  // What a peer has shown with its help, if it has yet to come so far.
  const std::optional<ReadPoint>& pledged() const { return shown_.pledged(); }
  // The peer has started again. An agreement with its earlier run, still on its way, no longer
  // counts.
  void forget_run_of(const NodeName& peer);
  // As ShownPoints::start_over.
  void start_over();

 private:
  // Short enough to ask again within a read, in case a message was lost. An answer that comes later
  // still counts, since a peer that is behind spends half of this time on waiting to catch up.
  static constexpr Duration kConfirmTimeout = 1s;

  enum class Asking : uint8_t { first, above_floor, earlier, pledge };
  struct PeersPoint {
    NodeName peer;
    ReadPoint point;
    Position on_disk;  // of one that is stuck
  };
  // All are of one moment, since the store may move on before a peer answers.
  struct Pin {
    PinnedSource source;
    CompleteThrough::Caveat caveat;
    std::vector<HiddenRows> expired;
    bool is_short_of_pledge = false;
  };
  struct Read {
    Callback<Result<PinnedSource>> done;  // empty for a trial
    Duration began{};
    std::vector<HiddenRows> expired;  // that it must leave out
    bool has_peers_expired = false;   // among them
    std::optional<PeersPoint> floor;  // the lower answer of the open peers, once there is one
    bool checking_floor = false;
    std::optional<PeersPoint> stuck;  // the furthest open peer that is stuck on this history
    bool asking_for_pledge = false;
    uint64_t placement_version = 0;                     // under which those were given
    std::map<NodeName, Duration> asking;                // and since when
    std::optional<std::pair<NodeName, Pin>> held_back;  // one of `asking`
    std::map<NodeName, std::string_view> obstacles;     // what each peer's last answer lacked
    std::set<NodeName> ahead;                           // the peers that were
    bool may_give_way = false;
    uint64_t moment = 0;       // at which it began, for the witnesses
    uint64_t attestation = 0;  // once it waits for one
    bool lacked_witness = false;
  };
  struct Question {
    NodeName from;
    Confirm request;
    Calls::Respond<Confirm> respond;
    std::optional<ReadPoint> open_at;
    Duration deadline{};
    SourceStatus status;  // with `open_at`
  };

  static ReadPoint point_of(const PinnedSource& pinned);

  Pin pin() const {
    return {reader_.pin_own(), reader_.caveat(), reader_.retention().hidden(),
            shown_.pledged().has_value()};
  }
  void advance_read(uint64_t id);
  std::string why_unfinished(const Read& read) const;
  void note_overdue(Read& read);
  void ask(uint64_t id, const NodeName& peer, const Pin& pinned, Asking asking);
  void take_agreement(uint64_t id, const NodeName& peer, const Pin& pinned, Asking asking,
                      const Confirm::Reply& reply);
  void attest(uint64_t id, const NodeName& peer, const ReadPoint& point, PinnedSource confirmed);
  uint64_t renumber(uint64_t id);
  void go_back_if_stuck(uint64_t id);
  std::optional<ReadPoint> point_to_go_back_to(const PeersPoint& stuck);
  void agree(const NodeName& peer, const ReadPoint& point, bool is_own_read);
  bool take_expired(Read& read, const Pin& pinned, const Confirm::Reply& open);
  bool expects_quick_answer(const std::vector<NodeName>& peers, Position position) const;
  void take_floor(uint64_t id, const NodeName& peer, const Confirm::Reply& stuck,
                  SnapshotPtr snapshot);
  void lower_floor(uint64_t id, const PeersPoint& open);
  void check_floor(uint64_t id, SnapshotPtr snapshot);
  void finish(uint64_t id, Result<PinnedSource> outcome);
  void redeem_pledge();
  void answer_questions();
  bool try_to_answer(Question& question);
  void compare(Question question, SnapshotPtr snapshot);
  Confirm::Reply reply_to(const Question& question, bool agrees) const;
  void note_opinion(const NodeName& peer, bool agrees, Position position);

  Runtime& runtime_;
  Calls& calls_;
  Attester& attester_;
  Reader& reader_;
  ShownPoints shown_;
  Testimony testimony_;
  NodeName spoken_for_;         // by that testimony
  Position witnessed_;          // a witness has noted so much
  std::set<NodeName> wanting_;  // the peers whose last answer could complete no read
  std::map<NodeName, uint64_t> starts_;
  std::pair<uint64_t, ReadPoint> attested_;  // last, and under which placement
  ReadPoint finished_at_;                    // of the read whose `done` is running
  uint64_t reads_begun_ = 0;
  std::map<uint64_t, Read> reads_;
  std::list<Question> questions_;
  std::set<NodeName> dissenters_;
  std::map<NodeName, Position> differed_at_;
  NodeName quickest_;  // the peer that completed the last read
  Position position_;  // the reader's, at the last `advance`
  Duration advanced_at_{};
  std::string failure_;
  std::optional<std::pair<Boundary, int64_t>> held_at_;
  Lifetime lifetime_;
};

}  // namespace weir::office
