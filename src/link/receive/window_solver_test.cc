// The real feed and slicer against the real solver, with no link between them.
#include "link/receive/window_solver.h"

#include <gtest/gtest.h>

#include <list>
#include <random>
#include <thread>

#include "fake/disk.h"
#include "link/receive/slice_tally.h"
#include "link/send/window_feed.h"
#include "span/test_spans.h"

namespace weir {
namespace {

using Spans = std::vector<SpanPtr>;

bool all_needed(const SpanId& /*span*/) { return true; }

// Of very different sizes, over a megabyte in all.
Spans history(uint64_t seed = 0, uint64_t count = 60) {
  Spans spans;
  for (uint64_t tick = 1; tick <= count; ++tick) {
    SpanContents contents = test_spans::contents(tick - 1, tick, 20);
    contents.header.kind = SpanKind::sealed;
    contents.names = test_spans::contents(0, tick, 20).names;
    const size_t rows = tick % 5 == 0 ? 1 : checksum({}, tick + seed) % 12'000 + 1;
    spans.push_back(*encode_span(contents, test_spans::History(tick + seed, 20).tick(tick, rows)));
  }
  return spans;
}

uint64_t bytes_of(std::span<const SpanPtr> spans) {
  uint64_t bytes = 0;
  for (const SpanPtr& span : spans) bytes += span->size_bytes();
  return bytes;
}

class Source {
 public:
  Source(const Spans& window, double mix_share, uint64_t seed = 1, double mbit = 1000)
      : plan_({.link_mbit = mbit}), feed_(plan_, {}), mix_share_(mix_share), random_(seed) {
    move_to(window);
  }

  void move_to(const Spans& window) {
    feed_.take(window, {});
    feed_.expire(window.front()->header().after.position);
    feed_.count_as_flown(window.back()->header().last.position);
    feed_.set_pace(
        {.mix_share = mix_share_, .listings_per_mix = window.size() > 100 ? 32.0 : 8.0, .batch = 9},
        [](Duration) { return Duration{}; });
  }
  CutPackets cut() { return slicer_.cut({feed_.next(true).value()}, random_()); }
  Packet next() { return cut().packets.at(0); }

 private:
  Plan plan_;
  WindowFeed feed_;
  Slicer slicer_;
  double mix_share_;
  std::mt19937_64 random_;
};

class WindowSolverTest : public testing::Test {
 protected:
  explicit WindowSolverTest(uint64_t spans = 60) : spans_(history(0, spans)) { start(); }

  void start() {
    shelf_.emplace(disk_, "/shelf");
    solver_.emplace(disk_, *shelf_, "/spool", 1 << 30);
    ASSERT_EQ(shelf_->recover(), ok());
    ASSERT_EQ(solver_->recover(), ok());
  }

  void start_empty() {
    disk_.restore({});
    start();
  }

  void give(std::span<const SpanPtr> spans) {
    for (const SpanPtr& span : spans) {
      ASSERT_EQ(publish_file(disk_, "/spool/given", **span->bytes()), ok());
      ASSERT_EQ(shelf_->keep(id_of(*span), "/spool/given"), ok());
      solver_->note_whole(id_of(*span));
    }
  }

  void save() {
    solver_->tidy(all_needed, {});
    solver_->begin_saving();
    SolverMemory memory;
    while (std::optional<WindowSolver::Job> job = solver_->next_saving_job()) {
      job->run(memory);
      job->finish();
    }
    // As a gateway's cache does.
    for (const SpanId& span : shelf_->spans()) {
      ASSERT_EQ(disk_.open(*shelf_->path_of(span), OpenMode::read).value()->sync(), ok());
    }
    ASSERT_EQ(disk_.sync_folder("/shelf"), ok());
  }

  uint64_t hear(const Packet& packet) {
    EXPECT_TRUE(packet.label.well_formed());
    if (solver_->wants(*packet.label.slice, all_needed)) {
      solver_->add(*packet.label.slice, *packet.bytes).IgnoreError();
    }
    while (solver_->has_work()) solver_->solve(1 << 20);
    return packet.bytes->size();
  }

  void hear(Source& source, uint64_t bytes) {
    for (uint64_t heard = 0; heard < bytes;) heard += hear(source.next());
  }

  // The bytes that arrive until the shelf has `spans`, which are then compared.
  double heal(const Spans& spans, absl::FunctionRef<Packet()> next) {
    const auto has = [&](const SpanPtr& span) { return shelf_->has(id_of(*span)); };
    uint64_t heard = 0;
    while (!std::ranges::all_of(spans, has) && heard < 10 * all_bytes_) heard += hear(next());
    for (const SpanPtr& span : spans) {
      EXPECT_TRUE(has(span) &&
                  *read_file(disk_, *shelf_->path_of(id_of(*span))) == **span->bytes());
    }
    return static_cast<double>(heard);
  }
  double heal(const Spans& spans, Source& source) {
    return heal(spans, [&] { return source.next(); });
  }

  fake::Scheduler scheduler_{1};
  fake::Disk disk_{scheduler_};
  std::optional<FolderShelf> shelf_;
  std::optional<WindowSolver> solver_;
  const Spans spans_;
  const uint64_t all_bytes_ = bytes_of(spans_);
};

TEST_F(WindowSolverTest, MixesHealAnOutageOfAnyLengthInAboutItsOwnBytes) {
  for (const size_t lost : {12, 30, 60}) {
    start_empty();
    give(std::span(spans_).first(60 - lost));
    Source source(spans_, 1, lost);
    EXPECT_LT(heal(spans_, source), bytes_of(std::span(spans_).last(lost)) + 0.03 * all_bytes_);
    EXPECT_EQ(solver_->stats().unsolved_bytes, 0);
    EXPECT_EQ(disk_.used_bytes(), all_bytes_);
  }
}

// As many spans as 8 hours have.
class FullWindow : public WindowSolverTest {
 protected:
  FullWindow() : WindowSolverTest(480) {}
};

TEST_F(FullWindow, RidersHealAShortOutageSoonThoughMixesAreFew) {
  for (const size_t lost : {7, 60, 180}) {
    for (int tenths = 10; tenths < 30; tenths += 7) {
      start_empty();
      give(std::span(spans_).first(spans_.size() - lost));
      Source source(spans_, 0.18, lost);
      // It hears where the spans lie, and none of their bytes.
      for (uint64_t sent = 0; sent < all_bytes_ * tenths / 10;) {
        const Slice slice = *source.next().label.slice;
        solver_->wants(slice, all_needed);
        sent += slice.size_bytes();
      }
      EXPECT_LT(heal(spans_, source),
                1.3 * bytes_of(std::span(spans_).last(lost)) + 0.05 * all_bytes_);
    }
  }
}

TEST_F(FullWindow, ThinMixesAreSolvedAsTheirRidersComeAndCostTheLongestOutageNothing) {
  Source source(spans_, 0.05);
  hear(source, all_bytes_ * 9 / 10);
  EXPECT_LT(solver_->stats().unsolved_bytes, all_bytes_ / 3);
  EXPECT_LT(heal(spans_, source), 0.12 * all_bytes_);
}

TEST_F(WindowSolverTest, TheSweepAndTheMixesAddUpWhateverIsLost) {
  for (const uint64_t percent : {0, 5, 25}) {
    start_empty();
    Source source(spans_, 0.3, percent);
    std::mt19937_64 random(percent);
    const double heard = heal(spans_, [&] {
      while (random() % 100 < percent) source.next();
      return source.next();
    });
    EXPECT_LT(heard, (1.04 + percent / 1000.0) * all_bytes_) << percent;
  }
}

TEST_F(WindowSolverTest, ItKnowsWhatTheLinkMustStillBring) {
  Source source(spans_, 0.3);
  hear(source, all_bytes_ / 2);
  const uint64_t missing = solver_->stats().missing_bytes.value();
  EXPECT_NEAR(heal(spans_, source), missing, 0.03 * all_bytes_);
}

TEST_F(WindowSolverTest, TwoDiodesWithShardsOfDifferentSizesAddUp) {
  Source quick(spans_, 1, 1);
  Source slow(spans_, 1, 2, 0.1);
  ASSERT_LT(slow.next().bytes->size(), quick.next().bytes->size());
  int turn = 0;
  EXPECT_LT(heal(spans_, [&] { return turn++ % 3 == 0 ? quick.next() : slow.next(); }),
            1.04 * all_bytes_);
}

TEST_F(WindowSolverTest, MixesFromBeforeAndAfterTheLayersDoubleAddUp) {
  const Spans young(spans_.begin(), spans_.begin() + 20);
  Source source(young, 1);
  const StreamColumn before = source.next().label.slice->column;
  hear(source, bytes_of(young) * 9 / 10);
  source.move_to(spans_);
  ASSERT_GT(source.next().label.slice->column.layer_bytes, before.layer_bytes);
  EXPECT_LT(heal(spans_, source) + 0.9 * bytes_of(young), 1.05 * all_bytes_);
}

TEST_F(WindowSolverTest, MixesInStockFollowTheWindowAsItMoves) {
  give(std::span(spans_).first(30));
  Source source({spans_.begin(), spans_.begin() + 40}, 1);
  for (int first = 1; first <= 20; ++first) {
    hear(source.next());
    source.move_to({spans_.begin() + first, spans_.begin() + first + 40});
  }
  heal(spans_, source);
  EXPECT_EQ(solver_->stats().failed_spans, 0);
}

TEST_F(WindowSolverTest, NoPacketIsLostInARestartOrCountedTwice) {
  Source undisturbed(spans_, 0.5);
  hear(undisturbed, all_bytes_ * 4 / 5);
  const uint64_t unsolved_bytes = solver_->stats().unsolved_bytes;
  EXPECT_GT(unsolved_bytes, all_bytes_ / 3);

  start_empty();
  Source source(spans_, 0.5);
  uint64_t heard = 0;
  while (heard < all_bytes_ * 4 / 5) {
    const Packet packet = source.next();
    hear(packet);
    if (heard % 7 == 0) start();
    heard += hear(packet);
    solver_->tidy(all_needed, {});
  }
  EXPECT_EQ(solver_->stats().unsolved_bytes, unsolved_bytes);
  EXPECT_LT(heard + heal(spans_, source), 1.04 * all_bytes_);
}

TEST_F(WindowSolverTest, APowerCutOrAFullDiskCostsOnlyTime) {
  Source source(spans_, 0.5);
  hear(source, all_bytes_ / 2);
  disk_.lose_power();
  start();
  disk_.faults.capacity_bytes = all_bytes_ / 2;
  hear(source, all_bytes_);
  EXPECT_GT(solver_->stats().dropped_bytes, 0);
  disk_.faults = {};
  EXPECT_LT(heal(spans_, source), 1.1 * all_bytes_);
  EXPECT_EQ(solver_->stats().failed_spans, 0);
}

TEST_F(WindowSolverTest, APowerCutCostsNoPacketThatHasBeenSaved) {
  Source source(spans_, 0.5);
  hear(source, all_bytes_ * 4 / 5);
  save();
  disk_.lose_power();
  start();
  EXPECT_LT(heal(spans_, source), 0.24 * all_bytes_);
  EXPECT_EQ(solver_->stats().failed_spans, 0);
}

TEST_F(WindowSolverTest, AUsedMixOutlastsAPowerCutUntilWhatItGaveHasBeenSaved) {
  Source source(spans_, 1);
  for (uint64_t sent = 0; sent < all_bytes_ * 11 / 10;) {
    const Packet packet = source.next();
    sent += packet.bytes->size();
    ASSERT_EQ(solver_->add(packet.label, *packet.bytes), ok());
  }
  save();
  while (solver_->has_work()) solver_->solve(1 << 20);
  ASSERT_EQ(solver_->stats().unsolved_bytes, 0);
  disk_.lose_power();
  start();
  while (solver_->has_work()) solver_->solve(1 << 20);
  EXPECT_EQ(heal(spans_, source), 0);
  save();
  save();
  EXPECT_TRUE(disk_.list("/spool/mixes")->empty());
}

TEST_F(WindowSolverTest, AFileWhoseSyncHasFailedIsWrittenAnew) {
  Source source(spans_, 0.5);
  hear(source, all_bytes_ / 2);
  std::vector<std::shared_ptr<File>> doubtful;
  for (const auto names = disk_.list("/spool/growing"); const std::string& name : *names) {
    doubtful.push_back(disk_.open("/spool/growing/" + name, OpenMode::update).value());
  }
  ASSERT_FALSE(doubtful.empty());
  solver_->begin_saving();
  disk_.faults.sync_failure = 1;
  SolverMemory memory;
  while (std::optional<WindowSolver::Job> job = solver_->next_saving_job()) {
    job->run(memory);
    job->finish();
  }
  disk_.faults = {};
  heal(spans_, source);
  for (const auto& file : doubtful) ASSERT_EQ(file->write(0, "lost"), ok());
  EXPECT_EQ(heal(spans_, source), 0);
  EXPECT_TRUE(disk_.list("/spool/growing")->empty());
}

TEST_F(WindowSolverTest, ASpanThatHasRottedOnTheShelfIsFoundAndSolvedAnew) {
  give(std::span(spans_).first(40));
  disk_.flip_bit(*shelf_->path_of(id_of(*spans_[7])), 4 * spans_[7]->size_bytes());
  ASSERT_EQ(disk_.remove(*shelf_->path_of(id_of(*spans_[20]))), ok());
  Source source(spans_, 1);
  EXPECT_LT(heal(spans_, source), 0.9 * all_bytes_);
  EXPECT_GT(solver_->stats().failed_spans, 0);
}

TEST_F(WindowSolverTest, ARestoredPlantMayGiveOtherSpansTheSamePlaces) {
  Source source(spans_, 1);
  heal(spans_, source);
  Spans rival = history(100);
  std::copy_n(spans_.begin(), 30, rival.begin());
  Source restored(rival, 1, 2);
  ASSERT_EQ(restored.next().label.slice->stream, source.next().label.slice->stream);
  EXPECT_LT(heal(rival, restored), 0.7 * all_bytes_);
}

TEST_F(WindowSolverTest, MixesOfACloneWhoseListingsWereLostSpoilNothingForGood) {
  Source source(spans_, 1);
  const auto hear_and_rest = [this](const Packet& packet) {
    solver_->add(*packet.label.slice, *packet.bytes).IgnoreError();
    for (int rounds = 0; rounds < 1000 && solver_->has_work(); ++rounds) solver_->solve(1 << 20);
    return !solver_->has_work();
  };
  // The same label, over other bytes.
  for (int mixes = 0; mixes < 20;) {
    Packet packet = source.next();
    if (!packet.label.slice->is_mix()) continue;
    packet.bytes = share(std::string(packet.bytes->rbegin(), packet.bytes->rend()));
    ASSERT_TRUE(hear_and_rest(packet));
    ++mixes;
  }
  for (int count = 0; count < 10'000 && solver_->stats().failed_spans == 0; ++count)
    ASSERT_TRUE(hear_and_rest(source.next()));
  EXPECT_GT(solver_->stats().failed_spans, 0);
  heal(spans_, source);
}

TEST_F(WindowSolverTest, ASpanThatIsDamagedAtThePlantHoldsUpNoOther) {
  ASSERT_EQ(publish_file(disk_, "/spool/plant", **spans_[30]->bytes()), ok());
  Spans window = spans_;
  window[30] = Span::open(disk_.open("/spool/plant", OpenMode::read).value()).value();
  Source source(window, 1);
  source.next();
  disk_.flip_bit("/spool/plant", 4 * window[30]->size_bytes());
  while (source.cut().failures.empty()) {
  }
  source.move_to(window);
  window.erase(window.begin() + 30);
  heal(window, [&] {
    CutPackets made;
    while (made.packets.empty()) made = source.cut();
    return made.packets.front();
  });
  EXPECT_EQ(solver_->stats().failed_spans, 0);
}

TEST_F(WindowSolverTest, WhatATallyLetsThroughHealsAndThenNoMixIsNew) {
  Source source(spans_, 0.9);
  SliceTally tally;
  uint64_t heard = 0;
  for (uint64_t sent = 0; sent < 3 * all_bytes_;) {
    const Packet packet = source.next();
    sent += packet.bytes->size();
    if (!tally.is_new(*packet.label.slice, [](const SpanId&) { return false; })) continue;
    tally.count(*packet.label.slice);
    heard += hear(packet);
    for (const SpanId& span : tally.whole_spans()) ASSERT_TRUE(shelf_->has(span));
  }
  EXPECT_EQ(tally.whole_spans().size(), spans_.size());
  EXPECT_LT(heard, 1.3 * all_bytes_);
}

TEST_F(WindowSolverTest, OneThatLagsWantsNoMixBeyondThoseThatItNeeds) {
  for (const double mix_share : {1.0, 0.12}) {
    start_empty();
    Source source(spans_, mix_share);
    uint64_t mixed_bytes = 0;
    uint64_t plain_bytes = 0;
    std::vector<WindowSolver::Job> stuck;
    for (uint64_t sent = 0; sent < 4 * all_bytes_;) {
      const Packet packet = source.next();
      sent += packet.bytes->size();
      if (!solver_->wants(packet.label, all_needed)) continue;
      (packet.label.slice->is_mix() ? mixed_bytes : plain_bytes) += packet.bytes->size();
      ASSERT_EQ(solver_->add(packet.label, *packet.bytes), ok());
      // Columns that are being solved count too.
      if (stuck.size() == 30) continue;
      if (auto job = solver_->next_job(1)) stuck.push_back(*std::move(job));
    }
    EXPECT_LT(mixed_bytes, (mix_share == 1 ? 1.04 : 0.8) * all_bytes_) << mix_share;
    EXPECT_LT(mixed_bytes + plain_bytes, 1.25 * all_bytes_) << mix_share;
    SolverMemory memory;
    for (auto& [run, finish] : stuck) run(memory), finish();
    while (solver_->has_work()) solver_->solve(1 << 20);
    EXPECT_EQ(heal(spans_, source), 0);
  }
}

// With `is_troubled`, spans are also dropped under the jobs' hands.
TEST_F(WindowSolverTest, JobsMayRunAndFinishInAnyOrderWhilePacketsCome) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    const bool is_troubled = seed % 2 == 0;
    start_empty();
    std::mt19937_64 random(seed);
    Source source(spans_, seed % 3 == 0 ? 0.9 : 0.3, seed);
    std::vector<std::pair<WindowSolver::Job, bool>> jobs;  // with whether it has run
    SolverMemory memory;
    const auto go_on_with = [&](size_t index) {
      auto& [job, has_run] = jobs[index];
      if (!std::exchange(has_run, true)) return job.run(memory);
      job.finish();
      jobs.erase(jobs.begin() + index);
    };
    for (uint64_t sent = 0; sent < all_bytes_ * 3 / 2;) {
      const Packet packet = source.next();
      sent += packet.bytes->size();
      for (const SpanDigest& digest : packet.digests) solver_->expect(digest);
      solver_->set_in_a_hurry(random() % 2 == 0);
      if (solver_->wants(packet.label, all_needed)) {
        ASSERT_EQ(solver_->add(packet.label, *packet.bytes), ok());
      }
      while (jobs.size() < 8) {
        std::optional<WindowSolver::Job> job = solver_->next_job(1 << 18);
        if (!job) break;
        jobs.emplace_back(*std::move(job), false);
      }
      for (int steps = random() % 4; steps > 0 && !jobs.empty(); --steps) {
        go_on_with(random() % jobs.size());
      }
      if (!is_troubled || random() % 40 != 0) continue;
      const SpanId one = id_of(*spans_[random() % spans_.size()]);
      const std::string growing = "/spool/growing/" + file_name_of(one);
      if (random() % 2 == 0 && disk_.open(growing, OpenMode::read).ok()) {
        solver_->tidy([&](const SpanId& span) { return span != one; }, {UINT64_MAX});
      } else if (shelf_->has(one)) {
        shelf_->remove(one);
      }
    }
    while (!jobs.empty()) go_on_with(0);
    solver_->tidy(all_needed, {});
    while (solver_->has_work()) solver_->solve(1 << 20);
    const double more = heal(spans_, source);
    EXPECT_TRUE(is_troubled || more == 0) << seed;
    EXPECT_EQ(solver_->stats().failed_spans, 0) << seed;
    for (const SpanPtr& span : spans_) {
      EXPECT_EQ(shelf_->digest_of(id_of(*span)), packet_hash(**span->bytes()));
    }
  }
}

TEST_F(WindowSolverTest, ASpanWithOtherBytesThanItsPlantSignedIsCheckedAndDropped) {
  Source source(spans_, 0);
  for (uint64_t heard = 0; heard < all_bytes_;) {
    Packet packet = source.next();
    for (const SpanDigest& digest : packet.digests) solver_->expect(digest);
    std::string bytes = *packet.bytes;
    // A thin mix may hold several spans, and the smallest has 390 bytes.
    for (size_t at = bytes.size() / 2 % 256; at < bytes.size(); at += 256) bytes[at] ^= 1;
    packet.bytes = share(std::move(bytes));
    heard += hear(packet);
  }
  EXPECT_GT(solver_->stats().failed_spans, 0);
  EXPECT_TRUE(shelf_->spans().empty());
}

TEST_F(WindowSolverTest, SeveralThreadsSolveOnARealDisk) {
  FileSystem& fs = posix_file_system();
  const std::string folder = fmt::format("{}/window-solver-{}", testing::TempDir(), getpid());
  FolderShelf shelf(fs, folder + "/shelf");
  WindowSolver solver(fs, shelf, folder, 1 << 30);
  ASSERT_TRUE(shelf.recover().ok() && solver.recover().ok());
  Source source(spans_, 1, 1, 0.1);
  while (solver.stats().gained_bytes < 1.1 * all_bytes_) {
    const Packet packet = source.next();
    ASSERT_EQ(solver.add(*packet.label.slice, *packet.bytes), ok());
  }
  while (solver.has_work()) {
    std::list<WindowSolver::Job> jobs;
    std::list<std::jthread> threads;
    for (auto job = solver.next_job(1 << 18); job; job = solver.next_job(1 << 18)) {
      threads.emplace_back([&own = jobs.emplace_back(*std::move(job))] {
        SolverMemory memory;
        own.run(memory);
      });
      if (threads.size() == 4) break;
    }
    threads.clear();
    for (WindowSolver::Job& job : jobs) job.finish();
  }
  EXPECT_EQ(shelf.spans().size(), spans_.size());
  EXPECT_EQ(fs.remove(folder), ok());
}

}  // namespace
}  // namespace weir
