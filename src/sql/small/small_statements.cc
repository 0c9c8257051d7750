#include "sql/small/small_statements.h"

#include "query/scan/joined_scan.h"
#include "query/sensors/sensor_history.h"
#include "sql/small/small_batches.h"

namespace weir {
namespace {

constexpr size_t kOutlineBytesMax = size_t{4} << 20;
constexpr size_t kBytesPerEntry = 128;
// A miss costs up to a short scan. One in 64 is little beside what the worker then does.
constexpr int kMissesMax = 6;

SurveyQuestion question_for(const SmallStatement& statement, int64_t now_ns,
                            const TokenScope& scope, SensorsVersion sensors) {
  ScanRequest scan{.selection = statement.range,
                   .kind = statement.kind,
                   .wanted_cells = statement.wanted_cells,
                   .sensors = needs_sensors(statement.kind, scope) ? sensors : kNoSensors,
                   .scope = scope};
  SurveyQuestion question{{.names = NamesWanted{statement.match},
                           .early_scan = std::move(scan),
                           .now_ns = now_ns,
                           .is_only_scan = true},
                          statement.sources,
                          statement.sources.has_value()};
  if (question.sources) {
    std::erase_if(*question.sources, [&](const auto& name) { return !scope.has_source(name); });
  } else if (!scope.sources.empty()) {
    std::ranges::sort(question.sources.emplace(scope.sources));
  }
  return question;
}

}  // namespace

auto SmallStatements::find(const std::string& outline) -> std::shared_ptr<Outline> {
  const std::shared_lock lock(mutex_);
  const auto found = outlines_.find(outline);
  return found != outlines_.end() ? found->second : nullptr;
}

void SmallStatements::admit(const SmallStatement& statement,
                            const std::vector<ColumnInfo>& columns) {
  const auto shows = [](const Pick& pick, const ColumnInfo& column) {
    return pick.type() == column.type && column.scale == 0;
  };
  // A plant has no points.
  if (sources_.published() == nullptr || find(statement.outline) ||
      !std::ranges::equal(statement.picks, columns, shows))
    return;
  // The names of its columns are no longer than it is.
  const size_t bytes = 2 * statement.outline.size() + (columns.size() + 1) * kBytesPerEntry;
  const std::scoped_lock lock(mutex_);
  outline_bytes_ += bytes;
  if (outline_bytes_ > kOutlineBytesMax) {
    outlines_.clear();
    outline_bytes_ = bytes;
  }
  outlines_.emplace(statement.outline, new Outline{columns});
}

auto SmallStatements::begin(const SmallStatement& statement, int64_t now_ns,
                            const TokenScope& scope) -> std::unique_ptr<Run> {
  std::shared_ptr<Outline> outline = find(statement.outline);
  if (outline == nullptr) return nullptr;
  if (outline->to_skip > 0) {
    --outline->to_skip;
    return nullptr;
  }
  return std::unique_ptr<Run>(new Run(*this, std::move(outline), statement, now_ns, scope));
}

Survey& SmallStatements::Run::begin_survey(Couriers::Carrier carrier) {
  const PointsPtr& points = points_.value().value();
  return survey_.emplace(all_.surveys_, points,
                         question_for(statement_, now_ns_, scope_, sensors_of(*points->sources)),
                         carrier);
}

Await SmallStatements::Run::get_ahead() {
  if (!points_) {
    return [this](std::function<void()> resume) {
      all_.sources_.confirm_points([this, resume = std::move(resume)](Result<PointsPtr> points) {
        points_ = std::move(points);
        resume();
      });
    };
  }
  if (survey_ || !points_->ok() || !begin_survey(Couriers::Carrier::courier).only_waits())
    return nullptr;
  return [this](std::function<void()> resume) { survey_.value().after_wait(std::move(resume)); };
}

Result<std::optional<SmallAnswer>> SmallStatements::Run::finish(
    absl::FunctionRef<Status()> may_go_on) {
  if (!points_) points_ = confirm_points(all_.sources_);
  WEIR_ASSIGN(const PointsPtr points, *points_);
  Survey& survey = survey_ ? *survey_ : begin_survey(Couriers::Carrier::caller);
  WEIR_ASSIGN(const SurveyAnswer surveyed, survey.finish(may_go_on));
  if (!surveyed.finds.unread.empty()) return std::nullopt;
  Result<SmallAnswer> answer = all_.put_together(*points, surveyed, statement_);
  if (!answer.ok()) {
    const int misses = outline_->misses;
    outline_->to_skip = (1 << misses) - 1;
    outline_->misses = std::min(misses + 1, kMissesMax);
    return std::nullopt;
  }
  if (outline_->misses > 0) outline_->misses = 0;
  answer->columns = {outline_, &outline_->columns};
  ++all_.answered_;
  return *std::move(answer);
}

Result<SmallAnswer> SmallStatements::put_together(const Points& points,
                                                  const SurveyAnswer& surveyed,
                                                  const SmallStatement& statement) {
  // A worker would pin the other end too, and name it in the scan.
  if (follows_aliases(statement.kind) && has_linked_source(points, surveyed))
    return too_large("an alias may lead to another source");
  WEIR_ASSIGN(FoundRows found, gather_rows(*points.sources, surveyed, statement));
  WEIR_ASSIGN(std::vector<std::string> batches, encode_batches(found, statement));
  return SmallAnswer{.batches = std::move(batches), .outcome = std::move(found.outcome)};
}

bool SmallStatements::has_linked_source(const Points& points, const SurveyAnswer& surveyed) {
  const SensorsVersion sensors = sensors_of(*points.sources);
  const std::scoped_lock lock(links_mutex_);
  if (linked_in_ != sensors) {
    const Result<SensorHistory::CatalogPtr> catalog = sources_.sensors().catalog(sensors);
    if (!catalog.ok()) return true;
    linked_in_ = sensors;
    linked_.clear();
    for (const auto& [from, to] : (*catalog)->linked_sources()) linked_.insert({from, to});
  }
  return std::ranges::any_of(surveyed.finds.pins, [&](const PinsReply::Pin& pin) {
    return linked_.contains((*points.sources)[pin.source].source);
  });
}

}  // namespace weir
