// All that a replica knows of the plant's sealed bytes: whole spans, and the shards of others.
// A stripe with enough shards gives the rest, and a span with all its stripes goes to the shelf.
// Blocks, and belongs to one lane.
#pragma once

#include <list>
#include <set>
#include <span>

#include "link/receive/leftovers.h"
#include "link/receive/partial_span.h"
#include "link/receive/shelf.h"

namespace weir {

class KnownShards {
 public:
  // How much one shard has made known.
  enum class Gain : uint8_t { shard, stripe };

  KnownShards(FileSystem& fs, SpanShelf& shelf, const std::string& folder);

  // Call it first.
  Status recover();

  bool knows(const Term& term) const;

  // XORs a known shard into `sum`. If that fails, the shard is no longer known.
  Status cancel(const Term& term, std::string& sum);
  // Takes a shard that is not known. `cancelled` are the terms that were XORed out to find it: if
  // its span fails its checksums, their files are checked.
  Result<Gain> learn(const Term& term, std::string_view bytes, std::span<const Term> cancelled);

  // Of the spans that are not whole yet.
  void retain(SpanFilter wanted);
  void add_to(Leftovers& leftovers) const;
  // Drops the middle one of them and `label`, unless that is `label`. Both ends must be able to
  // finish: the nearest span fills the gap, but in the overlay only the furthest is sure to be
  // solvable, and the others are solved with it.
  bool make_room_for(const SpanLabel& label);
  bool has_begun(const SpanLabel& label) const { return partials_.contains(label); }
  size_t partial_spans() const { return partials_.size(); }
  uint64_t partial_bytes() const { return partial_bytes_; }

  uint64_t rebuilt_shards() const { return rebuilt_shards_; }
  // Whose shards did not give a sound span.
  uint64_t failed_spans() const { return failed_spans_; }

 private:
  struct Partial {
    PartialSpan span;
    std::set<SpanId> cancelled;  // the spans that its shards rest on
  };
  using Partials = std::map<SpanLabel, Partial>;  // nearest first
  struct Parity {
    SpanLabel span;
    uint32_t stripe = 0;
    std::vector<std::string> shards;
  };

  Status read(const Term& term, uint64_t offset, size_t size);
  Status cancel_made_parity(const Term& term, std::string& sum);
  void finish(Partials::iterator partial);
  void check(const SpanId& other);
  Partials::iterator drop(Partials::iterator partial);

  FileSystem& fs_;
  SpanShelf& shelf_;
  std::string partial_folder_;
  Partials partials_;
  uint64_t partial_bytes_ = 0;
  std::list<Parity> parity_;  // made lately, the newest first
  uint64_t parity_bytes_ = 0;
  uint32_t parity_count_ = 1;  // the most that a stripe has been seen to have
  std::string buffer_;
  uint64_t rebuilt_shards_ = 0;
  uint64_t failed_spans_ = 0;
};

}  // namespace weir
