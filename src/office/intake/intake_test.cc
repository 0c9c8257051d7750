#include "office/test_world.h"

namespace weir::office {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const OfficeOptions kWithLanding{.landing = {.folder = "/landing", .settle = 3s}};

std::optional<Rejection> upload(World& world, std::string bytes) {
  const SharedBytes file = share(std::move(bytes));
  return world
      .outcome_of<Result<Receipt>>(
          [&](const auto& done) { world.office("o6").take_file(file, done); })
      .value()
      .rejection;
}

std::string signed_head(const std::string& source, const std::string& signer,
                        uint16_t version = kDiodeFileVersion) {
  const std::array keys{TestPlant::key_of(signer)};
  return write_head(source, {}, keys, version);
}

void land(World& world, const std::string& name, std::string_view bytes,
          const NodeName& node = "o6") {
  ASSERT_EQ(publish_file(world.machine(node).disk, "/landing/" + name, bytes), ok());
}

std::vector<std::string> landed(World& world, const NodeName& node = "o6") {
  return world.machine(node).disk.list("/landing").value();
}

std::map<std::string, uint64_t> files_on(World& world, const NodeName& node) {
  world.run_for(200ms);
  const std::vector<NodeView> nodes = world.any().overview().nodes;
  return std::ranges::find(nodes, node, &NodeView::name)->report.value().files;
}

TEST(Intake, BadFilesAreCountedByCauseAndChangeNothing) {
  World world({});
  world.link().divert = [&](const SharedBytes& file) { world.deliver(file, "o1"); };
  world.run_for(2s);
  const std::string good = *world.link().sent.back();
  EXPECT_EQ(upload(world, good), std::nullopt);
  EXPECT_EQ(upload(world, good.substr(0, good.size() - 1)), Rejection::truncated);
  EXPECT_EQ(upload(world, "a shopping list, not a diode file"), Rejection::corrupt);
  EXPECT_EQ(upload(world, signed_head("s01", "forger")), Rejection::unknown_key);
  EXPECT_EQ(upload(world, signed_head("s77", "s77")), Rejection::misdelivered);
  EXPECT_EQ(files_on(world, "o6"), (std::map<std::string, uint64_t>{{"accepted", 1},
                                                                    {"corrupt", 1},
                                                                    {"misdelivered", 1},
                                                                    {"truncated", 1},
                                                                    {"unknown_key", 1}}));
  EXPECT_EQ(world.chain().report.state, ChainState::live);
}

TEST(Intake, DamagedCopiesOfEveryFileDoNoHarm) {
  World world({});
  world.link().divert = [&](const SharedBytes& file) {
    std::string damaged = *file;
    damaged[world.scheduler.below(damaged.size())] ^= 0x10;
    world.deliver(share(damaged));
    world.deliver(share(file->substr(0, world.scheduler.below(file->size()))));
    world.deliver(file);
  };
  world.run_for(20s);
  EXPECT_TRUE(world.catches_up());
  EXPECT_THAT(world.alarm_codes(), IsEmpty());
}

TEST(Intake, ATooNewFileIsKeptUnderItsOwnAlarm) {
  World world({});
  world.run_for(2s);
  for (int copy = 0; copy < 2; ++copy) {
    EXPECT_EQ(upload(world, signed_head("s01", "s01", kDiodeFileVersion + 1)), Rejection::too_new);
  }
  world.run_for(1s);
  EXPECT_EQ(files_on(world, "o6").at("too_new"), 2);
  // As if this release had been too old for it when it came.
  world.link().loss = 1;
  world.run_for(80ms);
  world.plant().stop();
  fake::Disk& disk = world.machine("o6").disk;
  ASSERT_EQ(publish_file(disk, "/data/too-new/kept", *world.link().sent.back()), ok());
  const Position before = world.read().value().snapshot->position();
  world.restart("o6");
  world.run_for(3s);
  EXPECT_GT(world.read().value().snapshot->position(), before);
  EXPECT_EQ(disk.list("/data/too-new").value().size(), 1);
  EXPECT_EQ(world.any().overview().alarms.at(0).code, "file_too_new");
}

// Stops the plant, and gives a file with news that the office has not had.
std::string withhold_a_file(World& world) {
  world.run_for(2s);
  world.link().loss = 1;
  world.run_for(80ms);
  world.plant().stop();
  return *world.link().sent.back();
}

TEST(Intake, AKeptFileOutlastsATimeOfFailingReads) {
  for (const bool opens : {false, true}) {
    World world({});
    fake::Disk& disk = world.machine("o6").disk;
    ASSERT_EQ(disk.make_folder("/data/too-new"), ok());
    ASSERT_EQ(publish_file(disk, "/data/too-new/kept", withhold_a_file(world)), ok());
    const Position before = world.read().value().snapshot->position();
    disk.faults.read_fails = [&](const std::string& path, std::optional<uint64_t> offset) {
      return path.ends_with("/kept") && offset.has_value() == opens;
    };
    world.restart("o6");
    world.run_for(5s);
    disk.faults = {};
    world.run_for(3s);
    EXPECT_GT(world.read().value().snapshot->position(), before) << opens;
    EXPECT_THAT(disk.list("/data/too-new").value(), IsEmpty());
  }
}

TEST(Landing, AFileOutlastsATimeOfFailingReads) {
  World world({.office = kWithLanding});
  fake::Disk& disk = world.machine("o6").disk;
  const std::string file = withhold_a_file(world);
  const Position before = world.read().value().snapshot->position();
  disk.faults.read_fails = [](const std::string& path, std::optional<uint64_t> offset) {
    return path.starts_with("/landing/") && offset > 0;
  };
  land(world, "only.weir", file);
  world.run_for(10s);
  disk.faults = {};
  world.run_for(3s);
  EXPECT_GT(world.read().value().snapshot->position(), before);
  EXPECT_THAT(landed(world), IsEmpty());
  EXPECT_EQ(files_on(world, "o6").count("corrupt"), 0);
}

TEST(Landing, AFreshFileStaysUntilItsSealedPacketsHaveBeenRead) {
  World world({.office = kWithLanding});
  world.link().loss = 1;
  world.run_for(10s);
  world.plant().stop();
  const Keyring keyring{{"s01", {TestPlant::key_of("s01").public_key()}}};
  std::string file;
  uint64_t sealed_from = 0;
  for (const SharedBytes& sent : world.link().sent) {
    const std::vector<PacketLabel> packets = read_head(*sent, keyring).manifest.packets;
    if (packets.empty() || packets.back().kind() != SpanKind::sealed) continue;
    file = *sent;
    sealed_from = file.size() - packets.back().size_bytes();
  }
  ASSERT_FALSE(file.empty());

  fake::Disk& disk = world.machine("o6").disk;
  disk.faults.read_fails = [&](const std::string& path, std::optional<uint64_t> offset) {
    return path.starts_with("/landing/") && offset >= sealed_from;
  };
  land(world, "only.weir", file);
  world.run_for(3s);
  EXPECT_THAT(landed(world), ElementsAre("only.weir"));
  disk.faults = {};
  world.run_for(3s);
  EXPECT_THAT(landed(world), IsEmpty());
  EXPECT_EQ(files_on(world, "o6"), (std::map<std::string, uint64_t>{{"accepted", 1}}));
}

TEST(Landing, AGrowingFileWaitsAndAShortOneIsTakenOnceItStops) {
  World world({.office = kWithLanding});
  world.link().loss = 1;
  world.run_for(1s);
  const std::string file = *world.link().sent.at(1);
  land(world, "short", file.substr(0, file.size() - 1));
  land(world, ".hidden", file);
  ASSERT_EQ(world.machine("o6").disk.make_folder("/landing/lost+found"), ok());
  const auto growing = world.machine("o6").disk.open("/landing/growing", OpenMode::replace).value();
  for (size_t part = 1; part <= 5; ++part) {
    world.run_for(2s);
    ASSERT_EQ(growing->write(0, file.substr(0, file.size() * part / 5)), ok());
  }
  EXPECT_EQ(files_on(world, "o6"),
            (std::map<std::string, uint64_t>{{"accepted", 1}, {"truncated", 1}}));
  EXPECT_THAT(landed(world), ElementsAre(".hidden", "lost+found"));
}

TEST(Landing, OtherProgramsFilesAreLeftAlone) {
  World world({.office = kWithLanding});
  world.run_for(1s);
  land(world, "report.csv", "meter,wh\n1,1200\n");
  land(world, "short", "ok");
  land(world, "damaged.weir", "all of it is wrong");
  land(world, "cut", "WEI");
  land(world, "flipped", "WEIRFXLE and so on");
  world.run_for(10s);
  EXPECT_THAT(landed(world), ElementsAre("report.csv", "short"));
}

TEST(Landing, AFileThatCannotBeOpenedOrRemovedRaisesAnAlarm) {
  World world({.office = kWithLanding});
  fake::Disk& disk = world.machine("o6").disk;
  const auto alarm_after_settling = [&] {
    world.run_for(5s);
    const std::vector<Alarm> alarms = world.any().overview().alarms;
    const auto found = std::ranges::find(alarms, "landing_unreadable", &Alarm::code);
    return found == alarms.end() ? "" : found->message;
  };
  world.run_for(1s);
  ASSERT_EQ(disk.make_folder("/landing/lost+found"), ok());
  EXPECT_EQ(alarm_after_settling(), "");
  ASSERT_EQ(disk.make_folder("/landing/closed.weir"), ok());
  EXPECT_THAT(alarm_after_settling(), testing::HasSubstr("closed.weir"));
  ASSERT_EQ(disk.remove("/landing/closed.weir"), ok());
  EXPECT_EQ(alarm_after_settling(), "");

  land(world, "stuck", signed_head("s01", "s01"));
  disk.freeze();
  EXPECT_NE(alarm_after_settling(), "");
  disk.thaw();
  ASSERT_EQ(disk.remove("/landing/stuck"), ok());
  EXPECT_EQ(alarm_after_settling(), "");
}

TEST(Landing, APileLongerThanTheBudgetIsWorkedOffBehindNewFiles) {
  World world({.office = kWithLanding, .budget = kWithoutATail});
  world.run_for(1s);
  size_t files = 0;
  world.link().divert = [&](const SharedBytes& file) {
    land(world, fmt::format("{:08}", ++files), *file);
  };
  world.run_for(2s);
  EXPECT_TRUE(world.catches_up());
  for (const NodeName& node : world.up()) world.crash(node);
  world.run_for(120s);
  ASSERT_GT(landed(world).size(), 1500);

  // No replica is up yet, so nothing may be thrown away.
  world.start("o6");
  world.run_for(10s);
  ASSERT_GT(landed(world).size(), 1500);
  for (const char* node : {"o1", "o2", "o3"}) world.start(node);
  EXPECT_TRUE(world.catches_up());
  EXPECT_TRUE(world.eventually([&] { return landed(world).size() < 3; }));
  EXPECT_TRUE(world.reaches(ChainState::live));
  EXPECT_LT(world.chain().report.lag.value(), 300ms);
}

TEST(Landing, APausedChainsPileHoldsUpNoOtherChains) {
  World world({.office = kWithLanding, .budget = kWithoutATail});
  world.run_for(2s);
  // A new chain takes nothing until its replicas are open.
  for (const NodeName& node : world.up())
    world.machine(node).disk.faults.full_under = "/chains/s09";
  world.link().loss = world.link("s09").loss = 1;
  ASSERT_EQ(world.run("enrol", {{"source", "s09"}, {"key", World::key_of("s09")}}).status(), ok());
  world.start_plant("s09");
  world.run_for(30s);
  world.plant().stop();
  ASSERT_TRUE(world.any().directory().sources.at("s09").awaited);
  size_t files = 0;
  for (const char* source : {"s09", "s01"}) {
    for (const SharedBytes& file : world.link(source).sent) {
      land(world, fmt::format("{:08}", ++files), *file, "o1");
    }
  }
  const size_t paused_files = world.link("s09").sent.size();
  EXPECT_TRUE(world.catches_up());
  EXPECT_TRUE(world.eventually([&] { return landed(world, "o1").size() == paused_files; }));
}

TEST(Landing, AFileThatHasItsFullSizeBeforeItsBytesIsTakenWhole) {
  World world({.office = kWithLanding});
  const std::string file = withhold_a_file(world);
  const Position before = world.read().value().snapshot->position();
  const size_t head_bytes = head_size(file);
  const auto copy = world.machine("o6").disk.open("/landing/copy.weir", OpenMode::replace).value();
  ASSERT_EQ(copy->truncate(file.size()), ok());
  // Longer in all than it takes to settle.
  for (const size_t size : {head_bytes / 2, head_bytes, head_bytes + 10, file.size()}) {
    world.run_for(2s);
    ASSERT_THAT(landed(world), ElementsAre("copy.weir"));
    ASSERT_EQ(copy->write(0, file.substr(0, size)), ok());
  }
  world.run_for(1s);
  EXPECT_GT(world.read().value().snapshot->position(), before);
  EXPECT_THAT(landed(world), IsEmpty());
  EXPECT_THAT(files_on(world, "o6"), ElementsAre(testing::Key("accepted")));
}

TEST(Landing, AFileWhosePacketsCanNeverBeReadRaisesAnAlarm) {
  World world({.office = kWithLanding});
  const std::string file = withhold_a_file(world);
  world.machine("o6").disk.faults.read_fails = [](const std::string& path,
                                                  std::optional<uint64_t> offset) {
    return path.starts_with("/landing/") && offset > 0;
  };
  land(world, "only.weir", file);
  world.run_for(5s);
  EXPECT_THAT(world.any().overview().alarms,
              testing::Contains(testing::Field(&Alarm::code, "landing_unreadable")));
}

TEST(Intake, TheAlarmOfANodeThatWasCutOffEndsWithTheCut) {
  World world({});
  world.run_for(2s);
  const auto has_alarm = testing::Contains(testing::Field(&Alarm::code, "intake_cut_off"));
  world.network.isolate("o6");
  world.run_for(4s);
  std::ignore = world.outcome_of<Result<Receipt>>(
      [&](const auto& done) { world.office("o6").take_file(world.link().sent.back(), done); });
  world.run_for(1s);
  EXPECT_THAT(world.office("o6").overview().alarms, has_alarm);
  world.network.faults.cut.clear();
  world.run_for(3s);
  EXPECT_THAT(world.office("o6").overview().alarms, testing::Not(has_alarm));
}

TEST(Intake, ANodeThatIsCutOffSendsTheDiodeElsewhere) {
  World world({});
  world.run_for(2s);
  const auto is_turned_away = [&](const NodeName& node) {
    const auto receipt = world.outcome_of<Result<Receipt>>(
        [&](const auto& done) { world.office(node).take_file(world.link().sent.back(), done); });
    return !receipt.ok() || receipt->cut_off;
  };
  for (const char* node : {"o1", "o6"}) {
    world.network.isolate(node);
    world.run_for(4s);
    EXPECT_TRUE(is_turned_away(node));
    EXPECT_FALSE(is_turned_away("o2") || is_turned_away("o5"));
    world.network.faults.cut.clear();
  }
  // Here no other node could do better.
  world.crash("o2");
  world.crash("o3");
  world.run_for(4s);
  EXPECT_FALSE(is_turned_away("o1") || is_turned_away("o5"));
}

}  // namespace
}  // namespace weir::office
