#include "link/paths/senders.h"

#include <algorithm>

#include "base/log.h"
#include "base/tagged.h"
#include "link/paths/path_alarms.h"

namespace weir {
namespace {

// No version of a single sender's note begins with this byte.
constexpr char kJoinedNoteMark = '\x80';

struct JoinedNote {
  std::vector<std::string> notes;  // by diode; empty for one that has made none
};

std::vector<std::string> notes_in(std::string_view note) {
  if (!note.starts_with(kJoinedNoteMark)) return {std::string(note)};
  return tagged::decode<JoinedNote>(note.substr(1)).value_or(JoinedNote{}).notes;
}

}  // namespace

struct Senders::Path final : SenderHost {
  Path(Senders& senders, PlantStore& store, const SenderOptions& options)
      : all(senders), tick(options.budget.tick()), sender(all.runtime_, store, *this, options) {}

  void note(std::string cursors) override {
    newest_note = std::move(cursors);
    all.propose_note();
  }
  void hand_over() override { all.host_.hand_over(); }
  Duration log_time() const override { return all.host_.log_time(); }
  bool has_quorum() const override { return all.host_.has_quorum(); }
  PlantHealth health() const override {
    PlantHealth health = all.host_.health();
    if (all.paths_.size() > 1) std::ranges::move(all.alarms(), std::back_inserter(health.alarms));
    return health;
  }
  std::optional<Boundary> lost_through() const override { return all.host_.lost_through(); }
  std::optional<uint64_t> session() const override { return all.session_; }
  Position pin_for(Position position) override {
    needed_after = position;
    for (const auto& path : all.paths_) position = std::min(position, path->needed_after);
    return position;
  }

  Senders& all;
  const Duration tick;
  Duration until_tick{};
  std::string newest_note;
  Position needed_after;
  Sender sender;
};

Senders::Senders(Runtime& runtime, PlantStore& store, SenderHost& host, const SenderOptions& first,
                 const std::vector<SenderOptions>& twins)
    : runtime_(runtime), host_(host), tick_(first.budget.tick()), paths_(1 + twins.size()) {
  new_session();
  paths_.at(first.link) = std::make_unique<Path>(*this, store, first);
  for (const SenderOptions& twin : twins) {
    paths_.at(twin.link) = std::make_unique<Path>(*this, store, twin);
  }
}

Senders::~Senders() = default;

void Senders::new_session() {
  if (paths_.size() > 1) session_ = runtime_.random();
}

void Senders::start() {
  for (const auto& path : paths_) path->sender.start();
}

Task Senders::tick() {
  if (leads_ && paths_.size() > 1) {
    relieve_stalled_paths();
    keep_sweeps_apart();
  }
  std::vector<Task> stored;
  for (const auto& path : paths_) {
    if (leads_) {
      path->until_tick -= tick_;
      if (path->until_tick >= 0s) continue;
      path->until_tick += path->tick;
    }
    stored.push_back(path->sender.tick());
  }
  return [stored = std::move(stored)]() mutable {
    for (Task& task : stored) task();
  };
}

// Alone, a stalled diode keeps its whole backlog. But what another has sent and finished repeating
// would only fill the disk, and hold up this one's repeats when it returns.
void Senders::relieve_stalled_paths() {
  const std::vector<SenderStats> stats = stats_by_path();
  const auto ahead = std::ranges::max_element(stats, {}, &SenderStats::sending_after);
  const std::string note = paths_[ahead - stats.begin()]->newest_note;
  for (size_t link = 0; link < paths_.size(); ++link) {
    Path& path = *paths_[link];
    if (!stats[link].stalled || stats[link].sent >= ahead->sending_after) continue;
    if (std::exchange(path.newest_note, note) == note) continue;
    path.sender.follow();
    path.sender.restore(note);
    path.sender.lead();
  }
}

// One after another, so that of two that are in step only the first waits.
void Senders::keep_sweeps_apart() {
  for (const auto& path : paths_) {
    std::vector<SweepPhase> others;
    for (const auto& other : paths_) {
      if (other == path) continue;
      if (const std::optional<SweepPhase> phase = other->sender.phase()) others.push_back(*phase);
    }
    path->sender.keep_clear_of(others);
  }
}

void Senders::propose_note() {
  JoinedNote joined;
  for (const auto& path : paths_) joined.notes.push_back(path->newest_note);
  host_.note(paths_.size() == 1 ? joined.notes[0] : kJoinedNoteMark + tagged::encode(joined));
}

void Senders::restore(std::string_view note) {
  const std::vector<std::string> notes = notes_in(note);
  if (notes.empty()) return log::warning("ignoring a note that cannot be read");
  for (size_t link = 0; link < paths_.size(); ++link) {
    const std::string& own = notes[link < notes.size() ? link : 0];
    if (own.empty()) continue;
    // A leader may have proposed a later one since.
    if (!leads_) paths_[link]->newest_note = own;
    paths_[link]->sender.restore(own);
  }
}

void Senders::lead() {
  leads_ = true;
  new_session();
  for (const auto& path : paths_) {
    path->until_tick = {};
    path->sender.lead();
  }
}

void Senders::follow() {
  if (!std::exchange(leads_, false)) return;
  new_session();
  for (const auto& path : paths_) path->sender.follow();
}

Result<Range> Senders::resend(std::string_view code, std::optional<double> mbit) {
  Result<Range> outcome;
  for (const auto& path : paths_) {
    Result<Range> own = path->sender.resend(code, mbit);
    if (!outcome.ok()) outcome = std::move(own);
  }
  return outcome;
}

uint32_t Senders::writable_outboxes() const {
  return std::ranges::count_if(paths_,
                               [](const auto& path) { return path->sender.outbox_writable(); });
}

std::vector<SenderStats> Senders::stats_by_path() const {
  std::vector<SenderStats> stats;
  stats.reserve(paths_.size());
  for (const auto& path : paths_) stats.push_back(path->sender.stats());
  return stats;
}

SenderStats Senders::stats() const {
  const std::vector<SenderStats> paths = stats_by_path();
  SenderStats all = std::ranges::min(paths, {}, [](const SenderStats& one) {
    return std::pair(one.stalled, one.budget.stated_catch_up());
  });
  all.files = all.bytes = all.failed_files = 0;
  for (const SenderStats& one : paths) {
    all.files += one.files;
    all.bytes += one.bytes;
    all.failed_files += one.failed_files;
    all.sent = std::max(all.sent, one.sent);
    all.sending_after = std::max(all.sending_after, one.sending_after);
    all.unsent_bytes = std::min(all.unsent_bytes, one.unsent_bytes);
    if (all.resending.empty() && !one.stalled) all.resending = one.resending;
  }
  return all;
}

std::vector<Alarm> Senders::alarms() const {
  std::vector<std::vector<Alarm>> by_path;
  by_path.reserve(paths_.size());
  for (const auto& path : paths_) by_path.push_back(path->sender.alarms());
  const auto all_have = [&](std::string_view code) {
    return std::ranges::all_of(by_path, [&](const std::vector<Alarm>& alarms) {
      return std::ranges::any_of(alarms, [&](const Alarm& alarm) {
        return alarm.code == code || alarm.code == kLinkTooSmall ||
               alarm.code.starts_with("outbox_");
      });
    });
  };
  // A spare that is slower is no fault while another diode keeps the budget. One that could not
  // heal an outage is, but must not make the office give up on a gap.
  const bool is_stretched = all_have("catch_up_stretched");
  const bool is_too_small = all_have(kLinkTooSmall);
  for (std::vector<Alarm>& alarms : by_path) {
    std::erase_if(alarms, [&](const Alarm& alarm) {
      return alarm.code == "catch_up_stretched" && !is_stretched;
    });
    for (Alarm& alarm : alarms) {
      if (alarm.code == kLinkTooSmall && !is_too_small) alarm.code = "diode_too_small";
    }
  }
  return join_path_alarms(std::move(by_path));
}

void Senders::report(Metrics& metrics) const {
  if (paths_.size() == 1) return paths_[0]->sender.report(metrics);
  for (size_t link = 0; link < paths_.size(); ++link) {
    paths_[link]->sender.report(metrics, {{"diode", std::to_string(link + 1)}});
  }
}

}  // namespace weir
