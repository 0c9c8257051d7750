#include "store/lineage/history.h"

#include "base/damage.h"
#include "base/log.h"
#include "store/common/parting.h"
#include "store/lineage/admitted_runs.h"
#include "store/lineage/cut_span.h"
#include "store/lineage/late_file.h"
#include "store/pool/pool_folder.h"

namespace weir::storage {
namespace {

std::shared_ptr<SegmentFolder> folder_of_era(FileSystem& fs, const StoreOptions& options,
                                             const std::vector<LineageBreak>& breaks, size_t era) {
  const LineageBreak* facts = era == 0 ? nullptr : &breaks[era - 1];
  return std::make_shared<SegmentFolder>(fs, options.folder + "/" + era_folder_name(era, facts),
                                         options.cold);
}

// The live spans that are held from `from` on. They have no file to hand down.
std::vector<SharedBytes> live_spans_held(const Era& era, Position from) {
  std::vector<SharedBytes> spans;
  for (auto next = era.entries().upper_bound(from); next != era.entries().end(); ++next) {
    const Stored& stored = next->second.stored;
    if (!stored.file && stored.range().after >= from) spans.push_back(*stored.span->bytes());
  }
  return spans;
}

// Spans that were held beyond a skipped gap are the new era's first. Safe to repeat.
Status hand_down(FileSystem& fs, const StoreOptions& options,
                 const std::vector<LineageBreak>& breaks, size_t era) {
  const LineageBreak& facts = breaks[era - 1];
  if (!goes_on_past_a_gap(facts)) return ok();
  return folder_of_era(fs, options, breaks, era)
      ->inherit(*folder_of_era(fs, options, breaks, era - 1), facts.new_after);
}

Result<History::Opened> open_era(FileSystem& fs, const StoreOptions& options,
                                 const std::vector<LineageBreak>& breaks, size_t era) {
  OpenedEra opened{.folder = folder_of_era(fs, options, breaks, era)};
  if (options.journal) {
    opened.journal =
        std::make_shared<Journal>(fs, opened.folder->journal_folder(), options.cut_at_bad_sector);
  }
  const bool partial = era > 0 && breaks[era - 1].new_after.value > 0;
  WEIR_ASSIGN(opened.recovered, opened.folder->recover(opened.journal.get(), partial));
  std::shared_ptr<ResolvedSpans> resolved;
  if (era > 0 && breaks[era - 1].stretch_end() > breaks[era - 1].shared_through) {
    const std::string name = era_folder_name(era, &breaks[era - 1]);
    WEIR_ASSIGN(resolved, ResolvedSpans::open(fs, options.folder + "/" + name + "/resolved"));
  }
  return History::Opened{std::move(opened), std::move(resolved)};
}

}  // namespace

// Another history may also begin beyond the old one's end, if its plant has expired the rest.
bool goes_on_past_a_gap(const LineageBreak& facts) {
  return facts.skips_a_gap() && facts.log_time == 0ns;
}

Result<std::vector<LineageBreak>> read_breaks(FileSystem& fs, const std::string& folder) {
  const std::string path = folder + "/" + kBreaksFileName;
  const Result<std::string> bytes = read_replicated_file(fs, path);
  if (absl::IsNotFound(bytes.status())) return std::vector<LineageBreak>();
  WEIR_TRY(bytes.status());
  Result<std::vector<LineageBreak>> breaks = decode_breaks(*bytes);
  if (breaks.ok()) return breaks;
  if (!absl::IsDataLoss(breaks.status())) return at(path, breaks.status());
  log::warning("{} is damaged, and must come from a peer", path);
  return std::vector<LineageBreak>();
}

std::string era_folder_name(size_t era, const LineageBreak* facts) {
  if (!facts) return "era-0";
  return fmt::format("era-{}-{:016x}-{}", era, facts->lineage, facts->new_after);
}

History::History(Environment environment, StoreOptions options)
    : context_{environment.runtime, environment.fs, std::move(options)} {
  context_.changed = [this] { announce_change(); };
  if (context_.options.journal) {
    context_.pool = std::make_shared<PoolFolder>(context_.fs, context_.options.folder);
  }
}

History::~History() {
  for (const auto& resolved : resolved_) {
    if (resolved) resolved->abandon();
  }
}

Result<std::unique_ptr<History>> History::open(Environment environment,
                                               const StoreOptions& options) {
  FileSystem& fs = environment.fs;
  WEIR_TRY(fs.make_folder(options.folder));
  WEIR_TRY(fs.sync_folder(options.folder));
  WEIR_ASSIGN(const std::vector<LineageBreak> breaks, read_breaks(fs, options.folder));
  for (size_t era = 1; era <= breaks.size(); ++era) WEIR_TRY(hand_down(fs, options, breaks, era));

  auto history = std::make_unique<History>(environment, options);
  for (size_t era = 0; era <= breaks.size(); ++era) {
    WEIR_ASSIGN(Opened opened, open_era(fs, options, breaks, era));
    history->begin_era(std::move(opened), era == 0 ? nullptr : &breaks[era - 1]);
  }
  return history;
}

void History::begin_era(Opened opened, const LineageBreak* facts) {
  resolved_.push_back(std::move(opened.resolved));
  if (!facts) {
    offsets_.push_back(0);
    ingesters_.push_back(
        std::make_unique<SpanIngester>(context_, 0, Position{}, std::move(opened.era)));
    return;
  }
  newest().close(facts->old_last);
  const Position start = std::max(facts->old_last + offsets_.back() + 1, facts->new_after);
  offsets_.push_back(start - facts->new_after);
  breaks_.push_back(*facts);
  Forerunner forerunner{&newest().era(), Position{UINT64_MAX}};
  if (!goes_on_past_a_gap(*facts) && facts->shared_era < ingesters_.size()) {
    forerunner = {&ingesters_[facts->shared_era]->era(), facts->shared_through};
  }
  if (facts->resumes) {
    forerunner.shared_through = Position{UINT64_MAX};
    const uint64_t hash = breaks_.at(facts->shared_era).old_hash;
    forerunner.resumed_hash = hash != 0 ? hash : forerunner.era->origin_hash();
  }
  if (facts->admitted) forerunner.shared_series = facts->admitted->shared_series;
  for (const size_t run : eras_of_earlier_runs(breaks_.size(), breaks_))
    forerunner.runs.push_back(&ingesters_[run]->era());
  std::ranges::stable_sort(forerunner.runs, {}, &Era::origin);
  ingesters_.push_back(std::make_unique<SpanIngester>(context_, facts->lineage, facts->new_after,
                                                      std::move(opened.era), forerunner));
}

void History::add_break(uint64_t breaks_before, LineageBreak facts, Callback<Status> done) {
  if (breaks_before < breaks_.size()) return done(ok());
  if (breaks_before > breaks_.size() || breaking_) {
    return done(unavailable("an earlier lineage break is not recorded yet"));
  }
  if (facts.old_last < newest().era().origin() || facts.old_last.value >= uint64_t{1} << 56 ||
      facts.new_after.value >= uint64_t{1} << 56) {
    return done(
        invalid("no lineage can end at {} and go on after {}", facts.old_last, facts.new_after));
  }
  breaking_ = true;
  // What is held beyond the old history's end has no place in it. Past a skipped gap it goes on.
  const auto is_left_out = [facts](const SpanHeader& held) {
    return held.after.position >= facts.old_last &&
           !(goes_on_past_a_gap(facts) && held.after.position >= facts.new_after);
  };
  newest().pool_held(
      [this, facts, done = std::move(done)](const Status& pooled) mutable {
        breaking_ = pooled.ok();
        pooled.ok() ? write_break(std::move(facts), std::move(done)) : done(pooled);
      },
      is_left_out);
}

void History::write_break(LineageBreak facts, Callback<Status> done) {
  std::vector<LineageBreak> breaks = breaks_;
  breaks.push_back(facts);
  // On this lane it comes after any removal of held spans, which it would otherwise hand down.
  context_.runtime.offload(
      context_.lanes.live,
      [&fs = context_.fs, options = context_.options, breaks]() -> Result<Opened> {
        WEIR_TRY(publish_file(fs, options.folder + "/" + kBreaksFileName, encode_breaks(breaks)));
        WEIR_TRY(hand_down(fs, options, breaks, breaks.size()));
        return open_era(fs, options, breaks, breaks.size());
      },
      lifetime_.guard(
          [this, facts = std::move(facts), done = std::move(done)](Result<Opened> opened) mutable {
            breaking_ = false;
            if (!opened.ok()) return done(opened.status());
            std::vector<SharedBytes> live;
            if (goes_on_past_a_gap(facts)) live = live_spans_held(newest().era(), facts.new_after);
            begin_era(*std::move(opened), &facts);
            for (SharedBytes& span : live) {
              newest().offer(std::move(span), Position{}, [](const Result<Verdict>&) {});
            }
            announce_change();
            done(ok());
          }));
}

// Each history names the earlier one that it parted from, so they form a tree. Two of them share
// what every step of the way between them does.
Position History::shared_with_newest(size_t era) const {
  // An era that has lost all its files knows no lineage, and then the breaks alone tell.
  const uint64_t own = ingesters_[era]->era().lineage();
  Position shared{UINT64_MAX};
  for (size_t other = breaks_.size(); other != era;) {
    if (other < era) std::swap(other, era);
    const LineageBreak& facts = breaks_[--other];
    if (own != 0 && facts.lineage != own) return {};
    if (goes_on_past_a_gap(facts)) continue;
    shared = std::min(shared, facts.shared_through);
    other = std::min<size_t>(other, facts.shared_era);
  }
  return shared;
}

Position History::whole_after(size_t era) const {
  if (era == 0) return {};
  const LineageBreak& facts = breaks_[era - 1];
  if (facts.new_after > facts.shared_through || era > working_era()) return facts.new_after;
  return std::min(facts.new_after, whole_after(std::min<size_t>(facts.shared_era, era - 1)));
}

SpanIngester* History::taker_of(Range range) const {
  const bool newest_wants = newest().era().wants(range, SpanKind::sealed);
  for (size_t index = 0; index < breaks_.size() && index <= working_era(); ++index) {
    const Era& era = ingesters_[index]->era();
    const Range shared{range.after, std::min(range.last, shared_with_newest(index))};
    // Only a gap takes part of a span, and it comes first: the newest era takes the span in which
    // the two parted only once the earlier ones are whole.
    const bool fits = shared == range ? !newest_wants : shared.last > era.applied().position();
    if (fits && range.after >= era.origin() && era.wants(shared, SpanKind::sealed))
      return ingesters_[index].get();
  }
  return &newest();
}

// Up to the end of the stretch nothing in the era tells the two histories apart, and beyond it the
// old one's rows would count as new. So the span that crosses it is looked up.
void History::offer(SharedBytes bytes, SpanIngester::Done done) {
  screen([bytes] { return Span::open(bytes); },
         [&ingester = newest(), bytes,
          done = std::move(done)](std::optional<Result<Verdict>> refusal) mutable {
           refusal ? done(*std::move(refusal))
                   : ingester.offer(std::move(bytes), Position{}, std::move(done));
         });
}

void History::offer(SpanIngester& ingester, const Draft& draft, Range range,
                    SpanIngester::Done done) {
  auto screened = [this, &ingester, draft, range,
                   done = std::move(done)](std::optional<Result<Verdict>> refusal) mutable {
    if (&ingester != taker_of(range)) refusal = Verdict::discard;
    // A conflict in an earlier era says nothing against the history that is followed now.
    if (&ingester != &newest()) {
      done = [done = std::move(done)](const Result<Verdict>& verdict) mutable {
        done(verdict.ok() && *verdict == Verdict::fork ? Verdict::discard : verdict);
      };
    }
    if (!refusal) return offer_shared_part(ingester, draft, range, std::move(done));
    context_.runtime.on_lane(context_.lanes.files,
                             [folder = ingester.folder(), draft] { folder->discard(draft); });
    done(*std::move(refusal));
  };
  // An earlier era takes nothing from beyond the parting, so there is nothing to look up.
  if (&ingester != &newest()) return screened(std::nullopt);
  screen([file = draft.file] { return Span::open(file); }, std::move(screened));
}

void History::offer_shared_part(SpanIngester& ingester, const Draft& draft, Range range,
                                SpanIngester::Done done) {
  const auto found = std::ranges::find(ingesters_, &ingester, &std::unique_ptr<SpanIngester>::get);
  const Position shared = shared_with_newest(found - ingesters_.begin());
  if (range.last <= shared) return offer_thinned_alike(ingester, draft, range, std::move(done));
  context_.runtime.offload(
      context_.lanes.install[0],
      [folder = ingester.folder(), draft, shared] { return cut_span(*folder, draft, shared); },
      lifetime_.guard([this, &ingester, part = Range{range.after, shared},
                       done = std::move(done)](const Result<Draft>& cut) mutable {
        cut.ok() ? offer_thinned_alike(ingester, *cut, part, std::move(done)) : done(cut.status());
      }));
}

void History::offer_thinned_alike(SpanIngester& ingester, const Draft& draft, Range range,
                                  SpanIngester::Done done) {
  if (const Status known = check_thinning_is_known(*this, ingester, range); !known.ok()) {
    context_.runtime.on_lane(context_.lanes.files,
                             [folder = ingester.folder(), draft] { folder->discard(draft); });
    return done(known);
  }
  std::optional<PastThinning> past = PastThinning::after(*this, ingester, range);
  if (!past) return ingester.offer_seal(draft, range, std::move(done));
  context_.runtime.offload(
      context_.lanes.install[0],
      [past = *std::move(past), folder = ingester.folder(), draft] {
        return past.apply(*folder, draft);
      },
      lifetime_.guard([&ingester, done = std::move(done)](Result<Draft> thinned) mutable {
        if (!thinned.ok()) return done(thinned.status());
        ingester.offer(*std::move(thinned), Position{}, std::move(done));
      }));
}

void History::offer_file(SpanIngester& ingester, const std::string& path, Range range,
                         SpanIngester::Done done) {
  context_.runtime.offload(
      context_.lanes.install[0],
      [folder = ingester.folder(), path] { return folder->link_draft(path); },
      lifetime_.guard(
          [this, &ingester, range, done = std::move(done)](const Result<Draft>& draft) mutable {
            if (!draft.ok()) return done(draft.status());
            offer_thinned_alike(ingester, *draft, range, std::move(done));
          }));
}

// Gives the outcome for a span that the newest era must not even see.
void History::screen(absl::AnyInvocable<Result<SpanPtr>()> open,
                     Callback<std::optional<Result<Verdict>>> then) {
  const Position parted = breaks_.empty() ? Position{} : breaks_.back().doubted_through;
  if (parted == Position{} || parted == Position{UINT64_MAX} ||
      newest().era().applied().position() > parted) {
    return then(std::nullopt);
  }
  context_.runtime.offload(
      context_.lanes.live,
      [open = std::move(open), parted, snapshot = snapshot(),
       shared_era = breaks_.back().shared_era,
       whole = working_era() == breaks_.size()]() mutable -> std::optional<Result<Verdict>> {
        const Result<SpanPtr> span = open();
        if (!span.ok() || !range_of((*span)->header()).covers({parted, parted + 1})) {
          return std::nullopt;
        }
        // What the old history lacks here comes from a peer, and so does this span.
        if (!whole) return Verdict::discard;
        const Landmark last = (*span)->header().last.landmark();
        const Result<Parting> parting = snapshot->parting_from((*span)->header().lineage, {last});
        if (!parting.ok()) return parting.status();
        if (parting->shared == last && parting->era == shared_era) return Verdict::fork;
        return std::nullopt;
      },
      lifetime_.guard(std::move(then)));
}

void History::announce_change() {
  snapshots_.forget();
  if (std::exchange(announcing_, true)) return;
  context_.runtime.post(lifetime_.guard([this] { announcing_ = false; }));
  // A task each, since a listener may destroy the store.
  for (const auto& listener : listeners_) context_.runtime.post(lifetime_.guard(listener));
}

Range History::doubted(size_t era) const {
  if (!resolved_[era]) return {};
  const LineageBreak& facts = breaks_[era - 1];
  if (facts.seam) {
    return {facts.shared_through, snapshots_.end_of_seam(era).value_or(facts.seam->through)};
  }
  const Position earlier_end =
      std::ranges::max(std::span(breaks_).first(era), {}, &LineageBreak::old_last).old_last;
  return {facts.shared_through, std::min(facts.doubted_through, earlier_end)};
}

size_t History::working_era() const {
  size_t era = 0;
  while (ingesters_[era]->era().complete()) ++era;
  return era;
}

size_t History::first_kept_era() const {
  size_t era = working_era();
  while (era > 0 && ingesters_[era]->era().floor().position() == ingesters_[era]->era().origin())
    --era;
  return era;
}

// The shown position after which the era's stretch depends on the earlier eras. A seam among those
// depends on what follows its own parting.
Position History::held_after(size_t era) const {
  const auto parting = [&](const LineageBreak& facts) {
    return shown(facts.shared_era, facts.shared_through);
  };
  Position after = parting(breaks_[era - 1]);
  for (size_t earlier = era - 1; earlier > 0 && breaks_[era - 1].seam; --earlier) {
    const LineageBreak& facts = breaks_[earlier - 1];
    const Position end = std::min(facts.stretch_end(), breaks_[earlier].old_last);
    const bool parts_at_its_end = facts.admitted && shown(earlier, end) == after;
    const bool goes_on = continues_a_seam(breaks_[earlier]) && shown(earlier, end) >= after;
    if (goes_on ||
        (end > facts.shared_through && (shown(earlier, end) > after || parts_at_its_end))) {
      after = std::min(after, parting(facts));
    }
  }
  return after;
}

// The last later era whose doubted stretch is compared with this position. All such positions age
// from that break on, and so expire together with the stretch: if some went first, either its
// repeats or the rows that it has corrected or deleted would come back.
std::optional<size_t> History::last_doubting(size_t era, Position plant_position) const {
  for (size_t later = breaks_.size(); later > era; --later) {
    const LineageBreak& facts = breaks_[later - 1];
    if (facts.stretch_end() > facts.shared_through &&
        shown(era, plant_position) > held_after(later)) {
      return later;
    }
  }
  return std::nullopt;
}

// The log time at which the era's history was chosen. Giving up a gap chooses none.
Duration History::ruled_at(size_t era) const {
  while (era > 1 && goes_on_past_a_gap(breaks_[era - 1])) --era;
  return breaks_[era - 1].log_time;
}

// After a fork, an era may begin with times that an earlier one has counted already, or that passed
// before the ruling.
Duration History::ages_rows_from(size_t era) const {
  Duration from = era > 0 ? ruled_at(era) : Duration::min();
  for (const auto& earlier : std::span(ingesters_).first(era)) {
    if (earlier->era().lineage() != ingesters_[era]->era().lineage()) continue;
    from = std::max(from, earlier->era().applied().boundary.log_time);
  }
  return from;
}

// Each lineage has a log time of its own, so an age adds up the eras since.
Duration History::age_at(size_t era, const SpanHeader& header, size_t last_era,
                         Duration log_time) const {
  const auto passed_since = [&](size_t index, Duration since) {
    const Era& spans = ingesters_[index]->era();
    const Duration until = index == last_era ? log_time : spans.applied().boundary.log_time;
    return std::max(until - std::max(since, ages_rows_from(index)), Duration{});
  };
  const std::optional<size_t> held_by = last_doubting(era, header.last.position);
  Duration age = passed_since(era, header.last.log_time);
  Duration age_at_break{};  // what had expired by then stays so
  for (size_t later = era + 1; later <= last_era; ++later) {
    if (later == held_by) age_at_break = std::exchange(age, {});
    const Era& spans = ingesters_[later]->era();
    // Even an empty era may have had a standstill.
    age +=
        passed_since(later, spans.applied().position() == spans.floor().position()
                                ? spans.applied().boundary.log_time
                                : spans.entries().begin()->second.stored.header().after.log_time);
  }
  return std::max(age, age_at_break);
}

Position History::shown(size_t era, Position plant_position) const {
  return plant_position + offsets_[era];
}

Position History::position() const {
  const size_t era = working_era();
  return shown(era, ingesters_[era]->era().applied().position());
}

}  // namespace weir::storage
