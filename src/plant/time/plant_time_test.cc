// A plant's `complete_through`, and its stamps on lines without a time, while clocks are wrong.
#include <ranges>

#include "plant/test_substation.h"

namespace weir::test_substation {
namespace {

using testing::HasSubstr;

class CompleteThrough : public Substation {
 protected:
  int64_t true_ns() const { return fake::kWallOriginNs + scheduler.now().count(); }

  SourceStatus present(Node& node) {
    WEIR_CHECK(scheduler.run_until([&] { return node.plant->knows_registers(); }, 30s));
    const auto read = [&](auto done) { node.plant->pin(std::move(done)); };
    return outcome_of<Result<PinnedSource>>(read).value().status;
  }

  // It must be neither withheld nor of the future.
  int64_t through_ns(Node& node) {
    const std::optional<int64_t> shown_ns = present(node).shown_through_ns();
    EXPECT_LE(shown_ns, true_ns());
    EXPECT_NE(shown_ns, std::nullopt);
    return shown_ns.value_or(0);
  }

  // What is still certain must have passed, and the doubt must cover all that was given.
  void expect_withheld(Node& node, TimeDoubt doubt, int64_t given_ns) {
    const SourceStatus status = present(node);
    EXPECT_EQ(status.shown_through_ns(), std::nullopt);
    EXPECT_EQ(status.doubt, doubt);
    EXPECT_LE(status.complete_through_ns, true_ns());
    EXPECT_GE(status.taken_back_ns, given_ns);
    const char* code = doubt == TimeDoubt::clocks_disagree ? "clocks_disagree" : "time_withheld";
    EXPECT_EQ(std::ranges::count(node.plant->alarms(), code, &Alarm::code), 1);
  }

  Status accept_clocks(Node& node) {
    WEIR_ASSIGN(const Act acceptance, node.plant->time().acceptance("ada", "checked"));
    return act(node, acceptance);
  }

  void write_untimed(Node& node, std::string_view line, int64_t unit_ns = 1) {
    const ParsedWrite parsed = node.plant->parse(line, {.unit_ns = unit_ns}).value();
    node.plant->write(encode_entry(parsed.batch), [](const Status&) {});
  }

  // By value.
  std::map<double, int64_t> stamps_ns(Node& node) {
    std::map<double, int64_t> stamps;
    for (const auto& [sample, value] : read(node)) stamps[value] = std::stoll(sample.substr(2));
    return stamps;
  }

  void step_all(Duration step) {
    for (Node& node : nodes) node.machine.wall_origin_ns += step.count();
    scheduler.run_for(5s);
  }

  // The third node has been down for so long that the others may restart without it.
  void lose_third() {
    scheduler.run_for(5s);
    stop(nodes[2]);
    scheduler.run_for(2min);
  }

  void restart(std::initializer_list<Node*> some, Duration step_of_first) {
    for (Node* node : some) stop(*node);
    scheduler.run_for(3s);
    (*some.begin())->machine.wall_origin_ns += step_of_first.count();
    for (Node* node : some) start(*node);
  }

  // The first node is suspended for 20 s, and is cut off so that no message waits for it. Returns
  // what the second gave meanwhile.
  int64_t suspend(bool stops_wall_clock, bool third_dies) {
    scheduler.run_for(5s);
    network.isolate("a");
    scheduler.run_for(10ms);
    wrong().machine.suspend_for(20s);
    if (stops_wall_clock) wrong().machine.wall_origin_ns -= Duration(20s).count();
    const Duration wakes_at = scheduler.now() + 20s;
    scheduler.run_for(17s);
    const int64_t given_ns = through_ns(right());
    if (third_dies) stop(nodes[2]);
    scheduler.run_for(wakes_at - scheduler.now());
    network.faults.cut.clear();
    return given_ns;
  }

  void expect_no_earlier_time_on_waking(bool stops_wall_clock, bool third_dies) {
    const int64_t first_ns = suspend(stops_wall_clock, third_dies);
    int answers = 0;
    for (int round = 0; round < 100; ++round, scheduler.run_for(100ms)) {
      wrong().plant->pin([&](const Result<PinnedSource>& given) {
        if (!given.ok()) return;
        ++answers;
        EXPECT_GE(given->status.shown_through_ns(), first_ns);
      });
    }
    scheduler.run_for(10s);
    EXPECT_GT(answers, 50);
  }

  Node& wrong() { return nodes[0]; }
  Node& right() { return nodes[1]; }
};

TEST_F(CompleteThrough, OneWrongClockOfThreeChangesNothing) {
  for (const Duration step : {48h, -96h}) {
    wrong().machine.wall_origin_ns += step.count();
    for (int round = 0; round < 30; ++round, scheduler.run_for(150ms)) {
      EXPECT_GE(through_ns(nodes[round % 3]), true_ns() - Duration(1s).count());
    }
  }
}

TEST_F(CompleteThrough, IsWithheldWhileOnlyTwoClocksAreHeardAndTheyDiffer) {
  lose_third();
  const int64_t first_ns = through_ns(right());
  for (const Duration step : {-10min, 20min, 0min}) {
    restart({&wrong(), &right()}, step);
    for (Node* node : {&wrong(), &right()}) {
      expect_withheld(*node, TimeDoubt::clocks_disagree, first_ns);
      EXPECT_THAT(message_of(node->plant->time().agreed_ns().status()), HasSubstr("no two"));
      EXPECT_TRUE(absl::IsUnavailable(accept_clocks(*node)));
    }
  }
  start(nodes[2]);
  scheduler.run_for(5s);
  for (Node& node : nodes) EXPECT_GE(through_ns(node), first_ns);
}

TEST_F(CompleteThrough, NeitherADeadNodesClockNorAnEarlierTimeSidesWithOneThatIsStillFast) {
  step_all(5min);
  const int64_t first_ns = present(right()).shown_through_ns().value();
  lose_third();
  right().machine.wall_origin_ns -= Duration(5min).count();
  scheduler.run_for(5s);
  for (int round = 0; round < 2; ++round, restart({&wrong(), &right()}, 5min)) {
    for (Node* node : {&wrong(), &right()}) {
      expect_withheld(*node, TimeDoubt::clocks_disagree, first_ns);
    }
  }
}

TEST_F(CompleteThrough, IsWithheldWhileAllClocksAreBehindWhatWasGiven) {
  const int64_t first_ns = through_ns(right());
  step_all(-1min);
  for (int round = 0; round < 2; ++round) {
    for (Node& node : nodes) expect_withheld(node, TimeDoubt::clocks_went_back, first_ns);
    restart({&nodes[0], &nodes[1], &nodes[2]}, 0s);
  }
  scheduler.run_for(1min);
  for (Node& node : nodes) EXPECT_GE(through_ns(node), first_ns);
}

TEST_F(CompleteThrough, IsNotWithheldForClocksThatDifferALittle) {
  nodes[0].machine.wall_origin_ns -= Duration(900ms).count();
  nodes[1].machine.wall_origin_ns += Duration(900ms).count();
  for (int round = 0; round < 50; ++round, scheduler.run_for(110ms)) {
    for (Node& node : nodes) EXPECT_EQ(present(node).taken_back_ns, std::nullopt);
  }
}

TEST_F(CompleteThrough, ANodeThatIsALittleFastStatesItsOwnTimeOnlyOnceThatHasCome) {
  wrong().machine.wall_origin_ns += Duration(900ms).count();
  scheduler.run_for(1s);
  const int64_t asked_ns = wrong().machine.wall_ns();
  EXPECT_GE(through_ns(wrong()), asked_ns);
}

TEST_F(CompleteThrough, NorDoesItsStampOnALineMakeItsPeersStateThatTime) {
  wrong().machine.wall_origin_ns += Duration(900ms).count();
  scheduler.run_for(3s);
  write_untimed(wrong(), "m v=0");
  scheduler.run_for(100ms);
  EXPECT_LE(through_ns(right()), true_ns());
}

TEST_F(CompleteThrough, NorDoesItsAcceptanceOfTheClocks) {
  wrong().machine.wall_origin_ns += Duration(900ms).count();
  scheduler.run_for(3s);
  ASSERT_EQ(accept_clocks(wrong()), ok());
  scheduler.run_for(100ms);
  EXPECT_LE(through_ns(right()), true_ns());
}

TEST_F(CompleteThrough, TheOfficeIsToldHowFarTheLeadersStampsMayBeAhead) {
  const auto lead_s = [&] { return to_seconds(leader().plant->health().stamp_lead.value()); };
  scheduler.run_for(1s);
  EXPECT_EQ(lead_s(), 0);
  leader().machine.wall_origin_ns += Duration(900ms).count();
  EXPECT_NEAR(lead_s(), 0.9, 0.01);
  leader().machine.wall_origin_ns -= Duration(900ms).count();
  lose_third();
  restart({&wrong(), &right()}, 1h);
  scheduler.run_for(3s);
  EXPECT_NEAR(lead_s(), 3600, 0.01);
}

TEST_F(CompleteThrough, GoesBackOnlyOnCommandHoweverFarTheClocksHave) {
  step_all(48h);
  const int64_t first_ns = present(right()).shown_through_ns().value();
  step_all(-48h);
  for (Node& node : nodes) expect_withheld(node, TimeDoubt::clocks_went_back, first_ns);
  ASSERT_EQ(accept_clocks(wrong()), ok());
  for (int round = 0; round < 2; ++round, restart({&nodes[0], &nodes[1], &nodes[2]}, 0s)) {
    for (Node& node : nodes) {
      EXPECT_GE(through_ns(node), true_ns() - Duration(1s).count());
      EXPECT_THAT(node.plant->alarms(), testing::IsEmpty());
    }
  }
  const AuditEvent event = snapshot(right())->audit().back();
  EXPECT_EQ(event.actor, "ada");
  EXPECT_THAT(event.detail, HasSubstr("47h59m5"));
}

TEST_F(CompleteThrough, ALateNoteOfTheFastTimeDoesNotUndoThatCommand) {
  step_all(1h);
  present(right());
  const Note late{kPassedRegister,
                  right().plant->replica().registers().values.at(kPassedRegister).bytes};
  step_all(-1h);
  ASSERT_EQ(accept_clocks(right()), ok());
  ASSERT_EQ(outcome_of<Status>(
                [&](auto done) { right().plant->write(encode_entry(late), std::move(done)); }),
            ok());
  through_ns(wrong());
  restart({&nodes[0], &nodes[1], &nodes[2]}, 0s);
  through_ns(right());
}

TEST_F(CompleteThrough, ATimeFromFastClocksIsWithheldUntilItHasCome) {
  step_all(1min);
  const int64_t first_ns = present(right()).complete_through_ns.value();
  step_all(-1min);
  for (Node& node : nodes) EXPECT_EQ(present(node).taken_back_ns, first_ns);
  scheduler.run_for(1min);
  for (Node& node : nodes) EXPECT_GE(through_ns(node), first_ns);
}

TEST_F(CompleteThrough, TakesOneRoundOfTheLogHoweverSlowThatIs) {
  scheduler.run_for(5s);
  const auto read_at_each_node = [&](auto read) {
    Duration longest{};
    for (int round = 0; round < 30; ++round, scheduler.run_for(round < 15 ? 1100ms : 70ms)) {
      read(*nodes[round % 3].plant, [&, began = scheduler.now()](const auto& outcome) {
        EXPECT_EQ(outcome.status(), ok());
        longest = std::max(longest, scheduler.now() - began);
      });
    }
    scheduler.run_for(10s);
    return longest;
  };
  network.faults.delay_min = network.faults.delay_max = 50ms;
  const Duration plain = read_at_each_node([](Plant& plant, auto done) { plant.read(done); });
  EXPECT_LT(read_at_each_node([](Plant& plant, auto done) { plant.pin(done); }), plain + 50ms);
}

TEST_F(CompleteThrough, IsNoEarlierAtANodeThatWakes) {
  expect_no_earlier_time_on_waking(false, false);
}

TEST_F(CompleteThrough, NorIfItsWallClockStoodStillToo) {
  expect_no_earlier_time_on_waking(true, false);
}

TEST_F(CompleteThrough, ANodeThatWakesBesideADeadOneWaitsForItAndGivesNoEarlierTime) {
  const int64_t first_ns = suspend(true, true);
  for (int round = 0; round < 100; ++round, scheduler.run_for(100ms)) {
    wrong().plant->pin([](const auto& given) { EXPECT_FALSE(given.ok()); });
  }
  scheduler.run_for(5s);
  start(nodes[2]);
  scheduler.run_for(5s);
  EXPECT_GE(through_ns(wrong()), first_ns);
}

TEST_F(CompleteThrough, ANodeWhoseClocksBothStoodStillStampsNoLineInThePast) {
  const int64_t first_ns = suspend(true, false);
  for (int line = 0; line < 50; ++line, scheduler.run_for(50ms)) {
    write_untimed(wrong(), fmt::format("m v={}", line));
  }
  scheduler.run_for(5s);
  const std::map<double, int64_t> stamps = stamps_ns(right());
  EXPECT_GT(stamps.size(), 25);
  for (const auto& [line, stamp_ns] : stamps) EXPECT_GE(stamp_ns, first_ns) << line;
}

TEST_F(CompleteThrough, NorOnceItGoesOnWithoutANodeThatWasVotedOut) {
  lose_third();
  network.isolate("a");
  scheduler.run_for(10ms);
  wrong().machine.suspend_for(20s);
  wrong().machine.wall_origin_ns -= Duration(20s).count();
  scheduler.run_for(20s);
  network.faults.cut.clear();
  scheduler.run_for(5s);
  for (Node* node : {&wrong(), &right()}) {
    EXPECT_FALSE(node->plant->time().agreed_ns().ok());
    EXPECT_NEAR(to_seconds(Duration(node->plant->wall_ns() - true_ns())), 0, 0.1);
  }
}

TEST_F(CompleteThrough, NoStampIsEarlierThanTheLastWhateverTheClocksDo) {
  int lines = 0;
  const auto write_on = [&](Duration length) {
    for (const Duration end = scheduler.now() + length; scheduler.now() < end; ++lines) {
      Node& node = nodes[lines % 3];
      if (node.plant) write_untimed(node, fmt::format("m v={}", lines));
      scheduler.run_for(node.plant && node.plant->knows_registers() ? 20ms : 5s);
    }
  };
  Node& first = leader();
  first.machine.wall_origin_ns += Duration(900ms).count();
  write_on(2s);
  stop(first);
  scheduler.run_for(600ms);
  write_untimed(leader(), fmt::format("m v={}", lines++));
  scheduler.run_for(100ms);
  start(first);
  write_on(10s);
  for (const Duration step : {-1500ms, -8'000ms, -20'000ms}) {
    for (Node& node : nodes) node.machine.wall_origin_ns += step.count();
    write_on(10s - step);
  }
  const std::map<double, int64_t> stamps = stamps_ns(leader());
  EXPECT_TRUE(std::ranges::is_sorted(std::views::values(stamps)));
  EXPECT_EQ(stamps.rbegin()->first, lines - 1);
}

TEST_F(CompleteThrough, NorAtANodeThatStartsJustBeforeTheClocksAreBackThere) {
  scheduler.run_for(2s);
  write_untimed(right(), "m v=0");
  scheduler.run_for(100ms);
  step_all(-20s);
  Node& late = follower();
  stop(late);
  scheduler.run_for(13s);
  start(late);
  for (int line = 1; line < 100; ++line, scheduler.run_for(100ms)) {
    write_untimed(late, fmt::format("m v={}", line));
  }
  const std::map<double, int64_t> stamps = stamps_ns(late);
  EXPECT_TRUE(std::ranges::is_sorted(std::views::values(stamps)));
  EXPECT_TRUE(stamps.contains(99));
}

TEST_F(CompleteThrough, LinesAreStampedAgainOnceTheClocksAreAccepted) {
  step_all(1h);
  write_untimed(right(), "m v=0");
  scheduler.run_for(1s);
  step_all(-1h);
  restart({&nodes[0], &nodes[1], &nodes[2]}, 0s);
  write_untimed(wrong(), "m v=1");
  scheduler.run_for(5s);
  ASSERT_EQ(accept_clocks(right()), ok());
  write_untimed(right(), "m v=2");
  EXPECT_THAT(stamps_ns(right()), testing::ElementsAre(testing::Key(0), testing::Key(2)));
}

TEST_F(CompleteThrough, NoLineOverwritesAnotherWhenTheLeadersClockStepsBack) {
  for (int line = 0; line < 20; ++line, scheduler.run_for(100ms)) {
    if (line == 5) leader().machine.wall_origin_ns -= Duration(900ms).count();
    write_untimed(follower(), fmt::format("m v={}", line), 1'000'000);
  }
  scheduler.run_for(1s);
  EXPECT_EQ(stamps_ns(leader()).size(), 20);
}

TEST_F(CompleteThrough, AClockThatWasFastLeavesNoStampInTheFuture) {
  lose_third();
  restart({&wrong(), &right()}, 9s);
  present(wrong());
  wrong().machine.wall_origin_ns -= Duration(9s).count();
  std::vector<int64_t> sent_ns;
  for (int line = 0; line < 40; ++line, scheduler.run_for(300ms)) {
    sent_ns.push_back(true_ns());
    write_untimed(wrong(), fmt::format("m v={}", line));
  }
  const std::map<double, int64_t> stamps = stamps_ns(right());
  EXPECT_TRUE(stamps.contains(39));
  for (const auto& [line, stamp_ns] : stamps) {
    EXPECT_LT(Duration(stamp_ns - sent_ns.at(static_cast<size_t>(line))), 2100ms);
  }
}

TEST_F(CompleteThrough, TheLeaderStampsLinesInTheirOrderAndNoTwoRequestsAlike) {
  Node& first = leader();
  Node& second = follower();
  second.machine.wall_origin_ns -= Duration(900ms).count();
  const int64_t began_ns = true_ns();
  for (const char* line : {"m v=0", "m v=1", "m v=2"}) write_untimed(first, line);
  scheduler.run_for(100ms);
  write_untimed(second, "m v=3");
  write_untimed(second, "n v=4\nn v=5 7", 1'000'000'000);
  scheduler.run_for(1s);
  for (Node& node : nodes) {
    const std::map<double, int64_t> stamps = stamps_ns(node);
    EXPECT_GE(stamps.at(0), began_ns);
    for (const double line : {1, 2, 3, 4}) EXPECT_GT(stamps.at(line), stamps.at(line - 1));
    EXPECT_EQ(stamps.at(5), 7'000'000'000);
  }
}

}  // namespace
}  // namespace weir::test_substation
