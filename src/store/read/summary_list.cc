#include "store/read/summary_list.h"

namespace weir::storage {

SummaryLister::SummaryLister(const SnapshotParts& parts, const Selection& selection,
                             std::span<const Cover* const> covers, const DeletionIndex& deletions)
    : parts_(parts), selection_(selection), deletions_(deletions) {
  for (const Cover* cover : covers) sources_.push_back({cover, RollupReader(cover->rollup)});
}

bool SummaryLister::is_in_range(const Summary& summary) const {
  return summary.first_ns <= selection_.to_ns && summary.last_ns >= selection_.from_ns;
}

double SummaryLister::share_in_range(int64_t first_ns, int64_t last_ns) const {
  const auto length = [](int64_t from_ns, int64_t to_ns) {
    return static_cast<double>(__int128{to_ns} - from_ns + 1);
  };
  return length(std::max(first_ns, selection_.from_ns), std::min(last_ns, selection_.to_ns)) /
         length(first_ns, last_ns);
}

// An annex is mended with its file.
Status SummaryLister::blame(const Cover& cover, const Status& failure) const {
  return cover.begin == cover.end ? parts_.pieces[cover.begin].stored.blame(failure)
                                  : unavailable("{}", message_of(failure));
}

auto SummaryLister::seek(SeriesId series) -> Result<Outlook> {
  series_ = series;
  Outlook outlook;
  for (auto& [cover, reader, entry, track] : sources_) {
    entry = nullptr;
    const std::optional<SeriesId> id = parts_.eras[cover->era].ids->to_lineage(series);
    if (!id) continue;
    outlook.files += static_cast<double>(cover->end - cover->begin) *
                     share_in_range(cover->min_time_ns, cover->max_time_ns);
    const Result<const RollupEntry*> sought = reader.find(*id);
    if (!sought.ok()) return blame(*cover, sought.status());
    const RollupEntry* found = *sought;
    if (found == nullptr || !is_in_range(found->whole)) continue;
    if (found->kept == RollupEntry::Kept::all && !parts_.reads_kept_rollups) continue;
    entry = found;
    outlook.has_kept = outlook.has_kept || entry->kept != RollupEntry::Kept::none;
    outlook.rows += static_cast<double>(entry->whole.count) *
                    share_in_range(entry->whole.first_ns, entry->whole.last_ns);
    const Duration length =
        parts_.pieces[std::max(cover->begin + 1, cover->end) - 1].stored.header().last.log_time -
        parts_.pieces[cover->begin].stored.header().after.log_time;
    outlook.summaries += static_cast<double>(
        std::min<uint64_t>(length.count() / Summary::kGrainNs, entry->whole.count));
  }
  return outlook;
}

Result<std::span<const ListedSummary>> SummaryLister::list() {
  constexpr size_t kAhead = 128;
  listed_.clear();
  for (size_t index = 0, ahead = 1; index < sources_.size(); ++index) {
    for (; ahead < std::min(index + kAhead, sources_.size()); ++ahead) {
      if (const Source& later = sources_[ahead]; later.entry) later.reader.read_ahead(*later.entry);
    }
    Source& source = sources_[index];
    if (source.entry == nullptr) continue;
    Result<Track> track = source.reader.track(*source.entry);
    if (!track.ok()) return blame(*source.cover, track.status());
    source.track = *std::move(track);
    // Only an annex can fail this.
    const bool is_plain =
        plainly_read(parts_.eras[source.cover->era]).covers(source.cover->rollup->name().range);
    const Range written = source.cover->shown_in(parts_);
    for (const Summary& summary : source.track.summaries) {
      if (!is_in_range(summary)) continue;
      using enum DeletionIndex::Hidden;
      const auto hidden = deletions_.hidden(series_, summary.first_ns, summary.last_ns, written);
      const bool is_inside =
          summary.first_ns >= selection_.from_ns && summary.last_ns <= selection_.to_ns;
      if (hidden != all)
        listed_.push_back({&summary, &source.track, is_plain && is_inside && hidden == none,
                           source.entry->kept != RollupEntry::Kept::none, source.cover,
                           spare_time_of(summary, source.cover->spare_times)});
    }
  }
  const auto start_of = [](const ListedSummary& one) { return one.summary->first_ns; };
  if (!std::ranges::is_sorted(listed_, {}, start_of)) std::ranges::sort(listed_, {}, start_of);
  find_overlaps();
  return std::span<const ListedSummary>(listed_);
}

void SummaryLister::find_overlaps() {
  ListedSummary* furthest = nullptr;  // of those before
  for (ListedSummary& one : listed_) {
    const int64_t first_ns = one.summary->first_ns;
    const int64_t last_ns = one.summary->last_ns;
    if (furthest != nullptr && first_ns <= furthest->summary->last_ns) {
      one.is_clean = furthest->is_clean = false;
    }
    if (furthest == nullptr || last_ns > furthest->summary->last_ns) furthest = &one;
  }
}

}  // namespace weir::storage
