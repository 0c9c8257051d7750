// Makes a sealed file's bytes the same on every node. The link combines pieces of these files, so a
// new leader must go on with the very bytes that the last one sent.
//
// A node that has merged a seal proposes its fingerprint, and the first in the log wins. The store
// gives a file its name only with that fingerprint, so any file that a peer has is the right one. A
// node whose own bytes lost fetches a peer's. Nothing need be remembered: a node that lacks a file
// replays the log from before that seal.
//
// If no peer serves the winner for 10 s, as when its only holder has died, the node overrules it
// with a register. That outlives the log, so the holder learns of it however late it returns.
#pragma once

#include "plant/log/entry.h"
#include "plant/peer_reports.h"
#include "store/exchange/exchange.h"
#include "store/plant_store.h"

namespace weir {

// Followed by a seal's last position. The value is the fingerprint that has overruled the first.
inline constexpr std::string_view kSealPrefix = "seal/";

class SealAgreement {
 public:
  using Submit = std::function<void(SharedBytes entry, Callback<Status> done)>;

  SealAgreement(Runtime& runtime, PlantStore& store, SpanExchange& exchange,
                const PeerReports& reports, Submit submit);

  // A SealApprover.
  void approve(Position last, uint64_t fingerprint, Callback<bool> verdict);
  void applied(const Sealed& sealed);
  // For a register with kSealPrefix.
  void overruled(std::string_view name, std::string_view value);

  // Whether a merged seal waits for an entry to be applied.
  bool awaits_log() const { return proposals_ > 0; }
  // The overruled seals of which this node has the right file, for its report.
  std::map<Position, uint64_t> overruled_files() const;
  // Call now and then: swaps a file that was overruled for a peer's.
  void replace_overruled_files();

 private:
  struct Candidate {
    uint64_t fingerprint = 0;
    Callback<bool> verdict;
    Duration since{};
    bool busy = false;  // proposing or fetching
  };

  void poll();
  void pursue(Position last, Candidate& candidate);
  void propose(Position last, SharedBytes entry);
  std::optional<uint64_t> agreed(Position last) const;
  SpanPtr file_ending_at(Position last) const;

  Runtime& runtime_;
  PlantStore& store_;
  SpanExchange& exchange_;
  const PeerReports& reports_;
  Submit submit_;
  // All of these are by the seal's last position.
  std::map<Position, Candidate> candidates_;
  std::map<Position, uint64_t> first_;  // of the seals that are no files here yet
  std::map<Position, uint64_t> overruled_;
  size_t proposals_ = 0;
  Lifetime polling_;
  Lifetime lifetime_;
};

}  // namespace weir
