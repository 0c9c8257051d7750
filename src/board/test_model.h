// Tries every order of events on the real Keeper, Clerk and Passage, at small bounds.
//
// A request can be delivered at any time after it was made, any number of times, across restarts.
// Its answer is heard at once or never. That covers a late one, since a clerk may wait before its
// next act. So a frozen or dead node is one that takes no step, and an old disk is an emptied one
// to which some earlier requests come again.
#pragma once

#include "board/clerk.h"
#include "board/edit.h"
#include "board/passage.h"
#include "board/test_search.h"

namespace weir::board::model {

inline constexpr size_t kNodesMax = 7;
inline constexpr size_t kClerks = 2;
inline constexpr size_t kBoardsMax = 6;

struct Bounds {
  size_t keepers = 3;
  std::array<size_t, kClerks> boards{1, 1};  // that each clerk proposes
  // The keepers that each clerk would change to, as digits.
  std::array<std::string, kClerks> wishes;
  size_t restarts = 0;
  size_t restarting = kNodesMax;  // only so many of the nodes do
  size_t bad_disks = 1;           // at a time
  bool reads = false;
  bool reverts = false;  // node 0, which is the first clerk, may be put back with its memory
  bool founds = false;   // from empty disks
};

struct State {
  std::array<uint32_t, kNodesMax> keepers{};
  std::array<uint32_t, kClerks> clerks{};
  std::array<uint32_t, kBoardsMax> proposed{};  // numbers of boards, in order; 0 is none
  uint32_t settled = 0;                         // a bit for each of those
  uint32_t stale = 0;    // the same: it was proposed after one that is not its ancestor had settled
  uint32_t passage = 0;  // its number plus one
  uint32_t floor = 0;    // of that passage
  uint32_t ended = 0;    // the latest board that has passed
  uint32_t snapshot_clerk = 0;
  uint32_t snapshot_keeper = 0;
  uint8_t restarts = 0;
  uint8_t bad = 0;           // a bit for each node
  uint8_t revert_stage = 0;  // 1 with a snapshot, 2 once it is put back
  uint8_t unused = 0;
};

inline size_t hash_of(const BoardId& id) { return id.digest; }
inline NodeName name_of(size_t node) { return std::to_string(node); }

class Office : public Search<State> {
 public:
  explicit Office(Bounds bounds) : bounds_(std::move(bounds)), nodes_(bounds_.keepers) {
    for (const std::string& wish : bounds_.wishes) {
      for (const char digit : wish) nodes_ = std::max<size_t>(nodes_, digit - '0' + 1);
    }
    run(first_state(), [this](const State& state) {
      for (size_t node = 0; node < nodes_; ++node) step_keeper(state, node);
      for (size_t clerk = 0; clerk < kClerks; ++clerk) step_clerk(state, clerk);
      if (bounds_.reads) step_reader(state);
      if (bounds_.reverts) step_snapshot(state);
    });
  }

  size_t most_settled() const { return most_settled_; }

 private:
  enum Event : uint8_t {
    promise,
    accept,
    learn,
    restart,
    wipe,
    hear,
    present,
    call,
    propose,
    move
  };

  State first_state() {
    Seed seed{.directory = share("")};
    for (size_t node = 0; node < nodes_; ++node) seed.members[name_of(node)].boot = 1;
    for (size_t node = 0; node < bounds_.keepers; ++node) seed.keepers.insert(name_of(node));
    Board first = *board_of(seed);
    Roster roster = *first.roster;
    roster.office = bounds_.founds ? 0 : 1;
    first.roster = std::make_shared<const Roster>(roster);
    if (!bounds_.founds) first.id.term = {1, 1};
    const BoardPtr root = boards_.emplace_back(std::make_shared<const Board>(first));
    parents_.push_back(0);

    State state;
    for (size_t node = 0; node < nodes_; ++node) {
      Keeper keeper(name_of(node), 1, {root->id.term, root, bounds_.founds});
      if (!bounds_.founds) keeper.learn(root);
      state.keepers[node] = keepers_.add(keeper);
    }
    for (size_t clerk = 0; clerk < kClerks; ++clerk) {
      state.clerks[clerk] = clerks_.add(Clerk({clerk + 2, 1}, root));
    }
    return state;
  }

  uint32_t number_of(const BoardPtr& board) const {
    return std::ranges::find(boards_, board->id, &Board::id) - boards_.begin();
  }
  bool descends(uint32_t later, uint32_t earlier) const {
    while (later != earlier && later != 0) later = parents_[later];
    return later == earlier;
  }

  template <class Change>
  State with_keeper(State state, size_t node, Event event, uint32_t argument, Change change) {
    state.keepers[node] = keepers_.after(state.keepers[node], {event, argument}, [&](Keeper& own) {
      change(own);
      while (own.kept() != own.on_disk()) own.synced(own.kept());
    });
    if (keepers_[state.keepers[node]].is_open() && !bounds_.reverts) state.bad &= ~(1U << node);
    return state;
  }

  void vote(State state, size_t node, size_t clerk) {
    visit(state);
    const Keeper& keeper = keepers_[state.keepers[node]];
    state.clerks[clerk] = clerks_.after(
        state.clerks[clerk], {hear, state.keepers[node]},
        [&](Clerk& own) { own.hear(name_of(node), keeper.vote(), keeper.on_disk().board); });
    // A clerk that is deposed does no more than one that never hears of it.
    if (clerks_[state.clerks[clerk]].step() != Clerk::Step::deposed) visit(state);
  }

  void step_keeper(const State& state, size_t node) {
    for (uint32_t clerk = 0; clerk < kClerks && bounds_.boards[clerk] > 0; ++clerk) {
      const Term term = clerks_[state.clerks[clerk]].term();
      vote(with_keeper(state, node, promise, clerk, [&](Keeper& own) { own.promise(term); }), node,
           clerk);
      answer_roll(state, node, clerk);
    }
    for (size_t place = 0; place < kBoardsMax && state.proposed[place] != 0; ++place) {
      const uint32_t number = state.proposed[place];
      const BoardPtr board = boards_[number];
      if (board->keepers().has(name_of(node))) {
        vote(with_keeper(state, node, accept, number, [&](Keeper& own) { own.accept(board); }),
             node, board->id.term.count - 2);
      }
      const bool matters = bounds_.reads || !keepers_[state.keepers[node]].is_open();
      if ((state.settled >> place & 1) != 0 && matters) {
        visit(with_keeper(state, node, learn, number, [&](Keeper& own) { own.learn(board); }));
      }
    }
    if (state.restarts < bounds_.restarts && node < bounds_.restarting) step_restart(state, node);
  }

  void step_restart(State state, size_t node) {
    ++state.restarts;
    const auto start = [&](Keeper& own, Kept kept) {
      own = Keeper(name_of(node), own.boot() + 1, std::move(kept));
    };
    visit(with_keeper(state, node, restart, 0, [&](Keeper& own) { start(own, own.on_disk()); }));
    state.bad |= 1U << node;
    if (static_cast<size_t>(std::popcount(state.bad)) > bounds_.bad_disks) return;
    visit(with_keeper(state, node, wipe, 0, [&](Keeper& own) {
      start(own, {boards_[0]->id.term, boards_[0], bounds_.founds});
    }));
  }

  void answer_roll(State state, size_t node, size_t clerk) {
    const Clerk& before = clerks_[state.clerks[clerk]];
    if (before.roll() == 0) return;
    const Vote answer = keepers_[state.keepers[node]].vote();
    state.clerks[clerk] =
        clerks_.after(state.clerks[clerk], {present, state.keepers[node]},
                      [&](Clerk& own) { own.hear_present(name_of(node), own.roll(), answer); });
    const Clerk& after = clerks_[state.clerks[clerk]];
    if (after.step() == Clerk::Step::deposed) return;
    if (after.has_settled()) note_settled(state, number_of(after.board()));
    visit(state);
  }

  void note_settled(State& state, uint32_t number) {
    for (size_t place = 0; place < kBoardsMax; ++place) {
      const uint32_t other = state.proposed[place];
      if (other == number) {
        state.settled |= 1U << place;
        if ((state.stale >> place & 1) != 0) fail("a board settles that leaves out an earlier one");
      } else if ((state.settled >> place & 1) != 0) {
        const bool is_later = boards_[number]->id > boards_[other]->id;
        if (!(is_later ? descends(number, other) : descends(other, number))) {
          fail("two settled boards have parted");
        }
      }
    }
    most_settled_ = std::max<size_t>(most_settled_, std::popcount(state.settled));
  }

  void step_clerk(State state, size_t clerk) {
    const Clerk& own = clerks_[state.clerks[clerk]];
    if (own.roll() == 0 && own.may_call_roll()) {
      state.clerks[clerk] =
          clerks_.after(state.clerks[clerk], {call}, [](Clerk& one) { one.call_roll(); });
      return visit(state);
    }
    if (own.step() != Clerk::Step::ready) return;
    if ((own.has_settled() ? own.board()->id.number : 0) == bounds_.boards[clerk]) return;
    const Keepers& keepers = own.board()->keepers();
    if (own.has_settled() && keepers.is_joint()) {
      // Without reads, nothing depends on the barrier.
      const bool has_passed = !bounds_.reads || boards_[state.ended]->id >= own.board()->id;
      if (has_passed) step_propose(state, clerk, {keepers.present});
      return;
    }
    Nodes wish;
    for (const char digit : bounds_.wishes[clerk]) wish.emplace(1, digit);
    const bool changes = own.has_settled() && !wish.empty() && wish != keepers.present;
    step_propose(state, clerk, changes ? Keepers{wish, keepers.present} : keepers);
  }

  void step_propose(State state, size_t clerk, const Keepers& keepers) {
    const uint32_t parent = number_of(clerks_[state.clerks[clerk]].board());
    uint32_t boots = 0;
    for (size_t node = 0; node < nodes_; ++node) {
      boots = 8 * boots + keepers_[state.keepers[node]].boot();
    }
    const uint32_t is_replay = clerk == 0 && state.revert_stage == 2 ? 1 : 0;
    state.clerks[clerk] =
        clerks_.after(state.clerks[clerk], {propose, boots, is_replay}, [&](Clerk& own) {
          Board draft = *own.board();
          Roster roster = *draft.roster;
          roster.keepers = keepers;
          roster.clerk = name_of(clerk);
          roster.founder = is_replay;
          if (own.has_settled()) roster.office = 1;
          for (size_t node = 0; node < nodes_; ++node) {
            roster.members[name_of(node)].boot = keepers_[state.keepers[node]].boot();
          }
          draft.roster = std::make_shared<const Roster>(std::move(roster));
          own.propose(std::move(draft));
          if (number_of(own.board()) < boards_.size()) return;
          boards_.push_back(own.board());
          parents_.push_back(parent);
        });
    const uint32_t number = number_of(clerks_[state.clerks[clerk]].board());
    const size_t place = std::ranges::find(state.proposed, 0) - state.proposed.begin();
    for (size_t earlier = 0; earlier < place; ++earlier) {
      if ((state.settled >> earlier & 1) != 0 && !descends(number, state.proposed[earlier])) {
        state.stale |= 1U << place;
      }
    }
    state.proposed.at(place) = number;
    visit(state);
  }

  // One statement at a time is enough, since another could only spread boards, which happens
  // anyway.
  void step_reader(const State& state) {
    std::vector<uint32_t> settled{0};
    for (size_t place = 0; place < kBoardsMax; ++place) {
      if ((state.settled >> place & 1) != 0) settled.push_back(state.proposed[place]);
    }
    for (const uint32_t number : settled) {
      State next = state;
      if (state.passage == 0) next.floor = state.ended;
      next.passage =
          1 + (state.passage == 0
                   ? passages_.add(Passage(boards_[number]))
                   : passages_.after(state.passage - 1, {move, number},
                                     [&](Passage& own) { own.move_to(boards_[number]); }));
      end_if_passed(next);
    }
    for (size_t node = 0; node < nodes_ && state.passage != 0; ++node) {
      const std::optional<BoardId> shown = keepers_[state.keepers[node]].shown();
      if (!shown || !passages_[state.passage - 1].board()->keepers().has(name_of(node))) continue;
      State next = state;
      next.passage = 1 + passages_.after(state.passage - 1, {hear, state.keepers[node]},
                                         [&](Passage& own) { own.hear(name_of(node), *shown); });
      end_if_passed(next);
    }
  }

  void end_if_passed(State state) {
    const Passage& passage = passages_[state.passage - 1];
    if (passage.has_passed()) {
      if (passage.board()->id < boards_[state.floor]->id) fail("a read goes back");
      state.ended = number_of(passage.board());
      state.passage = state.floor = 0;
    }
    visit(state);
  }

  void step_snapshot(State state) {
    if (state.revert_stage == 2) return;
    if (state.revert_stage++ == 0) {
      if (clerks_[state.clerks[0]].step() != Clerk::Step::ready) return;
      state.snapshot_clerk = state.clerks[0];
      state.snapshot_keeper = state.keepers[0];
    } else {
      state.clerks[0] = std::exchange(state.snapshot_clerk, 0);
      state.keepers[0] = std::exchange(state.snapshot_keeper, 0);
    }
    visit(state);
  }

  Bounds bounds_;
  size_t nodes_;
  std::vector<BoardPtr> boards_;
  std::vector<uint32_t> parents_;
  size_t most_settled_ = 0;
  Distinct<Keeper> keepers_{[](const Keeper& one) {
    return hash_of(one.on_disk().board->id) + 3 * hash_of(one.settled()->id) + one.boot();
  }};
  Distinct<Clerk> clerks_{[](const Clerk& one) {
    return hash_of(one.board()->id) + absl::HashOf(one.voters(), one.step(), one.roll());
  }};
  Distinct<Passage> passages_{[](const Passage& one) {
    size_t hash = hash_of(one.board()->id);
    for (size_t node = 0; node < kNodesMax; ++node)
      hash += (one.lacks(name_of(node)) ? 1U : 0U) << node;
    return hash;
  }};
};

}  // namespace weir::board::model
