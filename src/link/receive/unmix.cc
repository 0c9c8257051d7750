#include "link/receive/unmix.h"

#include "link/format/galois.h"

namespace weir {
namespace {

constexpr size_t kFoundAtOnce = 24;

}  // namespace

Unmixing::Unmixing(Solution solution, const StreamMap& map, KnownBytes& known)
    : solution_(std::move(solution)) {
  for (const uint64_t offset : solution_.known) {
    for (Part& part : known_.emplace_back(parts_of(offset, map))) {
      part.path = known.path_of(part.span).value_or("");
    }
  }
  for (const uint64_t offset : solution_.found) {
    for (const Part& part : found_.emplace_back(parts_of(offset, map))) known.grow(part.span);
  }
}

Unmixing::Shard Unmixing::parts_of(uint64_t offset, const StreamMap& map) const {
  const ByteRange shard{offset, offset + solution_.width};
  Shard parts;
  for (const PlacedSpan& placed : map.spans_in(shard)) {
    const ByteRange own = shard.within(placed.extent());
    parts.push_back(
        {placed.span, "", own.from - placed.offset, {own.from - offset, own.to - offset}});
  }
  return parts;
}

uint64_t Unmixing::cost_bytes() const { return (known_.size() + equations()) * solution_.width; }

void Unmixing::run(FileSystem& fs, Spool& spool, const KnownBytes& known,
                   std::vector<std::string>& memory) {
  memory.resize(std::max(memory.size(), kFoundAtOnce + equations()));
  const std::span<std::string> shards = std::span(memory).first(kFoundAtOnce);
  outcome = read_mixes(spool, std::span(memory).subspan(kFoundAtOnce));
  if (outcome.ok()) outcome = cancel_known(fs, shards);
  if (outcome.ok()) outcome = write_found(known, shards);
}

Status Unmixing::read_mixes(Spool& spool, std::span<std::string> memory) {
  for (const auto& [mix, start, width] : solution_.equations) {
    std::string& sum = memory[sums_.size()];
    sum = mix->in_memory;
    if (Status read = sum.empty() ? spool.read(mix->place, sum) : ok(); !read.ok()) {
      unreadable_mix = mix;
      return read;
    }
    sums_.push_back(sum.data() + (start - mix->column.start) + solution_.skip);
  }
  return ok();
}

Status Unmixing::cancel_known(FileSystem& fs, std::span<std::string> memory) {
  for (size_t first = 0; first < known_.size(); first += kSourcesAtOnce) {
    const size_t count = std::min(kSourcesAtOnce, known_.size() - first);
    std::vector<const char*> shards;
    for (size_t i = 0; i < count; ++i) {
      memory[i].resize(solution_.width);
      for (const auto& [span, path, in_span, in_shard] : known_[first + i]) {
        unreadable_span = span;
        WEIR_ASSIGN(const auto file, fs.open(path, OpenMode::read));
        WEIR_TRY(file->read_into(in_span, memory[i].data() + in_shard.from, in_shard.size()));
      }
      shards.push_back(memory[i].data());
    }
    std::vector<uint8_t> factors;
    for (const Equation& equation : solution_.equations) {
      for (size_t i = 0; i < count; ++i)
        factors.push_back(equation.factor_at(solution_.known[first + i]));
    }
    add_products(shards, factors, sums_, solution_.width);
  }
  unreadable_span.reset();
  return ok();
}

Status Unmixing::write_found(const KnownBytes& known, std::span<std::string> memory) {
  for (size_t first = 0; first < found_.size(); first += kFoundAtOnce) {
    std::vector<char*> shards(std::min(kFoundAtOnce, found_.size() - first));
    for (size_t i = 0; i < shards.size(); ++i)
      shards[i] = memory[i].assign(solution_.width, '\0').data();
    for (size_t from = 0; from < sums_.size(); from += kSourcesAtOnce) {
      const size_t count = std::min(kSourcesAtOnce, sums_.size() - from);
      std::vector<uint8_t> factors;
      for (size_t i = first; i < first + shards.size(); ++i) {
        std::copy_n(&solution_.factors[i * sums_.size() + from], count,
                    std::back_inserter(factors));
      }
      add_products({&sums_[from], count}, factors, shards, solution_.width);
    }
    for (size_t i = 0; i < shards.size(); ++i) {
      for (const auto& [span, path, in_span, in_shard] : found_[first + i]) {
        WEIR_ASSIGN(
            const GrowingSpan::Receipt receipt,
            known.growing(span).write(in_span, {shards[i] + in_shard.from, in_shard.size()}));
        written.emplace_back(span, receipt);
      }
    }
  }
  return ok();
}

}  // namespace weir
