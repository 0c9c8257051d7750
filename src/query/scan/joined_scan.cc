#include "query/scan/joined_scan.h"

#include "query/billing/meter_history.h"
#include "query/billing/meter_names.h"

namespace weir {
namespace {

using Use = JoinedRows::Use;

class JoinedScan {
 public:
  JoinedScan(const Snapshot& snapshot, const Selection& selection, const ScanKind& kind,
             FormerNames& former_names, const Viewer& viewer, PageBuilder& out)
      : snapshot_(snapshot),
        selection_(selection),
        kind_(kind),
        metering_(metering_of(kind)),
        former_names_(former_names),
        sensors_(former_names.catalog()),
        viewer_(viewer),
        out_(out) {}

  Status run() {
    if (metering_ != nullptr) WEIR_TRY(check_edges(metering_->edges_ns));
    for (const SeriesId series : selection_.series) {
      const SourcedName name{snapshot_.source(), snapshot_.catalog().name(series).copy()};
      WEIR_ASSIGN(const std::vector<NameInUse> names, former_names_.names_of(name));
      WEIR_TRY(metering_ != nullptr ? add_bill(series, names) : add_joined(series, names));
      WEIR_TRY(out_.pulse());
    }
    return scan_some(snapshot_, std::move(plain_), {});
  }

 private:
  Status scan_some(const Snapshot& rows, std::vector<SeriesId> series, const MeterNotes& notes) {
    const Selection part{std::move(series), selection_.from_ns, selection_.to_ns};
    if (const auto* trend = std::get_if<TrendScan>(&kind_)) {
      return scan(rows, part, *trend, sensors_, out_);
    }
    if (const auto* readings = std::get_if<ReadingScan>(&kind_)) {
      return scan(rows, part, *readings, sensors_, out_);
    }
    const auto* energy = std::get_if<EnergyScan>(&kind_);
    return energy != nullptr
               ? scan(rows, part, *energy, sensors_, out_, notes)
               : scan(rows, part, std::get<EnergyTotalScan>(kind_), sensors_, out_, notes);
  }

  Status scan_alone(SeriesId series, const JoinedRows& rows, const MeterNotes& notes) {
    if (!plain_.empty()) WEIR_TRY(scan_some(snapshot_, std::exchange(plain_, {}), {}));
    return scan_some(snapshot_.overlaid(rows), {series}, notes);
  }

  Status add_plain(SeriesId series) {
    plain_.push_back(series);
    return ok();
  }

  Status add_joined(SeriesId series, const std::vector<NameInUse>& names) {
    if (names.size() == 1) return add_plain(series);
    const Use use = std::holds_alternative<TrendScan>(kind_) ? Use::trend : Use::unamended;
    WEIR_ASSIGN(const auto rows, JoinedRows::open(former_names_, series, names, use));
    return scan_alone(series, *rows, {});
  }

  // The flags of the amendments of all that the meter's bill reads, at any time.
  uint32_t flags_of_amendments(const std::vector<NameInUse>& names) const {
    if (sensors_.amendments().empty()) return 0;
    const auto& [source, series] = names.front().name;
    const std::vector<std::string> fields =
        sibling_fields_of(*metering_, sensors_.find(source, SeriesView::of(series)));
    uint32_t flags = 0;
    for (const NameInUse& used : names) {
      const auto add = [&](std::string_view field) {
        const SeriesView name{used.name.series.db, used.name.series.key, field};
        flags |=
            amendment_flags(sensors_.amendments_of(used.name.source, name), INT64_MIN, INT64_MAX);
      };
      add(used.name.series.field);
      std::ranges::for_each(fields, add);
    }
    return flags;
  }

  Status add_bill(SeriesId series, const std::vector<NameInUse>& names) {
    WEIR_ASSIGN(const std::optional<Claim> claim, last_claim(former_names_, names));
    const uint32_t amended = flags_of_amendments(names);
    if (names.size() == 1 && !claim && amended == 0) return add_plain(series);
    WEIR_ASSIGN(MeterNotes notes, notes_on_names(former_names_, names, claim, *metering_, viewer_));
    const auto open = [&](Use use) { return JoinedRows::open(former_names_, series, names, use); };
    WEIR_ASSIGN(const auto rows, open(Use::bill));
    WEIR_ASSIGN(const auto unamended, open(Use::unamended));
    WEIR_ASSIGN(const auto unestimated, open(Use::bill_without_estimates));
    WEIR_TRY(check_former_sources(former_names_, names, *rows, *metering_));
    if (amended != 0) notes.without_amendments = unamended.get();
    if ((amended & kEstimated) != 0) notes.without_estimates = unestimated.get();
    return scan_alone(series, *rows, notes);
  }

  const Snapshot& snapshot_;
  const Selection& selection_;
  const ScanKind& kind_;
  const Metering* const metering_;
  FormerNames& former_names_;
  const SensorCatalog& sensors_;
  const Viewer& viewer_;
  PageBuilder& out_;
  std::vector<SeriesId> plain_;  // that wait to be scanned together
};

}  // namespace

bool follows_aliases(const ScanKind& kind) {
  return std::holds_alternative<TrendScan>(kind) || std::holds_alternative<ReadingScan>(kind) ||
         metering_of(kind) != nullptr;
}

Status scan_joined(const Snapshot& snapshot, const Selection& selection, const ScanKind& kind,
                   const SensorCatalog& sensors, const OtherSamples& others, const Viewer& viewer,
                   PageBuilder& out) {
  FormerNames former_names(snapshot, sensors, others);
  return JoinedScan(snapshot, selection, kind, former_names, viewer, out).run();
}

}  // namespace weir
