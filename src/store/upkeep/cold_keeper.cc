#include "store/upkeep/cold_keeper.h"

#include <ranges>

#include "base/log.h"
#include "store/cold/cold_file.h"
#include "store/upkeep/cold_sweep.h"
#include "store/upkeep/file_round.h"
#include "store/upkeep/merger.h"

namespace weir::storage {
namespace {

// The plant's checksums of its newest seals are compared with the files.
constexpr uint64_t kSealsKeptHot = 8;
constexpr Duration kRestAfterFailure = 5s;
// These three are also at most `hot`.
constexpr Duration kUploaderPatience = 10min;
constexpr Duration kAlarmAfter = 5min;
constexpr Duration kQueriesEndWithin = 1h;
// Of those, between sweeps that only a pruned backup can have given work.
constexpr int kIdleSweepEvery = 6;
// Files that stay damaged are checked again, in a tenth of the time.
constexpr int kRestPerCheck = 10;
// A peer that keeps pace has reported the same erasure by then.
constexpr Duration kPeersFollowWithin = 5s;
constexpr int kFailedSweepsMax = 2;
// In one scrub period. With the default of a week, that is under 7 MB/s for each chain.
constexpr double kPatrolBytesMax = 4e12;

}  // namespace

// Two threads of each kind serve all chains of a node.
Lane ColdKeeper::lane(std::string_view name) const {
  return {fmt::format("cold-{}{}", name, checksum(context_.options.source) % 2), Priority::bulk};
}

// A resend code is given only for what all replicas lack.
void ColdKeeper::set_leave(ColdLeave leave) {
  std::erase_if(leave.damaged_at_peers, [this](Place place) {
    return place.first >= history_.ingesters().size() || stub_at(place) == nullptr;
  });
  for (const Place& place : leave.damaged_at_peers) {
    if (!leave_.damaged_at_peers.contains(place))
      check({place.first, place.second}, ColdCheck::whole);
  }
  if (leave.office != leave_.office || !leave.sweeps) early_.reset();
  leave_ = std::move(leave);
}

void ColdKeeper::advance() {
  if (making_blanks_ == 0) make_blanks();
  const std::shared_ptr<ColdStore>& cold = context_.options.cold;
  if (!cold || !cold->outage().ok() || leave_.office.empty()) return unread_.clear();
  if (!std::exchange(has_looked_for_maps_, true)) {
    check_all_that([](const Stored& stub) { return TimeMap::is_needed(stub.header()); },
                   ColdCheck::stub);
  }
  if (const uint64_t count = cold->failure_count(); std::exchange(failures_seen_, count) != count) {
    check_all_that([](const Stored& stub) { return stub.cold->take_failure(); }, ColdCheck::ends);
  }
  if (evicting_.is_free(now())) evict_next();
  if (checking_.is_free(now())) check_next();
  if (sweeping_.is_free(now()) && leave_.sweeps) sweep();
}

// ---- Evicting ----

auto ColdKeeper::next_to_evict() -> std::optional<Place> {
  for (size_t index = 0; index <= history_.working_era(); ++index) {
    const Era& era = history_.ingesters()[index]->era();
    auto& [rewrites, passed] = cold_through_[index];
    if (std::exchange(rewrites, era.rewrites()) != era.rewrites()) passed = {};
    for (auto next = era.entries().upper_bound(passed);
         next != era.entries().end() && next->first <= era.sealed().position(); ++next) {
      const auto& [last, entry] = *next;
      if (entry.stored.cold) {
        passed = last;
        continue;
      }
      const SpanHeader& header = entry.stored.header();
      const bool is_due =
          !entry.damaged && history_.shown(index, last) <= leave_.evict_through &&
          (era.complete() || header.seals_after + kSealsKeptHot <= era.sealed().seals) &&
          history_.age_of(index, header) >= context_.options.hot;
      if (is_due) return Place(index, last);
      break;
    }
  }
  return std::nullopt;
}

void ColdKeeper::make_blanks() {
  for (const auto& ingester : history_.ingesters()) {
    const Tally& files = ingester->era().readable();
    if (files.files == files.cold_files || !ingester->folder()->lacks_blanks()) continue;
    ++making_blanks_;
    context_.runtime.offload(
        context_.lanes.files, [folder = ingester->folder()] { folder->make_blanks(); },
        lifetime_.guard([this] { --making_blanks_; }));
  }
}

// The replica that compacts also uploads. The others wait for its object, for a while.
void ColdKeeper::evict_next() {
  const std::optional<Place> place = next_to_evict();
  if (!place) {
    awaiting_upload_since_.reset();
    return failing_.reset();
  }
  SpanIngester& ingester = *history_.ingesters()[place->first];
  const Stored file = ingester.era().entries().at(place->second).stored;
  // A cold file is never compacted. One that has come back to be thinned has been so already.
  if (merger_.is_tidying() && !context_.disk_is_low && file.file->name().thinned == 0) return;
  const Duration since = awaiting_upload_since_.emplace(awaiting_upload_since_.value_or(now()));
  const bool may_upload = context_.is_first_in_line ||
                          now() - since >= std::min(kUploaderPatience, context_.options.hot);
  evicting_.busy = true;
  context_.runtime.offload(
      lane("evict"),
      [file, may_upload, folder = ingester.folder(), office = leave_.office] {
        return evict(file, *folder, office, may_upload);
      },
      lifetime_.guard([this, &ingester, file](const Result<Stored>& stub) {
        evicting_.busy = false;
        if (absl::IsNotFound(stub.status())) {
          evicting_.rest_until = now() + std::min(kRestAfterFailure, context_.options.hot / 8);
        } else if (!stub.ok()) {
          evicting_.rest_until = now() + kRestAfterFailure;
          failing_ = {failing_ ? failing_->first : now(), stub.status()};
        } else {
          failing_.reset();
          ingester.change([&](Era& era) { era.replace_by_stub(file, *stub); });
          advance();
        }
      }));
}

// ---- Checking ----

const Stored* ColdKeeper::stub_at(Place place) const {
  const Era::Entries& entries = history_.ingesters()[place.first]->era().entries();
  const auto found = entries.find(place.second);
  return found != entries.end() && found->second.stored.cold ? &found->second.stored : nullptr;
}

void ColdKeeper::check(EraPosition file, ColdCheck depth) {
  const std::pair job(Place(file.era, file.position), depth);
  const Tally& files = history_.ingesters()[file.era]->era().readable();
  if (faults_.contains(job.first) || to_check_.size() > files.cold_files) return;
  if (depth != ColdCheck::whole) return to_check_.push_back(job);
  if (std::ranges::count(to_check_, job) == 0) to_check_.push_front(job);
}

void ColdKeeper::check_all_that(absl::FunctionRef<bool(const Stored&)> needs_it, ColdCheck depth) {
  for (size_t era = 0; era < history_.ingesters().size(); ++era) {
    for (const auto& [last, entry] : history_.ingesters()[era]->era().entries()) {
      if (entry.stored.cold && needs_it(entry.stored) && !unread_.contains({era, last}))
        check({era, last}, depth);
    }
  }
}

// Reads all objects in turn, since the scrub sees only their ends.
void ColdKeeper::patrol() {
  double total_bytes = 0;
  for (const auto& ingester : history_.ingesters()) {
    total_bytes += static_cast<double>(ingester->era().readable().cold_bytes);
  }
  const Duration period = context_.options.scrub_period;
  if (!leave_.sweeps || period == 0ns || total_bytes == 0) return;
  if (!patrolled_) patrolled_ = {random_place(history_), now()};
  auto& [last, last_at] = *patrolled_;
  const auto is_stub = [](const Stored& stored) { return stored.cold != nullptr; };
  while (const std::optional<EraPosition> next = file_after(history_, last, is_stub)) {
    const Place place(next->era, next->position);
    const double share = static_cast<double>(stub_at(place)->span->size_bytes()) /
                         std::min(total_bytes, kPatrolBytesMax);
    // Time that was lost, as in an outage, is not made up for.
    const Duration length = std::chrono::ceil<Duration>(period * share);
    const Duration due = std::max(last_at + length, now() - std::min(period, kRestAfterFailure));
    if (due > now()) return;
    patrolled_ = {*next, due};
    if (!faults_.contains(place)) to_check_.emplace_back(place, ColdCheck::whole);
  }
}

void ColdKeeper::check_next() {
  if (to_check_.empty() && now() >= check_faults_at_) {
    check_faults_at_ = now() + kRestAfterFailure;
    for (const auto& [place, fault] : faults_) to_check_.emplace_back(place, fault.depth);
  }
  if (std::ranges::count(to_check_ | std::views::values, ColdCheck::whole) == 0) patrol();
  for (; !to_check_.empty() && stub_at(to_check_.front().first) == nullptr; to_check_.pop_front()) {
    faults_.erase(to_check_.front().first);
    unread_.erase(to_check_.front().first);
  }
  if (to_check_.empty()) return;
  const Place place = to_check_.front().first;
  // Sound ends must not clear a fault that has been found between them meanwhile.
  const ColdCheck depth = faults_.contains(place)
                              ? std::max(to_check_.front().second, faults_.at(place).depth)
                              : to_check_.front().second;
  to_check_.pop_front();
  SpanIngester& ingester = *history_.ingesters()[place.first];
  const Stored stub = *stub_at(place);
  checking_.busy = true;
  context_.runtime.offload(
      lane("check"),
      [stub, depth, folder = ingester.folder(), office = leave_.office,
       stages = stages_of_floors(history_, place.first, stub)]() -> Result<Stored> {
        Status checked = check_object(stub, depth);
        if (checked.ok()) return with_time_map(stub, *folder);
        if (!absl::IsDataLoss(checked)) return checked;
        const Status is_own = check_is_the_store_of(stub.cold->object().key,
                                                    *folder->cold_store()->objects(), office);
        if (!is_own.ok()) return refused("{}", message_of(is_own));
        Result<Stored> other = find_other_object(stub, *folder, office, stages);
        return other.ok() ? other : at(stub.cold->object().key, checked);
      },
      lifetime_.guard([=, this, &ingester, began = now()](const Result<Stored>& sound) {
        checking_.busy = false;
        const bool has_read = depth != ColdCheck::stub;
        if (has_read && (sound.ok() || absl::IsDataLoss(sound.status()))) unread_.erase(place);
        if (sound.ok()) {
          if (has_read && faults_.erase(place) > 0)
            ingester.change([&](Era& era) { era.set_object_lost(stub, false); });
          if (sound->span != stub.span)
            ingester.change([&](Era& era) { era.replace_by_stub(stub, *sound); });
          if (depth == ColdCheck::whole) stub.cold->forget_cached();
        } else if (absl::IsDataLoss(sound.status())) {
          note_fault(place, stub, {sound.status(), depth});
          check_faults_at_ += kRestPerCheck * (now() - began);
        } else {
          note_unread(place, depth, sound.status());
        }
        advance();
      }));
}

void ColdKeeper::note_fault(Place place, const Stored& stub, Fault fault) {
  if (!faults_.contains(place)) log::error("{}", message_of(fault.cause));
  faults_[place] = std::move(fault);
  history_.ingesters()[place.first]->change([&](Era& era) { era.set_object_lost(stub, true); });
}

// One failure may be chance, so the next try comes first. Later ones take their turn. Another
// store in this one's place has an alarm of its own.
void ColdKeeper::note_unread(Place place, ColdCheck depth, const Status& cause) {
  const auto [unread, is_new] = unread_.try_emplace(place, Unread{now()});
  unread->second.cause = cause;
  unread->second.has_failed_again = !is_new && absl::IsUnavailable(cause);
  to_check_.emplace(is_new ? to_check_.begin() : to_check_.end(), place, depth);
  checking_.rest_until = now() + kRestAfterFailure;
}

void ColdKeeper::mend(const Stored& stub, std::shared_ptr<const File> copy, Range range,
                      Callback<Status> done) {
  const auto& all = history_.ingesters();
  const auto found =
      std::ranges::find_if(all, [&](const auto& one) { return one->era().has(stub); });
  if (found == all.end()) return done(ok());
  const Place place(found - all.begin(), stub.range().last);
  if (!faults_.contains(place)) {
    note_fault(place, stub,
               {corrupt("{} is missing from the cold store", stub.cold->object().key)});
  }
  context_.runtime.offload(
      lane("check"),
      [folder = (*found)->folder(), copy = std::move(copy)]() -> Result<Draft> {
        WEIR_ASSIGN(Draft draft, folder->begin_draft());
        Status copied = copy_bytes(*copy, *draft.file);
        if (copied.ok()) return draft;
        folder->discard(draft);
        return copied;
      },
      lifetime_.guard([this, &ingester = **found, range,
                       done = std::move(done)](const Result<Draft>& draft) mutable {
        if (!draft.ok()) return done(draft.status());
        history_.offer_thinned_alike(
            ingester, *draft, range,
            [done = std::move(done)](const Result<Verdict>& verdict) mutable {
              done(verdict.value_or(Verdict::apply) == Verdict::fork
                       ? corrupt("it is of another history")
                       : verdict.status());
            });
      }));
}

std::vector<std::pair<Stored, bool>> ColdKeeper::stubs() const {
  std::vector<std::pair<Stored, bool>> stubs;
  for (size_t index = 0; index < history_.ingesters().size(); ++index) {
    for (const auto& [last, entry] : history_.ingesters()[index]->era().entries()) {
      if (entry.stored.cold) stubs.emplace_back(entry.stored, faults_.contains({index, last}));
    }
  }
  return stubs;
}

// ---- Deleting ----

uint64_t ColdKeeper::erasure_digest() const {
  uint64_t digest = 0;
  for (const auto& ingester : history_.ingesters()) {
    const Era& era = ingester->era();
    digest += (era.floor().position() - era.origin()) + era.readable().expired_checksum;
  }
  return digest;
}

// While floors rise every second, the replicas' reports may never agree at one moment. What was
// needless as of a digest that all have passed is needless to all.
void ColdKeeper::sweep() {
  if (early_ && !leave_.may_delete && leave_.passed_by_all.contains(early_->digest)) {
    return begin_sweep(std::exchange(early_, std::nullopt)->sweep, true, true);
  }
  if (early_ && (leave_.may_delete || now() - early_->made_at >= kPeersFollowWithin))
    early_.reset();
  const auto [digest, is_level] = std::pair(erasure_digest(), leave_.may_delete);
  if (std::exchange(swept_, std::pair(digest, is_level)) == std::pair(digest, is_level) &&
      (now() < sweep_anyway_at_ || digest == 0)) {
    return;
  }
  const auto sweep = std::make_shared<const ColdSweep>(history_, leave_.office);
  if (!early_ && !is_level && digest != 0) early_ = {sweep, digest, now()};
  begin_sweep(sweep, is_level, is_level && digest != 0);
}

void ColdKeeper::begin_sweep(const std::shared_ptr<const ColdSweep>& sweep, bool is_level,
                             bool deletes) {
  sweeping_.busy = true;
  context_.runtime.offload(
      lane("sweep"), [sweep, is_level] { return sweep->claim_inherited(is_level); },
      lifetime_.guard([this, sweep, deletes](const Status& claimed) {
        if (claimed.ok() && deletes) return delete_needless(sweep);
        end_sweep(claimed);
      }));
}

// What was needless stays so. A query or a backup that began before may still be reading it.
void ColdKeeper::delete_needless(std::shared_ptr<const ColdSweep> sweep) {
  context_.runtime.after(std::min(kQueriesEndWithin, context_.options.hot),
                         lifetime_.guard([this, sweep = std::move(sweep), office = leave_.office] {
                           if (!leave_.is_sole_owner || leave_.office != office) {
                             swept_.reset();
                             return end_sweep(ok());
                           }
                           context_.runtime.offload(
                               lane("sweep"), [sweep] { return sweep->remove_needless(); },
                               lifetime_.guard(std::bind_front(&ColdKeeper::end_sweep, this)));
                         }));
}

void ColdKeeper::end_sweep(const Status& outcome) {
  const Duration wait = std::min(kQueriesEndWithin, context_.options.hot);
  sweeping_ = {.rest_until = now() + wait / 60};
  sweep_anyway_at_ = now() + kIdleSweepEvery * wait;
  sweep_failure_ = outcome;
  failed_sweeps_ = outcome.ok() ? 0 : failed_sweeps_ + 1;
  if (outcome.ok()) return;
  swept_.reset();
  log::warning("{}: cannot tidy the cold store: {}", context_.options.source, message_of(outcome));
}

std::vector<Alarm> ColdKeeper::alarms() const {
  const std::string& source = context_.options.source;
  std::vector<Alarm> alarms;
  if (!faults_.empty()) {
    alarms.push_back(
        {"cold_damaged",
         fmt::format("{} files of {} are missing or damaged in the cold store, such as {}",
                     faults_.size(), source, message_of(faults_.begin()->second.cause)),
         "Run `weir cold put-back FOLDER`, with a backup of this office or of a second one. Or "
         "give the plant the resend code that `weir status` shows."});
  }
  const auto unread = std::ranges::find_if(unread_ | std::views::values, [this](const Unread& one) {
    return one.has_failed_again && now() - one.since >= std::min(kAlarmAfter, context_.options.hot);
  });
  if (unread.base() != unread_.end()) {
    alarms.push_back({"cold_unavailable",
                      fmt::format("the cold store answers, but does not give some files of {}: {}",
                                  source, message_of((*unread).cause)),
                      "See whether they have been archived, or the office's key or the store's "
                      "encryption key has changed. Queries that need them fail meanwhile."});
  }
  if (failed_sweeps_ > kFailedSweepsMax && context_.options.cold->outage().ok()) {
    alarms.push_back({"cold_delete_failed",
                      fmt::format("expired files of {} cannot be deleted from the cold store: {}",
                                  source, message_of(sweep_failure_)),
                      "Let the office's key list, write and delete there. The expired rows stay in "
                      "the store meanwhile."});
  }
  if (failing_ && now() - failing_->first >= std::min(kAlarmAfter, context_.options.hot) &&
      context_.options.cold->outage().ok()) {
    alarms.push_back(
        {"cold_upload_failed",
         fmt::format("old files of {} cannot go to the cold store: {}", source,
                     message_of(failing_->second)),
         "Mend that before the disks fill. The files stay on the replicas meanwhile."});
  }
  return alarms;
}

}  // namespace weir::storage
