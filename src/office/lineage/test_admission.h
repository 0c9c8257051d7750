// For tests: a plant's files that come after a ruling, and are admitted.
#pragma once

#include "office/lineage/test_held_data.h"
#include "store/lineage/test_conflicts.h"

namespace weir::office {

using test_store::table_of;

class Admitting : public LostPlant {
 protected:
  using Table = test_store::Table;

  explicit Admitting(World::Options options = {.nodes = 3}) : LostPlant(std::move(options)) {}

  SnapshotPtr shown() { return world.read().value().snapshot; }
  Status admit() { return rule(world, "admit", accepted); }

  void hold_up_the_last_files(Duration length) {
    world.link().divert = [this](const SharedBytes& file) { late.push_back(file); };
    world.run_for(length);
    world.plant().idle = true;
    world.run_for(200ms);
    saved = table_of(world.plant().store().snapshot());
    world.plant().stop();
    world.link().divert = {};
  }

  void follow_the_new_plant() {
    ASSERT_TRUE(world.reaches(ChainState::forked));
    world.run_for(4s);
    ASSERT_EQ(rule(world, "new-lineage"), ok());
    world.resend_what_alarms_ask_for();
    ASSERT_TRUE(world.catches_up());
  }

  void deliver(std::span<const SharedBytes> files) {
    for (const SharedBytes& file : files) {
      world.deliver(file, "o1");
      world.run_for(5ms);
    }
  }

  void admit_all() {
    ASSERT_TRUE(world.eventually([&] { return has_alarm(world, "spans_left_out"); }));
    const SnapshotPtr before = shown();
    const Table rows_before = table_of(before);
    ASSERT_TRUE(world.eventually([&] { return admit().ok(); })) << admit();
    ASSERT_TRUE(world.eventually([&] { return !has_alarm(world, "spans_left_out"); }));
    ASSERT_TRUE(world.eventually([&] { return world.read().ok(); }));
    const Table rows = table_of(shown());
    for (const auto& [sample, write] : rows_before) ASSERT_EQ(rows.at(sample), write);
    for (const auto& [sample, write] : rows)
      ASSERT_TRUE(rows_before.contains(sample) || write.position > before->position());
    EXPECT_EQ(table_of(shown()->rewound(before->position(), before->registered()).value()),
              rows_before);
  }

  void expect_each_replica_to_have(const Table& wanted) {
    for (const NodeName& node : world.up()) {
      ASSERT_TRUE(world.eventually([&] { return world.read_on(node).ok(); })) << node;
      const Table rows = test_store::table_with_lost_writes(world.read_on(node).value().snapshot);
      for (const auto& [sample, write] : wanted) {
        ASSERT_TRUE(rows.contains(sample))
            << node << " lacks " << write.key << " at " << write.position.value;
        ASSERT_EQ(rows.at(sample).bits, write.bits);
      }
    }
  }

  void expect_it_to_outlast_faults(const Table& wanted) {
    expect_each_replica_to_have(wanted);
    for (const NodeName& node : world.up()) world.restart(node);
    expect_each_replica_to_have(wanted);
    world.restart_from("o1", {});
    expect_each_replica_to_have(wanted);
    world.run_for(15s);
    EXPECT_FALSE(has_alarm(world, "spans_left_out"));
  }

  Table saved_after(Position position) const {
    Table rows = saved;
    std::erase_if(rows, [&](const auto& row) { return row.second.position <= position; });
    return rows;
  }

  void wait_for_a_seal() {
    const uint64_t seals = world.plant().store().seal_count();
    ASSERT_TRUE(world.eventually([&] { return world.plant().store().seal_count() > seals; }));
  }

  // Only the last few ticks cross. They have samples of a series whose name does not.
  void lose_the_plant_behind_a_gap_with_a_new_series() {
    world.link().loss = 1;
    world.run_for(2s);
    world.plant().has_second_series = true;
    world.run_for(8s);
    wait_for_a_seal();
    world.run_for(1500ms);
    after_gap = world.plant().store().applied().position;
    const size_t lost = world.plant().history().size();
    world.run_for(200ms);
    const PlantStore& plant = world.plant().store();
    saved = table_of(plant.snapshot());
    world.plant().stop();
    for (const NodeName& node : world.up()) {
      Replica& replica = *world.office(node).replica("s01");
      replica.histories().forks().learn(
          {head_of(Descent{plant.lineage(), plant.epochs(), plant.applied()})});
      for (const SpanPtr& tick : std::span(world.plant().history()).subspan(lost))
        replica.histories().pool().keep_live(*tick->bytes(), nullptr);
    }
    world.run_for(17s);
  }

  void expect_those_ticks_to_show() {
    admit_all();
    std::string made_up;
    for (const auto& [sample, write] : table_of(shown())) {
      if (write.key != "volts") made_up = write.key;
    }
    ASSERT_THAT(made_up, testing::StartsWith("unnamed:1@"));
    Table wanted;
    for (const auto& [sample, write] : saved_after(after_gap))
      wanted[{write.key == "volts" ? write.key : made_up, write.time_ns}] = write;
    ASSERT_FALSE(wanted.empty());
    expect_it_to_outlast_faults(wanted);
  }

  std::vector<SharedBytes> late;
  std::string accepted = "mixed-histories";
};

}  // namespace weir::office
