#include "query/companion.h"

#include <absl/functional/function_ref.h>
#include <fnmatch.h>

#include <algorithm>

#include "base/hash.h"
#include "query/fold.h"
#include "span/rows.h"

namespace weir {
namespace {

constexpr size_t kChangesMax = size_t{4} << 20;  // 64 MiB
constexpr CompanionState kBadQuality = 2;

using StateOfText = absl::FunctionRef<CompanionState(const std::string&)>;

std::string spell(const Rows& rows, size_t row) {
  const uint64_t bits = rows.bits[row];
  switch (rows.type[row]) {
    case ValueType::string:
      return rows.texts[bits];
    case ValueType::boolean:
      return bits != 0 ? "true" : "false";
    case ValueType::float64:
      return fmt::to_string(std::bit_cast<double>(bits));
    case ValueType::integer:
      return fmt::to_string(static_cast<int64_t>(bits));
    default:
      return fmt::to_string(bits);
  }
}

class ChangeFold final : public SeriesFold {
 public:
  ChangeFold(Companions& companions, StateOfText state_of)
      : companions_(companions), state_of_(state_of) {}

  void begin(SeriesId series) override { changes_ = &companions_.changes[series]; }
  Status end() override { return ok(); }

  Status add(const Rows& rows, size_t begin, size_t end) override {
    for (size_t row = begin; row < end; ++row) {
      if (row > begin && rows.type[row] == rows.type[row - 1] &&
          rows.bits[row] == rows.bits[row - 1]) {
        continue;
      }
      const CompanionState state = state_of_(spell(rows, row));
      if (!changes_->empty() && changes_->back().state == state) continue;
      if (++count_ > kChangesMax) {
        return too_large("a quality or serial field changes more than {} times: narrow the query",
                         kChangesMax);
      }
      changes_->push_back({rows.time_ns[row], state});
    }
    return ok();
  }

 private:
  Companions& companions_;
  StateOfText state_of_;
  std::vector<CompanionChange>* changes_ = nullptr;
  size_t count_ = 0;
};

Result<Companions> read_companions(const Snapshot& snapshot, const Selection& selection,
                                   std::string_view field, StateOfText state_of,
                                   std::optional<int64_t> look_until_ns, PageBuilder& out) {
  Companions companions;
  Selection wanted{.from_ns = selection.from_ns, .to_ns = selection.to_ns};
  for (const SeriesId series : selection.series) {
    SeriesView name = snapshot.catalog().name(series);
    name.field = field;
    const std::optional<SeriesId> companion = snapshot.catalog().find(name);
    if (!companion || *companion >= snapshot.series_count()) continue;
    companions.companion_of[series] = *companion;
    wanted.series.push_back(*companion);
  }
  std::ranges::sort(wanted.series);
  wanted.series.erase(std::ranges::unique(wanted.series).begin(), wanted.series.end());
  ChangeFold fold(companions, state_of);
  WEIR_ASSIGN(Neighbours neighbours, neighbours_of(snapshot, wanted, look_until_ns, out));
  WEIR_TRY(fold_series(snapshot, wanted, std::move(neighbours), fold, out));
  return companions;
}

}  // namespace

CompanionCursor Companions::of(SeriesId series) const {
  const auto companion = companion_of.find(series);
  if (companion == companion_of.end()) return {};
  return CompanionCursor(changes.at(companion->second));
}

Result<Companions> read_quality(const Snapshot& snapshot, const Selection& selection,
                                const QualityFilter& filter, std::optional<int64_t> look_until_ns,
                                PageBuilder& out) {
  const auto judge = [&](const std::string& text) {
    return fnmatch(filter.good.c_str(), text.c_str(), 0) == 0 ? kGoodQuality : kBadQuality;
  };
  return read_companions(snapshot, selection, filter.field, judge, look_until_ns, out);
}

Result<Companions> read_identity(const Snapshot& snapshot, const Selection& selection,
                                 const std::string& field, PageBuilder& out) {
  const auto identify = [](const std::string& text) { return checksum(text) | 1; };
  return read_companions(snapshot, selection, field, identify, {}, out);
}

}  // namespace weir
