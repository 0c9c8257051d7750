// Times a store on a real disk, with a history from the demo's generator. Every answer is checked.
//
//   store_bench build DIR [--rate N] [--minutes N] [--no-compact]   installs sealed spans
//   store_bench query DIR [--only TEXT]                             starts, and reads
//   store_bench live DIR                                            reads among live spans
//   store_bench snapshots DIR [--minutes N]                         a plant's loop, with N files

#include <CLI/CLI.hpp>
#include <fstream>
#include <mutex>
#include <numeric>
#include <thread>

#include "base/await.h"
#include "base/thread_runtime.h"
#include "base/wire.h"
#include "demo/generator.h"
#include "query/scan/scans.h"
#include "span/encode.h"
#include "store/office_store.h"
#include "store/plant_store.h"
#include "store/test_selection.h"
#include "store/write/span_ingester.h"

namespace weir {
namespace {

constexpr int64_t kStartNs = 1'800'000'000'000'000'000;
constexpr int64_t kMinuteNs = 60'000'000'000;
constexpr uint64_t kTicksPerSeal = 800;
constexpr int64_t kTickNs = kMinuteNs / kTicksPerSeal;
constexpr size_t kThreads = 4;

// Of one series' final rows.
struct Tally {
  uint64_t count = 0;
  uint64_t time_sum = 0;
  int64_t newest_ns = 0;
};

struct Built {
  double rate = 0;
  uint64_t seed = 0;
  uint64_t minutes = 0;
  std::vector<Tally> tallies;

  Generator generator() const {
    return Generator({.seed = seed, .rate = rate, .start_ns = kStartNs});
  }

  void count(const Rows& rows, const Rows& replaced) {
    for (const auto& [some, sign] : {std::pair(&rows, 1), std::pair(&replaced, -1)}) {
      for (size_t row = 0; row < some->size(); ++row) {
        Tally& tally = tallies[some->series[row]];
        tally.count += sign;
        tally.time_sum += sign * static_cast<uint64_t>(some->time_ns[row]);
        tally.newest_ns = std::max(tally.newest_ns, some->time_ns[row]);
      }
    }
  }
};

class Bench {
 public:
  Bench(const std::string& folder, bool compact) {
    store_ =
        OfficeStore::open({runtime_, posix_file_system(), transport_},
                          {.source = "s01", .folder = folder, .journal = true, .compact = compact})
            .value();
    store_->start();
    runtime_.start();
  }
  ~Bench() { runtime_.stop(); }

  void offer(const SharedBytes& bytes) {
    const auto verdict = await<Result<Verdict>>(
        runtime_, 10min, [&](auto done) { store_->offer(bytes, std::move(done)); });
    WEIR_CHECK(verdict.value() == Verdict::apply || *verdict == Verdict::hold);
  }
  SnapshotPtr snapshot() {
    return ask(runtime_, [this] { return store_->snapshot(); }).value();
  }
  StoreStats stats() {
    return ask(runtime_, [this] { return store_->stats(); }).value();
  }
  // Returns once the lane that compacts is idle.
  void wait_for_compaction() {
    std::this_thread::sleep_for(1500ms);
    for (uint64_t files = 0; files != stats().file_count;) {
      files = stats().file_count;
      WEIR_CHECK(await<Status>(runtime_, 1h, [this](auto done) {
                   runtime_.offload(storage::Lanes("s01", Priority::bulk).tidy, ok,
                                    std::move(done));
                 }).ok());
    }
    std::this_thread::sleep_for(1500ms);
  }

 private:
  ThreadRuntime runtime_;
  NoTransport transport_{"bench"};
  std::unique_ptr<OfficeStore> store_;
};

template <class Work>
double milliseconds_of(Work work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  return to_seconds(std::chrono::steady_clock::now() - start) * 1000;
}

template <class Work>
void in_parallel(size_t threads, size_t count, Work work) {
  std::atomic<size_t> next = 0;
  std::vector<std::jthread> pool(threads);
  for (std::jthread& thread : pool) {
    thread = std::jthread([&] {
      for (size_t index = next++; index < count; index = next++) work(index);
    });
  }
}

std::string memory(std::string_view field) {
  std::ifstream status("/proc/self/status");
  for (std::string name, size; status >> name;) {
    if (name == field && status >> size) return fmt::format("{} MB", std::stoull(size) / 1024);
  }
  return "unknown";
}

Boundary boundary(uint64_t tick) {
  if (tick == 0) return {};
  const auto elapsed_ns = static_cast<int64_t>(tick) * kTickNs;
  return {Position{3 * tick}, tick * 0x9e3779b97f4a7c15, Duration(elapsed_ns),
          kStartNs + elapsed_ns};
}

// Ticks (after, last]: one, or a whole seal.
SharedBytes make_span(const Generator& generator, uint64_t after, uint64_t last, Built& built) {
  const auto series = static_cast<SeriesId>(generator.series().size());
  const bool sealed = last > after + 1;
  SpanContents contents{.header = {"s01", 7, sealed ? SpanKind::sealed : SpanKind::live,
                                   boundary(after), boundary(last), after / kTicksPerSeal,
                                   last / kTicksPerSeal, after == 0 ? 0 : series, series}};
  for (SeriesId id = 0; sealed && id < series; ++id) {
    contents.names.push_back({id, generator.series()[id]});
  }
  Rows rows;
  Rows replaced;
  for (uint64_t tick = after + 1; tick <= last; ++tick) {
    const size_t first = rows.size();
    generator.rows(boundary(tick).wall_ns - kTickNs, boundary(tick).wall_ns, rows, &replaced);
    std::fill(rows.position.begin() + first, rows.position.end(), boundary(tick).position);
    if (tick < last) contents.inner_boundaries.push_back(boundary(tick));
  }
  {
    static std::mutex mutex;
    const std::lock_guard lock(mutex);
    built.count(rows, replaced);
  }
  return encode_span(contents, rows).value()->bytes().value();
}

// The first span comes last, so that all others are held, as after an outage.
void build(const std::string& folder, Built built, bool compact) {
  const Generator generator = built.generator();
  built.tallies.resize(generator.series().size());
  std::vector<SharedBytes> spans(built.minutes);
  in_parallel(2 * kThreads, spans.size(), [&](size_t seal) {
    spans[seal] = make_span(generator, seal * kTicksPerSeal, (seal + 1) * kTicksPerSeal, built);
  });
  Bench bench(folder, compact);
  const double hold_ms = milliseconds_of([&] {
    in_parallel(kThreads, spans.size() - 1, [&](size_t seal) { bench.offer(spans[seal + 1]); });
  });
  const StoreStats held = bench.stats();
  const double close_ms = milliseconds_of([&] { bench.offer(spans[0]); });
  const uint64_t rows = bench.stats().row_count;
  fmt::print("{} rows, {} series\n", rows, built.tallies.size());
  fmt::print("install: {:.0f} MB/s, {:.0f}M rows/s, {:.0f} files/s; closing the gap {:.0f} ms\n",
             held.held_bytes / hold_ms / 1e3, rows / hold_ms / 1e3, spans.size() / hold_ms * 1e3,
             close_ms);
  const double compact_ms = milliseconds_of([&] { bench.wait_for_compaction(); });
  fmt::print("{:.2f} B a row in {} files, and after {:.0f} s {:.2f} B in {}\n",
             static_cast<double>(held.held_bytes + spans[0]->size()) / rows, spans.size(),
             compact_ms / 1e3, static_cast<double>(bench.stats().file_bytes) / rows,
             bench.stats().file_count);
  WEIR_CHECK(publish_file(posix_file_system(), folder + "/built", wire::encode(built)).ok());
}

std::string only;  // a part of the names of the reads to time

// Prints the first run, then the median and the worst of the rest.
template <class Query>
void report(std::string_view name, size_t runs, Query query) {
  if (name.find(only) == std::string_view::npos) return;
  std::vector<double> times;
  uint64_t rows = 0;
  for (size_t run = 0; run <= runs; ++run) {
    times.push_back(milliseconds_of([&] { rows = query(run); }));
  }
  std::sort(times.begin() + 1, times.end());
  fmt::print("{:<44}{:>11} rows  first {:9.3f}  median {:9.3f}  worst {:9.3f} ms\n", name, rows,
             times[0], times[1 + runs / 2], times.back());
}

Tally tally_of(const Snapshot& snapshot, const Selection& selection) {
  Tally tally;
  const auto scan = snapshot.scan(selection);
  for (Rows rows; scan->next(rows).value();) {
    tally.count += rows.size();
    for (const int64_t time_ns : rows.time_ns) tally.time_sum += time_ns;
  }
  return tally;
}

void time_newest(Bench& bench, const Built& built, std::string_view name) {
  report(name, 5, [&](size_t) {
    const SnapshotPtr snapshot = bench.snapshot();
    const Rows rows = snapshot->newest(everything(*snapshot)).value();
    for (size_t row = 0; row < rows.size(); ++row) {
      WEIR_CHECK(rows.time_ns[row] == built.tallies[rows.series[row]].newest_ns);
    }
    WEIR_CHECK(static_cast<ptrdiff_t>(rows.size()) ==
               std::ranges::count_if(built.tallies, &Tally::count));
    return rows.size();
  });
}

// The `count` series whose rate is nearest to `hertz`, by id.
std::vector<SeriesId> series_near(const Built& built, double hertz, size_t count) {
  std::vector<SeriesId> ids(built.tallies.size());
  std::iota(ids.begin(), ids.end(), 0);
  std::ranges::stable_sort(ids, {}, [&](SeriesId id) {
    return std::round(
        20 * std::abs(std::log((built.tallies[id].count + 1) / (hertz * 60 * built.minutes))));
  });
  ids.resize(std::min(count, 1 + ids.size() / 16));
  std::ranges::sort(ids);
  return ids;
}

void time_whole_series(const Snapshot& snapshot, const Built& built, std::string_view name,
                       double hertz) {
  const std::vector<SeriesId> ids = series_near(built, hertz, 300);
  report(name, 9, [&](size_t run) {
    const SeriesId id = ids[run * 31 % ids.size()];
    const Tally tally = tally_of(snapshot, {{id}});
    WEIR_CHECK(tally.count == built.tallies[id].count &&
               tally.time_sum == built.tallies[id].time_sum);
    return tally.count;
  });
}

// Adds up the `rows` cells of partial aggregates.
struct RowCounter final : PageSink {
  Status send(const Page& page) override {
    for (const uint64_t count : page.cells[PartialScan::rows].bits) rows += count;
    return ok();
  }
  Status pulse() override { return ok(); }

  uint64_t rows = 0;
};

uint64_t aggregate(const Snapshot& snapshot, const Selection& selection, const PartialScan& kind) {
  RowCounter counter;
  WEIR_CHECK(run_scan(snapshot, selection, kind, counter).ok());
  return counter.rows;
}

void time_whole_history(const Snapshot& snapshot, const Built& built) {
  uint64_t expected = 0;
  for (const Tally& tally : built.tallies) expected += tally.count;
  for (const auto& [name, kind] :
       {std::pair("count", PartialScan{.of_values = false}),
        std::pair("count, extremes, sum", PartialScan{}),
        std::pair("those and integers", PartialScan{.of_integers = true})}) {
    report(fmt::format("whole history: {}", name), 1, [&](size_t) {
      WEIR_CHECK(aggregate(snapshot, everything(snapshot), kind) == expected);
      return expected;
    });
  }
}

void query(const std::string& folder, const Built& built) {
  std::optional<Bench> bench;
  const double open_ms = milliseconds_of([&] { bench.emplace(folder, false); });
  const SnapshotPtr snapshot = bench->snapshot();
  fmt::print("start-up {:.1f} ms, {} files, {} resident\n", open_ms, bench->stats().file_count,
             memory("VmRSS:"));
  const std::vector<SeriesId> slow = series_near(built, 1, 1000);
  const auto quarter = [&](size_t run, std::vector<SeriesId> ids, size_t step = 1) {
    const size_t minute = run * 7919 % (built.minutes - 14) / step * step;
    const int64_t from_ns = kStartNs + static_cast<int64_t>(minute) * kMinuteNs;
    return Selection{std::move(ids), from_ns, from_ns + 15 * kMinuteNs - 1};
  };
  report("one slow series, 15 min", 99, [&](size_t run) {
    return tally_of(*snapshot, quarter(run, {slow[run * 37 % slow.size()]})).count;
  });
  time_whole_series(*snapshot, built, "one slow series, all of it", 1);
  time_newest(*bench, built, "newest of all");
  report("all values in force at an instant", 5, [&](size_t run) {
    Selection all = everything(*snapshot);
    all.to_ns = quarter(run, {}).to_ns;
    return snapshot->newest(all).value().size();
  });
  for (const double hertz : {1.0, 50.0}) {
    const std::vector<SeriesId> ids = series_near(built, hertz, hertz == 1 ? 1000 : 80);
    report(fmt::format("means of {} series at {} Hz, 15 min", ids.size(), hertz), 9,
           [&](size_t run) { return aggregate(*snapshot, quarter(run, ids), {}); });
  }
  report("means of all series, 15 min", 3, [&](size_t run) {
    return aggregate(*snapshot, quarter(run, everything(*snapshot).series), {});
  });
  report("means of all series, a whole quarter hour", 3, [&](size_t run) {
    return aggregate(*snapshot, quarter(run, everything(*snapshot).series, 15), {});
  });
  report("rows of all series, 15 min", 1, [&](size_t run) {
    return tally_of(*snapshot, quarter(run, everything(*snapshot).series)).count;
  });
  report("corrections of up to 100 slow series", 1, [&](size_t) {
    uint64_t count = 0;
    const auto scan = snapshot->corrections({series_near(built, 1, 100)});
    for (Corrections found; scan->next(found).value();) count += found.after.size();
    return count;
  });
  time_whole_history(*snapshot, built);
  fmt::print("peak {} resident\n", memory("VmHWM:"));
}

// Adds a seal of live spans to the history, and reads just before it closes.
void live(const std::string& folder, Built built) {
  Bench bench(folder, false);
  const Generator generator = built.generator();
  uint64_t tick = built.minutes * kTicksPerSeal;
  const auto offer_next = [&] {
    bench.offer(make_span(generator, tick, tick + 1, built));
    ++tick;
  };
  while (tick % kTicksPerSeal < kTicksPerSeal - 20) offer_next();
  const std::vector<SeriesId> slow = series_near(built, 1, 1000);
  for (const char* state : {"780 live spans", "bundled"}) {
    const SnapshotPtr snapshot = bench.snapshot();
    report(fmt::format("one slow series, last minute, {}", state), 29, [&](size_t run) {
      return tally_of(*snapshot,
                      {{slow[run * 37 % slow.size()]}, boundary(tick).wall_ns - kMinuteNs})
          .count;
    });
    time_newest(bench, built, fmt::format("newest of all, {}", state));
    std::this_thread::sleep_for(4s);
    for (int i = 0; i < 7; ++i) offer_next();
  }
  time_newest(bench, built, "newest of all, half a second later");
  while (tick % kTicksPerSeal != 0) offer_next();
  fmt::print("sealing {:.0f} ms, peak {} resident\n", milliseconds_of([&] {
               while (bench.stats().live_bytes > 0) std::this_thread::sleep_for(5ms);
             }),
             memory("VmHWM:"));
  ++built.minutes;
  WEIR_CHECK(publish_file(posix_file_system(), folder + "/built", wire::encode(built)).ok());
}

// The files are tiny, since only their number counts.
void snapshots(const std::string& folder, Built built) {
  built.rate = 1;
  const Generator generator = built.generator();
  built.tallies.resize(generator.series().size());
  FileSystem& fs = posix_file_system();
  WEIR_CHECK(fs.make_folder(folder + "/era-0").ok());
  for (uint64_t seal = fs.list(folder + "/era-0")->size(); seal < built.minutes; ++seal) {
    const uint64_t after = seal * kTicksPerSeal;
    const uint64_t last = after + kTicksPerSeal;
    const storage::SpanFileName name{{boundary(after).position, boundary(last).position}, seal};
    const auto file = fs.open(folder + "/era-0/" + name.text(), OpenMode::replace).value();
    WEIR_CHECK(file->write(0, *make_span(generator, after, last, built)).ok());
  }
  ThreadRuntime runtime;
  NoTransport transport("bench");
  const auto store =
      PlantStore::open({runtime, fs, transport}, {.source = "s01", .folder = folder}).value();
  uint64_t tick = built.minutes * kTicksPerSeal;
  std::vector<SpanPtr> spans;
  for (int i = 0; i < 200; ++i, ++tick) {
    spans.push_back(Span::open(make_span(generator, tick, tick + 1, built)).value());
  }
  report("a live span and a snapshot", spans.size() - 1, [&](size_t run) {
    store->append(spans[run]);
    WEIR_CHECK(store->snapshot()->position() == spans[run]->header().last.position);
    return store->stats().row_count;
  });
}

}  // namespace
}  // namespace weir

int main(int argc, char** argv) {
  using namespace weir;
  CLI::App app("Times a store.");
  std::string mode;
  std::string folder;
  Built built{.rate = 150'000, .seed = 1, .minutes = 60};
  bool plain = false;
  app.add_option("mode", mode)
      ->required()
      ->check(CLI::IsMember({"build", "query", "live", "snapshots"}));
  app.add_option("dir", folder)->required();
  app.add_option("--rate", built.rate);
  app.add_option("--seed", built.seed);
  app.add_option("--minutes", built.minutes)->check(CLI::Range(15, 1'000'000));
  app.add_option("--only", only);
  app.add_flag("--no-compact", plain);
  CLI11_PARSE(app, argc, argv);

  if (mode == "build" || mode == "snapshots") {
    mode == "build" ? build(folder, built, !plain) : snapshots(folder, built);
    return 0;
  }
  built = wire::decode<Built>(read_file(posix_file_system(), folder + "/built").value()).value();
  mode == "query" ? query(folder, built) : live(folder, built);
}
