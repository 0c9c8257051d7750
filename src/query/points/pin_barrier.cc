#include "query/points/pin_barrier.h"

#include "query/remote/group_pin.h"
#include "query/remote/hurry.h"
#include "query/remote/pinning.h"

namespace weir {
namespace {

// A round that is held up by one node or one chain does not hold up the next for longer.
constexpr Duration kWaitMax = 50ms;
// But each has a connection to every node, so where all are slow, statements must share more.
constexpr int kRoundsAtOnce = 2;
// Outlasts a round that waits for another chain. A snapshot keeps its files from being removed.
constexpr Duration kPinsKeptFor = 4s;

std::optional<SourceTrouble> trouble_of(const PinnedSource& pinned) {
  const bool has_breaks = !pinned.snapshot->breaks().empty();
  if (pinned.status.state == "live" && !pinned.status.withholds_time() && !has_breaks) return {};
  return SourceTrouble{pinned.status, has_breaks};
}

bool is_wanted(const WantedSources& wanted, const std::string& source) {
  return !wanted || std::ranges::binary_search(*wanted, source);
}

}  // namespace

SourcesRollCall::SourcesRollCall(Runtime& runtime, Sources& sources)
    : runtime_(runtime),
      sources_(sources),
      outcome_(begin_on_loop<Status, &Runtime::dispatch>(
          runtime, [&sources, number = number_](Callback<Status> done) {
            *number = sources.confirm_sources(std::move(done));
          })) {}

Status SourcesRollCall::await(const DirectoryStates& heard) {
  const auto hurry = [&sources = sources_, number = number_, heard] {
    sources.hurry_confirmation(*number, heard);
  };
  runtime_.dispatch(hurry);
  return hurried_outcome_of(outcome_, std::chrono::steady_clock::now(), 5s, runtime_, hurry);
}

PinBarrier::PinBarrier(Runtime& runtime, SharedPins& pins, ReplicaLinks& links, std::string own_url,
                       CatalogIdOf catalog_id_of)
    : runtime_(runtime),
      pins_(pins),
      links_(links),
      own_url_(std::move(own_url)),
      catalog_id_of_(std::move(catalog_id_of)),
      first_ticket_(runtime.random() / 2) {}

void PinBarrier::pass(const WantedSources& wanted, Callback<Result<PointsPtr>> done) {
  const std::scoped_lock lock(mutex_);
  Queue& queue = queues_[wanted];
  queue.waiting.push_back(std::move(done));
  if (queue.under_way == 0) begin_rounds(wanted, queue);
}

// Another round finds out when the chain is back.
bool PinBarrier::is_stuck(const WantedSources& wanted) {
  std::unique_lock lock(mutex_);
  if (std::ranges::none_of(stuck_, std::bind_front(is_wanted, std::cref(wanted)))) return false;
  const bool is_tried = queues_.contains(wanted);
  lock.unlock();
  if (!is_tried) pass(wanted, [](const Result<PointsPtr>& /*points*/) {});
  return true;
}

void PinBarrier::begin_rounds(const WantedSources& wanted, Queue& queue) {
  ++queue.under_way;
  queue.began_at = monotonic_now();
  threads_.run(fmt::format("{:15}{}", "barrier", ++conductors_),
               [this, wanted] { conduct_rounds(wanted); });
  if (!std::exchange(is_watching_, true)) runtime_.after(kWaitMax, [this] { watch(); });
}

void PinBarrier::conduct_rounds(const WantedSources& wanted) {
  std::unique_lock lock(mutex_);
  Queue& queue = queues_.at(wanted);
  while (!queue.waiting.empty()) {
    auto served = std::exchange(queue.waiting, {});
    const Duration began_at = queue.began_at = monotonic_now();
    lock.unlock();
    const Result<PointsPtr> points = conduct(wanted);
    for (auto& done : served) done(points);
    lock.lock();
    if (queue.under_way > 1 && queue.began_at != began_at) break;  // another has taken over
  }
  if (--queue.under_way == 0) queues_.erase(wanted);
}

// For as long as a round is under way or a pin is kept.
void PinBarrier::watch() {
  const Duration now = monotonic_now();
  std::vector<Kept> expired;
  const std::scoped_lock lock(mutex_);
  for (auto& [wanted, queue] : queues_) {
    if (!queue.waiting.empty() && queue.under_way < kRoundsAtOnce &&
        now - queue.began_at >= kWaitMax / 2) {
      begin_rounds(wanted, queue);
    }
  }
  for (auto kept = kept_.begin(); kept != kept_.end();) {
    if (now - kept++->second.at > kPinsKeptFor)
      expired.push_back(std::move(kept_.extract(std::prev(kept)).mapped()));
  }
  if (!expired.empty()) runtime_.on_lane("leases", [expired = std::move(expired)] {});
  is_watching_ = !queues_.empty() || !kept_.empty();
  if (is_watching_) runtime_.after(kWaitMax, [this] { watch(); });
}

Result<PointsPtr> PinBarrier::conduct(const WantedSources& wanted) {
  SourcesRollCall roll_call(runtime_, pins_.sources());
  Points points = gather(wanted);
  WEIR_TRY(roll_call.await(points.directories));
  if (!lists_the_same(*points.sources, *pins_.sources().published())) points = gather(wanted);
  note_stuck(points);
  return std::make_shared<const Points>(std::move(points));
}

Points PinBarrier::gather(const WantedSources& wanted) {
  Points points{pins_.sources().published()};
  std::vector<const SourceLocation*> locations;
  for (const SourceLocation& location : *points.sources) {
    if (!is_wanted(wanted, location.source)) continue;
    locations.push_back(&location);
    points.chains.push_back({static_cast<uint32_t>(&location - points.sources->data())});
  }
  NodeGroups groups(links_, locations);
  const auto request_for = [&](std::span<const size_t> members) {
    PointsRequest request;
    for (const size_t member : members) request.sources.push_back(locations[member]->source);
    return request;
  };
  const auto take = [&](std::span<const size_t> members, Result<PointsReply> reply) {
    if (!reply.ok() || reply->points.size() != members.size()) return;
    points.directories.merge(reply->directories);
    for (size_t index = 0; const size_t member : members) {
      Points::Chain& chain = points.chains[member];
      chain.point = std::move(reply->points[index++]);
      if (chain.point.ticket != 0)
        chain.holder = &locations[member]->replicas[groups.tried(member).value()];
    }
  };
  while (groups.regroup([&](size_t chain) { return points.chains[chain].holder != nullptr; })) {
    std::map<std::string_view, Result<ReplicaLinks::Call>> calls;
    for (const auto& [url, members] : groups.by_url()) {
      if (url != own_url_)
        calls.emplace(url, links_.call(url, request_for(members), groups.patience()));
    }
    if (const auto own = groups.by_url().find(own_url_); own != groups.by_url().end())
      take(own->second, pin(request_for(own->second)));
    for (const auto& [url, members] : groups.by_url()) {
      if (url != own_url_)
        take(members, ReplicaLinks::reply_to<PointsReply>(std::move(calls.at(url))));
    }
  }
  return points;
}

void PinBarrier::note_stuck(const Points& points) {
  const std::scoped_lock lock(mutex_);
  for (const Points::Chain& chain : points.chains) {
    const std::string& source = (*points.sources)[chain.source].source;
    if (chain.holder == nullptr) {
      stuck_.insert(source);
    } else {
      stuck_.erase(source);
    }
  }
}

PointsReply PinBarrier::pin(const PointsRequest& request) {
  std::unique_lock lock(mutex_);
  const PointTicket ticket = ++last_ticket_;
  lock.unlock();
  std::vector<std::optional<PinnedSource>> all = pin_each(runtime_, pins_, request.sources);
  PointsReply reply{std::vector<ChainPoint>(all.size())};
  std::vector<Kept> kept(all.size());  // and afterwards those that they replace
  const Duration now = monotonic_now();
  for (size_t index = 0; index < all.size(); ++index) {
    std::optional<PinnedSource>& pinned = all[index];
    if (!pinned) continue;
    reply.points[index] = {ticket, catalog_id_of_(*pinned->snapshot),
                           pinned->snapshot->series_count(), trouble_of(*pinned)};
    reply.directories.merge(pinned->directories);
    kept[index] = {ticket, now, std::make_shared<const PinnedSource>(*std::move(pinned))};
  }
  lock.lock();
  for (size_t index = 0; index < all.size(); ++index) {
    if (kept[index].pinned == nullptr) continue;
    if (Kept& last = kept_[request.sources[index]]; last.ticket < ticket)
      std::swap(last, kept[index]);
  }
  if (!std::exchange(is_watching_, true)) runtime_.after(kWaitMax, [this] { watch(); });
  lock.unlock();
  return reply;
}

std::shared_ptr<const PinnedSource> PinBarrier::snapshot_at(const ChainAt& chain) {
  const std::scoped_lock lock(mutex_);
  const auto kept = kept_.find(chain.source);
  if (kept == kept_.end() || chain.ticket <= first_ticket_ || chain.ticket > kept->second.ticket)
    return nullptr;
  return kept->second.pinned;
}

}  // namespace weir
