#include "office/replica/attester.h"

namespace weir::office {
namespace {

constexpr Duration kAnswerTimeout = 1s;
constexpr Duration kPatienceMax = kAnswerTimeout / 2;
constexpr Duration kAskForMax = 3s;  // no read lasts longer
constexpr int kAnswersRemembered = 8;

}  // namespace

// Until a change of members is settled, a gate may go by the earlier ones, and ask no newcomer.
void Attester::adopt() {
  std::vector<Electorate> electorates = directory_.earlier;
  electorates.push_back(directory_.electorate());
  witnesses_ = members_ = electorates.back().members;
  std::erase_if(electorates, [](const Electorate& one) { return !one.has_witnesses; });
  std::erase_if(witnesses_, [&](const NodeName& node) {
    const auto lacks_it = [&](const Electorate& one) {
      return std::ranges::count(one.members, node) == 0;
    };
    return node == environment_.transport.self() || electorates.empty() ||
           std::ranges::any_of(electorates, lacks_it);
  });
  // Each node begins with another, the one before it.
  std::ranges::rotate(witnesses_,
                      std::ranges::upper_bound(witnesses_, environment_.transport.self()));
  if (!directory_.electorate().has_witnesses) members_.clear();
}

uint64_t Attester::attest(Read read, Callback<Outcome> done) {
  Waiting& waiting = waiting_[++begun_] = {std::move(read), std::move(done), witnesses_};
  std::erase(waiting.unasked, waiting.read.peer);
  waiting.began = environment_.runtime.now();
  ask_more(begun_, waiting, 1);
  return begun_;
}

void Attester::hurry(uint64_t number) {
  const auto found = waiting_.find(number);
  const Duration patience = std::clamp(3 * usual_wait_, Sources::kHurryEvery, kPatienceMax);
  if (found != waiting_.end() && environment_.runtime.now() - found->second.asked_at >= patience) {
    // One more than are silent, so that a large office is soon through.
    ask_more(number, found->second, found->second.unanswered + 1);
  }
}

void Attester::ask_more(uint64_t number, Waiting& waiting, size_t count) {
  waiting.asked_at = environment_.runtime.now();
  if (waiting.asked_at - waiting.began >= kAskForMax) waiting.unasked.clear();
  for (size_t left = std::min(count, waiting.unasked.size()); left > 0; --left) {
    const NodeName node = std::move(waiting.unasked.back());
    waiting.unasked.pop_back();
    ++waiting.unanswered;
    const Round& known = rounds_[node];
    const uint64_t round = known.learned_at <= waiting.read.began ? known.number : 0;
    waiting.read.request.round = round;
    calls_.call(
        node, waiting.read.request, kAnswerTimeout,
        std::bind_front(&Attester::take_answer, this, number, node, round, waiting.asked_at));
  }
  if (waiting.unanswered > 0) return;
  environment_.runtime.post([done = std::move(waiting.done)]() mutable { done(Outcome::unheard); });
  waiting_.erase(number);
}

void Attester::take_answer(uint64_t number, const NodeName& node, uint64_t asked_in,
                           Duration asked_at, const Result<Attest::Reply>& reply) {
  if (reply.ok() && rounds_[node].number != reply->round)
    rounds_[node] = {reply->round, ++rounds_learned_};
  const auto found = waiting_.find(number);
  if (found == waiting_.end()) return;
  usual_wait_ += (environment_.runtime.now() - asked_at - usual_wait_) / kAnswersRemembered;
  if (!reply.ok()) {
    --found->second.unanswered;
    return ask_more(number, found->second, 1);
  }
  std::ranges::stable_partition(witnesses_, [&](const NodeName& other) { return other != node; });
  waiting_.extract(found).mapped().done(reply->round == asked_in ? Outcome::noted
                                                                 : Outcome::read_again);
}

}  // namespace weir::office
