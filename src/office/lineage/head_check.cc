#include "office/lineage/head_check.h"

#include <algorithm>

#include "office/lineage/succession.h"
#include "store/lineage/history.h"

namespace weir::office {
namespace {

// Each may cost a read. The next check goes on between the closest two.
constexpr size_t kSampled = 32;
constexpr size_t kSpansReadMax = 64;

struct Question {
  uint64_t lineage = 0;
  std::vector<Landmark> landmarks;
  Landmark applied;
  std::optional<TreeSpan> across;  // one of its own, which the applied history ends in
  std::vector<std::pair<TreeSpan, Landmark>> others;  // each with a boundary that it should have
};

// A plant's landmarks thin out as it moves on, so those that its earlier files named count too.
std::vector<Landmark> worth_looking_up(const Head& head, const Landmarks& proved,
                                       Position applied) {
  std::vector<Landmark> landmarks = landmarks_in(head.manifest);
  const Parting known = head.parting.value_or(Parting{});
  landmarks.push_back(known.shared);
  const Position through = known.apart ? known.apart->position : applied;
  if (through < known.shared.position) return landmarks;
  const std::vector<Landmark> between(proved.lower_bound(known.shared),
                                      proved.lower_bound({through + 1, 0}));
  const size_t step = between.size() / kSampled + 1;
  for (size_t back = 0; back < between.size(); back += step) {
    landmarks.push_back(between[between.size() - 1 - back]);
  }
  return landmarks;
}

Result<HeadFinding> answer(Question question, const Snapshot& snapshot,
                           const storage::PoolFolder& pool) {
  HeadFinding finding;
  std::optional<Landmark> passing;  // its first boundary past the applied one, if it lacks that
  if (question.across) {
    const std::vector<Boundary> own =
        question.across->boundaries(pool).value_or(std::vector<Boundary>());
    const auto next =
        std::ranges::lower_bound(own, question.applied.position, {}, &Boundary::position);
    for (const Boundary& boundary : std::span(own.begin(), next)) {
      finding.has.insert(boundary.landmark());
    }
    if (next != own.begin()) question.landmarks.push_back(std::prev(next)->landmark());
    if (next != own.end()) question.landmarks.push_back(next->landmark());
    if (next != own.end() && next->landmark() != question.applied) passing = next->landmark();
  }
  WEIR_ASSIGN(finding.parting, snapshot.parting_from(question.lineage, question.landmarks));
  if (passing && !finding.parting.apart) finding.parting.apart = passing;
  finding.parting.from_newest |= passing.has_value();
  for (const auto& [span, landmark] : question.others) {
    const Result<std::vector<Boundary>> theirs = span.boundaries(pool);
    if (!theirs.ok()) continue;
    if (std::ranges::count(*theirs, landmark, &Boundary::landmark) > 0) {
      finding.has.insert(span.after);
    } else {
      finding.lacks.insert(span.last);
    }
  }
  return finding;
}

}  // namespace

absl::AnyInvocable<Result<HeadFinding>()> check_head(
    const Head& head, const OfficeStore& store, const SpanTree& tree,
    const std::function<bool(const TreeSpan&)>& in_doubt) {
  const Landmarks proved = tree.proved_by(head.landmarks);
  const Position applied = store.applied().position;
  Question question{head.manifest.lineage, worth_looking_up(head, proved, applied),
                    store.applied().landmark()};
  // Nothing is known of an era's origin but its position.
  const bool has_applied = question.applied.hash != 0 && store.lineage() == head.manifest.lineage;
  for (const auto& [last, span] : tree.spans()) {
    if (proved.contains(last)) {
      if (has_applied && span.after.position < applied && applied <= last.position) {
        question.across = span;
      }
      continue;
    }
    const auto beyond = proved.lower_bound({last.position + 1, 0});
    if (beyond == proved.begin() || question.others.size() >= kSpansReadMax) continue;
    const Landmark& own = *std::prev(beyond);
    // Two histories that share the span's start may still have parted inside it.
    const bool ends_inside = span.file && own.position > span.after.position &&
                             (own == head.tip() || tree.spans().contains(own));
    if (own.position >= span.after.position && (ends_inside || !proved.contains(span.after)) &&
        in_doubt(span)) {
      question.others.emplace_back(span, own);
    }
  }
  return [question = std::move(question), snapshot = store.snapshot(),
          pool = store.history().context().pool]() mutable {
    return answer(std::move(question), *snapshot, *pool);
  };
}

}  // namespace weir::office
