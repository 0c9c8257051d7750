#include <map>

#include "load/headings.h"
#include "load/repeats.h"
#include "load/sample_counter.h"
#include "load/sensor_columns.h"
#include "load/source.h"
#include "load/values.h"

namespace weir::load {
namespace {

// The first few of many.
std::string listed(const std::vector<std::string>& names) {
  constexpr size_t kListedMax = 8;
  const size_t count = std::min(names.size(), kListedMax);
  return fmt::format("{}{}", fmt::join(names.begin(), names.begin() + count, ", "),
                     count < names.size() ? fmt::format(" and {} more", names.size() - count) : "");
}

class CsvSource {
 public:
  CsvSource(const TextFile& file, const Options& options, TableLayout layout)
      : file_(file), options_(options), layout_(std::move(layout)) {}

  // Assumes that the day comes first, and starts again if a date proves otherwise.
  Result<Preview> survey(DateOrder order) {
    order_ = order;
    if (options_.repeated_hour == "in-order") WEIR_TRY(find_repeated_hours());
    ValueRules& values = values_.emplace(layout_, options_);
    WEIR_ASSIGN(TimeReader times, TimeReader::make(options_, layout_.unit_ns, order));
    TableWalk walk(layout_, options_, std::move(times), hours_);
    Doubts& doubts = walk.doubts();
    RepeatFinder repeats(layout_, sorters_in(file_.file_system(), options_.scratch_folder));
    SensorColumnFinder sensor_columns(layout_);
    Preview preview;
    WEIR_TRY(walk.run(file_, [&](const DataRow& data) {
      values.observe(data, doubts);
      repeats.add(data);
      sensor_columns.observe(data);
      preview.cover(data.time_ns);
      return ok();
    }));
    if (walk.times().needs_month_first()) return survey(DateOrder::mdy);

    hours_.settle(doubts);
    values.settle(doubts);
    sensor_columns.settle(doubts);
    WEIR_ASSIGN(const auto clash, repeats.finish([this](const RepeatFinder::Visit& visit) {
      return walk_again(visit).status();
    }));
    if (clash && !options_.keep_last && !doubts.has(Doubt::skipped_hour) &&
        !doubts.has(Doubt::repeated_hour)) {
      doubts.raise(
          Doubt::repeated_time,
          "lines {} and {} give different values for the same time. If a column tells "
          "their sensors apart, name it with --tag-column; if clocks went back, give --zone "
          "a zone's name; if the later row is a correction, use --keep-last.",
          clash->first, clash->second);
    }
    WEIR_TRY(doubts.status());
    preview.samples = values.sample_count();
    if (repeats.repeated_rows() > 0) {
      const Source lines{{}, [this](const LineSink& sink) { return convert(sink); }};
      WEIR_ASSIGN(const SampleCount count, count_samples({&lines}, file_.file_system(), options_));
      preview.samples = count.kept;
      preview.repeated = count.repeated;
    }
    preview.labels = sensor_columns.labels();
    preview.headings = headings_of(layout_, preview);
    preview.series = values.series_hashes();
    describe(walk, values, preview);
    return preview;
  }

  Status convert(const LineSink& sink) const {
    WEIR_CHECK(values_.has_value());
    std::string line;
    int64_t time_ns = 0;
    std::string time_text = " 0";
    const auto convert_row = [&](const DataRow& data) {
      line.assign(data.key).push_back(' ');
      values_->append_fields(line, data);
      if (line.size() == data.key.size() + 1) return ok();
      if (std::exchange(time_ns, data.time_ns) != data.time_ns) {
        const fmt::format_int digits(data.time_ns);
        time_text.replace(1, std::string::npos, digits.data(), digits.size());
      }
      return sink(line += time_text);
    };
    WEIR_ASSIGN(const Doubts doubts, walk_again(convert_row));
    return at("it has changed since it was checked", doubts.status());
  }

 private:
  // A row's run may show only in later rows, so this takes a reading of its own.
  Status find_repeated_hours() {
    hours_ = {};
    RepeatedHours found;
    WEIR_TRY(walk_again([&](const DataRow& data) {
               found.observe(data);
               return ok();
             }).status());
    hours_ = std::move(found);
    return ok();
  }

  Result<Doubts> walk_again(const RepeatFinder::Visit& visit) const {
    WEIR_ASSIGN(TimeReader times, TimeReader::make(options_, layout_.unit_ns, order_));
    TableWalk walk(layout_, options_, std::move(times), hours_);
    WEIR_TRY(walk.run(file_, visit));
    return walk.doubts();
  }

  void describe(const TableWalk& walk, const ValueRules& values, Preview& preview) const {
    std::map<std::string, std::vector<std::string>> names;
    for (size_t i = 0; i < layout_.columns.size(); ++i) {
      const Column& column = layout_.columns[i];
      std::string label = column.role == ColumnRole::time ? "time" : "ignored";
      if (column.names_series()) label = column.role == ColumnRole::measurement ? "name" : "tag";
      if (column.is_field()) label = values.describe(i);
      names[label].push_back(shown(column.name));
    }
    auto& facts = preview.facts;
    facts.emplace_back(
        "format",
        fmt::format("CSV, {} between cells, decimal {}, names on line {}, data from line {}",
                    layout_.delimiter == '\t' ? "tabs" : shown({&layout_.delimiter, 1}),
                    values.describe_decimals(), layout_.header.line, layout_.first_line));
    if (!layout_.titles.empty()) {
      const std::string cells = fmt::format("{}", fmt::join(layout_.titles[0].cells, " "));
      facts.emplace_back("titles",
                         fmt::format("{} left out, from {}", layout_.titles.size(), shown(cells)));
    }
    for (const SampleRow& row : layout_.units) {
      const std::string cells = fmt::format("{}", fmt::join(row.cells, " "));
      facts.emplace_back("units", fmt::format("line {}, left out: {}", row.line, shown(cells)));
    }
    facts.emplace_back("time", listed(names["time"]) + ": " + walk.times().describe());
    names.erase("time");
    for (const auto& [label, columns] : names) facts.emplace_back(label, listed(columns));
    const std::string under =
        names.contains("name") ? "" : " under " + shown(build_key(layout_.key));
    facts.emplace_back("series", fmt::format("{}{}", preview.series.size(), under));
    if (walk.skipped_rows() + values.dropped_count() > 0) {
      facts.emplace_back("left out", fmt::format("{} bad rows, {} cells that hold no value",
                                                 walk.skipped_rows(), values.dropped_count()));
    }
    if (!walk.first_skipped().empty())
      facts.emplace_back("", "the first row is " + walk.first_skipped());
    if (const std::vector<std::string> texts = values.skipped_texts(); !texts.empty())
      facts.emplace_back("", "texts such as " + listed(texts));
  }

  const TextFile& file_;
  const Options& options_;
  TableLayout layout_;
  DateOrder order_ = DateOrder::dmy;
  RepeatedHours hours_;
  std::optional<ValueRules> values_;
};

}  // namespace

Result<Source> survey_csv(const TextFile& file, const Options& options) {
  WEIR_ASSIGN(TableLayout layout, find_table_layout(file, options));
  const auto csv = std::make_shared<CsvSource>(file, options, std::move(layout));
  WEIR_ASSIGN(Preview preview, csv->survey(DateOrder::dmy));
  return Source{std::move(preview), [csv](const LineSink& sink) { return csv->convert(sink); }};
}

}  // namespace weir::load
