// What a delete asked for. Its deletion lists the series that the plant knows, but the office may
// have more from a history that the plant has forgotten, so the pattern crosses the diode too.
// A span carries it among the audit events (docs/internals/formats/span.md), and keeps it as long.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "span/model.h"
#include "span/series_key.h"

namespace weir {

// The series that a delete is about.
struct SeriesPattern {
  std::string db;
  std::string key;    // series of this measurement that have at least these tags
  std::string field;  // empty for all

  bool admits(std::string_view its_db, std::string_view its_field) const {
    return its_db == db && (field.empty() || its_field == field);
  }
  auto operator<=>(const SeriesPattern&) const = default;
};

// Whether `key` has the measurement and all the tags of `wanted`.
bool includes(const KeyParts& key, const KeyParts& wanted);

struct DeletePattern {
  SeriesPattern pattern;
  SeriesId registered = 0;  // the deletion lists all matching series below this id
  Duration log_time{};      // of its entry
};

// The event that follows `act`, the delete's own.
AuditEvent pattern_event(const AuditEvent& act, const DeletePattern& pattern);
// Such an event is no act, and is not shown as one.
bool is_pattern_event(const AuditEvent& event);
// Nothing for any other event, or a malformed one.
std::optional<DeletePattern> pattern_in(const AuditEvent& event);

}  // namespace weir
