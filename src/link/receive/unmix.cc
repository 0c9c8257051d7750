#include "link/receive/unmix.h"

#include <ranges>

#include "link/format/galois.h"

namespace weir {
namespace {

// Each pass over the sums takes this many shards. Fewer would move the sums through the caches more
// often, and more would take memory for nothing.
constexpr size_t kShardsAtOnce = 24;

// It begins at a cache line, so that no vector lies in two.
char* with_room(std::string& buffer, size_t size) {
  constexpr size_t kLineBytes = 64;
  if (buffer.size() < size + kLineBytes) buffer.resize(size + kLineBytes);
  void* start = buffer.data();
  size_t room = buffer.size();
  return static_cast<char*>(std::align(kLineBytes, size, start, room));
}

}  // namespace

void Unmixing::add(Solution solution, const StreamMap& map, FileSystem& fs, KnownBytes& known,
                   const Spool& spool) {
  const auto parts_of = [&map, width = solution.width](uint64_t offset) {
    const ByteRange shard{offset, offset + width};
    Shard parts;
    for (const PlacedSpan& placed : map.spans_in(shard)) {
      const ByteRange own = shard.within(placed.extent());
      parts.push_back(
          {placed.span, own.from - placed.offset, {own.from - offset, own.to - offset}});
    }
    return parts;
  };
  Step& step = steps_.emplace_back(Step{std::move(solution)});
  std::ranges::transform(step.solution.known, std::back_inserter(step.known), parts_of);
  std::ranges::transform(step.solution.found, std::back_inserter(step.found), parts_of);
  Outcome& outcome = outcomes_.emplace_back(Outcome{.equations = step.solution.equations.size()});
  outcome.status = open(step, fs, known, spool, outcome);
  cost_bytes_ += (step.known.size() + outcome.equations) * step.solution.width;
}

Status Unmixing::open(const Step& step, FileSystem& fs, KnownBytes& known, const Spool& spool,
                      Outcome& outcome) {
  for (const Equation& equation : step.solution.equations) {
    const Spool::Place& place = equation.mix->place;
    if (!equation.mix->in_memory.empty() || segments_.contains(place.segment)) continue;
    const auto file = spool.open(place);
    if (!file.ok()) outcome.unreadable_mix = equation.mix;
    WEIR_TRY(file.status());
    segments_[place.segment] = *file;
  }
  for (const Part& part : step.known | std::views::join) {
    if (sources_.contains(part.span)) continue;
    const auto file = fs.open(known.path_of(part.span).value_or(""), OpenMode::read);
    if (!file.ok()) outcome.unreadable_span = part.span;
    WEIR_TRY(file.status());
    sources_[part.span] = *file;
  }
  for (const Part& part : step.found | std::views::join) {
    if (leases_.contains(part.span)) continue;
    WEIR_ASSIGN(KnownBytes::Lease lease, known.lease(part.span));
    leases_.emplace(part.span, std::move(lease));
  }
  return ok();
}

void Unmixing::run(SolverMemory& memory) {
  for (size_t index = 0; index < steps_.size(); ++index) {
    const Step& step = steps_[index];
    Outcome& outcome = outcomes_[index];
    if (!outcome.status.ok()) continue;
    memory.shards.resize(std::max(memory.shards.size(), kShardsAtOnce + outcome.equations));
    const bool peels = outcome.equations == 1 && step.known.size() + 1 < kShardsAtOnce;
    outcome.status = peels ? peel(step, memory, outcome) : solve(step, memory, outcome);
  }
  sources_.clear();
  segments_.clear();
}

Result<char*> Unmixing::read_mix(const Step& step, size_t index, std::string& buffer,
                                 Outcome& outcome) {
  const auto& [mix, start, width] = step.solution.equations[index];
  char* const bytes = with_room(buffer, mix->column.width);
  if (!mix->in_memory.empty()) {
    mix->in_memory.copy(bytes, mix->column.width);
  } else if (Status read = Spool::read_into(*segments_.at(mix->place.segment), mix->place, bytes);
             !read.ok()) {
    outcome.unreadable_mix = mix;
    return read;
  }
  return bytes + (start - mix->column.start) + step.solution.skip;
}

Result<const char*> Unmixing::read_known(const Step& step, size_t index, std::string& buffer,
                                         Outcome& outcome) {
  char* const bytes = with_room(buffer, step.solution.width);
  for (const auto& [span, in_span, in_shard] : step.known[index]) {
    const Status read =
        sources_.at(span)->read_into(in_span, bytes + in_shard.from, in_shard.size());
    if (!read.ok()) outcome.unreadable_span = span;
    WEIR_TRY(read);
  }
  return bytes;
}

Status Unmixing::write_found(const Shard& shard, const char* bytes, PartHasher& hasher,
                             Outcome& outcome) {
  for (const auto& [span, in_span, in_shard] : shard) {
    WEIR_ASSIGN(GrowingSpan::Written written,
                GrowingSpan::write(*leases_.at(span).file, span, in_span,
                                   {bytes + in_shard.from, in_shard.size()}, hasher));
    outcome.written.emplace_back(span, std::move(written));
  }
  return ok();
}

// One equation gives its shard in a single pass, and its mix need not be copied first.
Status Unmixing::peel(const Step& step, SolverMemory& memory, Outcome& outcome) {
  const Solution& solution = step.solution;
  const Equation& equation = solution.equations.front();
  const WaitingMix& mix = *equation.mix;
  std::vector<const char*> sources(1);
  std::vector<uint8_t> factors = solution.factors;
  if (mix.in_memory.empty()) {
    WEIR_ASSIGN(sources[0], read_mix(step, 0, memory.shards[kShardsAtOnce], outcome));
  } else {
    sources[0] = &mix.in_memory[equation.start - mix.column.start + solution.skip];
  }
  for (size_t i = 0; i < step.known.size(); ++i) {
    WEIR_ASSIGN(sources.emplace_back(), read_known(step, i, memory.shards[i + 1], outcome));
    factors.push_back(product_of(factors[0], equation.factor_at(solution.known[i])));
  }
  char* const found = with_room(memory.shards[0], solution.width);
  set_products(sources, factors, {&found, 1}, solution.width);
  return write_found(step.found.front(), found, memory.hasher, outcome);
}

Status Unmixing::solve(const Step& step, SolverMemory& memory, Outcome& outcome) {
  const Solution& solution = step.solution;
  std::vector<char*> sums(solution.equations.size());
  for (size_t i = 0; i < sums.size(); ++i) {
    WEIR_ASSIGN(sums[i], read_mix(step, i, memory.shards[kShardsAtOnce + i], outcome));
  }
  for (size_t first = 0; first < step.known.size(); first += kShardsAtOnce) {
    std::vector<const char*> shards(std::min(kShardsAtOnce, step.known.size() - first));
    for (size_t i = 0; i < shards.size(); ++i) {
      WEIR_ASSIGN(shards[i], read_known(step, first + i, memory.shards[i], outcome));
    }
    std::vector<uint8_t> factors;
    for (const Equation& equation : solution.equations) {
      for (size_t i = 0; i < shards.size(); ++i)
        factors.push_back(equation.factor_at(solution.known[first + i]));
    }
    add_products(shards, factors, sums, solution.width);
  }
  for (size_t first = 0; first < step.found.size(); first += kShardsAtOnce) {
    std::vector<char*> shards(std::min(kShardsAtOnce, step.found.size() - first));
    for (size_t i = 0; i < shards.size(); ++i)
      shards[i] = with_room(memory.shards[i], solution.width);
    const std::span<const uint8_t> factors(&solution.factors[first * sums.size()],
                                           shards.size() * sums.size());
    set_products({sums.data(), sums.size()}, factors, shards, solution.width);
    for (size_t i = 0; i < shards.size(); ++i) {
      WEIR_TRY(write_found(step.found[first + i], shards[i], memory.hasher, outcome));
    }
  }
  return ok();
}

}  // namespace weir
