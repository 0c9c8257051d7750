// The time left against the truth, for what a real sender and a real gateway make of an outage.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "link/format/resend_code.h"
#include "link/test_link.h"
#include "office/replica/catch_up_meter.h"

namespace weir::office {
namespace {

constexpr double kScale = 1.0 / 128;  // of the bytes, and of all rates
constexpr Duration kStep = 100ms;

struct Step {
  gateway::Progress progress;
  uint64_t solved_bytes = 0;
};
struct Stream {
  std::vector<Step> steps;
  Duration stated{};
  bool is_foreseeable = true;

  Duration length() const { return steps.size() * kStep; }
  double bytes_per_s() const { return steps.back().solved_bytes / to_seconds(length()); }
};

Stream stream_until_current(test_link::Link& link, Duration outage) {
  link.office.sealed_bytes = 0;
  Stream stream;
  for (; link.lag() > 1s && stream.length() < 1h; link.scheduler.run_for(kStep))
    stream.steps.push_back({link.office.noted, link.office.sealed_bytes});
  stream.steps.push_back({{.missing_bytes = 0, .taken_bytes = link.office.noted.taken_bytes},
                          link.office.sealed_bytes});
  stream.stated = link.office.newest.budget.catch_up_after(outage);
  stream.is_foreseeable = link.office.newest.budget.foresees(outage);
  return stream;
}

// Under the default budget, into an office that takes no time.
Stream stream_after(Duration outage, uint64_t seed, bool is_gateway_new) {
  const Budget budget{.link_mbit = 1000 * kScale, .files_per_hour = 10'000};
  test_link::Link link(seed, budget, 335'000 * kScale);
  // A gateway that has just started has yet to learn what the window holds, and to fetch it.
  const Duration running = is_gateway_new ? 2min : outage;
  link.share_history(budget.outage + 30min - outage);
  link.plant.build_history(outage - running);
  link.plant.start_sender();
  if (!is_gateway_new) link.scheduler.run_for(10min);
  link.suffer(DiodeMode::blackhole, running);
  return stream_until_current(link, outage);
}

struct Forecast {
  CatchUp estimate;
  bool is_shown = false;
};

// At each moment, for a replica that stores at most `bytes_per_s`.
std::map<Duration, Forecast> forecasts_of(const Stream& stream, double bytes_per_s,
                                          double peers_progress = 0) {
  CatchUpMeter meter;
  CatchUpMeter::Reading reading{
      .missing = 1h, .is_mixed = true, .inherited_progress = peers_progress};
  std::map<Duration, Forecast> forecasts;
  for (size_t step = 0;; ++step, reading.now += kStep) {
    const auto& [progress, solved_bytes] = stream.steps[std::min(step, stream.steps.size() - 1)];
    reading.taken_bytes = progress.taken_bytes;
    reading.missing_bytes = progress.missing_bytes;
    reading.unfinished_bytes = progress.unfinished_bytes;
    reading.installed_bytes =
        std::min<uint64_t>(solved_bytes, reading.installed_bytes + bytes_per_s * to_seconds(kStep));
    reading.waiting_bytes = solved_bytes - reading.installed_bytes;
    if (reading.installed_bytes == stream.steps.back().solved_bytes) return forecasts;
    meter.observe(reading);
    forecasts[reading.now] = {meter.estimate(std::nullopt),
                              meter.forecast(std::nullopt, stream.is_foreseeable).left.has_value()};
  }
}

// The error is as bench/outage_costs.py has it.
void expect_within_a_fifth(const Stream& stream, double times_the_link) {
  const auto forecasts = forecasts_of(stream, times_the_link * stream.bytes_per_s());
  const Duration took = forecasts.rbegin()->first + 1100ms;  // to install the last span
  for (auto next = forecasts.lower_bound(took / 10); next != forecasts.end(); ++next) {
    const auto& [at, forecast] = *next;
    const CatchUp& estimate = forecast.estimate;
    SCOPED_TRACE(fmt::format("{} times the link, after {}", times_the_link, format_duration(at)));
    const double error_s = std::abs(to_seconds(at + estimate.left.value() - took));
    ASSERT_LT(error_s, 0.2 * to_seconds(std::max(took - at, took / 5)));
    ASSERT_NEAR(estimate.progress, to_seconds(at) / to_seconds(took), 0.05);
    ASSERT_TRUE(at >= took * 9 / 10 || estimate.office_is_slower == (times_the_link < 2));
    // Where the link is the limit, the figure is there for all but the last seconds.
    ASSERT_TRUE(forecast.is_shown || times_the_link < 2 || at <= 1min || estimate.left <= 20s);
  }
}

TEST(TimeLeft, IsWithinAFifthWhicheverIsTheSlower) {
  const Stream stream = stream_after(8h, 1, true);
  for (const double times_the_link : {40.0, 0.7, 0.3, 0.1})
    expect_within_a_fifth(stream, times_the_link);
}

// Expects each time that is shown from a tenth of the way on to be within a fifth, where the link
// is the limit. Gives the share of the way in which one is shown.
double truly_shown(const Stream& stream) {
  const Duration took = stream.length();
  double worst = 0;
  double shown = 0;
  for (const auto& [at, forecast] : forecasts_of(stream, 40 * stream.bytes_per_s())) {
    if (!forecast.is_shown || at < took / 10) continue;
    const double error_s = std::abs(to_seconds(at + *forecast.estimate.left - took));
    worst = std::max(worst, error_s / to_seconds(std::max(took - at, took / 5)));
    ++shown;
  }
  EXPECT_LT(worst, 0.2);
  return shown / stream.steps.size();
}

TEST(TimeLeft, AfterAShorterOutageNoWrongOneIsShownAndThePlantsStatementIsWithinAFifth) {
  for (uint64_t seed = 0; const Duration outage : {1h, 2h}) {
    SCOPED_TRACE(format_duration(outage));
    const Stream stream = stream_after(outage, ++seed, false);
    truly_shown(stream);
    const double took_s = to_seconds(stream.length());
    EXPECT_NEAR(to_seconds(stream.stated), took_s, took_s / 5);
  }
  truly_shown(stream_after(30min, 1, false));
  truly_shown(stream_after(90min, 3, false));
}

TEST(TimeLeft, NoWrongOneIsShownWhileAGatewayLearnsWhatTheOfficeHas) {
  for (uint64_t seed = 0; const Duration outage : {35min, 80min, 140min})
    truly_shown(stream_after(outage, ++seed, true));
  EXPECT_GT(truly_shown(stream_after(5h, 4, true)), 0.5);
}

TEST(TimeLeft, AfterARestartHalfWayTheShareDoneGoesOnFromThePeers) {
  Stream rest = stream_after(1h, 1, false);
  const double bytes_per_s = 40 * rest.bytes_per_s();
  const auto half = std::ssize(rest.steps) / 2;
  const double peers = forecasts_of(rest, bytes_per_s).at(half * kStep).estimate.progress;
  rest.steps.erase(rest.steps.begin(), rest.steps.begin() + half);
  const double progress = forecasts_of(rest, bytes_per_s, peers).at(2s).estimate.progress;
  EXPECT_GT(progress, 0.4);
  EXPECT_LT(progress, 0.7);
}

TEST(TimeLeft, KnownBugAfterARestartHalfWayWithNoPeerToAskTheShareDoneBeginsAnew) {
  Stream rest = stream_after(1h, 1, false);
  rest.steps.erase(rest.steps.begin(), rest.steps.begin() + std::ssize(rest.steps) / 2);
  const double progress = forecasts_of(rest, 40 * rest.bytes_per_s()).at(2s).estimate.progress;
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(progress, 0.4), "progress");
}

TEST(TimeLeft, AfterARestartLateInACatchUpNoWrongOneIsShown) {
  Stream rest = stream_after(30min, 1, false);
  rest.steps.erase(rest.steps.begin(), rest.steps.begin() + std::ssize(rest.steps) * 7 / 10);
  truly_shown(rest);
}

TEST(TimeLeft, InAResendItIsWithinAFifth) {
  Budget budget{.outage = 1h, .link_mbit = 1000 * kScale, .files_per_hour = 10'000};
  budget.fastest = true;
  test_link::Link link(1, budget, 335'000 * kScale);
  link.plant.build_history(8h);
  const Range gap{{}, link.plant.store->applied().position};
  link.plant.start_sender();
  link.scheduler.run_for(5s);
  ASSERT_TRUE(
      link.plant.sender->resend(resend_code(test_link::kSource, test_link::kLineage, gap)).ok());
  const Stream stream = stream_until_current(link, 8h);
  ASSERT_LT(stream.length(), 3min);
  truly_shown(stream);
}

TEST(TimeLeft, OnASmallLinkItAllowsForTheNewData) {
  constexpr double kLiveBytesPerS = 60'000;
  const Budget budget{.outage = 2min,
                      .catch_up = 16s,
                      .link_mbit = 3 * kLiveBytesPerS * 8e-6,
                      .files_per_hour = 18'000};
  for (const Duration outage : {budget.outage, budget.outage / 2}) {
    SCOPED_TRACE(format_duration(outage));
    test_link::Link link(1, budget, kLiveBytesPerS);
    link.share_history(3min);
    link.plant.start_sender();
    link.scheduler.run_for(1min);
    link.suffer(DiodeMode::blackhole, outage);
    const Stream stream = stream_until_current(link, outage);
    ASSERT_LT(stream.length(), 10min);
    EXPECT_GT(truly_shown(stream), outage == budget.outage ? 2.0 / 3 : 1.0 / 3);
  }
}

}  // namespace
}  // namespace weir::office
