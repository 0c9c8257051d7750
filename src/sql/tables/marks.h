// A mark's text, and what it stands for (docs/use/marks.md).
#pragma once

#include "net/caller.h"
#include "query/delivery.h"
#include "query/sensors/sensor_edit.h"

namespace duckdb {
class ExtensionLoader;
}

namespace weir {

struct MarkEntry {
  // Releases up to 0.2.0 kept only a hash of what had expired. Such a mark is read only as releases
  // up to 0.4.1 converted it, which added the history and the site at which it was taken.
  enum class Origin : uint8_t { recent, old_of_office, old_of_plant };

  Delivered delivered;
  Origin origin = Origin::recent;
  std::vector<uint32_t> rule_sets;  // as in MarkedErasure
};

struct Mark {
  std::map<std::string, MarkEntry> entries;  // by source
  SensorsVersion sensors = kNoSensors;

  // A token may be given a mark that was taken with a wider one.
  Mark within(const TokenScope& scope) const;
};

Result<Mark> parse_mark(const std::string& text);
// Also takes "start", which names no source.
Result<Mark> parse_since(const std::string& text);
// A source that the mark does not name is read from its start.
ChangesScan changes_since(const Mark& since, const std::string& source);

struct PinReply;
struct ScanRequest;

// Makes `request` one as of the entry. Refused if that may mean something else here than where it
// was taken.
Status aim_at(const MarkEntry& entry, const SourceLocation& location, const PinReply& facts,
              ScanRequest& request);

// The tables behind mark(), next_mark() and convert_mark().
void register_mark_table(duckdb::ExtensionLoader& loader);

}  // namespace weir
