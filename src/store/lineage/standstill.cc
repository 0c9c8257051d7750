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
  return {{era, last.position},
          spans.lineage(),
          epoch_at(spans, last.position),
          std::max(last.log_time, history.ages_rows_from(era)),
          last.log_time,
          last.wall_ns};
}

bool is_of(const History& history, const Standstill& standstill) {
  if (standstill.at.era > history.working_era()) return false;
  const Era& spans = history.ingesters()[standstill.at.era]->era();
  return spans.lineage() == standstill.lineage &&
         epoch_at(spans, standstill.at.position) == standstill.epoch;
}

Duration History::age_of(size_t era, const SpanHeader& header) const {
  const size_t last_era = working_era();
  Duration age =
      age_at(era, header, last_era, ingesters_[last_era]->era().applied().boundary.log_time);
  for (const Standstill& standstill : context_.standstills) {
    const EraPosition& at = standstill.at;
    const bool is_later = std::pair(era, header.last.position) > std::pair(at.era, at.position);
    if (!is_later && is_of(*this, standstill))
      age = std::max(age, age_at(era, header, at.era, standstill.log_time));
  }
  return age;
}

}  // namespace weir::storage
