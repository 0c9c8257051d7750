#include "office/replica/board_copy.h"

#include <algorithm>

#include "store/upkeep/retention_control.h"

namespace weir::office {
namespace {

// Over a minute of ticks, for a replica whose peers are down. The clerk can ask about any other.
constexpr size_t kStoodMax = 1024;
constexpr Duration kLookUpAgainAfter = 1s;
// A snapshot holds its files, even after they have been compacted, mended or have expired.
constexpr Duration kKeepSnapshotFor = 1s;
constexpr size_t kKeptMax = 8;
// Most chains are never read, and a snapshot takes time for each live span.
constexpr Duration kExpectsReadsFor = 2s;

bool ends_at(const Snapshot& snapshot, const board::Point& point) {
  return snapshot.last().landmark() == Landmark{point.position, point.hash};
}

// Of the era that the store stands in, which is not the newest while admitted ones are filled.
SeriesId registered_at_position(const Store& store) {
  const bool is_in_newest = store.shown(store.applied().position) == store.position();
  return is_in_newest ? store.series_count() : store.snapshot()->registered();
}

}  // namespace

void BoardCopy::follow(const board::Chain& chain) {
  chain_ = chain;
  wanted_ = {chain.point.position};
  std::ranges::copy(chain.asked, std::back_inserter(wanted_));
  if (!stood_.empty()) report();
}

void BoardCopy::advance(uint64_t ruling, std::optional<int64_t> through_ns,
                        std::optional<Duration> lag) {
  drop_stale_snapshots();
  note_tip(ruling, through_ns);
  stood_.back().current_at = lag ? std::optional(runtime_.now() - *lag) : std::nullopt;
  if (!sent_ || sent_->ruling != ruling || sent_->tip() != stood_.back().point ||
      !hash_at(chain_.point.position) || !chain_.asked.empty()) {
    report();
  }
}

void BoardCopy::withdraw() {
  stood_.clear();
  passed_.clear();
  kept_.clear();
  if (std::exchange(sent_, std::nullopt)) changed_();
}

void BoardCopy::note_tip(uint64_t ruling, std::optional<int64_t> through_ns) {
  const Position position = store_.position();
  // Times may have been set aside, and what follows a break that splits an era has moved.
  if (std::exchange(stood_under_, ruling) != ruling ||
      (!stood_.empty() && position < stood_.back().point.position)) {
    stood_.clear();
    passed_.clear();
    kept_.clear();
    floor_ = {};
  }
  if (stood_.empty() || position > stood_.back().point.position) {
    stood_.push_back(
        {{position, store_.hash_at_position(), registered_at_position(store_)}, runtime_.now()});
    if (runtime_.now() < read_at_ + kExpectsReadsFor) keep(store_.snapshot());
  }
  stood_.back().point.through_ns = through_ns;
  while (stood_.size() > kStoodMax ||
         (stood_.size() > 1 && stood_[1].point.position < chain_.point.position)) {
    stood_.pop_front();
  }
}

std::optional<uint64_t> BoardCopy::hash_at(Position position) const {
  if (position == Position{}) return 0;
  const auto stood = std::ranges::lower_bound(stood_, position, {},
                                              [](const Stood& one) { return one.point.position; });
  if (stood != stood_.end() && stood->point.position == position) return stood->point.hash;
  const auto passed = passed_.find(position);
  return passed == passed_.end() ? std::nullopt : std::optional(passed->second);
}

auto BoardCopy::stand() const -> Stand {
  const board::Point& point = chain_.point;
  if (stood_.empty() || chain_.ruling != stood_under_ ||
      chain_.standing == board::Standing::inherited) {
    return Stand::unknown;
  }
  if (stood_.back().point.position < point.position) return Stand::behind;
  if (point.position <= floor_) return Stand::has_it;
  const std::optional<uint64_t> hash = hash_at(point.position);
  if (!hash) return Stand::unknown;
  return *hash == point.hash ? Stand::has_it : Stand::astray;
}

Duration BoardCopy::beyond_for(Position position) const {
  const auto next = std::ranges::upper_bound(stood_, position, {},
                                             [](const Stood& one) { return one.point.position; });
  return next == stood_.end() ? 0s : runtime_.now() - next->since;
}

std::optional<Duration> BoardCopy::lag_at(Position position) const {
  const auto next = std::ranges::upper_bound(stood_, position, {},
                                             [](const Stood& one) { return one.point.position; });
  if (next == stood_.begin() || !std::prev(next)->current_at) return std::nullopt;
  return runtime_.now() - *std::prev(next)->current_at;
}

bool BoardCopy::is_wanted(Position position) const {
  return std::ranges::count(wanted_, position) > 0;
}

board::Report BoardCopy::make_report() const {
  board::Report report{
      .ruling = stood_under_, .is_whole = true, .knew = chain_.point.position, .floor = floor_};
  size_t left = stood_.size();
  for (const auto& [point, since, current_at] : stood_) {
    const bool is_recent = left-- <= board::Report::kRecentPoints;
    if (is_recent || is_wanted(point.position)) report.points.push_back(point);
  }
  for (const auto& [position, hash] : passed_) {
    if (report.omits(position)) report.passed.emplace_back(position, hash);
  }
  return report;
}

// Most boards move the point to where this replica has said that it stood, which needs no answer.
bool BoardCopy::is_news(const board::Report& report) const {
  if (!sent_ || sent_->ruling != report.ruling || sent_->tip() != report.tip() ||
      sent_->floor != report.floor)
    return true;
  const auto is_answered = [&](Position position) {
    return report.hash_at(position) && !sent_->hash_at(position);
  };
  return std::ranges::any_of(wanted_, is_answered) ||
         (sent_->knew != chain_.point.position && !sent_->has(chain_.point));
}

void BoardCopy::report() {
  std::erase_if(passed_, [&](const auto& one) { return !is_wanted(one.first); });
  board::Report report = make_report();
  const auto omitted =
      std::ranges::find_if(wanted_, [&](Position one) { return report.omits(one); });
  if (omitted != wanted_.end()) look_up(*omitted);
  if (!is_news(report)) return;
  sent_ = std::move(report);
  changed_();
}

// It reads the list of boundaries in one span, which may be in the cold store.
void BoardCopy::look_up(Position position) {
  if (runtime_.now() < look_up_at_) return;
  look_up_at_ = Duration::max();
  runtime_.offload(
      look_up_lane(),
      [snapshot = store_.snapshot(), position] { return snapshot->as_of(position); },
      lifetime_.guard([this, position, under = stood_under_,
                       tip = store_.position()](const Result<SnapshotPtr>& found) {
        const bool is_there = found.ok() && (*found)->position() == position;
        // Retention leaves no hash.
        const bool has_expired = (absl::IsFailedPrecondition(found.status()) && position <= tip) ||
                                 (is_there && (*found)->last().hash == 0);
        look_up_at_ = runtime_.now() + (found.ok() || has_expired ? 0s : kLookUpAgainAfter);
        if (stood_.empty()) return;
        if (under == stood_under_ && has_expired) {
          floor_ = std::max(floor_, position);
        } else if (under == stood_under_ && found.ok()) {
          passed_[position] = is_there ? (*found)->last().hash : 0;
        }
        report();
      }));
}

void BoardCopy::keep(SnapshotPtr snapshot) {
  drop_stale_snapshots();
  if (kept_.size() >= kKeptMax) kept_.pop_front();
  kept_.push_back({std::move(snapshot), runtime_.now()});
}

void BoardCopy::drop_stale_snapshots() {
  if (const std::vector<HiddenRows>& hidden = store_.retention_control().hidden();
      hidden != kept_hidden_) {
    kept_.clear();
    kept_hidden_ = hidden;
  }
  while (!kept_.empty() && runtime_.now() - kept_.front().made_at > kKeepSnapshotFor)
    kept_.pop_front();
}

Status BoardCopy::check(uint64_t ruling, const board::Point& point) const {
  if (stood_.empty() || ruling != stood_under_)
    return unavailable("{} is under a new ruling", store_.source());
  if (store_.position() < point.position)
    return unavailable("this replica of {} is behind", store_.source());
  return ok();
}

// Mostly the replica stands at the point, or did so a moment ago.
void BoardCopy::read(uint64_t ruling, const board::Point& point,
                     Callback<Result<SnapshotPtr>> done) {
  if (const Status checked = check(ruling, point); !checked.ok()) return done(checked);
  read_at_ = runtime_.now();
  drop_stale_snapshots();
  const auto is_it = [&](const Kept& one) { return ends_at(*one.snapshot, point); };
  const auto kept = std::ranges::find_if(kept_, is_it);
  const bool is_at_point = store_.position() == point.position;
  if (kept != kept_.end() && !is_at_point) return done(kept->snapshot);
  auto remember = lifetime_.guard([this, ruling, is_new = kept == kept_.end(),
                                   hidden = kept_hidden_](const SnapshotPtr& snapshot) {
    if (is_new && ruling == stood_under_ && hidden == store_.retention_control().hidden())
      keep(snapshot);
  });
  auto compare = [remember = std::move(remember), source = store_.source(), point,
                  done = std::move(done)](const Result<SnapshotPtr>& snapshot) mutable {
    if (!snapshot.ok()) return done(unavailable("{}", message_of(snapshot.status())));
    if (!ends_at(**snapshot, point))
      return done(unavailable("this replica of {} has another history", source));
    remember(*snapshot);
    done(snapshot);
  };
  if (is_at_point) return compare(store_.snapshot());
  runtime_.offload(
      "rewind-" + store_.source(),
      [present = store_.snapshot(), point] {
        return present->rewound(point.position, static_cast<SeriesId>(point.series));
      },
      std::move(compare));
}

}  // namespace weir::office
