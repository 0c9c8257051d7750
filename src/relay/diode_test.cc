#include "relay/diode.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <boost/json/parse.hpp>
#include <set>

namespace weir {
namespace {

const std::string kContents(1000, 'x');

// Offers a file a millisecond, then waits for the last one.
std::vector<DiodeFile> carry(Diode& diode, int count) {
  std::vector<DiodeFile> out;
  for (int i = 0; i <= count; ++i) {
    if (i < count) diode.take(DiodeFile::of(std::to_string(i), kContents), i * 1ms);
    std::ranges::move(diode.deliver(i < count ? i * 1ms : 1h), std::back_inserter(out));
  }
  return out;
}

std::vector<int> numbers_of(const std::vector<DiodeFile>& files) {
  std::vector<int> numbers;
  numbers.reserve(files.size());
  for (const DiodeFile& file : files) numbers.push_back(std::stoi(file.name));
  return numbers;
}

std::vector<int> carried(const DiodeFaults& faults, int count) {
  Diode diode(faults);
  return numbers_of(carry(diode, count));
}

TEST(Diode, ANewOnePassesEverythingAtOnce) {
  Diode diode;
  diode.take(DiodeFile::of("a", "hello"), 5s);
  const std::vector<DiodeFile> out = diode.deliver(5s);
  ASSERT_EQ(out.size(), 1);
  EXPECT_EQ(*out[0].bytes(), "hello");
  EXPECT_EQ(diode.next_event(), std::nullopt);
}

TEST(Diode, LosesItsShareInRunsOfTheStatedLength) {
  const std::vector<int> numbers = carried({.drop = 0.1, .burst = 5}, 100'000);
  int runs = 0;
  for (size_t i = 1; i < numbers.size(); ++i) runs += numbers[i] > numbers[i - 1] + 1 ? 1 : 0;
  const double lost = 100'000.0 - numbers.size();
  EXPECT_NEAR(lost, 10'000, 800);
  EXPECT_NEAR(lost / runs, 5, 0.4);
  EXPECT_NEAR(carried({.drop = 0.9, .burst = 2}, 10'000).size(), 1000, 100);
  EXPECT_TRUE(carried({.drop = 1, .burst = 5}, 100).empty());
}

TEST(Diode, TheSeedDecidesEverything) {
  DiodeFaults faults = {.seed = 7, .drop = 0.2, .duplicate = 0.2, .reorder = 0.2};
  const std::vector<int> first = carried(faults, 200);
  EXPECT_EQ(carried(faults, 200), first);
  faults.seed = 8;
  EXPECT_NE(carried(faults, 200), first);
}

TEST(Diode, ReorderingAndDuplicatesLoseNothing) {
  const std::vector<int> numbers = carried({.duplicate = 1, .reorder = 1}, 100);
  EXPECT_EQ(numbers.size(), 200);
  EXPECT_EQ(std::set(numbers.begin(), numbers.end()).size(), 100);
  EXPECT_FALSE(std::ranges::is_sorted(numbers));
}

TEST(Diode, DamageAlwaysShows) {
  Diode cutter({.truncate = 1});
  for (const DiodeFile& file : carry(cutter, 500)) {
    ASSERT_LT(file.size, kContents.size());
    ASSERT_EQ(*file.bytes(), kContents.substr(0, file.size));
  }
  Diode flipper({.corrupt = 1});
  for (const DiodeFile& file : carry(flipper, 500)) {
    ASSERT_EQ(std::ranges::count(*file.bytes(), 'x'), kContents.size() - 1);
  }
  EXPECT_EQ(flipper.stats().files_damaged, 500);
}

TEST(Diode, ACapLeavesFilesWithTheSenderEvenInABlackhole) {
  for (const DiodeMode mode : {DiodeMode::pass, DiodeMode::blackhole}) {
    for (const auto& [mbit, files_per_s] : {std::pair(0.4, 0.0), std::pair(0.0, 50.0)}) {
      Diode diode({.mode = mode, .mbit = mbit, .files_per_s = files_per_s});
      for (Duration now = 0s; now < 10s; now += 1ms) {
        while (diode.takes()) diode.take(DiodeFile::of("a", kContents), now);
        diode.deliver(now);
      }
      EXPECT_NEAR(diode.stats().files_in, 500, 25);
    }
  }
}

TEST(Diode, AQueueKeepsItsHeadAndDrainsThroughTheCap) {
  Diode diode({.mode = DiodeMode::queue, .queue_mb = 0.01});
  EXPECT_TRUE(carry(diode, 50).empty());
  EXPECT_EQ(diode.stats().files_lost, 40);
  diode.set_faults({.delay_ms = 500, .mbit = 0.008}, 2h);
  EXPECT_EQ(diode.next_event(), 2h + 1s);
  EXPECT_EQ(numbers_of(diode.deliver(2h + 3400ms)), (std::vector{0, 1}));
  EXPECT_EQ(diode.deliver(3h).size(), 8);
}

TEST(Diode, ReplaysOnlyWhatItDeliveredAndOnlyOnce) {
  Diode diode;
  carry(diode, 5000);
  diode.set_faults({.mode = DiodeMode::blackhole}, 1h);
  diode.take(DiodeFile::of("-1", ""), 1h);
  diode.replay(100, 1h);
  const std::vector<int> numbers = numbers_of(diode.deliver(1h));
  EXPECT_EQ(std::set(numbers.begin(), numbers.end()).size(), 100);
  EXPECT_GE(std::ranges::min(numbers), 0);
  EXPECT_FALSE(std::ranges::is_sorted(numbers));
  EXPECT_TRUE(diode.deliver(2h).empty());
  EXPECT_EQ(diode.stats().files_out, 5100);
}

TEST(Diode, AnAwkwardOneRenamesAndLimitsSize) {
  Diode diode({.file_mb = 0.0005, .rename = true});
  diode.take(DiodeFile::of("large", kContents), 0s);
  diode.take(DiodeFile::of("small", "x"), 0s);
  const std::vector<DiodeFile> out = diode.deliver(0s);
  ASSERT_EQ(out.size(), 1);
  EXPECT_EQ(out[0].size, 1);
  EXPECT_NE(out[0].name, "small");
}

TEST(DiodeFaults, AChangeTouchesOnlyItsKeysAndAMistakeIsNamed) {
  const auto change = [](const char* text) {
    return change_faults({.drop = 0.5}, boost::json::parse(text).as_object());
  };
  EXPECT_EQ(to_json(*change(R"({"mode": "stall", "mbit": 100, "rename": true})")),
            to_json({.mode = DiodeMode::stall, .drop = 0.5, .mbit = 100, .rename = true}));
  EXPECT_EQ(message_of(change(R"({"drop": 2})").status()), "drop: must be a number from 0 to 1");
  for (const char* bad :
       {R"({"dorp": 0})", R"({"mode": 1})", R"({"seed": -1})", R"({"mbit": "1"})"}) {
    EXPECT_FALSE(change(bad).ok()) << bad;
  }
}

}  // namespace
}  // namespace weir
