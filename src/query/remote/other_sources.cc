#include "query/remote/other_sources.h"

#include "query/remote/remote_snapshot.h"
#include "span/rows.h"

namespace weir {
namespace {

constexpr Duration kLease = 24h;  // it is released with the scan that needs it

class RemoteSamples final : public NamedSamples {
 public:
  RemoteSamples(ReplicaLinks& links, OtherSource source)
      : links_(links), source_(std::move(source)) {}

  Result<bool> has(const SeriesName& name, bool in_another_db) override {
    WEIR_ASSIGN(const Found* found, look_up(name));
    for (const auto& [db, id] : found->by_db) {
      if ((db != name.db) != in_another_db) continue;
      // The names may be from after a mark, but this scan has a row only for those that were there.
      WEIR_ASSIGN(const Rows rows, first_rows({db, name.key, name.field}, {}, SensorScan()));
      if (rows.size() > 0) return true;
    }
    return false;
  }

  Result<Reader> read(const SeriesName& name, TimeBounds range) override {
    return open(name, range, SampleScan());
  }

  Result<Rows> newest(const SeriesName& name, TimeBounds range) override {
    WEIR_ASSIGN(Rows rows, first_rows(name, range, NewestScan{.instant_ns = range.to_ns}));
    return rows.size() > 0 && rows.time_ns[0] >= range.from_ns ? std::move(rows) : Rows();
  }

  Result<std::optional<TimeBounds>> conflicts(const SeriesName& name, TimeBounds range) override {
    std::optional<TimeBounds> found;
    if (!source_.has_breaks) return found;
    WEIR_ASSIGN(const Reader reader, open(name, range, ConflictsScan()));
    for (Rows rows;;) {
      WEIR_ASSIGN(const bool more, reader(rows));
      if (!more) return found;
      found = {found ? found->from_ns : rows.time_ns.front(), rows.time_ns.back()};
    }
  }

 private:
  struct Found {
    uint64_t catalog_id = 0;
    std::map<std::string, SeriesId> by_db;
  };

  Result<const Found*> look_up(const SeriesName& name) {
    const std::pair key(name.key, name.field);
    if (const auto known = found_.find(key); known != found_.end()) return &known->second;
    if (!snapshot_) {
      PinRequest pin{.source = source_.location.source, .as_of = source_.as_of, .lease = kLease};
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
  Result<Reader> open(const SeriesName& name, TimeBounds range, ScanKind kind) {
    WEIR_ASSIGN(const Found* found, look_up(name));
    const auto id = found->by_db.find(name.db);
    if (id == found->by_db.end()) return [](Rows&) { return false; };
    ScanRequest request{.as_of = source_.as_of,
                        .selection = {{id->second}, range.from_ns, range.to_ns},
                        .kind = std::move(kind),
                        .wanted_cells = 1,
                        .registered = source_.registered,
                        .erasure = source_.erasure,
                        .history = source_.history};
    const Numbering numbering{found->catalog_id, [name](SeriesId) { return SeriesView::of(name); }};
    const auto scan = std::make_shared<RemoteScan>(*snapshot_, std::move(request), numbering);
    return [scan](Rows& rows) -> Result<bool> {
      Page page;
      WEIR_ASSIGN(const std::optional<size_t> first, scan->next(page));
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
  Result<Rows> first_rows(const SeriesName& name, TimeBounds range, ScanKind kind) {
    WEIR_ASSIGN(const Reader reader, open(name, range, std::move(kind)));
    for (Rows rows;;) {
      WEIR_ASSIGN(const bool more, reader(rows));
      if (!more) return rows;
    }
  }

  ReplicaLinks& links_;
  const OtherSource source_;
  std::unique_ptr<RemoteSnapshot> snapshot_;
  std::map<std::pair<std::string, std::string>, Found> found_;  // by key and field
};

}  // namespace

OtherSamples reach_others(ReplicaLinks& links, const std::vector<OtherSource>& sources) {
  if (sources.empty()) return nullptr;
  const auto all = std::make_shared<std::map<std::string, RemoteSamples>>();
  for (const OtherSource& source : sources) all->try_emplace(source.location.source, links, source);
  return [all](const std::string& source) {
    const auto found = all->find(source);
    return found == all->end() ? nullptr : &found->second;
  };
}

}  // namespace weir
