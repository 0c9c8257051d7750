#include "query/points/survey.h"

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
struct Survey::Round {
  // The chains that one holder is asked for.
  struct Errand {
    const std::string* url = nullptr;
    Visit visit;  // until it is sent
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
    const std::function<void()> then = std::exchange(resume, nullptr);
    lock.unlock();
    then ? then() : ended.notify_one();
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
  std::optional<size_t> own;  // the errand at this node
  std::function<void()> resume;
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

Survey::Survey(Surveys& all, PointsPtr points, SurveyQuestion question, Couriers::Carrier carrier)
    : all_(all), points_(std::move(points)), question_(std::move(question)) {
  begin_round(pick(), carrier);
}

bool Survey::only_waits() const { return !round_->own && !round_->errands.empty(); }

void Survey::after_wait(std::function<void()> resume) {
  std::unique_lock lock(round_->mutex);
  if (round_->finished < round_->errands.size()) return round_->resume.swap(resume);
  lock.unlock();
  resume();
}

Result<SurveyAnswer> Survey::finish(absl::FunctionRef<Status()> may_go_on) {
  SurveyFinds& finds = answer_.finds;
  while (true) {
    if (round_->own) visit_own_node();
    WEIR_TRY(await_round(may_go_on));
    std::vector<Due> again = round_->add_to(finds);
    if (again.empty()) break;
    begin_round(std::move(again), Couriers::Carrier::caller);
  }
  std::ranges::sort(finds.pins, {}, &PinsReply::Pin::source);
  std::ranges::sort(finds.left);
  std::ranges::sort(finds.unread);
  std::erase_if(answer_.troubled, [&](const TroubledSource& one) {
    return std::ranges::binary_search(finds.pins, one.source, {}, &PinsReply::Pin::source) ||
           std::ranges::binary_search(finds.left, one.source) ||
           std::ranges::binary_search(finds.unread, one.source);
  });
  return std::move(answer_);
}

// Apart from an outlook that is new, its time goes by the chains that it picks.
auto Survey::pick() -> std::vector<Due> {
  const std::vector<SourceLocation>& sources = *points_->sources;
  std::vector<uint32_t> picked;
  if (question_.names_sources) {
    picked = indexes_of(question_.sources.value(), sources);
  } else {
    const auto is_unwanted = [&](uint32_t source) {
      return question_.sources &&
             !std::ranges::binary_search(*question_.sources, sources[source].source);
    };
    picked =
        all_.picker_.pick(*all_.picker_.look_at(points_), question_.statement.names.value().match);
    std::erase_if(picked, is_unwanted);
    for (const TroubledSource& troubled : points_->troubled) {
      if (is_unwanted(troubled.source)) continue;
      answer_.troubled.push_back(troubled);
      if (may_refuse(troubled.trouble.status, question_.statement)) {
        answer_.finds.left.push_back(troubled.source);
        std::erase(picked, troubled.source);
      }
    }
  }
  std::vector<Due> due;
  for (const uint32_t source : picked) {
    if (!question_.statement.early_scan) {
      answer_.finds.left.push_back(source);
    } else if (points_->shown[source].standing != board::Standing::shown) {
      answer_.finds.unread.push_back(source);
    } else {
      due.push_back({source});
    }
  }
  return due;
}

// This node's own replica needs no message. The others come in the order that all nodes share.
const ReplicaAddress* Survey::next_holder(bool prefers_own, Due& due) {
  const std::vector<ReplicaAddress>& replicas = (*points_->sources)[due.source].replicas;
  std::optional<std::tuple<bool, bool, size_t>> best;
  for (size_t index = 0; index < replicas.size(); ++index) {
    const ReplicaAddress& replica = replicas[index];
    if ((due.tried >> index & 1) != 0 || replica.fitness == Fitness::down) continue;
    const bool is_near =
        prefers_own && replica.fitness == Fitness::best && replica.url == all_.own_url_;
    if (best && *best < std::tuple(false, !is_near, index)) continue;
    const std::tuple rank(all_.couriers_.is_failing(replica.url), !is_near, index);
    if (!best || rank < *best) best = rank;
  }
  if (!best) return nullptr;
  due.tried |= 1U << std::get<2>(*best);
  return &replicas[std::get<2>(*best)];
}

void Survey::begin_round(std::vector<Due> chains, Couriers::Carrier carrier) {
  round_ = std::make_shared<Round>();
  std::vector<Round::Errand>& errands = round_->errands;
  for (Due& due : chains) {
    const ReplicaAddress* holder = next_holder(chains.size() <= kNearChainsMax, due);
    if (holder == nullptr) {
      answer_.finds.unread.push_back(due.source);
      continue;
    }
    const auto url_of = [](const Round::Errand& one) -> const std::string& { return *one.url; };
    const size_t index = std::ranges::find(errands, holder->url, url_of) - errands.begin();
    if (index == errands.size()) {
      errands.push_back({&holder->url, {question_.statement, {}, question_.names_sources}});
      if (holder->url == all_.own_url_) round_->own = index;
    }
    errands[index].chains.push_back(due);
    errands[index].visit.chains.push_back(
        {(*points_->sources)[due.source].source, points_->shown[due.source]});
  }
  // A caller that would only wait may as well carry one, which saves waking a courier.
  for (size_t index = 0; index < errands.size(); ++index) {
    const bool is_callers = !round_->own && index + 1 == errands.size();
    if (index != round_->own) send(index, is_callers ? carrier : Couriers::Carrier::courier);
  }
}

void Survey::send(size_t errand, Couriers::Carrier carrier) {
  Round::Errand& sent = round_->errands[errand];
  all_.couriers_.send(*sent.url, std::move(sent.visit), carrier,
                      [round = round_, &sent](std::optional<SurveyFinds> finds) {
                        round->finish(sent, std::move(finds));
                      });
}

void Survey::visit_own_node() {
  Round::Errand& errand = round_->errands[round_->own.value()];
  std::optional<SurveyFinds> finds;
  if (++all_.scanning_ <= kOwnScansMax) finds = all_.holders_.visit_in_memory(errand.visit);
  --all_.scanning_;
  if (finds) return round_->finish(errand, std::move(finds));
  send(round_->own.value(), Couriers::Carrier::courier);
}

Status Survey::await_round(absl::FunctionRef<Status()> may_go_on) {
  Round& round = *round_;
  const auto has_ended = [&] { return round.finished == round.errands.size(); };
  std::unique_lock lock(round.mutex);
  while (!round.ended.wait_for(lock, kPollInterval, has_ended)) {
    lock.unlock();
    WEIR_TRY(may_go_on());
    if (round.own && all_.couriers_.busy_for(all_.own_url_) >= Couriers::kHangsAfter)
      round.finish(round.errands[*round.own], std::nullopt);
    lock.lock();
  }
  return ok();
}

}  // namespace weir
