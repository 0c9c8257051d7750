// What the office says of a link that flaps, is dead or is too small.
#include "link/format/cut_span.h"
#include "office/test_world.h"

namespace weir::office {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

void lose_all_for(World& world, Duration length) {
  world.link().loss = 1;
  world.run_for(length);
  world.link().loss = 0;
}

// The plant's files arrive with their manifests changed.
void rewrite(World& world, const std::function<void(Manifest&)>& change) {
  world.link().divert = [&world, change](const SharedBytes& file) {
    Manifest manifest = read_head_unverified(*file).manifest;
    change(manifest);
    world.deliver(share(write_head("s01", manifest, std::array{TestPlant::key_of("s01")})));
  };
}

TEST(LinkAlarms, ADiodeThatFlapsLosesFilesButOneOutageIsNoLoss) {
  World world({});
  world.run_for(5s);
  lose_all_for(world, 2500ms);
  world.run_for(5s);
  EXPECT_EQ(world.chain().report.link.loss, 0);
  for (int flap = 0; flap < 12; ++flap) {
    lose_all_for(world, 2500ms);
    world.run_for(2500ms);
  }
  EXPECT_NEAR(world.chain().report.link.loss, 0.45, 0.1);
  EXPECT_THAT(world.alarm_codes(), Contains("loss_over_budget"));
  EXPECT_THAT(world.chain().report.alarms.at(0).alarm.action, Not(HasSubstr("link.mbit")));
}

TEST(LinkAlarms, APlantThatWritesAFileEveryTenSecondsIsNotSilentBetweenThem) {
  World world({});
  rewrite(world, [](Manifest& manifest) {
    manifest.packets.clear();
    manifest.budget.tick = 10s;
  });
  world.run_for(5s);
  lose_all_for(world, 12s);
  EXPECT_NE(world.chain().report.state, ChainState::silent);
}

TEST(LinkAlarms, ADiodeIsSaidToWorkOnlyWhileFilesCome) {
  World world({});
  world.run_for(5s);
  rewrite(world, [](Manifest& manifest) {
    manifest.standing = Standing::no_quorum;
    manifest.packets.clear();
    ++manifest.session;
  });
  world.run_for(15s);
  EXPECT_THAT(world.alarm_codes(), ElementsAre("plant_no_quorum"));
  world.link().loss = 1;
  world.run_for(15s);
  EXPECT_THAT(world.alarm_codes(), ElementsAre("silent"));
}

TEST(LinkAlarms, AGapOnALinkThatIsTooSmallHaltsWithACodeThatWorks) {
  World world({});
  world.run_for(5s);
  rewrite(world, [](Manifest& manifest) {
    manifest.packets.clear();
    manifest.sending_after = {};
    manifest.budget.catch_up = 24h;
    manifest.health.alarms = {{std::string(kLinkTooSmall), "", ""}};
  });
  world.run_for(2 * kSmallBudget.catch_up);
  EXPECT_EQ(world.chain().report.state, ChainState::repairing);
  ASSERT_TRUE(world.reaches(ChainState::halted));
  const std::string code = world.chain().report.alarms.at(0).resend_code;
  EXPECT_EQ(world.plant().sender().resend(code).status(), ok());
}

// The plant still repeats the later gaps, but a ladder that has failed on one fails on many.
TEST(LinkAlarms, OneCodeCoversAllGapsThatHaveLasted) {
  for (const bool first_is_sent : {false, true}) {
    World world({});
    world.run_for(5s);
    Position sending_after;
    world.link().divert = [&](const SharedBytes& file) {
      FileHead head = read_head_unverified(*file);
      Manifest manifest = head.manifest;
      const auto is_new = [&](const PacketLabel& label) {
        return label.is_whole_span() && label.kind() == SpanKind::live &&
               label.terms[0].span.range.last == manifest.head.position;
      };
      const std::vector<Packet> packets = unpack(head, *file, is_new).packets;
      manifest.sending_after = sending_after;
      const std::array keys{TestPlant::key_of("s01")};
      std::string bytes;
      for (const SharedBytes& piece : pack("s01", manifest, packets, keys)) bytes += *piece;
      world.deliver(share(std::move(bytes)));
    };
    for (int outage = 0; outage < 3; ++outage) {
      lose_all_for(world, 1s);
      world.run_for(1s);
    }
    const std::vector<GapReport> gaps = world.chain().report.gaps;
    ASSERT_GE(gaps.size(), 3);
    world.run_for(2 * kSmallBudget.catch_up - 1s);
    if (!first_is_sent) sending_after = gaps.front().last;
    world.run_for(2s);
    ASSERT_TRUE(world.reaches(ChainState::halted));
    const std::string code = world.chain().report.alarms.at(0).resend_code;
    EXPECT_GE(world.plant().sender().resend(code).value().last, gaps.back().last);
  }
}

// A new leader has yet to find that the diode is slower than link.mbit.
TEST(LinkAlarms, AGapIsNotOverdueByAShorterCatchUpThatIsStatedLater) {
  World world({});
  world.run_for(5s);
  Duration stated = 10 * kSmallBudget.catch_up;
  rewrite(world, [&](Manifest& manifest) {
    manifest.packets.clear();
    manifest.sending_after = {};
    manifest.budget.catch_up = stated;
  });
  world.run_for(stated);
  stated = kSmallBudget.catch_up;
  world.run_for(2s);
  EXPECT_EQ(world.chain().report.state, ChainState::repairing);
  world.run_for(12 * kSmallBudget.catch_up);
  EXPECT_THAT(world.alarm_codes(), Contains("gap_overdue"));
}

TEST(LinkAlarms, AHaltAndItsCodeOutlastARollingRestartWhileTheDiodeIsDead) {
  World world({.budget = kWithoutATail});
  world.run_for(3s);
  lose_all_for(world, 3 * kSmallBudget.outage);
  ASSERT_TRUE(world.reaches(ChainState::halted));
  world.run_for(10s);
  world.link().loss = 1;
  world.run_for(5s);
  const std::string code = world.chain().report.alarms.at(0).resend_code;
  for (const NodeName& node : world.replicas()) {
    world.restart(node);
    world.run_for(5s);
  }
  ASSERT_EQ(world.chain().report.state, ChainState::halted);
  EXPECT_EQ(world.chain().report.alarms.at(0).resend_code, code);
}

TEST(LinkAlarms, ASignedFileBringsNothingThatJsonCannotHold) {
  const auto read = [](const Manifest& manifest) {
    return read_head_unverified(write_head("s01", manifest, std::array{TestPlant::key_of("s01")}));
  };
  EXPECT_EQ(read({.budget = {.loss = std::nan("")}}).rejection, Rejection::corrupt);
  EXPECT_EQ(read({.budget = {.burst = HUGE_VAL}}).rejection, Rejection::corrupt);
  EXPECT_EQ(read({.health = {.node = "Åsele\xff"}}).manifest.health.node, "Åsele");
}

TEST(LinkAlarms, AFileThatIsLostJustBeforeAnOutageIsNotOverdueDuringIt) {
  World world({.nodes = 1, .budget = {.outage = 20s, .catch_up = 1s}});
  world.run_for(3s);
  world.link().loss = 1;
  world.run_for(1s);
  world.deliver(world.link().sent.back());
  world.run_for(2s);
  ASSERT_FALSE(world.chain().report.gaps.empty());
  EXPECT_FALSE(
      world.eventually([&] { return world.chain().report.state == ChainState::halted; }, 15s));
}

TEST(LinkAlarms, AGapOfTwoOutagesIsSaidToBeStillSentAndHeals) {
  World world({.nodes = 1, .budget = {.outage = 30s, .catch_up = 2s}});
  world.run_for(3s);
  for (int outage = 0; outage < 2; ++outage) {
    world.link().loss = 1;
    world.run_for(29s);
    world.link().loss = 0;
    world.run_for(100ms);
  }
  ASSERT_TRUE(world.reaches(ChainState::halted));
  EXPECT_THAT(world.chain().report.alarms.at(0).alarm.message,
              testing::HasSubstr("only about every 20s"));
  EXPECT_TRUE(world.catches_up());
}

}  // namespace
}  // namespace weir::office
