#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <unistd.h>

#include <filesystem>
#include <set>

#include "link/outbox/outbox_gauge.h"

namespace weir {
namespace {

class MirroredFolder : public testing::Test {
 protected:
  void SetUp() override {
    restart();
    for (const char* name : {"a.weir", "b.weir"}) EXPECT_EQ(outbox_->put(name, {share("x")}), ok());
    EXPECT_EQ(outbox_->waiting().value().size(), 2);
  }
  ~MirroredFolder() override { std::filesystem::remove_all(folder_); }

  void restart() {
    outbox_ = mirrored_folder_outbox(folder_, folder_ + "/.staging");
    EXPECT_EQ(outbox_->prepare(), ok());
    EXPECT_EQ(outbox_->waiting().status(), ok());
  }

  // Leaves no access time.
  void open_and(const std::string& name, const std::function<void(int file)>& use) const {
    const int file = ::open((folder_ + "/" + name).c_str(), O_RDONLY | O_NOATIME);
    use(file);
    ::close(file);
  }
  void put_and_scan(const std::string& name) {
    EXPECT_EQ(outbox_->put(name, {share("x")}), ok());
    open_and(name, [](int) {});
  }
  static void read_it(int file) {
    char byte = 0;
    EXPECT_EQ(::read(file, &byte, 1), 1);
  }
  static void map_it(int file) {
    void* mapped = ::mmap(nullptr, 1, PROT_READ, MAP_SHARED, file, 0);
    EXPECT_EQ(*static_cast<char*>(mapped), 'x');
    ::munmap(mapped, 1);
  }

  std::vector<std::string> read_files() {
    std::vector<std::string> names = outbox_->waiting().value();
    std::erase_if(names, [&](const std::string& name) { return !outbox_->has_been_read(name); });
    return names;
  }

  const std::string folder_ = fmt::format("/dev/shm/weir-outbox-{}", ::getpid());
  std::unique_ptr<Outbox> outbox_;
};

TEST_F(MirroredFolder, SeesAReadThatLeavesNoAccessTime) {
  EXPECT_TRUE(outbox_->shows_every_read());
  open_and("a.weir", read_it);
  EXPECT_THAT(read_files(), testing::ElementsAre("a.weir"));
}

TEST_F(MirroredFolder, SeesAReaderThatMapsItsFilesAlsoAfterARestart) {
  open_and("a.weir", map_it);
  EXPECT_THAT(read_files(), testing::ElementsAre("a.weir"));
  outbox_->remember_that_reads_show();
  restart();
  open_and("b.weir", map_it);
  EXPECT_THAT(read_files(), testing::ElementsAre("b.weir"));
}

TEST_F(MirroredFolder, AScanIsNoReadAfterARestartIfTheDiodeTrulyReadBefore) {
  open_and("a.weir", read_it);
  EXPECT_THAT(read_files(), testing::ElementsAre("a.weir"));
  outbox_->remember_that_reads_show();
  restart();
  open_and("b.weir", [](int) {});
  EXPECT_THAT(read_files(), testing::IsEmpty());
}

TEST_F(MirroredFolder, OneReadByAPersonDoesNotHideAReaderThatMaps) {
  ASSERT_EQ(outbox_->put("c.weir", {share("x")}), ok());
  open_and("a.weir", read_it);
  for (const char* name : {"b.weir", "c.weir"}) open_and(name, [](int) {});
  EXPECT_EQ(read_files().size(), 3);
}

TEST_F(MirroredFolder, AScanIsNoReadOfADiodeWhoseMappingLeavesAnAccessTime) {
  const int file = ::open((folder_ + "/a.weir").c_str(), O_RDONLY);
  map_it(file);
  ::close(file);
  EXPECT_THAT(read_files(), testing::ElementsAre("a.weir"));
  open_and("b.weir", [](int) {});
  EXPECT_THAT(read_files(), testing::ElementsAre("a.weir"));
}

TEST_F(MirroredFolder, AScanIsNoReadOfADiodeThatReadsOneFileInFive) {
  for (int file = 0; file < 100; ++file) {
    put_and_scan(fmt::format("{}.weir", file));
    if (file % 5 == 0) open_and(fmt::format("{}.weir", file / 5), read_it);
    ASSERT_EQ(outbox_->waiting().status(), ok());
  }
  EXPECT_EQ(read_files().size(), 20);
}

TEST_F(MirroredFolder, APersonWhoCopiesManyFilesDoesNotHideAReaderThatMaps) {
  for (int file = 0; file < 100; ++file) put_and_scan(fmt::format("{}.weir", file));
  for (int file = 0; file < 40; ++file) open_and(fmt::format("{}.weir", file), read_it);
  EXPECT_EQ(read_files().size(), 100);
}

TEST_F(MirroredFolder, APersonWhoCopiesSlowlyHidesAReaderThatMapsOnlyMeanwhile) {
  for (int file = 0; file < 100; ++file) put_and_scan(fmt::format("{}.weir", file));
  for (int listing = 0; listing < 120; ++listing) {
    if (listing < 40) open_and(fmt::format("{}.weir", listing), read_it);
    ASSERT_EQ(outbox_->waiting().status(), ok());
    outbox_->remember_that_reads_show();
  }
  EXPECT_EQ(read_files().size(), 100);
}

TEST_F(MirroredFolder, SeesAReadThroughAHardLink) {
  std::filesystem::create_hard_link(folder_ + "/a.weir", folder_ + "/.staging/link");
  open_and(".staging/link", read_it);
  EXPECT_THAT(read_files(), testing::ElementsAre("a.weir"));
}

TEST_F(MirroredFolder, AScanThatOnlyOpensIsNoReadOfADiodeThatReads) {
  open_and("a.weir", read_it);
  open_and("b.weir", [](int) {});
  EXPECT_THAT(read_files(), testing::ElementsAre("a.weir"));
}

// The scan opens each new file. The plant is the real gauge, with a file each tick.
class ScanningDiode : public MirroredFolder {
 protected:
  void SetUp() override { start_node(); }

  void start_node() {
    restart();
    gauge_.emplace(plan_, uint64_t{1} << 30, 5s);
  }

  // The diode reads its oldest file in one of each `ticks_a_file`, or none if that is zero.
  void run_for(Duration length, int ticks_a_file) {
    for (const Duration end = now_ + length; now_ < end; now_ += plan_.tick) {
      if (ticks_a_file > 0 && now_ / plan_.tick % ticks_a_file == 0 && !unread_.empty()) {
        open_and(unread_.extract(unread_.begin()).value(), read_it);
      }
      if (gauge_->reads_have_lasted()) outbox_->remember_that_reads_show();
      std::vector<OutboxFile> listing;
      const std::vector<std::string> names = outbox_->waiting().value();
      listing.reserve(names.size());
      for (const std::string& name : names) listing.push_back({name, outbox_->has_been_read(name)});
      gauge_->trust_reads(outbox_->shows_every_read());
      for (const std::string& name : gauge_->observe(listing, now_)) {
        removed_unread_ += unread_.erase(name);
        EXPECT_EQ(outbox_->remove(name), ok());
      }
      // As the dispatcher does, it tries a stalled diode with a file now and then.
      if (gauge_->full() && now_ < written_at_ + 30s) continue;
      written_at_ = now_;
      const std::string name = fmt::format("{:09}.weir", ++written_);
      put_and_scan(name);
      if (maps_) open_and(name, map_it);
      unread_.insert(name);
      gauge_->begin_file(now_);
      gauge_->wrote(name, 1000, false, now_, now_);
    }
  }

  // Returns how many files a diode that maps them gets in half a minute, two minutes later.
  size_t files_after_a_tool_has_mirrored_the_outbox() {
    maps_ = true;
    run_for(1min, 0);
    unread_.clear();
    run_for(1min, 1);
    run_for(2min, 0);
    const size_t before = written_;
    run_for(30s, 0);
    return written_ - before;
  }

  const Plan plan_{Budget{}};
  std::optional<OutboxGauge> gauge_;
  Duration now_{};
  Duration written_at_{};
  bool maps_ = false;  // each file, just after the scan
  std::set<std::string> unread_;
  size_t removed_unread_ = 0;
  size_t written_ = 0;
};

TEST_F(ScanningDiode, ASlowOneLosesNoFileAtItsStart) {
  run_for(2min, 6);
  EXPECT_EQ(removed_unread_, 0);
  EXPECT_GT(written_, 250);
}

TEST_F(ScanningDiode, ASlowOneThatStartsWithItsLineDownIsWaitedForSoonAfterItBeginsToRead) {
  run_for(5min, 0);
  run_for(3s, 4);
  removed_unread_ = 0;
  run_for(1min, 4);
  EXPECT_EQ(removed_unread_, 0);
}

TEST_F(ScanningDiode, OneThatStartsWithItsLineDownLosesNothingInALaterStop) {
  run_for(5min, 0);
  run_for(30s, 1);
  removed_unread_ = 0;
  run_for(1min, 0);
  EXPECT_EQ(removed_unread_, 0);
}

TEST_F(ScanningDiode, OneThatMapsItsFilesGoesOnAfterAPersonHasCopiedThemAll) {
  run_for(1min, 0);
  for (int copy = 0; copy < 3; ++copy) {
    const std::set<std::string> listed = std::exchange(unread_, {});
    for (const std::string& name : listed) {
      if (std::filesystem::exists(folder_ + "/" + name)) open_and(name, read_it);
      run_for(plan_.tick, 0);
    }
    run_for(15s, 0);
    const size_t before = written_;
    run_for(30s, 0);
    EXPECT_NEAR(written_ - before, 30s / plan_.tick, 1);
  }
}

TEST_F(ScanningDiode, WhenLastingReadsEndThePlantWaitsUntilAnOperatorSaysThatTheyWereATools) {
  const size_t files = files_after_a_tool_has_mirrored_the_outbox();
  EXPECT_LE(files, 1);  // a probe
  EXPECT_TRUE(gauge_->is_blocked());

  // What the runbook says.
  std::filesystem::remove(folder_ + "/.staging/reads-show");
  start_node();
  run_for(1min, 0);
  EXPECT_FALSE(gauge_->full());
}

TEST_F(ScanningDiode, OneThatStopsLosesNothingThoughItsScanMapsEachFile) {
  run_for(1min, 1);
  maps_ = true;
  run_for(10min, 0);
  EXPECT_EQ(removed_unread_, 0);
}

}  // namespace
}  // namespace weir
