#include "query/points/chain_picker.h"

#include <algorithm>

namespace weir {
namespace {

// A chain that gains series all the time is visited meanwhile.
constexpr Duration kFetchPause = 200ms;

}  // namespace

auto ChainPicker::look_at(const PointsPtr& points) -> std::shared_ptr<const Outlook> {
  const std::scoped_lock lock(mutex_);
  if (last_ != nullptr && last_->points == points) return last_;
  auto outlook = std::make_shared<Outlook>(Outlook{points});
  outlook->by_number.resize(coverage_.size() + points->chains.size(), UINT32_MAX);
  for (uint32_t place = 0; place < points->chains.size(); ++place) {
    const Points::Chain& chain = points->chains[place];
    const Coverage fresh{.number = static_cast<ChainIndex::Chain>(coverage_.size())};
    Coverage& coverage =
        coverage_.try_emplace((*points->sources)[chain.source].source, fresh).first->second;
    outlook->by_number[coverage.number] = place;
    if (chain.point.trouble) outlook->troubled.push_back(place);
    const SeriesId covered =
        coverage.catalog_id == chain.point.catalog_id ? coverage.series_count : 0;
    if (chain.holder != nullptr && chain.point.series_count <= covered) continue;
    outlook->uncovered.push_back(place);
    if (chain.holder != nullptr) fetch_later(*points, chain, coverage);
  }
  return last_ = std::move(outlook);
}

std::vector<uint32_t> ChainPicker::pick(const Outlook& outlook, const NameMatch& match) const {
  std::vector<uint32_t> picked = outlook.uncovered;
  for (const ChainIndex::Chain number : index_.find(match)) {
    if (number < outlook.by_number.size() && outlook.by_number[number] != UINT32_MAX)
      picked.push_back(outlook.by_number[number]);
  }
  std::ranges::sort(picked);
  picked.erase(std::ranges::unique(picked).begin(), picked.end());
  return picked;
}

// Each holder has a lane, so that a silent one delays only its own chains.
void ChainPicker::fetch_later(const Points& points, const Points::Chain& chain,
                              Coverage& coverage) {
  if (index_.is_full() || monotonic_now() < coverage.next_fetch_at) return;
  coverage.next_fetch_at = Duration::max();
  TermsRequest request{{(*points.sources)[chain.source].source, chain.point.ticket},
                       coverage.catalog_id,
                       coverage.series_count};
  const std::string& url = chain.holder->url;
  threads_.run({fmt::format("{:15}{}", "names", url), Priority::query},
               [this, url, request = std::move(request), &coverage]() mutable {
                 fetch(url, std::move(request), coverage);
               });
}

void ChainPicker::fetch(const std::string& url, TermsRequest request, Coverage& coverage) {
  for (bool has_more = true; has_more && !index_.is_full();) {
    const Result<TermsReply> reply = fetch_(url, request);
    if (!reply.ok()) break;
    // The terms come first: whoever finds a series covered must then find its terms.
    index_.add(coverage.number, reply->terms);
    const std::scoped_lock lock(mutex_);
    coverage.catalog_id = request.catalog_id = reply->catalog_id;
    coverage.series_count = request.known = reply->series_count;
    last_.reset();
    has_more = reply->has_more;
  }
  const std::scoped_lock lock(mutex_);
  coverage.next_fetch_at = monotonic_now() + kFetchPause;
}

}  // namespace weir
