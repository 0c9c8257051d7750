#include "query/sensors/former_names.h"

namespace weir {
namespace {

constexpr size_t kNamesMax = 16;

}  // namespace

Result<NamedSamples*> FormerNames::samples_of(const SourcedName& name) {
  if (name.source == source_) return &own_;
  if (NamedSamples* other = others_ ? others_(name.source) : nullptr) return other;
  return refused(
      "an alias leads to '{} {}' of {}, which is not enrolled, or is outside this token's scope or "
      "this mark",
      name.series.key, name.series.field, name.source);
}

Result<std::optional<LaterName>> FormerNames::last_successor(const SourcedName& name,
                                                             std::optional<int64_t> before_ns) {
  std::optional<LaterName> last;
  for (LaterName& next : catalog_.successors_of(name)) {
    if ((before_ns && next.since_ns >= *before_ns) || (last && next.since_ns <= last->since_ns)) {
      continue;
    }
    // One that cannot be looked up is taken to exist.
    const Result<NamedSamples*> samples = samples_of(next.name);
    WEIR_ASSIGN(const bool exists,
                samples.ok() ? (*samples)->has(next.name.series, next.is_in_another_db) : true);
    if (exists) last = std::move(next);
  }
  return last;
}

Result<std::vector<NameInUse>> FormerNames::names_of(const SourcedName& sensor) {
  std::vector<NameInUse> names{{sensor}};
  while (names.size() <= kNamesMax) {
    TimeBounds& range = names.back().range;
    const SourcedName& name = names.back().name;
    const std::optional<Alias> alias =
        catalog_.find(name.source, SeriesView::of(name.series)).alias;
    // After a swap, the former name's alias is about the other sensor.
    if (!alias || alias->until_ns > range.to_ns) return names;
    NameInUse former{name.under(*alias), range};
    if (alias->until_ns) {
      former.range.to_ns = *alias->until_ns - 1;
      range.from_ns = std::max(range.from_ns, *alias->until_ns);
    } else if (std::ranges::count(names, former.name, &NameInUse::name) > 0) {
      return names;
    }
    // Another sensor may have had the name before this one.
    WEIR_ASSIGN(const auto earlier, last_successor(former.name, former.range.to_ns));
    former.range.from_ns = earlier ? earlier->since_ns : INT64_MIN;
    names.push_back(std::move(former));
  }
  return refused("the aliases of '{} {}' lead through more than {} names", sensor.series.key,
                 sensor.series.field, kNamesMax);
}

}  // namespace weir
