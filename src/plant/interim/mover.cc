#include "plant/interim/mover.h"

#include "plant/possible_loss.h"
#include "query/time_doubt.h"

namespace weir::interim {

Mover::Mover(Environment environment, Replica& replica, Send send,
             std::function<std::vector<Interim>()> waiting)
    : runtime_(environment.runtime),
      self_(environment.transport.self()),
      replica_(replica),
      send_(std::move(send)),
      waiting_(std::move(waiting)) {
  // This node may have stopped leading for a moment, with an entry on its way.
  is_proposing_ = !waiting_().empty();
  if (is_proposing_) await_outcome();
}

void Mover::tick() {
  if (is_proposing_) return;
  if (round_) decide();
  if (!is_proposing_) round_ ? ask() : begin_round();
}

void Mover::begin_round() {
  round_.reset();
  const std::vector<Interim> waiting = waiting_();
  if (waiting.empty()) return;
  if (std::ranges::count(waiting, current_, &Interim::id) == 0) {
    current_ = waiting.front().id;
    is_near_end_ = false;
  }
  round_ = {{runtime_.random(), current_, moved_of(replica_.registers(), current_).through,
             is_near_end_}};
  ask();
}

// Where the two copies differ, the first node was put back with its memory. So the second leads.
std::vector<NodeName> Mover::holders_of(const Interim& interim) const {
  std::vector<NodeName> nodes = replica_.reports().peers();
  nodes.push_back(self_);
  const auto is_member = std::bind_front(&Interim::has_member, &interim);
  // The disks may have been restored to nodes of other names.
  if (std::ranges::count_if(nodes, is_member) < 2) return nodes;
  return {interim.second, interim.first};
}

std::set<NodeName> Mover::unheard() const {
  std::set<NodeName> nodes;
  for (const Interim& interim : waiting_()) {
    for (const NodeName& node : holders_of(interim)) nodes.insert(node);
  }
  std::erase_if(nodes, [this](const NodeName& node) { return round_->parts.contains(node); });
  return nodes;
}

void Mover::ask() {
  for (const NodeName& node : unheard()) send_(node, round_->fetch);
}

void Mover::hear(const NodeName& from, Part part) {
  if (!round_ || part.nonce != round_->fetch.nonce) return;
  round_->parts[from] = std::move(part);
  decide();
}

// An operator has since accepted the loss of what a silent node alone has.
bool Mover::is_given_up(const Interim& interim) const {
  const Registers& registers = replica_.registers();
  return registers.set_at(kPossibleLossRegister) > registers.set_at(interim.note().name);
}

void Mover::decide() {
  const std::vector<Interim> waiting = waiting_();
  if (std::ranges::count(waiting, current_, &Interim::id) == 0) return round_.reset();
  std::map<NodeName, std::set<InterimId>> copies;
  for (const auto& [node, part] : round_->parts) copies[node] = part.copies;
  const std::set<NodeName> silent = unheard();
  for (const NodeName& node : silent) {
    if (node == self_ || replica_.reports().silence(node) <= PeerReports::kFreshFor) return;
    awaited_ = node;
  }
  const bool waits = !std::ranges::all_of(waiting, std::bind_front(&Mover::is_given_up, this));
  for (const Interim& interim : waiting) {
    for (const NodeName& node : {interim.first, interim.second}) {
      if (!waits || !silent.contains(node)) copies.try_emplace(node);
    }
  }
  const auto has_begun = [this](const Interim& one) {
    return moved_of(replica_.registers(), one.id).through != LogMark{};
  };
  const auto begun = std::ranges::find_if(waiting, has_begun);
  const Interim* next = begun != waiting.end() ? &*begun : earliest_of(waiting, copies);
  if (next == nullptr) return;
  if (next->id != current_) {
    current_ = next->id;
    is_near_end_ = false;
    return begin_round();
  }
  for (const NodeName& member : holders_of(*next)) {
    const auto heard = round_->parts.find(member);
    if (heard == round_->parts.end() || heard->second.writes.empty()) continue;
    is_near_end_ = is_near_end_ || !heard->second.has_more;
    return move(std::move(heard->second.writes));
  }
  if (!round_->fetch.ends) {
    is_near_end_ = true;
    return begin_round();
  }
  finish(*next);
}

void Mover::move(std::vector<InterimWrite> writes) {
  Moved moved{round_->fetch.after, writes.back().wall_ns};
  for (const InterimWrite& write : writes) moved.through = mark_after(moved.through, write);
  propose(encode_entry(InterimWrites{std::move(writes), moved.note(current_)}),
          [this] { begin_round(); });
}

// Each acknowledged write was on both disks, and one of them may have lost it since.
void Mover::finish(const Interim& interim) {
  const std::vector<NodeName> holders = holders_of(interim);
  size_t heard = 0;
  bool has_copy = false;
  bool saw_all = false;
  for (const auto& [node, part] : round_->parts) {
    if (std::ranges::count(holders, node) == 0) continue;
    const bool is_sound = part.copies.contains(interim.id) && !part.is_damaged;
    ++heard;
    has_copy = has_copy || is_sound;
    saw_all = saw_all || (is_sound && part.saw_all);
  }
  if (heard < holders.size() && !saw_all && !is_given_up(interim)) return;
  Moved moved = moved_of(replica_.registers(), interim.id);
  moved.is_all = true;
  const Note all = moved.note(interim.id);
  Task end = [this, all] { propose(encode_entry(all), [this] { begin_round(); }); };
  if (has_copy) return end();
  const std::string cause =
      fmt::format("neither {} nor {} has all that they held from {} on", interim.first,
                  interim.second, format_second(interim.began_ns));
  propose(encode_entry(possible_loss(cause, replica_.log().log_time())), std::move(end));
}

void Mover::propose(SharedBytes entry, Task saved) {
  round_.reset();
  awaited_.clear();
  std::optional<LogMoment> end = replica_.log().moment();
  if (!end || replica_.log().role() != LogRole::leader) return;
  end->log_time += 1min;
  is_proposing_ = true;
  replica_.submit(std::move(entry),
                  lifetime_.guard([this, saved = std::move(saved)](const Status& outcome) mutable {
                    if (!outcome.ok()) return await_outcome();
                    is_proposing_ = false;
                    saved();
                  }),
                  {.ticket_end = end});
}

// The entry may yet be applied, but not after one that is proposed later.
void Mover::await_outcome() {
  replica_.submit(encode_entry(Tick{}), lifetime_.guard([this](const Status& outcome) {
    if (outcome.ok()) {
      is_proposing_ = false;
      begin_round();
    } else {
      runtime_.after(PeerReports::kInterval, lifetime_.guard([this] { await_outcome(); }));
    }
  }));
}

}  // namespace weir::interim
