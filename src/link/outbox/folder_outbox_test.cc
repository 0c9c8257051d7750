#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <unistd.h>

#include <filesystem>

#include "link/outbox/outbox.h"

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

}  // namespace
}  // namespace weir
