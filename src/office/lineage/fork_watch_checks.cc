// How each head stands to what the store and the pool have, which may take reading them.
#include <algorithm>

#include "base/wall.h"
#include "office/lineage/fork_watch.h"
#include "store/lineage/admitted_runs.h"

namespace weir::office {
namespace {

// A leader that cannot commit an entry gives up sooner.
constexpr Duration kSavedWithin = 5s;
// A leader that was paused and deposed sends a few more files. So many looks take 10 s.
constexpr size_t kLooksOfNoDeposedLeader = 20;
// A file that says so of itself has not waited anywhere.
constexpr Duration kFreshWithin = 10s;
constexpr Duration kCheckEvery = 500ms;
constexpr std::string_view kLane = "office-partings";

bool is_later_by(int64_t later_ns, int64_t earlier_ns, Duration length) {
  return later_ns > add_saturating(earlier_ns, length.count());
}

}  // namespace

Landmarks ForkWatch::overdue() const {
  Landmarks spans;
  const auto head = std::ranges::find(heads_.all(), last_heard_, &Head::id);
  if (head == heads_.all().end() || head->is_aside || head->is_off) return spans;
  for (auto next = tree_.spans().lower_bound({head->tip().position + 1, 0});
       next != tree_.spans().end(); ++next) {
    const TreeSpan& span = next->second;
    if (span.is_held &&
        span.stored.header().last.log_time + kSavedWithin <= head->manifest.log_time)
      spans.insert(span.last);
  }
  return spans;
}

// A leader would long have saved a span that it wrote itself. So if it has yet to come that far, it
// is another history, though no boundary of the two may ever meet. So it is if it goes on leading
// long after a later leader wrote the span.
// A plant that is resumed with its memory takes up its old log time, so there the clocks must tell.
void ForkWatch::look_for_overdue_spans() {
  const auto head = std::ranges::find(heads_.all(), last_heard_, &Head::id);
  if (head == heads_.all().end() || head->is_aside || head->is_off) return;
  const Landmarks spans = overdue();
  const Landmark first = spans.empty() ? Landmark{head->tip().position + 1, 0} : *spans.begin();
  const auto beyond = std::ranges::find_if(tree_.spans().lower_bound(first), tree_.spans().end(),
                                           [](const auto& span) { return span.second.is_held; });
  if (beyond == tree_.spans().end()) return;
  const int64_t written_ns = beyond->second.stored.header().last.wall_ns;
  const int64_t sent_ns = head->manifest.wall_ns;
  const int64_t now_ns = runtime_.wall_ns();
  const bool is_late_by_the_clocks =
      is_later_by(sent_ns, written_ns, kFreshWithin + kSavedWithin) &&
      !is_later_by(sent_ns, now_ns, kFreshWithin) && !is_later_by(now_ns, sent_ns, kFreshWithin);
  if (spans.empty() && !is_late_by_the_clocks) return;
  if (written_ns < sent_ns && head->overdue_at.size() < kLooksOfNoDeposedLeader)
    head->overdue_at.insert(head->manifest.log_time);
  const bool may_be_deposed = head->overdue_at.size() < kLooksOfNoDeposedLeader;
  if (spans.empty() && may_be_deposed) return;
  for (Head& other : heads_.all()) {
    if ((other.epoch() != head->epoch() && may_be_deposed) || other.contradicts(*head) ||
        !tree_.proved_by(other.landmarks).contains(beyond->first) || &other == &*head) {
      continue;
    }
    other.landmarks.insert(beyond->first);
    head->lacks.insert(beyond->first);
  }
  weigh(*head);
}

bool ForkWatch::needs_a_check(const Head& head) const {
  if (!head.checked) return true;
  if (head.checked->second == store_.position()) return false;
  return fork_ || is_choosing() ||
         (!head.is_aside && head.tip().position <= store_.applied().position &&
          store_.shown(head.tip().position) > head.checked->second);
}

bool ForkWatch::is_settled() const {
  return std::ranges::none_of(heads_.all(), [this](const Head& head) {
    return !head.is_aside && needs_a_check(head) && head.id != last_heard_;
  });
}

void ForkWatch::check() {
  if (checking_ || !has_ruled_breaks()) return;
  struct Check {
    uint64_t id = 0;
    Landmark tip;
    absl::AnyInvocable<Result<HeadFinding>()> work;
    Result<HeadFinding> finding = unavailable("it has not been checked");
  };
  const auto checks = std::make_shared<std::vector<Check>>();
  for (const Head& head : heads_.all()) {
    const bool has_news = head.id == last_heard_ || (fork_ && !head.is_aside);
    if (!has_news && !needs_a_check(head) && head.checked->first == head.tip()) continue;
    std::optional<Landmarks> claimed;
    const auto is_claimed = [&](const TreeSpan& span) {
      if (!claimed) {
        std::vector<const Head*> unopposed;
        for (const Head& other : heads_.all()) {
          if (!other.is_aside && !other.contradicts(head)) unopposed.push_back(&other);
        }
        claimed = tree_.proved_by(landmarks_of(unopposed));
      }
      return claimed->contains(span.last);
    };
    const auto in_doubt = [&](const TreeSpan& span) {
      return (span.is_held && !fork_ && !head.is_aside) || is_claimed(span);
    };
    checks->push_back({head.id, head.tip(), check_head(head, store_, tree_, in_doubt)});
  }
  if (checks->empty()) return;
  checking_ = true;
  runtime_.offload(
      kLane,
      [checks] {
        for (Check& one : *checks) one.finding = std::exchange(one.work, nullptr)();
        return ok();
      },
      lifetime_.guard([this, checks, position = store_.position()](const Status& /*ran*/) {
        checking_ = false;
        next_check_at_ = runtime_.now() + kCheckEvery;
        for (Check& one : *checks) {
          const auto head = std::ranges::find(heads_.all(), one.id, &Head::id);
          if (head == heads_.all().end() || !one.finding.ok()) continue;  // the store mends a file
          head->checked = {one.tip, position};
          note(*head, *std::move(one.finding));
        }
      }));
}

void ForkWatch::note(Head& head, HeadFinding finding) {
  const Parting& parting = finding.parting;
  const AdmittedRun* run = storage::run_shown_by(parting.era, store_.breaks());
  const bool shares_an_earlier_era =
      (run == nullptr || !run->is_of_followed) && parting.era < store_.breaks().size() &&
      parting.shared.position > store_.shared_with_newest(parting.era);
  head.is_ended = shares_an_earlier_era && may_have_been_ended(head) &&
                  (parting.shared == head.tip() || parting.shared.position > parted_by());
  head.may_be_ended &= !head.is_ended && head.checked->first != head.tip();
  // Reads stop at a gap in an earlier era, so they say nothing of the newest.
  if (store_.complete_through().era == store_.breaks().size()) head.parting = parting;
  head.landmarks.merge(finding.has);
  stand(head);
  const uint64_t id = head.id;
  if (!finding.lacks.empty()) vouch_for_held({*finding.lacks.rbegin()});
  const auto still_here = std::ranges::find(heads_.all(), id, &Head::id);
  if (still_here == heads_.all().end()) return;
  for (Head& other : heads_.all()) {
    if (finding.lacks.empty() || &other == &head || other.contradicts(head)) continue;
    const Landmarks theirs = tree_.proved_by(other.landmarks);
    const auto lacked = std::ranges::find_if(
        finding.lacks, [&](const Landmark& landmark) { return theirs.contains(landmark); });
    if (lacked == finding.lacks.end()) continue;
    other.landmarks.insert(*lacked);
    head.lacks.insert(*lacked);
  }
  weigh(head);
  if (head.parting && (fork_ || is_choosing()) && &head == rival()) note_beginning(head);
}

}  // namespace weir::office
