// Tells which chains may have a series with given names, so that a statement need ask no other.
//
// A term is the hash of one db, key, field, measurement or tag. The index lists the chains that
// have each term, and only grows. So it may name a chain too many, but misses none of the series
// that it covers. It is kept in memory only (journal/small-statements.md).
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <shared_mutex>

#include "query/protocol.h"

namespace weir {

using NameTerm = uint64_t;

// Of the series from `first` to before `end`. Sorted, and each once.
std::vector<NameTerm> terms_of(const Catalog& catalog, SeriesId first, SeriesId end);

// Thread-safe. Its user numbers the chains.
class ChainIndex {
 public:
  using Chain = uint32_t;

  // A term takes 10 to 20 bytes, and a series has about two of its own.
  static constexpr size_t kTermsMax = 40'000'000;

  explicit ChainIndex(size_t terms_max = kTermsMax) : terms_max_(terms_max) {}

  bool is_full() const { return size_ >= terms_max_; }
  void add(Chain chain, std::span<const NameTerm> terms);
  // Sorted. `match` must be indexed. It takes time by the rarest of its conditions.
  std::vector<Chain> find(const NameMatch& match) const;

 private:
  // A term that several chains have is an index into `lists`, with this added.
  static constexpr Chain kSeveral = Chain{1} << 31;

  // A term's top byte picks its shard, so that growing one table holds up readers only briefly.
  struct Shard {
    mutable std::shared_mutex mutex;
    absl::flat_hash_map<uint32_t, Chain> chains;  // by the term's lower half
    std::vector<std::vector<Chain>> lists;        // each sorted
  };

  // Shows `visit` the chains that have the term.
  template <class Visit>
  void with_chains_of(NameTerm term, Visit visit) const;

  const size_t terms_max_;
  std::atomic<size_t> size_ = 0;
  std::array<Shard, 256> shards_;
};

}  // namespace weir
