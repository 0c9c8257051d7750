#include "office/intake/deferred_uploads.h"

#include <algorithm>
#include <bitset>

#include "base/hash.h"
#include "link/format/diode_file.h"

namespace weir::office {

// Tells new packets from repeats. It follows, by their labels alone, which shards a replica will be
// able to solve from the packets that have been let through.
class DeferredUploads::Sieve {
 public:
  explicit Sieve(std::vector<Runs> at_replicas) : at_replicas_(std::move(at_replicas)) {}

  ParkedFiles::Contents sift(std::string_view file, KeyId key) {
    const FileHead head = read_head_unverified(file);
    if (head.rejection) return {};
    if (stripes_.size() > kStripesKnownMax) stripes_.clear();
    const auto is_new = [&](const PacketLabel& label) { return !unknown_in(label, key).empty(); };
    const std::vector<Packet> sound = unpack(head, file, is_new).packets;

    const Manifest& manifest = head.manifest;
    ParkedFiles::Contents contents{fmt::format("{:020}-{:016x}", manifest.log_time.count(),
                                               checksum(file.substr(0, head.head_bytes)))};
    uint64_t offset = head.head_bytes;
    auto next = sound.begin();
    for (const PacketLabel& label : manifest.packets) {
      if (next != sound.end() && next->label == label) {
        if (learn(label, key)) contents.pieces[offset] = next->bytes;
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
  std::vector<Term> unknown_in(const PacketLabel& label, KeyId key) const {
    std::vector<Term> terms = label.terms;
    std::erase_if(terms, [&](const Term& term) {
      const auto has_it = [&](const Runs& kept) { return kept.covers(term.span.range); };
      if (!at_replicas_.empty() && std::ranges::all_of(at_replicas_, has_it)) return true;
      const auto stripe = stripes_.find({key, term.span, term.stripe});
      if (stripe == stripes_.end()) return false;
      const Shards& known =
          label.terms.size() == 1 ? stripe->second.plain : stripe->second.solvable;
      return known[term.shard] || known.count() >= term.span.data_shards;
    });
    return terms;
  }

  // Whether the packet is new.
  bool learn(const PacketLabel& label, KeyId key) {
    const std::vector<Term> unknown = unknown_in(label, key);
    if (unknown.size() == 1) {
      Stripe& stripe = stripes_[{key, unknown[0].span, unknown[0].stripe}];
      stripe.solvable.set(unknown[0].shard);
      if (label.terms.size() == 1) stripe.plain.set(unknown[0].shard);
    }
    return !unknown.empty();
  }

  std::vector<Runs> at_replicas_;
  // By key too, or a file under one that proves revoked would have stood in for a genuine one.
  std::map<std::tuple<KeyId, SpanLabel, uint32_t>, Stripe> stripes_;
};

DeferredUploads::DeferredUploads(Environment environment, ParkedFiles::Options options,
                                 ParkedFiles::Take take)
    : files_(environment, std::move(options), std::move(take)) {}

void DeferredUploads::note(const Destinations& destinations) {
  sieve_.reset();
  dropping_ = false;
  at_replicas_.clear();
  for (const Destination& replica : destinations.up) at_replicas_.push_back(replica.wants.kept);
}

void DeferredUploads::keep(SharedBytes file, KeyId key, Task done) {
  keep_read([file = std::move(file)] { return file; }, key, std::move(done));
}

void DeferredUploads::keep(std::shared_ptr<const File> file, KeyId key, Task done) {
  auto read = [file = std::move(file)]() -> Result<SharedBytes> {
    WEIR_ASSIGN(const uint64_t size, file->size());
    WEIR_ASSIGN(std::string bytes, file->read(0, std::min(size, kFileBytesMax)));
    return share(std::move(bytes));
  };
  keep_read(std::move(read), key, std::move(done));
}

void DeferredUploads::keep_read(std::function<Result<SharedBytes>()> read, KeyId key, Task done) {
  if (!sieve_) sieve_ = std::make_shared<Sieve>(at_replicas_);
  auto sift = [sieve = sieve_, read = std::move(read), key]() -> Result<ParkedFiles::Contents> {
    WEIR_ASSIGN(const SharedBytes file, read());
    return sieve->sift(*file, key);
  };
  files_.keep(std::move(sift), [this, done = std::move(done)](const Status& kept) mutable {
    dropping_ = !kept.ok();
    // The sieve may count on packets that did not reach the disk.
    if (dropping_) sieve_.reset();
    done();
  });
}

}  // namespace weir::office
