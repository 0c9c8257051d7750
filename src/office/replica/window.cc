#include "office/replica/window.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "link/receive/spool.h"

namespace weir::office {
namespace {

// A fresh manifest may come a moment before the first sign of a pile of old files.
constexpr Duration kTidyEvery = 1500ms;
constexpr Duration kLateFilesFor = 10s;

std::string window_in(const std::string& folder) { return folder + "/window"; }

std::optional<Window::Kept> parse(const std::string& folder, const std::string& name) {
  std::vector<std::string> parts = absl::StrSplit(name, '-');
  parts.resize(3);
  Window::Kept file{.path = folder + "/" + name};
  const bool is_named = absl::SimpleAtoi(parts[0], &file.range.after.value) &&
                        absl::SimpleAtoi(parts[1], &file.range.last.value) &&
                        absl::SimpleAtoi(parts[2], &file.fingerprint);
  return is_named ? std::optional(file) : std::nullopt;
}

// Releases 0.2 and 0.3 kept these files beside the packets that each replica solved.
void take_over_spool(FileSystem& fs, const std::string& folder) {
  const Result<std::vector<std::string>> generations = fs.list(folder + "/spool");
  if (!generations.ok()) return;
  for (const std::string& name : *generations) {
    fs.rename(fmt::format("{}/spool/{}/kept", folder, name), window_in(folder)).IgnoreError();
  }
  fs.remove(folder + "/spool").IgnoreError();
}

}  // namespace

// A window that cannot be kept only makes a catch-up slower.
Window::Files Window::load(FileSystem& fs, const std::string& folder) {
  take_over_spool(fs, folder);
  const std::string own = window_in(folder);
  fs.make_folder(own).IgnoreError();
  Files files;
  for (const std::string& name : fs.list(own).value_or(std::vector<std::string>())) {
    const std::optional<Kept> file = parse(own, name);
    if (file && (files.empty() || files.rbegin()->first <= file->range.after)) {
      files[file->range.last] = *file;
    } else {
      fs.remove(fmt::format("{}/{}", own, name)).IgnoreError();
    }
  }
  return files;
}

Window::Window(Environment environment, const std::string& folder, Files files)
    : environment_(environment),
      folder_(window_in(folder)),
      lane_(fmt::format("window{}", checksum(folder) % 4), Priority::bulk),
      files_(std::move(files)) {}

void Window::keep(SpanPtr span, const std::string& path) {
  const SpanId id = id_of(*span);
  if (path_of(id)) return;
  const auto first = files_.upper_bound(id.range.after);
  remove(first, std::find_if(first, files_.end(), [&](const auto& other) {
           return !other.second.range.overlaps(id.range);
         }));
  const std::string own =
      fmt::format("{}/{:012}-{:012}-{}", folder_, id.range.after, id.range.last, id.fingerprint);
  files_[id.range.last] = {id.range, id.fingerprint, own};
  runs_.reset();
  environment_.runtime.on_lane(lane_, [&fs = environment_.fs, span = std::move(span), path, own] {
    fs.link(path, own).IgnoreError();
  });
}

void Window::remove(Files::iterator begin, Files::iterator end) {
  while (begin != end) {
    environment_.runtime.on_lane(lane_, [&fs = environment_.fs, path = begin->second.path] {
      fs.remove(path).IgnoreError();  // the next start finds it
    });
    begin = files_.erase(begin);
    runs_.reset();
  }
}

void Window::expect_late_files() { keep_all_until_ = environment_.runtime.now() + kLateFilesFor; }

void Window::tick(const std::optional<Manifest>& newest, const Store& store) {
  const Duration now = environment_.runtime.now();
  if (now < tidy_at_) return;
  tidy_at_ = now + kTidyEvery;
  // It gives way to the data itself.
  if (is_nearly_full(store.stats().disk)) return remove(files_.begin(), files_.end());
  if (!newest || now < keep_all_until_) return;
  const Position after = std::exchange(next_after_, newest->sending_after);
  remove(files_.begin(), files_.upper_bound(std::min(after, next_after_)));
}

Runs Window::runs() const {
  if (!runs_) {
    runs_.emplace();
    for (const auto& [last, file] : files_) runs_->append(file.range);
  }
  return *runs_;
}

void Window::link(const WindowLink& wanted, Calls::Respond<WindowLink> done) const {
  std::optional<std::string> path = path_of(wanted.span);
  if (!path) return done(not_found("that span is not kept as its plant sent it"));
  environment_.runtime.offload(
      lane_,
      [&fs = environment_.fs, path = *std::move(path), to = wanted.path]() -> Result<Done> {
        WEIR_TRY(fs.link(path, to));
        return Done{};
      },
      std::move(done));
}

std::optional<std::string> Window::path_of(const SpanId& span) const {
  const auto file = files_.find(span.range.last);
  if (file == files_.end() || file->second.fingerprint != span.fingerprint) return std::nullopt;
  return file->second.path;
}

}  // namespace weir::office
