// What a plant puts in its replicated log (docs/internals/formats/plant-log.md).
#pragma once

#include <optional>
#include <string>
#include <variant>

#include "base/bytes.h"
#include "plant/api/series_pattern.h"
#include "plant/log/batch.h"

namespace weir {

// Closes the open tick, unless it is empty and no seal closes.
struct Tick {
  uint64_t seal = 0;  // closes the seal too, if this is its number
};

// Sets one of the Registers. It closes no tick.
struct Note {
  std::string name;
  std::string value;
};

// A deletion lists the series that existed when it was planned. It also covers those that match
// `pattern` and were registered from then until its entry, so that it hides whole requests.
// With a pattern it may list none, since the office may have series that the plant has forgotten.
struct LaterSeries {
  SeriesPattern pattern;
  SeriesId first = 0;
};

// An administrative act. It closes its tick, and crosses the diode as an audit event.
struct Act {
  std::string actor;
  std::string action;
  std::string detail;
  std::optional<Deletion> deletion;  // whose position is the entry's
  std::optional<Note> note;
  std::optional<LaterSeries> later_series;  // of `deletion`
};

// A node has merged the seal that ends at `last`. The first such entry decides that file's bytes.
struct Sealed {
  Position last;
  uint64_t fingerprint = 0;
};

// A batch, as it lies in an entry's payload.
struct Samples {
  std::string_view batch;
  uint64_t name_bytes_max = kNameBytesMaxByDefault;  // of the whole plant
  std::optional<Stamping> stamping;                  // unless every row has its time
};

// A write that two nodes saved outside the log (plant/interim/interim.h).
struct InterimWrite {
  int64_t wall_ns = 0;
  SharedBytes entry;  // of samples
};

// They are acknowledged already, so no limit on series refuses them.
struct InterimWrites {
  std::vector<InterimWrite> writes;
  Note moved;
};

using PlantEntry = std::variant<Samples, Tick, Note, Act, Sealed, InterimWrites>;

SharedBytes encode_entry(const BatchWriter& batch);
SharedBytes encode_entry(const Tick& tick);
SharedBytes encode_entry(const Note& note);
SharedBytes encode_entry(const Act& act);
SharedBytes encode_entry(const Sealed& sealed);
SharedBytes encode_entry(const InterimWrites& writes);

bool holds_samples(std::string_view payload);
bool holds_untimed_samples(std::string_view payload);
bool holds_tick(std::string_view payload);
bool holds_deletion(std::string_view payload);
// `too_new` for a kind that a later release has added. The result points into `payload`.
Result<PlantEntry> decode_entry(std::string_view payload);

}  // namespace weir
