#include "office/lineage/heads.h"

#include <algorithm>

#include "office/lineage/succession.h"

namespace weir::office {
namespace {

constexpr size_t kHeadsMax = 256;
constexpr size_t kHeadsKeptAnyway = 16;

// Whether `head` rules out a boundary that `other` has.
bool rules_out(const Head& head, const Head& other) {
  const auto same_place = head.landmarks.lower_bound({other.tip().position, 0});
  if (same_place != head.landmarks.end() && same_place->position == other.tip().position &&
      !head.landmarks.contains(other.tip())) {
    return true;
  }
  if (head.is_off && !other.is_off && head.parting && head.parting->apart && other.parting &&
      other.parting->shared.position >= head.parting->apart->position) {
    return true;
  }
  return std::ranges::any_of(
      head.lacks, [&](const Landmark& lacked) { return other.landmarks.contains(lacked); });
}

bool may_lead_to(const Head& head, const Head& later) {
  return head.tip().position <= later.tip().position && !head.contradicts(later);
}

// A plant that is resumed with its memory keeps its epoch, so an earlier head in that epoch may be
// its own until a hash says otherwise. That outlasts its next election.
bool may_be_of(const Head& head, const Head& rival) {
  return (head.epoch() == 0 || head.epoch() == rival.epoch() || rival.is_off) &&
         may_lead_to(head, rival);
}

// Whether `head` may be `rival`'s rather than `chosen`'s. If the epochs of those two agree, they
// have parted inside one, and the rival's later elections say nothing of where.
bool is_in_dispute(const Head& head, const Head& chosen, const Head& rival) {
  const auto both_had_it_later = [&](const Epoch& epoch) {
    return head.tip().position <= epoch.follows.position &&
           std::ranges::count(rival.manifest.epochs, epoch) > 0;
  };
  if (std::ranges::any_of(chosen.manifest.epochs, both_had_it_later)) return false;
  const bool parted_unmarked =
      rival.epoch() != 0 && !descent_of(rival.manifest).contradicts(descent_of(chosen.manifest));
  const bool has_its_epoch = head.epoch() == 0 || head.epoch() == chosen.epoch();
  if (parted_unmarked && (has_its_epoch || head.tip() > chosen.tip())) {
    return may_lead_to(head, rival);
  }
  return has_its_epoch && may_be_of(head, rival);
}

// The last boundary that the two share, if it is from after `parted` left the store's history.
std::optional<Landmark> shared_since_parting(const Head& head, const Head& parted) {
  if (!parted.is_off || !parted.parting || !parted.parting->apart || head.is_off ||
      head.epoch() != parted.epoch()) {
    return std::nullopt;
  }
  for (auto next = head.landmarks.rbegin();
       next != head.landmarks.rend() && next->position >= parted.parting->apart->position; ++next) {
    if (parted.landmarks.contains(*next)) return *next;
  }
  return std::nullopt;
}

void cut_after(const Landmark& last, SignedHead& head) {
  head.landmarks.erase(head.landmarks.upper_bound(last), head.landmarks.end());
}

}  // namespace

SignedHead head_of(const Manifest& manifest) {
  const std::vector<Landmark> landmarks = landmarks_in(manifest);
  SignedHead head{{.lineage = manifest.lineage,
                   .epochs = manifest.epochs,
                   .log_time = manifest.log_time,
                   .wall_ns = manifest.wall_ns,
                   .head = manifest.head,
                   .landmarks = manifest.landmarks,
                   .kept_after = manifest.kept_after,
                   .seals = manifest.seals},
                  {landmarks.begin(), landmarks.end()}};
  // An export does not say when it was made.
  if (manifest.log_time < manifest.head.log_time) {
    head.manifest.log_time = manifest.head.log_time;
    head.manifest.wall_ns = manifest.head.wall_ns;
  }
  head.landmarks.erase(Landmark{});
  return head;
}

SignedHead head_of(const Descent& history) {
  return head_of(
      Manifest{.lineage = history.lineage, .epochs = history.epochs, .head = history.head});
}

Landmarks landmarks_of(const std::vector<const Head*>& heads) {
  Landmarks landmarks;
  for (const Head* head : heads) landmarks.insert(head->landmarks.begin(), head->landmarks.end());
  return landmarks;
}

bool Head::contradicts(const Head& other) const {
  return manifest.lineage != other.manifest.lineage ||
         (manifest.epochs != other.manifest.epochs &&
          descent_of(manifest).contradicts(descent_of(other.manifest))) ||
         rules_out(*this, other) || rules_out(other, *this);
}

// A boundary that several share counts as the chain's own.
const Head* Heads::with(const Landmark& landmark) const {
  if (landmark.position == Position{}) return nullptr;
  const Head* found = nullptr;
  const auto distance = [](const Head& head) { return std::tuple(head.is_aside, head.is_off); };
  for (const Head& head : heads_) {
    if (head.landmarks.contains(landmark) && (!found || distance(head) < distance(*found))) {
      found = &head;
    }
  }
  return found;
}

Head* Heads::with(const Landmark& landmark) {
  return const_cast<Head*>(std::as_const(*this).with(landmark));
}

std::pair<Head*, Landmark> Heads::closest_to(const Landmarks& landmarks) {
  for (auto next = landmarks.rbegin(); next != landmarks.rend(); ++next) {
    if (Head* head = with(*next)) return {head, *next};
  }
  return {};
}

Head& Heads::add(SignedHead signed_head) {
  Head added{std::move(signed_head)};
  const auto [closest, shared] = closest_to(added.landmarks);
  const bool is_earlier = shared == added.tip();
  // What has a boundary of a history that parted has parted too, so it needs no proof of the rest.
  // One that was set aside and has had an election since asks for another ruling.
  const bool is_linked =
      closest != nullptr && (!closest->is_aside || closest->epoch() == added.epoch()) &&
      (shared == closest->tip() ||
       (closest->own_from && shared.position >= *closest->own_from &&
        (closest->is_aside || added.tip() > closest->tip()) && !closest->contradicts(added)));
  if (closest != nullptr && (is_earlier || is_linked)) {
    const Manifest& known = closest->manifest;
    const bool is_newer =
        std::tuple(added.tip().position, added.manifest.epochs.size(), added.manifest.log_time) >
        std::tuple(known.head.position, known.epochs.size(), known.log_time);
    const auto is_new_rival = [&](const Head& other) {
      return &other != closest && other.contradicts(added) && !other.contradicts(*closest);
    };
    if (is_newer && std::ranges::any_of(heads_, is_new_rival)) closest->place = ++added_;
    // Beyond what they share, only a hash could show that the two are one history.
    if (!is_earlier && shared != closest->tip()) cut_after(shared, is_newer ? *closest : added);
    if (is_newer) closest->manifest = std::move(added.manifest);
    closest->landmarks.merge(added.landmarks);
    closest->lacks.merge(added.lacks);
    return *closest;
  }
  if (heads_.size() >= kHeadsMax) {
    const auto worth = [this](const Head& head) {
      const bool is_last_of_its_epoch = std::ranges::none_of(heads_, [&](const Head& other) {
        return other.epoch() == head.epoch() && other.tip() > head.tip();
      });
      return std::tuple(is_last_of_its_epoch, !head.is_aside, head.tip());
    };
    heads_.erase(std::ranges::min_element(heads_, {}, worth));
  }
  added.id = added.place = ++added_;
  return heads_.emplace_back(std::move(added));
}

// It takes the earlier one's place in the order, unless it has since parted from another.
void Heads::absorb(Head& head, const Head& earlier) const {
  const auto is_new_rival = [&](const Head& other) {
    return other.contradicts(head) && !other.contradicts(earlier);
  };
  if (std::ranges::none_of(heads_, is_new_rival)) head.place = std::min(head.place, earlier.place);
  head.landmarks.insert(earlier.landmarks.begin(), earlier.landmarks.end());
  head.lacks.insert(earlier.lacks.begin(), earlier.lacks.end());
  head.has_come |= earlier.has_come;
  head.has_returned |= earlier.has_returned;
  head.is_chosen |= earlier.is_chosen;
  head.heard_at = std::max(head.heard_at, earlier.heard_at);
}

void Heads::defer_to(const std::vector<SignedHead>& theirs) {
  std::vector<const Head*> order;
  order.reserve(theirs.size());
  for (const SignedHead& head : theirs) order.push_back(with(head.manifest.head.landmark()));
  for (Head& head : heads_) {
    const auto goes_before = [&](const Head* other) {
      return other != nullptr && other->place > head.place && other->contradicts(head);
    };
    if (head.has_come && std::any_of(order.begin(), std::ranges::find(order, &head), goes_before))
      head.place = ++added_;
  }
}

void Heads::join(const SpanTree& tree) {
  if (heads_.size() < 2) return;
  std::set<uint64_t> absorbed;
  for (Head& head : heads_) {
    if (absorbed.contains(head.id)) continue;
    Landmarks proved = tree.proved_by(head.landmarks);
    for (Head& earlier : heads_) {
      if (const auto shared = shared_since_parting(earlier, head);
          shared && !absorbed.contains(earlier.id)) {
        const bool is_further = earlier.tip() > head.tip();
        cut_after(*shared, is_further ? head : earlier);
        if (is_further) head.manifest = earlier.manifest;
        absorb(head, earlier);
        absorbed.insert(earlier.id);
        proved = tree.proved_by(head.landmarks);
        continue;
      }
      if (&earlier == &head || !proved.contains(earlier.tip())) continue;
      // A history that is set aside must not take a part of the chain's own with it.
      const bool goes =
          head.is_aside == earlier.is_aside && (head.epoch() != 0 || earlier.epoch() == 0);
      if (!goes && earlier.is_aside) continue;
      absorb(head, earlier);
      if (goes) absorbed.insert(earlier.id);
    }
  }
  heads_.remove_if([&](const Head& head) { return absorbed.contains(head.id); });
}

// A lossy link leaves many, and comparing them takes time.
void Heads::drop_those_without_spans(const SpanTree& tree) {
  if (heads_.size() <= kHeadsKeptAnyway) return;
  const auto adds_nothing = [&](const Head& head) {
    const auto stands_for_it = [&](const Head& later) {
      return later.tip() > head.tip() && later.epoch() == head.epoch() &&
             later.is_off == head.is_off && later.is_aside == head.is_aside &&
             !later.contradicts(head);
    };
    const auto ends_a_span = [&](const Landmark& landmark) {
      return tree.spans().contains(landmark) &&
             std::ranges::none_of(heads_, [&](const Head& other) {
               return other.id < head.id && other.epoch() == head.epoch() &&
                      other.landmarks.contains(landmark);
             });
    };
    return head.lacks.empty() && head.checked && std::ranges::any_of(heads_, stands_for_it) &&
           std::ranges::none_of(head.landmarks, ends_a_span);
  };
  // The first few stay, since they are nearest to any parting, and say which history came first.
  for (auto next = std::next(heads_.begin(), kHeadsKeptAnyway); next != heads_.end();) {
    next = adds_nothing(*next) && !next->is_aside ? heads_.erase(next) : std::next(next);
  }
}

Landmarks Heads::thinned(const Head& head, const SpanTree& tree, const Landmarks& needed,
                         size_t newest) const {
  Landmarks kept = head_of(head.manifest).landmarks;
  if (head.parting && head.parting->apart) kept.insert(*head.parting->apart);
  Landmarks implied = tree.proved_by(kept);
  size_t rank = 0;
  for (auto next = head.landmarks.rbegin(); next != head.landmarks.rend(); ++next) {
    const bool proves_a_span = tree.spans().contains(*next) && !implied.contains(*next);
    const auto is_lacked_by = [&](const Head& other) { return other.lacks.contains(*next); };
    if (rank++ < newest || proves_a_span || needed.contains(*next) ||
        (head.parting && head.parting->shared == *next) ||
        std::ranges::any_of(heads_, is_lacked_by)) {
      kept.insert(*next);
    }
    // Each span passes the proof on to the one before it.
    for (std::vector<Landmark> ends{*next}; proves_a_span && !ends.empty();) {
      const auto [begin, end] = tree.spans().equal_range(ends.back());
      ends.pop_back();
      for (auto span = begin; span != end; ++span) {
        if (implied.insert(span->second.after).second) ends.push_back(span->second.after);
      }
    }
  }
  return kept;
}

std::vector<const Head*> Heads::candidates(Position applied) const {
  std::vector<const Head*> left;
  for (const Head& head : heads_) {
    const auto may_own_it = [&](const Head& rival) {
      return ((rival.is_off && !rival.is_aside) || rival.has_returned) && may_be_of(head, rival);
    };
    if (head.is_off || head.is_aside || head.may_be_ended) continue;
    if (head.tip().position <= applied || std::ranges::none_of(heads_, may_own_it)) {
      left.push_back(&head);
    }
  }
  std::ranges::sort(left, {}, &Head::place);
  std::vector<const Head*> found;
  while (!left.empty()) {
    // The first may be a part of several histories. Each later one that fits says more of which.
    const Head* furthest = left.front();
    for (const Head* head : left) {
      const auto may_own_it = [&](const Head* rival) {
        return rival->contradicts(*furthest) && is_in_dispute(*head, *furthest, *rival);
      };
      if (head->tip() > furthest->tip() && !head->contradicts(*furthest) &&
          std::ranges::none_of(left, may_own_it)) {
        furthest = head;
      }
    }
    found.push_back(furthest);
    std::erase_if(
        left, [&](const Head* head) { return head == furthest || !head->contradicts(*furthest); });
  }
  return found;
}

std::vector<const Head*> Heads::along(const Head& chosen) const {
  std::vector<const Head*> rivals;
  for (const Head& head : heads_) {
    if (head.contradicts(chosen) || head.is_off != chosen.is_off ||
        (head.has_returned && !chosen.has_returned))
      rivals.push_back(&head);
  }
  std::vector<const Head*> found{&chosen};
  for (const Head& head : heads_) {
    const auto may_own_it = [&](const Head* rival) {
      return rival == &head ||
             ((!rival->is_aside || rival->has_returned) && is_in_dispute(head, chosen, *rival));
    };
    if (&head != &chosen && head.is_aside == chosen.is_aside &&
        std::ranges::none_of(rivals, may_own_it)) {
      found.push_back(&head);
    }
  }
  // Of two that contradict each other, nothing says which is the chosen history's.
  std::erase_if(found, [&, all = found](const Head* head) {
    return head != &chosen &&
           std::ranges::any_of(all, [&](const Head* other) { return other->contradicts(*head); });
  });
  return found;
}

}  // namespace weir::office
