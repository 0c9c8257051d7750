#include "office/lineage/pool.h"

#include <algorithm>

#include "base/damage.h"
#include "base/log.h"
#include "link/receive/spool.h"
#include "store/lineage/history.h"

namespace weir::office {

using namespace storage;

namespace {

constexpr Duration kUpkeepEvery = 1s;
constexpr size_t kCoversReadMax = 256;
constexpr size_t kSealsTriedMax = 8;

TreeSpan span_of(const Stored& stored, bool is_held) {
  const SpanHeader& header = stored.header();
  return {header.after.landmark(), header.last.landmark(), std::nullopt, stored, is_held};
}

Range range_of(const PoolName& name) { return {name.after.position, name.last.position}; }

}  // namespace

Result<Pool::Files> Pool::read(PoolFolder& folder, Files known) {
  WEIR_ASSIGN(const std::vector<PoolName> names, folder.list());
  Files files;
  for (const PoolName& name : names) {
    if (files.insert(known.extract(name)).inserted) continue;
    const Result<std::vector<SpanPtr>> spans = folder.open(name);
    if (absl::IsDataLoss(spans.status())) folder.mark_damaged(name).IgnoreError();
    if (!spans.ok()) {
      log::warning("{} is unreadable: {}", folder.path_of(name), message_of(spans.status()));
      continue;
    }
    File& file = files[name];
    for (const SpanPtr& span : *spans) {
      file.size_bytes += span->size_bytes();
      file.spans.emplace_back(span->header().after.landmark(), span->header().last.landmark());
      file.log_time = span->header().last.log_time;
      file.wall_ns = span->header().last.wall_ns;
      file.lineage = span->header().lineage;
      file.is_thinned |= span->header().expired_checksum != 0;
      file.is_compacted |= span->header().seals_after > span->header().seals_before + 1;
    }
  }
  return files;
}

Pool::Pool(Runtime& runtime, OfficeStore& store, Files files, uint64_t bytes_max)
    : runtime_(runtime),
      store_(store),
      folder_(store.history().context().pool),
      bytes_max_(bytes_max),
      files_(std::move(files)),
      read_version_(folder_->version()),
      scrubbed_at_(runtime.now()) {
  // Or a node that often restarts would never reach the last files.
  if (!files_.empty())
    scrubbed_ = std::next(files_.begin(), runtime.random() % files_.size())->first;
  build_tree();
}

bool Pool::has_disk() const { return !is_nearly_full(store_.stats().disk); }

void Pool::keep_live(SharedBytes bytes, Callback<Status> done) {
  const Result<SpanPtr> span = Span::open(std::move(bytes));
  const bool is_sound = span.ok() && (*span)->header().source == store_.source() &&
                        (*span)->header().kind == SpanKind::live;
  const Landmark last = is_sound ? (*span)->header().last.landmark() : Landmark{};
  const auto [begin, end] = tree_.spans().equal_range(last);
  const bool is_here = std::any_of(begin, end, [](const auto& one) { return one.second.file; });
  Status refusal;
  if (is_sound && !is_here && is_full()) refusal = no_space("the pool is full");
  if (!is_sound || is_here || !refusal.ok()) return done ? done(refusal) : void();
  unsaved_.try_emplace(last, Stored{.span = *span});
  if (!done) return;
  waiting_.push_back(std::move(done));
  runtime_.post(lifetime_.guard([this] { flush(); }));
}

void Pool::flush() {
  if (flushing_ || (unsaved_.empty() && waiting_.empty())) return;
  flushing_ = true;
  // Each history's spans come together, so that its runs are not cut up by another's.
  std::multimap<Landmark, Stored> by_start;
  for (const auto& [last, stored] : unsaved_) {
    by_start.emplace(stored.header().after.landmark(), stored);
  }
  std::vector<Stored> spans;
  for (auto next = by_start.begin(); next != by_start.end();) {
    spans.push_back(by_start.extract(next).mapped());
    next = by_start.find(spans.back().header().last.landmark());
    if (next == by_start.end()) next = by_start.begin();
  }
  runtime_.offload(
      lane(), [folder = folder_, spans] { return folder->keep(spans); },
      lifetime_.guard(
          [this, spans, waiting = std::exchange(waiting_, {})](const Status& kept) mutable {
            flushing_ = false;
            for (const Stored& stored : spans) unsaved_.erase(stored.header().last.landmark());
            if (kept.ok()) saved_.insert(saved_.end(), spans.begin(), spans.end());
            read_again();
            for (Callback<Status>& done : waiting) done(kept);
            if (!waiting_.empty()) flush();
          }));
}

void Pool::keep_file(std::string path, Callback<Status> done) {
  if (is_full()) return done(no_space("the pool is full"));
  ++writes_;
  runtime_.offload(
      lane(),
      [folder = folder_, path = std::move(path)] { return folder->check_and_keep_file(path); },
      lifetime_.guard([this, done = std::move(done)](const Status& kept) mutable {
        --writes_;
        read_again();
        done(kept);
      }));
}

bool Pool::has_synced(const SpanId& span) const {
  const auto [begin, end] = tree_.spans().equal_range(span.last());
  return std::any_of(begin, end, [&](const auto& entry) {
    const TreeSpan& kept = entry.second;
    return kept.range().covers(span.range) &&
           (kept.is_sealed() || (kept.file && span.kind == SpanKind::live));
  });
}

std::vector<PoolName> Pool::held_names(bool in_memory) const {
  std::vector<PoolName> names;
  for (const auto& [last, span] : tree_.spans()) {
    if (span.is_held && span.stored.file) names.push_back({span.after, last, SpanKind::sealed});
    if (in_memory && !span.file && !span.stored.file)
      names.push_back({span.after, last, SpanKind::live});
  }
  return names;
}

std::string Pool::path_of(const PoolName& name) const {
  const auto [begin, end] = tree_.spans().equal_range(name.last);
  for (auto next = begin; next != end && !files_.contains(name); ++next) {
    const TreeSpan& span = next->second;
    if (span.stored.file && span.after == name.after) return span.stored.file->path();
  }
  return folder_->path_of(name);
}

bool Pool::is_current() const {
  return writes_ == 0 && !flushing_ && !reading_ && read_version_ == folder_->version();
}

void Pool::read_again() {
  const uint64_t version = folder_->version();
  if (reading_ || version == read_version_) return;
  reading_ = true;
  runtime_.offload(
      lane(),
      [folder = folder_, known = files_]() mutable { return read(*folder, std::move(known)); },
      lifetime_.guard([this, version, saved = std::ssize(saved_),
                       losses = folder_->damaged_count()](Result<Files> files) {
        reading_ = false;
        if (!files.ok()) return;
        files_ = *std::move(files);
        saved_.erase(saved_.begin(), saved_.begin() + saved);
        read_version_ = version;
        losses_ = losses;
        build_tree();
      }));
}

void Pool::build_tree() {
  tree_ = {};
  sealed_.clear();
  bytes_ = 0;
  for (const auto& [name, file] : files_) {
    bytes_ += file.size_bytes;
    for (const auto& [after, last] : file.spans) {
      tree_.add({.after = after,
                 .last = last,
                 .file = name,
                 .log_time = last == name.last ? file.log_time : 0s,
                 .wall_ns = last == name.last ? file.wall_ns : 0,
                 .lineage = last == name.last ? file.lineage : 0});
      if (name.kind == SpanKind::sealed) sealed_.emplace(last, TreeSpan{after, last, name});
    }
  }
  for (const auto& [last, stored] : unsaved_) tree_.add(span_of(stored, false));
  for (const Stored& stored : saved_) tree_.add(span_of(stored, false));
  const Era& era = store_.history().newest().era();
  for (auto next = era.entries().upper_bound(era.applied().position()); next != era.entries().end();
       ++next) {
    tree_.add(span_of(next->second.stored, true));
  }
}

void Pool::refresh() {
  build_tree();
  read_again();
  if (runtime_.now() - kept_up_at_ < kUpkeepEvery) return;
  kept_up_at_ = runtime_.now();
  save_held_live();
  flush();
  remove_covered();
  scrub();
}

// Each file has its share of the store's period.
void Pool::scrub() {
  const Duration period = store_.history().context().options.scrub_period;
  if (files_.empty() || period == 0s) return;
  if (runtime_.now() - period / static_cast<int64_t>(files_.size()) < scrubbed_at_) return;
  const auto next = files_.upper_bound(scrubbed_);
  scrubbed_ = (next == files_.end() ? files_.begin() : next)->first;
  scrubbed_at_ = Duration::max();
  runtime_.offload(
      lane(), [folder = folder_, name = scrubbed_] { return folder->scrub(name); },
      lifetime_.guard([this](const Status& /*logged*/) { scrubbed_at_ = runtime_.now(); }));
}

// Most are applied within a moment, when an echo fills the gap before them.
void Pool::save_held_live() {
  const Landmarks before = std::exchange(held_live_, {});
  for (const auto& [last, span] : tree_.spans()) {
    if (!span.is_held || span.stored.file) continue;
    held_live_.insert(last);
    if (before.contains(last)) keep_live(*span.stored.span->bytes(), nullptr);
  }
}

bool Pool::leads_back(Landmark from, Position to, SpanKind kind) const {
  const auto counts = [kind](const auto& entry) {
    return kind == SpanKind::live || entry.second.is_sealed();
  };
  while (from.position > to) {
    const auto [begin, end] = tree_.spans().equal_range(from);
    const auto span = std::find_if(begin, end, counts);
    if (span == end) return false;
    from = span->second.after;
  }
  return true;
}

bool Pool::has(const PoolName& name) const {
  return leads_back(name.last, name.after.position, name.kind);
}

// The spans that would make the file needless, if they have its last boundary.
std::vector<TreeSpan> Pool::covers_of(const PoolName& name) const {
  const Range range = range_of(name);
  std::vector<TreeSpan> covers;
  const History& history = store_.history();
  for (size_t index = 0; index < history.ingesters().size(); ++index) {
    const Era& era = history.ingesters()[index]->era();
    const auto found = era.entries().lower_bound(range.last);
    if (found == era.entries().end() || found->second.damaged) continue;
    const Stored& stored = found->second.stored;
    const bool is_read = Range{history.whole_after(index), era.read_through()}.covers(range) &&
                         stored.range().after < range.last;
    // A held span may yet come back here, so a sealed one stays until it is applied.
    const bool is_held =
        name.kind == SpanKind::live && stored.file && !era.end() &&
        stored.range().has(range.last) &&
        leads_back(stored.header().after.landmark(), range.after, SpanKind::sealed);
    if (is_read || is_held) covers.push_back(span_of(stored, false));
  }
  // Each history has one sealed span around it, among the first that end there or later.
  size_t tried = name.kind == SpanKind::live ? 0 : kSealsTriedMax;
  for (auto next = sealed_.lower_bound({range.last, 0});
       next != sealed_.end() && tried < kSealsTriedMax; ++next, ++tried) {
    if (next->second.range().covers(range)) covers.push_back(next->second);
  }
  std::erase_if(
      covers, [&](const TreeSpan& cover) { return uncovered_.contains({name.last, cover.last}); });
  return covers;
}

void Pool::find_lacked(std::vector<PoolName> names, Callback<std::set<PoolName>> then) {
  using Trial = std::pair<PoolName, TreeSpan>;
  std::vector<Trial> trials;
  for (const PoolName& name : names) {
    for (TreeSpan& cover : covers_of(name)) trials.emplace_back(name, std::move(cover));
  }
  runtime_.offload(
      lane(),
      [trials, folder = folder_]() -> Result<std::vector<std::optional<bool>>> {
        std::vector<std::optional<bool>> outcomes;
        std::map<Landmark, Result<std::vector<Boundary>>> read;
        for (const auto& [name, cover] : trials) {
          if (read.size() > kCoversReadMax) read.clear();
          if (!read.contains(cover.last)) read.emplace(cover.last, cover.boundaries(*folder));
          const Result<std::vector<Boundary>>& own = read.at(cover.last);
          outcomes.emplace_back();
          if (own.ok())
            outcomes.back() = std::ranges::count(*own, name.last, &Boundary::landmark) > 0;
        }
        return outcomes;
      },
      lifetime_.guard([this, trials, lacked = std::set(names.begin(), names.end()),
                       then = std::move(then)](const auto& outcomes) mutable {
        for (size_t index = 0; index < trials.size(); ++index) {
          const auto& [name, cover] = trials[index];
          if ((*outcomes)[index] == true) lacked.erase(name);
          if ((*outcomes)[index] == false) uncovered_.emplace(name.last, cover.last);
        }
        then(std::move(lacked));
      }));
}

void Pool::remove_covered() {
  if (files_.empty()) uncovered_.clear();
  if (files_.empty() || std::exchange(removing_, true)) return;
  std::vector<PoolName> names;
  for (const auto& [name, file] : files_) names.push_back(name);
  find_lacked(names, [this, names](const std::set<PoolName>& lacked) mutable {
    removing_ = false;
    std::erase_if(names, [&](const PoolName& name) { return lacked.contains(name); });
    remove(std::move(names));
  });
}

void Pool::remove(std::vector<PoolName> names) {
  if (names.empty()) return;
  runtime_.offload(
      lane(), [folder = folder_, names = std::move(names)] { return folder->remove(names); },
      lifetime_.guard([this](const Status& /*tried again*/) { read_again(); }));
}

}  // namespace weir::office
