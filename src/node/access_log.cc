#include "node/access_log.h"

#include <absl/strings/numbers.h>
#include <absl/time/clock.h>

#include <boost/json/serialize.hpp>
#include <boost/locale/encoding_utf.hpp>

namespace weir {
namespace {

constexpr Duration kWriteEvery = 100ms;
constexpr size_t kWaitingBytesMax = size_t{2} << 20;  // for each token
constexpr uint64_t kFilesInFullLog = 256;
constexpr std::string_view kSuffix = ".jsonl";
constexpr std::string_view kLineStart = R"({"time":")";

// These sort as texts.
std::string spell_time(absl::Time time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", time, absl::UTCTimeZone());
}

std::string safe_text(std::string_view given) {
  constexpr std::string_view kSecretStart = "weir_";
  constexpr size_t kDigitsOfNoSecret = 8;
  std::string text(given.substr(0, AccessLog::kTextBytesMax));
  for (size_t at = 0; (at = text.find(kSecretStart, at)) != text.npos;) {
    at += kSecretStart.size();
    const size_t end = std::min(text.find_first_not_of("0123456789abcdef", at), text.size());
    if (end - at > kDigitsOfNoSecret) text.replace(at, end - at, "...");
  }
  if (given.size() > AccessLog::kTextBytesMax) text += "...";
  return boost::locale::conv::utf_to_utf<char>(text);  // drops what is not UTF-8
}

}  // namespace

AccessLog::AccessLog(FileSystem& fs, std::string folder, std::string node, uint64_t bytes_max)
    : fs_(fs),
      folder_(std::move(folder)),
      node_(std::move(node)),
      bytes_max_(bytes_max),
      writer_([this](const std::stop_token& stop) { keep_writing(stop); }) {}

void AccessLog::add(const Caller& caller, std::string_view event,
                    const boost::json::object& details) {
  if (bytes_max_ == 0) return;
  boost::json::object entry{{"time", spell_time(absl::Now())},
                            {"node", node_},
                            {"event", event},
                            {"token", caller.token},
                            {"address", caller.address},
                            {"protocol", caller.protocol}};
  for (const auto& [name, value] : details) {
    entry[name] = value.is_string() ? boost::json::value(safe_text(value.get_string())) : value;
  }
  const std::string line = serialize(entry) + '\n';
  const std::scoped_lock lock(waiting_mutex_);
  if (waiting_.empty()) has_waiting_.notify_one();
  if (std::string& lines = waiting_[caller.token]; lines.size() < kWaitingBytesMax) {
    lines += line;
  } else {
    ++lost_lines_;
  }
}

void AccessLog::add_attempt(const Caller& caller, const std::string& request,
                            const Status& outcome) {
  if (outcome.ok()) return add(caller, "login", {{"request", request}});
  add(caller, "refusal", {{"request", request}, {"error", message_of(outcome)}});
}

void AccessLog::keep_writing(const std::stop_token& stop) {
  std::unique_lock lock(waiting_mutex_);
  while (has_waiting_.wait(lock, stop, [&] { return !waiting_.empty(); })) {
    has_waiting_.wait_for(lock, stop, kWriteEvery, [] { return false; });
    lock.unlock();
    write_waiting();
    lock.lock();
  }
}

void AccessLog::write_waiting() {
  const std::scoped_lock writing(files_mutex_);
  std::unique_lock lock(waiting_mutex_);
  const auto waiting = std::exchange(waiting_, {});
  lock.unlock();
  for (const auto& [token, lines] : waiting) {
    for (std::string_view rest = lines; !rest.empty();) {
      const size_t size = rest.find('\n', std::min(bytes_max_ / kFilesInFullLog, rest.size() - 1));
      const std::string_view some = rest.substr(0, size + 1);
      if (!append(token, some).ok()) lost_lines_ += std::ranges::count(some, '\n');
      rest.remove_prefix(some.size());
    }
  }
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
  return ok();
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
  }
  return ok();
}

Status AccessLog::read(const std::optional<std::string>& token, int64_t since_ns,
                       const BodySink& sink) {
  write_waiting();
  std::unique_lock lock(files_mutex_);
  WEIR_TRY(find_files());
  std::vector<std::string> paths;
  for (const auto& [name, files] : *files_) {
    if (token.value_or(name) != name) continue;
    for (const auto& [number, bytes] : files.bytes_by_number)
      paths.push_back(path_of(name, number));
  }
  lock.unlock();
  const std::string first = std::string(kLineStart) + spell_time(absl::FromUnixNanos(since_ns));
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
