// Commands and statements at every node, while any number of nodes fail.
#include "board/test_seeds.h"
#include "office/test_world.h"

namespace weir::office {
namespace {

class Storm {
 public:
  explicit Storm(uint64_t seed)
      : world_({.seed = seed, .nodes = kSizes[seed % kSizes.size()], .sources = {}}) {}

  void rage();

 private:
  static constexpr std::array<size_t, 5> kSizes{3, 4, 5, 6, 8};

  NodeName any() { return nodes_[world_.scheduler.below(nodes_.size())]; }

  void revoke(const NodeName& node) {
    const std::string name = fmt::format("t{}", ++given_);
    world_.machine(node).post([=, this] {
      world_.office(node).run({.verb = "token", .arguments = {{"name", name}}},
                              [=, this](const Result<std::string>& outcome) {
                                if (outcome.ok()) known_.insert(name);
                                ended_ += outcome.ok() ? 1 : 0;
                              });
    });
  }

  // It must find each revocation that had ended, or that another statement had found.
  void confirm(const NodeName& node) {
    world_.machine(node).post([=, this] {
      world_.office(node).confirm([=, this, before = known_](const Result<board::BoardPtr>& board) {
        if (!board.ok()) return;
        ++confirmed_;
        const Directory& directory = world_.office(node).directory();
        for (const std::string& name : before)
          EXPECT_TRUE(directory.tokens.contains(name)) << node << " lacks " << name;
        for (const auto& [name, token] : directory.tokens) known_.insert(name);
      });
    });
  }

  // One node at a time may be on an old disk, until it is open.
  bool may_lose_a_disk() {
    return doubtful_.empty() ||
           (world_.is_up(doubtful_) && world_.office(doubtful_).board().node().state().is_open);
  }

  void strike() {
    const NodeName node = any();
    const uint64_t fault = world_.scheduler.below(12);
    if (!world_.is_up(node)) return world_.start(node);
    if (fault < 2) return world_.crash(node);
    if (fault == 2) return world_.kill(node);
    if (fault == 3) return world_.restart(node);
    if (fault == 4) return void(images_[node] = world_.machine(node).disk.image());
    if (fault == 5) return world_.network.isolate(node);
    if (fault == 6) return void(world_.network.faults.cut.emplace(node, any()));
    if (fault == 7) return world_.machine(node).pause_for(world_.scheduler.below(3000) * 1ms);
    if (fault == 8 && may_lose_a_disk())
      return world_.restart_from(doubtful_ = node, images_[node]);
    if (fault == 9 && world_.scheduler.chance(0.2)) {
      for (const NodeName& one : world_.up()) world_.restart(one);
    }
    world_.network.faults.cut.clear();
  }

  World world_;
  const std::vector<NodeName> nodes_ = world_.up();
  std::map<NodeName, fake::Disk::Image> images_;
  NodeName doubtful_;
  std::set<std::string> known_;
  size_t given_ = 0;
  size_t ended_ = 0;
  size_t confirmed_ = 0;
};

void Storm::rage() {
  world_.run_for(3s);
  for (int step = 0; step < 3000; ++step) {
    if (world_.scheduler.below(40) == 0) strike();
    if (const NodeName node = any(); world_.is_up(node))
      world_.scheduler.below(10) == 0 ? revoke(node) : confirm(node);
    world_.run_for(world_.scheduler.below(60) * 1ms);
  }
  world_.network.faults.cut.clear();
  for (const NodeName& node : nodes_) {
    if (!world_.is_up(node)) world_.start(node);
  }
  world_.run_for(10s);
  EXPECT_EQ(world_.run("token", {{"name", "last"}}).status(), ok());
  for (const NodeName& node : nodes_) EXPECT_EQ(world_.confirm_on(node), ok()) << node;

  std::set<std::string> details;
  for (const AuditEvent& event : world_.any().office_audit()) {
    EXPECT_EQ(event.action, "token");
    EXPECT_TRUE(details.insert(event.detail).second) << event.detail;
  }
  EXPECT_GE(details.size(), known_.size());
  EXPECT_GT(ended_, 0);
  EXPECT_GT(confirmed_, 0);
}

TEST(StormOfCommands, NoRevocationIsUndoneOrMadeTwiceAndNoOverrideIsNeeded) {
  board::for_each_seed(5, [](uint64_t seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Storm(seed).rage();
  });
}

}  // namespace
}  // namespace weir::office
