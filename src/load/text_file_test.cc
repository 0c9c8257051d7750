#include "load/text_file.h"

#include <gmock/gmock.h>

#include "fake/machine.h"

namespace weir::load {
namespace {

TEST(TextFile, AFileThatIsReplacedIsNotReadAgain) {
  fake::Scheduler scheduler(1);
  fake::Network network(scheduler);
  fake::Machine machine(network, "a");
  const auto put = [&](std::string_view text) {
    ASSERT_EQ(publish_file(machine.disk, "/m.lp", text), ok());
  };
  put("m v=1 1000\n");
  const TextFile file = TextFile::open(machine.disk, "/m.lp", "UTF-8").value();
  std::string seen;
  const auto read = [&] { return file.read([&](auto text) { return !(seen = text).empty(); }); };
  ASSERT_EQ(read(), ok());

  put("m v=1 1000\nm v=2 2000\n");
  EXPECT_EQ(read(), ok());
  put("m v=1.25 1000\n");
  EXPECT_THAT(message_of(read()), testing::HasSubstr("replaced"));
  EXPECT_EQ(seen, "m v=1 1000\n");
}

}  // namespace
}  // namespace weir::load
