// Which of the histories that claim a replica's source it follows. The chain is forked while two
// heads contradict each other, or one the store, and no ruling has chosen.
//
// fork_watch.cc judges manifests, fork_watch_spans.cc spans, and fork_watch_checks.cc compares
// heads with the disk. fork_watch_rulings.cc says what an operator can choose.
#pragma once

#include <deque>

#include "link/format/span_proof.h"
#include "office/cluster/directory.h"
#include "office/lag/manifest_tracker.h"
#include "office/lineage/head_check.h"

namespace weir::office {

struct ForkMemory {
  std::optional<Fork> fork;
  // Only from release 0.3.0 and earlier, which kept one head: the furthest since so many rulings.
  uint64_t rulings = 0;
  Descent furthest;
};

// Lives on the loop, and may be destroyed at any time.
class ForkWatch {
 public:
  enum class Claim : uint8_t {
    own,
    rival,
    retired,  // a ruling has set that history aside
  };
  // The boundaries of the history that the store is to take, and of all others.
  struct Paths {
    Landmarks followed;
    Landmarks others;
  };

  // The references are the replica's own members.
  ForkWatch(Runtime& runtime, const OfficeStore& store, const SourceRecord& record,
            const ManifestTracker& hearing, const SpanTree& tree)
      : runtime_(runtime), store_(store), record_(record), manifests_(hearing), tree_(tree) {}

  // Call it once the record and the tree are there.
  void start(ForkMemory memory, const std::vector<SignedHead>& heads);
  // Declares a fork for a rival. One that has `waited` does not show that its plant still sends.
  Claim judge(const Manifest& manifest, bool waited);
  // Whose a span is. Empty while it had better wait for its sender's manifest. This and `store_has`
  // learn nothing, so the origin need not be signed.
  std::optional<Claim> judge(const SpanOrigin& origin);
  // For a span that is not claimed as the chain's own: whether some era has its rows all the same.
  bool store_has(const SpanId& span, const SpanOrigin& origin) const;
  // A proof shows that the history at `origin` has that span.
  void note_sent(const SpanId& span, const SpanOrigin& origin);
  void learn(const std::vector<SignedHead>& heads);
  // Until `trust_own_order`, a replica that has just started takes its peers' word for which
  // history came first. Its disk may have lost the one that they had heard.
  void learn_from_peer(const std::vector<SignedHead>& heads);
  void trust_own_order() { trusts_own_order_ = true; }
  // Call it when the tree has changed, and at least twice a second. May read the disk.
  void look();
  void declare(std::string evidence);
  void adopt(const std::optional<Fork>& peers_fork);
  // Call it when the record has changed, or the store's breaks.
  void heed_rulings();

  const std::optional<Fork>& fork() const { return fork_; }
  const Heads& heads() const { return heads_; }
  std::vector<SignedHead> signed_heads() const;
  // Whether every head has been checked against the store as it is now.
  bool is_settled() const;
  // Whether files of another history than the chain's own are coming.
  bool hears_another() const;
  // Whether the store contradicts the history that the last ruling chose.
  bool is_astray() const;
  Paths paths() const;
  // The furthest head of the history that is followed, or null.
  const Manifest* furthest_own() const;
  // The held spans that the plant which is being heard would long have reached, were they its own.
  Landmarks overdue() const;
  // Empty unless a rival is known, and has been checked. While a new lineage is pending, it is for
  // the history that was chosen.
  std::optional<Successor> successor() const;
  // The same for each other rival, which a ruling follows only if the operator names it.
  std::vector<Successor> further_successors() const;
  // What a dismissal could keep, the first by default.
  std::vector<Choice> choices() const;

 private:
  // Two histories that were both heard within this are both being sent.
  static constexpr Duration kContestedWithin = 2s;
  static constexpr Duration kRetiredHeardFor = 10s;

  struct Heard {
    uint64_t session = 0;
    Duration log_time{};
    Duration at{};
    Position position;  // of the store
  };
  struct Beginning {
    Descent rival;
    std::optional<int64_t> wall_ns;
  };

  bool has_ruled_breaks() const { return store_.breaks().size() == record_.breaks.size(); }
  bool is_choosing() const { return record_.pending_break && record_.pending_break->followed; }
  bool has_set_any_aside() const { return record_.path.head.head.position > Position{}; }
  Head& add(SignedHead head);
  void vouch_for_held(const Landmarks& ends);
  void vouch_for_held_runs();
  void vouch_for_headless_runs();
  void credit_to_its_sender(const Head& rival);
  std::vector<SignedHead> heads_by_senders(const std::vector<const Head*>& old,
                                           const std::vector<const Head*>& others) const;
  std::vector<SignedHead> heads_by_hashes(const Head& old,
                                          const std::vector<const Head*>& others) const;
  std::vector<SignedHead> heads_by_place(const Head& rival, const Head& old,
                                         const std::vector<const Head*>& others) const;
  std::vector<Descent> headless_ends(const std::function<bool(const TreeSpan&)>& counts) const;
  bool is_retired(uint64_t epoch, Position head) const;
  bool is_in_an_ended_era(uint64_t epoch) const;
  bool may_have_been_ended(const Head& head) const;
  Position parted_by() const;
  bool parts_in_a_gap(const Head& head) const;
  void stand(Head& head);
  void weigh(const Head& head);
  Claim claim_of(const Head& head) const;
  Position stored_through(const SpanOrigin& origin) const;
  bool is_still_sent(const Manifest& retired);
  bool needs_a_check(const Head& head) const;
  void check();
  void note(Head& head, HeadFinding finding);
  void note_beginning(const Head& rival);
  void look_for_overdue_spans();
  void tidy();
  Landmarks named_by_the_record() const;
  const Head* own() const;
  const Head* rival() const;
  std::vector<const Head*> rivals() const;
  std::optional<Successor> successor_for(const Head& next) const;

  Runtime& runtime_;
  const OfficeStore& store_;
  const SourceRecord& record_;
  const ManifestTracker& manifests_;
  const SpanTree& tree_;
  Heads heads_;
  std::optional<Fork> fork_;
  std::optional<Beginning> beginning_;  // as the rival's first files showed it
  std::deque<Heard> retired_heard_;     // the last file of each second in which some came
  std::optional<Duration> other_heard_at_;
  std::map<uint64_t, Duration> unheard_epochs_;  // since when their spans have been coming
  std::map<Landmark, SpanOrigin> senders_;       // of the spans that came without a known head
  uint64_t last_heard_ = 0;                      // the id of a head
  uint64_t rulings_ = 0;
  size_t breaks_ = 0;
  bool checking_ = false;
  bool trusts_own_order_ = false;
  Duration next_check_at_ = Duration::min();
  Lifetime lifetime_;
};

}  // namespace weir::office
