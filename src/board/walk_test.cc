// Seeded walks through all the rules at once, on real Cores, with an adversary for a network.
//
// Any message may be held for any time, lost or repeated. Each node's clock runs as it likes. Nodes
// restart, one at a time on an old or empty disk, or one machine is reverted with its memory again
// and again. Meanwhile statements read a chain that forks, is ruled on, moves and expires, and
// members come and go. At the end the faults stop, and the office must become current.
#include <gtest/gtest.h>

#include "board/core.h"
#include "board/test_ledger.h"
#include "board/test_seeds.h"

namespace weir::board {
namespace {

constexpr size_t kSteps = 30'000;
constexpr size_t kMailMax = 400;
const std::string kChain = "s01";

class Walk {
 public:
  explicit Walk(uint64_t seed) : chance_(seed) {
    found();
    for (size_t step = 0; step < kSteps && ledger_.fault().empty(); ++step) {
      if (step % 150 == 0 && chance_.chance(0.5)) change_weather();
      take_step();
    }
    calm_down();
  }

  const Ledger& ledger() const { return ledger_; }

 private:
  struct Statement {
    uint64_t passage = 0;
    BoardPtr floor;
  };
  struct Machine {
    NodeName name;
    std::optional<Core> core;
    Duration clock{};
    Kept disk;
    std::vector<Kept> backups{Kept{}};
    std::optional<Kept> writing;
    std::vector<Statement> statements;
    ModelChain::Replica replica;
  };
  struct Letter {
    size_t from = 0;
    size_t to = 0;
    Envelope envelope;
  };

  static size_t number_of(const NodeName& name) { return name[0] - 'a'; }
  Machine& any() { return machines_[chance_.below(machines_.size())]; }
  double one_of(std::initializer_list<double> shares) {
    return std::data(shares)[chance_.below(shares.size())];
  }

  void found() {
    const size_t count = static_cast<size_t>(one_of({2, 3, 3, 3, 4, 4, 4, 5, 6, 6, 7, 8}));
    reverts_ = (count == 4 || count >= 6) && chance_.chance(0.4);
    const bool keeps_keepers = (reverts_ && count == 4) || chance_.chance(0.3);
    timing_.replace_keeper_after = keeps_keepers ? 1000h : 1s;
    changes_members_ = !reverts_ && count > 3 && chance_.chance(0.5);
    machines_.resize(count);
    const size_t founders = reverts_ ? (count == 4 ? 4 : 6) : std::min<size_t>(count, 3);
    Chain chain{.name = kChain, .standing = Standing::inherited};
    for (size_t node = 0; node < count; ++node) {
      Machine& machine = machines_[node];
      machine.name = std::string(1, static_cast<char>('a' + node));
      machine.replica.follows_b = chance_.chance(0.3);
      seed_.members[machine.name].zone = std::to_string(node % 3);
      if (node < founders) seed_.keepers.insert(machine.name);
      if (node < 3) chain.replicas.push_back(machine.name);
    }
    // A release without a board has shown what two replicas had, and one of them is now older.
    const uint64_t shown = chance_.below(plant_tip_);
    machines_[0].replica.tip = shown + chance_.below(plant_tip_ - shown);
    machines_[1].replica.tip = chance_.below(plant_tip_);
    ledger_.inherit(model_.point_at(shown, false));
    seed_.chains = {chain};
    seed_.directory = share("");
    for (Machine& machine : machines_) start(machine);
  }

  void start(Machine& machine) {
    Kept kept = machine.disk;
    if (kept.board->id.term == Term{}) kept.board = board_of(seed_);
    machine.core.emplace(machine.name, chance_.random() | 1, kept, timing_, machine.clock);
    machine.writing.reset();
    machine.statements.clear();
    turn(machine);
  }

  void change_weather() {
    is_held_.assign(machines_.size(), std::vector<bool>(machines_.size()));
    const double apart = one_of({0, 0, 0.25, 0.5});
    const double bad_paths = one_of({0, 0, 0.15, 0.4});
    std::vector<bool> side(machines_.size());
    for (auto&& one : side) one = chance_.chance(apart);
    for (size_t from = 0; from < machines_.size(); ++from) {
      for (size_t to = 0; to < machines_.size(); ++to) {
        is_held_[from][to] = side[from] != side[to] || chance_.chance(bad_paths);
      }
    }
    restarts_ = one_of({0, 0.002, 0.01, 0.03});
    leaps_ = one_of({0, 0.02, 0.2});
  }

  void take_step() {
    if (chance_.chance(restarts_)) return reverts_ && chance_.chance(0.7) ? revert() : restart();
    const uint64_t draw = chance_.below(100);
    Machine& machine = any();
    if (draw < 68) return deliver_one();
    if (draw < 80) return write(machine);
    if (draw < 87) {
      machine.clock += chance_.between(0ms, chance_.chance(leaps_) ? 1500ms : 40ms);
    } else if (draw < 93) {
      machine.statements.push_back({machine.core->request_barrier(), ledger_.ended()});
    } else if (draw < 99) {
      plant_tip_ += chance_.below(2);
      replicate(machine);
    } else if (machine.core->may_edit()) {
      edit(machine);
    }
    turn(machine);
  }

  void deliver_one() {
    for (int tries = 0; tries < 8 && !mail_.empty(); ++tries) {
      const size_t among = chance_.chance(0.8) ? std::min<size_t>(mail_.size(), 12) : mail_.size();
      const auto place = mail_.end() - 1 - static_cast<ptrdiff_t>(chance_.below(among));
      if (is_held_[place->from][place->to]) continue;
      Letter letter = *place;
      if (chance_.chance(0.95)) mail_.erase(place);
      return deliver(std::move(letter));
    }
  }

  void deliver(Letter letter) {
    Machine& to = machines_[letter.to];
    to.core->hear(machines_[letter.from].name, std::move(letter.envelope), to.clock);
    turn(to);
  }

  void write(Machine& machine) {
    if (!machine.writing) return;
    machine.disk = *std::exchange(machine.writing, std::nullopt);
    machine.backups.push_back(machine.disk);
    machine.core->synced(machine.disk, machine.clock);
    turn(machine);
  }

  void turn(Machine& machine) {
    Core& core = *machine.core;
    for (Outgoing& outgoing : core.advance(machine.clock).mail) {
      if (const auto* propose = std::get_if<Propose>(&outgoing.message)) {
        ledger_.note_proposal(propose->board.to, propose->board.from);
      }
      for (const NodeName& to : outgoing.to) {
        if (mail_.size() == kMailMax)
          mail_.erase(mail_.begin() + static_cast<ptrdiff_t>(chance_.below(kMailMax / 2)));
        mail_.push_back(
            {number_of(machine.name), number_of(to), {core.office(), outgoing.message}});
      }
    }
    const Keeper& keeper = core.keeper();
    if (!machine.writing && keeper.kept() != keeper.on_disk()) machine.writing = keeper.kept();
    if (bad_ == &machine && keeper.is_open() && !reverts_) bad_ = nullptr;
    ledger_.note_settled(keeper.settled());
    std::erase_if(machine.statements, [&](const Statement& statement) {
      if (statement.passage > core.barrier().ended()) return false;
      ledger_.note_read(core.barrier().board(), *statement.floor);
      return true;
    });
  }

  void restart() {
    if (chance_.chance(0.05)) {
      for (Machine& machine : machines_) start(machine);
      return;
    }
    Machine& machine = any();
    if (machine.writing && chance_.chance(0.5)) machine.disk = *machine.writing;
    if (!reverts_ && (bad_ == nullptr || bad_ == &machine) && chance_.chance(0.6)) {
      bad_ = &machine;
      const size_t age = chance_.below(chance_.chance(0.7) ? 4 : machine.backups.size());
      machine.disk =
          machine.backups[machine.backups.size() - 1 - std::min(age, machine.backups.size() - 1)];
    }
    start(machine);
  }

  // A snapshot does not bring back the machine's connections, nor its clients.
  void revert() {
    if (bad_ == nullptr) {
      const auto clerk =
          std::ranges::find_if(machines_, [](const Machine& one) { return one.core->may_edit(); });
      if (clerk == machines_.end()) return;
      bad_ = &*clerk;
    }
    if (!snapshot_ || chance_.chance(0.5)) return void(snapshot_ = *bad_);
    *bad_ = *snapshot_;
    bad_->statements.clear();
    std::erase_if(mail_, [&](const Letter& letter) { return letter.to == number_of(bad_->name); });
    if (bad_->core->may_edit()) edit(*bad_);
    turn(*bad_);
  }

  void replicate(Machine& machine) {
    const Chain* chain = machine.core->keeper().settled()->chains.find(kChain);
    if (chain == nullptr) return;
    ModelChain::Replica& replica = machine.replica;
    const bool is_placed = std::ranges::count(chain->replicas, machine.name) > 0;
    if (!is_placed && replica.tip == 0) replica.is_whole = false;
    if (is_calm_ || chance_.chance(0.6)) model_.heed(replica, *chain);
    if (chance_.chance(0.02))
      replica.floor = std::max(replica.floor, chance_.below(replica.tip + 1));
    if (is_placed && chance_.chance(0.1)) replica.is_whole = true;
    // While the chain is inherited, its replicas agree: a fork then needs a person.
    const bool may_fork = chain->standing != Standing::inherited;
    if (chance_.chance(0.7)) model_.sync_more(replica, may_fork ? plant_tip_ : kForkAt);
    const Report report = model_.report_of(replica, *chain);
    ledger_.note_holder(machine.name, replica);
    machine.core->report(kChain, report);
  }

  void edit(Machine& machine) {
    const Board& last = *machine.core->keeper().settled();
    const Chain& chain = *last.chains.find(kChain);
    Edit edit{share(std::to_string(chance_.random())), chance_.chance(0.2)};
    const uint64_t draw = chain.standing == Standing::inherited ? 9 : chance_.below(10);
    if (draw == 0) {
      edit.chains = {model_.next_ruling(chain)};

    } else if (draw < 5) {
      edit.chains = {{kChain, next_replicas(chain, machine.core->desk()->tally())}};
    } else if (draw < 8 && changes_members_) {
      edit.members = seed_.members;
      for (size_t count = 3; count < std::min<size_t>(machines_.size(), 6); ++count) {
        edit.members->at(any().name).is_leaving = chance_.chance(0.7);
      }
    }
    WEIR_CHECK(machine.core->edit(edit, machine.clock).ok());
  }

  std::vector<NodeName> next_replicas(const Chain& chain, const Tally& tally) {
    std::vector<NodeName> replicas = chain.replicas;
    const NodeName& node = any().name;
    if (std::ranges::count(replicas, node) == 0) {
      if (replicas.size() < 5) replicas.push_back(node);
    } else if (tally.whole_copies(chain, node) >= 3) {
      std::erase(replicas, node);
    }
    return replicas;
  }

  bool is_current() const {
    return std::ranges::all_of(machines_, [&](const Machine& machine) {
      const Chain* chain = machine.core->barrier().board()->chains.find(kChain);
      return machine.core->keeper().is_open() && chain != nullptr &&
             chain->standing == Standing::shown && chain->point.position.value >= plant_tip_ &&
             !machine.core->barrier().board()->keepers().is_joint();
    });
  }

  void calm_down() {
    is_calm_ = true;
    for (int round = 0; round < 3000 && ledger_.fault().empty() && !is_current(); ++round) {
      for (Letter& letter : std::exchange(mail_, {})) deliver(std::move(letter));
      for (Machine& machine : machines_) {
        machine.clock += 10ms;
        write(machine);
        replicate(machine);
        const Chain* chain = machine.core->keeper().settled()->chains.find(kChain);
        if (machine.core->may_edit() && chain->standing != Standing::inherited &&
            chain->ruling < ModelChain::kRulingForB) {
          WEIR_CHECK(
              machine.core->edit({.chains = {model_.next_ruling(*chain)}}, machine.clock).ok());
        }
        machine.statements.push_back({machine.core->request_barrier(), ledger_.ended()});
        turn(machine);
      }
    }
    if (!is_current()) ledger_.fail("the office does not become current");
  }

  static constexpr uint64_t kForkAt = 30;

  fake::Scheduler chance_;
  ModelChain model_{chance_, kForkAt};
  Ledger ledger_{model_, kChain};
  Seed seed_;
  Timing timing_;
  std::vector<Machine> machines_;
  std::vector<Letter> mail_;
  std::vector<std::vector<bool>> is_held_{8, std::vector<bool>(8)};
  Machine* bad_ = nullptr;  // the one whose disk may be old
  std::optional<Machine> snapshot_;
  uint64_t plant_tip_ = 20;
  double restarts_ = 0;
  double leaps_ = 0;
  bool reverts_ = false;
  bool changes_members_ = false;
  bool is_calm_ = false;
};

TEST(Simulation, NoWalkBreaksARule) {
  Ledger::Counts all;
  const size_t seeds = for_each_seed(60, [&](uint64_t seed) {
    const Walk walk(seed);
    EXPECT_EQ(walk.ledger().fault(), "") << "seed " << seed;
    all += walk.ledger().counts();
  });
  fmt::print("{} boards in {} terms, {} changes of keepers, {} twins, {} reads\n", all.boards,
             all.terms, all.keeper_changes, all.twins, all.reads);
  if (seeds < 60) return;
  EXPECT_GT(all.terms, seeds);
  EXPECT_GT(all.keeper_changes, 0);
  EXPECT_GT(all.twins, 0);
}

}  // namespace
}  // namespace weir::board
