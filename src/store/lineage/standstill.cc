#include "store/lineage/standstill.h"

namespace weir::storage {

uint64_t epoch_at(const Era& era, Position position) {
  const std::vector<Epoch>& epochs = era.notes()->epochs;
  const auto next = std::ranges::upper_bound(epochs, position, {}, &Epoch::first);
  return next == epochs.begin() ? 0 : std::prev(next)->id;
}

Standstill standstill_at_end(const History& history) {
  const size_t era = history.working_era();
  const Era& spans = history.ingesters()[era]->era();
  const Boundary& last = spans.applied().boundary;
  return {{era, last.position}, spans.lineage(), epoch_at(spans, last.position), last.log_time};
}

Duration History::age_of(size_t era, const SpanHeader& header) const {
  const size_t last_era = working_era();
  Duration age =
      age_at(era, header, last_era, ingesters_[last_era]->era().applied().boundary.log_time);
  for (const auto& [at, lineage, epoch, log_time] : context_.standstills) {
    const bool is_later = std::pair(era, header.last.position) > std::pair(at.era, at.position);
    if (is_later || at.era > last_era) continue;
    // A store that has lost its files may since have been given another history.
    const Era& spans = ingesters_[at.era]->era();
    if (spans.lineage() == lineage && epoch_at(spans, at.position) == epoch)
      age = std::max(age, age_at(era, header, at.era, log_time));
  }
  return age;
}

}  // namespace weir::storage
