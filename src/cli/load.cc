#include "load/load.h"

#include "base/file_system.h"
#include "cli/command.h"
#include "load/layout_file.h"

namespace weir {
namespace {

using Names = std::vector<std::string>;
using load::Options;

// Declares the options on how to read the files, and returns what gathers them.
std::function<Result<Options>()> reading_options(Arguments& arguments) {
  std::vector<std::function<void(Options&)>> setters;
  const auto add = [&]<class T>(T Options::* member, const char* name, const char* help) {
    std::shared_ptr<T> value;
    if constexpr (std::is_same_v<T, bool>) {
      value = arguments.flag(name, help);
    } else {
      value = arguments.option<T>(name, help, Options().*member);
    }
    setters.emplace_back([=](Options& options) { options.*member = *value; });
  };
  auto layout = arguments.option<std::string>(
      "--layout", "A file that says how to read them; `weir preview --draft` drafts it");
  add(&Options::format, "--format", "csv or lp (line protocol), if name and content do not tell");
  add(&Options::encoding, "--encoding", "If not UTF-8: such as windows-1252, latin1 or UTF-16");
  add(&Options::precision, "--precision",
      "The unit of times that are numbers: ns, us, ms, s, m, h or excel");
  add(&Options::measurement, "--measurement",
      "For a CSV file's series; by default the file's name");
  add(&Options::tags, "--tag", "NAME=VALUE, for all of a CSV file's series");
  add(&Options::zone, "--zone", "Of times without an offset: Europe/Stockholm, UTC, +01:00");
  add(&Options::date_order, "--date-order", "dmy, mdy or ymd");
  add(&Options::repeated_hour, "--repeated-hour",
      "When clocks went back: first, second or in-order");
  add(&Options::decimal, "--decimal", "point or comma");
  add(&Options::delimiter, "--delimiter", "One character, or tab");
  add(&Options::header_line, "--header-line", "The line that names the columns");
  add(&Options::time_column, "--time-column",
      "The times, or the clock beside a date: a name, or a number from 1");
  add(&Options::tag_columns, "--tag-column", "A column that says whose row it is");
  add(&Options::float_columns, "--float-column", "A column of readings to store as floats");
  add(&Options::integer_columns, "--integer-column", "A column to store as integers");
  add(&Options::text_columns, "--text-column", "A column to store as text");
  add(&Options::ignored_columns, "--ignore-column", "A column to leave out");
  add(&Options::stray_text, "--stray-text", "Text among numbers: skip or keep");
  add(&Options::skip_bad_rows, "--skip-bad-rows", "Leave out rows with a bad time or extra cells");
  add(&Options::keep_last, "--keep-last", "Let a later row replace one with the same time");
  return [setters, layout]() -> Result<Options> {
    Options options;
    for (const auto& set : setters) set(options);
    if (const char* folder = std::getenv("TMPDIR")) options.scratch_folder = folder;
    if (layout->empty()) return options;
    WEIR_ASSIGN(const std::string text, read_file(posix_file_system(), *layout));
    Result<Options> all = load::with_layout(std::move(options), text);
    return all.ok() ? all : at(*layout, all.status());
  };
}

const Command kLoad("load", "Write history from CSV or line protocol files to a plant",
                    [](Arguments& arguments) {
                      auto files = arguments.required<Names>("files", "The files");
                      auto target = arguments.target();
                      auto db = arguments.option<std::string>("--db", "The database to write to");
                      auto patience = arguments.option<std::string>(
                          "--retry-for", "How long to wait for a plant that is busy", "5m");
                      auto options = reading_options(arguments);
                      return [=]() -> Status {
                        WEIR_ASSIGN(const Duration retry_for, parse_duration(*patience));
                        WEIR_ASSIGN(const Options all, options());
                        WEIR_ASSIGN(const std::string url, target->node());
                        return load::load_files(*files, all,
                                                {url, target->credentials, *db, retry_for});
                      };
                    });

const Command kPreview("preview", "Show how `weir load` would read files, writing nothing",
                       [](Arguments& arguments) {
                         auto files = arguments.required<Names>("files", "The files");
                         auto lines = arguments.flag("--lines", "Print it all as line protocol");
                         auto draft = arguments.flag("--draft", "Print a layout for the file");
                         auto options = reading_options(arguments);
                         return [=]() -> Status {
                           WEIR_ASSIGN(const Options all, options());
                           if (*draft && *lines)
                             return invalid("give --draft or --lines, not both");
                           return *draft ? load::print_draft(*files, all)
                                         : load::preview_files(*files, all, *lines);
                         };
                       });

}  // namespace
}  // namespace weir
