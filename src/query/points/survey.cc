#include "query/points/survey.h"

#include <absl/cleanup/cleanup.h>

#include <condition_variable>

#include "query/delivery.h"

namespace weir {
namespace {

constexpr Duration kPollInterval = 50ms;
// They have the node's own priority, so a crowd of them would keep the processor from its loop.
constexpr int kOwnScansMax = 4;
// A statement over more is spread evenly over the nodes, which then scan side by side.
constexpr size_t kNearChainsMax = 16;

// A source may refuse a scan for what it has yet to deliver, even one that has no such series.
bool may_refuse(const SourceStatus& status, const PinRequest& statement) {
  if (!status.withholds_time()) return false;
  if (!statement.early_scan) return true;
  ScanRequest scan = *statement.early_scan;
  return !fit_to_delivery(delivered_now(status, statement.now_ns), scan.kind, scan.selection).ok();
}

std::vector<uint32_t> indexes_of(const std::vector<std::string>& names,
                                 const std::vector<SourceLocation>& sources) {
  std::vector<uint32_t> indexes;
  for (const std::string& name : names) {
    const auto found = std::ranges::lower_bound(sources, name, {}, &SourceLocation::source);
    if (found != sources.end() && found->source == name) indexes.push_back(found - sources.begin());
  }
  return indexes;
}

}  // namespace

// One try at each chain that is due. A courier may end its errand after the statement has left.
struct Surveys::Round {
  // The chains that one holder is asked for.
  struct Errand {
    std::string_view url;
    std::vector<Due> chains;
    bool is_done = false;
    std::optional<SurveyFinds> finds;  // nothing if the holder has failed
  };

  void finish(Errand& errand, std::optional<SurveyFinds> finds) {
    const auto is_asked = [&](uint32_t index) { return index < errand.chains.size(); };
    if (finds && !(std::ranges::all_of(finds->left, is_asked) &&
                   std::ranges::all_of(finds->unread, is_asked) &&
                   std::ranges::all_of(finds->pins, is_asked, &PinsReply::Pin::source))) {
      finds.reset();
    }
    std::unique_lock lock(mutex);
    if (std::exchange(errand.is_done, true)) return;
    errand.finds = std::move(finds);
    if (++finished < errands.size()) return;
    lock.unlock();
    ended.notify_one();
  }

  // Once it has ended. Gives the chains that another replica may yet read.
  std::vector<Due> add_to(SurveyFinds& all) {
    std::vector<Due> again;
    for (Errand& errand : errands) {
      if (!errand.finds) {
        again.insert(again.end(), errand.chains.begin(), errand.chains.end());
        continue;
      }
      for (const uint32_t index : errand.finds->unread) again.push_back(errand.chains[index]);
      for (const uint32_t index : errand.finds->left)
        all.left.push_back(errand.chains[index].source);
      for (PinsReply::Pin& pin : errand.finds->pins) {
        pin.source = errand.chains[pin.source].source;
        all.pins.push_back(std::move(pin));
      }
    }
    return again;
  }

  std::mutex mutex;
  std::condition_variable ended;
  std::vector<Errand> errands;
  size_t finished = 0;
};

Surveys::Surveys(Holders& holders, std::string own_url)
    : holders_(holders),
      own_url_(std::move(own_url)),
      picker_(std::bind_front(&Holders::terms, &holders)),
      couriers_(std::bind_front(&Holders::visit, &holders)) {}

uint64_t Surveys::lend(const PointsPtr& points) {
  const std::scoped_lock lock(lent_mutex_);
  if (!lent_.empty() && lent_.rbegin()->second.lock() == points) return last_lent_;
  std::erase_if(lent_, [](const auto& one) { return one.second.expired(); });
  lent_[++last_lent_] = points;
  return last_lent_;
}

PointsPtr Surveys::lent(uint64_t number) {
  const std::scoped_lock lock(lent_mutex_);
  const auto found = lent_.find(number);
  return found == lent_.end() ? nullptr : found->second.lock();
}

Result<SurveyAnswer> Surveys::ask(const PointsPtr& points, const SurveyQuestion& question,
                                  absl::FunctionRef<Status()> may_go_on) {
  SurveyAnswer answer;
  SurveyFinds& finds = answer.finds;
  for (std::vector<Due> due = pick(points, question, answer); !due.empty();) {
    const std::shared_ptr<Round> round = begin_round(*points, question, std::move(due), finds);
    WEIR_TRY(await(*round, may_go_on));
    due = round->add_to(finds);
  }
  std::ranges::sort(finds.pins, {}, &PinsReply::Pin::source);
  std::ranges::sort(finds.left);
  std::ranges::sort(finds.unread);
  std::erase_if(answer.troubled, [&](const TroubledSource& one) {
    return std::ranges::binary_search(finds.pins, one.source, {}, &PinsReply::Pin::source) ||
           std::ranges::binary_search(finds.left, one.source) ||
           std::ranges::binary_search(finds.unread, one.source);
  });
  return answer;
}

// Apart from an outlook that is new, its time goes by the chains that it picks.
auto Surveys::pick(const PointsPtr& points, const SurveyQuestion& question, SurveyAnswer& answer)
    -> std::vector<Due> {
  const std::vector<SourceLocation>& sources = *points->sources;
  std::vector<uint32_t> picked;
  if (question.names_sources) {
    picked = indexes_of(question.sources.value(), sources);
  } else {
    const auto is_unwanted = [&](uint32_t source) {
      return question.sources &&
             !std::ranges::binary_search(*question.sources, sources[source].source);
    };
    picked = picker_.pick(*picker_.look_at(points), question.statement.names.value().match);
    std::erase_if(picked, is_unwanted);
    for (const TroubledSource& troubled : points->troubled) {
      if (is_unwanted(troubled.source)) continue;
      answer.troubled.push_back(troubled);
      if (may_refuse(troubled.trouble.status, question.statement)) {
        answer.finds.left.push_back(troubled.source);
        std::erase(picked, troubled.source);
      }
    }
  }
  std::vector<Due> due;
  for (const uint32_t source : picked) {
    if (!question.statement.early_scan) {
      answer.finds.left.push_back(source);
    } else if (points->shown[source].standing != board::Standing::shown) {
      answer.finds.unread.push_back(source);
    } else {
      due.push_back({source});
    }
  }
  return due;
}

// This node's own replica needs no message. The others come in the order that all nodes share.
const ReplicaAddress* Surveys::next_holder(const SourceLocation& location, bool prefers_own,
                                           Due& due) {
  const std::vector<ReplicaAddress>& replicas = location.replicas;
  std::optional<std::tuple<bool, bool, size_t>> best;
  for (size_t index = 0; index < replicas.size(); ++index) {
    const ReplicaAddress& replica = replicas[index];
    if ((due.tried >> index & 1) != 0 || replica.fitness == Fitness::down) continue;
    const bool is_near = prefers_own && replica.fitness == Fitness::best && replica.url == own_url_;
    if (best && *best < std::tuple(false, !is_near, index)) continue;
    const std::tuple rank(couriers_.is_failing(replica.url), !is_near, index);
    if (!best || rank < *best) best = rank;
  }
  if (!best) return nullptr;
  due.tried |= 1U << std::get<2>(*best);
  return &replicas[std::get<2>(*best)];
}

auto Surveys::begin_round(const Points& points, const SurveyQuestion& question,
                          std::vector<Due> all, SurveyFinds& finds) -> std::shared_ptr<Round> {
  const auto round = std::make_shared<Round>();
  std::vector<Round::Errand>& errands = round->errands;
  std::vector<std::pair<const std::string*, Visit>> visits;
  for (Due& due : all) {
    const SourceLocation& location = (*points.sources)[due.source];
    const ReplicaAddress* holder = next_holder(location, all.size() <= kNearChainsMax, due);
    if (holder == nullptr) {
      finds.unread.push_back(due.source);
      continue;
    }
    const size_t index =
        std::ranges::find(errands, holder->url, &Round::Errand::url) - errands.begin();
    if (index == errands.size()) {
      errands.push_back({holder->url});
      visits.emplace_back(&holder->url, Visit{question.statement, {}, question.names_sources});
    }
    errands[index].chains.push_back(due);
    visits[index].second.chains.push_back({location.source, points.shown[due.source]});
  }
  // This thread takes one errand itself, which saves waking a courier, and being woken by it.
  const size_t own = std::ranges::find(errands, own_url_, &Round::Errand::url) - errands.begin();
  const auto send = [&](size_t index, Couriers::Carrier carrier) {
    couriers_.send(*visits[index].first, std::move(visits[index].second), carrier,
                   [round, &errand = errands[index]](std::optional<SurveyFinds> found) {
                     round->finish(errand, std::move(found));
                   });
  };
  for (size_t index = 0; index < errands.size(); ++index) {
    const bool is_last = own == errands.size() && index + 1 == errands.size();
    if (index != own) send(index, is_last ? Couriers::Carrier::caller : Couriers::Carrier::courier);
  }
  if (own == errands.size()) return round;
  if (std::optional<SurveyFinds> found = try_on_this_thread(visits[own].second)) {
    round->finish(errands[own], std::move(found));
  } else {
    send(own, Couriers::Carrier::courier);
  }
  return round;
}

std::optional<SurveyFinds> Surveys::try_on_this_thread(const Visit& visit) {
  const absl::Cleanup leave = [this] { --scanning_; };
  if (++scanning_ > kOwnScansMax) return {};
  return holders_.visit_in_memory(visit);
}

Status Surveys::await(Round& round, absl::FunctionRef<Status()> may_go_on) {
  const auto has_ended = [&] { return round.finished == round.errands.size(); };
  std::unique_lock lock(round.mutex);
  while (!round.ended.wait_for(lock, kPollInterval, has_ended)) {
    lock.unlock();
    WEIR_TRY(may_go_on());
    const auto own = std::ranges::find(round.errands, own_url_, &Round::Errand::url);
    if (own != round.errands.end() && couriers_.busy_for(own_url_) >= Couriers::kHangsAfter)
      round.finish(*own, std::nullopt);
    lock.lock();
  }
  return ok();
}

}  // namespace weir
