#include <boost/locale/encoding_utf.hpp>

#include "office/test_world.h"

namespace weir::office {
namespace {

TEST(Installer, ARefusedSpanBringsNothingThatJsonCannotHold) {
  World world({});
  world.plant().stop();
  TestPlant odd(world.network, "odd", "s\xff", kSmallBudget, [](const SharedBytes&) {});
  world.run_for(2s);
  world.start_plant("s01", odd.history());
  world.run_for(10s);

  const std::vector<ChainAlarm> alarms = world.chain("s01").report.alarms;
  const auto refusal = std::ranges::find(alarms, "span_refused",
                                         [](const ChainAlarm& one) { return one.alarm.code; });
  ASSERT_NE(refusal, alarms.end());
  EXPECT_EQ(refusal->alarm.message, boost::locale::conv::utf_to_utf<char>(refusal->alarm.message));
}

}  // namespace
}  // namespace weir::office
