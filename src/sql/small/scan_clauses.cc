#include "sql/small/scan_clauses.h"

#include <algorithm>

#include "base/wall.h"

namespace weir {
namespace {

constexpr size_t kBucketsMax = 10'000;
constexpr size_t kGoodBytesMax = 1000;

template <void (*AddColumns)(ScanColumns&)>
const ScanColumns& columns_by() {
  static const ScanColumns kColumns = [] {
    ScanColumns columns = name_and_time_columns();
    AddColumns(columns);
    return columns;
  }();
  return kColumns;
}

std::vector<int64_t> read_edges(Words& in) {
  const int64_t start_ns = in.instant_ns(true);
  in.expect(",");
  const int64_t stop_ns = in.instant_ns(true);
  in.expect(",");
  const auto [step, is_in_days] = in.length();
  const __int128 count = (__int128{stop_ns} - start_ns + step.count() - 1) / step.count();
  const bool fits = stop_ns > start_ns && count <= kBucketsMax && (in.in_utc() || !is_in_days) &&
                    add_saturating(stop_ns, step.count()) < INT64_MAX;
  in.require(fits);
  if (!fits) return {};
  std::vector<int64_t> edges_ns;
  edges_ns.reserve(count + 1);
  for (int64_t edge_ns = start_ns; edge_ns < stop_ns; edge_ns += step.count())
    edges_ns.push_back(edge_ns);
  edges_ns.push_back(stop_ns);
  return edges_ns;
}

int64_t read_hold_ns(Words& in) {
  if (in.is("interval")) return in.length().length.count();
  const std::string text = in.text();
  const std::optional<PlainLength> length = plain_length(text);
  in.require(length || text == "forever");
  return length ? length->length.count() : INT64_MAX;
}

// Up to the closing bracket. A worker has refused any name that the table does not take.
void read_named_arguments(Words& in, std::optional<QualityFilter>& quality,
                          std::optional<int64_t>& hold_ns) {
  std::optional<std::string> field;
  std::optional<std::string> good;
  while (in.take(",")) {
    const std::string name = in.name();
    in.expect(":=");
    if (name == "hold" && !hold_ns) {
      hold_ns = read_hold_ns(in);
    } else {
      std::optional<std::string>& text = name == "good" ? good : field;
      in.require(!text && (name == "good" || name == "quality"));
      text = in.text();
    }
  }
  in.expect(")");
  in.require(field.has_value() == good.has_value() && good.value_or("").size() <= kGoodBytesMax);
  if (field && good) quality = {*field, *good};
}

// Sorted, and each once.
std::vector<std::string> read_texts(Words& in) {
  if (in.take("=")) return {in.text()};
  in.expect("in");
  in.expect("(");
  std::vector<std::string> texts;
  do {
    texts.push_back(in.text());
  } while (in.take(","));
  in.expect(")");
  std::ranges::sort(texts);
  texts.erase(std::ranges::unique(texts).begin(), texts.end());
  in.require(texts.size() <= NameMatch::kSeriesMax);
  return texts;
}

// A microsecond of `time` stands for a thousand values of `time_ns`.
void read_time_condition(Words& in, bool is_in_micros, Selection& range) {
  const auto read_bounds = [&] {
    const int64_t first_ns = is_in_micros ? in.instant_ns(false) : in.nanoseconds();
    const int64_t last_ns = add_saturating(first_ns, is_in_micros ? 999 : 0);
    in.require(first_ns > INT64_MIN && last_ns < INT64_MAX);
    return std::pair(first_ns, last_ns);
  };
  const auto start_at = [&](int64_t time_ns) { range.from_ns = std::max(range.from_ns, time_ns); };
  const auto end_at = [&](int64_t time_ns) { range.to_ns = std::min(range.to_ns, time_ns); };
  if (in.take(">=")) return start_at(read_bounds().first);
  if (in.take(">")) return start_at(add_saturating(read_bounds().second, 1));
  if (in.take("<=")) return end_at(read_bounds().second);
  if (in.take("<")) return end_at(add_saturating(read_bounds().first, -1));
  const bool is_between = in.take("between");
  if (!is_between) in.expect("=");
  const auto [first_ns, last_ns] = read_bounds();
  start_at(first_ns);
  if (is_between) in.expect("and");
  end_at(is_between ? read_bounds().second : last_ns);
}

void read_condition(Words& in, SmallStatement& statement) {
  const std::string column = in.name();
  NameMatch& match = statement.match;
  if (column == "time" || column == "time_ns") {
    // The other tables need samples from outside the times of the rows that they give.
    in.require(std::holds_alternative<SampleScan>(statement.kind));
    return read_time_condition(in, column == "time", statement.range);
  }
  if (column == "tags" || column == "measurement") {
    std::string tag = column == "tags" ? read_tag_name(in) : "";
    return match.key_parts.push_back({std::move(tag), read_texts(in)});
  }
  NameMatch::Texts& texts = column == "source" ? statement.sources
                            : column == "db"   ? match.dbs
                            : column == "key"  ? match.keys
                                               : match.fields;
  in.require(!texts && (&texts != &match.fields || column == "field"));
  texts = read_texts(in);
}

}  // namespace

std::string read_tag_name(Words& in) {
  in.expect("[");
  in.require(in.is_text());
  std::string name = in.text();
  in.require(!name.empty());
  in.expect("]");
  return name;
}

const ScanColumns& read_table(Words& in, SmallStatement& statement) {
  if (in.take("samples")) return columns_by<add_sample_columns>();
  if (in.take("latest")) {
    statement.kind = NewestScan{.present = true};
    return columns_by<add_latest_columns>();
  }
  if (in.take("values_at")) {
    in.expect("(");
    auto& scan = statement.kind.emplace<NewestScan>(NewestScan{.instant_ns = in.instant_ns(true)});
    std::optional<int64_t> no_hold;
    read_named_arguments(in, scan.quality, no_hold);
    return columns_by<add_values_at_columns>();
  }
  in.expect("trend");
  in.expect("(");
  auto& scan = statement.kind.emplace<TrendScan>(TrendScan{.edges_ns = read_edges(in)});
  read_named_arguments(in, scan.quality, scan.hold_ns);
  return columns_by<add_trend_columns>();
}

void read_conditions(Words& in, SmallStatement& statement) {
  size_t depth = 0;  // with only AND, brackets change nothing
  do {
    while (in.take("(")) ++depth;
    read_condition(in, statement);
    while (depth > 0 && in.take(")")) --depth;
  } while (in.take("and"));
  in.require(depth == 0 && statement.match.is_indexed() &&
             statement.range.from_ns <= statement.range.to_ns);
}

}  // namespace weir
