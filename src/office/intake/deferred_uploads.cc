#include "office/intake/deferred_uploads.h"

#include <algorithm>
#include <bitset>

#include "base/hash.h"
#include "base/wire.h"
#include "link/format/diode_file.h"

namespace weir::office {

// Tells new packets from repeats. It follows, by their labels alone, which shards a replica will be
// able to solve from the packets that have been let through.
class DeferredUploads::Sieve {
 public:
  explicit Sieve(std::vector<Runs> at_replicas) : at_replicas_(std::move(at_replicas)) {}

  ParkedFiles::Contents sift(std::string_view file, Owner owner) {
    const FileHead head = read_head_unverified(file);
    if (head.rejection) return {};
    const uint64_t keys = checksum(wire::encode(head.signed_with));
    if (stripes_.size() > kStripesKnownMax) stripes_.clear();
    const auto is_new = [&](const PacketLabel& label) { return !unknown_in(label, keys).empty(); };
    const std::vector<Packet> sound = unpack(head, file, is_new).packets;

    const Manifest& manifest = head.manifest;
    ParkedFiles::Contents contents{fmt::format("{:020}-{:016x}", manifest.log_time.count(),
                                               checksum(file.substr(0, head.head_bytes)))};
    contents.owner = owner;
    uint64_t offset = head.head_bytes;
    auto next = sound.begin();
    for (const PacketLabel& label : manifest.packets) {
      if (next != sound.end() && next->label == label) {
        if (learn(label, keys)) contents.pieces[offset] = next->bytes;
        ++next;
      }
      offset += label.size_bytes();
    }
    if (contents.pieces.empty()) return {};
    contents.pieces[0] = share(std::string(file.substr(0, head.head_bytes)));
    return contents;
  }

 private:
  // About 15 MB. Forgetting only lets some repeats through.
  static constexpr size_t kStripesKnownMax = 100'000;

  using Shards = std::bitset<kShardsMax>;
  struct Stripe {
    Shards solvable;
    Shards plain;
  };

  // A packet of several terms is of use only to a replica that still has the others by then. So it
  // never stands in for a plain one.
  std::vector<Term> unknown_in(const PacketLabel& label, uint64_t keys) const {
    std::vector<Term> terms = label.terms;
    std::erase_if(terms, [&](const Term& term) {
      const auto has_it = [&](const Runs& kept) { return kept.covers(term.span.range); };
      if (!at_replicas_.empty() && std::ranges::all_of(at_replicas_, has_it)) return true;
      const auto stripe = stripes_.find({keys, term.span, term.stripe});
      if (stripe == stripes_.end()) return false;
      const Shards& known =
          label.terms.size() == 1 ? stripe->second.plain : stripe->second.solvable;
      return known[term.shard] || known.count() >= term.span.data_shards;
    });
    return terms;
  }

  // Whether the packet is new.
  bool learn(const PacketLabel& label, uint64_t keys) {
    const std::vector<Term> unknown = unknown_in(label, keys);
    if (unknown.size() == 1) {
      Stripe& stripe = stripes_[{keys, unknown[0].span, unknown[0].stripe}];
      stripe.solvable.set(unknown[0].shard);
      if (label.terms.size() == 1) stripe.plain.set(unknown[0].shard);
    }
    return !unknown.empty();
  }

  std::vector<Runs> at_replicas_;
  // By the set of keys too, or a file under one that proves revoked would have stood in for a file
  // that the next key has also signed.
  std::map<std::tuple<uint64_t, SpanLabel, uint32_t>, Stripe> stripes_;
};

DeferredUploads::DeferredUploads(Environment environment, ParkedFiles::Options options,
                                 ParkedFiles::Take take)
    : files_(environment, std::move(options), std::move(take)) {}

void DeferredUploads::note(const Destinations& destinations) {
  sieves_.clear();
  dropping_.clear();
  at_replicas_.clear();
  for (const Destination& replica : destinations.up) at_replicas_.push_back(replica.wants.kept);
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
  chain->note_dropped(owner);
  return chain->files_.drop_newest(owner, need.bytes);
}

// The sieve may count on packets that are not on the disk.
void DeferredUploads::note_dropped(Owner owner) {
  dropping_.insert(owner);
  sieves_.erase(owner);
}

void DeferredUploads::keep(SharedBytes file, Owner owner, Task done) {
  std::shared_ptr<Sieve>& sieve = sieves_[owner];
  if (!sieve) sieve = std::make_shared<Sieve>(at_replicas_);
  auto sift = [sieve, file = std::move(file), owner]() -> Result<ParkedFiles::Contents> {
    return sieve->sift(*file, owner);
  };
  files_.keep(std::move(sift), [this, owner, done = std::move(done)](const Status& kept) mutable {
    dropping_.erase(owner);
    if (!kept.ok()) note_dropped(owner);
    done();
  });
}

}  // namespace weir::office
