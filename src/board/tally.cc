#include "board/tally.h"

#include <algorithm>

namespace weir::board {
namespace {

// A history need not lead through rows that have expired. It cannot, if a gap has expired too.
bool leads_through_point(const Report& report, const Chain& chain) {
  return report.has(chain.point) || (chain.point.position <= report.floor);
}

// An earlier report may be from before the replica had the point.
bool cannot_scan(const Report& report, const Chain& chain) {
  return report.knew == chain.point.position && !report.omits(chain.point.position) &&
         !(report.is_whole && leads_through_point(report, chain));
}

// A time from an earlier position does not count. It may be from the heartbeats of a copy of the
// plant, which never had the rows that follow.
std::optional<int64_t> time_at(const Point& point, const Point& reported) {
  return reported.is_at(point) ? reported.through_ns : std::nullopt;
}

}  // namespace

void Tally::record(const NodeName& node, const std::string& chain, Report report) {
  const auto [found, is_new] = heard_[chain].try_emplace(node);
  Heard& heard = found->second;
  if (is_new || heard.report.ruling != report.ruling) heard.first_tip = report.tip();
  heard.report = std::move(report);
  changed_.insert(chain);
}

void Tally::forget(const NodeName& node, const std::set<std::string>& but) {
  for (auto& [chain, by_node] : heard_) {
    if (!but.contains(chain) && by_node.erase(node) > 0) changed_.insert(chain);
  }
}

Tally::Reports Tally::reports_on(const Chain& chain, const NodeName& but) const {
  Reports reports;
  const auto by_node = heard_.find(chain.name);
  if (by_node == heard_.end()) return reports;
  for (const auto& [node, heard] : by_node->second) {
    const bool is_placed = std::ranges::count(chain.replicas, node) > 0;
    if (is_placed && node != but && heard.report.ruling == chain.ruling) reports.push_back(&heard);
  }
  return reports;
}

bool Tally::advance(Chains& chains) {
  bool has_changed = false;
  for (const std::string& name : std::exchange(changed_, {})) {
    const std::optional<size_t> place = chains.place_of(name);
    if (!place) continue;
    Chain next = judge(chains[*place], reports_on(chains[*place]));
    if (next == chains[*place]) continue;
    chains.set(*place, std::move(next));
    has_changed = true;
  }
  return has_changed;
}

// Before the board, a read showed only what two replicas had. One of them may be on an old disk
// now, so the first point must take in all that any replica came with.
bool Tally::is_inherited_by(const Point& point, const Heard& heard, const Reports& reports) {
  if (heard.first_tip.position == Position{}) return true;
  if (heard.report.has(point)) return heard.first_tip.position <= point.position;
  const auto is_link = [&](const Point& link) {
    return heard.first_tip.position <= link.position && link.position <= point.position &&
           std::ranges::any_of(reports, [&](const Heard* other) {
             return other->report.has(point) &&
                    (other->report.has(link) || link.position <= other->report.floor);
           });
  };
  return std::ranges::any_of(heard.report.points, is_link);
}

Chain Tally::judge(Chain chain, const Reports& reports) {
  const bool has_heard_all = !reports.empty() && reports.size() == chain.replicas.size();
  const bool is_inherited = chain.standing == Standing::inherited;
  if (is_inherited && !has_heard_all) return chain;
  Reports sound = reports;
  std::erase_if(sound, [&](const Heard* one) { return !leads_through_point(one->report, chain); });

  const auto is_agreed = [&](const Point& point) {
    size_t copies = 0;
    bool can_be_scanned = false;
    for (const Heard* one : sound) {
      if (is_inherited && !is_inherited_by(point, *one, sound)) return false;
      if (!one->report.has(point)) continue;
      ++copies;
      can_be_scanned |= one->report.is_whole;
    }
    return copies >= std::min<size_t>(2, chain.replicas.size()) && can_be_scanned;
  };
  Point best = chain.point;
  for (const Heard* one : sound) {
    for (auto point = one->report.points.rbegin(); point != one->report.points.rend(); ++point) {
      if (point->position > best.position && is_agreed(*point)) best = *point;
    }
  }
  const bool advances = best.position > chain.point.position;
  if (is_inherited && !advances && !is_agreed(best)) {
    chain.asked = next_questions(chain, sound);
    return chain;
  }
  best.through_ns = chain.point.through_ns;
  for (const Heard* one : sound) {
    for (const Point& reported : one->report.points)
      best.through_ns = std::max(best.through_ns, time_at(best, reported));
    if (is_inherited) best.through_ns = std::max(best.through_ns, time_at(best, one->first_tip));
  }
  chain.point = best;
  chain.asked = next_questions(chain, sound);

  const auto is_useless = [&](const Heard* one) { return cannot_scan(one->report, chain); };
  const auto can_scan = [&](const Heard* one) {
    return one->report.is_whole && one->report.has(chain.point);
  };
  if (advances || is_inherited || std::ranges::any_of(reports, can_scan)) {
    chain.standing = Standing::shown;
  } else if (has_heard_all && std::ranges::all_of(reports, is_useless)) {
    chain.standing = Standing::lost;
  }
  return chain;
}

// Two replicas may both be beyond the point, and name no common one: they are far apart, or their
// files end in different places. The one that is ahead is then asked about the other's tip.
// Questions stand until they are answered, since a tip may keep moving.
std::vector<Position> Tally::next_questions(const Chain& chain, const Reports& reports) {
  const auto is_open = [&](Position position) {
    size_t reach = 0;
    bool is_omitted = false;
    for (const Heard* one : reports) {
      reach += one->report.tip().position >= position ? 1 : 0;
      is_omitted |= one->report.omits(position);
    }
    return position > chain.point.position && reach >= 2 && is_omitted;
  };
  if (std::ranges::any_of(chain.asked, is_open)) return chain.asked;
  std::set<Position> tips;
  for (const Heard* one : reports) {
    const Position tip = one->report.tip().position;
    const bool was_asked = std::ranges::count(chain.asked, tip) > 0;
    if (tip > chain.point.position && (was_asked || is_open(tip))) tips.insert(tip);
  }
  return {tips.begin(), tips.end()};
}

size_t Tally::whole_copies(const Chain& chain, const NodeName& but) const {
  if (chain.standing == Standing::inherited) return 0;
  return std::ranges::count_if(reports_on(chain, but), [&](const Heard* one) {
    return one->report.is_whole && one->report.has(chain.point);
  });
}

}  // namespace weir::board
