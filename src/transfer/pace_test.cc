// How fetchers share capped ports, and what they make of machines that stall.
#include <gtest/gtest.h>

#include "fake/machine.h"
#include "transfer/fetcher.h"
#include "transfer/test_ports.h"

namespace weir::transfer {
namespace {

class OnCappedPorts : public testing::TestWithParam<uint64_t> {
 protected:
  // Gives the sink of an item that has no end in sight.
  std::shared_ptr<Sink> fetch(const std::string& receiver, const std::vector<std::string>& holders,
                              const std::string& group = "g") {
    Want want{group, 0, "item", {}, std::make_shared<Sink>(disk_, "", uint64_t{1} << 50, "lane")};
    for (const std::string& holder : holders)
      want.holders.push_back({ports_.carrier_of(receiver), holder});
    fetches_.push_back(fetcher(receiver).fetch(want, [](const Status&) {}));
    return want.sink;
  }
  Fetcher& fetcher(const std::string& receiver) {
    return fetchers_.try_emplace(receiver, machine_).first->second;
  }
  // In bytes a second. Also notes the longest queue before the holder "h".
  std::vector<double> rates_over(Duration length, const std::vector<std::shared_ptr<Sink>>& sinks) {
    std::vector<double> rates;
    rates.reserve(sinks.size());
    for (const auto& sink : sinks) rates.push_back(-static_cast<double>(sink->written_bytes()));
    longest_queue_ = {};
    for (Duration passed{}; passed < length; passed += 10ms) {
      scheduler_.run_for(10ms);
      longest_queue_ = std::max(longest_queue_, ports_.queue_at("h"));
    }
    for (size_t index = 0; index < sinks.size(); ++index)
      (rates[index] += static_cast<double>(sinks[index]->written_bytes())) /= to_seconds(length);
    return rates;
  }
  double rate_over(Duration length, const std::shared_ptr<Sink>& sink) {
    return rates_over(length, {sink})[0];
  }

  fake::Scheduler scheduler_{GetParam()};
  fake::Network network_{scheduler_};
  fake::Machine machine_{network_, "all"};
  NoDisk disk_;
  TestPorts ports_{scheduler_};
  std::map<std::string, Fetcher> fetchers_;
  std::vector<Fetcher::Fetch> fetches_;
  Duration longest_queue_{};
};

TEST_P(OnCappedPorts, AMachineThatItsHostStopsAThirdOfTheTimeGivesAllOfTheRest) {
  ports_["h"] = {.out = 280e6, .withheld = 1.0 / 3, .stall_max = GetParam() * 100ms};
  ports_.connection_rate = 80e6;
  const auto sink = fetch("r", {"h"});
  scheduler_.run_for(2s);
  EXPECT_GT(rate_over(60s, sink), 0.85 * 280e6 * 2 / 3);
}

TEST_P(OnCappedPorts, ANarrowWanIsFilledAndItsQueueStaysShort) {
  for (const double rate : {250e3, 2e6, 12e6}) {
    fetches_.clear();
    scheduler_.run_for(15s);
    ports_["h"].out = rate;
    ports_.round_trip = GetParam() * 20ms;
    const auto sink = fetch("r", {"h"});
    scheduler_.run_for(5s);
    EXPECT_GT(rate_over(20s, sink), 0.85 * rate) << rate;
    EXPECT_LT(longest_queue_, 350ms) << rate;
  }
}

TEST_P(OnCappedPorts, AWanThatNarrowsHasAShortQueueAgainWithinSeconds) {
  ports_["h"].out = 20e6;
  const auto sink = fetch("r", {"h"});
  scheduler_.run_for(5s);
  ports_["h"].out = 2e6;
  scheduler_.run_for(5s);
  EXPECT_GT(rate_over(10s, sink), 0.9 * 2e6);
  EXPECT_LT(longest_queue_, 150ms);
}

TEST_P(OnCappedPorts, ARouteThatBecomesLongerIsFilledAgain) {
  ports_["h"].out = 5e6;
  const auto sink = fetch("r", {"h"});
  scheduler_.run_for(5s);
  ports_.round_trip = 200ms;
  scheduler_.run_for(45s);
  EXPECT_GT(rate_over(10s, sink), 0.7 * 5e6);
}

TEST_P(OnCappedPorts, ReceiversThatComeOneAfterAnotherShareAWanAndBuildNoLongerQueue) {
  ports_["h"].out = 4e6;
  std::vector<std::shared_ptr<Sink>> sinks;
  for (const char* receiver : {"a", "b", "c"}) {
    sinks.push_back(fetch(receiver, {"h"}));
    scheduler_.run_for(GetParam() * 2s);
  }
  scheduler_.run_for(3min);
  for (const double rate : rates_over(30s, sinks)) EXPECT_GT(rate, 4e6 / 10);
  EXPECT_LT(longest_queue_, 300ms);
}

TEST_P(OnCappedPorts, EachHolderGivesWhatItCan) {
  ports_["h"].out = 100e6;
  ports_["slow"].out = 10e6;
  const auto sink = fetch("r", {"slow", "h"});
  scheduler_.run_for(2s);
  EXPECT_GT(rate_over(5s, sink), 0.93 * 110e6);
}

TEST_P(OnCappedPorts, GroupsTakeTurnsOnOnePath) {
  ports_["h"].out = 10e6;
  const auto first = fetch("r", {"h"}, "first");
  scheduler_.run_for(2s);
  for (const double rate : rates_over(5s, {first, fetch("r", {"h"}, "second")}))
    EXPECT_NEAR(rate, 5e6, 0.5e6);
}

TEST_P(OnCappedPorts, WhatIsSpareTakesLittleOfAFullPortAndAllOfAFreeOne) {
  ports_["r"].in = 200e6;
  const auto needed = fetch("r", {"a", "b"}, "needed");
  const auto spare = fetch("r", {"c", "d"}, "spare");
  fetcher("r").set_urgency("spare", Urgency::spare);
  scheduler_.run_for(2s);
  const std::vector<double> rates = rates_over(5s, {needed, spare});
  EXPECT_GT(rates[0], 0.85 * 200e6);
  EXPECT_GT(rates[1], 0);
  fetches_.erase(fetches_.begin());
  scheduler_.run_for(1s);
  EXPECT_GT(rate_over(5s, spare), 0.9 * 200e6);
}

TEST_P(OnCappedPorts, ALimitHoldsForEachHolder) {
  ports_["r"].in = 200e6;
  fetcher("r").limit(4e6);
  const auto sink = fetch("r", {"a", "b"});
  scheduler_.run_for(1s);
  EXPECT_NEAR(rate_over(10s, sink), 8e6, 0.4e6);
}

TEST_P(OnCappedPorts, TheWorkOfALostHolderMovesToAnother) {
  ports_["h"].out = ports_["lost"].out = 50e6;
  const auto sink = fetch("r", {"lost", "h"});
  scheduler_.run_for(2s);
  ports_["lost"].is_lost = true;
  const uint64_t written = sink->written_bytes();
  scheduler_.run_for(1500ms);
  EXPECT_GT(sink->first_missing(0).offset, written);
  EXPECT_GT(rate_over(20s, sink), 0.93 * 50e6);
}

INSTANTIATE_TEST_SUITE_P(Seeds, OnCappedPorts, testing::Values(1, 2, 4));

}  // namespace
}  // namespace weir::transfer
