#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include "lines/line_protocol.h"
#include "load/cell.h"
#include "load/sample_counter.h"
#include "load/source.h"

namespace weir::load {
namespace {

// What a line without a time is given: a whole number of hours, in 1677.
constexpr int64_t kNoTimeNs = int64_t{-2'562'047} * 3'600'000'000'000;
// Times that all lie before March 1973 are more likely in a coarser unit.
constexpr int64_t kLikelyNsMin = 100'000'000'000'000'000;

constexpr size_t kUntrustedBytes = kLineBytesMax + 1024;
constexpr size_t kWindowBytes = 3 * kUntrustedBytes;

// A string may hold newlines, so only the parser knows where a line ends. It is given a window of
// the file, and trusted for the lines that begin more than a line's limit before the window's end.
// `visit_comments` gets what stands between lines.
Status read_lines(const TextFile& file, int64_t unit_ns,
                  const std::function<Status(const Line&)>& visit,
                  const std::function<void(std::string_view)>& visit_comments = nullptr) {
  std::string window;
  uint64_t lines_before = 0;
  const auto drain = [&](bool at_end) {
    const char* trusted_end = window.data() + window.size() - (at_end ? 0 : kUntrustedBytes);
    size_t done = window.rfind('\n') + 1;
    LineReader reader(window, unit_ns, kNoTimeNs);
    const char* passed = window.data();
    const auto pass_to = [&](const char* end) {
      if (visit_comments && end > passed + 2) visit_comments({passed, end});
      passed = end;
    };
    for (Line line; reader.next(line);) {
      pass_to(line.source.data());
      if (line.source.data() >= trusted_end) {
        done = line.source.data() - window.data();
        break;
      }
      line.number += lines_before;
      passed = line.source.end();
      WEIR_TRY(visit(line));
    }
    pass_to(window.data() + done);
    if (done == 0 && !at_end) return invalid("line {}: it is longer than 1 MiB", lines_before + 1);
    lines_before += count_newlines({window.data(), done});
    window.erase(0, done);
    return ok();
  };
  WEIR_TRY(file.read([&](std::string_view text) -> Result<bool> {
    window += text;
    if (window.size() >= kWindowBytes) WEIR_TRY(drain(false));
    return true;
  }));
  return drain(true);
}

// `influx_inspect export` names the database and the retention policy only in comments.
class ExportContext {
 public:
  void take_comments(std::string_view text) {
    for (size_t i = 0; i < kMarks.size(); ++i) {
      const size_t at = text.rfind(kMarks[i]);
      if (at == std::string_view::npos) continue;
      const std::string_view rest = text.substr(at + kMarks[i].size());
      now_[i] = rest.substr(0, rest.find_first_of("\r\n"));
      absl::StripAsciiWhitespace(&now_[i]);
    }
  }

  // For each line.
  Status check() {
    if (!first_) first_ = now_;
    if (*first_ == now_) return ok();
    return invalid(
        "it belongs to {}, and the lines above to {}. Split the file at the CONTEXT comment, and "
        "load each part with its own --db",
        shown(now_[0] + "/" + now_[1]), shown((*first_)[0] + "/" + (*first_)[1]));
  }

  Preview::Headings headings() const {
    if (!first_ || (*first_)[0].empty()) return {};
    return {{"the CONTEXT", (*first_)[0] + "/" + (*first_)[1]}};
  }

 private:
  static constexpr std::array<std::string_view, 2> kMarks = {"# CONTEXT-DATABASE:",
                                                             "# CONTEXT-RETENTION-POLICY:"};
  std::array<std::string, 2> now_;
  std::optional<std::array<std::string, 2>> first_;
};

// What a cut file's last line looks like: its time has lost digits.
Status check_last_line(const TextFile& file, const Options& options, uint64_t number,
                       int64_t time_ns, int64_t least_ns) {
  const bool seems_cut = least_ns > 0 && time_ns >= 0 && time_ns <= least_ns / 4;
  if (options.last_line_end.empty() ? !seems_cut : options.last_line_end == "optional") return ok();
  bool is_ended = false;
  WEIR_TRY(file.read([&](std::string_view text) {
    if (!text.empty()) is_ended = text.ends_with('\n');
    return true;
  }));
  if (is_ended) return ok();
  return invalid(
      "line {}: the file may end in the middle of its time, which reads as {}. Remove the line, "
      "or end it if it is whole",
      number, format_wall(time_ns));
}

Status check_line(const Line& line, SampleCounter& counter) {
  if (line.fault != nullptr) return invalid("{}", line.fault);
  if (line.time_ns == kNoTimeNs) return invalid("it has no time, and would be stored as of now");
  return counter.add(line);
}

std::string_view without_end(std::string_view line) {
  while (!line.empty() &&
         (line.back() == '\n' || line.back() == '\r' || absl::ascii_isblank(line.back())))
    line.remove_suffix(1);
  return line;
}

Status convert(const TextFile& file, int64_t unit_ns, const LineSink& sink) {
  std::string rewritten;
  return read_lines(file, unit_ns, [&](const Line& line) {
    const std::string_view source = without_end(line.source);
    if (unit_ns == 1) return sink(source);
    rewritten.assign(source.substr(0, source.find_last_not_of("-0123456789") + 1));
    return sink(rewritten.append(fmt::format_int(line.time_ns).c_str()));
  });
}

// The same for a file in nanoseconds in which no string holds a newline. It need not be parsed
// again.
Status pass_on(const TextFile& file, const LineSink& sink) {
  const auto pass = [&](std::string_view text) {
    if (!text.empty() && absl::ascii_isalnum(text[0])) return sink(without_end(text));
    Line line;
    return LineReader(text, 1, 0).next(line) ? sink(without_end(line.source)) : ok();
  };
  std::string cut;
  WEIR_TRY(file.read([&](std::string_view text) -> Result<bool> {
    for (size_t end = 0; (end = text.find('\n')) != text.npos; text.remove_prefix(end + 1)) {
      WEIR_TRY(cut.empty() ? pass(text.substr(0, end)) : pass(cut += text.substr(0, end)));
      cut.clear();
    }
    cut += text;
    return true;
  }));
  return pass(cut);
}

Result<bool> begins_with_line_protocol(const TextFile& file) {
  bool found = false;
  WEIR_TRY(file.read([&](std::string_view text) {
    Line line;
    found =
        LineReader(text, 1, 0).next(line) && line.fault == nullptr && canonical_key(line.key).ok();
    return false;
  }));
  return found;
}

// A user who says what the columns are for overrules the file's annotations.
Result<Source> survey_table(const TextFile& file, const Options& options, Draft& draft) {
  const bool is_told = !options.columns.empty() || !options.series.empty() ||
                       !options.time_column.empty() || !options.tag_columns.empty() ||
                       !options.float_columns.empty() || !options.integer_columns.empty() ||
                       !options.text_columns.empty() || !options.ignored_columns.empty();
  const std::optional<char> delimiter = is_told ? std::nullopt : find_flux_delimiter(file);
  return delimiter ? survey_flux(file, options, *delimiter, draft)
                   : survey_csv(file, options, draft);
}

}  // namespace

Result<Source> survey_line_protocol(const TextFile& file, const Options& options) {
  if (!options.measurement.empty() || !options.tags.empty()) {
    return invalid("line protocol names its own series, so --measurement and --tag do not apply");
  }
  if (!options.columns.empty() || !options.series.empty())
    return invalid("it is line protocol, so the layout's columns do not apply");
  WEIR_ASSIGN(const int64_t unit_ns, parse_precision(options.precision));
  Preview preview;
  SampleCounter counter(file.file_system(), options);
  ExportContext context;
  uint64_t last_number = 0;
  int64_t last_ns = 0;
  int64_t least_before_ns = 0;
  std::string other_unit;     // the first line whose time seems to have one
  bool has_newlines = false;  // in strings
  const auto take = [&](const Line& line) {
    Status status = check_line(line, counter);
    if (status.ok()) status = context.check();
    if (!status.ok())
      return invalid("line {}: {}: {}", line.number, message_of(status), shown(line.source));
    if (options.precision.empty() && line.time_ns < kLikelyNsMin && other_unit.empty() &&
        is_surely_since_1970(fmt::format_int(line.time_ns).c_str()))
      other_unit = fmt::format("line {}: the time {}", line.number, line.time_ns);
    has_newlines =
        has_newlines || std::ranges::any_of(line.fields, [](const Line::Field& field) {
          return field.type == ValueType::string && field.text.find('\n') != field.text.npos;
        });
    least_before_ns = last_number == 0 ? 0 : preview.first_ns;
    last_number = line.number;
    last_ns = line.time_ns;
    preview.cover(line.time_ns);
    return ok();
  };
  WEIR_TRY(
      read_lines(file, unit_ns, take, [&](std::string_view text) { context.take_comments(text); }));
  WEIR_TRY(check_last_line(file, options, last_number, last_ns, least_before_ns));
  WEIR_ASSIGN(const SampleCount count, counter.finish([&](const SampleCounter::Visit& visit) {
    return read_lines(file, unit_ns, visit);
  }));
  preview.headings = context.headings();
  preview.samples = count.kept;
  preview.repeated = count.repeated;
  if (options.precision.empty() && preview.samples > 0 && preview.last_ns < kLikelyNsMin) {
    return invalid(
        "read as nanoseconds, its newest time, {}, is {}. Give the times' unit with --precision "
        "s, ms, us or ns",
        preview.last_ns, format_wall(preview.last_ns));
  }
  if (!other_unit.empty()) {
    return invalid(
        "{} seems to have another unit than the others. Correct it, or give the unit of all with "
        "--precision",
        other_unit);
  }
  preview.facts.emplace_back("format", "line protocol, times in " +
                                           (options.precision.empty() ? "ns" : options.precision));
  return Source{std::move(preview), [&file, unit_ns, has_newlines](const LineSink& sink) {
                  return unit_ns == 1 && !has_newlines ? pass_on(file, sink)
                                                       : convert(file, unit_ns, sink);
                }};
}

Result<Source> survey(const TextFile& file, const Options& options, Draft& draft) {
  const auto ends_in = [&](const char* suffix) {
    return absl::EndsWithIgnoreCase(file.path(), suffix);
  };
  bool is_lines = options.format.empty() ? ends_in(".lp") : options.format == "lp";
  if (options.format.empty() && !is_lines && !ends_in(".csv") && !ends_in(".tsv")) {
    WEIR_ASSIGN(is_lines, begins_with_line_protocol(file));
  }
  draft = {options};
  if (is_lines) draft.layout.format = "lp";
  WEIR_ASSIGN(Source source,
              is_lines ? survey_line_protocol(file, options) : survey_table(file, options, draft));
  if (source.preview.samples == 0) return invalid("it holds no samples");
  return source;
}

}  // namespace weir::load
