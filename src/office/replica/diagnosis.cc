#include "office/replica/diagnosis.h"

#include <algorithm>

#include "link/format/resend_code.h"
#include "office/replica/leg.h"
#include "office/replica/link_alarms.h"
#include "query/time_doubt.h"

namespace weir::office {
namespace {

constexpr size_t kGapsReportedMax = 32;
// A head that has just been announced is still on its way into the store.
constexpr Duration kArrivalGrace = 1s;
constexpr Duration kFilesPauseAfter = 2s;
// Files in flight, or a peer, may yet fill a gap that the plant has stopped sending.
constexpr Duration kUnsentGrace = 1s;
// The files that waited through a stall arrive late too, but all at once.
constexpr Duration kBehindAlarmAfter = 5s;
// For this long a gateway is believed that it has spans, although none of them comes. One span of
// 25 MB needs 200 s on a WAN of 1 Mbit/s.
constexpr Duration kGatewayBelievedFor = 10min;
constexpr Duration kTooSlowAfter = 10s;
constexpr Duration kLagUnknownAfter = 1min;
// By then a replica that has just started has had its peers' reports.
constexpr Duration kInheritsFor = 5s;
// Each encore takes twice as long as the last, and about as long as all before it. So the next span
// that an office lacks comes within this many times what the resend has taken so far.
constexpr int kEncorePatience = 4;
// What a backlog costs on the link, with its labels and the mixes that follow each block.
constexpr double kPassShare = 1.05;

Range range_of(const Gap& gap) { return {gap.after.position, gap.last.position}; }

// The ends of a gap may be of two histories, so it may end before it begins.
Duration plant_time_in(const std::vector<Gap>& gaps) {
  Duration missing{};
  for (const Gap& gap : gaps) missing += std::max(gap.last.log_time - gap.after.log_time, 0ns);
  return missing;
}

bool is_being_resent(const Gap& gap, const Manifest& manifest) {
  return gap.after.position < manifest.sending_after && !manifest.resending.empty();
}

// Repeats that have failed on one gap may well fail on the later ones, and each would then need a
// telephone call of its own. One that is young is left out, since it may only be a lost file.
Gap with_lasting_gaps(Gap asked, const std::vector<Gap>& gaps, const Manifest& manifest) {
  for (const Gap& gap : gaps) {
    const bool has_lasted =
        manifest.log_time - gap.after.log_time > 2 * manifest.budget.catch_up_wanted;
    if (has_lasted && gap.last.position > asked.last.position) asked.last = gap.last;
  }
  return asked;
}

std::string plant_time(const Boundary& boundary) {
  if (boundary.wall_ns != 0) return format_second(boundary.wall_ns);
  return boundary.position == Position{} ? "the start" : "unknown";  // where a lineage begins
}

std::string describe(const Store& store, const Gap& gap) {
  return fmt::format("{} lacks positions {} to {} (plant time {} to {})", store.source(),
                     store.shown(gap.after.position) + 1, store.shown(gap.last.position),
                     plant_time(gap.after), plant_time(gap.last));
}

ChainAlarm resend_alarm(std::string code, std::string_view why, const Diagnosis::Facts& facts,
                        const Gap& gap) {
  const Store& store = facts.store;
  const Manifest& manifest = *facts.hearing.newest();
  const std::optional<double> mbit = advised_mbit(facts.hearing, facts.supply.wan_bytes_per_s);
  ChainAlarm result;
  result.resend_code = resend_code(store.source(), manifest.lineage, range_of(gap));
  if (manifest.health.retention > 0s) {
    const int64_t written_ns =
        gap.after.wall_ns != 0 ? gap.after.wall_ns : gap.last.wall_ns - gap.last.log_time.count();
    result.resend_until_ns = written_ns + manifest.health.retention.count();
  }
  result.alarm = {
      std::move(code), fmt::format("{}, {}", describe(store, gap), why),
      fmt::format(
          "At the plant, run `weir resend {0}{2}`, or `weir export {0} FOLDER` and bring the "
          "disk. {1}",
          result.resend_code,
          result.resend_until_ns
              ? fmt::format("It has the data until {}.", format_second(*result.resend_until_ns))
              : "It keeps the data for as long as its disk allows.",
          mbit ? fmt::format(" --mbit {}", *mbit) : "")};
  return result;
}

ChainAlarm lost_alarm(const Store& store, const Manifest& manifest, const Gap& gap) {
  ChainAlarm result;
  result.resend_code = resend_code(store.source(), manifest.lineage, range_of(gap));
  result.alarm = {
      "gap_lost", describe(store, gap) + ", and the plant's leader no longer has the start of them",
      fmt::format("Another plant node may: start any that is down, and run `weir export {} FOLDER` "
                  "on each. Or restore them from an export or a backup. Failing all that, accept "
                  "the loss with `weir source new-lineage {} --reason ...`.",
                  result.resend_code, store.source())};
  return result;
}

ChainAlarm fork_alarm(const std::string& source, const Fork& fork) {
  return {{"forked",
           fmt::format("another history has claimed {} since {}: {}", source,
                       format_second(fork.found_ns), fork.evidence),
           fmt::format("Find out whether the plant was rebuilt, restored or cloned, and leave one "
                       "running. Then follow the new history with `weir source new-lineage {0} "
                       "--order ... --reason ...`, "
                       "or keep the old one with `weir source dismiss-fork {0} --reason ...`.",
                       source)}};
}

ChainAlarm silence_alarm(const std::string& source, const ManifestTracker& hearing,
                         bool files_come) {
  if (!hearing.plant_has_quorum() && files_come) {
    return {{"plant_no_quorum",
             fmt::format("{}'s plant has no quorum, and saves no writes", source),
             "Bring the plant's other nodes back. Its diode works."}};
  }
  // The remedy goes before this, once the leg at fault is known.
  std::string action =
      hearing.plant_has_quorum() ? "" : " The plant had no quorum when it was last heard.";
  return {{"silent",
           hearing.newest() ? fmt::format("nothing new from {} since plant time {}", source,
                                          format_second(hearing.newest()->wall_ns))
                            : fmt::format("nothing has been heard from {}", source),
           std::move(action)}};
}

Alarm too_slow_alarm(const std::string& source, uint64_t waiting_bytes) {
  return {"office_too_slow",
          fmt::format("the office is the bottleneck: {} MB of {} have crossed the diode, and wait "
                      "for its replicas",
                      waiting_bytes / 1'000'000, source),
          "Nothing is lost, but catching up takes longer than the budget. Compare those nodes' "
          "network and disks with what `weir plan` says that they need."};
}

Alarm unknown_lag_alarm(const std::string& source, const std::string& why) {
  return {
      "lag_unknown", fmt::format("the office cannot tell how far behind {} is: {}", source, why),
      fmt::format("Compare the clocks of both sites. If they are right, look for a queue in the "
                  "diode. If it always takes this long, set sources.{}.transit at the office.",
                  source)};
}

void add_plant_alarms(const std::string& source, ChainReport& report) {
  if (!report.plant) return;
  for (const Alarm& alarm : report.plant->alarms) {
    report.alarms.push_back(
        {{alarm.code, fmt::format("at the plant {}: {}", source, alarm.message), alarm.action}});
  }
}

}  // namespace

std::vector<Gap> Diagnosis::gaps_of(const Facts& facts) const {
  const std::optional<Duration> behind_since = facts.hearing.behind_since();
  const std::optional<Manifest>& newest = facts.hearing.newest();
  const bool late = newest && behind_since && facts.now - *behind_since >= kArrivalGrace;
  return facts.store.gaps(late ? newest->head : Boundary{});
}

void Diagnosis::track(const std::vector<Gap>& gaps, const Facts& facts, bool silent) {
  // While spans that have crossed are still on their way, a gap says nothing about the diode.
  // But a gateway may lose what it has offered, and then waits only with spans beyond the gap.
  const bool is_withdrawn =
      !gaps.empty() && facts.supply.filling_after > gaps.front().after.position;
  const bool is_offered = facts.supply.waiting_bytes > 0 && facts.is_gap_offered && !is_withdrawn;
  if (!is_offered) none_waited_at_ = facts.now;
  const bool spans_wait =
      is_offered && facts.now - std::max(none_waited_at_, facts.filled_at) < kGatewayBelievedFor;
  // Nor does it in an outage that is too young to count as a silence, unless it is no longer sent.
  const std::optional<Manifest>& manifest = facts.hearing.newest();
  const bool files_pause =
      manifest && facts.now - facts.hearing.heard_at().value_or(started_) >
                      kFilesPauseAfter + 2 * (manifest->budget.tick + manifest->budget.pick_up);
  const bool excused = silent || spans_wait || facts.awaits_peers();
  const Duration stopped = excused ? 0s : std::min<Duration>(facts.now - last_seen_, 1s);
  const Duration passed = files_pause ? 0s : stopped;
  last_seen_ = facts.now;
  if (gaps.empty()) {
    first_gap_ = {};
    not_resent_at_ = facts.now;
    open_for_ = stood_for_ = stopped_for_ = longest_stated_ = 0s;
    progress_ = {};
    if (!facts.hearing.behind_since()) files_rebuilt_ = facts.hearing.diodes().files_lost();
    return;
  }
  const Duration missing = plant_time_in(gaps);
  // Later gaps open and close all the time, so only a new low counts as progress.
  const Range first = range_of(gaps.front());
  const bool shrank =
      first.after != first_gap_.after || first.last < first_gap_.last || missing < missing_min_;
  if (shrank) missing_min_ = missing;
  stopped_for_ = first.after != first_gap_.after ? 0s : stopped_for_ + stopped;
  first_gap_ = first;
  // A resend keeps its own pace, so the wait begins anew when one starts, moves on or ends.
  const bool resend_moved = manifest && manifest->resending != resending_;
  if (resend_moved) resending_ = manifest->resending;
  open_for_ = resend_moved ? 0s : open_for_ + passed;
  stood_for_ = shrank || resend_moved ? 0s : stood_for_ + passed;
  if (!manifest || !is_being_resent(gaps.front(), *manifest)) {
    not_resent_at_ = facts.now;
    resent_for_.reset();
  } else if (shrank || (resend_moved && resent_for_)) {
    resent_for_ = facts.now - not_resent_at_;
  }
  if (shrank || resend_moved) longest_stated_ = 0s;
  if (manifest) longest_stated_ = std::max(longest_stated_, manifest->budget.catch_up);
}

std::optional<ChainAlarm> Diagnosis::halt_alarm(const std::vector<Gap>& gaps,
                                                const Facts& facts) const {
  const std::optional<Manifest>& manifest = facts.hearing.newest();
  if (gaps.empty() || facts.awaits_peers()) return std::nullopt;
  // A replica that has started since the last file came must not take the halt for ended.
  if (!manifest) return facts.peers_halt;
  const KeptBudget& budget = manifest->budget;
  const bool too_small =
      manifest->resending.empty() &&
      std::ranges::count(manifest->health.alarms, kLinkTooSmall, &Alarm::code) > 0;
  // Part of a gap may yet come over such a link, but that says nothing of the rest. A backlog does
  // come whole.
  const bool is_backlog = manifest->health.unsent_bytes > budget.link_bytes_per_s;
  // One turn of the carousel may fail, and that is within the budget.
  const auto outlasts = [&](Duration wait, Duration catch_up) {
    return wait > 2 * (catch_up + budget.pick_up) + 5s;
  };
  const Duration age = manifest->log_time - gaps.front().after.log_time;
  if (too_small &&
      outlasts(is_backlog ? stood_for_ : std::min(open_for_, age), budget.catch_up_wanted) &&
      gaps.front().after.position >= manifest->kept_after.position) {
    return resend_alarm("gap_overdue", "and its link has no room to repeat them", facts,
                        {gaps.front().after, gaps.back().last});
  }
  // A plant of 0.2.0 states a catch-up without bound on such a link, and may never get there.
  const Duration catch_up_max = 3 * budget.outage + 8 * budget.catch_up_wanted;
  const bool overdue = outlasts(stood_for_, std::min(longest_stated_, catch_up_max)) &&
                       stood_for_ > kEncorePatience * resent_for_.value_or(0s);
  const bool filling = facts.supply.filling_after >= facts.store.sealed().position &&
                       facts.supply.filling_after <= gaps.front().after.position;
  if (!overdue && (filling || stopped_for_ < kUnsentGrace)) return std::nullopt;

  // One code covers every gap that is not being sent.
  std::optional<Gap> unsent;
  for (const Gap& gap : gaps) {
    // Encores follow a resend, but are listed only once it has ended.
    const bool gets_encores =
        resent_for_ && std::ranges::any_of(manifest->resending, [&](Range asked) {
          return gap.last.position <= asked.last;
        });
    if (!gets_encores && !manifest->still_sends(range_of(gap)))
      unsent = Gap{unsent.value_or(gap).after, gap.last};
  }
  if (unsent && unsent->after.position < manifest->kept_after.position) {
    return lost_alarm(facts.store, *manifest, *unsent);
  }
  if (unsent) {
    const bool is_in_tail = manifest->tail_after && unsent->after.position >= *manifest->tail_after;
    const std::string why =
        is_in_tail
            ? fmt::format(
                  "which the plant now sends only about every {} unasked",
                  format_duration(std::chrono::ceil<std::chrono::seconds>(manifest->tail_turn)))
            : "which the plant no longer sends unasked";
    return resend_alarm("gap_unsent", why, facts, with_lasting_gaps(*unsent, gaps, *manifest));
  }
  if (overdue) {
    return resend_alarm("gap_overdue", "which should have arrived by now", facts,
                        with_lasting_gaps(gaps.front(), gaps, *manifest));
  }
  return std::nullopt;
}

void Diagnosis::judge_halt(const std::vector<Gap>& gaps, const Facts& facts) {
  const Store& store = facts.store;
  const std::optional<Manifest>& manifest = facts.hearing.newest();
  const auto here = [&](ChainAlarm alarm) {
    return Halt{store.position(), store.applied().position, std::move(alarm)};
  };
  if (facts.peers_halt && facts.now - started_ < kInheritsFor) inherited_ = here(*facts.peers_halt);
  const bool may_heal = manifest && (!manifest->resending.empty() ||
                                     manifest->head.position <= store.applied().position);
  if (inherited_ &&
      (may_heal || facts.is_gap_offered || facts.fork || facts.filled_at >= started_ ||
       inherited_->shown != store.position() || inherited_->applied != store.applied().position)) {
    inherited_.reset();
  }
  std::optional<ChainAlarm> alarm = facts.fork ? std::nullopt : halt_alarm(gaps, facts);
  halt_ = alarm ? here(*std::move(alarm)) : facts.awaits_peers() ? std::nullopt : inherited_;
}

// From the start of this catch-up. The plant states none for a resend.
std::optional<Duration> Diagnosis::link_time(const Gap& first, const Manifest& manifest) {
  if (!progress_.outage) progress_.outage = manifest.log_time - first.after.log_time;
  const uint64_t bytes_per_s = manifest.budget.used_bytes_per_s;
  if (bytes_per_s > 0 && manifest.health.unsent_bytes > bytes_per_s) {
    // Spans count as unsent until their last shard has left, so the figure falls late.
    progress_.backlog_bytes = std::max(progress_.backlog_bytes, manifest.health.unsent_bytes);
    const double total_s =
        (manifest.budget.passes.empty() ? kPassShare : CatchUpMeter::kCodedShare) *
        static_cast<double>(progress_.backlog_bytes) / static_cast<double>(bytes_per_s);
    progress_.backlog_time = from_seconds(std::min(total_s, 1e9));
  }
  if (progress_.backlog_time) return progress_.backlog_time;
  if (is_being_resent(first, manifest)) return std::nullopt;
  return manifest.budget.pass_after(*progress_.outage);
}

CatchUp Diagnosis::catch_up(const std::vector<Gap>& gaps, const Facts& facts, bool moving) {
  const Duration missing = plant_time_in(gaps);
  if (!moving) {
    progress_ = {};
    return {.missing = missing};
  }
  const Supply& supply = facts.supply;
  const Manifest& manifest = *facts.hearing.newest();
  progress_.meter.observe(
      {.now = facts.now,
       .missing = missing,
       .missing_bytes = supply.missing_bytes,
       .taken_bytes = supply.taken_bytes,
       .waiting_bytes = supply.waiting_bytes,
       .installed_bytes = facts.installed_bytes,
       .copies_later = facts.copies_later,
       .is_mixed = manifest.budget.mixes(),
       .unfinished_bytes = supply.unfinished_bytes,
       .inherited_progress = facts.now - started_ < kInheritsFor ? facts.peers_progress : 0});
  const std::optional<Duration> pass = link_time(gaps.front(), manifest);
  return progress_.meter.forecast(pass, progress_.backlog_time ||
                                            is_being_resent(gaps.front(), manifest) ||
                                            manifest.budget.foresees(*progress_.outage));
}

LinkReport Diagnosis::link_report(const Facts& facts) const {
  LinkReport report = all_links_report(facts.hearing, facts.now);
  report.files_rebuilt = std::min(files_rebuilt_, report.files_lost);
  return report;
}

Duration Diagnosis::silence_max(const ManifestTracker& hearing) const {
  return hearing.newest() ? silence_allowed(hearing.newest()->budget, silence_) : silence_;
}

bool Diagnosis::is_long_silent(const ManifestTracker& hearing, Duration now) const {
  return now - hearing.heard_at().value_or(started_) >= silence_max(hearing);
}

ChainReport Diagnosis::examine(const Facts& facts) {
  const Store& store = facts.store;
  const ManifestTracker& hearing = facts.hearing;
  const std::optional<Manifest>& manifest = hearing.newest();
  const bool long_silent = is_long_silent(hearing, facts.now) || hearing.is_contradicted();
  const std::vector<Gap> gaps = gaps_of(facts);
  track(gaps, facts, long_silent || !manifest);

  ChainReport report{.clock_offset = hearing.memory().lag.clock_offset,
                     .plant_clock = hearing.plant_clock(facts.now),
                     .newest = store.position(),
                     .complete_through_ns = hearing.complete_through_ns(),
                     .link = link_report(facts),
                     .plant = hearing.health(),
                     .plant_has_quorum = hearing.plant_has_quorum()};
  if (const Result<Duration> lag = hearing.lag(facts.now); lag.ok()) {
    report.lag = *lag;
    report.lag_basis = hearing.lag_basis({facts.now, facts.wall_ns});
  } else {
    report.lag_unknown = message_of(lag.status());
  }
  if (manifest) {
    report.silent_for = facts.now - hearing.heard_at().value_or(started_);
    report.budget = manifest->budget;
    if (manifest->head.position > store.applied().position) {
      report.newest = store.shown(manifest->head.position);
    }
  }
  for (const Gap& gap : std::span(gaps).first(std::min(gaps.size(), kGapsReportedMax))) {
    report.gaps.push_back({store.shown(gap.after.position) + 1, store.shown(gap.last.position),
                           gap.after.wall_ns, gap.last.wall_ns,
                           manifest && manifest->still_sends(range_of(gap))});
  }

  report.state = gaps.empty() ? ChainState::live : ChainState::repairing;
  // A head that a gateway tells again is no sign of life.
  const bool is_only_retold = std::ranges::none_of(
      hearing.diodes().all(), [](const HeardDiode& diode) { return diode.word.has_value(); });
  if (long_silent || !manifest || (is_only_retold && gaps.empty()))
    report.state = ChainState::silent;
  judge_halt(gaps, facts);
  if (facts.fork) {
    report.state = ChainState::forked;
    report.alarms.push_back(fork_alarm(store.source(), *facts.fork));
  } else if (halt_) {
    report.state = ChainState::halted;
    report.alarms.push_back(halt_->alarm);
  }
  if (long_silent && !facts.fork) {
    const bool files_come = hearing.overheard_at() > facts.now - silence_max(hearing);
    report.alarms.push_back(silence_alarm(store.source(), hearing, files_come));
  }
  if (long_silent || !arrives_late(hearing)) on_time_at_ = facts.now;
  if (facts.now - on_time_at_ >= kBehindAlarmAfter) {
    report.alarms.push_back({behind_alarm(store.source(), hearing)});
  }
  if (report.lag || report.plant_clock || long_silent || !manifest || facts.fork)
    lag_known_at_ = facts.now;
  if (facts.now - lag_known_at_ >= kLagUnknownAfter) {
    report.alarms.push_back({unknown_lag_alarm(store.source(), report.lag_unknown)});
  }
  for (Alarm& alarm : loss_alarms(store.source(), hearing, facts.now)) {
    report.alarms.push_back({std::move(alarm)});
  }
  for (Alarm& alarm : twin_alarms(store.source(), hearing, silence_)) {
    if (!long_silent) report.alarms.push_back({std::move(alarm)});
  }
  report.diodes = diode_reports(hearing, silence_, facts.now);
  add_plant_alarms(store.source(), report);
  for (Alarm& alarm : facts.gateways.alarms(store.source(), facts.now)) {
    report.alarms.push_back({std::move(alarm)});
  }
  if (!gaps.empty()) report.catch_up = catch_up(gaps, facts, report.state == ChainState::repairing);
  // Spans that are solved together all wait at once, before the meter knows the office's rate.
  if (report.catch_up && facts.now - none_waited_at_ >= kTooSlowAfter / 2)
    report.catch_up->office_is_slower = true;
  if (facts.now - none_waited_at_ >= kTooSlowAfter && !facts.supply.wan_is_slower &&
      !facts.copies_later && !facts.supply.feeds_others) {
    report.alarms.push_back({too_slow_alarm(store.source(), facts.supply.waiting_bytes)});
  }
  report.gateways = facts.gateways.reports(facts.now);
  report.at_fault = leg_at_fault(report, facts.supply);
  for (ChainAlarm& one : report.alarms) {
    if (one.alarm.code == "silent")
      one.alarm.action.insert(0, silence_remedy(report.at_fault, report.gateways));
  }
  return report;
}

}  // namespace weir::office
