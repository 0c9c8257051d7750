#include "query/remote/other_sources.h"

#include "query/remote/remote_snapshot.h"
#include "span/rows.h"

namespace weir {
namespace {

constexpr Duration kLease = 24h;  // it is released with the scan that needs it

class RemoteSamples final : public NamedSamples {
 public:
  RemoteSamples(ReplicaLinks& links, OtherSource source, SourceStanding standing)
      : links_(links), source_(std::move(source)), standing_(standing) {}

  SourceStanding standing() const override { return standing_; }

  Result<std::vector<std::string>> dbs_with(const SeriesName& name) override {
    WEIR_ASSIGN(Found* const found, discreetly(look_up(name)));
    if (found->dbs) return *found->dbs;
    std::vector<std::string> dbs;
    for (const auto& [db, id] : found->by_db) {
      // The names may be from after a mark, but this scan has a row only for those that were there.
      WEIR_ASSIGN(const Rows rows, first_rows({db, name.key, name.field}, {}, SensorScan()));
      if (rows.size() > 0) dbs.push_back(db);
    }
    return found->dbs.emplace(std::move(dbs));
  }

  Status check_rows_are_left(const SeriesName& name, TimeBounds range) override {
    return first_rows(name, range, SensorScan(), &ScanRequest::needs_rows).status();
  }

  Result<std::optional<int64_t>> expired_until_ns(const SeriesName& name, Needed needed) override {
    const auto flag =
        needed == Needed::row ? &ScanRequest::asks_expiry : &ScanRequest::asks_expiry_of_rollups;
    WEIR_ASSIGN(const Rows rows, first_rows(name, {INT64_MIN, INT64_MIN}, SampleScan(), flag));
    return rows.size() > 0 ? std::optional(rows.time_ns.back()) : std::nullopt;
  }

  Result<Reader> read(const SeriesName& name, TimeBounds range) override {
    return open(name, range, SampleScan());
  }

  Result<Rows> newest(const SeriesName& name, TimeBounds range) override {
    WEIR_ASSIGN(Rows rows, first_rows(name, range, NewestScan{.instant_ns = range.to_ns}));
    return rows.size() > 0 && rows.time_ns[0] >= range.from_ns ? std::move(rows) : Rows();
  }

  Result<std::vector<TimeBounds>> conflicts(const SeriesName& name, TimeBounds range) override {
    std::vector<TimeBounds> found;
    if (!source_.has_breaks) return found;
    WEIR_ASSIGN(const Reader reader, open(name, range, ConflictsScan()));
    for (Rows rows;;) {
      WEIR_ASSIGN(const bool more, reader(rows));
      if (!more) return found;
      for (const int64_t time_ns : rows.time_ns) add_to_stretches(found, time_ns);
    }
  }

 private:
  struct Found {
    uint64_t catalog_id = 0;
    std::map<std::string, SeriesId> by_db;
    std::optional<std::vector<std::string>> dbs;  // as `dbs_with` gave them
  };

  // An error may name the source and its series.
  template <class T>
  Result<T> discreetly(Result<T> result) const {
    if (result.ok() || standing_.may_be_read) return result;
    return Status(result.status().code(),
                  "a meter may have moved to a source outside this token's scope or this mark, "
                  "and that source cannot be read");
  }

  Result<Found*> look_up(const SeriesName& name) {
    const std::pair key(name.key, name.field);
    if (const auto known = found_.find(key); known != found_.end()) return &known->second;
    if (!snapshot_) {
      PinRequest pin{.source = source_.location.source,
                     .as_of = source_.as_of,
                     .lease = kLease,
                     .point = source_.point};
      WEIR_ASSIGN(snapshot_, RemoteSnapshot::pin(links_, source_.location, std::move(pin)));
    }
    const NameMatch match{.keys = std::vector{name.key}, .fields = std::vector{name.field}};
    WEIR_ASSIGN(const Names names, snapshot_->names({match}));
    Found found{names.catalog_id};
    ByteReader in(names.bytes);
    for (SeriesId row = 0; !in.rest().empty(); ++row) {
      const SeriesView one{in.sized(), in.sized(), in.sized()};
      if (!in.ok() || (names.matches && row >= names.matches->size())) {
        return corrupt("malformed series names");
      }
      if (one.key != name.key || one.field != name.field) continue;
      found.by_db.emplace(one.db, names.matches ? (*names.matches)[row] : row);
    }
    return &(found_[key] = std::move(found));
  }

  // The rows have the scan's first cell as their value.
  Result<Reader> open(const SeriesName& name, TimeBounds range, ScanKind kind,
                      bool ScanRequest::* flag = nullptr) {
    WEIR_ASSIGN(const Found* found, discreetly(look_up(name)));
    const auto id = found->by_db.find(name.db);
    if (id == found->by_db.end()) return [](Rows&) { return false; };
    ScanRequest request{.as_of = source_.as_of,
                        .selection = {{id->second}, range.from_ns, range.to_ns},
                        .kind = std::move(kind),
                        .wanted_cells = 1,
                        .registered = source_.registered,
                        .erasure = source_.erasure,
                        .history = source_.history,
                        .complete_ns = source_.complete_ns};
    if (flag != nullptr) request.*flag = true;
    const Numbering numbering{found->catalog_id, [name](SeriesId) { return SeriesView::of(name); }};
    const auto scan = std::make_shared<RemoteScan>(*snapshot_, std::move(request), numbering);
    return [this, scan](Rows& rows) -> Result<bool> {
      Page page;
      WEIR_ASSIGN(const std::optional<size_t> first, discreetly(scan->next(page)));
      if (!first) return false;
      const Rows all{.series = std::move(page.series),
                     .time_ns = std::move(page.time_ns),
                     .type = std::move(page.cells[0].type),
                     .bits = std::move(page.cells[0].bits),
                     .texts = std::move(page.texts)};
      clear_rows(rows);
      append_rows(rows, all, *first, all.size());
      return true;
    };
  }

  // Of a scan that has one page at most. It reads to the end, so that the connection is kept.
  Result<Rows> first_rows(const SeriesName& name, TimeBounds range, ScanKind kind,
                          bool ScanRequest::* flag = nullptr) {
    WEIR_ASSIGN(const Reader reader, open(name, range, std::move(kind), flag));
    for (Rows rows;;) {
      WEIR_ASSIGN(const bool more, reader(rows));
      if (!more) return rows;
    }
  }

  ReplicaLinks& links_;
  const OtherSource source_;
  const SourceStanding standing_;
  std::unique_ptr<RemoteSnapshot> snapshot_;
  std::map<std::pair<std::string, std::string>, Found> found_;  // by key and field
};

const OtherSource* find(const std::vector<OtherSource>& sources, const std::string& name) {
  const auto found = std::ranges::find_if(
      sources, [&](const OtherSource& source) { return source.location.source == name; });
  return found == sources.end() ? nullptr : &*found;
}

std::unique_ptr<RemoteSamples> reach(ReplicaLinks& links, const ScanRequest& request,
                                     const Locations& enrolled, const std::string& name) {
  if (const OtherSource* pinned = find(request.others, name)) {
    return std::make_unique<RemoteSamples>(
        links, *pinned, SourceStanding{.delivered_ns = pinned->delivered_ns.value_or(INT64_MAX)});
  }
  if (enrolled == nullptr) return nullptr;
  const auto location = std::ranges::find(*enrolled, name, &SourceLocation::source);
  if (location == enrolled->end()) return nullptr;
  const OtherSource* marked = find(request.marked_others, name);
  OtherSource source = marked != nullptr ? *marked : OtherSource();
  source.location = *location;
  const bool has_mark = request.erasure.has_value();
  return std::make_unique<RemoteSamples>(
      links, std::move(source),
      SourceStanding{.may_be_read = false, .is_after_mark = has_mark && marked == nullptr});
}

}  // namespace

OtherSamples reach_others(ReplicaLinks& links, const ScanRequest& request, Locations enrolled) {
  const auto all = std::make_shared<std::map<std::string, std::unique_ptr<RemoteSamples>>>();
  return [&links, &request, enrolled = std::move(enrolled), all](const std::string& source) {
    const auto [entry, is_new] = all->try_emplace(source);
    if (is_new) entry->second = reach(links, request, enrolled, source);
    return entry->second.get();
  };
}

}  // namespace weir
