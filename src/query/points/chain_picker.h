// Picks the chains that a statement must visit, and keeps the node's index of names up to date.
//
// Each point says how many series its chain has. A chain with more than the index covers is visited
// whatever the index says, so no series is missed for being new. Its further names are then fetched
// in the background.
#pragma once

#include <mutex>

#include "base/lane_pool.h"
#include "query/names/chain_index.h"
#include "query/points/barrier.h"

namespace weir {

// Thread-safe. Chains are given as indexes into Points::chains.
class ChainPicker {
 public:
  // Blocks.
  using FetchTerms = std::function<Result<TermsReply>(const std::string& url, const TermsRequest&)>;

  // What is worked out once for all statements that have the same points.
  struct Outlook {
    PointsPtr points;
    std::vector<uint32_t> uncovered;  // by the index, or without a point
    std::vector<uint32_t> troubled;
    std::vector<uint32_t> by_number;  // as in the index; beyond `chains` for one that they lack
  };

  explicit ChainPicker(FetchTerms fetch, size_t terms_max = ChainIndex::kTermsMax)
      : fetch_(std::move(fetch)), index_(terms_max) {}

  std::shared_ptr<const Outlook> look_at(const PointsPtr& points);
  // In order, those that may have a series that matches. `match` must be indexed.
  std::vector<uint32_t> pick(const Outlook& outlook, const NameMatch& match) const;

 private:
  struct Coverage {
    ChainIndex::Chain number = 0;
    uint64_t catalog_id = 0;
    SeriesId series_count = 0;  // of that catalog
    Duration next_fetch_at{};   // the maximum while one is under way
  };

  void fetch_later(const Points& points, const Points::Chain& chain, Coverage& coverage);
  void fetch(const std::string& url, TermsRequest request, Coverage& coverage);

  const FetchTerms fetch_;
  ChainIndex index_;
  std::mutex mutex_;
  std::map<std::string, Coverage> coverage_;  // by source; none is ever removed
  std::shared_ptr<const Outlook> last_;
  LanePool threads_;
};

}  // namespace weir
