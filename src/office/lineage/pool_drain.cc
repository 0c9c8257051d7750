#include "office/lineage/pool_drain.h"

#include <algorithm>

#include "store/lineage/admitted_runs.h"
#include "store/lineage/history.h"

namespace weir::office {

using namespace storage;

namespace {

constexpr Duration kOfferAgainAfter = 2s;

// Whether the store might take the same span later, since the error is not the span's own.
bool may_pass(const Status& error) {
  return !absl::IsInvalidArgument(error) && !absl::IsFailedPrecondition(error);
}

}  // namespace

bool PoolDrain::clear_store(const ForkWatch::Paths& paths, bool strictly) {
  const auto is_stray = [&](const Landmark& last) {
    return !paths.followed.contains(last) && (strictly || paths.others.contains(last));
  };
  const Position reach = store_.history().newest().era().reach();
  Landmarks strays;
  for (const auto& [last, span] : pool_.tree().spans()) {
    if (span.is_held && last.position > reach && is_stray(last)) strays.insert(last);
  }
  if (strays.empty()) return false;
  store_.pool_held([&](const SpanHeader& held) { return strays.contains(held.last.landmark()); });
  return true;
}

SpanIngester* PoolDrain::admitted_era() const {
  const size_t era = store_.complete_through().era;
  if (run_shown_by(era, store_.breaks()) == nullptr) return nullptr;
  return store_.history().ingesters()[era].get();
}

bool PoolDrain::wants(Range range, SpanKind kind) const {
  if (admitted_ != nullptr) return admitted_->era().wants(range, kind);
  return range.last > store_.applied().position && store_.wants(range, kind);
}

// A file that retention has thinned comes only from a peer's store, with all that goes with it.
std::optional<Position> PoolDrain::wanted_after(const PoolName& name, const Pool::File& file,
                                                const Landmarks& followed) const {
  if (file.is_thinned) return std::nullopt;
  // An earlier era would take it cut at the parting, and so across a seal of its own history.
  if (file.is_compacted && admitted_ == nullptr &&
      store_.complete_through().era < store_.breaks().size())
    return std::nullopt;
  for (const auto& [after, last] : file.spans) {
    if (followed.contains(last) && wants({after.position, last.position}, name.kind)) {
      return after.position;
    }
  }
  return std::nullopt;
}

std::vector<PoolName> PoolDrain::left_out(const Landmarks& followed) const {
  std::vector<PoolName> names;
  for (const auto& [name, file] : pool_.files()) {
    const bool is_ahead =
        followed.contains(name.last) && name.last.position > store_.applied().position;
    if (!pool_.tree().is_held(name.last) && (!is_ahead || unfit_.contains(name)))
      names.push_back(name);
  }
  return names;
}

void PoolDrain::drain(const Landmarks& followed) {
  if (offering_) return;
  const Duration now = runtime_.now();
  std::erase_if(retry_at_, [&](const auto& retry) { return now >= retry.second; });
  queue_.clear();
  admitted_ = admitted_era();
  has_more_ = false;
  beyond_gap_.clear();
  for (const auto& [name, file] : pool_.files()) {
    const std::optional<Position> after = wanted_after(name, file, followed);
    if (unfit_.contains(name) || !after) continue;
    if (*after > store_.history().newest().era().reach()) {
      Position& first = beyond_gap_.try_emplace(name.kind, *after).first->second;
      first = std::min(first, *after);
    }
    if (!retry_at_.contains(name)) queue_.push_back(name);
    // A span beyond a gap may have to wait until the gap has been passed, wherever its file begins.
    has_more_ |= !queue_.empty() || *after <= store_.applied().position;
  }
  if (has_more_) followed_ = followed;
  // A sealed span may have the names that the ticks before it would otherwise go without.
  if (admitted_ != nullptr) {
    std::ranges::stable_partition(
        queue_, [](const PoolName& name) { return name.kind == SpanKind::sealed; });
  }
  offer_next();
}

// The next break has the boundary at which the run ends.
bool PoolDrain::drain_admitted() {
  if (!is_admitting()) return false;
  if (const size_t era = store_.complete_through().era; era < store_.breaks().size()) {
    drain(pool_.tree().proved_by({store_.breaks()[era].old_end()}));
  }
  return true;
}

Position PoolDrain::sparing_the_pool(Position new_after, bool only_sealed) const {
  for (const auto& [kind, after] : beyond_gap_) {
    if (after > store_.applied().position && (kind == SpanKind::sealed || !only_sealed))
      new_after = std::min(new_after, after);
  }
  return new_after;
}

void PoolDrain::offer_next() {
  const auto is_needless = [this](const PoolName& name) {
    const auto file = pool_.files().find(name);
    return file == pool_.files().end() || !wanted_after(name, file->second, followed_);
  };
  while (!queue_.empty() && is_needless(queue_.front())) queue_.pop_front();
  offering_ = !queue_.empty();
  if (!offering_) return;
  const PoolName name = queue_.front();
  queue_.pop_front();
  auto done =
      lifetime_.guard([this, name](const Result<Verdict>& verdict) { offered(name, verdict); });
  if (name.kind == SpanKind::live) return offer_live(name, std::move(done));
  const std::string path = pool_.folder()->path_of(name);
  const Range range{name.after.position, name.last.position};
  if (admitted_ != nullptr)
    return store_.history().offer_file(*admitted_, path, range, std::move(done));
  files_.offer(path, range, SealFiles::By::link, std::move(done));
}

void PoolDrain::offer_live(const PoolName& name, Callback<Result<Verdict>> done) {
  runtime_.offload(
      store_.history().context().lanes.live,
      [folder = pool_.folder(), name] { return folder->open(name); },
      lifetime_.guard([this, done = std::move(done)](Result<std::vector<SpanPtr>> spans) mutable {
        if (!spans.ok()) return done(spans.status());
        std::erase_if(*spans, [this](const SpanPtr& span) {
          return !followed_.contains(span->header().last.landmark()) ||
                 !wants(range_of(span->header()), SpanKind::live);
        });
        if (spans->empty()) return done(Verdict::hold);
        // The first refusal stands for all, or else the last outcome.
        const auto outcome = std::make_shared<Result<Verdict>>(Verdict::hold);
        const auto note = [outcome](const Result<Verdict>& verdict) {
          if (outcome->ok() && **outcome != Verdict::fork) *outcome = verdict;
        };
        const auto offer = [this](const SpanPtr& span, Callback<Result<Verdict>> then) {
          admitted_ != nullptr ? admitted_->offer(*span->bytes(), {}, std::move(then))
                               : store_.offer(*span->bytes(), std::move(then));
        };
        for (const SpanPtr& span : std::span(*spans).first(spans->size() - 1)) offer(span, note);
        offer(spans->back(),
              [note, outcome, done = std::move(done)](const Result<Verdict>& verdict) mutable {
                note(verdict);
                done(*outcome);
              });
      }));
}

void PoolDrain::offered(const PoolName& name, const Result<Verdict>& verdict) {
  const auto file = pool_.files().find(name);
  if (file != pool_.files().end() && wanted_after(name, file->second, followed_)) {
    retry_at_[name] = runtime_.now() + kOfferAgainAfter;
    // Those further on would find no room either, and each offer reads a whole file.
    if (verdict.ok() && *verdict == Verdict::discard && admitted_ == nullptr) {
      for (const PoolName& further : std::exchange(queue_, {}))
        retry_at_[further] = retry_at_[name];
    }
  }
  if (absl::IsDataLoss(verdict.status())) {
    // If the file has rotted, a peer's copy will come under the same name.
    return runtime_.offload(
        store_.history().context().lanes.files,
        [folder = pool_.folder(), name] { return folder->scrub(name); },
        lifetime_.guard([this, name](const Status& checked) {
          if (checked.ok()) unfit_.insert(name);
          offer_next();
        }));
  }
  const bool is_fork = verdict.ok() && *verdict == Verdict::fork;
  if (is_fork || (!verdict.ok() && !may_pass(verdict.status()))) unfit_.insert(name);
  if (is_fork && admitted_ == nullptr) refused_({name.after.position, name.last.position});
  offer_next();
}

}  // namespace weir::office
