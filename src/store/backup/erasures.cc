#include "store/backup/erasures.h"

#include "store/backup/files.h"

namespace weir::storage {
namespace {

uint64_t rows_of(const Stored& stored) { return stored.header().row_count; }

}  // namespace

// A backup takes no such row back, since it may have forgotten the row's correction too. A
// replica that is merely late with erasing has them, but does not show them.
bool has_forgotten_shown_rows(const Present& present, const EraCopy& era) {
  if (std::min(present.floor(), era.read.last) > era.expired_through) return true;
  return std::ranges::any_of(present.files, [&](const auto& one) {
    const Stored& own = one.second;
    if (own.header().expired_checksum == 0 || own.range().last <= era.expired_through) return false;
    const auto file = era.stages.lower_bound(own.range().last);
    if (file == era.stages.end() || file->second.of_floors.contains(own.file->name().thinned))
      return false;
    const Range range{std::min(file->second.after, own.range().after), file->first};
    const Range shared{range.after, std::min(range.last, present.reach(era.read.after))};
    // Rows can be counted only over whole files.
    return sum_in(era.spans, range, erasure_of) == 0 ||
           (shared == range &&
            sum_in(era.spans, range, rows_of) > sum_in(present.inside(range), range, rows_of));
  });
}

bool has_expired_past(const Present& present, const EraCopy& era) {
  return era.floor.position() > present.reach(era.read.after);
}

bool has_all_expired(const Present& present, const EraCopy& era) {
  const Position erased_through = std::min(era.floor.position(), era.read.last);
  return present.strays.empty() && present.recovered.lost.empty() &&
         present.inside({erased_through, Position{UINT64_MAX}}).empty();
}

std::vector<Stored> with_more_rows_than(const Present& present, const EraCopy& era,
                                        const Stored& stored) {
  const Stored* cover = present.file_covering(stored.range());
  const Range range = cover ? cover->range() : stored.range();
  if (range.last > era.applied.position()) return {};
  const uint64_t expired = sum_in(era.spans, range, erasure_of);
  if (expired == 0) return {};
  std::vector<Stored> own = present.inside(range);
  if (sum_in(own, range, erasure_of) == expired) return {};
  return own;
}

}  // namespace weir::storage
