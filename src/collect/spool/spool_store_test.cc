#include "collect/spool/spool_store.h"

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include <random>

#include "fake/disk.h"

namespace weir::spool {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr int64_t kPresentNs = 1'800'000'000'000'000'000;

std::string line(const std::string& key, int64_t value, int64_t time_ns) {
  return fmt::format("{} v={}i {}\n", key, value, time_ns);
}

class Bench {
 public:
  explicit Bench(uint64_t bytes_max = 1 << 20, uint64_t seed = 1)
      : scheduler(seed), bytes_max_(bytes_max) {
    restart();
  }

  void restart() { store.emplace(disk, "/spool", bytes_max_, losses); }
  void wait(Duration length) { now = {now.steady + length, now.wall_ns + length.count()}; }

  Status add(std::string text, bool is_promised = true) {
    std::array all{Lines{"db", std::move(text), is_promised}};
    store->add(all, now);
    return all[0].outcome;
  }

  // The lines of one request, which the plant saves.
  std::vector<std::string> send(Turn turn, size_t bytes_max = 1 << 20) {
    const Result<Request> request = store->next(turn, bytes_max, now);
    if (!request.ok() || request->body.empty()) return {};
    store->finish(*request).IgnoreError();
    return absl::StrSplit(request->body, '\n', absl::SkipEmpty());
  }

  std::vector<std::string> send_all() {
    std::vector<std::string> all;
    for (const Turn turn : kTurns) {
      for (std::vector<std::string> lines; !(lines = send(turn)).empty();) {
        all.insert(all.end(), lines.begin(), lines.end());
      }
    }
    return all;
  }

  fake::Scheduler scheduler;
  fake::Disk disk{scheduler};
  Losses losses;
  Now now{1h, kPresentNs};
  std::optional<SpoolStore> store;

 private:
  uint64_t bytes_max_;
};

auto has_value(int64_t value) { return testing::HasSubstr(fmt::format(" v={}i ", value)); }

TEST(SpoolStore, LiveLinesGoBeforeABacklogButACorrectionWaitsForIt) {
  for (const bool restarts : {false, true}) {
    Bench bench;
    ASSERT_TRUE(bench.add(line("a", 1, kPresentNs)).ok());
    bench.wait(1min);
    if (restarts) bench.restart();
    ASSERT_TRUE(bench.add(line("a", 2, kPresentNs) + line("a", 3, bench.now.wall_ns)).ok());
    EXPECT_THAT(bench.send(Turn::late), IsEmpty());
    EXPECT_THAT(bench.send(Turn::live), ElementsAre(has_value(3)));
    EXPECT_THAT(bench.send_all(), ElementsAre(has_value(1), has_value(2)));
    EXPECT_EQ(bench.store->waiting_bytes(), 0);
  }
}

TEST(SpoolStore, AClockThatIsAheadDelaysOnlyItsOwnKey) {
  Bench bench;
  ASSERT_TRUE(bench.add(line("fast", 1, kPresentNs + Duration(1min).count())).ok());
  bench.wait(10s);
  ASSERT_TRUE(bench.add(line("fast", 2, kPresentNs) + line("right", 3, bench.now.wall_ns)).ok());
  EXPECT_THAT(bench.send(Turn::live), ElementsAre(has_value(3)));
}

TEST(SpoolStore, WhatWasSavedIsNotSentAgainAfterAPowerCut) {
  Bench bench;
  ASSERT_TRUE(bench.add(line("a", 1, kPresentNs)).ok());
  bench.wait(1min);
  ASSERT_TRUE(bench.add(line("a", 2, bench.now.wall_ns)).ok());
  EXPECT_THAT(bench.send(Turn::live), ElementsAre(has_value(2)));
  bench.disk.lose_power();
  bench.restart();
  EXPECT_THAT(bench.send_all(), ElementsAre(has_value(1)));
}

TEST(SpoolStore, AFullOneDropsItsOldestLinesUnlessTheyWerePromised) {
  for (const bool is_promised : {false, true}) {
    Bench bench(10 * line("a", 10, kPresentNs).size());
    for (int value = 10; value < 25; ++value) {
      const Status added = bench.add(line("a", value, kPresentNs + value), is_promised);
      EXPECT_EQ(absl::IsResourceExhausted(added), is_promised && value >= 20);
    }
    const std::vector<std::string> sent = bench.send_all();
    ASSERT_EQ(sent.size(), 10);
    EXPECT_THAT(sent.front(), has_value(is_promised ? 10 : 15));
    EXPECT_EQ(bench.losses.of(Loss::unspooled_lines), is_promised ? 0 : 5);
    EXPECT_TRUE(bench.add(line("a", 0, kPresentNs)).ok());
  }
}

TEST(SpoolStore, ItsFilesStayBoundedWhileLinesPassThrough) {
  Bench bench;
  std::mt19937_64 dice(1);
  for (int round = 0; round < 300; ++round, bench.wait(1s)) {
    std::string text;
    for (int key = 0; key < 1000; ++key) {
      text += line(fmt::format("k{}", key), static_cast<int64_t>(dice()), bench.now.wall_ns);
    }
    ASSERT_TRUE(bench.add(text, false).ok());
    if (round < 150) bench.send_all();
    ASSERT_LT(bench.disk.used_bytes(), 1 << 20) << round;
  }
}

TEST(SpoolStore, ItDrainsFromAFullDiskAlsoIfOthersHaveTakenTheRest) {
  for (const int64_t age_ns : {int64_t{0}, Duration(2h).count()}) {
    Bench bench(uint64_t{1} << 40);
    bench.disk.faults.capacity_bytes = 2 << 20;
    std::mt19937_64 dice(1);
    const auto add = [&] {
      std::string text;
      for (int count = 0; count < 100; ++count) {
        text += line(fmt::format("k{}", dice()), 1, kPresentNs - age_ns);
      }
      return bench.add(text).ok();
    };
    size_t promised = 0;
    while (add()) promised += 100;
    bench.disk.faults.capacity_bytes = bench.disk.used_bytes();
    size_t saved = 0;
    for (int round = 0; round < 2000 && saved < promised; ++round) {
      for (const Turn turn : kTurns) saved += bench.send(turn, 20'000).size();
      if (round < 200 && add()) promised += 100;
    }
    EXPECT_EQ(saved, promised);
    EXPECT_TRUE(add());
  }
}

TEST(SpoolStore, DamageCostsOnlyTheRestOfItsFileAndIsCounted) {
  Bench bench;
  std::mt19937_64 dice(1);
  for (int value = 0; value < 3000; ++value) {
    const std::string key = fmt::format("k{}{}{}", dice(), dice(), dice());
    ASSERT_TRUE(bench.add(line(key, value, kPresentNs)).ok());
  }
  const std::vector<std::string> names = bench.disk.list("/spool/new").value();
  ASSERT_GT(names.size(), 3);
  bench.disk.flip_bit("/spool/new/" + names[1], 8 * uint64_t{30'000});
  bench.restart();
  const std::vector<std::string> sent = bench.send_all();
  EXPECT_EQ(bench.losses.of(Loss::damaged_stretches_of_spool), 1);
  ASSERT_THAT(sent.size(), testing::AllOf(testing::Gt(2500), testing::Lt(3000)));
  EXPECT_THAT(sent.front(), has_value(0));
  EXPECT_THAT(sent, testing::Contains(has_value(2999)));
}

// Values rise, so the plant must never see a sample's value fall from one request to the next.
TEST(SpoolStore, UnderAnyFaultsEachPromisedValueIsSavedAndNoneIsUndone) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    SCOPED_TRACE(seed);
    Bench bench(seed % 3 == 0 ? 4000 : 1 << 20, seed);
    std::mt19937_64 dice(seed);
    std::map<std::string, int64_t> promised;
    std::map<std::string, int64_t> saved;
    const auto save = [&](const std::vector<std::string>& lines) {
      std::map<std::string, int64_t> request;
      for (const std::string& one : lines) {
        const std::vector<std::string> parts = absl::StrSplit(one, ' ');
        request[parts[0] + parts[2]] = std::stoll(parts[1].substr(2));
      }
      for (const auto& [sample, value] : request) {
        EXPECT_GE(value, std::exchange(saved[sample], value)) << sample;
      }
    };
    for (int64_t value = 1; value <= 1000; ++value) {
      const int64_t second_ns = Duration(1s).count();
      const int64_t shift_s = std::array{0, 0, 0, -1, -3, 2, -4000, 4000}[dice() % 8];
      const int64_t time_ns = (bench.now.wall_ns / second_ns + shift_s) * second_ns;
      const std::string key = fmt::format("k{}", dice() % 3);
      if (bench.add(line(key, value, time_ns)).ok())
        promised[key + std::to_string(time_ns)] = value;
      bench.wait(dice() % 200 == 0 ? Duration(4000s) : dice() % 4 * 500ms);
      const bool is_plant_up = value / 100 % 2 == 0;
      if (is_plant_up) save(bench.send(kTurns[dice() % kTurns.size()], dice() % 200));
      if (dice() % 60 == 0) bench.disk.faults.changes_until_frozen = dice() % 12;
      if (bench.disk.faults.changes_until_frozen == 0 || dice() % 100 == 0) {
        bench.disk.faults.changes_until_frozen.reset();
        bench.disk.lose_power();
        bench.restart();
      }
    }
    bench.disk.faults.changes_until_frozen.reset();
    bench.disk.lose_power();
    bench.restart();
    save(bench.send_all());
    ASSERT_GT(promised.size(), 100);
    for (const auto& [sample, value] : promised) ASSERT_GE(saved[sample], value) << sample;
    EXPECT_EQ(bench.store->waiting_bytes(), 0);
    EXPECT_EQ(bench.losses.text(), "");
  }
}

}  // namespace
}  // namespace weir::spool
