#include "office/replica/board_copy.h"

#include <algorithm>

#include "store/upkeep/retention_control.h"

namespace weir::office {
namespace {

constexpr std::string_view kLane = "office-points";
// Over a minute of ticks, for a replica whose peers are down. The clerk can ask about any other.
constexpr size_t kStoodMax = 1024;
constexpr Duration kLookUpAgainAfter = 1s;
// A snapshot holds its files, even after they have been compacted, mended or have expired.
constexpr Duration kKeepSnapshotFor = 1s;

bool ends_at(const Snapshot& snapshot, const board::Point& point) {
  return snapshot.last().landmark() == Landmark{point.position, point.hash};
}

}  // namespace

void BoardCopy::follow(const board::Chain& chain) {
  point_ = chain.point;
  wanted_ = {point_.position};
  std::ranges::copy(chain.asked, std::back_inserter(wanted_));
  if (!stood_.empty()) report();
}

void BoardCopy::advance(uint64_t clock_acceptances, std::optional<int64_t> through_ns) {
  clock_acceptances_ = clock_acceptances;
  if (runtime_.now() - kept_.made_at > kKeepSnapshotFor) kept_ = {};
  note_tip(through_ns);
  report();
}

void BoardCopy::note_tip(std::optional<int64_t> through_ns) {
  const Position position = store_.position();
  // Times may have been set aside, and what follows a break that splits an era has moved.
  if (std::exchange(stood_under_, ruling()) != stood_under_ ||
      (!stood_.empty() && position < stood_.back().position)) {
    stood_.clear();
    passed_.clear();
  }
  if (stood_.empty() || position > stood_.back().position) {
    stood_.push_back({position, store_.hash_at_position(), store_.series_count()});
  }
  stood_.back().through_ns = through_ns;
  while (stood_.size() > kStoodMax ||
         (stood_.size() > 1 && stood_.front().position < point_.position)) {
    stood_.pop_front();
  }
}

bool BoardCopy::is_wanted(Position position) const {
  return std::ranges::count(wanted_, position) > 0;
}

board::Report BoardCopy::make_report() const {
  board::Report report{
      .ruling = stood_under_, .is_whole = true, .knew = point_.position, .floor = floor_};
  size_t left = stood_.size();
  for (const board::Point& point : stood_) {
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
         (sent_->knew != point_.position && !sent_->has(point_));
}

void BoardCopy::report() {
  std::erase_if(passed_, [&](const auto& one) { return !is_wanted(one.first); });
  board::Report report = make_report();
  const auto omitted =
      std::ranges::find_if(wanted_, [&](Position one) { return report.omits(one); });
  if (omitted != wanted_.end()) look_up(*omitted);
  if (!is_news(report)) return;
  sent_ = report;
  send_(std::move(report));
}

// It reads the list of boundaries in one span, which may be in the cold store.
void BoardCopy::look_up(Position position) {
  if (runtime_.now() < look_up_at_) return;
  look_up_at_ = Duration::max();
  runtime_.offload(
      kLane, [snapshot = store_.snapshot(), position] { return snapshot->as_of(position); },
      lifetime_.guard([this, position, under = stood_under_,
                       tip = store_.position()](const Result<SnapshotPtr>& found) {
        const bool has_expired = absl::IsFailedPrecondition(found.status()) && position <= tip;
        look_up_at_ = runtime_.now() + (found.ok() || has_expired ? 0s : kLookUpAgainAfter);
        if (under == stood_under_ && has_expired) floor_ = std::max(floor_, position);
        if (under == stood_under_ && found.ok()) {
          passed_[position] = (*found)->position() == position ? (*found)->last().hash : 0;
        }
        report();
      }));
}

// Mostly the replica stands at the point, or did so when the last statement came.
void BoardCopy::read(const board::Chain& chain, Callback<Result<SnapshotPtr>> done) {
  if (chain.standing == board::Standing::lost) {
    return done(unavailable("no replica has the rows that {} has shown", chain.name));
  }
  if (chain.standing == board::Standing::inherited) {
    return done(unavailable("{} has yet to hear all its replicas", chain.name));
  }
  if (chain.ruling != ruling()) return done(unavailable("{} is under a new ruling", chain.name));
  const std::vector<HiddenRows>& hidden = store_.retention_control().hidden();
  if (kept_.snapshot && ends_at(*kept_.snapshot, chain.point) && kept_.hidden == hidden) {
    return done(kept_.snapshot);
  }
  if (store_.position() < chain.point.position) {
    return done(unavailable("this replica of {} is behind", chain.name));
  }
  auto keep =
      lifetime_.guard([this, hidden, made_at = runtime_.now()](const SnapshotPtr& snapshot) {
        kept_ = {snapshot, hidden, made_at};
      });
  auto check = [keep = std::move(keep), name = chain.name, point = chain.point,
                done = std::move(done)](const Result<SnapshotPtr>& snapshot) mutable {
    if (!snapshot.ok()) return done(unavailable("{}", message_of(snapshot.status())));
    if (!ends_at(**snapshot, point))
      return done(unavailable("this replica of {} has another history", name));
    keep(*snapshot);
    done(snapshot);
  };
  SnapshotPtr present = store_.snapshot();
  if (present->position() == chain.point.position) return check(std::move(present));
  runtime_.offload(
      kLane,
      [present = std::move(present), point = chain.point] {
        return present->rewound(point.position, static_cast<SeriesId>(point.series));
      },
      std::move(check));
}

}  // namespace weir::office
