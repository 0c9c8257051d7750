// An office of board nodes on simulated machines, whose replicas follow plants that keep writing.
#pragma once

#include <gtest/gtest.h>

#include "board/node.h"
#include "fake/machine.h"

namespace weir::board {

class TestOffice {
 public:
  struct Shape {
    size_t nodes = 6;
    size_t chains = 3;
    uint64_t seed = 1;
    Duration write_every = 72ms;  // for each chain. 0 if the plants are silent
  };

  // Node k is in rack k % 3, and a chain's replicas are on three neighbours.
  explicit TestOffice(Shape shape)
      : scheduler(shape.seed), shape_(shape), plant_tips_(shape.chains) {
    seed_.directory = share("first");
    seed_.directory_version = 1;
    for (size_t node = 0; node < shape.nodes; ++node) {
      hosts_.emplace_back(network, name_of(node));
      seed_.members[name_of(node)].zone = fmt::format("rack-{}", node % 3);
      if (node < 3) seed_.keepers.insert(name_of(node));
    }
    for (size_t chain = 0; chain < shape.chains; ++chain) {
      Chain& added = seed_.chains.emplace_back(Chain{.name = fmt::format("s{}", chain)});
      for (size_t copy = 0; copy < std::min<size_t>(3, shape.nodes); ++copy) {
        added.replicas.push_back(name_of((chain + copy) % shape.nodes));
      }
      if (shape.write_every > 0s) write_later(chain);
    }
    for (size_t node = 0; node < shape.nodes; ++node) start(node);
  }

  static NodeName name_of(size_t node) { return fmt::format("n{:02}", node); }
  static size_t number_of(const NodeName& name) { return std::stoul(name.substr(1)); }
  size_t size() const { return hosts_.size(); }
  fake::Machine& machine(size_t node) { return hosts_[node].machine; }
  Node& node(size_t number) { return *hosts_[number].node; }
  bool is_up(size_t node) const { return hosts_[node].node != nullptr; }
  Seed& seed() { return seed_; }

  void start(size_t number) {
    Host& host = hosts_[number];
    host.machine.disk.faults.sync_failure = 0;
    host.node = Node::open(host.machine.environment(), {"/board", size() == 1}).value();
    host.node->start(seed_, [](const Board&, const Board&) {});
    for (size_t chain = 0; chain < shape_.chains; ++chain) report(number, chain);
  }
  void cut_power(size_t node) {
    machine(node).lose_power();
    hosts_[node].node.reset();
  }
  void restart(size_t node, const std::optional<fake::Disk::Image>& disk = std::nullopt) {
    cut_power(node);
    if (disk) machine(node).disk.restore(*disk);
    start(node);
  }

  std::optional<size_t> clerk() {
    for (size_t number = 0; number < size(); ++number) {
      if (is_up(number) && node(number).state().is_clerk) return number;
    }
    return std::nullopt;
  }
  // Runs until all that are up are open, and the keepers have been chosen.
  void settle() {
    scheduler.run_for(3s);
    for (size_t number = 0; number < size(); ++number) {
      ASSERT_TRUE(!is_up(number) || node(number).state().is_open) << name_of(number);
    }
  }

  // Begins a statement, and checks that it shows no less than those that have ended.
  void begin_read(size_t at, Callback<Result<BoardPtr>> done) {
    node(at).pass_barrier(
        [this, floor = ended_, done = std::move(done)](Result<BoardPtr> board) mutable {
          if (board.ok()) note_shown(*board, *floor);
          done(std::move(board));
        });
  }
  Result<BoardPtr> read(size_t at) {
    return wait_for([&](auto done) { begin_read(at, std::move(done)); });
  }
  Result<BoardPtr> edit(const Edit& edit) {
    const std::optional<size_t> at = clerk();
    if (!at) return unavailable("no clerk");
    Result<BoardPtr> board = wait_for([&](auto done) {
      node(*at).edit([edit](const Board&, const Tally&) { return edit; }, std::move(done));
    });
    if (board.ok()) note_shown(*board, *blank_board());
    return board;
  }

  // Whether, within that time, each node that is up shows rows that are yet to be written of the
  // chain, and a command works.
  bool serves_within(Duration limit, size_t chain = 0) {
    const Duration end = scheduler.now() + limit;
    const Position written{plant_tips_[chain]};
    for (size_t at = 0; at < size(); ++at) {
      while (is_up(at) && scheduler.now() < end) {
        const Result<BoardPtr> board = read(at);
        if (board.ok() && (*board)->chains[chain].point.position > written) break;
        scheduler.run_for(10ms);
      }
    }
    while (scheduler.now() < end && !edit({share("change")}).ok()) scheduler.run_for(10ms);
    return scheduler.now() < end;
  }
  // One with the most replicas that are up.
  size_t soundest_chain() const {
    const auto living = [&](const Chain& chain) {
      return std::ranges::count_if(chain.replicas,
                                   [&](const NodeName& one) { return is_up(number_of(one)); });
    };
    return std::ranges::max_element(seed_.chains, {}, living) - seed_.chains.begin();
  }
  void forget_what_was_shown() { ended_ = blank_board(); }

  fake::Scheduler scheduler;
  fake::Network network{scheduler};

 private:
  struct Host {
    Host(fake::Network& network, NodeName name) : machine(network, std::move(name)) {}

    fake::Machine machine;
    std::unique_ptr<Node> node;
  };

  template <class Begin>
  Result<BoardPtr> wait_for(Begin begin) {
    const auto outcome = std::make_shared<std::optional<Result<BoardPtr>>>();
    begin([outcome](Result<BoardPtr> board) { *outcome = std::move(board); });
    scheduler.run_until([&] { return outcome->has_value(); }, 10s);
    return outcome->value_or(unavailable("no answer"));
  }

  void note_shown(const BoardPtr& board, const Board& floor) {
    EXPECT_GE(board->directory->version, floor.directory->version);
    for (size_t chain = 0; chain < floor.chains.size(); ++chain) {
      EXPECT_GE(board->chains[chain].point.position, floor.chains[chain].point.position);
    }
    if (board->id > ended_->id) ended_ = board;
  }

  void write_later(size_t chain) {
    const Duration pause = scheduler.between(shape_.write_every / 2, shape_.write_every * 3 / 2);
    scheduler.at(scheduler.now() + pause, [this, chain] {
      ++plant_tips_[chain];
      for (const NodeName& replica : seed_.chains[chain].replicas) {
        const size_t number = number_of(replica);
        if (is_up(number)) machine(number).post([this, number, chain] { report(number, chain); });
      }
      write_later(chain);
    });
  }

  void report(size_t number, size_t place) {
    const Chain& seeded = seed_.chains[place];
    if (std::ranges::count(seeded.replicas, name_of(number)) == 0) return;
    const BoardPtr board = node(number).latest();
    const Chain& chain = place < board->chains.size() ? board->chains[place] : seeded;
    const uint64_t tip = plant_tips_[place];
    Report report{.ruling = chain.ruling, .is_whole = true, .knew = chain.point.position};
    for (const uint64_t position :
         std::set{chain.point.position.value, std::max<uint64_t>(tip, 1) - 1, tip}) {
      report.points.push_back({Position{position}, position});
    }
    node(number).report(chain.name, std::move(report));
  }

  Shape shape_;
  Seed seed_;
  std::deque<Host> hosts_;
  std::vector<uint64_t> plant_tips_;
  BoardPtr ended_ = blank_board();
};

}  // namespace weir::board
