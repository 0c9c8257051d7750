#include "plant/api/name_census.h"

namespace weir {

std::string_view measurement_of(std::string_view key) {
  size_t comma = key.find(',', 1);
  while (comma != std::string_view::npos && key[comma - 1] == '\\')
    comma = key.find(',', comma + 1);
  return key.substr(0, comma);
}

bool NameCensus::count_some() {
  constexpr SeriesId kNamesAtOnce = 20'000;
  const std::lock_guard lock(mutex_);
  const SeriesId all = catalog_.size();
  for (const SeriesId end = std::min(all, counted_ + kNamesAtOnce); counted_ < end; ++counted_) {
    const SeriesView name = catalog_.name(counted_);
    const std::string_view measurement = measurement_of(name.key);
    const uint64_t bytes = name_bytes_[measurement] += bytes_of(name);
    if (bytes > largest_.name_bytes) largest_ = {measurement, bytes, largest_.of_bytes};
    largest_.of_bytes += bytes_of(name);
  }
  return counted_ == all;
}

NameCensus::Largest NameCensus::largest() const {
  const std::lock_guard lock(mutex_);
  return largest_;
}

}  // namespace weir
