// From a series' name, as a client spells it, to its id. The catalog holds committed series only,
// so an id found here is good on every node.
#pragma once

#include <limits>
#include <memory>
#include <mutex>

#include "store/common/catalog.h"

namespace weir {

// Names with their tags in another order than the catalog's. Thread-safe; reads take no lock.
class Spellings {
 public:
  Spellings();

  // Does nothing once there are a million, or they fill 64 MiB: further ones are sorted each time.
  void add(const SeriesView& spelling, SeriesId id);

  const Catalog& names() const { return names_; }
  SeriesId series_of(SeriesId spelling) const { return ids_[spelling]; }

 private:
  std::mutex adding_;
  Catalog names_;
  std::unique_ptr<SeriesId[]> ids_;
};

// For one request. Collectors repeat their order, so it first tries the name after the last found.
class SeriesFinder {
 public:
  SeriesFinder(const Catalog& catalog, const Spellings& spellings)
      : catalog_(catalog), spellings_(spellings) {}

  // Not an optional, which g++ returns through memory in a way that stalls the processor.
  static constexpr SeriesId kUnknown = std::numeric_limits<SeriesId>::max();
  SeriesId find(const SeriesView& name);
  // The same, for a name with the db and key of the one that the last call found.
  SeriesId find_next_field(const SeriesView& name) {
    if (last_was_spelling_) {
      if (spellings_.names().is_next_field(next_spelling_, name.field)) {
        return found_spelling(next_spelling_);
      }
    } else if (catalog_.is_next_field(next_series_, name.field)) {
      return found_series(next_series_);
    }
    return find(name);
  }

 private:
  SeriesId found_series(SeriesId id) {
    last_was_spelling_ = false;
    next_series_ = id + 1;
    return id;
  }
  SeriesId found_spelling(SeriesId spelling) {
    last_was_spelling_ = true;
    next_spelling_ = spelling + 1;
    return spellings_.series_of(spelling);
  }

  const Catalog& catalog_;
  const Spellings& spellings_;
  SeriesId next_series_ = 0;
  SeriesId next_spelling_ = 0;
  bool last_was_spelling_ = false;
};

}  // namespace weir
