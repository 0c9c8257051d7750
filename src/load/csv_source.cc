#include <map>

#include "load/headings.h"
#include "load/repeats.h"
#include "load/row_checks.h"
#include "load/row_order.h"
#include "load/sample_counter.h"
#include "load/sensor_columns.h"
#include "load/series_types.h"
#include "load/source.h"
#include "load/stated_zones.h"

namespace weir::load {
namespace {

// The first few of many.
std::string listed(const std::vector<std::string>& names) {
  constexpr size_t kListedMax = 8;
  const size_t count = std::min(names.size(), kListedMax);
  return fmt::format("{}{}", fmt::join(names.begin(), names.begin() + count, ", "),
                     count < names.size() ? fmt::format(" and {} more", names.size() - count) : "");
}

// Of a unit that the counts' size has shown.
std::string_view precision_name(int64_t unit_ns) {
  for (const std::string_view name : {"ns", "us", "ms", "s"}) {
    if (parse_precision(name).value_or(0) == unit_ns) return name;
  }
  return "";
}

// What the first rows show. Fields are left to the rules, until all rows have been read.
void draft_table(const Table& table, const Doubts& doubts, Draft& draft) {
  Options& layout = draft.layout;
  layout.delimiter = table.delimiter == '\t' ? "tab" : std::string(1, table.delimiter);
  layout.header_line = table.header.line;
  layout.columns.clear();
  std::map<std::string_view, size_t> uses;
  for (const std::string& name : table.header.cells) ++uses[name];
  for (size_t i = 0; i < table.width; ++i) {
    const Column& column = table.columns[i];
    ColumnLayout& own = layout.columns.emplace_back(std::string(table.header.cell(i)), "auto");
    if (own.name.empty() || uses[table.header.cell(i)] > 1)
      own.name = fmt::format("column {}", i + 1);
    if (column.role == ColumnRole::ignored && (i > 0 || !table.has_row_numbers))
      own.role = "ignore";
    if (column.role == ColumnRole::tag) own.role = "tag";
    if (i == table.time_column && !doubts.has(Doubt::time_column)) own.role = "time";
    if (i == table.clock_column) own.role = "clock";
    if (i == table.fraction_column) own.role = fraction_role(table.fraction_ns);
    // The user's word stands, even if the rows have not been read.
    const SeriesType type{column.role == ColumnRole::float_field,
                          column.role == ColumnRole::integer_field, false,
                          column.role == ColumnRole::text_field};
    if (type.is_said()) own = {own.name, "", type};
    if (!column.layouts.empty() && column.layouts.back()->tags.empty() &&
        column.layouts.back()->type.is_said())
      own = {own.name, "", column.layouts.back()->type};
    if (doubts.is_unsettled(i)) own.role = kUnsettled;
  }
}

class CsvSource {
 public:
  CsvSource(const TextFile& file, const Options& options, Table table)
      : file_(file), options_(options), table_(std::move(table)) {}

  // Assumes that the day comes first, and starts again if a date proves otherwise.
  Result<Preview> survey(DateOrder order, Draft& draft) {
    order_ = order;
    if (options_.repeated_hour == "in-order") WEIR_TRY(find_repeated_hours());
    WEIR_ASSIGN(TimeReader first_times, TimeReader::make(options_, table_.unit_ns, order));
    Doubts doubts;
    TableWalk walk(table_, std::move(first_times), hours_, doubts);
    const TimeReader& times = walk.times();
    RowChecks rows(file_, table_, options_, doubts);
    RowOrder row_order(options_, order);
    const StatedZones zones(table_, options_);
    TypeFinder values(table_, options_);
    RepeatFinder repeats(table_, sorters_in(file_.file_system(), options_.scratch_folder));
    SensorColumnFinder sensor_columns(table_);
    Preview preview;
    uint64_t cut_line = 0;
    const auto check = [&](const DataRow& data) {
      if (!rows.admit(data)) {
        cut_line = data.row.line;
        return ok();
      }
      if (times.date() && options_.row_order.empty())
        row_order.observe(data.key_index, *times.date(), data.time_ns, data.row.line);
      if (times.assumed_zone() != nullptr && options_.stated_zones.empty())
        zones.check(data.row, data.time_ns, *times.assumed_zone(), doubts);
      values.observe(data, doubts);
      repeats.add(data);
      sensor_columns.observe(data);
      preview.cover(data.time_ns);
      return ok();
    };
    WEIR_TRY(walk.run(file_, check, std::bind_front(&RowChecks::reject, &rows)));
    if (times.needs_month_first()) return survey(DateOrder::mdy, draft);

    table_.cut_line = cut_line;
    times.finish(doubts);
    rows.finish();
    if (!doubts.has(Doubt::date_order)) row_order.finish(doubts);
    hours_.settle(doubts);
    values.settle(doubts);
    sensor_columns.settle(doubts);
    writer_.emplace(table_, options_, values.types());
    preview.samples = values.sample_count();
    WEIR_TRY(count_repeats(repeats, preview, doubts));
    preview.labels = sensor_columns.labels();
    draft_rows(times, rows, values, preview, doubts, draft);
    WEIR_TRY(doubts.status());
    preview.headings = headings_of(table_, options_);
    preview.series = values.series_hashes();
    describe(times, rows, values, preview);
    return preview;
  }

  // All is settled by now, so this only reads and spells.
  Status convert(const LineSink& sink) const {
    WEIR_CHECK(writer_.has_value());
    std::string line;
    int64_t time_ns = 0;
    std::string time_text = " 0";
    return walk_again([&](const DataRow& data) {
      line.assign(data.key).push_back(' ');
      writer_->append(line, data);
      if (line.size() == data.key.size() + 1) return ok();
      if (std::exchange(time_ns, data.time_ns) != data.time_ns) {
        const fmt::format_int digits(data.time_ns);
        time_text.replace(1, std::string::npos, digits.data(), digits.size());
      }
      return sink(line += time_text);
    });
  }

 private:
  // A row's run may show only in later rows, so this takes a reading of its own.
  Status find_repeated_hours() {
    hours_ = {};
    RepeatedHours found;
    WEIR_TRY(walk_again([&](const DataRow& data) {
      found.observe(data);
      return ok();
    }));
    hours_ = std::move(found);
    return ok();
  }

  // The file gives no bytes but those of its first reading, so this finds nothing new.
  Status walk_again(const TableWalk::Visit& visit) const {
    WEIR_ASSIGN(TimeReader times, TimeReader::make(options_, table_.unit_ns, order_));
    Doubts known;
    return TableWalk(table_, std::move(times), hours_, known)
        .run(file_, visit, [](const Row&, std::string_view) {});
  }

  Status count_repeats(RepeatFinder& repeats, Preview& preview, Doubts& doubts) const {
    WEIR_ASSIGN(const auto clash, repeats.finish(std::bind_front(&CsvSource::walk_again, this)));
    if (clash && !options_.keep_last && !doubts.has(Doubt::repeated_hour)) {
      doubts.raise(
          Doubt::repeated_time,
          "lines {} and {} give different values for the same time. If a column tells "
          "their sensors apart, name it with --tag-column; if clocks went back, give --zone "
          "a zone's name; if the later row is a correction, use --keep-last.",
          clash->first, clash->second);
    }
    if (repeats.repeated_rows() == 0 || !doubts.status().ok()) return ok();
    const Source lines{{}, [this](const LineSink& sink) { return convert(sink); }};
    WEIR_ASSIGN(const SampleCount count, count_samples({&lines}, file_.file_system(), options_));
    preview.samples = count.kept;
    preview.repeated = count.repeated;
    if (count.clash && !options_.keep_last) {
      doubts.raise(Doubt::repeated_time,
                   "two rows give a series an empty text and another for the same time. If the "
                   "later row is a correction, use --keep-last.");
    }
    return ok();
  }

  // A draft will be held to other files, so it settles only what the user has said.
  void draft_rows(const TimeReader& times, const RowChecks& rows, const TypeFinder& values,
                  const Preview& preview, const Doubts& doubts, Draft& draft) const {
    draft_table(table_, doubts, draft);
    draft.doubts = doubts.kinds();
    Options& layout = draft.layout;
    draft.guesses.decimal = values.marks().shown_mark();
    if (!doubts.has(Doubt::time_format)) draft.guesses.date_order = times.shown_order();
    draft.guesses.precision = precision_name(table_.unit_ns);
    if (rows.has_last_line_end() && layout.last_line_end.empty()) layout.last_line_end = "required";
    std::set<std::string_view> labels;
    for (const auto& [series, label] : preview.labels) labels.insert(label.column);
    layout.series.clear();
    for (size_t i = 0; i < table_.width; ++i) {
      const Column& column = table_.columns[i];
      const bool may_name = labels.contains(column.name) || doubts.is_unsettled(i);
      if (column.is_field() && !may_name) values.draft(i, layout.columns[i], layout.series);
      for (const ColumnLayout* series : column.layouts) {
        if (!series->tags.empty() && series->type.is_said()) layout.series.push_back(*series);
      }
    }
    // The first entry that fits a series counts.
    std::ranges::stable_sort(layout.series, std::greater(),
                             [](const ColumnLayout& series) { return series.tags.size(); });
  }

  void describe(const TimeReader& times, const RowChecks& rows, const TypeFinder& values,
                Preview& preview) const {
    std::map<std::string, std::vector<std::string>> names;
    for (size_t i = 0; i < table_.columns.size(); ++i) {
      const Column& column = table_.columns[i];
      std::string label = column.role == ColumnRole::time ? "time" : "ignored";
      if (column.names_series()) label = column.role == ColumnRole::measurement ? "name" : "tag";
      if (column.is_field()) label = values.describe(i);
      names[label].push_back(shown(column.name));
    }
    auto& facts = preview.facts;
    facts.emplace_back(
        "format",
        fmt::format("CSV, {} between cells, decimal {}, names on line {}, data from line {}",
                    table_.delimiter == '\t' ? "tabs" : shown({&table_.delimiter, 1}),
                    values.marks().describe(), table_.header.line, table_.first_line));
    if (!table_.titles.empty()) {
      const std::string cells = fmt::format("{}", fmt::join(table_.titles[0].cells, " "));
      facts.emplace_back("titles",
                         fmt::format("{} left out, from {}", table_.titles.size(), shown(cells)));
    }
    for (const SampleRow& row : table_.units) {
      const std::string cells = fmt::format("{}", fmt::join(row.cells, " "));
      facts.emplace_back("units", fmt::format("line {}, left out: {}", row.line, shown(cells)));
    }
    facts.emplace_back("time", listed(names["time"]) + ": " + times.describe());
    names.erase("time");
    for (const auto& [label, columns] : names) facts.emplace_back(label, listed(columns));
    const std::string under =
        names.contains("name") ? "" : " under " + shown(build_key(table_.key));
    facts.emplace_back("series", fmt::format("{}{}", preview.series.size(), under));
    if (rows.skipped_rows() + values.dropped_count() > 0) {
      facts.emplace_back("left out", fmt::format("{} bad rows, {} cells that hold no value",
                                                 rows.skipped_rows(), values.dropped_count()));
    }
    if (!rows.first_skipped().empty())
      facts.emplace_back("", "the first row is " + rows.first_skipped());
    if (const std::vector<std::string> texts = values.skipped_texts(); !texts.empty())
      facts.emplace_back("", "texts such as " + listed(texts));
  }

  const TextFile& file_;
  const Options& options_;
  Table table_;
  DateOrder order_ = DateOrder::dmy;
  RepeatedHours hours_;
  std::optional<FieldWriter> writer_;
};

}  // namespace

Result<Source> survey_csv(const TextFile& file, const Options& options, Draft& draft) {
  Doubts doubts;
  Result<Table> table = find_table(file, options, doubts);
  draft.doubts = doubts.kinds();
  WEIR_TRY(table.status());
  draft_table(*table, doubts, draft);
  WEIR_TRY(doubts.status());
  const auto csv = std::make_shared<CsvSource>(file, options, *std::move(table));
  WEIR_ASSIGN(Preview preview, csv->survey(DateOrder::dmy, draft));
  return Source{std::move(preview), [csv](const LineSink& sink) { return csv->convert(sink); }};
}

}  // namespace weir::load
