#include "sql/tables/name_conditions.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_split.h>

#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <numeric>

#include "base/series_pattern.h"
#include "sql/tables/expressions.h"

namespace weir {
namespace {

using namespace duckdb;

// `subject = 'a'` or `subject IN ('a', 'b')`. DuckDB would compare each row with each text.
struct TextMatch {
  const Expression* subject = nullptr;
  absl::flat_hash_set<std::string_view> texts;
};

bool is_plain_text(const LogicalType& type) {
  return type.id() == LogicalTypeId::VARCHAR && StringType::GetCollation(type).empty();
}

std::optional<TextMatch> text_match(const Expression& condition) {
  if (condition.GetExpressionType() != ExpressionType::COMPARE_EQUAL &&
      condition.GetExpressionType() != ExpressionType::COMPARE_IN) {
    return {};
  }
  TextMatch match;
  bool plain = true;
  ExpressionIterator::EnumerateChildren(condition, [&](const Expression& child) {
    plain = plain && is_plain_text(child.return_type);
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

// The name in `tags['name']`.
std::optional<std::string_view> tag_named_by(const Expression& subject) {
  if (subject.GetExpressionClass() != ExpressionClass::BOUND_FUNCTION) return {};
  const auto& call = subject.Cast<BoundFunctionExpression>();
  if (call.function.name != "map_extract_value" ||
      column_of(*call.children[0]) != static_cast<size_t>(NameColumn::tags)) {
    return {};
  }
  const Value* name = constant_of(*call.children[1]);
  if (name == nullptr || !is_plain_text(name->type()) || StringValue::Get(*name).empty()) return {};
  return StringValue::Get(*name);
}

// The text in `tags['name'] = 'text'`.
std::optional<std::string_view> tag_value_in(const Expression& condition) {
  const std::optional<TextMatch> match = text_match(condition);
  if (!match || match->texts.size() != 1 || !tag_named_by(*match->subject)) return {};
  return *match->texts.begin();
}

// Whether its value is part of a series' key or field, escapes aside.
bool is_in_names(const Expression& subject) {
  const auto column = NameColumn(column_of(subject).value_or(0));
  return is_plain_text(subject.return_type) &&
         (tag_named_by(subject) || column == NameColumn::key || column == NameColumn::field ||
          column == NameColumn::measurement);
}

std::vector<std::string> split_at_any_of(const std::string& marks, const std::string& text) {
  return absl::StrSplit(text, absl::ByAnyChar(marks), absl::SkipEmpty());
}

// What stands before its value in a key, if it is a tag.
std::string lead_in_of(const Expression& subject) {
  const std::optional<std::string_view> tag = tag_named_by(subject);
  return tag ? fmt::format(",{}=", *tag) : "";
}

// The texts that a call such as `LIKE` needs its subject to contain.
std::vector<std::string> texts_needed_by(const BoundFunctionExpression& call) {
  static const std::set<std::string> kSearches{"prefix", "starts_with", "suffix", "ends_with",
                                               "contains"};
  if (call.children.size() < 2 || !is_in_names(*call.children[0])) return {};
  std::vector<std::string> texts;
  for (const auto& child : std::span(call.children).subspan(1)) {
    const Value* text = constant_of(*child);
    if (text == nullptr || !is_plain_text(text->type())) return {};
    texts.push_back(StringValue::Get(*text));
  }
  const std::string& name = call.function.name;
  if (name == "~~") return split_at_any_of("%_", texts.front());
  if (name == "like_escape") return split_at_any_of("%_" + texts.back(), texts.front());
  return kSearches.contains(name) ? texts : std::vector<std::string>();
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

}  // namespace

bool add_to_match(const Expression& condition, NameMatch& names) {
  const std::optional<TextMatch> match = text_match(condition);
  if (!match || match->texts.size() > NameMatch::kSeriesMax) return false;
  const auto column = NameColumn(column_of(*match->subject).value_or(0));
  if (const auto tag = tag_named_by(*match->subject); tag || column == NameColumn::measurement) {
    names.key_parts.push_back(
        {std::string(tag.value_or("")), {match->texts.begin(), match->texts.end()}});
    return true;
  }
  NameMatch::Texts* texts = column == NameColumn::db      ? &names.dbs
                            : column == NameColumn::key   ? &names.keys
                            : column == NameColumn::field ? &names.fields
                                                          : nullptr;
  if (texts == nullptr || texts->has_value()) return false;
  texts->emplace(match->texts.begin(), match->texts.end());
  return true;
}

// DuckDB's optimizer has turned such a pattern into a call of prefix().
std::string key_prefix_in(const Expression& condition) {
  if (condition.GetExpressionClass() != ExpressionClass::BOUND_FUNCTION) return {};
  const auto& call = condition.Cast<BoundFunctionExpression>();
  if ((call.function.name != "prefix" && call.function.name != "starts_with") ||
      column_of(*call.children[0]) != static_cast<size_t>(NameColumn::key)) {
    return {};
  }
  const Value* text = constant_of(*call.children[1]);
  return text != nullptr && is_plain_text(text->type()) ? StringValue::Get(*text) : "";
}

std::optional<NameMatch::Clue> clue_in(const Expression& condition) {
  constexpr size_t kListsMax = 16;  // a replica tries each on every name
  NameMatch::Clue clue;
  if (condition.GetExpressionClass() == ExpressionClass::BOUND_CONJUNCTION) {
    const bool needs_all = condition.GetExpressionType() == ExpressionType::CONJUNCTION_AND;
    for (const auto& child : condition.Cast<BoundConjunctionExpression>().children) {
      std::optional<NameMatch::Clue> own = clue_in(*child);
      if (needs_all == own.has_value()) return own;  // one clue will do, and one lack spoils all
      if (own) clue.insert(clue.end(), own->begin(), own->end());
    }
  } else if (const auto match = text_match(condition); match && is_in_names(*match->subject)) {
    const std::string lead_in = lead_in_of(*match->subject);
    for (const std::string_view text : match->texts) clue.push_back({lead_in + std::string(text)});
  } else if (const BoundFunctionExpression* call = call_of(condition)) {
    std::vector<std::string> texts = texts_needed_by(*call);
    if (texts.empty()) return {};
    const bool is_prefix = call->function.name == "prefix";
    texts.push_back(lead_in_of(*call->children[0]) + (is_prefix ? texts.front() : ""));
    clue.push_back(std::move(texts));
  }
  if (clue.empty() || clue.size() > kListsMax) return {};
  return clue;
}

// A space in a pattern may be the one between key and field.
NameMatch::Clue clue_in(const std::vector<std::string>& patterns) {
  NameMatch::Clue clue;
  for (const std::string& pattern : patterns) {
    std::vector<std::string>& texts = clue.emplace_back();
    for (const std::string& run : literal_runs(pattern)) {
      std::ranges::move(split_at_any_of(" ", run), std::back_inserter(texts));
    }
  }
  return clue;
}

bool keep_listed_sources(const Expression& condition, std::vector<std::string>& sources) {
  const std::optional<TextMatch> match = text_match(condition);
  if (!match || column_of(*match->subject) != static_cast<size_t>(NameColumn::source)) return false;
  std::erase_if(sources, [&](const std::string& source) { return !match->texts.contains(source); });
  return true;
}

// DuckDB's own look-up in a map is slow, so it gets only the series that may pass.
void narrow_by_tag_values(const std::vector<Condition>& conditions, NameTable& names,
                          std::vector<SeriesId>& series) {
  for (const Condition& condition : conditions) {
    if (const auto value = tag_value_in(*condition)) names.keep_with_tag_value(*value, series);
  }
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

}  // namespace weir
