// Files that have waited in the office, in `deferred/` or in a landing folder.
#include "link/format/resend_code.h"
#include "link/send/export.h"
#include "office/test_world.h"

namespace weir::office {
namespace {

using testing::ElementsAre;

const OfficeOptions kWithLanding{.landing = {.folder = "/landing", .settle = 3s}};

void land(World& world, const std::string& name, std::string_view bytes) {
  ASSERT_EQ(publish_file(world.machine("o6").disk, "/landing/" + name, bytes), ok());
}

std::vector<std::string> landed(World& world) {
  return world.machine("o6").disk.list("/landing").value();
}

TEST(Pile, OfDeferredUploadsHealsItsOutagesLongAfterTheWindowHasMovedOn) {
  World world({.budget = kWithoutATail});
  world.link().divert = [&](const SharedBytes& file) { world.deliver(file, "o6"); };
  world.run_for(5s);
  const std::vector<NodeName> replicas = world.replicas();
  ASSERT_EQ(std::ranges::count(replicas, "o6"), 0);
  for (const NodeName& node : replicas) world.crash(node);
  world.run_for(30s);
  for (int outage = 0; outage < 2; ++outage) {
    world.link().loss = 1;
    world.run_for(8s);
    world.link().loss = 0;
    world.run_for(12s);
  }
  world.run_for(2 * kSmallBudget.outage);
  world.machine("o6").lane_delay_max = 20ms;  // so that taking them in lasts, as at real sizes
  for (const NodeName& node : replicas) world.start(node);
  world.run_for(30s);
  EXPECT_TRUE(world.catches_up());
}

TEST(Pile, InALandingFolderDuringAForkIsShownAfterTheRuling) {
  World world({.office = kWithLanding});
  world.run_for(3s);
  TestPlant& original = world.plant();
  const std::vector<SpanPtr> image = original.history();
  world.run_for(1s);
  TestPlant& clone = world.start_plant("s01", image);
  ASSERT_TRUE(world.reaches(ChainState::forked));
  clone.stop();
  world.run_for(1s);
  const size_t first = world.link().sent.size();
  world.link().loss = 1;
  world.run_for(2 * kSmallBudget.outage);
  for (size_t file = first; file < world.link().sent.size(); ++file) {
    land(world, fmt::format("{:08}", file), *world.link().sent[file]);
  }
  const Position written = original.store().position();
  ASSERT_TRUE(world.eventually([&] { return landed(world).empty(); }));
  ASSERT_EQ(world.run("dismiss-fork", kRuling).status(), ok());
  EXPECT_TRUE(
      world.eventually([&] { return world.read().value().snapshot->position() + 10 >= written; }));
}

TEST(Pile, SoIsTheNextIfAnotherCopyForksTheChain) {
  World world({.office = kWithLanding});
  world.run_for(3s);
  const TestPlant& original = world.plant();
  const std::vector<SpanPtr> image = original.history();
  world.run_for(1s);
  for (int fork = 0; fork < 2; ++fork) {
    world.link().loss = 0;
    TestPlant& clone = world.start_plant("s01", image);
    ASSERT_TRUE(world.reaches(ChainState::forked));
    clone.stop();
    world.run_for(1s);
    const size_t first = world.link().sent.size();
    world.link().loss = 1;
    world.run_for(2 * kSmallBudget.outage);
    for (size_t file = first; file < world.link().sent.size(); ++file) {
      land(world, fmt::format("{:08}", file), *world.link().sent[file]);
    }
    const Position written = original.store().position();
    ASSERT_TRUE(world.eventually([&] { return landed(world).empty(); }));
    ASSERT_EQ(world.run("dismiss-fork", kRuling).status(), ok());
    ASSERT_TRUE(world.eventually(
        [&] { return world.read().value().snapshot->position() + 10 >= written; }));
  }
}

// A copy that was resumed with its memory has the chain's own epoch.
TEST(Pile, ThatForksItsChainDoesSoOnlyOnce) {
  World world({.office = kWithLanding});
  world.run_for(3s);
  const std::vector<SpanPtr> image = world.plant().history();
  world.run_for(1s);
  world.link().loss = 1;
  world.plant().stop();
  world.run_for(1s);
  const size_t first = world.link().sent.size();
  world.start_plant("s01", image, TestPlant::Start::with_memory);
  world.run_for(25s);
  world.plant().stop();
  for (size_t file = first; file < world.link().sent.size(); ++file) {
    land(world, fmt::format("{:08}", file), *world.link().sent[file]);
  }
  ASSERT_TRUE(world.reaches(ChainState::forked));

  world.run_for(5s);
  ASSERT_EQ(world.run("dismiss-fork", kRuling).status(), ok());
  world.run_for(15s);
  EXPECT_NE(world.chain().report.state, ChainState::forked);
  EXPECT_EQ(landed(world).size(), 0);
}

TEST(Pile, OfTheOldHistoryIsShownByARulingForTheNew) {
  World world({.office = kWithLanding});
  world.run_for(3s);
  const std::vector<SpanPtr> backup = world.plant().history();
  world.run_for(1s);
  world.link().loss = 1;
  const size_t first = world.link().sent.size();
  world.run_for(40s);
  world.plant().stop();
  const Boundary old_end = world.plant().store().applied();
  const std::vector<SharedBytes> pile(world.link().sent.begin() + static_cast<ptrdiff_t>(first),
                                      world.link().sent.end());
  world.link().loss = 0;
  world.start_plant("s01", backup);
  ASSERT_TRUE(world.reaches(ChainState::forked));
  world.run_for(1s);
  for (size_t file = 0; file < pile.size(); ++file)
    land(world, fmt::format("{:08}", file), *pile[file]);
  world.run_for(15s);

  ASSERT_TRUE(world.eventually([&] { return world.run("new-lineage", kRuling).ok(); }, 60s));
  world.run_for(2s);
  // Its last tick had yet to be sent.
  EXPECT_GE(world.read().value().snapshot->breaks().at(0).facts.old_last + 2, old_end.position);
}

TEST(Import, TheHeadOfAnExportedFileAsksWhetherItsSpansAreStored) {
  World world({});
  world.run_for(3s);
  world.link().loss = 1;
  world.run_for(5s);
  const PlantStore& store = world.plant().store();
  const std::string code = resend_code("s01", store.lineage(), {{}, store.sealed().position});
  const Export made = Export::prepare(store, {TestPlant::key_of("s01")}, code).value();
  std::string file;
  ASSERT_EQ(made.write([&](std::string_view piece) { return file += piece, ok(); }), ok());
  const auto upload = [&](std::string bytes) {
    return world.outcome_of<Result<Receipt>>(
        [&](const auto& done) { world.office("o6").take_file(share(bytes), done); });
  };
  const std::string head = file.substr(0, head_size(file));
  EXPECT_TRUE(absl::IsUnavailable(upload(head).status()));
  ASSERT_EQ(upload(file).status(), ok());
  world.run_for(1s);
  EXPECT_EQ(upload(head).value().rejection, std::nullopt);
}

TEST(Landing, LeavesEmptyAndTinyFilesOfOtherPrograms) {
  World world({.office = kWithLanding});
  world.run_for(1s);
  land(world, "report.done", "");
  land(world, "state", "W");
  land(world, "torn.weir", "");
  world.run_for(10s);
  EXPECT_THAT(landed(world), ElementsAre("report.done", "state"));
}

}  // namespace
}  // namespace weir::office
