#include "store/write/merge_plan.h"

#include <algorithm>

#include "base/hash.h"
#include "base/series_pattern.h"
#include "base/wire.h"
#include "store/common/retention_setting.h"

namespace weir::storage {
namespace {

// An hour at 150,000 samples/s is 540 million rows. Larger files would make repair slow.
constexpr uint64_t kCompactedRowsMax = 1'000'000'000;
constexpr uint64_t kCompactedBytesMax = uint64_t{4} << 30;
// The newest seals stay files of their own until the plant's checksums of them have come.
constexpr uint64_t kSealsLeftAlone = 3;

bool fits_one_file(const std::vector<Stored>& run, Duration length_max) {
  uint64_t rows = 0;
  uint64_t bytes = 0;
  for (const Stored& stored : run) {
    rows += stored.header().row_count;
    bytes += stored.span->size_bytes();
  }
  const Duration length = run.back().header().last.log_time - run.front().header().after.log_time;
  return rows <= kCompactedRowsMax && bytes <= kCompactedBytesMax && length <= length_max;
}

}  // namespace

std::vector<Stored> plan_seal(const Era& era, Position after) {
  std::vector<Stored> spans;
  if (!era.complete() && era.applied().seals == era.sealed().seals) return spans;
  for (Era::Readable& next : era.readable_after(std::max(after, era.sealed().position()))) {
    if (next.stored.file && spans.empty()) continue;
    if (next.stored.file) return spans;
    spans.push_back(std::move(next.stored));
    if (spans.back().header().closes_seal()) return spans;
  }
  return era.complete() ? spans : std::vector<Stored>();
}

std::vector<Stored> plan_bundle(const Era& era) {
  const std::vector<Era::Readable> spans = era.readable_after(era.sealed().position());
  for (const size_t size : {size_t{256}, size_t{16}}) {
    std::vector<Stored> run;
    size_t count = 0;
    for (auto next = spans.rbegin(); next != spans.rend() && next->span_count < size &&
                                     !next->stored.file && !next->stored.header().closes_seal();
         ++next) {
      run.push_back(next->stored);
      count += next->span_count;
    }
    if (count >= size) return {run.rbegin(), run.rend()};
  }
  return {};
}

std::vector<Stored> plan_compaction(const Era& era, const StoreOptions& options, Range left_alone,
                                    absl::FunctionRef<bool(const std::vector<Stored>&)> may_merge) {
  // A file expires with its newest write, so the oldest stays longer by the file's length. And a
  // run must be merged on all replicas well before its first file goes cold on any.
  const Duration length_max = std::min(Retention(options).shortest().value_or(Duration::max()) / 8,
                                       options.cold ? options.hot / 2 : Duration::max());
  const uint64_t margin = era.complete() ? 0 : kSealsLeftAlone;
  for (const uint64_t seals : {512, 64, 8}) {
    std::vector<Stored> run;
    for (const auto& [last, entry] : era.entries()) {
      const SpanHeader& header = entry.stored.header();
      if (last > era.sealed().position() || header.seals_after + margin > era.sealed().seals) break;
      // After a break, the first file may begin before its era, which takes no merger of that.
      const bool reaches_back = header.after.position < era.floor().position();
      if (entry.damaged || entry.stored.cold || !header.closes_seal() || reaches_back ||
          entry.stored.range().overlaps(left_alone)) {
        run.clear();
        continue;
      }
      if (header.seals_before % seals == 0) run.clear();
      if (run.empty() && header.seals_before % seals != 0) continue;
      run.push_back(entry.stored);
      if (run.size() > 1 && header.seals_after == run.front().header().seals_before + seals &&
          fits_one_file(run, length_max) && may_merge(run)) {
        return run;
      }
    }
  }
  return {};
}

namespace {

struct Lengths {
  Duration of_rows{};
  bool keeps_rollups = false;
};

// Release 0.4.0 matched a name only up to a NUL. Such a series keeps whatever either way keeps.
Lengths lengths_under(const std::vector<RetentionRule>& rules, const SeriesView& name) {
  const std::string text = fmt::format("{} {}", name.key, name.field);
  Lengths lengths;
  const auto keep_by_first_match = [&](bool always_by_characters) {
    const RetentionRule& rule =
        *std::find_if(rules.begin(), rules.end() - 1, [&](const RetentionRule& one) {
          return always_by_characters || counts_characters(one)
                     ? pattern_matches(pattern_of(one), text)
                     : pattern_matched_formerly(pattern_of(one), text);
        });
    lengths.of_rows = std::max(lengths.of_rows, rule.keep > 0ns ? rule.keep : Duration::max());
    lengths.keeps_rollups |= keeps_rollups(rule);
  };
  keep_by_first_match(false);
  if (text.find('\0') != text.npos) keep_by_first_match(true);
  return lengths;
}

}  // namespace

Retention::Retention(const RetentionSetting& setting) : rules_(setting.rules) {
  rules_.push_back({"*", setting.keep});
}

std::optional<Duration> Retention::longest() const {
  if (std::ranges::min(rules_, {}, &RetentionRule::keep).keep == 0ns) return std::nullopt;
  return std::ranges::max(rules_, {}, &RetentionRule::keep).keep;
}

std::optional<Duration> Retention::shortest() const {
  std::optional<Duration> shortest;
  for (const RetentionRule& rule : rules_) {
    if (rule.keep > 0ns) shortest = std::min(rule.keep, shortest.value_or(rule.keep));
  }
  return shortest;
}

std::set<Duration, std::greater<>> Retention::lengths() const {
  std::set<Duration, std::greater<>> lengths;
  for (const RetentionRule& rule : rules_) lengths.insert(rule.keep);
  lengths.erase(0ns);
  return lengths;
}

Duration Retention::keep_of(const SeriesView& name) const {
  return lengths_under(rules_, name).of_rows;
}

Duration Retention::keep_of_rollups(const SeriesView& name) const {
  const Lengths lengths = lengths_under(rules_, name);
  return lengths.keeps_rollups ? longest().value_or(Duration::max()) : lengths.of_rows;
}

bool Retention::has_only_rollups(const SeriesView& name, Duration age) const {
  const Lengths lengths = lengths_under(rules_, name);
  return lengths.keeps_rollups && age >= lengths.of_rows &&
         age < longest().value_or(Duration::max());
}

uint64_t Retention::stage(Duration age) const {
  const std::optional<Duration> first = shortest();
  if (!first || age < *first) return 0;
  std::vector<std::pair<std::string, bool>> verdicts;
  verdicts.reserve(rules_.size());
  for (const RetentionRule& rule : rules_) {
    verdicts.emplace_back(rule.pattern, rule.keep > 0ns && age >= rule.keep);
  }
  return checksum(wire::encode(verdicts)) % 999'999'999 + 1;
}

}  // namespace weir::storage
