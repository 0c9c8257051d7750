// Picks the chains that a statement must visit, and keeps the node's index of names up to date.
//
// Each point says how many series its chain has. A chain with more than the index covers is visited
// whatever the index says, so no series is missed for being new. Its further names are then fetched
// in the background.
#pragma once

#include <mutex>

#include "base/lane_pool.h"
#include "query/names/chain_index.h"
#include "query/protocol.h"

namespace weir {

// Thread-safe. Chains are given as indexes into Points::sources.
class ChainPicker {
 public:
  // Blocks.
  using FetchTerms = std::function<Result<TermsReply>(const std::string& url, const TermsRequest&)>;

  // What is worked out once for all statements that have the same points.
  struct Outlook {
    PointsPtr points;
    std::vector<uint32_t> uncovered;  // by the index, or without a known point
    // Each chain's index, by its number in the index of names. UINT32_MAX if the points lack it.
    std::shared_ptr<const std::vector<uint32_t>> by_number;
  };

  explicit ChainPicker(FetchTerms fetch, size_t terms_max = ChainIndex::kTermsMax)
      : fetch_(std::move(fetch)), index_(terms_max) {}

  std::shared_ptr<const Outlook> look_at(const PointsPtr& points);
  // In order, those that may have a series that matches. `match` must be indexed.
  std::vector<uint32_t> pick(const Outlook& outlook, const NameMatch& match) const;

 private:
  struct Coverage {
    ChainIndex::Chain number = 0;
    // It has all the names of a point with these two. After a break, even one of no series has
    // some.
    uint64_t ruling = 0;
    std::optional<uint64_t> series = 0;
    // Where the last fetch has ended. After a lineage break, each replica has a catalog of its own.
    uint64_t catalog_id = 0;
    SeriesId known = 0;
    Duration next_fetch_at{};  // the maximum while one is under way
    size_t failures = 0;       // in a row. Each turns to the next replica
  };

  void number(const Locations& sources);
  void fetch_later(const SourceLocation& location, const ShownPoint& point, Coverage& coverage);
  void fetch(const std::string& url, TermsRequest request, Coverage& coverage);

  const FetchTerms fetch_;
  ChainIndex index_;
  std::mutex mutex_;
  std::map<std::string, Coverage> coverage_;  // by source; none is ever removed
  Locations numbered_;                        // what the next two are for
  std::vector<Coverage*> in_order_;
  std::shared_ptr<const std::vector<uint32_t>> by_number_;
  std::shared_ptr<const Outlook> last_;
  Duration look_again_at_{};  // even at the same points, for a fetch that is then due
  LanePool threads_;
};

}  // namespace weir
