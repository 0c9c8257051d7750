#include "node/access_log.h"

#include <absl/functional/function_ref.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/time/clock.h>
#include <fmt/ranges.h>

#include <boost/json/serialize.hpp>
#include <boost/locale/encoding_utf.hpp>

namespace weir {
namespace {

constexpr Duration kWriteEvery = 100ms;
constexpr size_t kWaitingBytesMax = size_t{8} << 20;  // for each token
constexpr Duration kDiskPatience = 250ms;
constexpr Duration kCloseWithin = 2s;
constexpr Duration kDay = 24h;
constexpr uint64_t kFilesInFullLog = 256;
constexpr size_t kLineBytesUsual = 400;
constexpr std::string_view kSecretStart = "weir_";
constexpr std::string_view kSuffix = ".jsonl";
constexpr std::string_view kLineStart = R"({"time":")";

// These sort as texts. Spelling a date takes as long as all the rest of a line.
void append_line_start(absl::Time time, std::string& line) {
  thread_local absl::Time second = absl::InfinitePast();
  thread_local std::string spelled;
  if (time < second || time >= second + absl::Seconds(1)) {
    second = absl::FromUnixSeconds(absl::ToUnixSeconds(time));
    spelled = absl::FormatTime("%Y-%m-%dT%H:%M:%S", second, absl::UTCTimeZone());
  }
  fmt::format_to(std::back_inserter(line), "{}{}.{:06}Z", kLineStart, spelled,
                 absl::ToInt64Microseconds(time - second));
}

std::string line_start_at(absl::Time time) {
  std::string start;
  append_line_start(time, start);
  return start;
}

void append_line(std::string_view members, std::string& lines) {
  append_line_start(absl::Now(), lines);
  ((lines += '"') += members) += "}\n";
}

void append_member(std::string_view name, std::string_view text, std::string& members) {
  (((members += ",\"") += name) += "\":") += boost::json::serialize(boost::json::string_view(text));
}

size_t digits_in(std::string_view word) {
  return std::ranges::count_if(word, absl::ascii_isxdigit);
}

// Leaves out the digits of each word that begins as a secret does, if it `hides` them. A secret
// that was pasted may be broken over lines, so the word may have white space.
std::string censor(std::string_view rest, absl::FunctionRef<bool(std::string_view word)> hides) {
  std::string text;
  for (size_t at = 0; (at = rest.find(kSecretStart)) != rest.npos;) {
    text += rest.substr(0, at + kSecretStart.size());
    rest.remove_prefix(at + kSecretStart.size());
    std::string_view word = rest.substr(0, rest.find_first_not_of("0123456789abcdef \t\r\n"));
    word = word.substr(0, word.find_last_not_of(" \t\r\n") + 1);
    text += hides(word) ? "..." : word;
    rest.remove_prefix(word.size());
  }
  text += rest;
  return boost::locale::conv::utf_to_utf<char>(text);  // drops what is not UTF-8
}

std::string safe_text(std::string_view given) {
  constexpr size_t kDigitsOfNoSecret = 8;
  const auto is_long = [](std::string_view word) { return digits_in(word) > kDigitsOfNoSecret; };
  return censor(given.substr(0, AccessLog::kTextBytesMax), is_long) +
         (given.size() > AccessLog::kTextBytesMax ? "..." : "");
}

}  // namespace

AccessLog::Statement::Statement(AccessLog& log, const Caller& caller, std::string_view text,
                                std::string_view parameters)
    : log_(log), caller_(caller) {
  if (log_.bytes_max_ == 0) return;
  members_ = log_.members_of(caller, "statement");
  append_member("statement", without_secrets(text), members_);
  if (!parameters.empty()) append_member("parameters", without_secrets(parameters), members_);
  BegunStatements::Line if_crashed{caller.token};
  if_crashed.text.reserve(members_.size() + kLineBytesUsual);
  append_line(members_ + R"(,"error":"the node crashed")", if_crashed.text);
  id_ = log_.note_begun(std::move(if_crashed));
  const std::scoped_lock lock(log_.statements_mutex_);
  log_.statements_.insert(this);
}

// A disk that hangs delays only the statements of its first moment.
void AccessLog::Statement::await_noted() const {
  std::unique_lock lock(log_.waiting_mutex_);
  const Duration since = log_.writing_since_.value_or(monotonic_now());
  log_.has_noted_.wait_for(lock, since + kDiskPatience - monotonic_now(),
                           [this] { return log_.noted_through_id_ >= id_; });
}

uint64_t AccessLog::note_begun(BegunStatements::Line line) {
  std::unique_lock lock(waiting_mutex_);
  const uint64_t id = ++last_id_;
  const bool is_first = begun_.empty();
  begun_[id] = std::move(line);
  lock.unlock();
  if (is_first) has_waiting_.notify_one();
  return id;
}

// What looks like a secret must not be logged, yet may spell what is read, alone or as a key.
std::string AccessLog::Statement::without_secrets(std::string_view text) {
  return censor(text, [this](std::string_view word) {
    // A secret has 48 digits, and a number may follow it. Names made from ids have 32 or 64, and
    // the next word may begin with a few more, as "default" does.
    const size_t unbroken = digits_in(word.substr(0, word.find_first_of(" \t\r\n")));
    if (unbroken == 64 || digits_in(word) <= (unbroken == 32 ? 40 : 32)) return false;
    is_shown_ = invalid(
        "the statement has a text that looks like a token's secret, so the access log cannot show "
        "it. If it is none, write it in two parts, as in 'weir_' || '0123'");
    return true;
  });
}

void AccessLog::Statement::end(const Status& outcome) {
  std::unique_lock lock(log_.statements_mutex_);
  if (log_.statements_.erase(this) == 0) return;
  lock.unlock();
  write(outcome);
}

void AccessLog::Statement::write(const Status& outcome) {
  fmt::format_to(std::back_inserter(members_), R"(,"rows":{},"ms":{})", rows_.load(),
                 (monotonic_now() - began_at_) / 1ms);
  if (!outcome.ok()) append_member("error", safe_text(message_of(outcome)), members_);
  log_.add_line(caller_.token, members_, id_);
}

AccessLog::AccessLog(FileSystem& fs, std::string folder, std::string node, uint64_t bytes_max)
    : fs_(fs),
      folder_(std::move(folder)),
      node_(std::move(node)),
      bytes_max_(bytes_max),
      writer_([this](const std::stop_token& stop) { keep_writing(stop); }) {}

void AccessLog::add(const Caller& caller, std::string_view event,
                    const boost::json::object& details) {
  std::string members = members_of(caller, event);
  for (const auto& [name, value] : details) {
    if (value.is_string()) {
      append_member(name, safe_text(value.get_string()), members);
    } else {
      members += fmt::format(R"(,"{}":{})", std::string_view(name), serialize(value));
    }
  }
  add_line(caller.token, members);
}

// Each with the comma before it.
std::string AccessLog::members_of(const Caller& caller, std::string_view event) const {
  std::string members;
  members.reserve(kLineBytesUsual);
  append_member("node", node_, members);
  append_member("event", event, members);
  append_member("token", caller.token, members);
  append_member("address", caller.address, members);
  append_member("protocol", caller.protocol, members);
  return members;
}

void AccessLog::add_line(const std::string& token, std::string_view members,
                         std::optional<uint64_t> statement) {
  if (bytes_max_ == 0) return;
  const std::scoped_lock lock(waiting_mutex_);
  // So a disk that hangs costs no more memory than the waiting lines.
  if (statement && begun_.erase(*statement) == 0) ended_.push_back(*statement);
  if (waiting_.empty()) has_waiting_.notify_one();
  if (std::string& lines = waiting_[token]; lines.size() < kWaitingBytesMax) {
    append_line(members, lines);
  } else {
    ++lost_lines_;
    flooded_at_[token] = monotonic_now();
  }
}

std::vector<Alarm> AccessLog::alarms() {
  std::vector<std::string> tokens;
  const std::scoped_lock lock(waiting_mutex_);
  for (const auto& [token, at] : flooded_at_) {
    if (!token.empty() && monotonic_now() - at < kDay) tokens.push_back(token);
  }
  std::vector<Alarm> alarms;
  if (!written_.ok()) {
    alarms.push_back(
        {"access_log_unwritten", message_of(written_),
         "What clients do on this node is not recorded. Let it write to that folder."});
  }
  if (tokens.empty()) return alarms;
  alarms.push_back(
      {"access_log_flooded",
       fmt::format("the access log has had no room for all that '{}' did in the last day",
                   fmt::join(tokens, "' and '")),
       "See what that token does, with `weir access-log`. If all is well, raise auth.log_size."});
  return alarms;
}

void AccessLog::close() {
  {
    const std::scoped_lock lock(statements_mutex_);
    for (Statement* open : std::exchange(statements_, {}))
      open->write(unavailable("the node stopped"));
  }
  const auto is_written = [this] {
    const std::scoped_lock lock(waiting_mutex_);
    if (!std::exchange(is_closing_, true)) has_waiting_.notify_one();
    return waiting_.empty() && !writing_since_;
  };
  for (const Duration end = monotonic_now() + kCloseWithin;
       !is_written() && monotonic_now() < end;) {
    std::this_thread::sleep_for(1ms);
  }
}

void AccessLog::add_attempt(const Caller& caller, const std::string& request,
                            const Status& outcome) {
  if (outcome.ok()) return add(caller, "login", {{"request", request}});
  ++refusals_;
  add(caller, "refusal", {{"request", request}, {"error", message_of(outcome)}});
}

// Statements wait for their beginnings to be noted, and for nothing else. So lines are gathered.
void AccessLog::keep_writing(const std::stop_token& stop) {
  std::unique_lock lock(waiting_mutex_);
  for (Duration lines_due_at{}; has_waiting_.wait(lock, stop, [this] { return has_work(); });) {
    has_waiting_.wait_for(lock, stop, kWriteEvery,
                          [this] { return is_closing_ || !begun_.empty(); });
    const bool with_lines = is_closing_ || stop.stop_requested() || monotonic_now() >= lines_due_at;
    if (with_lines) lines_due_at = monotonic_now() + kWriteEvery;
    lock.unlock();
    write_waiting(with_lines);
    lock.lock();
  }
}

void AccessLog::write_waiting(bool with_lines) {
  const std::scoped_lock writing(files_mutex_);
  std::unique_lock lock(waiting_mutex_);
  const auto waiting = with_lines ? std::exchange(waiting_, {}) : decltype(waiting_)();
  BegunStatements::Lines begun = std::exchange(begun_, {});
  const std::vector<uint64_t> ended =
      with_lines ? std::exchange(ended_, {}) : std::vector<uint64_t>();
  const uint64_t last_id = last_id_;
  writing_since_ = monotonic_now();
  lock.unlock();
  Status written;
  for (const auto& [token, lines] : waiting) {
    for (std::string_view rest = lines; !rest.empty();) {
      const size_t size = rest.find('\n', std::min(bytes_max_ / kFilesInFullLog, rest.size() - 1));
      const std::string_view some = rest.substr(0, size + 1);
      const Status appended = append(token, some);
      written.Update(appended);
      if (!appended.ok()) lost_lines_ += std::ranges::count(some, '\n');
      rest.remove_prefix(some.size());
    }
  }
  if (!begun.empty() || !ended.empty()) {
    // What an earlier process left in that file must be logged first.
    const Status found = find_files();
    written.Update(found.ok() ? under_way_.update(std::exchange(begun, {}), ended) : found);
  }
  lock.lock();
  writing_since_.reset();
  noted_through_id_ = last_id;
  if (!waiting.empty()) written_ = written;
  lock.unlock();
  has_noted_.notify_all();
}

std::string AccessLog::path_of(const std::string& token, uint64_t number) const {
  return fmt::format("{}/{:08}-{}{}", folder_, number, token, kSuffix);
}

Status AccessLog::find_files() {
  if (files_) return ok();
  WEIR_TRY(fs_.make_folder(folder_));
  WEIR_ASSIGN(const std::vector<std::string> names, fs_.list(folder_));
  std::map<std::string, Files> found;
  for (const std::string& name : names) {
    const size_t dash = name.find('-');
    uint64_t number = 0;
    if (!name.ends_with(kSuffix) || !absl::SimpleAtoi(name.substr(0, dash), &number)) continue;
    WEIR_ASSIGN(const auto file, fs_.open(folder_ + '/' + name, OpenMode::read));
    WEIR_ASSIGN(const uint64_t bytes, file->size());
    Files& files = found[name.substr(dash + 1, name.size() - kSuffix.size() - dash - 1)];
    files.bytes += files.bytes_by_number[number] = bytes;
  }
  files_ = std::move(found);
  Status logged = log_left_over();
  if (!logged.ok()) files_.reset();
  return logged;
}

Status AccessLog::log_left_over() {
  WEIR_ASSIGN(const BegunStatements::Lines lines, under_way_.read_left_over());
  for (const auto& [id, line] : lines) WEIR_TRY(append(line.token, line.text));
  return lines.empty() ? ok() : under_way_.update({}, {});
}

Status AccessLog::append(const std::string& token, std::string_view lines) {
  WEIR_TRY(find_files());
  Files& files = (*files_)[token];
  auto& sizes = files.bytes_by_number;
  auto [number, size] = sizes.empty() ? std::pair<uint64_t, uint64_t>()
                                      : std::pair<uint64_t, uint64_t>(*sizes.rbegin());
  if (size > 0 && (!files.may_append || size > bytes_max_ / kFilesInFullLog)) {
    ++number;
    size = 0;
  }
  files.may_append = false;
  WEIR_ASSIGN(const auto file,
              fs_.open(path_of(token, number), size > 0 ? OpenMode::update : OpenMode::replace));
  WEIR_TRY(file->write(size, lines));
  files.may_append = true;
  sizes[number] += lines.size();
  files.bytes += lines.size();
  return make_room();
}

bool AccessLog::reaches_back_a_day(const std::string& token, const Files& files) const {
  if (files.bytes_by_number.empty()) return false;
  const Result<std::string> oldest =
      read_file(fs_, path_of(token, files.bytes_by_number.begin()->first));
  return oldest.ok() && *oldest < line_start_at(absl::Now() - absl::FromChrono(kDay));
}

Status AccessLog::make_room() {
  uint64_t total = 0;
  for (const auto& [token, files] : *files_) total += files.bytes;
  while (total > bytes_max_) {
    auto& [token, files] =
        *std::ranges::max_element(*files_, {}, [](const auto& one) { return one.second.bytes; });
    const auto [number, bytes] = *files.bytes_by_number.begin();
    WEIR_TRY(fs_.remove(path_of(token, number)));
    files.bytes_by_number.erase(number);
    files.bytes -= bytes;
    total -= bytes;
    if (reaches_back_a_day(token, files)) continue;
    const std::scoped_lock lock(waiting_mutex_);
    flooded_at_[token] = monotonic_now();
  }
  return ok();
}

Status AccessLog::read(const std::optional<std::string>& token, int64_t since_ns,
                       const BodySink& sink) {
  write_waiting(true);
  std::unique_lock lock(files_mutex_);
  WEIR_TRY(find_files());
  std::vector<std::string> paths;
  for (const auto& [name, files] : *files_) {
    if (token.value_or(name) != name) continue;
    for (const auto& [number, bytes] : files.bytes_by_number)
      paths.push_back(path_of(name, number));
  }
  lock.unlock();
  const std::string first = line_start_at(absl::FromUnixNanos(since_ns));
  for (const std::string& path : paths) {
    const Result<std::string> text = read_file(fs_, path);
    if (absl::IsNotFound(text.status())) continue;
    WEIR_TRY(text.status());
    std::string_view lines = std::string_view(*text).substr(0, text->rfind('\n') + 1);
    while (!lines.empty() && lines < first) lines.remove_prefix(lines.find('\n') + 1);
    if (!lines.empty()) WEIR_TRY(sink(lines));
  }
  return ok();
}

}  // namespace weir
