// Real bytes between simulated machines, on networks and disks that fail.
#include <gtest/gtest.h>

#include "fake/machine.h"
#include "transfer/port.h"

namespace weir::transfer {
namespace {

// An item's name is its path, so all begin with the same letter.
struct Node {
  Node(fake::Network& network, const std::string& name) : machine(network, name) { start(); }

  void start() {
    port.emplace(machine.environment(), "pieces");
    port->lender().add('/', [this](const std::string&, const Ask& ask) -> Result<Opener> {
      asked_bytes += ask.extent.bytes;
      return opener_of(machine.disk, ask.item);
    });
  }
  void crash() {
    machine.lose_power();
    port.reset();
  }

  fake::Machine machine;
  std::optional<Port> port;
  uint64_t asked_bytes = 0;
};

class Fetching : public testing::TestWithParam<uint64_t> {
 protected:
  struct Errand {
    std::shared_ptr<Sink> sink;
    Fetcher::Fetch fetch;
    std::optional<Status> outcome;
  };

  void give(const std::vector<Node*>& holders, const std::string& item, size_t size) {
    std::string& bytes = contents_[item];
    while (bytes.size() < size) bytes += std::to_string(scheduler_.random());
    bytes.resize(size);
    for (Node* holder : holders) ASSERT_EQ(publish_file(holder->machine.disk, item, bytes), ok());
  }
  Errand& fetch(const std::string& item, const std::vector<NodeName>& holders,
                const std::string& group = "g", uint64_t order = 0) {
    Errand& errand = errands_[item];
    if (!errand.sink)
      errand.sink = std::make_shared<Sink>(r_.machine.disk, item, contents_[item].size(), group);
    errand.outcome.reset();
    Want want{group, order, item, {}, errand.sink};
    for (const NodeName& holder : holders) want.holders.push_back(r_.port->peer(holder));
    errand.fetch = r_.port->fetcher().fetch(
        want, [&errand](const Status& outcome) { errand.outcome = outcome; });
    return errand;
  }
  Status outcome_of(const Errand& errand, Duration limit = 1min) {
    scheduler_.run_until([&] { return errand.outcome.has_value(); }, limit);
    if (errand.outcome != ok()) return errand.outcome.value_or(io_error("it has not ended"));
    const std::string& path = errand.sink->path();
    return read_file(r_.machine.disk, path).value() == contents_[path] ? ok() : corrupt("differs");
  }

  fake::Scheduler scheduler_{GetParam()};
  fake::Network network_{scheduler_};
  Node a_{network_, "a"};
  Node b_{network_, "b"};
  Node r_{network_, "r"};
  std::map<std::string, std::string> contents_;
  std::map<std::string, Errand> errands_;
};

TEST_P(Fetching, TwoHoldersShareAnItemAndNoByteComesTwice) {
  give({&a_, &b_}, "/x", 3'000'001);
  EXPECT_EQ(outcome_of(fetch("/x", {"a", "b"}), 100ms), ok());
  EXPECT_EQ(a_.asked_bytes + b_.asked_bytes, 3'000'001);
  EXPECT_GT(std::min(a_.asked_bytes, b_.asked_bytes), 100'000);
}

TEST_P(Fetching, TheOldestOfAGroupComesFirst) {
  for (const uint64_t order : {3, 1, 2}) {
    give({&a_}, fmt::format("/{}", order), 2'000'000);
    fetch(fmt::format("/{}", order), {"a"}, "g", order);
  }
  ASSERT_EQ(outcome_of(errands_["/1"]), ok());
  EXPECT_FALSE(errands_["/3"].outcome);
}

TEST_P(Fetching, AHolderThatLacksItIsPassedOverAndTheLastRefusalEndsTheFetch) {
  give({&b_}, "/x", 100'000);
  EXPECT_TRUE(absl::IsNotFound(outcome_of(fetch("/x", {"a"}), 10ms)));
  EXPECT_EQ(outcome_of(fetch("/x", {"a", "b"}), 100ms), ok());
}

TEST_P(Fetching, AHolderThatIsNamedLaterJoinsIn) {
  give({&a_, &b_}, "/x", 100'000);
  a_.crash();
  const Errand& errand = fetch("/x", {"a"});
  scheduler_.run_for(3s);
  errand.fetch.set_holders({r_.port->peer("a"), r_.port->peer("b")});
  EXPECT_EQ(outcome_of(errand, 1500ms), ok());
}

TEST_P(Fetching, ItEndsOnceItsHolderIsGoneAndTheNextGoesOnWhereItStopped) {
  give({&a_}, "/x", 20'000'000);
  const Errand& errand = fetch("/x", {"a"});
  scheduler_.run_until([&] { return errand.sink->written_bytes() > 100'000; }, 1s);
  a_.crash();
  EXPECT_TRUE(absl::IsUnavailable(outcome_of(errand, Fetcher::kSilenceMax + 1s)));
  a_.start();
  a_.asked_bytes = 0;
  const uint64_t missing = 20'000'000 - errand.sink->written_bytes();
  EXPECT_EQ(outcome_of(fetch("/x", {"a"})), ok());
  EXPECT_EQ(a_.asked_bytes, missing);
}

TEST_P(Fetching, AFullDiskEndsItWithThatError) {
  give({&a_}, "/x", 1'000'000);
  r_.machine.disk.faults.capacity_bytes = 500'000;
  EXPECT_TRUE(absl::IsResourceExhausted(outcome_of(fetch("/x", {"a"}), 1s)));
}

TEST_P(Fetching, AGroupWhoseDiskHangsIsNotAskedForTwiceAndHoldsUpNoOther) {
  give({&a_}, "/hangs", 2'000'000);
  give({&a_}, "/x", 1'000'000);
  r_.machine.block("hanging", 40s);
  const Errand& hanging = fetch("/hangs", {"a"}, "hanging");
  scheduler_.run_for(20s);
  EXPECT_EQ(outcome_of(fetch("/x", {"a"}), 2s), ok());
  EXPECT_EQ(outcome_of(hanging), ok());
  EXPECT_EQ(a_.asked_bytes, 3'000'000);
}

TEST_P(Fetching, AVerySlowNetworkDoesNotFillWithRepeats) {
  network_.faults.delay_min = network_.faults.delay_max = 1500ms;
  give({&a_}, "/x", 2'000'000);
  EXPECT_EQ(outcome_of(fetch("/x", {"a"}), 5min), ok());
  EXPECT_LT(a_.asked_bytes, 2'100'000);
}

TEST_P(Fetching, DelaysThatScatterWidelyAreNotTakenForAFullQueue) {
  network_.faults.bulk_spread = 600ms;
  give({&a_, &b_}, "/x", 20'000'000);
  const Errand& errand = fetch("/x", {"a", "b"});
  r_.port->fetcher().set_urgency("g", Urgency::spare);
  EXPECT_EQ(outcome_of(errand, 30s), ok());
  EXPECT_EQ(a_.asked_bytes + b_.asked_bytes, 20'000'000);
}

TEST_P(Fetching, ASpareItemWaitsWhileNeededOnesPileUpButNotForEver) {
  for (const char* item : {"/1", "/2", "/spare"}) give({&a_}, item, 100'000);
  r_.machine.block("hanging", 1h);
  for (const char* item : {"/1", "/2"}) fetch(item, {"a"}, "hanging");
  const Errand& spare = fetch("/spare", {"a"});
  r_.port->fetcher().set_urgency("g", Urgency::spare);
  scheduler_.run_for(110s);
  EXPECT_EQ(spare.sink->written_bytes(), 0);
  EXPECT_EQ(outcome_of(spare, 11s), ok());
}

TEST_P(Fetching, AHolderThatIsBehindPutsOffOnlyWhatCanWait) {
  for (const char* item : {"/needed", "/spare"}) give({&a_}, item, 100'000);
  b_.crash();
  std::vector<Fetcher::Fetch> pile;
  for (const char* item : {"/1", "/2"}) {
    const auto sink = std::make_shared<Sink>(a_.machine.disk, item, 1000, "pile");
    pile.push_back(
        a_.port->fetcher().fetch({"pile", 0, item, {a_.port->peer("b")}, sink}, [](auto&&) {}));
  }
  const Errand& spare = fetch("/spare", {"a"}, "spare");
  r_.port->fetcher().set_urgency("spare", Urgency::spare);
  EXPECT_EQ(outcome_of(fetch("/needed", {"a"}), 100ms), ok());
  scheduler_.run_for(5s);
  EXPECT_EQ(spare.sink->written_bytes(), 0);
  pile.clear();
  EXPECT_EQ(outcome_of(spare, 1s), ok());
}

TEST_P(Fetching, AllArrivesThroughLossesRepeatsRestartsAndPauses) {
  network_.faults = {.loss = 0.1, .duplication = 0.1, .reordering = 0.2};
  for (int number = 0; number < 20; ++number)
    give({&a_, &b_}, fmt::format("/{}", number), 1 + scheduler_.below(300'000));
  const auto has_all = [&] {
    return std::ranges::all_of(
        contents_, [&](const auto& item) { return errands_[item.first].outcome == ok(); });
  };
  for (int round = 0; round < 1000 && !has_all(); ++round) {
    for (const auto& [item, bytes] : contents_) {
      if (errands_[item].fetch || errands_[item].outcome == ok()) continue;
      fetch(item, {"a", "b"}, fmt::format("g{}", bytes.size() % 3), bytes.size());
    }
    Node& struck = scheduler_.chance(0.5) ? a_ : b_;
    if (scheduler_.chance(0.1)) {
      struck.crash();
      struck.start();
    } else if (scheduler_.chance(0.1)) {
      struck.machine.pause_for(scheduler_.between(0s, 15s));
    } else if (scheduler_.chance(0.3)) {
      errands_[fmt::format("/{}", scheduler_.below(20))].fetch = {};
    }
    r_.port->fetcher().set_urgency("g1", scheduler_.chance(0.5) ? Urgency::spare : Urgency::needed);
    scheduler_.run_for(scheduler_.between(0s, 1s));
  }
  for (const auto& [item, errand] : errands_) EXPECT_EQ(outcome_of(errand, 0s), ok()) << item;
}

INSTANTIATE_TEST_SUITE_P(Seeds, Fetching, testing::Range<uint64_t>(1, 6));

TEST(Lender, RefusesRequestsThatAreOutOfRange) {
  fake::Scheduler scheduler(1);
  fake::Network network(scheduler);
  Node node(network, "a");
  const Lender& lender = node.port->lender();
  for (const Ask& ask : {Ask{"", {0, 1}}, Ask{"/x", {0, 0}}, Ask{"/x", {0, kPieceBytesMax + 1}},
                         Ask{"/x", {UINT64_MAX, 1}}}) {
    EXPECT_TRUE(absl::IsInvalidArgument(lender.find("r", ask).status()));
  }
  EXPECT_TRUE(absl::IsNotFound(lender.find("r", {"other", {0, 1}}).status()));
}

}  // namespace
}  // namespace weir::transfer
