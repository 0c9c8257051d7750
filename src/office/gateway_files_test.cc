#include "base/test_golden.h"
#include "office/test_gateway.h"

namespace weir::office {
namespace {

TEST_F(ThroughAGateway, TheGoldenNoteOfAResendOpens) {
  gateway_.crash();
  ASSERT_EQ(
      publish_file(gateway_.machine.disk, "/data/cache/s01/resent", golden("gateway-resent-1.bin")),
      ok());
  gateway_.start();
  world_.run_for(3s);
  EXPECT_EQ(gateway_.chain().plant().resent(gateway_.machine.now()),
            (Range{Position{7}, Position{30}}));
}

}  // namespace
}  // namespace weir::office
