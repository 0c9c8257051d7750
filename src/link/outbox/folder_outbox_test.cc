#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>

#include "link/outbox/outbox.h"

namespace weir {
namespace {

TEST(MirroredFolder, SeesAReadThatLeavesNoAccessTime) {
  const std::string folder = fmt::format("{}outbox-{}", testing::TempDir(), ::getpid());
  const std::unique_ptr<Outbox> outbox = mirrored_folder_outbox(folder, folder + "/.staging");
  ASSERT_EQ(outbox->prepare(), ok());
  for (const char* name : {"a.weir", "b.weir"}) ASSERT_EQ(outbox->put(name, {share("x")}), ok());
  ASSERT_EQ(outbox->waiting().value().size(), 2);

  const int file = ::open((folder + "/a.weir").c_str(), O_RDONLY | O_NOATIME);
  char byte = 0;
  ASSERT_EQ(::read(file, &byte, 1), 1);
  ::close(file);

  ASSERT_EQ(outbox->waiting().value().size(), 2);
  EXPECT_TRUE(outbox->has_been_read("a.weir"));
  EXPECT_FALSE(outbox->has_been_read("b.weir"));
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace weir
