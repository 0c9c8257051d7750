// For tests: a chain holds data behind a gap, its plant is restored, and replicas forget whom they
// had heard.
#pragma once

#include <absl/strings/str_split.h>

#include "office/lineage/test_pool.h"
#include "store/lineage/history.h"
#include "store/test_node.h"

namespace weir::office {

class ForgottenHistory : public testing::Test {
 protected:
  explicit ForgottenHistory(Duration second_gap = 0s, Duration last_run = 10s) {
    world.run_for(3s);
    go_unheard_for(40s);
    disk_in_the_gap = world.machine("o1").disk.image();
    EXPECT_TRUE(world.reaches(ChainState::halted));
    world.run_for(10s);
    backup = world.plant().history();
    go_unheard_for(second_gap);
    world.run_for(last_run);
    world.plant().idle = true;
    world.run_for(3s);
    saved = test_store::table_of(world.plant().store().snapshot());
    world.plant().stop();
    world.run_for(1s);
    held_after = world.office("o1").replica("s01")->store().first_held_seal().value();
  }

  void go_unheard_for(Duration time) {
    world.link().loss = 1;
    world.run_for(time);
    world.link().loss = 0;
  }

  // It goes unheard until it is past all that is held, and its repeats no longer reach the gap.
  void restore_the_plant() {
    world.start_plant("s01", backup);
    go_unheard_for(60s);
  }

  // Starts one from the backup, unheard until it rests there. Its manifests then show it at once.
  SharedBytes file_of_a_clone_at_a_held_end() {
    const OfficeStore& store = world.office("o1").replica("s01")->store();
    const auto is_held_seal = [&](const SpanPtr& span) {
      const Boundary& last = span->header().last;
      return last.position > held_after && span->header().closes_seal() &&
             store.history().newest().era().entries().contains(last.position);
    };
    const Position end =
        (*std::ranges::find_if(world.plant().history(), is_held_seal))->header().last.position;
    SharedBytes newest;
    world.link().divert = [&](const SharedBytes& file) { newest = file; };
    TestPlant& clone = world.start_plant("s01", backup);
    // Once it is idle, it takes one more tick to close its seal.
    while (clone.store().applied().position + 2 < end) world.run_for(1ms);
    clone.idle = true;
    world.run_for(60s);
    world.link().divert = {};
    EXPECT_EQ(clone.store().applied().position, end);
    return newest;
  }

  // As a restore leaves it: with its spans and heads, but not what it had found.
  fake::Disk::Image image_without_memory(const NodeName& node) {
    fake::Disk::Image image = world.machine(node).disk.image();
    EXPECT_EQ(image.erase("/data/chains/s01/replica"), 1);
    std::erase_if(image, [](const auto& file) { return file.first.starts_with("/data/cache/"); });
    return image;
  }

  fake::Disk::Image image_without_chains(const NodeName& node) {
    fake::Disk::Image image = world.machine(node).disk.image();
    std::erase_if(image, [](const auto& file) { return file.first.starts_with("/data/chains/"); });
    return image;
  }

  void empty(const NodeName& node) {
    world.restart_from(node, {});
    world.run_for(3s);
    ASSERT_TRUE(world.eventually([&] { return world.open_replicas() == 3; }));
  }

  void expect_that_the_advice_loses_nothing(const std::string& accept = "") {
    const std::string said = refusal();
    const std::vector<std::string> quoted = absl::StrSplit(said, '`');
    ASSERT_EQ(quoted.size(), 3) << said;
    ASSERT_EQ(world.plant().sender().resend(quoted[1].substr(strlen("weir resend "))).status(),
              ok());
    ASSERT_TRUE(world.eventually([&] { return rule("new-lineage", accept).ok(); }))
        << rule("new-lineage", accept);
    world.run_for(5s);
    expect_shows_what_was_saved_after({});
  }

  void restore_the_office() {
    for (const NodeName& node : world.up()) world.restart_from(node, image_without_memory(node));
  }

  Status rule(const std::string& verb, const std::string& accept = "") {
    return office::rule(world, verb, accept);
  }

  std::string refusal() {
    EXPECT_TRUE(world.reaches(ChainState::forked));
    world.run_for(15s);
    return message_of(rule("new-lineage"));
  }

  void expect_shows_what_was_saved_after(Position after) {
    const test_store::Table shown = test_store::table_of(world.read().value().snapshot);
    for (const auto& [sample, write] : saved)
      ASSERT_TRUE(write.position <= after || shown.contains(sample)) << write;
  }

  // For a plant that lacks the end of the gap.
  void expect_that_the_advice_keeps_what_is_held() {
    const std::string said = refusal();
    ASSERT_THAT(said, testing::EndsWith("use --accept old-gap"));
    ASSERT_EQ(rule("new-lineage", "old-gap"), ok());
    world.resend_what_alarms_ask_for();
    ASSERT_TRUE(world.catches_up());
    expect_shows_what_was_saved_after(held_after);
  }

  World world{{.nodes = 3, .budget = kWithoutATail}};
  fake::Disk::Image disk_in_the_gap;
  std::vector<SpanPtr> backup;
  test_store::Table saved;
  Position held_after;
};

}  // namespace weir::office
