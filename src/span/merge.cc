#include "span/merge.h"

#include <absl/container/btree_map.h>

#include <optional>

#include "span/ahead.h"
#include "span/interleave.h"
#include "span/rows.h"
#include "span/writer.h"

namespace weir {
namespace {

// The writer leaves the last 10,000 rows for its next call, and those are then moved. With these
// many that is seldom, and they still fit the processor's cache.
constexpr size_t kGatheredRows = 20000;

Result<SpanHeader> merged_header(std::span<const SpanPtr> inputs, SpanKind kind) {
  if (inputs.empty()) return invalid("there are no spans to merge");
  SpanHeader merged = inputs[0]->header();
  merged.kind = kind;
  for (const SpanPtr& input : inputs.subspan(1)) {
    const SpanHeader& next = input->header();
    if (next.source != merged.source || next.lineage != merged.lineage ||
        next.after.position != merged.last.position || next.after.hash != merged.last.hash ||
        next.series_before != merged.series_after) {
      return invalid("span ({}, {}] does not continue the one that ends at {}", next.after.position,
                     next.last.position, merged.last.position);
    }
    merged.last = next.last;
    merged.seals_after = next.seals_after;
    merged.series_after = next.series_after;
    merged.row_checksum += next.row_checksum;
    merged.expired_checksum += next.expired_checksum;
  }
  return merged;
}

template <class T>
void move_to_end(std::vector<T>& to, std::vector<T>& from) {
  std::ranges::move(from, std::back_inserter(to));
}

std::function<bool(SeriesId)> may_copy(const MergeOptions& options) {
  if (!options.copies_blocks || options.left_out) return nullptr;
  return [&options](SeriesId series) { return !options.expired || !options.expired(series); };
}

class Merger {
 public:
  Merger(const MergeOptions& options, File* file)
      : options_(options), file_(file), interleaver_(may_copy(options)) {}

  Result<SpanHeader> run(std::span<const SpanPtr> inputs) {
    WEIR_ASSIGN(SpanContents contents, merged_contents(inputs, options_.kind));
    const SpanHeader& header = contents.header;
    sections_ = {std::move(contents.inner_boundaries), std::move(contents.notes)};
    std::vector<codec::Tick> ticks;
    for (const SpanPtr& input : inputs) WEIR_TRY(add_input(input, ticks));
    const codec::TickTable& table = table_.emplace(std::move(ticks));
    codec::SpanWriter& writer = writer_.emplace(header, table, file_);
    codec::RowAudit expired(table);

    WEIR_TRY(codec::as_corrupt(copy_rows(writer, expired)));
    const uint64_t expired_checksum = header.expired_checksum + expired.row_checksum();
    if (!writer.has_copied() &&
        writer.audit().row_checksum() + expired_checksum != header.row_checksum) {
      return corrupt("the rows of ({}, {}] fail their checksum", header.after.position,
                     header.last.position);
    }
    WEIR_TRY(collect_names(header, writer.audit().used_series()));
    if (options_.annex != nullptr) sections_.annex = *options_.annex;
    return writer.finish(sections_, expired_checksum);
  }

  Result<SpanPtr> take_span() { return writer_.value().take_span(); }

 private:
  struct Run {
    size_t begin = 0;
    size_t end = 0;
  };

  Status add_input(const SpanPtr& input, std::vector<codec::Tick>& ticks) {
    WEIR_TRY(check_cancelled());
    WEIR_TRY(add_erased_ahead(sections_.erased_ahead, *input));
    WEIR_TRY(add_untimed(sections_.erased_ahead, input));
    // Each input mostly names the same series, so the next name is the likeliest place.
    auto next = known_names_.begin();
    WEIR_TRY(input->for_each_name([&](const NamedSeries& series) {
      next = std::next(known_names_.try_emplace(next, series.id, series.name));
    }));

    SpanReader reader(input);
    WEIR_ASSIGN(const codec::TickTable* table, reader.tick_table());
    const size_t first_tick = ticks.size();
    ticks.insert(ticks.end(), table->ticks().begin(), table->ticks().end());
    interleaver_.add_input(std::move(reader), first_tick);
    return ok();
  }

  Status copy_rows(codec::SpanWriter& writer, codec::RowAudit& expired) {
    Rows rows;
    for (bool more = true; more;) {
      WEIR_TRY(check_cancelled());
      const size_t waiting = rows.size();
      WEIR_ASSIGN(more, interleaver_.append_round(rows));
      if (options_.expired) WEIR_TRY(remove_expired(rows, waiting, expired));
      if (options_.left_out) WEIR_TRY(remove_left_out(rows, waiting, expired));
      if (const codec::CopiedBlock* copy = interleaver_.copy()) {
        WEIR_TRY(writer.write_and_copy(rows, *copy));
        clear_rows(rows);
      }
      if (more && rows.size() < kGatheredRows && rows.texts.empty()) continue;
      WEIR_ASSIGN(const size_t written, writer.write(rows, !more));
      codec::drop_front(rows, written);
    }
    interleaver_ = codec::Interleaver(nullptr);
    return ok();
  }

  // These two work from row `first` on.
  Status remove_expired(Rows& rows, size_t first, codec::RowAudit& removed) {
    std::vector<Run> runs;
    for (size_t begin = first, end = first + 1; begin < rows.size(); begin = end++) {
      while (end < rows.size() && rows.series[end] == rows.series[begin]) ++end;
      if (!options_.expired(rows.series[begin])) continue;
      runs.push_back({begin, end});
      add_ahead(sections_.erased_ahead, rows, begin, end, options_.ahead_after_ns);
    }
    return remove(rows, runs, removed);
  }

  Status remove_left_out(Rows& rows, size_t first, codec::RowAudit& removed) const {
    const std::vector<codec::Tick>& ticks = table_.value().ticks();
    Rows shown;
    append_rows(shown, rows, first, rows.size());
    shown.position.resize(shown.size());
    for (Position& tick : shown.position) tick = ticks[ticks.size() > 1 ? tick.value : 0].position;
    WEIR_ASSIGN(const std::vector<size_t> indexes, options_.left_out(shown));
    std::vector<Run> runs;
    for (const size_t index : indexes) {
      if (runs.empty() || runs.back().end != first + index) runs.push_back({first + index});
      runs.back().end = first + index + 1;
    }
    return remove(rows, runs, removed);
  }

  static Status remove(Rows& rows, const std::vector<Run>& runs, codec::RowAudit& removed) {
    if (runs.empty()) return ok();
    for (const Run& run : runs) WEIR_TRY(removed.add({rows, run.begin, run.end}));
    const size_t size = rows.size();
    codec::for_each_column(rows, [&](auto& column) {
      auto kept = column.begin() + runs.front().begin;
      for (size_t i = 0; i < runs.size(); ++i) {
        const size_t next = i + 1 < runs.size() ? runs[i + 1].begin : size;
        kept = std::copy(column.begin() + runs[i].end, column.begin() + next, kept);
      }
      column.erase(kept, column.end());
    });
    codec::drop_unused_texts(rows);
    return ok();
  }

  Status collect_names(const SpanHeader& header, std::vector<SeriesId> used) {
    // An office that has skipped a gap knows a series only from the sealed spans that name it.
    for (const Deletion& deletion : sections_.notes.deletions) {
      used.insert(used.end(), deletion.series.begin(), deletion.series.end());
    }
    // So a name outlasts the rows that retention leaves out: a later live span may rest on it.
    for (const auto& [id, name] : known_names_) used.push_back(id);
    std::ranges::sort(used);
    used.erase(std::ranges::unique(used).begin(), used.end());
    for (const SeriesId id : used) {
      if (header.kind == SpanKind::live || id >= header.series_before) break;
      if (const auto known = known_names_.find(id); known != known_names_.end()) {
        sections_.names.push_back({id, std::move(known->second)});
      } else if (options_.name_of) {
        WEIR_ASSIGN(SeriesName name, options_.name_of(id));
        sections_.names.push_back({id, std::move(name)});
      } else {
        return invalid("no span to be merged names series {}", id);
      }
    }
    for (auto registered = known_names_.lower_bound(header.series_before);
         registered != known_names_.end(); ++registered) {
      sections_.names.push_back({registered->first, std::move(registered->second)});
    }
    return ok();
  }

  Status check_cancelled() const {
    if (options_.cancelled == nullptr || !*options_.cancelled) return ok();
    return unavailable("the merge was cancelled");
  }

  const MergeOptions& options_;
  File* file_;
  codec::Sections sections_;
  absl::btree_map<SeriesId, SeriesName> known_names_;
  codec::Interleaver interleaver_;
  std::optional<codec::TickTable> table_;
  std::optional<codec::SpanWriter> writer_;
};

}  // namespace

Result<SpanContents> merged_contents(std::span<const SpanPtr> inputs, SpanKind kind) {
  SpanContents contents;
  WEIR_ASSIGN(contents.header, merged_header(inputs, kind));
  for (const SpanPtr& input : inputs) {
    WEIR_ASSIGN(auto boundaries, input->inner_boundaries());
    move_to_end(contents.inner_boundaries, boundaries);
    contents.inner_boundaries.push_back(input->header().last);
    WEIR_ASSIGN(SpanNotes notes, input->notes());
    move_to_end(contents.notes.epochs, notes.epochs);
    move_to_end(contents.notes.deletions, notes.deletions);
    move_to_end(contents.notes.audit, notes.audit);
  }
  contents.inner_boundaries.pop_back();
  return contents;
}

Result<SpanHeader> merge_spans(std::span<const SpanPtr> inputs, const MergeOptions& options,
                               File& out) {
  return Merger(options, &out).run(inputs);
}

Result<SpanPtr> merge_spans(std::span<const SpanPtr> inputs, const MergeOptions& options) {
  Merger merger(options, nullptr);
  WEIR_TRY(merger.run(inputs).status());
  return merger.take_span();
}

}  // namespace weir
