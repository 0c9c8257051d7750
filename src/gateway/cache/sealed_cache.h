// One chain's finished sealed spans and their proofs, of whichever histories
// (docs/internals/formats/gateway.md). A proof often comes long before its span is solved, and
// sometimes after. Lives on the loop.
#pragma once

#include <map>
#include <set>

#include "base/environment.h"
#include "link/receive/shelf.h"

namespace weir::gateway {

class SealedCache {
 public:
  struct Entry {
    SpanOrigin origin;
    Duration log_time{};   // the plant's, when the proof came
    uint32_t signers = 0;  // a place in `signers_`
    bool has_proof = false;
    bool is_whole = false;
    bool is_synced = false;
    bool has_failed_a_sync = false;
    bool is_proof_synced = false;  // or that has been tried, while its span was unsolved
    bool is_writing = false;
    bool may_be_torn = false;  // an earlier process wrote it, and may not have synced it
    uint8_t failed_reads = 0;  // of it or its proof, since it was last found sound

    bool is_ready() const { return has_proof && is_whole; }
  };
  struct Hooks {
    std::function<void(const SpanId&)> ready;  // it can be sent, or has a new proof
    // Takes it off the shelf, on the solver's lane. Call `look` afterwards.
    std::function<void(const SpanId&)> unshelve;
  };

  SealedCache(Environment environment, std::string folder, Lane lane, Hooks hooks);

  // Call it first.
  void recover(Task done);

  const std::shared_ptr<FolderShelf>& shelf() const { return shelf_; }
  const std::map<SpanId, Entry>& spans() const { return spans_; }
  // Null unless it is ready.
  const Entry* find(const SpanId& span) const;
  uint64_t bytes() const { return bytes_; }

  // Takes in what has come to the shelf, or left it.
  void look();
  // Keeps the proof if it is the first, or has a further key, or `renews`.
  void note(const SpanProof& proof, Duration log_time, bool renews);
  // Tries again to write the first proofs that found no room, since their packets may have.
  void write_waiting_proofs();
  void remove(const SpanId& span);
  // Of the proofs that have no span.
  void retain_proofs(SpanFilter needed);

  // These two take a span that is ready. What proves damaged is removed.
  void read_proof(const SpanId& span, Callback<Result<SpanProof>> done);
  void check(const SpanProof& proof);
  // The same, once, for one that a power cut may have torn. Call it while the plant repeats it.
  void check_if_torn(const SpanId& span);
  // Whether those have failed to read it several times. It stays, since the disk may recover.
  bool is_unreadable(const SpanId& span) const;

  // Syncs the chosen ones of those that are ready. One whose sync has failed is written anew.
  // `with_unsolved` adds the proofs that have no span yet.
  void sync(SpanFilter chosen, bool with_unsolved);
  // The boundaries at which the live spans of this one end.
  void read_ends(const SpanId& span, Callback<std::set<Landmark>> done);

 private:
  struct Signers {
    std::set<KeyId> keys;
    bool by_packets = false;

    bool operator==(const Signers&) const = default;
  };
  // All that a start must know of a proof is in its file's name.
  struct ProofName {
    SpanOrigin origin;
    Duration log_time{};
    Signers signers;
  };

  std::string path_of(const SpanId& span, const ProofName& name) const;
  std::string proof_path(const SpanId& span) const;
  void list_proof(const SpanId& span, const ProofName& name);
  void remove_proof(const SpanId& span);
  void remove_file(std::string path);
  void note_failed_read(const SpanId& span);
  void changed(const SpanId& span);

  Environment environment_;
  std::string folder_;
  Lane lane_;
  Hooks hooks_;
  std::shared_ptr<FolderShelf> shelf_;
  std::map<SpanId, Entry> spans_;
  std::vector<Signers> signers_;
  std::set<SpanId> unsynced_;                                   // and ready
  std::set<SpanId> unsolved_;                                   // with a proof
  std::map<SpanId, std::pair<SpanProof, Duration>> unwritten_;  // with their log times
  uint64_t bytes_ = 0;
  bool syncing_ = false;
};

}  // namespace weir::gateway
