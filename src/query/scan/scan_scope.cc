#include "query/scan/scan_scope.h"

#include "query/scan/joined_scan.h"
#include "query/scan/sibling_fields.h"
#include "query/sensors/former_names.h"

namespace weir {
namespace {

using UsedNames = std::vector<NameInUse>;

class ScopeCheck {
 public:
  ScopeCheck(const Snapshot& snapshot, const ScanKind& kind, const SensorCatalog& sensors,
             const OtherSamples& others, const Viewer& viewer)
      : kind_(kind),
        viewer_(viewer),
        used_(snapshot, sensors, others),
        present_(snapshot, viewer.present != nullptr ? *viewer.present : sensors, others) {}

  Status check(const SourcedName& sensor) {
    read_ = granted_ = {{sensor}};
    const auto declared_in = [&](const FormerNames& names) {
      return names.catalog().find(sensor.source, SeriesView::of(sensor.series)).quality;
    };
    std::optional<QualityFilter> quality = quality_given(kind_);
    if (follows_aliases(kind_)) {
      WEIR_ASSIGN(read_, used_.names_of(sensor));
      WEIR_ASSIGN(granted_, present_.names_of(sensor));
      if (!quality) quality = declared_in(used_);
    }
    if (!is_allowed(read_, granted_)) {
      return refused(
          "by the mark's catalog, '{} {}' has an alias that is no longer in force, and is outside "
          "this token's scope",
          sensor.series.key, sensor.series.field);
    }
    if (quality) {
      const std::optional<QualityFilter> declared = declared_in(present_);
      WEIR_TRY(check_field(quality->field, marks_bad_samples(quality->field) ||
                                               (declared && declared->field == quality->field)));
    }
    if (!follows_aliases(kind_)) return ok();
    for (const std::string_view field : kQualityFields) {
      if (!quality) WEIR_TRY(check_field(field, true));
    }
    if (!quality) WEIR_TRY(check_field(kValidField, true));
    const Metering* metering = metering_of(kind_);
    if (metering == nullptr) return ok();
    const std::string& serial = metering->serial_field;
    return serial.empty() ? ok() : check_field(serial, serial == kSerialField);
  }

 private:
  bool is_allowed(const UsedNames& read, const UsedNames& granted) const {
    return std::ranges::all_of(read, [&](const NameInUse& used) {
      const auto covers = [&](const NameInUse& grant) {
        return grant.name == used.name && grant.range.contains(used.range.from_ns) &&
               grant.range.contains(used.range.to_ns);
      };
      return used.range.is_empty() || viewer_.matches(used.name.series) ||
             std::ranges::any_of(granted, covers);
    });
  }

  // A field that `belongs` to the sensor may be read under each of the sensor's names.
  Status check_field(std::string_view field, bool belongs) {
    if (belongs && viewer_.present == nullptr) return ok();
    SourcedName sibling = read_.front().name;
    sibling.series.field = field;
    bool may_read = belongs || viewer_.matches(sibling.series);
    if (may_read && follows_aliases(kind_)) {
      WEIR_ASSIGN(const UsedNames read, used_.names_of_field(read_, field));
      WEIR_ASSIGN(UsedNames granted,
                  belongs ? present_.names_of_field(granted_, field) : present_.names_of(sibling));
      granted.push_back({sibling});
      may_read = is_allowed(read, granted);
    }
    if (may_read) return ok();
    return refused("the field '{}' of '{}', or of a former name, is outside this token's scope",
                   field, sibling.series.key);
  }

  const ScanKind& kind_;
  const Viewer& viewer_;
  FormerNames used_;
  FormerNames present_;
  // The sensor's names by those two.
  UsedNames read_;
  UsedNames granted_;
};

}  // namespace

Status check_scope(const Snapshot& snapshot, const Selection& selection, const ScanKind& kind,
                   const SensorCatalog& sensors, const OtherSamples& others, const Viewer& viewer) {
  if (viewer.scope.patterns.empty() || (!follows_aliases(kind) && !quality_given(kind)))
    return ok();
  ScopeCheck scope(snapshot, kind, sensors, others, viewer);
  for (const SeriesId series : selection.series) {
    WEIR_TRY(scope.check({snapshot.source(), snapshot.catalog().name(series).copy()}));
    WEIR_TRY(snapshot.progress()());
  }
  return ok();
}

}  // namespace weir
