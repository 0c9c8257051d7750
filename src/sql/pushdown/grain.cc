#include "sql/pushdown/grain.h"

#include <absl/strings/match.h>

#include <cmath>
#include <duckdb/common/enums/date_part_specifier.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <numeric>

#include "sql/output/time_formats.h"
#include "sql/protocol/fixed_zone.h"

namespace weir {
namespace {

using namespace duckdb;

// time_bucket counts from Monday, 3 January 2000.
constexpr Duration kBucketOrigin = 10959 * 24h;
// Since 2012, every time zone's offset and every change of it has been on a quarter hour, but
// for three changes at 00:01 in one zone.
constexpr Duration kZoneGrain = 15min;
constexpr const char* kZoneOfMinutes = "Antarctica/Casey";
constexpr Duration kZonesRegularSince = 15340 * 24h;
// Further from 1970, rounding can move a second's last microsecond into the next second.
constexpr Duration kEpochExactWithin = 4'000'000'000s;

// Null unless `expression` calls this function.
const vector<ExpressionPtr>* arguments_of(const Expression& expression, std::string_view name) {
  if (expression.GetExpressionClass() != ExpressionClass::BOUND_FUNCTION) return nullptr;
  const auto& call = expression.Cast<BoundFunctionExpression>();
  return call.function.name == name ? &call.children : nullptr;
}

class Refiner {
 public:
  Refiner(const std::string& time_zone, PartialScan& scan) : time_zone_(time_zone), scan_(scan) {}

  bool visit(const Expression& expression) {
    if (const auto column = column_of(expression)) return *column < kNameColumnCount;
    if (expression.GetExpressionClass() == ExpressionClass::BOUND_CAST &&
        expression.return_type == LogicalType::DATE &&
        is_time(*expression.Cast<BoundCastExpression>().child)) {
      return cut_calendar(24h, time_zone_);
    }
    if (expression.GetExpressionClass() == ExpressionClass::BOUND_FUNCTION &&
        cut_by(expression.Cast<BoundFunctionExpression>())) {
      return true;
    }
    bool all = true;
    ExpressionIterator::EnumerateChildren(
        expression, [&](const Expression& child) { all = all && visit(child); });
    return all;
  }

 private:
  static bool is_time(const Expression& expression) { return column_of(expression) == kTimeColumn; }

  bool cut_by(const BoundFunctionExpression& call) {
    const std::string& name = call.function.name;
    const auto& arguments = call.children;
    if (name == "floor") return cut_epoch(*arguments[0]);
    if (arguments.size() == 1) return is_time(*arguments[0]) && cut_part(name);
    if (arguments.size() < 2) return false;
    if (name == "//")
      return column_of(*arguments[0]) == kTimeNsColumn && cut_quotient(*arguments[1]);
    if (name == "to_char") return is_time(*arguments[0]) && cut_format(constant_of(*arguments[1]));
    const Value* first = constant_of(*arguments[0]);
    if (first == nullptr || !is_time(*arguments[1])) return false;
    if (name == "time_bucket") return cut_bucket(first->GetValue<interval_t>(), arguments);
    if (name == "date_bin")
      return cut_bins(first->GetValue<interval_t>(), constant_of(*arguments[2]));
    const bool by_part = name == "date_trunc" || name == "datetrunc" || name == "date_part";
    return by_part && arguments.size() == 2 && cut_part(first->ToString());
  }

  bool cut_part(const std::string& name) {
    using Part = DatePartSpecifier;
    static const std::map<Part, Duration> kUnits{
        {Part::SECOND, 1s}, {Part::MINUTE, 1min}, {Part::HOUR, 1h}, {Part::DAY, 24h},
        {Part::DOW, 24h},   {Part::ISODOW, 24h},  {Part::DOY, 24h}, {Part::WEEK, 24h},
        {Part::MONTH, 24h}, {Part::QUARTER, 24h}, {Part::YEAR, 24h}};
    Part part{};
    return TryGetDatePartSpecifier(name, part) && kUnits.contains(part) &&
           cut_calendar(kUnits.at(part), time_zone_);
  }

  bool cut_bucket(interval_t width, const vector<ExpressionPtr>& arguments) {
    const bool zoned = arguments.size() == 3 && constant_of(*arguments[2]) != nullptr &&
                       arguments[2]->return_type.id() == LogicalTypeId::VARCHAR;
    if (arguments.size() != 2 && !zoned) return false;
    if (width.micros < 0 || width.micros > INT64_MAX / 1000) return false;
    const Duration unit(std::gcd(
        width.micros * 1000, width.micros == 0 ? Duration(24h).count() : kBucketOrigin.count()));
    if (!zoned && width.micros != 0) return cut(unit);
    return cut_calendar(unit, zoned ? constant_of(*arguments[2])->ToString() : time_zone_);
  }

  bool cut_format(const Value* given) {
    if (given == nullptr) return false;
    const Result<TimeFormat> format = TimeFormat::parse(given->ToString());
    return format.ok() && format->grain() >= 1s && cut_calendar(format->grain(), time_zone_);
  }

  bool cut_bins(interval_t stride, const Value* origin) {
    if (origin == nullptr || stride.months != 0) return false;
    const __int128 micros = __int128{stride.days} * Interval::MICROS_PER_DAY + stride.micros;
    if (micros <= 0 || micros > INT64_MAX / 1000) return false;
    const auto length = static_cast<int64_t>(micros);
    return cut(
        std::chrono::microseconds(std::gcd(length, origin->GetValueUnsafe<int64_t>() % length)));
  }

  // Division rounds toward zero, so its steps lie otherwise before 1970.
  bool cut_quotient(const Expression& divisor) {
    const Value* value = constant_of(divisor);
    if (value == nullptr || value->GetValue<int64_t>() <= 0) return false;
    return cut(Duration(value->GetValue<int64_t>()), 0s);
  }

  // Grafana groups by floor(extract(epoch FROM time) / seconds).
  bool cut_epoch(const Expression& quotient) {
    const auto* division = arguments_of(quotient, "/");
    if (division == nullptr) division = arguments_of(quotient, "exact_quotient");
    if (division == nullptr) return false;
    const auto* epoch = arguments_of(*division->front(), "epoch");
    if (epoch == nullptr) epoch = arguments_of(*division->front(), "exact_epoch");
    const auto* part = arguments_of(*division->front(), "date_part");
    const Value* part_name = part != nullptr ? constant_of(*part->front()) : nullptr;
    if (part_name != nullptr && part_name->ToString() == "epoch") epoch = part;
    const Value* divisor = constant_of(*division->back());
    if (epoch == nullptr || !is_time(*epoch->back()) || divisor == nullptr) return false;
    const auto seconds = divisor->GetValue<double>();
    const bool whole = seconds >= 1 && seconds < 1e9 && seconds == std::floor(seconds);
    if (!whole) return false;
    scan_.merge_to_ns = kEpochExactWithin.count();
    return cut(std::chrono::seconds(std::llround(seconds)), -kEpochExactWithin);
  }

  bool cut_calendar(Duration unit, const std::string& zone) {
    if (zone == "UTC") return cut(unit);
    const bool has_minutes =
        absl::EqualsIgnoreCase(zone, kZoneOfMinutes) || minutes_east_of(zone).value_or(0) % 15 != 0;
    const Duration grain = has_minutes ? 1min : kZoneGrain;
    return cut(Duration(std::gcd(unit.count(), grain.count())), kZonesRegularSince);
  }

  bool cut(Duration grain, Duration since = Duration::min()) {
    scan_.grain_ns = std::gcd(scan_.grain_ns, grain.count());
    scan_.merge_from_ns = std::max(scan_.merge_from_ns, since.count());
    return true;
  }

  const std::string& time_zone_;
  PartialScan& scan_;
};

}  // namespace

bool refine_grain(const Expression& expression, const std::string& time_zone, PartialScan& scan) {
  return Refiner(time_zone, scan).visit(expression);
}

}  // namespace weir
