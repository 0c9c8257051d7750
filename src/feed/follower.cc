#include "feed/follower.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/file.h>

#include <cstring>
#include <thread>

#include "base/file_system.h"
#include "feed/any_node.h"
#include "feed/change_lines.h"
#include "feed/line_output.h"
#include "sql/tables/marks.h"

namespace weir {
namespace {

constexpr Duration kPollEvery = 100ms;
constexpr Duration kChooseSourcesEvery = 1s;
// A wrong address should show at once, and a scheduled job should end.
constexpr Duration kFirstAnswerWaitMax = 10s;
constexpr Duration kOnceWaitMax = 1min;

// A step is repeated if it fails, and must end within the time limit of a statement. But one that
// covers only part of a file reads each block that it cuts, which for a slow series spans the file.
// So a short step may be slow, and steps grow to `kAmpleStepRows` even then.
constexpr uint64_t kStepRowsMin = 1000;
constexpr uint64_t kFirstStepRows = 500'000;
constexpr uint64_t kAmpleStepRows = 32'000'000;
constexpr uint64_t kStepRowsMax = 2'000'000'000;
constexpr Duration kQuickStep = 15s;
constexpr Duration kSlowStep = 90s;
constexpr size_t kSeriesBytesMax = size_t{1} << 30;
constexpr int64_t kSliceRows = 200'000;

constexpr const char* kLeftOutSql = R"(SELECT source FROM (
  FROM (SELECT unnest(string_split(nullif(names, ''), ',')) AS source FROM weir_source_names() n(names))
  LEFT JOIN (SELECT * EXCLUDE (source) FROM changes(since := 'start') WHERE false) ON true) changes
WHERE weir_may_hold(({}
  )::BOOLEAN, true, db, key, measurement, tags, field, time, time_ns, type, value, int_value,
  text_value, op, sequence, through_ns) IS NOT TRUE)";

std::string sql_text(const std::string& text) {
  return "'" + absl::StrReplaceAll(text, {{"'", "''"}}) + "'";
}

// Until the process ends. Two followers with one cursor would each skip what the other printed.
Status lock_cursor(const std::string& path) {
  const int lock = ::open((path + ".lock").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644);
  if (lock < 0) return io_error("cannot create {}.lock: {}", path, strerror(errno));
  if (::flock(lock, LOCK_EX | LOCK_NB) == 0) return ok();
  return refused("another `weir follow` is using {}", path);
}

Result<std::string> first_mark(const FollowOptions& options) {
  if (options.cursor_path.empty()) return options.since;
  WEIR_TRY(lock_cursor(options.cursor_path));
  Result<std::string> mark = read_file(posix_file_system(), options.cursor_path);
  if (absl::IsNotFound(mark.status())) return options.since;
  if (mark.ok()) absl::StripAsciiWhitespace(&*mark);
  return mark;
}

class Follower {
 public:
  Follower(const FollowOptions& options, std::string mark)
      : options_(options), site_(options.urls, options.credentials), mark_(std::move(mark)) {}

  Status run() {
    Duration give_up_at = monotonic_now() + kFirstAnswerWaitMax;
    for (size_t failures = 0;;) {
      const Duration began_at = monotonic_now();
      const Result<bool> is_current = step();
      if (std::exchange(has_answered_, false) && (failures == 0 || !options_.once)) {
        give_up_at = options_.once ? monotonic_now() + kOnceWaitMax : Duration::max();
      }
      if (!is_current.ok()) choose_at_ = {};
      if (is_current.ok()) {
        failures = 0;
        if (!*is_current) continue;
        if (options_.once) return ok();
      } else if (absl::IsOutOfRange(is_current.status()) && !takes_one_tick_) {
        takes_one_tick_ = true;
        step_rows_ = step_rows_max_ = std::max(step_rows_ / 4, kStepRowsMin);
      } else if (!absl::IsUnavailable(is_current.status()) ||
                 (monotonic_now() > give_up_at && failures + 1 >= site_.node_count())) {
        return is_current.status();
      } else if (std::has_single_bit(++failures)) {
        fmt::print(stderr, "trying again: {}\n", message_of(is_current.status()));
      }
      std::this_thread::sleep_for(began_at + kPollEvery - monotonic_now());
    }
  }

 private:
  struct Goal {
    std::string mark;  // empty while the site has no source
    bool is_current = true;
  };

  // Whether it has reached the site's newest rows.
  Result<bool> step() {
    if (!options_.condition.empty() && monotonic_now() >= choose_at_) WEIR_TRY(choose_sources());
    WEIR_ASSIGN(const Goal goal, next_goal());
    if (goal.mark.empty()) {
      if (mark_ == "now") WEIR_TRY(advance_to("start"));
      return true;
    }
    if (mark_ != "now" && mark_ != goal.mark) {
      WEIR_TRY(takes_one_tick_ ? print_in_slices(goal) : print_changes(goal));
    }
    takes_one_tick_ = false;
    WEIR_TRY(advance_to(goal.mark));
    if (goal.is_current) step_rows_max_ = kStepRowsMax;
    return goal.is_current;
  }

  Result<QueryOutcome> ask(std::string text, std::function<Status(const Batch&)> take) {
    return site_.run({.text = std::move(text),
                      .on_columns = [](const auto&) { return ok(); },
                      .on_batch = std::move(take)});
  }

  // Finds the sources of which no change can pass the condition.
  Status choose_sources() {
    std::vector<std::string> names;
    const auto take = [&](const Batch& batch) {
      for (size_t row = 0; row < batch.rows; ++row) {
        names.push_back(sql_text(std::string(batch.columns[0].text(row))));
      }
      return ok();
    };
    WEIR_TRY(ask(fmt::format(kLeftOutSql, options_.condition), take).status());
    left_out_ = fmt::format("[{}]::VARCHAR[]", fmt::join(names, ", "));
    choose_at_ = monotonic_now() + kChooseSourcesEvery;
    return ok();
  }

  std::string goal_statement(bool asks_all) const {
    const std::string from =
        fmt::format("{}, {}", sql_text(mark_), takes_one_tick_ ? 1 : step_rows_);
    if (left_out_ && !asks_all)
      return fmt::format("FROM weir_step_without({}, {})", from, *left_out_);
    return fmt::format("SELECT goal, goal = mark() FROM (SELECT {} AS goal)",
                       mark_ == "now" ? "mark()" : "next_mark(" + from + ")");
  }

  Result<Goal> next_goal() {
    Goal goal;
    const auto take = [&](const Batch& batch) {
      if (batch.columns[0].is_null(0)) return ok();
      goal = {std::string(batch.columns[0].text(0)), batch.columns[1].at<uint8_t>(0) != 0};
      return ok();
    };
    // A source that is left out may pass later, and so needs its place at "now". It gets one try.
    const bool asks_all = !std::exchange(has_asked_, true) && mark_ == "now";
    WEIR_ASSIGN(const QueryOutcome outcome, ask(goal_statement(asks_all), take));
    has_answered_ = true;
    for (const std::string& notice : outcome.notices) {
      if (std::ranges::count(notices_, notice) == 0) fmt::print(stderr, "notice: {}\n", notice);
    }
    notices_ = outcome.notices;
    return goal;
  }

  std::string changes_until(const Goal& goal) const {
    std::string condition = options_.condition.empty() ? "true" : options_.condition;
    if (left_out_) {
      condition = fmt::format(
          "weir_may_hold(({}\n)::BOOLEAN, through_ns IS NOT NULL, time, time_ns) AND NOT "
          "list_contains({}, source)",
          condition, *left_out_);
    }
    return fmt::format("FROM changes(since := {}, until := {})\nWHERE ({}\n)", sql_text(mark_),
                       sql_text(goal.mark), condition);
  }

  struct Effort {
    Duration spelling{};  // and waiting for the sink
    size_t series_bytes_max = 0;
  };

  Result<Effort> spell(const std::string& changes, const ChangeLines::Sink& sink) {
    Duration spelling{};
    std::optional<ChangeLines> lines;
    RemoteStatement statement{
        .text = fmt::format(
            "SELECT source, db, key, {}field, time, time_ns, type, value, int_value, text_value, "
            "op, sequence, through_ns {}",
            options_.with_tags ? "measurement, tags, " : "", changes)};
    statement.on_columns = [&](const std::vector<ColumnInfo>& columns) {
      lines.emplace(columns, sink);
      return ok();
    };
    statement.on_batch = [&](const Batch& batch) {
      if (lines->series_bytes_max() > kSeriesBytesMax) {
        return too_large("one series has too many changes for a step");
      }
      const Duration given_at = monotonic_now();
      Status added = lines->add(batch);
      spelling += monotonic_now() - given_at;
      return added;
    };
    WEIR_TRY(site_.run(std::move(statement)).status());
    WEIR_TRY(lines->finish());
    return Effort{spelling, lines->series_bytes_max()};
  }

  // Cuts the changes by their times, until each slice has few rows or a single time.
  Result<std::vector<std::string>> cut_into_slices(const Goal& goal) {
    std::vector<std::string> slices;
    std::vector<std::pair<int64_t, int64_t>> uncut{{INT64_MIN, INT64_MAX}};
    while (!uncut.empty()) {
      const auto [from_ns, to_ns] = uncut.back();
      uncut.pop_back();
      std::string slice =
          fmt::format("{} AND time_ns BETWEEN {} AND {}", changes_until(goal), from_ns, to_ns);
      std::optional<int64_t> middle_ns;
      const auto take = [&](const Batch& batch) {
        if (batch.rows > 0) middle_ns = batch.columns[0].at<int64_t>(0);
        return ok();
      };
      WEIR_TRY(ask(fmt::format("SELECT quantile_disc(time_ns, 0.5) FROM (SELECT time_ns {0} LIMIT "
                               "{1}) HAVING count(*) = {1}",
                               slice, kSliceRows),
                   take)
                   .status());
      if (!middle_ns || from_ns == to_ns) {
        slices.push_back(std::move(slice));
        continue;
      }
      const int64_t cut_ns = std::min(*middle_ns, to_ns - 1);
      uncut.insert(uncut.end(), {{cut_ns + 1, to_ns}, {from_ns, cut_ns}});
    }
    return slices;
  }

  // Of one tick, in which a delete follows all writes. No statement waits for the reader.
  Status print_in_slices(const Goal& goal) {
    WEIR_ASSIGN(const std::vector<std::string> slices, cut_into_slices(goal));
    const auto print = [&](const std::string& changes) {
      std::string text;
      const auto gather = [&](std::string_view lines) {
        text += lines;
        return ok();
      };
      WEIR_TRY(spell(changes, gather).status());
      return write_lines(text);
    };
    if (slices.size() == 1) return print(slices[0]);
    for (const char* op : {"write", "delete"}) {
      for (const std::string& slice : slices) WEIR_TRY(print(slice + " AND op = " + sql_text(op)));
    }
    step_rows_max_ = kStepRowsMax;  // the tick was too large, and not the step
    return ok();
  }

  Status print_changes(const Goal& goal) {
    const Duration began_at = monotonic_now();
    WEIR_ASSIGN(const Effort effort, spell(changes_until(goal), write_lines));
    const Duration took = monotonic_now() - began_at;
    const bool is_short = step_rows_ < kAmpleStepRows && effort.spelling < kQuickStep;
    if (took > kSlowStep && !is_short) {
      step_rows_ = std::max(step_rows_ / 2, kStepRowsMin);
    } else if ((took < kQuickStep || is_short) && !goal.is_current &&
               effort.series_bytes_max < kSeriesBytesMax / 8) {
      step_rows_ = std::min(step_rows_ * 4, step_rows_max_);
    }
    return ok();
  }

  Status advance_to(const std::string& mark) {
    if (std::exchange(has_cursor_, true) && mark == mark_) return ok();
    mark_ = mark;
    if (options_.with_marks) {
      WEIR_TRY(write_lines(fmt::format(R"({{"op":"mark","mark":"{}"}}{})", mark, '\n')));
    }
    WEIR_TRY(settle_lines());
    if (options_.cursor_path.empty()) return ok();
    return publish_file(posix_file_system(), options_.cursor_path, mark + '\n');
  }

  const FollowOptions& options_;
  AnyNode site_;
  std::string mark_;  // all before it has been printed
  // A list of sources, in SQL. None without a condition.
  std::optional<std::string> left_out_;
  Duration choose_at_{};
  bool has_cursor_ = false;
  bool has_asked_ = false;  // for a goal
  bool has_answered_ = false;
  bool takes_one_tick_ = false;  // after a step that was too large, which that tick alone may be
  uint64_t step_rows_ = kFirstStepRows;
  uint64_t step_rows_max_ = kStepRowsMax;  // is lowered by a failure, until it has caught up
  std::vector<std::string> notices_;
};

}  // namespace

Status follow(const FollowOptions& options) {
  WEIR_ASSIGN(std::string mark, first_mark(options));
  WEIR_TRY(begin_line_output(options.once ? 1 : 0));
  if (!options.cursor_path.empty()) WEIR_TRY(check_output_settles());
  return Follower(options, std::move(mark)).run();
}

}  // namespace weir
