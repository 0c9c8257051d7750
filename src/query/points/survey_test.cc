#include "query/points/survey.h"

#include <gmock/gmock.h>

#include <future>

#include "query/test_replica.h"

namespace weir::test_query {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct SurveyTest : testing::Test {
  static constexpr size_t kSources = 4;

  static Chain make_chain() {
    Chain chain(1);
    test_store::Tick tick;
    for (int64_t row = 0; row < 100'000; ++row) {
      tick.writes.push_back(whole(row < 3 ? "short" : "long", uneven_time_ns(row), noise_of(row)));
    }
    chain.add(std::move(tick));
    chain.add({.writes = {whole("new", 1, 1)}});
    return chain;
  }

  // The asking node holds the first source itself.
  SurveyTest() {
    std::vector<SourceLocation> sources{{"0", {{"asker", Replica::kOwnUrl}}}};
    while (sources.size() < kSources)
      sources.push_back({std::to_string(sources.size()), {first.address(), second.address()}});
    points = {std::make_shared<const std::vector<SourceLocation>>(std::move(sources)),
              std::vector(kSources, point_of(*holding.snapshot()))};
  }

  void place(const std::vector<ReplicaAddress>& replicas) {
    auto sources = std::make_shared<std::vector<SourceLocation>>(*points.sources);
    for (SourceLocation& location : *sources) location.replicas = replicas;
    points.sources = std::move(sources);
  }

  SurveyAnswer survey(const std::string& key, WantedSources sources = {}, TokenScope scope = {}) {
    const bool names_sources = sources.has_value();
    const SurveyQuestion question{
        {.names = NamesWanted{.match = {.keys = {{key}}}},
         .early_scan = ScanRequest{.wanted_cells = 1, .scope = std::move(scope)},
         .is_only_scan = true},
        std::move(sources),
        names_sources};
    Survey survey(asker.surveys(), std::make_shared<const Points>(points), question);
    return must(survey.finish([] { return ok(); }));
  }

  // On a busy machine any chain may be left now and then.
  SurveyAnswer look_for(const std::string& key, const WantedSources& sources = {},
                        const TokenScope& scope = {}) {
    SurveyAnswer answer = survey(key, sources, scope);
    for (int tries = 1; tries < 5 && !(answer.finds.left.empty() && answer.finds.unread.empty());
         ++tries)
      answer = survey(key, sources, scope);
    return answer;
  }

  static std::vector<uint32_t> pinned(const SurveyAnswer& answer) {
    std::vector<uint32_t> sources;
    std::ranges::transform(answer.finds.pins, std::back_inserter(sources), &PinsReply::Pin::source);
    return sources;
  }
  static size_t count_found(const SurveyAnswer& answer) {
    return answer.finds.pins.size() + answer.finds.left.size();
  }

  const Chain chain = make_chain();
  Holding holding{chain, 1};
  Replica first{holding.snapshot()};
  Replica second{holding.snapshot()};
  Replica asker{holding.snapshot()};
  Points points;
};

TEST_F(SurveyTest, ASourceWithoutTheSeriesIsFoundOnlyIfItIsNamed) {
  EXPECT_EQ(count_found(look_for("absent")), 0);
  const SurveyAnswer named = look_for("absent", {{"0", "2", "unknown"}});
  ASSERT_THAT(pinned(named), ElementsAre(0, 2));
  EXPECT_EQ(named.finds.pins[1].reply.position, holding.snapshot()->position());
}

TEST_F(SurveyTest, ASeriesOutsideTheScopeLeavesNoTrace) {
  EXPECT_EQ(count_found(look_for("short", {}, {.patterns = {"long *"}})), 0);
  EXPECT_EQ(count_found(look_for("short", {}, {.patterns = {"s* v"}})), kSources);
}

TEST_F(SurveyTest, ASourceThatIsNotLiveIsToldOfWithoutTheSeries) {
  points.troubled = {{0, {{.state = "halted"}}}};
  const SurveyAnswer answer = look_for("absent");
  ASSERT_EQ(answer.troubled.size(), 1);
  EXPECT_EQ(answer.troubled[0].trouble.status.state, "halted");
  EXPECT_THAT(look_for("short").troubled, IsEmpty());
}

TEST_F(SurveyTest, ALongScanIsLeftToAWorker) {
  EXPECT_THAT(look_for("long").finds.left, ElementsAre(0, 1, 2, 3));
}

TEST_F(SurveyTest, ASeriesIsFoundAsSoonAsItsPointHasIt) {
  for (int turn = 0; turn < 20; ++turn) EXPECT_EQ(count_found(look_for("new")), 0);
  const Holding later(chain);
  second.show(later.snapshot());
  EXPECT_EQ(count_found(look_for("new")), 0);
  for (size_t source = 1; source < kSources; ++source)
    points.shown[source] = point_of(*later.snapshot());
  EXPECT_THAT(pinned(look_for("new")), ElementsAre(1, 2, 3));
}

TEST_F(SurveyTest, WhatOneNodeCannotReadGoesToTheNext) {
  first.crash();
  EXPECT_EQ(count_found(look_for("short")), kSources);
  second.crash();
  const SurveyAnswer answer = look_for("short");
  EXPECT_THAT(pinned(answer), ElementsAre(0));
  EXPECT_THAT(answer.finds.unread, ElementsAre(1, 2, 3));
}

TEST_F(SurveyTest, AChainThatCannotBeReadHoldsUpOnlyTheStatementsThatNeedIt) {
  const std::array<std::function<void()>, 2> faults{
      [&] { points.shown[2].standing = board::Standing::lost; },
      [&] {
        first.crash();
        second.crash();
      }};
  // Once the index has its names, no chain is visited for others.
  for (int visits = -1; std::exchange(visits, first.pin_count + asker.pin_count) != visits;) {
    std::this_thread::sleep_for(3 * KeptPins::kKeptFor);
    look_for("absent");
  }
  for (const auto& fault : faults) {
    fault();
    EXPECT_THAT(survey("absent").finds.unread, IsEmpty());
    EXPECT_THAT(survey("short").finds.unread, testing::Contains(2));
  }
}

TEST_F(SurveyTest, TheNodesOwnReplicaComesFirstUnlessItIsUnfitOrFails) {
  const WantedSources named{{"1"}};
  place({first.address(), {"asker", Replica::kOwnUrl}});
  EXPECT_EQ(count_found(survey("short", named)), 1);
  EXPECT_EQ(first.pin_count, 0);
  asker.gated = true;
  EXPECT_EQ(count_found(look_for("short", {{"2"}})), 1);
  EXPECT_GT(first.pin_count, 0);
  asker.pin_count = 0;
  place({first.address(), {"asker", Replica::kOwnUrl, Fitness::worse}});
  EXPECT_EQ(count_found(survey("short", {{"3"}})), 1);
  EXPECT_EQ(asker.pin_count, 0);
}

TEST_F(SurveyTest, AHolderThatDiesInMidVisitCostsNoWorker) {
  first.slowness = 100ms;
  auto answer = std::async(std::launch::async, [&] { return survey("short"); });
  while (first.pin_count == 0) std::this_thread::yield();
  first.crash();
  EXPECT_EQ(count_found(answer.get()), kSources);
}

TEST_F(SurveyTest, AChainThatHangsDelaysNoStatementThatNamesAnother) {
  first.slowness = 900ms;
  auto slow = std::async(std::launch::async, [&] { return look_for("short"); });
  while (first.pin_count == 0) std::this_thread::yield();
  EXPECT_EQ(count_found(look_for("short", {{"0"}})), 1);
  EXPECT_EQ(slow.wait_for(0s), std::future_status::timeout);
}

TEST(KeptPins, VisitsThatWantOneChainAtOnePointShareItsPin) {
  const Chain chain = SurveyTest::make_chain();
  const Holding early(chain, 1);
  const Holding late(chain);
  Replica replica(late.snapshot());
  ThreadRuntime runtime;
  runtime.start();
  KeptPins kept(runtime, replica);
  const ChainAt before{"a", point_of(*early.snapshot())};
  const ChainAt after{"a", point_of(*late.snapshot())};
  const ChainAt other{"b", after.point};
  const auto pins = kept.read(std::array{&before, &other, &before, &after, &other, &after});
  EXPECT_THAT(pins, ElementsAre(pins[2], pins[4], pins[0], pins[5], pins[1], pins[3]));
  EXPECT_EQ(replica.pin_count, 3);
  runtime.stop();
}

TEST_F(SurveyTest, ACrowdGetsEachItsOwnAnswer) {
  std::vector<std::future<SurveyAnswer>> crowd(16);
  for (size_t index = 0; index < crowd.size(); ++index) {
    crowd[index] = std::async(std::launch::async,
                              [=, this] { return look_for(index % 2 == 0 ? "short" : "absent"); });
  }
  for (size_t index = 0; index < crowd.size(); ++index) {
    EXPECT_EQ(count_found(crowd[index].get()), index % 2 == 0 ? kSources : 0);
  }
}

}  // namespace
}  // namespace weir::test_query
