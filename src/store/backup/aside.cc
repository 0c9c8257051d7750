#include "store/backup/aside.h"

#include "store/backup/files.h"
#include "store/backup/present.h"
#include "store/lineage/history.h"

namespace weir {
namespace storage {
namespace {

// A second name takes no room, but not every volume gives one.
Status add_file(const Stored& stored, SegmentFolder& to) {
  if (!stored.file) {
    WEIR_ASSIGN(const SharedBytes bytes, stored.span->bytes());
    return to.make_file(stored.range(), 0, [&](File& file) { return file.write(0, *bytes); })
        .status();
  }
  Result<Draft> linked = to.link_draft(stored.file->path());
  if (!linked.ok()) return copy_span_file(stored, to);
  linked->thinned = stored.file->name().thinned;
  return to.publish(*linked, stored.range()).status();
}

// The run goes to the era after `breaks`. `ledgers` are by era. The folder appears whole or not at
// all.
Result<std::string> copy_run(FileSystem& fs, const Backup::NewFolder& aside,
                             const std::vector<LineageBreak>& breaks,
                             const std::vector<std::optional<Ledger>>& ledgers,
                             const std::vector<Stored>& run) {
  WEIR_ASSIGN(std::string path, aside());
  const std::string draft = draft_of_backup(path);
  WEIR_TRY(fs.remove(draft));
  for (size_t era = 0; era <= breaks.size(); ++era) {
    const std::string folder = era_folder_in(draft, breaks, era);
    WEIR_TRY(fs.make_folder(folder));
    if (era >= ledgers.size() || !ledgers[era]) continue;
    WEIR_TRY(SegmentFolder(fs, folder).write_ledger(encode_ledger(*ledgers[era])));
  }
  WEIR_TRY(write_breaks(fs, draft, breaks));
  {
    Present copy(fs, era_folder_in(draft, breaks, breaks.size()));
    std::vector<SpanPtr> live;
    for (const Stored& stored : run) {
      const bool is_live = stored.header().kind == SpanKind::live;
      if (is_live) live.push_back(stored.span);
      if (!is_live) WEIR_TRY(add_file(stored, copy.folder));
    }
    WEIR_TRY(copy.journal.write(live));
  }
  WEIR_TRY(write_extent(fs, draft, {{breaks.size(), run.back().range().last}}));
  WEIR_TRY(rename_backup(fs, draft, path));
  return path;
}

LineageBreak break_before(const SpanHeader& first) {
  return {.lineage = first.lineage,
          .new_after = first.after.position,
          .wall_ns = first.after.wall_ns,
          .actor = "weir backup",
          .reason = "the backup has nothing just before these rows"};
}

using Names = std::map<SeriesId, SeriesName>;

void add_names(const std::vector<NamedSeries>& more, Names& names) {
  for (const auto& [id, name] : more) names.try_emplace(id, name);
}

// The ids that its live spans use, and that none of its spans names.
Result<std::set<SeriesId>> unnamed_in(const std::vector<Stored>& run) {
  std::set<SeriesId> unnamed;
  const auto is_live = [](const Stored& stored) { return stored.header().kind == SpanKind::live; };
  if (std::ranges::none_of(run, is_live)) return unnamed;
  const Catalog catalog;
  const IdMap ids;
  const KnownNames none{catalog, ids};
  std::set<SeriesId> named;
  for (const Stored& stored : run) {
    WEIR_ASSIGN(const Arrival arrival, read_arrival(stored, &none));
    unnamed.insert(arrival.unnamed.begin(), arrival.unnamed.end());
    for (const NamedSeries& series : arrival.names) named.insert(series.id);
  }
  std::erase_if(unnamed, [&](SeriesId id) { return named.contains(id); });
  return unnamed;
}

Names names_before(const SpanHeader& first, std::span<EraCopy> eras) {
  const SpanHeader tick_before{.lineage = first.lineage,
                               .after = {.position = first.after.position - 1},
                               .last = first.after};
  Names proved;
  Names likely;
  for (EraCopy& era : eras) {
    if (era.lineage != first.lineage) continue;
    const bool leads_to_it = era.has_every_row_of(tick_before).value_or(false);
    add_names(era.ledger_at(era.applied).names, leads_to_it ? proved : likely);
  }
  for (auto& [id, name] : likely) name.key.insert(0, "unproved:");
  proved.merge(likely);
  return proved;
}

Result<std::string> copy_named_run(FileSystem& fs, const Backup::NewFolder& aside,
                                   const std::vector<Stored>& run,
                                   const std::function<Names()>& earlier_names) {
  const SpanHeader& first = run.front().header();
  if (first.after.position == Position{}) return copy_run(fs, aside, {}, {}, run);
  WEIR_ASSIGN(const std::set<SeriesId> unnamed, unnamed_in(run));
  if (unnamed.empty()) return copy_run(fs, aside, {break_before(first)}, {}, run);
  const Names known = earlier_names();
  Ledger ledger{.lineage = first.lineage, .floor = start_of(first)};
  std::set<SeriesName> taken;  // two eras may give one name to different ids
  for (const SeriesId id : unnamed) {
    const bool has_name = known.contains(id) && taken.insert(known.at(id)).second;
    ledger.names.push_back(
        {id, has_name ? known.at(id) : SeriesName{"", fmt::format("unnamed:{}", id), "v"}});
  }
  return copy_run(fs, aside, {break_before(first)}, {std::nullopt, std::move(ledger)}, run);
}

Result<Recovered> read_era(FileSystem& fs, const std::string& folder) {
  Present present(fs, folder);
  return present.folder.recover(&present.journal, false);
}

// The first `count` of `known`, or the one break of a run whose past is unknown. Each must name
// a folder that is there.
Result<std::vector<LineageBreak>> find_lost_breaks(FileSystem& fs, const std::string& backup,
                                                   size_t count, std::vector<LineageBreak> known) {
  WEIR_ASSIGN(const std::vector<std::string> names, fs.list(backup));
  WEIR_ASSIGN(const Recovered first, read_era(fs, era_folder_in(backup, {}, 0)));
  for (const std::string& name : names) {
    if (first.ledger || !first.spans.empty() || count != 1 || !name.starts_with("era-1-")) continue;
    WEIR_ASSIGN(const Recovered run, read_era(fs, fmt::format("{}/{}", backup, name)));
    if (!run.spans.empty()) known = {break_before(run.spans.front().stored.header())};
  }
  known.resize(count);
  for (size_t era = 1; era <= count; ++era) {
    if (std::ranges::count(names, era_folder_name(era, &known[era - 1])) == 0)
      return corrupt("{}/{} is missing or damaged", backup, kBreaksFileName);
  }
  return known;
}

}  // namespace

std::vector<std::vector<Stored>> unbroken_runs(std::vector<Stored> spans) {
  std::vector<std::vector<Stored>> runs;
  for (Stored& stored : spans) {
    if (runs.empty() || runs.back().back().range().last != stored.range().after)
      runs.emplace_back();
    runs.back().push_back(std::move(stored));
  }
  return runs;
}

Result<std::string> copy_applied_run(FileSystem& fs, const Backup::NewFolder& aside,
                                     std::span<EraCopy> eras, std::span<const LineageBreak> breaks,
                                     const std::vector<Stored>& run) {
  std::vector<std::optional<Ledger>> ledgers;
  for (EraCopy& era : eras) {
    ledgers.push_back(
        era.ledger_at(&era == &eras.back() ? start_of(run.front().header()) : era.applied));
  }
  return copy_run(fs, aside, {breaks.begin(), breaks.end()}, ledgers, run);
}

Result<std::string> copy_held_run(FileSystem& fs, const Backup::NewFolder& aside,
                                  const std::vector<Stored>& run, std::span<EraCopy> eras) {
  return copy_named_run(fs, aside, run, [&] { return names_before(run.front().header(), eras); });
}

}  // namespace storage

using namespace storage;

Result<Split> split_at_holes(FileSystem& fs, const std::string& backup,
                             const std::vector<LineageBreak>& known_breaks,
                             const Backup::NewFolder& aside) {
  WEIR_ASSIGN(std::vector<LineageBreak> breaks, read_breaks(fs, backup));
  const std::optional<Extent> noted = read_extent(fs, backup).value_or(std::nullopt);
  if (noted && noted->whole.era > breaks.size()) {
    WEIR_ASSIGN(breaks, find_lost_breaks(fs, backup, noted->whole.era, known_breaks));
    WEIR_TRY(write_breaks(fs, backup, breaks));
  }
  std::optional<EraPosition> end;                                // of what a restore shows
  std::vector<std::pair<size_t, std::vector<Stored>>> stranded;  // each with its era
  std::vector<Names> names(breaks.size() + 1);
  std::vector<std::string> doomed;
  for (size_t era = 0; era <= breaks.size(); ++era) {
    Present present(fs, era_folder_in(backup, breaks, era));
    WEIR_ASSIGN(present.recovered, present.folder.recover(&present.journal, false));
    if (!present.recovered.lost.empty()) return refuse_to_replace(present.recovered.lost.front());
    present.sort_spans();
    if (era > 0 && goes_on_past_a_gap(breaks[era - 1])) names[era] = names[era - 1];
    if (present.recovered.ledger) add_names(present.recovered.ledger->names, names[era]);
    for (const Arrival& arrival : present.recovered.spans) add_names(arrival.names, names[era]);
    const Position origin = era == 0 ? Position{} : breaks[era - 1].new_after;
    Position shown = end ? Position{} : present.reach_with_journal(origin);
    if (era < breaks.size()) shown = std::min(shown, breaks[era].old_last);
    std::vector<Stored> beyond = present.inside({shown, Position{UINT64_MAX}});
    // An era may end inside a span.
    const auto is_unread = [&](const Stored& stored) { return stored.range().after >= shown; };
    if (std::ranges::none_of(beyond, is_unread)) beyond.clear();
    for (const Stored& stored : beyond) {
      if (stored.file && is_unread(stored)) doomed.push_back(stored.file->path());
    }
    if (!beyond.empty() && (end || shown <= present.reach(origin))) {
      doomed.push_back(present.folder.journal_folder());
    }
    for (std::vector<Stored>& run : unbroken_runs(std::move(beyond)))
      stranded.emplace_back(era, std::move(run));
    if (!end && (era == breaks.size() || shown < breaks[era].old_last)) end = {era, shown};
  }
  Split split{.had_lost_spans = noted && is_before(*end, noted->whole)};
  const storage::Extent extent{.whole = *end,
                               .pool = noted ? noted->pool : std::nullopt,
                               .has_expired = noted && noted->has_expired};
  if (doomed.empty() && noted == extent) return split;
  for (const auto& [era, run] : stranded) {
    const auto own_names = [&names, era = era] { return names[era]; };
    WEIR_ASSIGN(split.set_aside.emplace_back(), copy_named_run(fs, aside, run, own_names));
  }
  WEIR_TRY(write_extent(fs, backup, extent));
  for (const std::string& path : doomed) {
    WEIR_TRY(fs.remove(path));
    WEIR_TRY(fs.sync_folder(folder_of(path)));
  }
  if (end->era == breaks.size()) return split;
  WEIR_TRY(write_breaks(fs, backup, std::span(breaks).first(end->era)));
  return split;
}

}  // namespace weir
