#include "store/common/applied_notes.h"

#include "base/hash.h"

namespace weir::storage {

SpanNotes AppliedNotes::through(Position last) const {
  SpanNotes notes;
  for (const Epoch& epoch : epochs) {
    if (epoch.first <= last) notes.epochs.push_back(epoch);
  }
  for (const AppliedDeletion& one : deletions) {
    if (one.position <= last)
      notes.deletions.push_back({one.position, *one.owner, one.from_ns, one.to_ns});
  }
  for (const AuditEvent& event : audit) {
    if (event.position <= last) notes.audit.push_back(event);
  }
  return notes;
}

void NoteCollector::add(const SpanNotes& notes, Position after) {
  if (notes == SpanNotes{}) return;
  auto all = std::make_shared<AppliedNotes>(*notes_);
  for (const Epoch& epoch : notes.epochs) {
    if (epoch.first > after) all->epochs.push_back(epoch);
  }
  for (const Deletion& one : notes.deletions) {
    if (one.position <= after) continue;
    const auto series = shared_copy_of(one.series);
    all->deletions.push_back({one.position, *series, one.from_ns, one.to_ns, series});
  }
  for (const AuditEvent& event : notes.audit) {
    if (event.position > after) all->audit.push_back(event);
  }
  notes_ = std::move(all);
}

std::shared_ptr<const std::vector<SeriesId>> NoteCollector::shared_copy_of(
    const std::vector<SeriesId>& series) {
  auto& list = lists_[checksum(std::string_view(reinterpret_cast<const char*>(series.data()),
                                                series.size() * sizeof(SeriesId)))];
  if (!list || *list != series) list = std::make_shared<const std::vector<SeriesId>>(series);
  return list;
}

}  // namespace weir::storage
