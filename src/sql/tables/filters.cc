#include "sql/tables/filters.h"

#include <duckdb/common/enums/date_part_specifier.hpp>
#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/filter/conjunction_filter.hpp>
#include <duckdb/planner/filter/optional_filter.hpp>
#include <duckdb/planner/operator/logical_get.hpp>
#include <numeric>

#include "sql/tables/name_conditions.h"
#include "sql/tables/open_conditions.h"

namespace weir {

using namespace duckdb;

namespace {

constexpr const char* kPostgresqlSetting = "weir_postgresql";

// How far before `time` this expression lies at most, if it is the start of the time's period.
std::optional<Duration> reach_of_truncation(const Expression& expression) {
  if (expression.GetExpressionClass() != ExpressionClass::BOUND_FUNCTION) return {};
  const auto& call = expression.Cast<BoundFunctionExpression>();
  if (call.function.name != "date_trunc" || column_of(*call.children[1]) != kTimeColumn) return {};
  using Part = DatePartSpecifier;
  static const std::map<Part, Duration> kLengths{
      {Part::SECOND, 1s},        {Part::MINUTE, 1min},   {Part::HOUR, 1h},
      {Part::DAY, 24h},          {Part::WEEK, 7 * 24h},  {Part::MONTH, 31 * 24h},
      {Part::QUARTER, 92 * 24h}, {Part::YEAR, 366 * 24h}};
  const Value* name = constant_of(*call.children[0]);
  Part part{};
  if (name == nullptr || !TryGetDatePartSpecifier(name->ToString(), part)) return {};
  const auto length = kLengths.find(part);
  return length != kLengths.end() ? std::optional(length->second) : std::nullopt;
}

}  // namespace

std::string time_zone_of(const ClientContext& context) {
  return StringValue::Get(context.config.set_variables.at("TimeZone"));
}

bool has_time_zone(const ClientContext& context) {
  if (!context.config.set_variables.contains("TimeZone")) return false;  // as a worker starts
  const std::string name = time_zone_of(context);
  const std::string_view zone = std::string_view(name).substr(name.starts_with("Etc/") ? 4 : 0);
  return zone != "UTC" && zone != "GMT" && zone != "UCT" && zone != "Universal" && zone != "Zulu";
}

bool speaks_postgresql(const ClientContext& context) {
  return context.config.set_variables.contains(kPostgresqlSetting);
}

void set_speaks_postgresql(ClientContext& context, bool speaks) {
  if (speaks) {
    context.config.set_variables.emplace(kPostgresqlSetting, Value::BOOLEAN(true));
  } else {
    context.config.set_variables.erase(kPostgresqlSetting);
  }
}

void Filters::absorb(const LogicalGet& get, vector<ExpressionPtr>& conditions) {
  std::erase_if(conditions, [&](const ExpressionPtr& condition) {
    ExpressionPtr translated = over_table(*condition, get);
    return translated && add(std::move(translated));
  });
}

void Filters::absorb_hints(const TableFunctionInitInput& input,
                           const std::vector<LogicalType>& table_types) {
  if (!input.filters) return;
  for (const auto& [index, filter] : input.filters->filters) {
    const column_t column = input.column_ids[index];
    add_hint(*filter, BoundReferenceExpression(table_types[column], column));
  }
}

void Filters::add_hint(const TableFilter& filter, const Expression& column) {
  if (filter.filter_type == TableFilterType::CONJUNCTION_AND) {
    for (const auto& part : filter.Cast<ConjunctionAndFilter>().child_filters)
      add_hint(*part, column);
  } else if (filter.filter_type == TableFilterType::OPTIONAL_FILTER) {
    add_hint(*filter.Cast<OptionalFilter>().child_filter, column);
  } else if (filter.filter_type == TableFilterType::CONSTANT_COMPARISON ||
             filter.filter_type == TableFilterType::IN_FILTER) {
    ExpressionPtr condition = filter.ToExpression(column);
    bool same_type = true;  // a join may have compared through a cast
    ExpressionIterator::EnumerateChildren(*condition, [&](const Expression& child) {
      same_type = same_type && child.return_type == column.return_type;
    });
    if (same_type) add(std::move(condition));
  }
}

bool Filters::add(Condition condition) {
  const std::set<size_t> columns = columns_in(*condition);
  if (columns.empty()) return false;
  const size_t last = *columns.rbegin();
  // A scan cuts a deleted range to its bounds, so they hold for such a row too.
  const Expression* test = without_opening(*condition);
  if (last >= name_columns_)
    return timed_ && add_time_condition(test != nullptr ? *test : *condition);
  (last == 0 ? on_source_ : on_series_).push_back(std::move(condition));
  return true;
}

bool Filters::add_time_condition(const Expression& condition) {
  if (condition.GetExpressionClass() == ExpressionClass::BOUND_COMPARISON) {
    const auto& comparison = condition.Cast<BoundComparisonExpression>();
    const ExpressionType type = comparison.GetExpressionType();
    return add_time_bound(*comparison.left, type, *comparison.right) ||
           add_time_bound(*comparison.right, FlipComparisonExpression(type), *comparison.left);
  }
  if (condition.GetExpressionClass() == ExpressionClass::BOUND_BETWEEN) {
    const auto& between = condition.Cast<BoundBetweenExpression>();
    const auto above = between.lower_inclusive ? ExpressionType::COMPARE_GREATERTHANOREQUALTO
                                               : ExpressionType::COMPARE_GREATERTHAN;
    const auto below = between.upper_inclusive ? ExpressionType::COMPARE_LESSTHANOREQUALTO
                                               : ExpressionType::COMPARE_LESSTHAN;
    const bool lower = add_time_bound(*between.input, above, *between.lower);
    return add_time_bound(*between.input, below, *between.upper) && lower;
  }
  return false;
}

bool Filters::add_time_bound(const Expression& column, ExpressionType comparison,
                             const Expression& bound) {
  const std::optional<size_t> index = column_of(column);
  const Value* value = constant_of(bound);
  if (value == nullptr) return false;
  if (const std::optional<Duration> reach = reach_of_truncation(column)) {
    narrow_to_periods(comparison, __int128{value->GetValueUnsafe<int64_t>()} * 1000, *reach);
    return false;
  }
  if (index != kTimeColumn && index != kTimeNsColumn) return false;
  // A microsecond of `time` stands for a thousand values of `time_ns`.
  const int unit_ns = index == kTimeColumn ? 1000 : 1;
  const __int128 first_ns = __int128{value->GetValueUnsafe<int64_t>()} * unit_ns;
  const __int128 last_ns = first_ns + unit_ns - 1;
  switch (comparison) {
    case ExpressionType::COMPARE_GREATERTHAN:
      from_ns_ = std::max(from_ns_, last_ns + 1);
      return true;
    case ExpressionType::COMPARE_GREATERTHANOREQUALTO:
      from_ns_ = std::max(from_ns_, first_ns);
      return true;
    case ExpressionType::COMPARE_LESSTHAN:
      to_ns_ = std::min(to_ns_, first_ns - 1);
      return true;
    case ExpressionType::COMPARE_EQUAL:
      from_ns_ = std::max(from_ns_, first_ns);
      [[fallthrough]];
    case ExpressionType::COMPARE_LESSTHANOREQUALTO:
      to_ns_ = std::min(to_ns_, last_ns);
      return true;
    default:
      return false;
  }
}

void Filters::narrow_to_periods(ExpressionType comparison, __int128 bound_ns, Duration length) {
  // No zone has ever moved its clocks by more.
  const int64_t slack_ns = length <= 1h ? 0 : Duration(25h).count();
  const bool equal = comparison == ExpressionType::COMPARE_EQUAL;
  if (equal || comparison == ExpressionType::COMPARE_GREATERTHAN ||
      comparison == ExpressionType::COMPARE_GREATERTHANOREQUALTO) {
    from_ns_ = std::max(from_ns_, bound_ns - slack_ns);
  }
  if (equal || comparison == ExpressionType::COMPARE_LESSTHAN ||
      comparison == ExpressionType::COMPARE_LESSTHANOREQUALTO) {
    to_ns_ = std::min(to_ns_, bound_ns + length.count() + slack_ns);
  }
}

std::string Filters::describe() const {
  std::string text;
  for (const Condition& condition : on_source_) text += condition->ToString() + "\n";
  for (const Condition& condition : on_series_) text += condition->ToString() + "\n";
  if (from_ns_ > INT64_MIN) text += fmt::format("time_ns >= {}\n", from_ns_);
  if (to_ns_ < INT64_MAX) text += fmt::format("time_ns <= {}\n", to_ns_);
  return text;
}

std::vector<std::string> Filters::select_sources(ClientContext& context,
                                                 const std::vector<std::string>& sources) const {
  std::vector<std::string> selected = sources;
  for (const Condition& condition : on_source_) {
    if (keep_listed_sources(*condition, selected)) continue;
    ExpressionExecutor executor(context, *condition);
    DataChunk chunk;
    chunk.InitializeEmpty({LogicalType::VARCHAR});
    chunk.SetCardinality(1);
    SelectionVector passed(1);
    std::erase_if(selected, [&](const std::string& source) {
      chunk.data[0].Reference(Value(source));
      return executor.SelectExpression(chunk, passed) == 0;
    });
  }
  return selected;
}

NameMatch Filters::name_match() const {
  NameMatch names;
  for (const Condition& condition : on_series_) {
    if (add_to_match(*condition, names)) continue;
    if (names.key_prefix.empty()) names.key_prefix = key_prefix_in(*condition);
    if (auto clue = clue_in(*condition)) names.clues.push_back(*std::move(clue));
  }
  return names;
}

bool Filters::match_is_exact() const {
  NameMatch names;
  return std::ranges::all_of(on_series_,
                             [&](const Condition& each) { return add_to_match(*each, names); });
}

std::optional<Selection> Filters::time_range() const {
  if (from_ns_ > to_ns_) return {};
  return Selection{.from_ns = int64_t(from_ns_), .to_ns = int64_t(to_ns_)};
}

std::vector<SeriesId> Filters::search(ClientContext& context, NameTable& names,
                                      SeriesId count) const {
  const std::string session =
      time_zone_of(context) + (speaks_postgresql(context) ? " PostgreSQL" : "");
  SeriesSearch search = names.resume({on_series_, session});
  std::vector<SeriesId> series(count - std::min(count, search.checked));
  std::iota(series.begin(), series.end(), search.checked);
  narrow_by_tag_values(on_series_, names, series);
  keep_passing_all(context, on_series_, names, series);
  search.checked = std::max(search.checked, count);
  search.passed.insert(search.passed.end(), series.begin(), series.end());
  series.assign(search.passed.begin(), std::ranges::lower_bound(search.passed, count));
  names.remember(std::move(search));
  return series;
}

Selection Filters::select(ClientContext& context, NameTable& names, SeriesId count) const {
  std::optional<Selection> selection = time_range();
  if (!selection) return {};
  std::vector<SeriesId>& series = selection->series;
  if (!names.matches()) {
    series = search(context, names, count);
    return *std::move(selection);
  }
  series.assign(names.matches()->begin(), std::ranges::lower_bound(*names.matches(), count));
  std::vector<Condition> others;
  for (NameMatch applied; const Condition& condition : on_series_) {
    if (!names.was_matched() || !add_to_match(*condition, applied)) others.push_back(condition);
  }
  keep_passing_all(context, std::move(others), names, series);
  return *std::move(selection);
}

}  // namespace weir
