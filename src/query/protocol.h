// What a SQL worker asks of a replica's scan service (docs/internals/formats/scan.md).
#pragma once

#include <variant>

#include "query/scan/scan_extent.h"
#include "query/scan/scans.h"
#include "query/sources.h"
#include "store/common/lineage_break.h"
#include "store/read/changes.h"

namespace weir {

// A worker upgrades a request for this path on a peer port. The last part is the version.
inline constexpr const char* kScanPath = "/scan/4";

// Random for each worker, which gives it as the parameter `worker` of that request.
using WorkerId = std::string;

// Names a pinned snapshot on one node, until it is released, runs out, or its worker closes
// the connection that it named in the request.
using LeaseId = uint64_t;
inline constexpr LeaseId kNoLease = 0;

// A source that an alias names, as the statement sees it. The members are as in ScanRequest.
struct OtherSource {
  SourceLocation location;
  std::optional<Position> as_of;
  std::optional<SeriesId> registered;
  std::optional<MarkedErasure> erasure;
  std::optional<uint64_t> history;
  bool has_breaks = false;
  std::optional<int64_t> delivered_ns;  // as in SourceStanding. Release 0.4.0 does not say
  std::optional<int64_t> complete_ns;   // as in ScanRequest
  std::optional<ShownPoint> point;      // the statement's
};

// Answered by a `data` frame for each page, and an empty `end`.
struct ScanRequest {
  LeaseId lease = 0;
  std::optional<Position> as_of;
  Selection selection;
  ScanKind kind;
  uint32_t wanted_cells = 0;
  // With `as_of`: the PinReply's `registered` at that position. Later series are left out.
  std::optional<SeriesId> registered;
  // With the `as_of` of a mark: the PinReply's `erasure` when that was taken.
  std::optional<MarkedErasure> erasure;
  // Of the selection's series, as in Names, if its ids are another catalog's. Pages keep those ids.
  std::optional<std::string> names;
  // With the `as_of` of a mark: the PinReply's `history` when that was taken.
  std::optional<uint64_t> history;
  wire::Retired<std::optional<int64_t>> marked_ns;
  SensorsVersion sensors = kNoSensors;
  // It is a mark's, and no longer in force. So a replica that lacks it is not merely behind.
  bool sensors_are_past = false;
  std::vector<OtherSource> others;
  // The worker would share a long one among threads, so it is then not run as an early scan.
  bool may_be_cut = false;
  // Further sources that aliases link, where the mark has them. Their locations have only a name.
  std::vector<OtherSource> marked_others;
  TokenScope scope;
  SensorsVersion present_sensors = kNoSensors;  // with `sensors_are_past`
  // It is refused if only rollups are left of some of the selected rows.
  bool needs_rows = false;
  // The answer ends with a row for each series that has expired rows, at its `expired_until_ns`.
  bool asks_expiry = false;
  bool asks_expiry_of_rollups = false;  // the same, for Needed::row_or_rollup
  // With the `as_of` of any mark: the time through which the source was then complete.
  std::optional<int64_t> complete_ns;
};

// The series whose db, key, field, measurement and tags are each in their list, where there is one.
struct NameMatch {
  using Texts = std::optional<std::vector<std::string>>;
  struct KeyPart {
    std::string tag;  // empty for the measurement
    std::vector<std::string> values;
  };
  // A series fits if, for one of the lists, each text is part of its key or of its field.
  using Clue = std::vector<std::vector<std::string>>;
  // Beyond this, a worker that can keep all names does better to search those itself.
  static constexpr size_t kSeriesMax = 256;

  // Whether a replica can find the series without reading all names.
  bool is_indexed() const { return dbs || keys || fields || !key_parts.empty(); }
  bool has_hints() const { return !key_prefix.empty() || !clues.empty(); }

  Texts dbs;
  Texts keys;
  Texts fields;
  std::vector<KeyPart> key_parts;
  // A hint: a replica may leave out the keys that begin otherwise. The worker checks again.
  std::string key_prefix;
  // Hints too: it may leave out the series that do not fit each.
  std::vector<Clue> clues;
};

// The names that match, if they are few, or far fewer than those that the worker lacks. Otherwise
// all that it lacks.
struct NamesWanted {
  NameMatch match;
  uint64_t catalog_id = 0;  // of those that it has
  SeriesId known = 0;
  // This source's part of the names that the worker can keep, if the statement reads several.
  std::optional<uint64_t> share;
};

struct Names {
  std::optional<std::vector<SeriesId>> matches;
  SeriesId first = 0;  // without matches, these are all from here on
  std::string bytes;   // for each: db, key and field, each after its length
  // Catalogs with one id give the same names to the ids that both have.
  uint64_t catalog_id = 0;
  // If so, the rest of `bytes` follows in `data` frames, of which the last is empty.
  bool continued = false;
  std::vector<SeriesId> absent;  // as in Snapshot
};

// Answered by a `head` with a PinReply, the pages of the early scan if any, and an empty `end`.
struct PinRequest {
  // More are better shared among threads.
  static constexpr size_t kEarlySeriesMax = 16;

  std::string source;
  std::optional<Position> as_of;  // to continue what another replica began
  Duration lease{};
  std::optional<NamesWanted> names;
  // The scan that the worker expects to ask for next. If it lists series, it runs unless the worker
  // lacks some names. If it lists none, it runs over the matches, if those are few.
  std::optional<ScanRequest> early_scan;
  int64_t now_ns = 0;  // the statement's time, to fit that scan with (delivery.h)
  // The statement has no other scan. If that one runs early, or no series matches, the snapshot is
  // then not leased, and needs no release.
  bool is_only_scan = false;
  WorkerId tether;  // that connection's
  // The statement's. Without one, the replica confirms the pin by itself (Sources::pin).
  std::optional<ShownPoint> point;
};

struct PinReply {
  LeaseId lease = 0;
  Position position;
  SourceStatus status;
  std::vector<ShownBreak> breaks;
  SeriesId series_count = 0;
  SeriesId registered = 0;  // by the newest lineage, which is the same on every replica
  uint64_t erasure = 0;     // as Snapshot::erasure
  uint64_t catalog_id = 0;  // as in Names
  Names names;
  std::vector<SeriesId> scanned;  // by the early scan
  wire::Retired<std::string> directories;
  uint64_t history = 0;             // differs if `position` was reached by another way
  SeriesId absent_count = 0;        // of the ids below `series_count`
  std::vector<uint32_t> rule_sets;  // as Snapshot::rule_sets
};

// Several pins at one node. Answered by an `end` with a PinsReply.
struct PinsRequest {
  struct Source {
    std::string name;
    uint64_t catalog_id = 0;  // these two as in NamesWanted
    SeriesId known = 0;
    std::optional<ScanRequest> early_scan;  // counts unless `common` has one
    std::optional<ShownPoint> point;
  };

  // Turns `common`, or what this has made of it before, into the request for that source.
  void aim(PinRequest& request, const Source& source) const;

  PinRequest common;
  std::vector<Source> sources;
};

struct PinsReply {
  struct Pin {
    uint32_t source = 0;  // its index in the request
    PinReply reply;
    bool has_names = false;          // if they are many, they must be asked for
    std::vector<std::string> pages;  // all of the early scan, which is left out unless it is short
  };

  std::vector<Pin> pins;  // those that succeeded
};

// Surveys (points/survey.h), which only an office conducts, use the records up to TermsReply.

// Sorted. Nothing stands for all sources.
using WantedSources = std::optional<std::vector<std::string>>;

// From a worker to its own node. The statement must want names by a match that is indexed. An early
// scan must be its only one; without that, every source that may match is `left`. Answered by an
// `end` with a SurveyAnswer, whose indexes are into `sources` if those are given.
struct JoinSurveyRequest {
  PinRequest statement;
  WantedSources sources;
  uint64_t points_number = 0;  // as Surveys::lend gave it
};

struct ChainAt {
  std::string source;
  ShownPoint point;
};

// One statement at one holder.
struct Visit {
  PinRequest statement;
  std::vector<ChainAt> chains;
  bool lists_each = false;  // of them, even one without a match
};

// Answered by an `end` with a VisitsReply.
struct VisitsRequest {
  std::vector<Visit> visits;
};

// The sources that have series that match, or may have.
struct SurveyFinds {
  std::vector<PinsReply::Pin> pins;  // with all names and pages, and without a lease
  std::vector<uint32_t> left;        // for a worker to pin
  std::vector<uint32_t> unread;      // by this replica at that point, though another may
};

struct VisitsReply {
  std::vector<SurveyFinds> finds;  // of each visit, with indexes into its chains
};

// Its indexes are into all sources that the node knows, and rise.
struct SurveyAnswer {
  SurveyFinds finds;
  std::vector<TroubledSource> troubled;  // among the rest
};

// For the index of names (names/chain_index.h). Answered by an `end` with a TermsReply.
struct TermsRequest {
  ChainAt chain;
  uint64_t catalog_id = 0;  // these two as in NamesWanted
  SeriesId known = 0;
};

struct TermsReply {
  uint64_t catalog_id = 0;
  SeriesId series_count = 0;  // that are covered with these
  bool has_more = false;
  std::vector<uint64_t> terms;
};

// The sensor catalog that is in force with this list.
SensorsVersion sensors_of(const std::vector<SourceLocation>& sources);
// Whether a scan of this kind must name the sensor catalog.
bool needs_sensors(const ScanKind& kind, const TokenScope& scope);

// The scan whose pages follow that reply. An error if none does.
Result<ScanRequest> early_scan_of(const PinRequest& request, const PinReply& reply);

// Answered by a `head` with Names, and an empty `end`.
struct NamesRequest {
  LeaseId lease = 0;
  NamesWanted wanted;
};

// Answered by an `end` with a vector of AuditEvent.
struct AuditRequest {
  std::optional<LeaseId> lease;  // without one, the office's own
};

// Answered by an `end` with a StrideReply.
struct StrideRequest {
  LeaseId lease = 0;
  ChangesScan from;
  uint64_t rows = 0;
};

struct StrideReply {
  Stride stride;
  uint64_t history = 0;  // as in PinReply, at its end
  int64_t wall_ns = 0;   // when that was written
};

// Answered by an `end` with a ScanExtent.
struct ExtentRequest {
  LeaseId lease = 0;
  Selection selection;
};

// Answered by an `end` with SourceLinks, as SensorCatalog::linked_sources gives them.
struct LinksRequest {
  SensorsVersion sensors = kNoSensors;
  bool sensors_are_past = false;
};
using SourceLinks = std::set<std::pair<std::string, std::string>>;

// Not answered.
struct ReleaseRequest {
  std::vector<LeaseId> leases;
};

using ReplicaRequest = std::variant<PinRequest, ScanRequest, AuditRequest, ReleaseRequest,
                                    NamesRequest, StrideRequest, PinsRequest, LinksRequest,
                                    JoinSurveyRequest, VisitsRequest, ExtentRequest, TermsRequest>;

}  // namespace weir
