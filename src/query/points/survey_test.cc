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
    asker.publish(std::move(sources));
  }

  Surveyed survey(const std::string& key, WantedSources sources = {}, TokenScope scope = {}) {
    const bool names_sources = sources.has_value();
    SurveyQuestion question{
        {.names = NamesWanted{.match = {.keys = {{key}}}},
         .early_scan = ScanRequest{.wanted_cells = 1, .scope = std::move(scope)},
         .is_only_scan = true},
        std::move(sources),
        names_sources};
    return must(asker.surveys().ask(std::move(question), [] { return ok(); }));
  }

  // On a busy machine any chain may be left now and then.
  SurveyAnswer look_for(const std::string& key, const WantedSources& sources = {},
                        const TokenScope& scope = {}) {
    SurveyAnswer answer = survey(key, sources, scope).answer;
    for (int tries = 1; tries < 5 && !answer.finds.left.empty(); ++tries)
      answer = survey(key, sources, scope).answer;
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
  asker.state = "halted";
  const SurveyAnswer answer = look_for("absent");
  ASSERT_EQ(answer.troubled.size(), 1);
  EXPECT_EQ(answer.troubled[0].trouble.status.state, "halted");
  EXPECT_THAT(look_for("short").troubled, IsEmpty());
}

TEST_F(SurveyTest, ALongScanIsLeftToAWorker) {
  EXPECT_THAT(look_for("long").finds.left, ElementsAre(0, 1, 2, 3));
}

TEST_F(SurveyTest, ASeriesIsFoundAsSoonAsItsChainHasIt) {
  for (int turn = 0; turn < 20; ++turn) EXPECT_EQ(count_found(look_for("new")), 0);
  const Holding later(chain);
  first.show(later.snapshot());
  EXPECT_THAT(pinned(look_for("new")), ElementsAre(1, 2, 3));
}

TEST_F(SurveyTest, WhatOneNodeCannotPinGoesToTheNext) {
  first.crash();
  EXPECT_EQ(count_found(look_for("short")), kSources);
  second.gated = true;
  EXPECT_THAT(look_for("absent").finds.left, ElementsAre(1, 2, 3));
  EXPECT_TRUE(asker.surveys().is_stuck({}));
  EXPECT_FALSE(asker.surveys().is_stuck({{"0"}}));
  second.gated = false;
  while (asker.surveys().is_stuck({{"2"}})) std::this_thread::yield();
}

TEST_F(SurveyTest, AHolderThatFailsAfterTheBarrierCostsNoWorker) {
  asker.slowness = 300ms;
  auto answer = std::async(std::launch::async, [&] { return survey("short"); });
  while (first.pin_count < 3) std::this_thread::yield();
  std::this_thread::sleep_for(50ms);
  first.crash();
  const Surveyed surveyed = answer.get();
  EXPECT_FALSE(surveyed.has_lost_holder);
  EXPECT_EQ(count_found(surveyed.answer), kSources);
}

TEST_F(SurveyTest, AChainThatHangsDelaysNoStatementThatNamesAnother) {
  first.slowness = 900ms;
  auto slow = std::async(std::launch::async, [&] { return look_for("short"); });
  while (first.pin_count == 0) std::this_thread::yield();
  EXPECT_EQ(count_found(look_for("short", {{"0"}})), 1);
  EXPECT_EQ(slow.wait_for(0s), std::future_status::timeout);
}

TEST_F(SurveyTest, StatementsShareTheNextSurveyAndNeverOneThatHasBegun) {
  first.slowness = 20ms;
  auto early = std::async(std::launch::async, [&] { return look_for("short"); });
  while (first.pin_count == 0) std::this_thread::yield();
  std::vector<std::future<SurveyAnswer>> late(16);
  for (size_t index = 0; index < late.size(); ++index) {
    late[index] = std::async(std::launch::async,
                             [=, this] { return look_for(index % 2 == 0 ? "short" : "absent"); });
  }
  for (size_t index = 0; index < late.size(); ++index) {
    EXPECT_EQ(count_found(late[index].get()), index % 2 == 0 ? kSources : 0);
  }
  EXPECT_EQ(count_found(early.get()), kSources);
  const size_t pins = first.pin_count + second.pin_count + asker.pin_count;
  EXPECT_GE(pins, 2 * kSources);
  EXPECT_LT(pins, late.size() * kSources);
}

}  // namespace
}  // namespace weir::test_query
