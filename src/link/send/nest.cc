#include "link/send/nest.h"

#include <algorithm>

namespace weir {
namespace {

// The passes inside a pass grow too. This much was the best of those tried (journal/overlay.md).
constexpr double kGrowthAllowance = 1.5;

// A round has this many older shards for each shard that its inner pass begins with.
double room_to_grow(const Nest::Shape& shape, size_t level) {
  return level == 0 ? 1 + kGrowthAllowance * shape.growth : 1;
}

}  // namespace

Nest::Nest(const Cursor& cursor) : stripes_(cursor.first_place), rounds_(cursor.rounds) {
  for (const PassCursor& pass : cursor.passes) passes_.push_back({Sweep(pass.older), pass});
}

void Nest::begin_round(const Shape& shape) {
  ++rounds_;
  if (!passes_.empty() && passes_.front().state.rounds_left > 0) return begin_round(shape, 0);
  passes_.clear();
  begin_pass(shape, stripes_.begin());
}

std::vector<ShardName> Nest::next(const Shape& shape) {
  std::vector<ShardName> terms;
  if (!passes_.empty()) add_terms(shape, 0, terms);
  return terms;
}

Nest::Cursor Nest::cursor() const {
  Cursor cursor{.first_place = stripes_.begin(), .rounds = rounds_};
  for (const Pass& pass : passes_) {
    cursor.passes.push_back(pass.state);
    cursor.passes.back().older = pass.older.cursor();
  }
  return cursor;
}

void Nest::begin_pass(const Shape& shape, uint64_t from) {
  const size_t level = passes_.size();
  const uint32_t rounds = level == 0 ? kOuterRounds : 2;
  const uint64_t shards = stripes_.shards_from(from);
  // The last round gets only what the others have room to carry. Any more would go just once in a
  // turn, and there within a sixth of it, which one run of lost files can cover.
  const double parts = 1 + (rounds - 1) * room_to_grow(shape, level);
  const uint64_t young =
      stripes_.youngest(level < shape.depth ? static_cast<uint64_t>(shards / parts) : 0);
  const bool carries = young < stripes_.end();
  passes_.push_back({Sweep({from, young, shape.rows, shape.reach}),
                     {.rounds_left = level == 0 || carries ? rounds : 1,
                      .older_shards_left = shards - stripes_.shards_from(young),
                      .carries = carries}});
  begin_round(shape, level);
}

void Nest::begin_round(const Shape& shape, size_t level) {
  passes_.erase(passes_.begin() + level + 1, passes_.end());
  PassCursor& pass = passes_.back().state;
  const uint64_t young = passes_.back().older.cursor().to;
  --pass.rounds_left;
  const bool innermost = level > 0 && !pass.carries;
  if (pass.rounds_left == 0 && !innermost) return begin_pass(shape, young);

  // An inner pass that outlasts the outermost one's older shards would lengthen the turn.
  const uint64_t share = pass.older_shards_left / std::max(pass.rounds_left, 1U);
  pass.quota = pass.rounds_left > 1 ? share : UINT64_MAX;
  const auto inner = static_cast<uint64_t>(share / room_to_grow(shape, level));
  if (pass.carries) begin_pass(shape, std::max(stripes_.youngest(inner), young));
}

void Nest::add_terms(const Shape& shape, size_t level, std::vector<ShardName>& terms) {
  if (const size_t inner = level + 1; inner < passes_.size()) {
    add_terms(shape, inner, terms);
    while (terms.empty() && passes_[inner].state.rounds_left > 0) {
      begin_round(shape, inner);
      add_terms(shape, inner, terms);
    }
  }
  auto& [older, pass] = passes_[level];
  if (terms.empty() && pass.quota == 0) return;
  if (const std::optional<ShardName> shard = older.next(stripes_)) {
    // A cursor that was noted before spans were lost may name a stripe on two levels.
    if (std::ranges::count(terms, *shard) == 0) terms.push_back(*shard);
    pass.quota -= std::min<uint64_t>(pass.quota, 1);
    pass.older_shards_left -= std::min<uint64_t>(pass.older_shards_left, 1);
  }
}

}  // namespace weir
