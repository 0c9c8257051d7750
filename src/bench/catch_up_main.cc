// Outages in virtual time, with the real planner, sender, diode, solver and stores. Bytes and
// link rates are scaled down alike; times, file counts and losses are true. Prints one JSON line
// for each run, which bench/outage_virtual.py gathers.
//
//     link_catch_up SHAPE BYTES_PER_SAMPLE SCALE FIRST_SEED RUNS [KEY=VALUE]...
#include <map>

#include "bench/plain_main.h"
#include "link/format/resend_code.h"
#include "link/plan/plan.h"
#include "link/test_link.h"

namespace weir::test_link {
namespace {

constexpr double kSamplesPerS = 150'000;
constexpr Duration kLimit = 30h;
constexpr Duration kStep = 100ms;
// A sender begins with an empty sky, and this is long enough for it to settle.
constexpr Duration kSettling = 90s;

struct Run {
  Link& link;
  const Budget& budget;
  double scale;
  Duration lost{};
  double delivered = 1 - budget.loss;

  // A full window of history, of which the office lacks the last `outage`. The sender has been
  // running for the last minutes only, and the outage ends anywhere in its turn.
  void lose(Duration outage) {
    lost = outage;
    const Duration running = kSettling + link.scheduler.between(0s, budget.catch_up);
    link.share_history(budget.outage + 4 * budget.catch_up - outage);
    link.plant.build_history(outage - running - budget.seal_interval());
    link.plant.start_sender();
    link.suffer(DiodeMode::blackhole, running + budget.seal_interval() / 2);
  }

  void settle() {
    link.share_history(budget.outage + 3 * budget.catch_up);
    link.plant.start_sender();
    link.scheduler.run_for(kSettling + link.scheduler.between(0s, 1min));
  }

  void blackhole() { lose(budget.outage); }

  // One that is short enough passes in full.
  template <int Minutes>
  void blind() {
    if (Minutes * 1min > kSettling + 2 * budget.catch_up) return lose(Minutes * 1min);
    settle();
    link.scheduler.run_for(link.scheduler.between(0s, budget.catch_up));
    link.suffer(DiodeMode::blackhole, lost = Minutes * 1min);
  }

  void failover() {
    lose(budget.outage);
    link.scheduler.at(link.scheduler.now() + link.scheduler.between(0s, budget.catch_up * 3 / 4),
                      [&link = link] { link.plant.start_sender(); });
  }

  template <int Percent>
  void lossy() {
    lose(budget.outage);
    link.faults.drop = Percent / 100.0;
    delivered = 1 - link.faults.drop;
  }

  // The link is down for a quarter of every period, which is up to the outage's time on the link.
  void flapping() {
    lose(budget.outage);
    delivered *= 0.75;
    const Duration period = link.scheduler.between(2s, on_link());
    for (Duration at = period * 3 / 4; at < 5 * on_link(); at += period) fail(at, period / 4);
  }

  // A second outage, of a quarter of the first one's time on the link.
  void relapse() {
    lose(budget.outage);
    fail(link.scheduler.between(0s, on_link()), on_link() / 4);
  }

  // Five minutes have left the window, and an operator asks for them.
  void resend() {
    link.plant.build_history(5min);
    const Range gap{{}, link.plant.store->applied().position};
    link.plant.build_history(budget.outage + 4 * budget.catch_up);
    link.plant.start_sender();
    link.suffer(DiodeMode::blackhole, 2s);
    for (const SpanPtr& span : link.plant.store->spans_after(gap.last)) {
      if (span->header().kind == SpanKind::sealed) link.office.offer(span->bytes().value(), [] {});
    }
    link.scheduler.run_for(2 * kSettling);
    WEIR_CHECK(link.plant.sender->resend(resend_code(kSource, kLineage, gap)).ok());
  }

  Duration on_link() const {
    return scaled(budget.outage, link.plant.bytes_per_s / budget.link_bytes_per_s());
  }

  void fail(Duration after, Duration length) {
    const Duration at = link.scheduler.now() + after;
    link.scheduler.at(at, [&link = link] { link.faults.mode = DiodeMode::blackhole; });
    link.scheduler.at(at + length, [&link = link] { link.faults.mode = DiodeMode::pass; });
  }

  // What the office lacks, over what the link delivers beside the live data.
  double bound_s() const {
    double bytes = 0;
    for (const SpanPtr& span :
         link.plant.store->spans_after(link.office.store->applied().position)) {
      if (link.office.store->wants(range_of(span->header()), span->header().kind))
        bytes += span->size_bytes();
    }
    return bytes /
           (budget.link_bytes_per_s() * budget.share_beside(link.plant.bytes_per_s) * delivered -
            link.plant.bytes_per_s);
  }

  void stall() {
    settle();
    link.faults.mode = DiodeMode::stall;
    link.scheduler.run_for(1min);
    link.plant.write_unsent(budget.outage - 1min);
    link.suffer(DiodeMode::stall, 1s);
  }

  // The queue fills in the outage's first half hour. That is run in full, and the rest skipped.
  void queue() {
    settle();
    link.faults.queue_mb = 40'000 / scale;
    link.faults.mode = DiodeMode::queue;
    const Duration end = link.scheduler.now() + budget.outage;
    while (link.diode.would_queue(budget.link_bytes_per_s())) link.scheduler.run_for(1s);
    link.plant.sender.reset();
    link.plant.build_history(end - link.scheduler.now() - kSettling - budget.seal_interval());
    link.plant.start_sender();
    link.suffer(DiodeMode::queue, kSettling);
  }

  void slow() {
    link.faults.mbit = budget.link_mbit / 10;
    lose(budget.outage);
  }

  void steady() { settle(); }
};

const std::map<std::string, void (Run::*)()> kShapes = {
    {"blackhole", &Run::blackhole}, {"failover", &Run::failover}, {"stall", &Run::stall},
    {"queue", &Run::queue},         {"slow", &Run::slow},         {"steady", &Run::steady},
    {"2m", &Run::blind<2>},         {"7m", &Run::blind<7>},       {"15m", &Run::blind<15>},
    {"25m", &Run::blind<25>},       {"60m", &Run::blind<60>},     {"100m", &Run::blind<100>},
    {"180m", &Run::blind<180>},     {"240m", &Run::blind<240>},   {"loss5", &Run::lossy<5>},
    {"loss30", &Run::lossy<30>},    {"flapping", &Run::flapping}, {"relapse", &Run::relapse},
    {"resend", &Run::resend}};

// Runs until the office is current. Gives the bytes that had been solved after each step.
std::vector<double> run_to_current(Link& link, const Budget& budget) {
  const Duration lag_max = std::max<Duration>(1s, 2 * budget.tick());
  const uint64_t before = link.office.sealed_bytes;
  std::vector<double> solved = {0};
  while (link.lag() > lag_max && solved.size() * kStep < kLimit) {
    link.scheduler.run_for(kStep);
    solved.push_back(link.office.sealed_bytes - before);
  }
  return solved;
}

double solved_s(const std::vector<double>& solved, double share) {
  return to_seconds(kStep *
                    (std::ranges::lower_bound(solved, share * solved.back()) - solved.begin()));
}

// When an office whose port takes so much has all.
double stored_s(const std::vector<double>& solved, double bytes_per_s) {
  double end_s = 0;
  for (size_t step = 1; step < solved.size(); ++step) {
    end_s = std::max(end_s,
                     to_seconds(step * kStep) + (solved.back() - solved[step - 1]) / bytes_per_s);
  }
  return end_s;
}

void measure(const std::string& shape, const Budget& budget, double bytes_per_s, double scale,
             uint64_t seed) {
  Link link(seed, budget, bytes_per_s);
  Run run{link, budget, scale, budget.outage};
  (run.*kShapes.at(shape))();
  const double backlog_s = link.plant.sender->stats().unsent_bytes / budget.link_bytes_per_s();
  const double bound_s = run.bound_s();
  const Duration start = link.scheduler.now();
  const uint64_t bytes = link.diode.stats().bytes_in;
  const std::vector<double> solved = run_to_current(link, budget);
  const Duration catch_up = link.scheduler.now() - start;
  const std::vector<Duration> lags =
      link.sample_lag(shape == "steady" || shape == "slow" ? 20min : 1s);
  const double share = (link.diode.stats().bytes_in - bytes) /
                       to_seconds(link.scheduler.now() - start) / budget.link_bytes_per_s();
  fmt::print(R"({{"seed": {}, "catch_up_s": {}, "bound_s": {}, "backlog_s": {}, "link_share": {}, )"
             R"("promised_s": {}, "lag_p99_s": {}, "lag_p999_s": {}, "half_s": {}, )"
             R"("most_s": {}, "port_1.2_s": {}, "port_1.7_s": {}}})"
             "\n",
             seed, to_seconds(catch_up), bound_s, backlog_s, share,
             to_seconds(link.office.newest.budget.catch_up_after(run.lost)),
             to_seconds(lags[lags.size() * 99 / 100]), to_seconds(lags[lags.size() * 999 / 1000]),
             solved_s(solved, 0.5), solved_s(solved, 0.8),
             stored_s(solved, 1.2 * budget.link_bytes_per_s()),
             stored_s(solved, 1.7 * budget.link_bytes_per_s()));
}

Status run(const std::vector<std::string>& arguments) {
  if (arguments.size() < 5 || !kShapes.contains(arguments[0])) {
    return invalid("usage: link_catch_up SHAPE BYTES_PER_SAMPLE SCALE FIRST_SEED RUNS [K=V]...");
  }
  WEIR_ASSIGN(const double bytes_per_sample, parse_setting<double>(arguments[1]));
  WEIR_ASSIGN(const double scale, parse_setting<double>(arguments[2]));
  WEIR_ASSIGN(const uint64_t first_seed, parse_setting<uint64_t>(arguments[3]));
  WEIR_ASSIGN(const uint64_t runs, parse_setting<uint64_t>(arguments[4]));
  WEIR_ASSIGN(const Settings settings,
              Settings::load("", {arguments.begin() + 5, arguments.end()}));
  WEIR_ASSIGN(Budget budget, Budget::from(settings));
  budget.link_mbit /= scale;
  for (uint64_t seed = first_seed; seed < first_seed + runs; ++seed) {
    measure(arguments[0], budget, kSamplesPerS * bytes_per_sample / scale, scale, seed);
  }
  return ok();
}

}  // namespace
}  // namespace weir::test_link

weir::Status weir::run_benchmark(const std::vector<std::string>& arguments) {
  return test_link::run(arguments);
}
