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

TEST(DamageAlarm, SoDoesOneFromBeforeANewLineageThatThePlantShares) {
  World world({.nodes = 1, .office = {.chain = {.store = {.scrub_period = 3s}}}});
  world.run_for(30s);
  const std::vector<SpanPtr> backup = world.plant().history();
  world.run_for(5s);
  world.plant().stop();
  world.start_plant("s01", backup);
  ASSERT_TRUE(world.reaches(ChainState::forked));
  ASSERT_TRUE(world.eventually([&] { return world.run("new-lineage", kRuling).ok(); }));
  world.run_for(60s);
  fake::Disk& disk = world.machine("o1").disk;
  const std::string folder = "/data/chains/s01/store/era-0";
  const std::string path = folder + "/" + disk.list(folder).value().front();
  disk.flip_bit(path, 4 * disk.image().at(path).size());
  ASSERT_TRUE(world.eventually(
      [&] { return world.office("o1").replica("s01")->store().stats().damaged_spans > 0; }));
  ASSERT_TRUE(world.eventually([&] { return !code_in(world.chain()).empty(); }, 10s));

  ASSERT_TRUE(world.plant().sender().resend(code_in(world.chain())).ok());
  EXPECT_TRUE(world.eventually(
      [&] { return world.office("o1").replica("s01")->store().stats().damaged_spans == 0; }, 60s));
}

}  // namespace
}  // namespace weir::office
