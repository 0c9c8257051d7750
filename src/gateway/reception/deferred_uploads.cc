#include "gateway/reception/deferred_uploads.h"

#include <algorithm>

#include "base/hash.h"
#include "base/wire.h"
#include "link/receive/slice_tally.h"

namespace weir::gateway {

// Tells new packets from repeats. It follows, by their labels alone, which shards a solver will be
// able to solve from the packets that have been let through.
class DeferredUploads::Sieve {
 public:
  // What one file has taught it.
  struct Learnt {
    uint64_t keys = 0;
    std::vector<Term> terms;
  };

  Result<ParkedFiles::Contents> sift(const FileBytes& file, std::string_view start, Owner owner,
                                     Learnt& learnt) {
    const Upload upload{.offer = {file}, .head = read_head_unverified(start)};
    const FileHead& head = upload.head;
    if (head.rejection) return ParkedFiles::Contents{};
    const uint64_t keys = checksum(wire::encode(head.signed_with));
    if (terms_.size() > kEntriesMax) terms_.clear();
    const auto is_new = [&](const PacketLabel& label) {
      return label.slice ? adds(*label.slice, keys) : !terms_.contains({keys, label.terms[0]});
    };
    if (tallies_[keys].entries() > kEntriesMax) tallies_.erase(keys);
    Unpacked unpacked = upload.unpack(is_new);
    WEIR_TRY(unpacked.unread);
    std::vector<Packet>& packets = unpacked.packets;
    learnt = {.keys = keys};
    std::erase_if(packets, [&](const Packet& packet) { return !learn(packet.label, learnt); });
    // A file's labels also say where spans lie in a stream, and each such listing has a proof.
    if (proved_.size() > kEntriesMax) proved_.clear();
    const size_t proved = proved_.size();
    for (const SpanProof& proof : head.proofs) {
      if (proof.span.kind == SpanKind::sealed) proved_.emplace(keys, proof.span.fingerprint);
    }
    if (packets.empty() && proved_.size() == proved) return ParkedFiles::Contents{};
    return ParkedFiles::Contents{fmt::format("{:020}-{:016x}", head.manifest.log_time.count(),
                                             checksum(start.substr(0, head.head_bytes))),
                                 FileParts::of(head, start, packets).pieces, owner};
  }

  // The file has found no room.
  void forget(const Learnt& learnt) {
    for (const Term& term : learnt.terms) terms_.erase({learnt.keys, term});
    tallies_.erase(learnt.keys);
    proved_.clear();
  }

 private:
  // About 15 MB. Forgetting only lets some repeats through.
  static constexpr size_t kEntriesMax = 100'000;

  bool adds(const Slice& slice, uint64_t keys) {
    return tallies_[keys].is_new(slice, [](const SpanId&) { return false; });
  }

  // Whether the packet is new.
  bool learn(const PacketLabel& label, Learnt& learnt) {
    const uint64_t keys = learnt.keys;
    if (label.slice) {
      const bool is_new = adds(*label.slice, keys);
      if (is_new) tallies_[keys].count(*label.slice);
      return is_new;
    }
    if (!terms_.emplace(keys, label.terms[0]).second) return false;
    learnt.terms.push_back(label.terms[0]);
    return true;
  }

  // By the set of keys too, or a file under one that proves revoked would have stood in for a file
  // that the next key has also signed.
  std::set<std::pair<uint64_t, Term>> terms_;
  std::map<uint64_t, SliceTally> tallies_;
  std::set<std::pair<uint64_t, uint64_t>> proved_;
};

DeferredUploads::DeferredUploads(Environment environment, ParkedFiles::Options options,
                                 ParkedFiles::Take take)
    : runtime_(environment.runtime), files_(environment, std::move(options), std::move(take)) {}

void DeferredUploads::start_over() {
  sieves_.clear();
  dropping_.clear();
}

DeferredUploads::Owner DeferredUploads::owner_of(std::string_view uploader, KeyId key) {
  return checksum(uploader, key);
}

bool DeferredUploads::make_room(std::map<std::string, DeferredUploads>& chains,
                                const std::string& source, const ParkedFiles::Need& need) {
  const std::map<Owner, uint64_t>& beside = chains.at(source).files_.bytes_by_owner();
  uint64_t most = (beside.contains(need.owner) ? beside.at(need.owner) : 0) + 2 * need.bytes;
  std::optional<std::pair<DeferredUploads*, Owner>> largest;
  for (auto& [name, chain] : chains) {
    if (need.is_at_bound && name != source) continue;
    for (const auto& [owner, bytes] : chain.files_.bytes_by_owner()) {
      if (bytes <= most) continue;
      most = bytes;
      largest = {&chain, owner};
    }
  }
  if (!largest) return false;
  const auto [chain, owner] = *largest;
  chain->dropping_.insert(owner);
  chain->sieves_.erase(owner);  // it counts on packets that will not be on the disk
  return chain->files_.drop_newest(owner, need.bytes);
}

void DeferredUploads::keep(const Upload& upload, Owner owner, Callback<Status> done) {
  std::shared_ptr<Sieve>& sieve = sieves_[owner];
  if (!sieve) sieve = std::make_shared<Sieve>();
  const auto learnt = std::make_shared<Sieve::Learnt>();
  auto sift = [sieve, learnt, file = upload.offer.file, start = upload.start, owner] {
    return sieve->sift(file, start, owner, *learnt);
  };
  files_.keep(std::move(sift),
              [this, owner, sieve, learnt, done = std::move(done)](const Status& kept) mutable {
                dropping_.erase(owner);
                if (!kept.ok()) {
                  dropping_.insert(owner);
                  runtime_.on_lane(files_.lane(), [sieve, learnt] { sieve->forget(*learnt); });
                }
                done(kept);
              });
}

}  // namespace weir::gateway
