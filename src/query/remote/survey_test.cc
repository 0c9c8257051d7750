#include "query/remote/survey.h"

#include <future>

#include "query/test_replica.h"

namespace weir::test_query {
namespace {

struct SurveyTest : testing::Test {
  static constexpr size_t kSources = 4;

  static Chain chain() {
    Chain chain(1);
    test_store::Tick tick;
    for (int64_t row = 0; row < 100'000; ++row) {
      tick.writes.push_back(whole(row < 3 ? "short" : "long", uneven_time_ns(row), noise_of(row)));
    }
    chain.add(std::move(tick));
    return chain;
  }

  SurveyAnswer look_for(const std::string& key) {
    const auto sources = std::make_shared<std::vector<SourceLocation>>();
    for (size_t source = 0; source < kSources; ++source) {
      sources->push_back({std::to_string(source), {first.address(), second.address()}});
    }
    return surveys.join({.names = NamesWanted{.match = {.keys = {{key}}}},
                         .early_scan = ScanRequest{.wanted_cells = 1},
                         .is_only_scan = true},
                        sources);
  }

  static size_t count_pinned(const SurveyAnswer& answer) {
    return std::ranges::count_if(answer.sightings, &Sighting::is_pinned);
  }
  static size_t count_found(const SurveyAnswer& answer) {
    return answer.finds.pins.size() + answer.finds.left.size();
  }

  Holding holding{chain()};
  Replica first{holding.snapshot()};
  Replica second{holding.snapshot()};
  ReplicaLinks links{{.token = Replica::kSecret}};
  Surveys surveys{links};
};

TEST_F(SurveyTest, ASourceWithoutTheSeriesIsOnlySighted) {
  const SurveyAnswer answer = look_for("absent");
  EXPECT_EQ(count_pinned(answer), kSources);
  EXPECT_EQ(count_found(answer), 0);
  EXPECT_EQ(answer.sightings.back().position, holding.snapshot()->position());
}

TEST_F(SurveyTest, ALongScanIsLeftToTheWorker) {
  EXPECT_EQ(look_for("long").finds.left, (std::vector<uint32_t>{0, 1, 2, 3}));
}

TEST_F(SurveyTest, WhatOneNodeCannotPinGoesToTheNext) {
  first.crash();
  EXPECT_EQ(count_found(look_for("short")), kSources);
  second.gated = true;
  EXPECT_EQ(count_pinned(look_for("short")), 0);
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
  const size_t pins = first.pin_count + second.pin_count;
  EXPECT_GE(pins, 2 * kSources);
  EXPECT_LT(pins, late.size() * kSources);
}

}  // namespace
}  // namespace weir::test_query
