#include "span/copy_check.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bitset>

#include "span/audit.h"
#include "span/merge.h"
#include "span/numbers.h"
#include "span/row_hash.h"

namespace weir {
namespace {

// The row checksum numbers the rows that share a series and a time, and finding those among
// unsorted rows would cost more than the rest of the check. So the maker says which they are. If it
// is wrong about that, some row is hashed with a number that the copy does not have, and the sums
// differ.
class TickChecksum {
 public:
  void note_rewrite(SeriesId series, int64_t time_ns) {
    maybe_rewritten_.set(series % maybe_rewritten_.size());
    counts_.try_emplace({series, time_ns});
  }

  Result<uint64_t> of(const Rows& rows, Position position) {
    const codec::Tick only{position};
    uint64_t sum = 0;
    for (size_t begin = 0; begin < rows.size(); begin += codec::kBlockRowsMax) {
      const codec::Slice part{rows, begin, std::min(rows.size(), begin + codec::kBlockRowsMax)};
      WEIR_ASSIGN(const uint64_t part_sum, codec::sum_row_hashes(part, {&only, 1}));
      sum += part_sum;
    }
    for (size_t row = 0; !counts_.empty() && row < rows.size(); ++row) {
      if (!maybe_rewritten_[rows.series[row] % maybe_rewritten_.size()]) continue;
      const auto count = counts_.find({rows.series[row], rows.time_ns[row]});
      if (count == counts_.end()) continue;
      sum += codec::row_hash(rows, row, position, count->second++) -
             codec::row_hash(rows, row, position, 0);
    }
    return sum;
  }

 private:
  std::bitset<1 << 16> maybe_rewritten_;  // by series
  absl::flat_hash_map<std::pair<SeriesId, int64_t>, uint64_t> counts_;
};

Status check_place(const SpanHeader& copy, const SpanHeader& own) {
  const auto place_of = [](const SpanHeader& of) {
    return std::tie(of.source, of.lineage, of.kind, of.after, of.last);
  };
  return place_of(copy) == place_of(own) ? ok() : invalid("it is of another history");
}

// All but the names, for a verified copy. `own` has its row checksum filled in.
Status check_against(const Span& copy, const SpanContents& own) {
  const SpanHeader& header = copy.header();
  if (header.row_checksum != own.header.row_checksum ||
      header.expired_checksum != own.header.expired_checksum) {
    return refused("its rows differ");
  }
  const auto counts_of = [](const SpanHeader& of) {
    return std::tie(of.seals_before, of.seals_after, of.series_before, of.series_after);
  };
  WEIR_ASSIGN(const SpanNotes notes, copy.notes());
  WEIR_ASSIGN(const std::vector<Boundary> inner, copy.inner_boundaries());
  if (counts_of(header) != counts_of(own.header) || notes != own.notes ||
      inner != own.inner_boundaries) {
    return refused("its counts, notes or boundaries differ");
  }
  return ok();
}

}  // namespace

Result<Rewrites> proofread(const Span& span) {
  Rewrites rewrites;
  WEIR_TRY(codec::verify_rows(span, [&](SeriesId series, int64_t time_ns) {
    const std::pair rewrite(series, time_ns);
    if (rewrites.empty() || rewrites.back() != rewrite) rewrites.push_back(rewrite);
  }));
  return rewrites;
}

Status check_encoding(const Span& copy, const Rewrites& rewrites, const SpanContents& contents,
                      const Rows& rows) {
  WEIR_TRY(check_place(copy.header(), contents.header));
  WEIR_TRY(verify(copy));
  TickChecksum checksum;
  for (const auto& [series, time_ns] : rewrites) checksum.note_rewrite(series, time_ns);
  SpanContents own{contents.header, contents.notes};
  WEIR_ASSIGN(own.header.row_checksum, checksum.of(rows, own.header.last.position));
  WEIR_TRY(check_against(copy, own));
  WEIR_ASSIGN(const std::vector<NamedSeries> names, copy.names());
  return names == contents.names ? ok() : refused("its names differ");
}

Status check_seal(const Span& copy, std::span<const SpanPtr> parts,
                  absl::FunctionRef<bool(const NamedSeries&)> knows, uint64_t newly_expired) {
  WEIR_ASSIGN(SpanContents own, merged_contents(parts, SpanKind::sealed));
  own.header.expired_checksum += newly_expired;
  WEIR_TRY(check_place(copy.header(), own.header));
  WEIR_TRY(verify(copy));
  WEIR_TRY(check_against(copy, own));
  return check_names(copy, knows);
}

Status check_names(const Span& copy, absl::FunctionRef<bool(const NamedSeries&)> knows) {
  bool all_known = true;
  WEIR_TRY(
      copy.for_each_name([&](const NamedSeries& one) { all_known = all_known && knows(one); }));
  return all_known ? ok() : refused("its names differ");
}

Status check_copied_seal(const Span& copy, std::span<const SpanPtr> parts, bool is_proofread) {
  WEIR_ASSIGN(const SpanContents own, merged_contents(parts, SpanKind::sealed));
  WEIR_TRY(check_place(copy.header(), own.header));
  WEIR_TRY(is_proofread ? verify_bytes(copy) : verify(copy));
  return check_against(copy, own);
}

}  // namespace weir
