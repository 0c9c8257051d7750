#include "query/points/survey.h"

#include <condition_variable>

#include "query/delivery.h"

namespace weir {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kOwnScanMax = 500ms;  // as long as another holder may be silent

// A source may refuse a scan for what it has yet to deliver, even one that has no such series.
bool may_refuse(const SourceStatus& status, const PinRequest& statement) {
  if (!status.withholds_time()) return false;
  ScanRequest scan = statement.early_scan.value();
  return !fit_to_delivery(delivered_now(status, statement.now_ns), scan.kind, scan.selection).ok();
}

std::vector<uint32_t> places_of(const std::vector<std::string>& names, const Points& points) {
  const auto name_of = [&](const Points::Chain& chain) -> const std::string& {
    return (*points.sources)[chain.source].source;
  };
  std::vector<uint32_t> places;
  for (const std::string& name : names) {
    const auto found = std::ranges::lower_bound(points.chains, name, {}, name_of);
    if (found != points.chains.end() && name_of(*found) == name)
      places.push_back(found - points.chains.begin());
  }
  return places;
}

}  // namespace

struct Surveys::Job {
  // The chains that one holder is asked for.
  struct Errand {
    const std::string* url = nullptr;
    std::vector<uint32_t> sources;
    bool is_done = false;
  };

  void finish(Errand& errand, std::optional<SurveyFinds> finds) {
    const auto is_asked = [&](uint32_t index) { return index < errand.sources.size(); };
    if (finds && !(std::ranges::all_of(finds->left, is_asked) &&
                   std::ranges::all_of(finds->pins, is_asked, &PinsReply::Pin::source))) {
      finds.reset();
    }
    std::unique_lock lock(mutex);
    if (std::exchange(errand.is_done, true)) return;
    SurveyFinds& all = outcome->answer.finds;
    if (finds) {
      for (const uint32_t index : finds->left) all.left.push_back(errand.sources[index]);
      for (PinsReply::Pin& pin : finds->pins) {
        pin.source = errand.sources[pin.source];
        all.pins.push_back(std::move(pin));
      }
    } else {
      outcome->has_lost_holder = true;
      all.left.insert(all.left.end(), errand.sources.begin(), errand.sources.end());
    }
    end_step(lock);
  }

  void end_step(std::unique_lock<std::mutex>& lock) {
    if (--steps_left > 0) return;
    lock.unlock();
    ended.notify_one();
  }

  const SurveyQuestion question;
  std::mutex mutex;
  std::condition_variable ended;
  size_t steps_left = 1;  // the barrier, and then each errand
  Result<Surveyed> outcome = Surveyed();
  PointsPtr points;
  std::vector<Errand> errands;
};

Surveys::Surveys(Barrier& barrier, Holders& holders, std::string own_url)
    : barrier_(barrier),
      own_url_(std::move(own_url)),
      picker_(std::bind_front(&Holders::terms, &holders)),
      couriers_(std::bind_front(&Holders::visit, &holders)) {}

Result<Surveyed> Surveys::ask(SurveyQuestion question, absl::FunctionRef<Status()> may_go_on) {
  const std::shared_ptr<Job> job(new Job{std::move(question)});
  Result<Surveyed> outcome = try_once(job, may_go_on);
  if (!outcome.ok() || !outcome->has_lost_holder || is_own_scan_hung()) return outcome;
  return try_once(std::shared_ptr<Job>(new Job{job->question}), may_go_on);
}

Result<Surveyed> Surveys::try_once(const std::shared_ptr<Job>& job,
                                   absl::FunctionRef<Status()> may_go_on) {
  barrier_.pass(job->question.sources, [this, job](const Result<PointsPtr>& points) {
    if (points.ok()) return route(job, *points);
    std::unique_lock lock(job->mutex);
    job->outcome = points.status();
    job->end_step(lock);
  });
  std::unique_lock lock(job->mutex);
  while (!job->ended.wait_for(lock, kPollInterval, [&] { return job->steps_left == 0; })) {
    lock.unlock();
    WEIR_TRY(may_go_on());
    give_up_if_hung(*job);
    lock.lock();
  }
  WEIR_TRY(job->outcome.status());
  auto& [pins, left] = job->outcome->answer.finds;
  std::ranges::sort(pins, {}, &PinsReply::Pin::source);
  std::ranges::sort(left);
  std::erase_if(job->outcome->answer.troubled, [&](const TroubledSource& one) {
    return std::ranges::binary_search(pins, one.source, {}, &PinsReply::Pin::source) ||
           std::ranges::binary_search(left, one.source);
  });
  return std::move(job->outcome);
}

// Apart from an outlook that is new, its time goes by the chains that it picks.
void Surveys::route(const std::shared_ptr<Job>& job, const PointsPtr& points) {
  const SurveyQuestion& question = job->question;
  Surveyed surveyed{points->sources};
  SurveyAnswer& answer = surveyed.answer;
  answer.source_count = points->sources->size();
  answer.directories = points->directories;
  std::vector<uint32_t> picked;
  if (question.names_sources) {
    picked = places_of(question.sources.value(), *points);
  } else {
    const auto is_unwanted = [&](uint32_t place) {
      const std::string& name = (*points->sources)[points->chains[place].source].source;
      return question.sources && !std::ranges::binary_search(*question.sources, name);
    };
    const auto outlook = picker_.look_at(points);
    picked = picker_.pick(*outlook, question.statement.names.value().match);
    std::erase_if(picked, is_unwanted);
    for (const uint32_t place : outlook->troubled) {
      if (is_unwanted(place)) continue;
      const Points::Chain& chain = points->chains[place];
      answer.troubled.push_back({chain.source, chain.point.trouble.value()});
      if (may_refuse(chain.point.trouble->status, question.statement)) {
        answer.finds.left.push_back(chain.source);
        std::erase(picked, place);
      }
    }
  }
  std::vector<Job::Errand> errands;
  std::vector<Visit> visits;
  for (const uint32_t place : picked) {
    const auto& [source, holder, point] = points->chains[place];
    if (holder == nullptr) {
      answer.finds.left.push_back(source);
      continue;
    }
    const auto url_of = [](const Job::Errand& one) -> const std::string& { return *one.url; };
    const size_t index = std::ranges::find(errands, holder->url, url_of) - errands.begin();
    if (index == errands.size()) {
      errands.push_back({&holder->url});
      visits.push_back({question.statement, {}, question.names_sources});
    }
    errands[index].sources.push_back(source);
    visits[index].chains.push_back({(*points->sources)[source].source, point.ticket});
  }
  std::unique_lock lock(job->mutex);
  job->outcome = std::move(surveyed);
  job->points = points;
  job->errands = std::move(errands);
  job->steps_left += visits.size();
  job->end_step(lock);
  if (lock) lock.unlock();
  for (size_t index = 0; index < visits.size(); ++index) {
    Job::Errand& errand = job->errands[index];
    couriers_.send(*errand.url, std::move(visits[index]),
                   [job, &errand](std::optional<SurveyFinds> finds) {
                     job->finish(errand, std::move(finds));
                   });
  }
}

bool Surveys::is_own_scan_hung() { return couriers_.busy_for(own_url_) >= kOwnScanMax; }

void Surveys::give_up_if_hung(Job& job) {
  if (!is_own_scan_hung()) return;
  std::unique_lock lock(job.mutex);
  const auto own = std::ranges::find_if(
      job.errands, [this](const Job::Errand& errand) { return *errand.url == own_url_; });
  if (own == job.errands.end()) return;
  lock.unlock();
  job.finish(*own, std::nullopt);
}

}  // namespace weir
