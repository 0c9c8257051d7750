#include <gtest/gtest-spi.h>

#include "store/seal_files.h"
#include "store/test_node.h"
#include "store/upkeep/retention_control.h"

namespace weir::test_store {
namespace {

// As a replica of one does at each tick.
void follow_own_settings(Node& node) {
  RetentionControl& control = node.store->retention_control();
  control.heed({control.report()}, 1);
}

// `former` were in force only while the store was empty. Compaction and copying drop stages.
void expect_a_resent_file_changes_nothing(const std::vector<RetentionRule>& former,
                                          bool drops_stages) {
  World world;
  Chain chain(1);
  StoreOptions options = office_options();
  options.compact = false;
  options.retention_rules = former;
  Node node(world, "a", options);
  follow_own_settings(node);
  world.scheduler.run_for(1s);
  node.options.retention_rules = {{"brief *", 5s}, {"lasting *", 60s}};
  node.start();
  follow_own_settings(node);
  chain.add(
      {.writes = {{"brief", 1, ValueType::integer, 111}, {"lasting", 1}}, .closes_seal = true});
  chain.add({.writes = {{"brief", 1, ValueType::integer, 222}}, .closes_seal = true});
  chain.add_seals(4);
  node.offer(chain.sealed);
  world.scheduler.run_for(5s);

  node.options.retention_rules = {};
  node.start();
  follow_own_settings(node);
  chain.add_seals(40);
  node.offer(chain.sealed);
  world.scheduler.run_for(5s);
  const Table before = node.table();
  ASSERT_FALSE(before.contains({"brief", 1}));
  ASSERT_TRUE(before.contains({"lasting", 1}));

  ASSERT_EQ(node.machine.disk.remove(node.span_files().front()), ok());
  for (const std::string& path : drops_stages ? node.span_files() : std::vector<std::string>()) {
    ASSERT_EQ(node.machine.disk.rename(path, path.substr(0, path.rfind('-')) + "-0.span"), ok());
  }
  node.start();
  ASSERT_EQ(publish_file(node.machine.disk, "data/resent", **chain.sealed[0]->bytes()), ok());
  SealFiles files(node.office(), [](const SpanPtr&, const std::string&) {});
  const auto verdict = world.wait<Result<Verdict>>([&](const auto& done) {
    files.offer("data/resent", range_of(chain.sealed[0]), SealFiles::By::link, done);
  });
  ASSERT_EQ(must(verdict), Verdict::apply);
  EXPECT_EQ(node.table(), before);
}

TEST(LateFile, AResentFileIsThinnedByARuleThatHasSinceBeenTakenOut) {
  for (const bool drops_stages : {false, true})
    expect_a_resent_file_changes_nothing({}, drops_stages);
}

TEST(LateFile, AFormerRuleThatErasedNothingErasesNothingOfAResentFile) {
  expect_a_resent_file_changes_nothing({{"lasting *", 30s}}, false);
  expect_a_resent_file_changes_nothing({{"lasting *", 24h}}, true);
}

TEST(LateFile, KnownBugACorrectedValueComesBackIfNothingSaysWhichFormerRuleErasedIt) {
  EXPECT_NONFATAL_FAILURE(expect_a_resent_file_changes_nothing({{"other *", 5s}}, true), "before");
}

}  // namespace
}  // namespace weir::test_store
