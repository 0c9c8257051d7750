#include "office/cold/cold_tier.h"

#include "office/cold/cold_commands.h"
#include "office/test_backup.h"
#include "store/cold/cold_file.h"
#include "store/test_chain.h"

namespace weir::office {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

// Each node has the store at /mnt/NODE. That leads to the share while it is mounted.
class Mount final : public ObjectStore {
 public:
  Mount(fake::Disk& disk, const NodeName& node, const std::set<NodeName>& unmounted)
      : node_(node),
        unmounted_(unmounted),
        share_(folder_objects(disk, "/share", node)),
        point_(folder_objects(disk, "/mnt/" + node, node)) {
    WEIR_CHECK(disk.make_folder("/share").ok() && disk.make_folder("/mnt/" + node).ok());
  }

  std::string url() const override { return "/mnt"; }
  Status read_into(const std::string& key, uint64_t offset, char* out, size_t size) override {
    return now().read_into(key, offset, out, size);
  }
  Status put(const std::string& key, const File& contents) override {
    return now().put(key, contents);
  }
  Result<std::vector<ObjectInfo>> list(const std::string& prefix) override {
    return now().list(prefix);
  }
  Status remove(const std::string& key) override { return now().remove(key); }

 private:
  ObjectStore& now() { return unmounted_.contains(node_) ? *point_ : *share_; }

  NodeName node_;
  const std::set<NodeName>& unmounted_;
  std::shared_ptr<ObjectStore> share_;
  std::shared_ptr<ObjectStore> point_;
};

struct Share {
  World::Options office(uint64_t seed = 1) {
    return {
        .seed = seed, .nodes = 3, .adjust = [this](const NodeName& node, OfficeOptions& options) {
          options.cold = std::make_shared<Mount>(share, node, unmounted);
          options.hot = 2s;
          options.chain.store.retention = retention;
        }};
  }

  fake::Scheduler share_scheduler{1};
  fake::Disk share{share_scheduler};
  std::set<NodeName> unmounted;
  Duration retention{};
};

class ColdTierTest : protected Share, public OfficeBackupTest {
 protected:
  explicit ColdTierTest(Duration keep = {})
      : Share{.retention = keep}, OfficeBackupTest(office()) {}

  void SetUp() override {
    world.run_for(5s);
    ASSERT_EQ(commands().confirm(true).status(), ok());
    ASSERT_TRUE(world.eventually([&] { return objects().size() >= 4; }, 1min));
    world.run_for(2s);
  }

  ColdCommands commands(std::string name = "") {
    const ColdTier& tier = world.office("o1").cold();
    return {.objects = tier.objects(),
            .office = name.empty() ? tier.name() : std::move(name),
            .nodes = world.up(),
            .audit = [](const std::string&) { return ok(); },
            .sleep = [this](Duration time) { world.run_for(time); }};
  }
  std::vector<std::string> objects() const {
    std::vector<std::string> paths;
    for (const auto& [path, bytes] : share.image()) {
      if (path.starts_with("/share/spans/")) paths.push_back(path);
    }
    return paths;
  }
  Status read_all() {
    WEIR_ASSIGN(const PinnedSource pinned, world.read());
    return test_store::read_table(*pinned.snapshot, {{0}}).status();
  }
};

class ExpiringColdTierTest : public ColdTierTest {
 protected:
  ExpiringColdTierTest() : ColdTierTest(45s) {}
};

TEST_F(ColdTierTest, ARetiredAddressIsForgottenAndOneKnownAddressKeepsNoName) {
  const auto record = [&](const std::set<std::string>& urls) {
    const std::string name = world.any().cold().name();
    std::map<std::string, std::string> arguments{{"after", name}, {"name", name + "0"}};
    for (const std::string& url : urls) arguments["url " + url] = url;
    EXPECT_EQ(world.run("cold-name", arguments).status(), ok());
    world.run_for(3s);
    return name + "0";
  };
  const std::set<std::string> present = world.any().directory().cold.peer_urls;
  std::set<std::string> with_retired = present;
  with_retired.insert("http://retired");
  const std::string kept = record(with_retired);
  EXPECT_EQ(world.any().cold().name(), kept);
  EXPECT_EQ(world.any().directory().cold.peer_urls, present);
  const std::string real = record({World::peer("o1").url, "http://a", "http://b"});
  EXPECT_THAT(world.office("o1").cold().name(), Not(testing::AnyOf(real, "")));
}

TEST_F(ColdTierTest, ARunningOfficeCannotBeReleasedAndOneThatReturnsTakesItBack) {
  const std::string name = world.any().cold().name();
  const ColdCommands drill = commands("drill");
  EXPECT_THAT(message_of(drill.release(name, true).status()), HasSubstr("is running"));
  for (const NodeName& node : drill.nodes) world.crash(node);
  ASSERT_EQ(drill.release(name, true).status(), ok());
  const std::string note = "/share/offices/" + name + ".released";
  ASSERT_TRUE(share.image().contains(note));
  for (const NodeName& node : drill.nodes) world.start(node);
  EXPECT_TRUE(world.eventually([&] { return !share.image().contains(note); }));
  for (const NodeName& node : drill.nodes) world.crash(node);
  EXPECT_EQ(drill.release(name, true).status(), ok());
}

TEST_F(ColdTierTest, AStoreIsNotConfirmedOnceANodeHasLostItsMount) {
  unmounted = {"o2"};
  EXPECT_THAT(message_of(commands().confirm(true).status()), HasSubstr("nothing from o2"));
}

TEST_F(ExpiringColdTierTest, NothingIsDeletedWhileACopyWithTheSameAddressesRuns) {
  World copy(office(2));
  copy.plant().stop();
  for (const NodeName& node : world.up()) copy.restart_from(node, world.machine(node).disk.image());
  const std::vector<std::string> before = objects();
  copy.crash("o1");  // so the node that sweeps has no twin
  for (int second = 0; second < 50; ++second) {
    world.run_for(1s);
    copy.run_for(1s);
  }
  world.plant().stop();
  world.run_for(15s);
  EXPECT_THAT(objects(), testing::IsSupersetOf(before));
  EXPECT_THAT(copy.any().cold().alarms(), Contains(testing::Field(&Alarm::code, "cold_shared")));
  EXPECT_TRUE(world.eventually([&] { return !share.open(before[0], OpenMode::read).ok(); }, 4min));
}

TEST_F(ExpiringColdTierTest, AFullStoreIsStillEmptied) {
  const std::string oldest = objects().front();
  share.faults.full_under = "/share";
  EXPECT_TRUE(world.eventually([&] { return !share.image().contains(oldest); }, 2min));
}

TEST_F(ExpiringColdTierTest, ANodeThatStartsBesideAFullStoreSaysThatItCannotEmptyIt) {
  share.faults.full_under = "/share";
  world.crash("o1");
  world.start("o1");
  const auto has_alarm = [&] {
    return std::ranges::count(world.office("o1").cold().alarms(), "cold_delete_failed",
                              &Alarm::code) > 0;
  };
  EXPECT_TRUE(world.eventually(has_alarm, 2min));
  share.faults.full_under.reset();
  EXPECT_TRUE(world.eventually([&] { return !has_alarm(); }));
}

TEST_F(ColdTierTest, AStoreThatListsButGivesNothingIsUnavailable) {
  share.faults.read_fails = [](const std::string&, auto /*offset*/) { return true; };
  world.run_for(10s);
  EXPECT_THAT(world.office("o1").cold().alarms(),
              Contains(testing::Field(&Alarm::code, "cold_unavailable")));
}

TEST_F(ColdTierTest, AnUnmountedShareFailsABackupAndIsNoDamage) {
  unmounted = {"o1", "o2", "o3"};
  without_cold = true;
  const Status run = back_up(world);
  EXPECT_TRUE(absl::IsUnavailable(run));
  EXPECT_THAT(message_of(run), HasSubstr("only the hot files are backed up"));
  EXPECT_NE(read_all(), ok());
  world.run_for(10s);
  EXPECT_THAT(world.alarm_codes(), IsEmpty());
}

TEST_F(ColdTierTest, ABackupGivesUpNoFileForAnObjectThatItHasNotRead) {
  without_cold = true;
  ASSERT_EQ(back_up(world), ok());
  const size_t count = objects().size();
  ASSERT_TRUE(world.eventually([&] { return objects().size() > count + 3; }));
  const std::string path = objects()[count + 1];
  const std::string sound = share.image().at(path);
  share.flip_bit(path, 100);
  EXPECT_THAT(message_of(back_up(world)), HasSubstr("missing or damaged"));
  EXPECT_TRUE(
      std::ranges::any_of(volume.image(), [&](const auto& file) { return file.second == sound; }));
}

TEST_F(ColdTierTest, TheLossOfABackupsColdCopiesIsAFaultThatTheNextRunMends) {
  ASSERT_EQ(back_up(world), ok());
  ASSERT_EQ(volume.remove("/backup/cold"), ok());
  EXPECT_THAT(faults(), Contains(HasSubstr(".span is missing")));
  ASSERT_EQ(back_up(world), ok());
  EXPECT_THAT(faults(), IsEmpty());
}

TEST_F(ColdTierTest, ALostObjectIsResentAndTheBackupThenTakesItsRows) {
  ASSERT_EQ(share.remove(objects()[1]), ok());
  ASSERT_TRUE(absl::IsDataLoss(read_all()));
  EXPECT_THAT(message_of(back_up(world)), HasSubstr("missing or damaged"));
  EXPECT_THAT(faults(), testing::SizeIs(1));
  world.resend_what_alarms_ask_for();
  ASSERT_TRUE(world.eventually([&] { return world.alarm_codes().empty(); }));
  EXPECT_EQ(read_all(), ok());
  EXPECT_EQ(back_up(world), ok());
  EXPECT_THAT(faults(), IsEmpty());
}

TEST_F(ColdTierTest, AForkInsideALostObjectCanBeRuledOn) {
  const storage::ObjectName lost = storage::ObjectName::parse(objects()[1].substr(7)).value();
  std::vector<SpanPtr> past = world.plant().history();
  std::erase_if(
      past, [&](const SpanPtr& span) { return span->header().last.position >= lost.range.last; });
  ASSERT_EQ(share.remove(objects()[1]), ok());
  world.plant().stop();
  world.start_plant("s01", past);
  ASSERT_TRUE(world.reaches(ChainState::forked));
  std::map<std::string, std::string> ruling = kRuling;
  ASSERT_TRUE(world.eventually([&] {
    return message_of(world.run("new-lineage", ruling).status()).find("unseen-parting") !=
           std::string::npos;
  }));
  ruling["accept"] = "unseen-parting";
  ASSERT_EQ(world.run("new-lineage", ruling).status(), ok());
  EXPECT_TRUE(world.catches_up());
}

TEST_F(ExpiringColdTierTest, NothingIsPrunedWhileAnObjectIsLostAndItsExpiryEndsTheFailures) {
  prune = true;
  ASSERT_EQ(back_up(world), ok());
  const std::string oldest = "/backup/cold" + objects().front().substr(6);
  world.run_for(35s);
  const std::vector<std::string> all = objects();
  ASSERT_EQ(share.remove(all[all.size() - 4]), ok());
  EXPECT_THAT(message_of(back_up(world)), HasSubstr("Nothing is pruned"));
  EXPECT_TRUE(volume.image().contains(oldest));
  EXPECT_TRUE(world.eventually(
      [&] {
        world.run_for(10s);
        return back_up(world).ok();
      },
      1min));
  EXPECT_FALSE(volume.image().contains(oldest));
}

TEST_F(ExpiringColdTierTest, AnExpiredObjectThatWasLostFailsNoFurtherRun) {
  ASSERT_EQ(share.remove(objects().front()), ok());
  ASSERT_NE(back_up(world), ok());
  world.run_for(25s);
  back_up(world).IgnoreError();  // so that the backup misses no rows
  world.run_for(25s);
  EXPECT_EQ(back_up(world), ok());
}

TEST_F(ColdTierTest, AnOfficeWhoseFilesWerePutBackCanBeReleased) {
  const std::string former = world.any().cold().name();
  ASSERT_EQ(back_up(world), ok());
  ASSERT_EQ(share.remove("/share"), ok());
  restore();
  ASSERT_EQ(commands().confirm(true).status(), ok());
  const auto stubs = world.office("o1").replica("s01")->store().cold_keeper().stubs();
  ASSERT_EQ(commands().put_back(volume, "/backup", "s01", stubs).status(), ok());
  EXPECT_EQ(commands().release(former, true).status(), ok());
  EXPECT_TRUE(share.image().contains("/share/offices/" + former + ".released"));
}

}  // namespace
}  // namespace weir::office
