#include "query/scan/changes_scan.h"

#include "base/hash.h"
#include "base/wire.h"
#include "store/common/lineage_break.h"
#include "store/read/changes.h"
#include "store/read/expired_series.h"

namespace weir {

// The log's hash covers one lineage, and each break says what is read of those before it.
uint64_t history_of(const Snapshot& snapshot) {
  uint64_t sum = checksum(wire::encode(snapshot.last().landmark()));
  for (const ShownBreak& shown : snapshot.breaks()) {
    const LineageBreak& facts = shown.facts;
    sum = checksum(wire::encode(std::pair(Range{facts.old_last, facts.new_after}, facts.wall_ns)),
                   sum);
  }
  return sum / 2;  // positive as a BIGINT
}

Status check_expired_mark(const Snapshot& snapshot, Position position,
                          std::optional<int64_t> complete_ns) {
  if (complete_ns && was_reached_at(snapshot, position, *complete_ns)) return ok();
  return refused(
      "position {} has expired, and the mark may be of another history than this site had there, "
      "as after a restore. If the series are not at this source, leave it out",
      position);
}

Status check_continues(const Snapshot& snapshot, const ChangesScan& kind) {
  if (kind.since > snapshot.position()) {
    return refused(
        "the changes are to begin at position {}, which is after their end at {}. If this site has "
        "been restored, wait until it has caught up",
        kind.since, snapshot.position());
  }
  if (!kind.history || !has_all_changes_after(snapshot, kind.since)) return ok();
  WEIR_ASSIGN(const SnapshotPtr earlier, snapshot.as_of(kind.since));
  if (history_of(*earlier) == kind.history) return ok();
  return refused(
      "the changes are to begin in another history than this site has at position {}, as after a "
      "restore or a ruling. Take a new mark, copy the samples as of it, and go on from there",
      kind.since);
}

// The store's columns are sent as they are.
Status send_changes(const Snapshot& snapshot, const Selection& selection, const ChangesScan& kind,
                    PageSink& sink) {
  WEIR_ASSIGN(const auto feed, ChangeFeed::open(snapshot, kind.since, selection));
  WEIR_TRY(check_continues(snapshot, kind));
  if (kind.history && !has_all_changes_after(snapshot, kind.since))
    WEIR_TRY(check_expired_mark(snapshot, kind.since, kind.complete_ns));
  Changes changes;
  Page page{.cells = {{}, {}, {}}};
  CellColumn& values = page.cells[ChangesScan::value];
  CellColumn& ops = page.cells[ChangesScan::op];
  CellColumn& sequences = page.cells[ChangesScan::sequence];
  while (true) {
    WEIR_ASSIGN(const bool more, feed->next(changes));
    if (!more) return ok();
    page.series.swap(changes.rows.series);
    page.time_ns.swap(changes.rows.time_ns);
    page.texts.swap(changes.rows.texts);
    values.type.swap(changes.rows.type);
    values.bits.swap(changes.rows.bits);
    sequences.bits.swap(changes.sequence);
    sequences.type.assign(page.size(), ValueType::integer);
    ops.type.assign(page.size(), ValueType::string);
    ops.bits.assign(page.size(), page.texts.size());
    page.texts.insert(page.texts.end(), {"write", "delete"});
    for (size_t row = 0; row < page.size(); ++row) {
      if (!is_delete(sequences.bits[row])) continue;
      values.type[row] = kNullType;
      ++ops.bits[row];
    }
    WEIR_TRY(sink.send(page));
  }
}

}  // namespace weir
