#include "link/receive/equations.h"

#include <set>

#include "link/format/galois.h"

namespace weir {
namespace {

// An equation, and the first and one past the last of the unknown shards that it may have.
struct Reach {
  size_t to = 0;
  size_t from = 0;
  const Equation* equation = nullptr;
};

// Whether some run of unknown shards has as many equations that lie within it. That is far cheaper
// than elimination, and fails until the last mix of a catch-up.
bool may_give_any(std::vector<Reach> reaches) {
  std::ranges::sort(reaches, {}, &Reach::to);
  std::set<size_t> starts;
  for (const Reach& reach : reaches) starts.insert(reach.from);
  return std::ranges::any_of(starts, [&](size_t from) {
    size_t count = 0;
    return std::ranges::any_of(reaches, [&](const Reach& reach) {
      return reach.from >= from && ++count >= reach.to - from;
    });
  });
}

void add_multiple(std::string& sum, const std::string& row, uint8_t factor) {
  if (factor == 0) return;
  add_products(std::array{row.data()}, std::array{factor}, std::array{sum.data()}, sum.size());
}

// Gauss-Jordan. A row has the factor of each unknown shard, and then says which sum of the
// solution's equations it is.
void eliminate(const std::vector<uint64_t>& unknown, const std::vector<Reach>& reaches,
               Solution& solution) {
  const size_t count = unknown.size();
  std::map<size_t, std::string> rows;  // by the one shard that no other row has
  for (const Reach& reach : reaches) {
    if (rows.size() == count) break;
    std::string row(2 * count, '\0');
    for (size_t i = reach.from; i < reach.to; ++i) row[i] = reach.equation->factor_at(unknown[i]);
    row[count + rows.size()] = 1;
    for (const auto& [pivot, other] : rows) add_multiple(row, other, row[pivot]);
    const size_t pivot = row.find_first_not_of('\0');
    if (pivot >= count) continue;
    std::string scaled(row.size(), '\0');
    add_multiple(scaled, row, inverse_of(row[pivot]));
    for (auto& [its_pivot, other] : rows) add_multiple(other, scaled, other[pivot]);
    rows.emplace(pivot, std::move(scaled));
    solution.equations.push_back(*reach.equation);
  }
  for (const auto& [pivot, row] : rows) {
    if (row.find_first_not_of('\0', pivot + 1) < count) continue;
    solution.found.push_back(unknown[pivot]);
    solution.factors.insert(solution.factors.end(), &row[count], &row[count] + rows.size());
  }
}

// Each shard of the strip is wholly known or unknown, and wholly inside or outside each equation.
Solution solve_strip(const StreamColumn& column, ByteRange strip, LayerRange layers,
                     const std::vector<Equation>& equations, const StreamMap& map) {
  Solution solution{static_cast<uint32_t>(strip.from), static_cast<uint32_t>(strip.size())};
  std::vector<uint64_t> unknown;
  std::vector<uint64_t> unlisted;
  for (uint64_t layer = layers.from; layer < layers.to; ++layer) {
    const uint64_t offset = column.shard(layer).from + strip.from;
    const bool is_known = map.known.covers({offset, offset + 1});
    (is_known ? solution.known : unknown).push_back(offset);
    if (!is_known && !map.listed().covers({offset, offset + strip.size()}))
      unlisted.push_back(offset);
  }

  std::vector<Reach> reaches;
  for (const Equation& equation : equations) {
    const auto has = [&](uint64_t offset) { return equation.factor_at(offset) != 0; };
    // What is found must have a file to go to, so such a mix waits for its spans to be listed.
    if (std::ranges::any_of(unlisted, has)) continue;
    const size_t from = std::ranges::find_if(unknown, has) - unknown.begin();
    const size_t to = unknown.rend() - std::find_if(unknown.rbegin(), unknown.rend(), has);
    if (from < to) reaches.push_back({to, from, &equation});
  }
  if (!may_give_any(reaches)) return {};
  eliminate(unknown, reaches, solution);
  std::erase_if(solution.known, [&](uint64_t offset) {
    const auto has_it = [&](const Equation& equation) { return equation.factor_at(offset) != 0; };
    return std::ranges::none_of(solution.equations, has_it);
  });
  return solution;
}

// Adds what each thin mix gives by itself: its one unknown shard.
void peel_strip(ByteRange strip, const std::vector<Equation>& equations, const StreamMap& map,
                std::vector<Solution>& solutions) {
  std::set<uint64_t> found;
  for (const Equation& equation : equations) {
    Solution solution{static_cast<uint32_t>(strip.from), static_cast<uint32_t>(strip.size())};
    for (const uint64_t layer : equation.mix->layers) {
      const uint64_t offset =
          layer * equation.mix->column.layer_bytes + equation.start + strip.from;
      if (!equation.mix->extent.covers({offset, offset + 1})) continue;
      (map.known.covers({offset, offset + 1}) ? solution.known : solution.found).push_back(offset);
    }
    if (solution.found.size() != 1) continue;
    const uint64_t offset = solution.found.front();
    if (!map.listed().covers({offset, offset + strip.size()}) || !found.insert(offset).second)
      continue;
    solution.equations = {equation};
    solution.factors = {inverse_of(equation.factor_at(offset))};
    solutions.push_back(std::move(solution));
  }
}

// A column, cut from top to bottom wherever a gap or an equation's extent ends inside it.
struct Strips {
  std::vector<ByteRange> all;
  LayerRange layers;  // that any equation reaches
};

Strips strips_of(const StreamColumn& column, const std::vector<Equation>& equations,
                 const StreamMap& map) {
  std::set<uint64_t> edges = {column.width};
  const auto note_edges = [&](ByteRange bytes) {
    for (const uint64_t offset : {bytes.from, bytes.to}) {
      const uint64_t inside = offset % column.layer_bytes - column.start;
      if (inside > 0 && inside < column.width) edges.insert(inside);
    }
  };
  ByteRange reached{UINT64_MAX, 0};
  for (const Equation& equation : equations) {
    const ByteRange& extent = equation.mix->extent;
    reached = {std::min(reached.from, extent.from), std::max(reached.to, extent.to)};
    note_edges(extent);
  }
  std::ranges::for_each(map.known.gaps_in(reached), note_edges);
  Strips strips{.layers = column.layers_in(reached)};
  for (uint64_t from = 0; const uint64_t to : edges) {
    strips.all.push_back({std::exchange(from, to), to});
  }
  return strips;
}

}  // namespace

uint8_t Equation::factor_at(uint64_t offset) const {
  const uint64_t layer_bytes = mix->column.layer_bytes;
  const bool has_it =
      mix->extent.covers({offset, offset + 1}) && (offset & (layer_bytes - 1)) - start < width &&
      (mix->layers.empty() || std::ranges::binary_search(mix->layers, offset / layer_bytes));
  return has_it ? factor_of(mix->seed, offset / layer_bytes) : 0;
}

bool has_unknown(const StreamColumn& column, ByteRange extent, const ByteSet& known,
                 std::span<const uint64_t> layers) {
  const auto is_known = [&](uint64_t layer) {
    return known.covers(column.shard(layer).within(extent));
  };
  if (!layers.empty()) return !std::ranges::all_of(layers, is_known);
  return std::ranges::any_of(known.gaps_in(extent),
                             [&](ByteRange gap) { return !column.layers_in(gap).empty(); });
}

size_t unknown_layers(const Slice& thin, const ByteSet& known) {
  return std::ranges::count_if(thin.layers, [&](const uint64_t& layer) {
    return has_unknown(thin.column, thin.extent, known, {&layer, 1});
  });
}

std::vector<Solution> solutions_of(const StreamColumn& column,
                                   const std::vector<Equation>& equations, const StreamMap& map) {
  const Strips strips = strips_of(column, equations, map);
  std::vector<Solution> solutions;
  for (const ByteRange& strip : strips.all) peel_strip(strip, equations, map, solutions);
  if (!solutions.empty()) return solutions;
  for (const ByteRange& strip : strips.all) {
    Solution solution = solve_strip(column, strip, strips.layers, equations, map);
    if (!solution.found.empty()) solutions.push_back(std::move(solution));
  }
  return solutions;
}

ByteSet all_given_by(const StreamColumn& column, const std::vector<Equation>& equations,
                     const StreamMap& map) {
  const Strips strips = strips_of(column, equations, map);
  ByteSet given;
  for (const ByteRange& strip : strips.all) {
    for (const uint64_t offset : solve_strip(column, strip, strips.layers, equations, map).found) {
      given.add({offset, offset + strip.size()});
    }
  }
  return given;
}

}  // namespace weir
