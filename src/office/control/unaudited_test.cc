#include "office/control/unaudited.h"

#include "base/test_golden.h"
#include "office/test_world.h"

namespace weir::office {
namespace {

TEST(Unaudited, ItsFileIsTheGoldenOne) {
  World world({.nodes = 1});
  FileSystem& disk = world.machine("o1").disk;
  const OfficeCommand command{.verb = "override", .arguments = {{"source", "s01"}}, .actor = "ada"};
  ASSERT_EQ(disk.make_folder("/notes"), ok());
  ASSERT_EQ(add_unaudited(disk, "/notes", command), ok());
  EXPECT_EQ(to_hex(read_file(disk, "/notes/unaudited").value()),
            to_hex(golden("office-unaudited-1.bin")));

  ASSERT_EQ(publish_file(disk, "/notes/unaudited", golden("office-unaudited-1.bin")), ok());
  const OfficeCommand loaded = load_unaudited(disk, "/notes").value().at(0);
  EXPECT_EQ(std::tie(loaded.verb, loaded.arguments, loaded.actor),
            std::tie(command.verb, command.arguments, command.actor));
}

}  // namespace
}  // namespace weir::office
