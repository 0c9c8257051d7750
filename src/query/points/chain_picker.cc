#include "query/points/chain_picker.h"

#include <algorithm>

namespace weir {
namespace {

// A chain that gains series all the time is visited meanwhile.
constexpr Duration kFetchPause = 200ms;
// Each fetch waits for the holder's loop, and a thousand chains may be due at once.
constexpr uint32_t kLanesPerHolder = 8;

bool has_breaks(const Points& points, uint32_t chain) {
  const auto found = std::ranges::lower_bound(points.troubled, chain, {}, &TroubledSource::source);
  return found != points.troubled.end() && found->source == chain && found->trouble.has_breaks;
}

}  // namespace

void ChainPicker::number(const Locations& sources) {
  numbered_ = sources;
  in_order_.clear();
  std::vector<uint32_t> by_number(coverage_.size() + sources->size(), UINT32_MAX);
  for (const SourceLocation& location : *sources) {
    const Coverage fresh{.number = static_cast<ChainIndex::Chain>(coverage_.size())};
    Coverage& coverage = coverage_.try_emplace(location.source, fresh).first->second;
    by_number[coverage.number] = in_order_.size();
    in_order_.push_back(&coverage);
  }
  by_number_ = std::make_shared<const std::vector<uint32_t>>(std::move(by_number));
}

auto ChainPicker::look_at(const PointsPtr& points) -> std::shared_ptr<const Outlook> {
  const std::scoped_lock lock(mutex_);
  if (last_ != nullptr && last_->points == points &&
      (last_->uncovered.empty() || monotonic_now() < look_again_at_))
    return last_;
  look_again_at_ = monotonic_now() + kFetchPause;
  if (numbered_ != points->sources) number(points->sources);
  auto outlook = std::make_shared<Outlook>(Outlook{.points = points, .by_number = by_number_});
  for (uint32_t chain = 0; chain < points->shown.size(); ++chain) {
    // A point counts the series of one era. Under one ruling it may pass through several, so the
    // count can fall, or stand still while names are added.
    if (has_breaks(*points, chain)) {
      outlook->uncovered.push_back(chain);
      continue;
    }
    const ShownPoint& shown = points->shown[chain];
    Coverage& coverage = *in_order_[chain];
    if (shown.standing != board::Standing::inherited && shown.ruling == coverage.ruling &&
        shown.point.series <= coverage.series)
      continue;
    outlook->uncovered.push_back(chain);
    if (shown.standing == board::Standing::shown) fetch_later((*numbered_)[chain], shown, coverage);
  }
  return last_ = std::move(outlook);
}

std::vector<uint32_t> ChainPicker::pick(const Outlook& outlook, const NameMatch& match) const {
  const std::vector<uint32_t>& by_number = *outlook.by_number;
  std::vector<uint32_t> picked = outlook.uncovered;
  for (const ChainIndex::Chain number : index_.find(match)) {
    if (number < by_number.size() && by_number[number] != UINT32_MAX)
      picked.push_back(by_number[number]);
  }
  std::ranges::sort(picked);
  picked.erase(std::ranges::unique(picked).begin(), picked.end());
  return picked;
}

// Each holder has lanes of its own, so that a silent one delays only its own chains.
void ChainPicker::fetch_later(const SourceLocation& location, const ShownPoint& point,
                              Coverage& coverage) {
  if (coverage.next_fetch_at == Duration::max() || index_.is_full() || location.replicas.empty() ||
      monotonic_now() < coverage.next_fetch_at)
    return;
  coverage.next_fetch_at = Duration::max();
  // A ruling may give the same ids to other names.
  if (point.ruling != coverage.ruling) coverage.known = 0;
  TermsRequest request{{location.source, point}, coverage.catalog_id, coverage.known};
  const std::string& url = location.replicas[coverage.failures % location.replicas.size()].url;
  threads_.run(
      {fmt::format("{:15}{} {}", "names", url, coverage.number % kLanesPerHolder), Priority::query},
      [this, url, request = std::move(request), &coverage]() mutable {
        fetch(url, std::move(request), coverage);
      });
}

void ChainPicker::fetch(const std::string& url, TermsRequest request, Coverage& coverage) {
  bool is_whole = false;
  while (!is_whole && !index_.is_full()) {
    const Result<TermsReply> reply = fetch_(url, request);
    if (!reply.ok()) break;
    // The terms come first: whoever finds a series covered must then find its terms.
    index_.add(coverage.number, reply->terms);
    request.catalog_id = reply->catalog_id;
    request.known = reply->series_count;
    is_whole = !reply->has_more;
  }
  const std::scoped_lock lock(mutex_);
  coverage.catalog_id = request.catalog_id;
  coverage.known = request.known;
  if (std::exchange(coverage.ruling, request.chain.point.ruling) != coverage.ruling)
    coverage.series.reset();
  if (is_whole)
    coverage.series = std::max(coverage.series.value_or(0), request.chain.point.point.series);
  coverage.failures = is_whole ? 0 : coverage.failures + 1;
  coverage.next_fetch_at = monotonic_now() + kFetchPause;
  last_.reset();
}

}  // namespace weir
