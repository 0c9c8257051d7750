#include "office/test_world.h"

namespace weir::office {
namespace {

std::string code_in(const ChainView& chain) {
  for (const ChainAlarm& alarm : chain.report.alarms) {
    if (alarm.alarm.code == "span_damaged" && !alarm.resend_code.empty()) return alarm.resend_code;
  }
  return "";
}

TEST(DamageAlarm, TheOnlyCopyOfAFileGetsAResendCodeThatMendsIt) {
  World world({.nodes = 1, .office = {.chain = {.store = {.scrub_period = 3s}}}});
  world.run_for(60s);
  EXPECT_EQ(code_in(world.chain()), "");
  fake::Disk& disk = world.machine("o1").disk;
  const std::string folder = "/data/chains/s01/store/era-0/";
  const std::string path = folder + disk.list("/data/chains/s01/store/era-0").value().front();
  disk.flip_bit(path, 4 * disk.image().at(path).size());
  ASSERT_TRUE(world.eventually([&] { return !code_in(world.chain()).empty(); }));

  ASSERT_TRUE(world.plant().sender().resend(code_in(world.chain())).ok());
  EXPECT_TRUE(world.eventually(
      [&] { return world.office("o1").replica("s01")->report().holdings.damaged.empty(); }, 60s));
  EXPECT_TRUE(world.eventually([&] { return code_in(world.chain()).empty(); }));
}

}  // namespace
}  // namespace weir::office
