#include "board/codec.h"
#include "board/test_office.h"
#include "board/test_seeds.h"

namespace weir::board {
namespace {

Nodes keepers_of(TestOffice& office) {
  return office.node(office.clerk().value()).latest()->keepers().all();
}

template <class Kind>
void count_messages(TestOffice& office, size_t& count, size_t* bytes = nullptr) {
  office.network.tap = [&count, bytes](std::string_view, std::string& message) {
    if (!std::holds_alternative<Kind>(decode_envelope(message).value().message)) return;
    ++count;
    if (bytes != nullptr) *bytes += message.size();
  };
}

TEST(Node, AnIdleOfficeMakesNoBoards) {
  TestOffice office({.write_every = 0s});
  office.settle();
  const BoardId before = office.read(0).value()->id;
  office.scheduler.run_for(1min);
  EXPECT_EQ(office.read(5).value()->id, before);
}

TEST(Node, ABusyOfficeMakesFiftyBoardsASecond) {
  TestOffice office({.chains = 100});
  office.settle();
  const BoardId before = office.read(0).value()->id;
  office.scheduler.run_for(2s);
  const BoardId after = office.read(0).value()->id;
  EXPECT_EQ(after.term, before.term);
  EXPECT_NEAR(after.number - before.number, 100, 2);
}

TEST(Node, ABoardCostsWhatHasChanged) {
  TestOffice office({.chains = 1000, .write_every = 20s});
  office.settle();
  office.scheduler.run_for(10s);
  size_t count = 0;
  size_t bytes = 0;
  count_messages<Propose>(office, count, &bytes);
  office.scheduler.run_for(3s);
  ASSERT_GT(count, 0);
  EXPECT_LT(bytes / count, 120);
}

TEST(Node, WaitingStatementsShareTheirQuestions) {
  TestOffice office({.write_every = 0s});
  office.settle();
  size_t questions = 0;
  size_t answered = 0;
  count_messages<Ask>(office, questions);
  for (int statement = 0; statement < 1000; ++statement) {
    office.begin_read(2, [&](const Result<BoardPtr>& board) { answered += board.ok() ? 1 : 0; });
  }
  office.scheduler.run_for(2ms);
  EXPECT_EQ(answered, 1000);
  EXPECT_EQ(questions, 3);
}

TEST(Node, ABusyNodeGathersItsStatementsAndALoneOneNeverWaits) {
  TestOffice office({.write_every = 0s});
  office.settle();
  office.network.faults = {.delay_min = 50us, .delay_max = 50us};
  size_t questions = 0;
  count_messages<Ask>(office, questions);
  for (int statement = 0; statement < 1000; ++statement) {
    office.begin_read(2, [](const Result<BoardPtr>& board) { EXPECT_TRUE(board.ok()); });
    office.scheduler.run_for(30us);
  }
  EXPECT_LT(questions, 3 * 100);
  office.scheduler.run_for(5ms);
  for (int statement = 0; statement < 10; ++statement) {
    const Duration began = office.scheduler.now();
    ASSERT_TRUE(office.read(2).ok());
    EXPECT_EQ(office.scheduler.now() - began, 100us);
  }
}

TEST(Node, ASlowNetworkCausesNoMoreQuestions) {
  TestOffice office({.write_every = 0s});
  office.settle();
  office.network.faults = {.delay_min = 3ms, .delay_max = 4ms};
  size_t questions = 0;
  count_messages<Ask>(office, questions);
  for (int statement = 0; statement < 100; ++statement) ASSERT_TRUE(office.read(2).ok());
  EXPECT_LT(questions, 320);
}

TEST(Node, AKeepersDeathDelaysOneStatementByMilliseconds) {
  TestOffice office({});
  office.settle();
  ASSERT_TRUE(office.read(5).ok());
  office.cut_power(0);
  office.cut_power(1);
  for (const Duration limit : {4ms, 2ms, 2ms}) {
    const Duration began = office.scheduler.now();
    EXPECT_TRUE(office.read(5).ok());
    EXPECT_LT(office.scheduler.now() - began, limit);
  }
}

TEST(Node, ACommandEndsOnlyOnceItsBoardHasPassedABarrier) {
  TestOffice office({.write_every = 0s});
  office.settle();
  office.network.tap = [](std::string_view, std::string& message) {
    const Message sent = decode_envelope(message).value().message;
    if (std::holds_alternative<Shown>(sent)) message = "lost";
  };
  EXPECT_TRUE(absl::IsUnavailable(office.edit({share("a revocation")}).status()));
}

TEST(Node, HungDisksDelayOnlyNewRows) {
  TestOffice office({});
  office.settle();
  for (size_t node = 0; node < 6; ++node) office.machine(node).block("board", 8s);
  for (size_t second = 0; second < 6; ++second) {
    office.scheduler.run_for(1s);
    const Duration began = office.scheduler.now();
    EXPECT_TRUE(office.read(second).ok());
    EXPECT_LT(office.scheduler.now() - began, 3ms);
  }
  EXPECT_TRUE(office.serves_within(5s));
}

TEST(Node, AnOfficeStartsOnDisksThatTakeSecondsToSync) {
  TestOffice office({});
  office.settle();
  for (size_t node = 0; node < 6; ++node) {
    office.machine(node).lane_delay_max = 6s;
    office.restart(node);
  }
  office.scheduler.run_for(2min);
  EXPECT_TRUE(office.read(0).ok());
}

TEST(Node, FullDisksStillTakeAPowerCutAndACommand) {
  TestOffice office({});
  office.settle();
  for (size_t node = 0; node < 6; ++node) {
    fake::Disk& disk = office.machine(node).disk;
    disk.faults.capacity_bytes = disk.used_bytes();
    office.restart(node);
  }
  EXPECT_TRUE(office.serves_within(5s));
}

TEST(Node, FormerKeepersStayUntilTheJointBoardHasPassedABarrier) {
  TestOffice office({.nodes = 7});
  office.settle();
  office.network.tap = [](std::string_view, std::string& message) {
    const Message sent = decode_envelope(message).value().message;
    if (std::holds_alternative<Shown>(sent)) message = "lost";
  };
  office.cut_power(office.clerk() == 1 ? 2 : 1);
  office.scheduler.run_for(15s);
  EXPECT_EQ(keepers_of(office).size(), 7);
  office.network.tap = nullptr;
  office.scheduler.run_for(1s);
  EXPECT_EQ(keepers_of(office).size(), 6);
}

TEST(Node, AKeeperWhoseDiskFailsIsReplaced) {
  TestOffice office({.nodes = 9});
  office.settle();
  const size_t clerk = office.clerk().value();
  office.machine(clerk).disk.freeze();
  EXPECT_TRUE(office.serves_within(2s));
  office.scheduler.run_for(12s);
  EXPECT_FALSE(office.node(clerk).state().disk.ok());
  EXPECT_NE(office.clerk(), clerk);
  EXPECT_FALSE(keepers_of(office).contains(TestOffice::name_of(clerk)));
  EXPECT_EQ(keepers_of(office).size(), 6);
}

TEST(Node, ANodeThatWasCutOffDeposesNobody) {
  TestOffice office({});
  office.settle();
  const size_t clerk = office.clerk().value();
  const size_t other = (clerk + 1) % 6;
  office.network.isolate(TestOffice::name_of(other));
  office.scheduler.run_for(5s);
  EXPECT_FALSE(office.read(other).ok());
  office.network.faults.cut.clear();
  EXPECT_TRUE(office.serves_within(600ms));
  EXPECT_EQ(office.clerk(), clerk);
}

TEST(Node, OneBadPathNeitherGatesANodeNorHoldsItsChain) {
  TestOffice office({.chains = 6});
  office.settle();
  const size_t clerk = office.clerk().value();
  const size_t behind = (clerk + 1) % 6;
  const NodeName names[] = {TestOffice::name_of(clerk), TestOffice::name_of(behind)};
  office.network.faults.cut = {{names[0], names[1]}, {names[1], names[0]}};
  office.cut_power((behind + 1) % 6);
  office.restart(behind);
  office.settle();
  EXPECT_TRUE(office.serves_within(2s, behind));
  EXPECT_EQ(office.clerk(), clerk);
}

TEST(Node, AClerkWhoseLargeMessagesAreLostGivesWay) {
  TestOffice office({});
  office.settle();
  const size_t clerk = office.clerk().value();
  office.network.faults.narrow = {TestOffice::name_of(clerk)};
  EXPECT_FALSE(office.edit({share(std::string(5000, 'x'))}).ok());
  office.scheduler.run_for(2s);
  EXPECT_TRUE(office.edit({share(std::string(5000, 'x'))}).ok());
}

TEST(Node, AClerkThatLeavesHandsOver) {
  TestOffice office({.nodes = 7});
  office.settle();
  const NodeName clerk = TestOffice::name_of(office.clerk().value());
  Edit edit{.members = office.seed().members};
  edit.members->at(clerk).is_leaving = true;
  ASSERT_TRUE(office.edit(edit).ok());
  office.scheduler.run_for(1s);
  EXPECT_NE(TestOffice::name_of(office.clerk().value()), clerk);
  EXPECT_FALSE(keepers_of(office).contains(clerk));
  EXPECT_EQ(keepers_of(office).size(), 6);
}

TEST(Node, OneOfThreeThatIsStoppedLetsTheOthersRestart) {
  TestOffice office({.nodes = 3});
  office.settle();
  const size_t clerk = office.clerk().value();
  for (int tries = 0; tries < 100 && !office.node(clerk).prepare_to_stop(); ++tries) {
    office.scheduler.run_for(10ms);
  }
  ASSERT_TRUE(office.node(clerk).prepare_to_stop());
  office.cut_power(clerk);
  office.restart((clerk + 1) % 3);
  EXPECT_TRUE(office.serves_within(3s));
}

TEST(Node, AReplicaThatIsClosedOrDeadIsNoCopy) {
  TestOffice office({.write_every = 0s});
  office.settle();
  const auto copies = [&] {
    office.scheduler.run_for(3s);
    size_t count = 0;
    office.node(office.clerk().value())
        .edit(
            [&](const Board& last, const Tally& tally) -> Result<Edit> {
              count = tally.whole_copies(last.chains[0]);
              return refused("only a look");
            },
            [](const Result<BoardPtr>&) {});
    office.scheduler.run_for(10ms);
    return count;
  };
  EXPECT_EQ(copies(), 3);
  office.node(0).withdraw("s0");
  EXPECT_EQ(copies(), 2);
  office.cut_power(1);
  EXPECT_EQ(copies(), 1);
}

TEST(Node, ADoubtedDiskIsGatedUntilANewBoardNamesIt) {
  TestOffice office({.write_every = 0s});
  office.settle();
  const size_t clerk = office.clerk().value();
  office.node(clerk).doubt_disk();
  EXPECT_FALSE(office.node(clerk).state().is_open);
  office.settle();
}

TEST(Node, TwoEmptyDisksOfThreeGoOnButTheBoardSaysSo) {
  TestOffice office({.nodes = 3});
  office.settle();
  const uint64_t version = office.edit({share("a revocation")}).value()->directory->version;
  office.restart(0, fake::Disk::Image{});
  office.settle();
  EXPECT_EQ(office.read(0).value()->roster->doubted, Term{});
  office.restart(0, fake::Disk::Image{});
  office.restart(1, fake::Disk::Image{});
  office.settle();
  EXPECT_EQ(office.read(0).value()->directory->version, version);
  EXPECT_NE(office.read(0).value()->roster->doubted, Term{});
}

// The stale pair can send the empty pair a board, which must not make their disks count.
TEST(Node, TwoEmptyDisksAndTwoStaleOnesAreNoQuorum) {
  TestOffice office({.write_every = 0s});
  office.settle();
  const size_t clerk = office.clerk().value();
  const auto at = [&](size_t place) { return (clerk + place) % 6; };
  for (const size_t stale : {at(4), at(5)}) office.network.isolate(TestOffice::name_of(stale));
  ASSERT_TRUE(office.edit({share("a revocation")}).ok());
  for (size_t place = 0; place < 4; ++place) office.cut_power(at(place));
  office.scheduler.run_for(1s);
  office.network.faults.cut.clear();
  for (const size_t empty : {at(2), at(3)}) office.restart(empty, fake::Disk::Image{});
  office.scheduler.run_for(5s);
  for (const size_t empty : {at(2), at(3)}) office.restart(empty);
  office.scheduler.run_for(5s);
  EXPECT_FALSE(office.read(at(4)).ok());
  office.start(at(1));
  office.settle();
  EXPECT_TRUE(office.read(at(4)).ok());
}

TEST(Node, AnOperatorGoesOnWithoutMostKeepersWhichLaterRejoin) {
  TestOffice office({});
  office.settle();
  const uint64_t version = office.edit({share("a revocation")}).value()->directory->version;
  for (const size_t node : {2, 3, 4, 5}) office.cut_power(node);
  office.scheduler.run_for(20s);
  EXPECT_FALSE(office.read(0).ok());
  office.node(0).override_quorum({"n01"});
  office.settle();
  EXPECT_EQ(office.read(1).value()->directory->version, version);
  EXPECT_TRUE(office.serves_within(1s));
  for (const size_t node : {2, 3, 4, 5}) office.start(node);
  office.settle();
  EXPECT_TRUE(office.serves_within(1s));
  EXPECT_EQ(keepers_of(office).size(), 6);
}

TEST(Node, FoundingWaitsForAllFirstKeepersAndTakesTheLatestDirectory) {
  TestOffice office({});
  office.cut_power(1);
  office.scheduler.run_for(10s);
  EXPECT_FALSE(office.read(0).ok());
  office.seed().directory_version = 7;
  office.seed().directory = share("later");
  office.start(1);
  office.settle();
  const Directory& directory = *office.read(0).value()->directory;
  EXPECT_EQ(directory.version, 7);
  EXPECT_EQ(*directory.entries.at(0), "later");
}

TEST(Node, EmptiedFirstKeepersDoNotFoundASecondOffice) {
  TestOffice office({});
  office.settle();
  const uint64_t version = office.edit({share("a revocation")}).value()->directory->version;
  for (size_t node = 0; node < 6; ++node) office.cut_power(node);
  for (const size_t node : {0, 1, 2}) office.restart(node, fake::Disk::Image{});
  office.scheduler.run_for(10s);
  EXPECT_FALSE(office.read(0).ok());
  for (const size_t node : {3, 4, 5}) office.start(node);
  office.settle();
  EXPECT_EQ(office.read(0).value()->directory->version, version);
}

TEST(Node, ADiskOfAnotherOfficeCountsForNothing) {
  TestOffice other({.seed = 2});
  for (int term = 0; term < 5; ++term) {
    other.settle();
    other.restart(other.clerk().value());
  }
  TestOffice office({});
  office.settle();
  const uint64_t id = office.read(0).value()->roster->office;
  for (size_t node = 0; node < 6; ++node) office.cut_power(node);
  office.machine(5).disk.restore(other.machine(5).disk.image());
  for (size_t node = 0; node < 6; ++node) office.start(node);
  office.scheduler.run_for(3s);
  EXPECT_EQ(office.read(0).value()->roster->office, id);
  EXPECT_FALSE(office.read(5).ok());
  EXPECT_EQ(office.node(0).state().strangers, Nodes{"n05"});
}

// TLS keeps such messages out, and the board does not outlast them. But no assertion may trip.
TEST(Node, MessagesWithWrongBitsStopNoProcess) {
  for_each_seed(30, [](uint64_t seed) {
    TestOffice office({.seed = seed});
    size_t readable = 0;
    office.network.tap = [&](std::string_view, std::string& message) {
      if (!office.scheduler.chance(0.03)) return;
      char& byte = message[office.scheduler.below(message.size())];
      byte = static_cast<char>(byte ^ (1 << office.scheduler.below(8)));
      readable += decode_envelope(message).ok() ? 1 : 0;
    };
    for (size_t step = 0; step < 60; ++step) {
      office.node(step % 6).pass_barrier([](const Result<BoardPtr>&) {});
      if (step % 7 == 0) office.restart(office.clerk().value_or(0));
      office.scheduler.run_for(200ms);
    }
    EXPECT_GT(readable, 10);
  });
}

TEST(Node, TruncatedMessagesStopNoNode) {
  TestOffice office({});
  office.settle();
  office.network.tap = [&](std::string_view, std::string& message) {
    if (office.scheduler.chance(0.2)) message.resize(office.scheduler.below(8));
  };
  office.scheduler.run_for(10s);
  office.network.tap = nullptr;
  EXPECT_TRUE(office.serves_within(3s));
}

}  // namespace
}  // namespace weir::board
