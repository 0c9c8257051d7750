#include "store/upkeep/stranded_files.h"

#include "base/log.h"
#include "store/lineage/history.h"

namespace weir {

using namespace storage;

namespace {

// By their ends. Of two files of one range, the later is the replacement.
Result<std::map<Position, SpanFileName>> list_spans(FileSystem& fs, const std::string& folder) {
  WEIR_ASSIGN(const std::vector<std::string> texts, fs.list(folder));
  std::map<Position, SpanFileName> names;
  for (const std::string& text : texts) {
    const std::optional<SpanFileName> name = SpanFileName::parse(text);
    if (name && name->serial >= names[name->range.last].serial) names[name->range.last] = *name;
  }
  return names;
}

// Damaged files too, and those behind them. The old names go when the floor has passed them.
Status link_spans(FileSystem& fs, const std::string& from, const std::string& to, Range range) {
  WEIR_ASSIGN(auto names, list_spans(fs, from));
  std::erase_if(names, [&](const auto& one) { return !range.covers(one.second.range); });
  if (names.empty()) return ok();
  WEIR_TRY(fs.make_folder(to));
  for (const auto& [last, name] : names) {
    const std::string old_path = from + "/" + name.text();
    const std::string new_path = to + "/" + SpanFileName{name.range}.text();
    // Not every file system has links.
    if (!fs.link(old_path, new_path).ok()) WEIR_TRY(fs.rename(old_path, new_path));
  }
  log::warning("no peer has what follows position {}; keeping the files up to there in {}",
               names.rbegin()->first, to);
  return fs.sync_folder(to);
}

}  // namespace

StrandedFiles::StrandedFiles(History& history)
    : history_(history), folder_(history.context().options.folder + "/stranded") {
  history.context().keep_stranded = std::bind_front(&StrandedFiles::keep, this);
  history.on_change(lifetime_.guard([this] { expire(); }));
}

Status StrandedFiles::recover() {
  WEIR_ASSIGN(Files files, open_all(history_.context().fs, folder_));
  put_to_use(std::move(files));
  return ok();
}

Result<StrandedFiles::Files> StrandedFiles::open_all(FileSystem& fs, const std::string& folder) {
  const auto names = list_spans(fs, folder);
  if (absl::IsNotFound(names.status())) return Files();
  WEIR_TRY(names.status());
  Files files;
  for (const auto& [last, name] : *names) {
    const auto file = std::make_shared<const SpanFile>(fs, folder, name);
    files[last] = {file->path(), file->size().value_or(0), Span::open(file).value_or(nullptr)};
  }
  return files;
}

void StrandedFiles::keep(Range range, Callback<Status> done) {
  StoreContext& context = history_.context();
  ++keeps_under_way_;
  context.runtime.offload(
      context.lanes.files,
      [&fs = context.fs, from = context.options.folder + "/" + era_folder_name(0, nullptr),
       to = folder_, range]() -> Result<Files> {
        WEIR_TRY(link_spans(fs, from, to, range));
        return open_all(fs, to);
      },
      lifetime_.guard([this, done = std::move(done)](Result<Files> files) mutable {
        --keeps_under_way_;
        const Status kept = files.status();
        if (kept.ok()) put_to_use(*std::move(files));
        done(kept);
      }));
}

void StrandedFiles::put_to_use(Files files) {
  files_ = std::move(files);
  bytes_ = 0;
  for (const auto& [last, file] : files_) bytes_ += file.bytes;
}

// After a crash between `keep` and the new ledger, the store itself still has the later ones.
std::vector<SpanPtr> StrandedFiles::spans() const {
  std::vector<SpanPtr> spans;
  for (const auto& [last, file] : files_) {
    if (file.span && last <= history_.newest().era().floor().position()) spans.push_back(file.span);
  }
  return spans;
}

void StrandedFiles::pass_over(Range range) {
  if (const auto found = files_.find(range.last); found != files_.end()) found->second.span = {};
}

void StrandedFiles::drop_oldest(uint64_t bytes) {
  auto end = files_.begin();
  for (uint64_t freed = 0; end != files_.end() && freed < bytes; ++end) freed += end->second.bytes;
  drop_before(end);
}

// A file that cannot be read tells no age, and goes with a later one or by the notes.
void StrandedFiles::expire() {
  const StoreOptions& options = history_.context().options;
  if (files_.empty() || options.retention_awaited) return;
  auto end = files_.upper_bound(history_.snapshots().expired().all_expired_through());
  for (auto next = end; next != files_.end() && options.retention > 0s; ++next) {
    if (!next->second.span) continue;
    if (history_.age_of(0, next->second.span->header()) < options.retention) break;
    end = std::next(next);
  }
  drop_before(end);
}

void StrandedFiles::drop_before(Files::iterator end) {
  if (end == files_.begin() || keeps_under_way_ > 0) return;
  std::vector<std::string> paths;
  for (auto next = files_.begin(); next != end; next = files_.erase(next)) {
    paths.push_back(next->second.path);
    bytes_ -= next->second.bytes;
  }
  StoreContext& context = history_.context();
  context.runtime.on_lane(context.lanes.files, [&fs = context.fs, paths = std::move(paths)] {
    // What stays behind is found again at the next start.
    for (const std::string& path : paths) fs.remove(path).IgnoreError();
  });
}

}  // namespace weir
