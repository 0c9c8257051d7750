#include "store/upkeep/file_round.h"

namespace weir::storage {

EraPosition random_place(const History& history) {
  const size_t index = history.context().runtime.random() % history.ingesters().size();
  const Era& era = history.ingesters()[index]->era();
  const uint64_t length = era.applied().position() - era.floor().position();
  return {index, era.floor().position() + history.context().runtime.random() % (length + 1)};
}

std::optional<EraPosition> file_after(const History& history, EraPosition place,
                                      absl::FunctionRef<bool(const Stored&)> counts) {
  const size_t era_count = history.ingesters().size();
  for (size_t step = 0; step <= era_count; ++step) {
    const Era::Entries& entries = history.ingesters()[place.era]->era().entries();
    for (auto next = entries.upper_bound(place.position); next != entries.end(); ++next) {
      if (counts(next->second.stored)) return EraPosition{place.era, next->first};
    }
    place = {(place.era + 1) % era_count, Position{}};
  }
  return std::nullopt;
}

}  // namespace weir::storage
