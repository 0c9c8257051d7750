#include "store/upkeep/erasure_preview.h"

#include "span/reader.h"
#include "store/write/merge_plan.h"

namespace weir::storage {
namespace {

constexpr size_t kExamplesMax = 10;

Result<uint64_t> count_rows(const SpanPtr& span, absl::FunctionRef<bool(SeriesId)> counts) {
  uint64_t count = 0;
  SpanReader reader(span);
  for (Rows rows;;) {
    WEIR_ASSIGN(const BlockInfo* block, reader.next_block());
    if (block == nullptr) return count;
    if (block->first_series == block->last_series) {
      count += counts(block->first_series) ? block->row_count : 0;
      continue;
    }
    WEIR_TRY(reader.decode(*block, {.times = false, .values = false, .positions = false}, rows));
    count += std::ranges::count_if(rows.series, counts);
  }
}

}  // namespace

ErasurePreview::ErasurePreview(const History& history, RetentionSetting before,
                               RetentionSetting after, Duration extra_age)
    : before_(std::move(before)), after_(std::move(after)), catalog_(history.context().catalog) {
  const std::optional<Duration> longest = Retention(after_).longest();
  for (size_t index = 0; index <= history.working_era(); ++index) {
    const Era& era = history.ingesters()[index]->era();
    for (const auto& [last, entry] : era.entries()) {
      if (last > era.applied().position()) break;
      Duration age = history.age_of(index, entry.stored.header());
      if (longest && age + extra_age >= *longest) age += extra_age;
      spans_.push_back({entry.stored, age, era.ids()});
    }
  }
}

Result<Erasure> ErasurePreview::count() const {
  const Retention before(before_);
  const Retention after(after_);
  Erasure erasure;
  std::vector<Duration> keep(catalog_->size());
  for (SeriesId id = 0; id < keep.size(); ++id) {
    const SeriesView name = catalog_->name(id);
    keep[id] = after.keep_of(name);
    if (keep[id] < before.keep_of(name) && ++erasure.series_count <= kExamplesMax) {
      erasure.examples.push_back(fmt::format("{} {}", name.key, name.field));
    }
  }
  if (keep.empty()) return erasure;

  const auto [shortest, longest] = std::ranges::minmax(keep);
  for (const AgedSpan& span : spans_) {
    const SpanHeader& header = span.stored.header();
    erasure.stored_row_count += header.row_count;
    if (span.age < shortest) continue;
    Result<uint64_t> erased = header.row_count;
    if (span.age < longest) {
      erased = count_rows(span.stored.span, [&](SeriesId id) {
        const std::optional<SeriesId> known = span.ids->to_store(id);
        return known && span.age >= keep[*known];
      });
    }
    if (!erased.ok()) return span.stored.blame(erased.status());
    erasure.row_count += *erased;
    if (*erased > 0) erasure.written_through_ns = header.last.wall_ns;
  }
  return erasure;
}

}  // namespace weir::storage
