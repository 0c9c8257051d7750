#include "sql/filters.h"

#include <absl/container/flat_hash_set.h>

#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/filter/conjunction_filter.hpp>
#include <duckdb/planner/filter/optional_filter.hpp>
#include <duckdb/planner/operator/logical_get.hpp>
#include <numeric>

namespace weir {
namespace {

using namespace duckdb;

bool point_at_table(ExpressionPtr& expression, const LogicalGet& get) {
  if (expression->GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF) {
    const auto& column = expression->Cast<BoundColumnRefExpression>();
    if (column.depth > 0 || column.binding.table_index != get.table_index) return false;
    const idx_t index = get.GetColumnIds()[column.binding.column_index].GetPrimaryIndex();
    if (index >= get.names.size()) return false;
    expression = make_uniq<BoundReferenceExpression>(get.names[index], column.return_type, index);
    return true;
  }
  bool all = true;
  ExpressionIterator::EnumerateChildren(
      *expression, [&](ExpressionPtr& child) { all = point_at_table(child, get) && all; });
  return all;
}

std::set<size_t> columns_in(const Expression& expression) {
  std::set<size_t> columns;
  if (const auto column = column_of(expression)) columns.insert(*column);
  ExpressionIterator::EnumerateChildren(
      expression, [&](const Expression& child) { columns.merge(columns_in(child)); });
  return columns;
}

// `subject = 'a'` or `subject IN ('a', 'b')`. DuckDB would compare each row with each text.
struct TextMatch {
  const Expression* subject = nullptr;
  absl::flat_hash_set<std::string_view> texts;
};

std::optional<TextMatch> text_match(const Expression& condition) {
  if (condition.GetExpressionType() != ExpressionType::COMPARE_EQUAL &&
      condition.GetExpressionType() != ExpressionType::COMPARE_IN) {
    return {};
  }
  TextMatch match;
  bool plain = true;
  ExpressionIterator::EnumerateChildren(condition, [&](const Expression& child) {
    plain = plain && child.return_type.id() == LogicalTypeId::VARCHAR &&
            StringType::GetCollation(child.return_type).empty();
    if (match.subject == nullptr) {
      match.subject = &child;
    } else if (const Value* text = constant_of(child); text != nullptr && plain) {
      match.texts.insert(StringValue::Get(*text));
    } else {
      plain = false;
    }
  });
  return plain ? std::optional(std::move(match)) : std::nullopt;
}

bool add_to_match(const Expression& condition, NameMatch& names) {
  const std::optional<TextMatch> match = text_match(condition);
  if (!match || match->texts.size() > NameMatch::kSeriesMax) return false;
  const auto column = NameColumn(column_of(*match->subject).value_or(0));
  NameMatch::Texts* texts = column == NameColumn::db      ? &names.dbs
                            : column == NameColumn::key   ? &names.keys
                            : column == NameColumn::field ? &names.fields
                                                          : nullptr;
  if (texts == nullptr || texts->has_value()) return false;
  texts->emplace(match->texts.begin(), match->texts.end());
  return true;
}

// The text in `tags[...] = 'text'`.
std::optional<std::string_view> tag_value_in(const Expression& condition) {
  const std::optional<TextMatch> match = text_match(condition);
  if (!match || match->texts.size() != 1 ||
      match->subject->GetExpressionClass() != ExpressionClass::BOUND_FUNCTION) {
    return {};
  }
  const auto& call = match->subject->Cast<BoundFunctionExpression>();
  const bool of_tags = call.function.name == "map_extract_value" &&
                       column_of(*call.children[0]) == static_cast<size_t>(NameColumn::tags);
  return of_tags ? std::optional(*match->texts.begin()) : std::nullopt;
}

idx_t select_matches(ExpressionExecutor& executor, DataChunk& chunk, const TextMatch& match,
                     SelectionVector& passed) {
  Vector subjects(LogicalType::VARCHAR);
  executor.ExecuteExpression(chunk, subjects);
  UnifiedVectorFormat format;
  subjects.ToUnifiedFormat(chunk.size(), format);
  idx_t count = 0;
  for (idx_t row = 0; row < chunk.size(); ++row) {
    const idx_t at = format.sel->get_index(row);
    const string_t& text = UnifiedVectorFormat::GetData<string_t>(format)[at];
    if (format.validity.RowIsValid(at) && match.texts.contains(view_of(text))) {
      passed.set_index(count++, row);
    }
  }
  return count;
}

void keep_passing(ClientContext& context, const Expression& condition, NameTable& names,
                  std::vector<SeriesId>& series) {
  if (series.empty()) return;
  std::optional<TextMatch> match = text_match(condition);
  if (match && match->texts.size() < 2) match.reset();
  ExpressionExecutor executor(context, match ? *match->subject : condition);
  const std::set<size_t> columns = columns_in(condition);
  vector<LogicalType> types(kNameColumnCount, LogicalType::VARCHAR);
  types[static_cast<size_t>(NameColumn::tags)] = tags_type();
  vector<bool> used(kNameColumnCount, false);
  for (const size_t column : columns) used[column] = true;
  DataChunk chunk;
  chunk.Initialize(context, types, used);
  SelectionVector passed(STANDARD_VECTOR_SIZE);
  std::vector<SeriesId> kept;
  for (size_t begin = 0; begin < series.size(); begin += STANDARD_VECTOR_SIZE) {
    const auto part = std::span(series).subspan(
        begin, std::min<size_t>(STANDARD_VECTOR_SIZE, series.size() - begin));
    chunk.Reset();
    for (const size_t column : columns) names.show(NameColumn(column), part, chunk.data[column]);
    chunk.SetCardinality(part.size());
    const idx_t count = match ? select_matches(executor, chunk, *match, passed)
                              : executor.SelectExpression(chunk, passed);
    // DuckDB may leave the selection unsorted, or untouched if all passed.
    if (count == part.size()) std::iota(passed.data(), passed.data() + count, 0);
    std::sort(passed.data(), passed.data() + count);
    for (idx_t index = 0; index < count; ++index) kept.push_back(part[passed.get_index(index)]);
  }
  series = std::move(kept);
}

// DuckDB hands conditions over in any order, so one that fails, as a cast may, waits until the
// others have removed the series that it was not meant for.
void keep_passing_all(ClientContext& context, std::vector<Condition> conditions, NameTable& names,
                      std::vector<SeriesId>& series) {
  while (!conditions.empty()) {
    std::exception_ptr failure;
    const auto apply = [&](const Condition& condition) {
      try {
        keep_passing(context, *condition, names, series);
        return true;
      } catch (const Exception&) {
        failure = std::current_exception();
        return false;
      }
    };
    if (std::erase_if(conditions, apply) == 0) std::rethrow_exception(failure);
  }
}

}  // namespace

ExpressionPtr over_table(const Expression& expression, const LogicalGet& get) {
  if (expression.IsVolatile() || expression.HasParameter()) return nullptr;
  ExpressionPtr copy = expression.Copy();
  return point_at_table(copy, get) ? std::move(copy) : nullptr;
}

std::optional<size_t> column_of(const Expression& expression) {
  if (expression.GetExpressionClass() != ExpressionClass::BOUND_REF) return {};
  return expression.Cast<BoundReferenceExpression>().index;
}

const Value* constant_of(const Expression& expression) {
  if (expression.GetExpressionClass() != ExpressionClass::BOUND_CONSTANT) return nullptr;
  const Value& value = expression.Cast<BoundConstantExpression>().value;
  return value.IsNull() ? nullptr : &value;
}

std::string time_zone_of(const ClientContext& context) {
  return StringValue::Get(context.config.set_variables.at("TimeZone"));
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

bool Filters::add(ExpressionPtr condition) {
  const std::set<size_t> columns = columns_in(*condition);
  if (columns.empty()) return false;
  const size_t last = *columns.rbegin();
  if (last >= name_columns_) return timed_ && add_time_condition(*condition);
  (last == 0 ? on_source_ : on_series_).emplace_back(condition.release());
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
  if ((index != kTimeColumn && index != kTimeNsColumn) || value == nullptr) return false;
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
  for (const Condition& condition : on_series_) add_to_match(*condition, names);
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
  SeriesSearch search = names.resume({on_series_, time_zone_of(context)});
  std::vector<SeriesId> series(count - std::min(count, search.checked));
  std::iota(series.begin(), series.end(), search.checked);
  // DuckDB's own look-up in a map is slow, so it gets only the series that may pass.
  for (const Condition& condition : on_series_) {
    if (const auto value = tag_value_in(*condition)) names.keep_with_tag_value(*value, series);
  }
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
    if (!add_to_match(*condition, applied)) others.push_back(condition);
  }
  keep_passing_all(context, std::move(others), names, series);
  return *std::move(selection);
}

}  // namespace weir
