#include "store/upkeep/cold_keeper.h"

#include <gmock/gmock.h>

#include "base/test_golden.h"
#include "store/cold/claims.h"
#include "store/cold/cold_file.h"
#include "store/cold/object_name.h"
#include "store/test_node.h"

namespace weir::test_store {
namespace {

using storage::ColdStore;

class ColdFiles : public testing::Test {
 protected:
  ColdFiles() {
    EXPECT_EQ(volume.make_folder("cold"), ok());
    chain.add_random(120);
    chain.add_seals(20);
    start(node);
  }

  void start(Node& one, const std::string& office = "first") {
    one.options.cold =
        std::make_shared<ColdStore>(folder_objects(volume, "cold", one.machine.self()));
    const std::string note = storage::office_note(office, storage::kConfirmedWord);
    if (!volume.image().contains("cold/" + note)) EXPECT_EQ(bucket->put_text(note, ""), ok());
    one.options.hot = 30s;
    one.options.unlisted_files_max = 8;
    one.power_cycle();
    one.store->cold_keeper().set_leave({office, Position{UINT64_MAX}, true, true});
  }
  void fill(Node& one) {
    one.offer(chain.sealed);
    world.scheduler.run_for(10s);
  }

  std::vector<std::string> objects() const {
    std::vector<std::string> paths;
    for (const auto& [path, bytes] : volume.image()) {
      if (path.starts_with("cold/spans/")) paths.push_back(path);
    }
    return paths;
  }
  static Result<Table> read(const Node& one, int64_t from_ns = INT64_MIN) {
    const SnapshotPtr snapshot = one.store->snapshot();
    Selection selection = everything(*snapshot);
    selection.from_ns = from_ns;
    return read_table(*snapshot, selection);
  }
  Table all() const { return chain.table_at(chain.last().position); }
  void set_down(bool is_down) {
    volume.faults.read_fails = [is_down](const std::string&, auto /*offset*/) { return is_down; };
  }

  World world;
  fake::Disk volume{world.scheduler};
  std::shared_ptr<ObjectStore> bucket = folder_objects(volume, "cold", "operator");
  Chain chain{1};
  Node node{world, "a"};
};

TEST_F(ColdFiles, GiveTheSameAnswersAtEveryMarkAndAfterARestart) {
  fill(node);
  ASSERT_GT(objects().size(), 10);
  EXPECT_EQ(node.store->stats().cold_files, objects().size());
  start(node);
  for (const SpanPtr& tick : chain.live) {
    ASSERT_EQ(table_of(must(node.store->snapshot()->as_of(end_of(tick)))),
              chain.table_at(end_of(tick)));
  }
}

TEST_F(ColdFiles, NoneGoesWithoutLeaveOrBeforeItsTime) {
  node.store->cold_keeper().set_leave({"first"});
  fill(node);
  EXPECT_THAT(objects(), testing::IsEmpty());
  start(node);
  fill(node);
  for (const auto& [stub, is_damaged] : node.store->cold_keeper().stubs()) {
    EXPECT_GE(chain.last().log_time - stub.header().last.log_time, 30s);
  }
}

// The leave rests on a look at the store that may be seconds old.
TEST_F(ColdFiles, NoneGoesToAStoreThatHasLostItsConfirmation) {
  Node peer(world, "b");
  start(peer);
  const std::string note = storage::office_note("first", storage::kConfirmedWord);
  ASSERT_EQ(bucket->remove(note), ok());
  fill(node);
  EXPECT_THAT(objects(), testing::IsEmpty());
  EXPECT_EQ(node.store->stats().cold_files, 0);

  start(node);
  fill(node);
  ASSERT_GT(objects().size(), 10);
  ASSERT_EQ(bucket->remove(note), ok());
  fill(peer);
  EXPECT_EQ(peer.store->stats().cold_files, 0);
}

TEST_F(ColdFiles, TwoReplicasShareEachObject) {
  fill(node);
  volume.freeze();
  Node peer(world, "b");
  start(peer);
  fill(peer);
  EXPECT_EQ(peer.store->stats().cold_files, objects().size());
  EXPECT_EQ(peer.table(), all());
}

TEST_F(ColdFiles, WhileTheStoreIsDownANodeStartsCopiesAndReadsWhatIsRecent) {
  fill(node);
  set_down(true);
  Node fresh(world, "b");
  start(fresh);
  ASSERT_EQ(fresh.pull("a"), ok());
  start(fresh);
  EXPECT_EQ(fresh.store->position(), chain.last().position);
  EXPECT_EQ(must(read(fresh, chain.now_ns() - 10 * kSecondNs)).size(), 20);
  EXPECT_TRUE(absl::IsUnavailable(read(fresh).status()));
  world.scheduler.run_for(10s);
  EXPECT_FALSE(fresh.alarmed("span_damaged") || fresh.alarmed("cold_damaged"));
  set_down(false);
  EXPECT_EQ(fresh.table(), all());
}

TEST_F(ColdFiles, APowerCutAtAnyStepOfCopyingStubsTakesBackNothingThatWasApplied) {
  fill(node);
  for (uint64_t steps = 0; steps < 5 * objects().size(); steps += 3) {
    SCOPED_TRACE(steps);
    Node fresh(world, "b");
    start(fresh);
    fresh.machine.disk.faults.changes_until_frozen = steps;
    fresh.pull("a").IgnoreError();
    const Position applied = fresh.store->position();
    fresh.machine.disk.faults.changes_until_frozen.reset();
    start(fresh);
    ASSERT_GE(fresh.store->position(), applied);
    ASSERT_FALSE(fresh.alarmed("span_damaged"));
    ASSERT_EQ(fresh.pull("a"), ok());
    ASSERT_EQ(fresh.table(), all());
  }
}

TEST(StubFormat, TheFirstVersionReadsAsItWasWritten) {
  const SpanPtr span = must(Span::open(share(golden("span-2-sealed.bin"))));
  const std::string bytes = golden("store-stub-1.bin");
  const storage::Stub stub = must(storage::Stub::decode(bytes));
  EXPECT_EQ(stub.key, "spans/first/s01/a.span");
  const auto file = must(posix_file_system().open(golden_path("store-stub-1.bin"), OpenMode::read));
  const SpanPtr cold = must(storage::open_span_or_stub(file, nullptr)).span;
  EXPECT_EQ(cold->header(), span->header());
  EXPECT_EQ(cold->fingerprint(), span->fingerprint());
  EXPECT_EQ(must(cold->notes()), must(span->notes()));
  EXPECT_EQ(must(cold->names()), must(span->names()));
}

TEST_F(ColdFiles, AReplicaThatStoppedInsideAFileTakesItsStub) {
  fill(node);
  Node late(world, "b");
  start(late);
  const auto open = std::ranges::find_if(
      chain.live, [](const SpanPtr& tick) { return !tick->header().closes_seal(); });
  late.offer(std::span(chain.live.begin(), open + 1));
  ASSERT_EQ(late.pull("a"), ok());
  EXPECT_EQ(late.table(), all());
}

TEST_F(ColdFiles, PastASkippedGapAStartNeedsNoStoreEither) {
  node.offer(chain.sealed[0]);
  ASSERT_EQ(node.start_lineage({end_of(chain.sealed[0]), chain.lineage(), end_of(chain.sealed[9])}),
            ok());
  node.offer(part(chain.sealed, 10, chain.sealed.size()));
  const Table table = node.table();
  world.scheduler.run_for(10s);
  ASSERT_GT(objects().size(), 5);
  set_down(true);
  Node fresh(world, "b");
  start(fresh);
  ASSERT_EQ(fresh.pull("a"), ok());
  start(fresh);
  set_down(false);
  EXPECT_EQ(fresh.table(), table);
}

TEST_F(ColdFiles, ACrashOfEitherSideAtAnyStepLosesNothing) {
  node.store->cold_keeper().set_leave({});
  fill(node);
  const fake::Disk::Image hot = node.machine.disk.image();
  for (uint64_t step = 0; step < 60; ++step) {
    node.stop();
    node.machine.disk.restore(hot);
    volume.restore({{"cold/offices/first.confirmed", ""}});
    start(node);
    fake::Disk& dying = step % 2 == 0 ? volume : node.machine.disk;
    bool has_died = false;
    dying.faults = {.changes_until_frozen = step / 2, .on_frozen = [&] { has_died = true; }};
    ASSERT_TRUE(world.scheduler.run_until([&] { return has_died; }, 10s));
    dying.faults = {};
    volume.lose_power();
    start(node);
    ASSERT_EQ(node.table(), all()) << step;
    world.scheduler.run_for(10s);
    ASSERT_EQ(node.table(), all()) << step;
    ASSERT_EQ(node.store->stats().cold_files + 1, volume.image().size()) << step;
  }
}

TEST_F(ColdFiles, AnUploadThatReadsBackWrongEvictsNothing) {
  volume.faults.read_fails = [&](const std::string& path, std::optional<uint64_t> offset) {
    if (!offset && path.starts_with("cold/spans/")) {
      EXPECT_EQ(must(volume.open(path, OpenMode::update))->write(12, "wrong"), ok());
    }
    return false;
  };
  fill(node);
  world.scheduler.run_for(40s);
  EXPECT_EQ(node.store->stats().cold_files, 0);
  EXPECT_TRUE(node.alarmed("cold_upload_failed"));
  set_down(false);
  world.scheduler.run_for(10s);
  EXPECT_GT(node.store->stats().cold_files, 10);
  EXPECT_EQ(node.table(), all());
}

TEST_F(ColdFiles, TheScrubFindsAMissingObjectAndAReadADamagedOneUntilTheyArePutBack) {
  node.options.scrub_period = 20s;
  start(node);
  fill(node);
  const fake::Disk::Image sound = volume.image();
  for (const bool is_missing : {true, false}) {
    if (is_missing) {
      ASSERT_EQ(volume.remove(objects()[3]), ok());
    } else {
      start(node);
      volume.flip_bit(objects()[3], 100);
      EXPECT_TRUE(absl::IsDataLoss(read(node).status()));
    }
    world.scheduler.run_for(30s);
    EXPECT_TRUE(node.alarmed("cold_damaged"));
    EXPECT_TRUE(absl::IsDataLoss(read(node).status()));
    volume.restore(sound);
    world.scheduler.run_for(10s);
    EXPECT_FALSE(node.alarmed("cold_damaged"));
    EXPECT_EQ(node.table(), all());
  }
}

TEST_F(ColdFiles, RetentionThinsAndDeletesThemAsItDoesHotOnes) {
  fill(node);
  node.options.retention = 120s;
  node.options.retention_rules = {{"m0 *", 60s}};
  node.options.compact = false;
  Node hot(world, "c",
           {.source = "s01",
            .folder = "data",
            .journal = true,
            .retention = 120s,
            .retention_rules = node.options.retention_rules});
  const size_t before = objects().size();
  start(node);
  fill(hot);
  world.scheduler.run_for(100s);
  EXPECT_EQ(node.table(), hot.table());
  EXPECT_EQ(node.store->stats().row_count, hot.store->stats().row_count);
  EXPECT_LT(objects().size(), before);
  EXPECT_EQ(objects().size(), node.store->stats().cold_files);
}

TEST_F(ColdFiles, AnObjectOutlastsRetentionWhileItIsClaimedOrAnotherOfficeOwnsIt) {
  fill(node);
  const std::vector<std::string> before = objects();
  ASSERT_EQ((storage::Claim{"s01", "backup", "a backup", {before[0].substr(5)}}.write(*bucket)),
            ok());
  node.options.retention = 100s;
  start(node, "restored");
  world.scheduler.run_for(5min);
  EXPECT_EQ(objects(), before);
  const storage::Claimed claimed = must(storage::Claimed::read(*bucket, "s01"));
  EXPECT_TRUE(claimed.covers(storage::ObjectName::parse(before.back().substr(5)).value()));
  EXPECT_FALSE(claimed.covers(storage::ObjectName::parse(before[1].substr(5)).value()));

  ASSERT_EQ(bucket->put_text(storage::office_note("first", storage::kReleasedWord), "gone"), ok());
  world.scheduler.run_for(5min);
  EXPECT_EQ(objects().size(), node.store->stats().cold_files + 1);
  EXPECT_EQ(objects().front(), before[0]);
  ASSERT_EQ(storage::drop_claims_of(*bucket, "backup"), ok());
  world.scheduler.run_for(5min);
  EXPECT_EQ(objects().size(), node.store->stats().cold_files);
}

TEST_F(ColdFiles, AnObjectStaysIfTheThinnedOneInItsPlaceIsLost) {
  fill(node);
  const std::vector<std::string> whole = objects();
  node.options.retention_rules = {{"m0 *", 60s}};
  start(node);
  world.scheduler.run_for(20s);
  ASSERT_GT(objects().size(), whole.size());
  for (const std::string& path : objects()) {
    if (std::ranges::count(whole, path) == 0) ASSERT_EQ(volume.remove(path), ok());
  }
  world.scheduler.run_for(5min);
  EXPECT_EQ(objects(), whole);
}

TEST_F(ColdFiles, NoThinnerObjectIsTakenUnlessAFloorCoversIt) {
  fill(node);
  const std::vector<std::string> whole = objects();
  Node copy(world, "c");
  copy.options.retention_rules = {{"m0 *", 60s}};
  copy.stop();
  copy.machine.disk.restore(node.machine.disk.image());
  start(copy);
  world.scheduler.run_for(5min);
  ASSERT_THAT(objects(), testing::Not(testing::IsSupersetOf(whole)));
  node.options.scrub_period = 20s;
  start(node);
  world.scheduler.run_for(1min);
  EXPECT_TRUE(node.alarmed("cold_damaged"));
  EXPECT_THAT(message_of(read(node).status()), testing::HasSubstr("missing from the cold store"));
}

TEST_F(ColdFiles, AnEmptyReplicaCopiesPastALostObject) {
  node.options.scrub_period = 20s;
  start(node);
  fill(node);
  ASSERT_EQ(volume.remove(objects()[3]), ok());
  ASSERT_TRUE(world.scheduler.run_until([&] { return node.alarmed("cold_damaged"); }, 1min));
  Node fresh(world, "b");
  start(fresh);
  ASSERT_EQ(fresh.pull("a"), ok());
  EXPECT_EQ(fresh.store->position(), chain.last().position);
}

TEST_F(ColdFiles, APeersStubOfTheSameLostObjectMendsNothing) {
  node.options.scrub_period = 20s;
  start(node);
  fill(node);
  Node unaware(world, "b");
  start(unaware);
  ASSERT_EQ(unaware.pull("a"), ok());
  ASSERT_EQ(volume.remove(objects()[3]), ok());
  ASSERT_TRUE(world.scheduler.run_until([&] { return node.alarmed("cold_damaged"); }, 1min));
  ASSERT_EQ(node.pull("b"), ok());
  EXPECT_THAT(node.office().holdings().damaged, testing::SizeIs(1));
}

TEST_F(ColdFiles, TheScrubFindsDamageInsideAnObject) {
  node.options.scrub_period = 20s;
  start(node);
  fill(node);
  volume.flip_bit(objects()[3], 100);
  ASSERT_TRUE(world.scheduler.run_until([&] { return node.alarmed("cold_damaged"); }, 30s));
  EXPECT_FALSE(world.scheduler.run_until([&] { return !node.alarmed("cold_damaged"); }, 1min));
  volume.flip_bit(objects()[3], 100);
  EXPECT_TRUE(world.scheduler.run_until([&] { return !node.alarmed("cold_damaged"); }, 30s));
}

TEST_F(ColdFiles, ExpiredObjectsGoThoughThePeersAreAlwaysASecondBehind) {
  node.options.retention = 100s;
  start(node);
  storage::ColdKeeper& keeper = node.store->cold_keeper();
  storage::ColdLeave leave{"first", Position{UINT64_MAX}, true, false};
  keeper.set_leave(leave);
  node.offer(part(chain.sealed, 0, 15));
  world.scheduler.run_for(10s);
  const std::string oldest = objects().at(0);
  chain.add_seals(150);
  for (size_t seal = 15; seal < chain.sealed.size(); ++seal) {
    const bool peers_follow = seal > 90;
    if (!peers_follow) ASSERT_TRUE(volume.image().contains(oldest));
    if (peers_follow) leave.passed_by_all.insert(keeper.erasure_digest());
    node.offer(chain.sealed[seal]);
    world.scheduler.run_for(1s);
    keeper.set_leave(leave);
  }
  EXPECT_FALSE(volume.image().contains(oldest));
}

TEST_F(ColdFiles, ASweepThatKeepsFailingRaisesAnAlarm) {
  fill(node);
  ASSERT_EQ(bucket->put_text("claims/s01~backup", "damaged"), ok());
  node.options.retention = 100s;
  start(node);
  world.scheduler.run_for(3min);
  EXPECT_TRUE(node.alarmed("cold_delete_failed"));
  ASSERT_EQ(storage::drop_claims_of(*bucket, "backup"), ok());
  world.scheduler.run_for(1min);
  EXPECT_FALSE(node.alarmed("cold_delete_failed"));
}

TEST_F(ColdFiles, AFullDiskEmptiesIntoTheStore) {
  node.options.compact = false;
  start(node);
  chain = Chain(2);
  while (chain.sealed.size() < 50) {
    Tick tick{.closes_seal = true};
    for (int64_t row = 0; row < 2000; ++row)
      tick.writes.push_back({"a", chain.now_ns() + row, ValueType::integer, chain.random()});
    chain.add(std::move(tick));
  }
  node.store->cold_keeper().set_leave({});
  fill(node);
  fake::Disk& disk = node.machine.disk;
  node.store->cold_keeper().set_leave({"first", Position{UINT64_MAX}, true, true});
  // The backlog takes whatever room is freed.
  for (int step = 0; step < 120'000; ++step) {
    const DiskSpace space = must(disk.space("data"));
    disk.faults.capacity_bytes = space.total_bytes - space.free_bytes;
    world.scheduler.run_for(1ms);
  }
  EXPECT_GT(node.store->stats().cold_files, 10);
}

TEST_F(ColdFiles, TheRoomForStubsIsOnlyAFewTimesThatOfTheNames) {
  chain = Chain(2);
  Tick tick{.closes_seal = true};
  for (int series = 0; series < 5000; ++series)
    tick.writes.push_back(
        {fmt::format("m,id={:0100}", series), chain.now_ns(), ValueType::integer, 1});
  chain.add(std::move(tick));
  fill(node);
  size_t blank_bytes = 0;
  for (const auto& [path, bytes] : node.machine.disk.image())
    blank_bytes += path.find("/blank-") == path.npos ? 0 : bytes.size();
  EXPECT_GT(blank_bytes, 0);
  EXPECT_LT(blank_bytes, 4'000'000);
}

TEST_F(ColdFiles, ARuleDownloadsNoMoreThanTheDiskCanSpareWhileNothingGoesBack) {
  fill(node);
  const size_t count = objects().size();
  fake::Disk& disk = node.machine.disk;
  node.stop();
  disk.restore(disk.image());  // so that the power cut frees no room
  const DiskSpace space = must(disk.space("data"));
  disk.faults.capacity_bytes = space.total_bytes - space.free_bytes + 50'000;
  node.options.retention_rules = {{"m0 *", 30s}};
  start(node);
  node.store->cold_keeper().set_leave({"first"});
  world.scheduler.run_for(1min);
  EXPECT_GT(node.store->stats().cold_files, count / 2);
  EXPECT_LT(node.store->stats().cold_files, count);
}

TEST_F(ColdFiles, ObjectsThatAreListedButNotGivenRaiseAnAlarmAfterAReadOrAScrub) {
  fill(node);
  for (const bool by_a_read : {true, false}) {
    node.options.scrub_period = by_a_read ? 168h : 20s;
    start(node);
    set_down(true);
    if (by_a_read) EXPECT_TRUE(absl::IsUnavailable(read(node).status()));
    world.scheduler.run_for(1min);
    EXPECT_TRUE(node.alarmed("cold_unavailable"));
    EXPECT_FALSE(node.alarmed("cold_damaged"));
    set_down(false);
    world.scheduler.run_for(10s);
    EXPECT_FALSE(node.alarmed("cold_unavailable"));
  }
}

TEST_F(ColdFiles, AScanFetchesLittleMoreThanItsOwnSeries) {
  Tick tick{.closes_seal = true};
  for (int series = 0; series < 8; ++series) {
    for (int64_t row = 0; row < 100'000; ++row) {
      tick.writes.push_back({fmt::format("large{}", series), chain.now_ns() - row,
                             ValueType::integer, chain.random()});
    }
  }
  const SeriesId first = chain.live.back()->header().series_after;
  chain.add(std::move(tick));
  const uint64_t bytes = chain.sealed.back()->size_bytes() / 8;
  chain.add_seals(20);
  fill(node);
  for (const SeriesId series : {first, first + 3}) {
    start(node);
    const auto scan = node.store->snapshot()->scan({{series}});
    size_t count = 0;
    for (Rows rows; must(scan->next(rows));) count += rows.size();
    EXPECT_EQ(count, 100'000);
    EXPECT_GT(node.options.cold->fetched_bytes(), bytes * 9 / 10);
    EXPECT_LT(node.options.cold->fetched_bytes(), bytes * 13 / 10);
  }
}

TEST_F(ColdFiles, ThreadsThatWantTheSameBytesFetchThemOnce) {
  const std::string bytes(4'000'000, 'x');
  ASSERT_EQ(bucket->put_text("spans/large", bytes), ok());
  std::mutex disk;  // the simulated one is for one thread
  struct Locked final : ObjectStore {
    Locked(ObjectStore& real, std::mutex& mutex) : real(real), mutex(mutex) {}
    std::string url() const override { return ""; }
    Status read_into(const std::string& key, uint64_t offset, char* out, size_t size) override {
      const std::lock_guard lock(mutex);
      return real.read_into(key, offset, out, size);
    }
    Status put(const std::string& /*key*/, const File& /*contents*/) override { return ok(); }
    Result<std::vector<ObjectInfo>> list(const std::string& prefix) override {
      return real.list(prefix);
    }
    Status remove(const std::string& /*key*/) override { return ok(); }

    ObjectStore& real;
    std::mutex& mutex;
  };
  const auto file = storage::ColdFile::afresh(std::make_shared<Locked>(*bucket, disk),
                                              {"spans/large", bytes.size()});
  std::vector<std::jthread> readers(8);
  for (std::jthread& reader : readers) {
    reader = std::jthread([&] {
      for (size_t offset = 0; offset < bytes.size(); offset += 5000)
        EXPECT_EQ(file->read(offset, 5000).value_or(""), bytes.substr(offset, 5000));
    });
  }
  readers.clear();
  EXPECT_EQ(file->store()->fetched_bytes(), bytes.size());
}

TEST_F(ColdFiles, ALongRunOfSmallReadsTakesFewRequests) {
  std::string bytes(20'000'000, '\0');
  std::ranges::generate(bytes, std::minstd_rand(1));
  ASSERT_EQ(bucket->put_text("spans/large", bytes), ok());
  const auto file = storage::ColdFile::afresh(bucket, {"spans/large", bytes.size()});
  for (size_t offset = 0; offset < bytes.size(); offset += 5000) {
    ASSERT_EQ(must(file->read(offset, 5000)), bytes.substr(offset, 5000));
  }
  EXPECT_EQ(file->store()->request_count(), 6);
  EXPECT_EQ(file->store()->fetched_bytes(), bytes.size());
}

}  // namespace
}  // namespace weir::test_store
