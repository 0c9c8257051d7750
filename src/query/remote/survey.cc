#include "query/remote/survey.h"

#include <future>

#include "query/remote/group_pin.h"

namespace weir {
namespace {

// A survey that is held up by one node or one chain does not hold up the next for longer.
constexpr Duration kWaitMax = 50ms;
// But each has a connection to every node, so where all are slow, statements must share more.
constexpr int kSurveysAtOnce = 2;

}  // namespace

struct Surveys::Round {
  const Locations sources;
  std::vector<PinRequest> statements;
  SurveyAnswer common;
  std::vector<SurveyFinds> finds;  // of each statement
  std::promise<void> end;
  const std::shared_future<void> ended = end.get_future();

  // `members` are the sources that were asked for.
  Status take(SurveyReply reply, std::span<const size_t> members) {
    const auto is_member = [&](uint32_t source) { return source < members.size(); };
    const auto fits = [&](const SurveyFinds& own) {
      return std::ranges::all_of(own.left, is_member) &&
             std::ranges::all_of(own.pins, is_member, &PinsReply::Pin::source);
    };
    if (reply.sightings.size() != members.size() || reply.finds.size() != finds.size() ||
        !std::ranges::all_of(reply.finds, fits)) {
      return corrupt("the reply is to another survey");
    }
    for (size_t index = 0; index < members.size(); ++index) {
      common.sightings[members[index]] = reply.sightings[index];
    }
    common.directories.merge(reply.directories);
    for (size_t index = 0; index < finds.size(); ++index) {
      for (const uint32_t source : reply.finds[index].left) {
        finds[index].left.push_back(members[source]);
      }
      for (PinsReply::Pin& pin : reply.finds[index].pins) {
        pin.source = members[pin.source];
        finds[index].pins.push_back(std::move(pin));
      }
    }
    return ok();
  }
};

SurveyAnswer Surveys::join(const PinRequest& statement, const Locations& sources) {
  std::unique_lock lock(mutex_);
  // Sources are only ever added.
  const bool conducts = !gathering_ || gathering_->sources->size() != sources->size();
  if (conducts) gathering_.reset(new Round{sources});
  const std::shared_ptr<Round> round = gathering_;
  const size_t place = round->statements.size();
  round->statements.push_back(statement);
  if (conducts) {
    way_is_free_.wait_for(lock, kWaitMax, [&] { return under_way_ == 0; });
    way_is_free_.wait(lock, [&] { return under_way_ < kSurveysAtOnce; });
    if (gathering_ == round) gathering_.reset();
    ++under_way_;
    lock.unlock();
    conduct(*round);
    round->end.set_value();
    lock.lock();
    --under_way_;
    way_is_free_.notify_all();
  }
  lock.unlock();
  round->ended.wait();
  SurveyAnswer answer = round->common;
  answer.finds = std::move(round->finds[place]);
  return answer;
}

void Surveys::conduct(Round& round) {
  std::vector<const SourceLocation*> locations;
  for (const SourceLocation& location : *round.sources) locations.push_back(&location);
  round.common.sightings.resize(locations.size());
  round.finds.resize(round.statements.size());
  ReplicaRequest request = SurveyRequest{std::move(round.statements)};
  std::vector<std::string>& names = std::get<SurveyRequest>(request).sources;
  NodeGroups groups(links_, locations);
  const auto is_pinned = [&](size_t source) { return round.common.sightings[source].is_pinned; };
  while (groups.regroup(is_pinned)) {
    std::map<std::string_view, Result<ReplicaLinks::Call>> calls;
    for (const auto& [url, members] : groups.by_url()) {
      names.clear();
      for (const size_t member : members) names.push_back(locations[member]->source);
      calls.emplace(url, links_.call(url, request, groups.patience()));
    }
    for (const auto& [url, members] : groups.by_url()) {
      Result<SurveyReply> reply = ReplicaLinks::reply_to<SurveyReply>(std::move(calls.at(url)));
      if (reply.ok()) round.take(*std::move(reply), members).IgnoreError();
    }
  }
}

}  // namespace weir
