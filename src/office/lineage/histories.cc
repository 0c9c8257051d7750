#include "office/lineage/histories.h"

#include <algorithm>

#include "base/hash.h"
#include "office/cluster/state_file.h"
#include "office/lineage/admission_plan.h"
#include "office/lineage/succession.h"
#include "store/lineage/history.h"

namespace weir::office {

using namespace storage;

namespace {

constexpr Duration kSortEvery = 500ms;
constexpr Duration kSortForARulingEvery = 200ms;
// A sorting takes a few µs a span, so however many wait, it leaves the loop to other work.
constexpr Duration kSortPausePerSpan = 40us;
constexpr Duration kSaveEvery = 5s;
constexpr Duration kSaveSeldomEvery = 1min;  // the store itself then has the only history
constexpr Duration kSaveBesideSpansEvery = 1s;
// Longer than an echo takes to fill a gap.
constexpr Duration kSharedAfter = 1s;
constexpr Duration kLeftOutAfter = 10s;
constexpr Duration kFullShownFor = 1min;
constexpr size_t kLeftRunsMax = 256;
constexpr size_t kStraysMax = 100'000;

// Adds the spans that go on from `end` by their hashes, unless another history may have one.
void follow_what_continues(Landmark end, const SpanTree& tree, ForkWatch::Paths& paths) {
  const auto& spans = tree.spans();
  const auto are_rivals = [](const auto& one, const auto& next) {
    return one.first.position == next.first.position && one.first != next.first;
  };
  if (!paths.others.empty() || std::ranges::adjacent_find(spans, are_rivals) != spans.end()) return;
  for (auto next = spans.upper_bound(end); next != spans.end(); ++next) {
    if (next->second.after == end) paths.followed.insert(end = next->second.last);
  }
}

}  // namespace

std::string PoolMemory::path_in(const std::string& store_folder) {
  return fmt::format("{}/{}/heads", store_folder, PoolFolder::kName);
}

Result<Histories::Disk> Histories::load(FileSystem& fs, const OfficeStore& store) {
  const StoreContext& context = store.history().context();
  WEIR_TRY(context.pool->remove_drafts());
  WEIR_ASSIGN(Pool::Files files, Pool::read(*context.pool));
  // The peers have the heads too.
  return Disk{std::move(files),
              load_state<PoolMemory>(fs, PoolMemory::path_in(context.options.folder))
                  .value_or(PoolMemory{})};
}

Histories::Histories(Parts parts, Disk disk)
    : environment_(parts.environment),
      store_(parts.store),
      record_(parts.record),
      memory_(std::move(disk.memory)),
      pool_(environment_.runtime, store_, std::move(disk.files),
            store_.history().context().options.held_bytes_max),
      forks_(environment_.runtime, store_, record_, parts.hearing, pool_.tree()),
      drain_(environment_.runtime, store_, parts.seal_files, pool_,
             std::bind_front(&Histories::note_refusal, this)),
      copier_(environment_, parts.calls, parts.port, pool_,
              std::bind_front(&ForkWatch::learn_from_peer, &forks_)) {}

void Histories::start(ForkMemory memory) {
  dismissals_ = dismissals();
  forks_.start(std::move(memory), std::exchange(memory_.heads, {}));
}

bool Histories::admits_others() {
  if (pool_.is_full_for_others()) full_at_ = environment_.runtime.now();
  return !pool_.is_full_for_others();
}

// A peer may have passed on a held span that a ruling has since set aside.
void Histories::note_refusal(Range range) {
  pool_.refresh();
  if (record_.pending_break || (!forks_.fork() && drain_.clear_store(forks_.paths(), false)))
    return;
  forks_.declare(fmt::format("a span of positions {} to {} does not continue it", range.after + 1,
                             range.last));
}

// A ruling sets heads aside, so a fork that no head stands for would come back after each one. If
// that plant still sends, its heads will come.
void Histories::note_refused_span(const SpanId& span, const SpanOrigin& origin) {
  if (forks_.heads().with(origin.head) != nullptr) return note_refusal(span.range);
  if (strays_.size() >= kStraysMax) strays_.clear();
  strays_.insert(span.last());
}

void Histories::heed_rulings() {
  strays_.clear();
  forks_.heed_rulings();
  drain_.start_over();
  successor_.reset();
  further_successors_.clear();
  choices_.clear();
  admissible_.clear();
  planned_for_.clear();
  sorted_at_position_.reset();
  next_sort_at_ = Duration::min();
  saved_at_.reset();
  const bool was_dismissed = std::exchange(dismissals_, dismissals()) != dismissals();
  // Before the diode or a peer closes the gap in front of them.
  if (!forks_.fork() && !record_.pending_break && store_.breaks().size() == record_.breaks.size()) {
    pool_.refresh();
    drain_.clear_store(forks_.paths(), was_dismissed);
  }
}

void Histories::tick(bool is_closed, const PoolCopier::Sources& sources,
                     std::optional<Position> newest, bool seldom) {
  const Duration now = environment_.runtime.now();
  is_closed_ = is_closed;
  newest_ = newest;
  if ((is_closed || (forks_.fork() && !is_choosing())) && !drain_.is_admitting()) drain_.stop();
  if (now >= next_sort_at_ || (forks_.fork() && !successor_ && choices_.empty())) sort();
  const bool with_held = forks_.fork() && !record_.pending_break;
  copier_.tick({store_.source(), record_.placement.version, with_held}, sources);
  lacks_pools_ |= copier_.lacks_a_copy();
  const Duration usually =
      seldom && forks_.heads().all().size() <= 1 ? kSaveSeldomEvery : kSaveEvery;
  if (!saved_at_ || now - *saved_at_ >= (digest_ != 0 ? kSaveBesideSpansEvery : usually)) save();
}

void Histories::sort() {
  const Duration now = environment_.runtime.now();
  const bool awaits_ruling = forks_.fork() || is_choosing();
  next_sort_at_ = now + std::max<Duration>(awaits_ruling ? kSortForARulingEvery : kSortEvery,
                                           pool_.tree().spans().size() * kSortPausePerSpan);
  pool_.refresh();
  forks_.look();
  conflicts_.look();
  lacks_pools_ = copier_.lacks_a_copy();
  successor_ = forks_.successor();
  further_successors_ = forks_.further_successors();
  choices_ = forks_.choices();

  const bool has_unapplied = !pool_.tree().spans().empty();
  unapplied_since_ = has_unapplied ? unapplied_since_.value_or(now) : std::optional<Duration>();
  ForkWatch::Paths paths = has_unapplied ? forks_.paths() : ForkWatch::Paths{};
  for (const Landmark& last : forks_.overdue()) {
    if (paths.followed.contains(last)) continue;
    paths.others.insert(last);
    strays_.insert(last);
  }
  // No head need lead to the last ticks of a lost plant. They are its own if it never forked.
  if (is_plant_silent_ && strays_.empty() && !awaits_ruling &&
      record_.path.head.head.position == Position{})
    follow_what_continues(store_.applied().landmark(), pool_.tree(), paths);
  sorted_at_position_.reset();
  const bool is_admitting = drain_.drain_admitted();
  if (!is_admitting && !is_closed_ && (is_choosing() ? forks_.is_settled() : !forks_.fork())) {
    if (!drain_.clear_store(paths, is_choosing())) {
      drain_.drain(paths.followed);
      if (drain_.is_done() && !has_unsaved(paths.followed)) sorted_at_position_ = store_.position();
    }
  }
  note_stall();
  if (successor_ && is_choosing()) {
    const Position held = successor_->past_gap ? successor_->past_gap->new_after : kNoEnd;
    if (const Position next = drain_.sparing_the_pool(held, false); next < held)
      successor_->past_gap = {.lineage = store_.lineage(), .new_after = next};
  }
  // Nothing that an admission is about to show may expire or be discarded.
  const bool is_breaking = record_.pending_break || store_.breaks().size() < record_.breaks.size();
  if (!awaits_ruling && !is_admitting && !is_breaking) note_left_out(paths);

  if (std::exchange(digest_, 0) == 0 && awaits_ruling) saved_at_.reset();
  if (awaits_ruling || !left_.empty() ||
      (unapplied_since_ && now - *unapplied_since_ >= kSharedAfter)) {
    const auto ends_a_run = [this](const auto& span) {
      return pool_.tree().ends_a_run(span.first);
    };
    const size_t runs = std::ranges::count_if(pool_.tree().spans(), ends_a_run);
    digest_ = checksum(tagged::encode(PoolSurvey::Reply{.names = shared_names()}),
                       runs * 1000 + forks_.heads().all().size()) |
              1;
  }
}

// The drain offers only files, so it knows nothing of these yet.
bool Histories::has_unsaved(const Landmarks& followed) const {
  return std::ranges::any_of(pool_.tree().spans(), [&](const auto& entry) {
    const TreeSpan& span = entry.second;
    return !span.file && !span.is_held && followed.contains(span.last) &&
           span.last.position > store_.applied().position &&
           store_.wants(span.range(), SpanKind::live);
  });
}

// A span that the store cannot take is given up like one that never came.
void Histories::note_stall() {
  if (!successor_ || !successor_->old || successor_->old_gaps) return;
  const Range rest{store_.history().newest().era().reach(), successor_->old->head.position};
  if (rest.last <= rest.after) return;
  if (is_choosing() && at_rest()) stalled_at_ = store_.position();
  if (stalled_at_ == store_.position())
    successor_->old_gaps = {store_.shown(rest.after), store_.shown(rest.last)};
}

Landmarks Histories::discarded_ends() const {
  return pool_.tree().proved_by({record_.discarded.begin(), record_.discarded.end()});
}

bool Histories::was_discarded(const SpanId& span) const {
  return deleted_.contains(span.last()) || std::ranges::count(record_.discarded, span.last()) > 0;
}

void Histories::note_left_out(const ForkWatch::Paths& paths) {
  std::vector<PoolName> left = drain_.left_out(paths.followed);
  // They expire with what was newest when the last of them came. A replica that is still copying
  // the chain cannot tell what that is.
  if (std::exchange(memory_.left_count, left.size()) < left.size()) memory_.left_at = kNoEnd;
  if (memory_.left_at == kNoEnd && newest_) memory_.left_at = *newest_;
  const Boundary& floor = store_.floor();
  const bool have_expired = floor.hash != 0 && store_.shown(floor.position) > memory_.left_at;
  const Landmarks discarded = discarded_ends();
  const auto doomed = std::ranges::stable_partition(
      left, [&](const PoolName& name) { return !have_expired && !discarded.contains(name.last); });
  if (deleted_.size() >= kStraysMax) deleted_.clear();
  for (const PoolName& name : doomed) {
    if (!discarded.contains(name.last)) continue;
    for (const auto& [after, last] : pool_.files().at(name).spans) deleted_.insert(last);
  }
  pool_.remove({doomed.begin(), doomed.end()});
  left.erase(doomed.begin(), doomed.end());
  left_since_ =
      left.empty() ? std::optional<Duration>() : left_since_.value_or(environment_.runtime.now());
  // While the store takes one file after another, there is always one that it has just taken.
  // But a file that was left out stays so until it is removed. Each merge of another history's
  // spans at its positions would otherwise hide it from `admit` for a moment.
  std::erase_if(left, [this](const PoolName& name) {
    return !left_files_.contains(name) && pool_.may_be_covered(name);
  });
  left_files_ = {left.begin(), left.end()};

  std::map<Landmark, LeftRun> runs;  // by their last boundary
  for (const PoolName& name : left) {
    const auto earlier = runs.extract(name.after);
    LeftRun& run = runs[name.last];
    run = {earlier ? earlier.mapped().after : name.after.position, name.last,
           run.bytes + (earlier ? earlier.mapped().bytes : 0) + pool_.files().at(name).size_bytes};
  }
  left_.clear();
  for (const auto& [last, run] : runs) {
    if (left_.size() < kLeftRunsMax) left_.push_back(run);
  }
  plan_admission_of(std::move(left), paths.followed);
}

void Histories::plan_admission_of(std::vector<PoolName> left, const Landmarks& followed) {
  if (left == planned_for_) return;
  admissible_.clear();
  planned_for_.clear();
  if (left.empty() || planning_ || forks_.hears_another() || !may_admit(store_)) return;
  planning_ = true;
  planned_for_ = left;
  environment_.runtime.offload(
      {"office-admissions", Priority::bulk},
      plan_admission(std::move(left), store_, forks_.heads(), pool_.tree(), followed),
      lifetime_.guard([this](Result<AdmissionPlan> plan) {
        planning_ = false;
        if (!plan.ok() || planned_for_.empty()) return planned_for_.clear();
        admissible_ = std::move(plan->runs);
        pool_.remove(std::move(plan->needless));
      }));
}

bool Histories::at_rest() const {
  if (!is_choosing()) return !drain_.is_offering();
  return sorted_at_position_ == store_.position() && drain_.is_done() && !copier_.lags();
}

std::vector<PoolName> Histories::shared_names(bool with_held) const {
  std::vector<PoolName> names;
  for (const auto& [name, file] : pool_.files()) {
    if (with_held || forks_.fork() || !pool_.tree().is_held(name.last)) names.push_back(name);
  }
  return names;
}

Result<PoolSurvey::Reply> Histories::answer(const PoolSurvey& survey) {
  if (survey.placement_version != record_.placement.version) {
    return unavailable("it has another placement of {}", store_.source());
  }
  PoolSurvey::Reply reply{forks_.signed_heads(), shared_names(survey.with_held)};
  // A peer that has deleted the rest of a run could not tell that this part was discarded.
  if (!record_.discarded.empty() && !forks_.fork() && !record_.pending_break) {
    const Landmarks discarded = discarded_ends();
    const Landmarks followed = forks_.paths().followed;
    std::erase_if(reply.names, [&](const PoolName& name) {
      return discarded.contains(name.last) && !followed.contains(name.last) &&
             !pool_.tree().is_held(name.last);
    });
  }
  if (!survey.with_held) return reply;
  // A replica that takes no more must name the last of what it took.
  if (is_closed_ && !pool_.is_current()) return unavailable("its pool is being written");
  pool_.build_tree();
  std::ranges::copy(pool_.held_names(is_closed_), std::back_inserter(reply.names));
  return reply;
}

PoolMemory Histories::memory() const {
  return {forks_.signed_heads(), memory_.left_count, memory_.left_at};
}

void Histories::save() {
  saved_at_ = environment_.runtime.now();
  PoolMemory state = memory();
  std::string bytes = tagged::encode(state);
  if (bytes == saved_ || std::exchange(saving_, true)) return;
  environment_.runtime.offload(
      "office-heads",
      [&fs = environment_.fs, state = std::move(state),
       path = PoolMemory::path_in(store_.history().context().options.folder)] {
        if (!fs.list(folder_of(path)).ok()) WEIR_TRY(fs.make_folder(folder_of(path)));
        return save_state(fs, path, state);
      },
      lifetime_.guard([this, bytes = std::move(bytes)](const Status& status) mutable {
        saving_ = false;
        saved_ = status.ok() ? std::move(bytes) : "";
      }));
}

bool Histories::has_left_out() const {
  return !forks_.fork() && !is_choosing() && !left_.empty() && left_since_ &&
         environment_.runtime.now() - *left_since_ >= kLeftOutAfter;
}

std::vector<PoolName> Histories::left_out() const {
  if (forks_.fork() || is_choosing()) return {};
  const ForkWatch::Paths paths = forks_.paths();
  std::vector<PoolName> names = drain_.left_out(paths.followed);
  // The others may only have been applied a moment ago.
  std::erase_if(names, [&](const PoolName& name) {
    return !has_left_out() &&
           (paths.followed.contains(name.last) || !paths.others.contains(name.last));
  });
  return names;
}

std::optional<Alarm> Histories::left_out_alarm() const {
  if (!has_left_out()) return std::nullopt;
  return Alarm{
      "spans_left_out",
      fmt::format("{} keeps {} from a history that it does not show", store_.source(),
                  describe(left_)),
      fmt::format("To have queries show those samples, run `weir source admit {0} --reason ...`. "
                  "If nobody needs them, run `weir source discard {0} --reason ...`. To look at "
                  "them first, back up the office, and restore what that puts in earlier/ on a "
                  "spare office, with as many nodes as this one and no way to reach it.",
                  store_.source())};
}

void Histories::add_to(ReplicaReport& report, std::vector<Alarm>& alarms) const {
  const Duration now = environment_.runtime.now();
  const std::string& source = store_.source();
  report.fork = forks_.fork();
  report.takes_all = forks_.fork() || is_choosing() || forks_.hears_another();
  report.pool_digest = digest_;
  report.lacks_pools = lacks_pools_;
  report.pool_is_full = pool_.is_full();
  report.choices = choices_;
  report.further_successors = further_successors_;
  if (forks_.fork()) {
    std::vector<Range> ranges;
    for (const auto& [name, file] : pool_.files())
      ranges.push_back({name.after.position, name.last.position});
    for (const Range& run : joined(std::move(ranges))) report.pooled.append(run);
  } else if (has_left_out()) {
    report.left_out = left_;
  }
  if (!forks_.fork()) report.admissible = admissible_;
  if (full_at_ && now - *full_at_ < kFullShownFor) {
    alarms.push_back(
        {"pool_full",
         fmt::format("spans of another history of {} find no room, and are not kept", source),
         "Stop the plant that should not be sending, and rule on the fork. A plant that is "
         "followed "
         "sends its spans again. To keep more, free some disk or raise office.held_max."});
  }
}

}  // namespace weir::office
