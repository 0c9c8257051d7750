#include "link/receive/waiting_mixes.h"

#include <ranges>

namespace weir {
namespace {

// A column's elimination takes the cube of this in steps, at most.
constexpr uint64_t kJointLayersMax = 2 * kLayersMax;

ByteRange joined(ByteRange one, ByteRange other) {
  return {std::min(one.from, other.from), std::max(one.to, other.to)};
}

}  // namespace

bool WaitingMixes::fits(const Slice& mix) const {
  return empty() || joined(extent_, mix.extent).size() / kJointLayersMax <
                        std::min(layer_bytes_, mix.column.layer_bytes);
}

bool WaitingMixes::has(const Slice& mix) const {
  if (empty()) return false;
  const auto column = columns_.find(mix.column.start % layer_bytes_);
  return column != columns_.end() && std::ranges::any_of(column->second, [&](const Equation& one) {
           return one.mix->seed == mix.seed && one.mix->column == mix.column;
         });
}

// A column that sleeps has given all that it can, so only a solver that lags pays for the algebra.
bool WaitingMixes::already_give(const Slice& mix, const StreamMap& map) const {
  if (empty() || mix.column.layer_bytes < layer_bytes_ || mix.column.width < width_) return false;
  for (uint64_t part = 0; part < mix.column.width; part += width_) {
    const StreamColumn own{mix.column.layer_bytes, mix.column.start + part, width_};
    if (!has_unknown(own, mix.extent, map.known, mix.layers)) continue;
    const uint64_t start = own.start % layer_bytes_;
    const auto column = columns_.find(start);
    if (column == columns_.end() || !(awake_.contains(start) || busy_.contains(start)))
      return false;
    const ByteSet given = all_given_by({layer_bytes_, start, width_}, column->second, map);
    const LayerRange layers = own.layers_in(mix.extent);
    for (uint64_t layer = layers.from; layer < layers.to; ++layer) {
      if (mix.is_thin() && !std::ranges::binary_search(mix.layers, layer)) continue;
      for (const ByteRange& gap : map.known.gaps_in(own.shard(layer).within(mix.extent))) {
        if (!given.covers(gap)) return false;
      }
    }
  }
  return true;
}

void WaitingMixes::add(const Slice& mix, const Spool::Place& place) {
  const auto& [layer_bytes, start, width] = mix.column;
  if (empty()) std::tie(layer_bytes_, width_, extent_) = std::tie(layer_bytes, width, mix.extent);
  extent_ = joined(extent_, mix.extent);
  first_end_ = std::min(first_end_, mix.extent.to);
  if (layer_bytes < layer_bytes_ || width < width_) {
    layer_bytes_ = std::min(layer_bytes_, layer_bytes);
    width_ = std::min(width_, width);
    awake_.clear();
    busy_.clear();
    equations_ = 0;
    for (const auto& [old_start, equations] : std::exchange(columns_, {})) {
      for (const Equation& equation : equations) sort_in(equation);
    }
  }
  sort_in({std::make_shared<WaitingMix>(
               WaitingMix{mix.extent, mix.column, mix.seed, mix.layers, place}),
           start, width});
}

void WaitingMixes::sort_in(const Equation& equation) {
  for (uint64_t start = equation.start; start < equation.start + equation.width; start += width_) {
    columns_[start % layer_bytes_].push_back({equation.mix, start, width_});
    wake_column(start % layer_bytes_);
    ++equations_;
    ++equation.mix->equations;
  }
  --equation.mix->equations;  // the one that has been split
}

void WaitingMixes::drop_if(uint64_t start, absl::FunctionRef<bool(const Equation&)> goes,
                           Release release) {
  const auto column = columns_.find(start);
  if (column == columns_.end()) return;
  equations_ -= std::erase_if(column->second, [&](const Equation& equation) {
    if (!goes(equation)) return false;
    if (--equation.mix->equations == 0) release(equation.mix->place);
    return true;
  });
  if (column->second.empty()) columns_.erase(column);
}

void WaitingMixes::clear(Release release) {
  while (!empty()) drop_if(columns_.begin()->first, [](const Equation&) { return true; }, release);
  awake_.clear();
}

void WaitingMixes::drop_before(uint64_t offset, Release release) {
  if (offset < first_end_) return;
  extent_ = {UINT64_MAX, 0};
  first_end_ = UINT64_MAX;
  const auto goes = [&](const Equation& equation) {
    const ByteRange& extent = equation.mix->extent;
    if (extent.to <= offset) return true;
    extent_ = joined(extent_, extent);
    first_end_ = std::min(first_end_, extent.to);
    return false;
  };
  for (auto next = columns_.begin(); next != columns_.end();)
    drop_if((next++)->first, goes, release);
}

void WaitingMixes::drop(const WaitingMix& mix, Release release) {
  if (empty()) return;
  const auto is_of_it = [&](const Equation& equation) { return equation.mix.get() == &mix; };
  for (uint64_t part = 0; part < mix.column.width; part += width_) {
    drop_if((mix.column.start + part) % layer_bytes_, is_of_it, release);
  }
}

void WaitingMixes::wake_column(uint64_t start) {
  const auto busy = busy_.find(start);
  busy == busy_.end() ? void(awake_.insert(start)) : void(busy->second = true);
}

void WaitingMixes::done(uint64_t column) {
  if (const auto busy = busy_.extract(column); busy && busy.mapped()) awake_.insert(column);
}

void WaitingMixes::wake(ByteRange bytes) {
  if (empty() || bytes.empty()) return;
  const auto wake_starts = [&](uint64_t from, uint64_t to) {
    for (auto next = columns_.lower_bound(from); next != columns_.end() && next->first < to;
         ++next) {
      wake_column(next->first);
    }
  };
  const uint64_t from = bytes.from % layer_bytes_;
  wake_starts(from - from % width_, from + bytes.size());
  if (from + bytes.size() > layer_bytes_) wake_starts(0, from + bytes.size() - layer_bytes_);
}

WaitingMixes::Look WaitingMixes::look(const StreamMap& map, Release release) {
  const uint64_t start = awake_.extract(awake_.begin()).value();
  // Neighbours mostly have the same extent.
  std::pair<StreamColumn, ByteRange> asked;
  bool is_spent = false;
  const auto goes = [&](const Equation& one) {
    const std::pair own{StreamColumn{one.mix->column.layer_bytes, one.start, width_},
                        one.mix->extent};
    if (!one.mix->layers.empty())
      return !has_unknown(own.first, own.second, map.known, one.mix->layers);
    if (std::exchange(asked, own) != own) is_spent = !has_unknown(own.first, own.second, map.known);
    return is_spent;
  };
  drop_if(start, goes, release);
  const auto column = columns_.find(start);
  if (column == columns_.end()) return {};
  Look look{start, solutions_of({layer_bytes_, start, width_}, column->second, map)};
  if (!look.solutions.empty()) busy_[start] = false;
  return look;
}

}  // namespace weir
