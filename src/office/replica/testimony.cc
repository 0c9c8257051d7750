#include "office/replica/testimony.h"

#include <algorithm>
#include <ranges>

#include "office/replica/shown_points.h"
#include "store/upkeep/retention_control.h"

namespace weir::office {

void Testimony::gather(const Testify& question, const NodeName& self, const NodeName& silent) {
  std::vector<NodeName> witnesses = question.members;
  std::erase(witnesses, self);
  std::erase(witnesses, silent);
  const uint64_t version = question.chain.placement_version;
  if (std::exchange(placement_version_, version) != version ||
      !std::ranges::equal(words_ | std::views::keys, witnesses)) {
    clear();
  }
  for (const NodeName& node : witnesses) {
    Word& word = words_[node];
    compare(word);
    if (word.state != Word::State::wanted) continue;
    word.state = Word::State::asking;
    calls_.call(node, question, 500ms,
                lifetime_.guard([this, &word](const Result<ReadPoint>& point) {
                  word = point.ok() ? Word{Word::State::given, *point} : Word{};
                  store_.retention_control().hide(word.point.expired);
                  compare(word);
                }));
  }
}

void Testimony::compare(Word& word) {
  const Position position = word.point.position;
  if (word.state != Word::State::given || store_.position() < position) return;
  word.state = position == Position{} ? Word::State::met : Word::State::comparing;
  if (word.state == Word::State::met) return;
  runtime_.offload(
      "office-witness",
      [snapshot = store_.snapshot(), position] { return snapshot->boundaries_at({position}); },
      lifetime_.guard([&word](const Result<std::vector<Boundary>>& own) {
        // Retention leaves no hash, and nothing there can be shown again.
        const bool agrees =
            own.ok() && (own->front().hash == 0 ||
                         own->front().landmark() == Landmark{word.point.position, word.point.hash});
        word.state = agrees ? Word::State::met : Word::State::given;
      }));
}

void Testimony::clear() {
  lifetime_.renew();
  words_.clear();
}

bool Testimony::is_met() const {
  return !words_.empty() && std::ranges::all_of(words_, [this](const auto& named) {
    return named.second.state == Word::State::met &&
           store_.position() >= named.second.point.position;
  });
}

ReadPoint Testimony::furthest() const {
  ReadPoint point;
  for (const auto& [node, word] : words_) point = later_of(point, word.point);
  return point;
}

std::optional<int64_t> Testimony::through_ns(uint64_t placement_version) const {
  if (placement_version != placement_version_ || !is_met()) return std::nullopt;
  return furthest().complete_through_ns;
}

std::vector<NodeName> Testimony::silent_witnesses() const {
  std::vector<NodeName> nodes;
  for (const auto& [node, word] : words_) {
    if (word.state < Word::State::given) nodes.push_back(node);
  }
  return nodes;
}

}  // namespace weir::office
