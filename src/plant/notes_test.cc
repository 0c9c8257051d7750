#include <gtest/gtest.h>

#include "base/test_golden.h"
#include "fake/machine.h"
#include "plant/peer_addresses.h"
#include "plant/time/held_up_clock.h"
#include "plant/unaudited.h"

namespace weir {
namespace {

// Returns the last note.
std::string hold_up(HeldUpClock& clock, Duration from, Duration to) {
  std::string note;
  for (Duration now = from; now <= to; now += 1s) note = clock.run(now, 20s).value_or(note);
  return note;
}

TEST(HeldUpClock, ItsNoteIsWrittenAsBefore) {
  HeldUpClock clock;
  EXPECT_EQ(to_hex(hold_up(clock, 100s, 115s)), to_hex(golden("plant-held-up-2.bin")));
}

TEST(HeldUpClock, TheNextLeaderGoesOnFromTheNoteAndCountsNothingInBetween) {
  HeldUpClock clock;
  clock.restore(golden("plant-held-up-1.bin"));
  clock.restore(hold_up(clock, 1000s, 1004s));
  EXPECT_FALSE(clock.has_given_up(1s));
  clock.restore(hold_up(clock, 1005s, 1008s));
  EXPECT_TRUE(clock.has_given_up(102s));
  EXPECT_FALSE(clock.has_given_up(104s));
}

TEST(HeldUpClock, CountsTheHoldUpsFromBeforeItsFirstNoteButNotTheTimeBetweenThem) {
  HeldUpClock clock;
  ASSERT_TRUE(clock.is_new());
  clock.add(10s, 20s);
  clock.add(500s, 515s);
  clock.restore(hold_up(clock, 600s, 600s));
  EXPECT_TRUE(clock.has_given_up(14s));
  EXPECT_FALSE(clock.has_given_up(16s));
}

TEST(PeerAddresses, ItsFileIsWrittenAndRead) {
  fake::Scheduler scheduler(1);
  fake::Network network(scheduler);
  fake::Machine machine(network, "a");
  ASSERT_EQ(machine.disk.make_folder("/data"), ok());
  PeerAddresses first(machine.environment(), "/data/addresses", {{"c", "http://old"}});
  first.replaced("c", Position{300}, "http://new");
  scheduler.run_for(1s);
  EXPECT_EQ(to_hex(machine.disk.image().at("/data/addresses")),
            to_hex(golden("plant-addresses-2.bin")));

  for (const char* name : {"plant-addresses-1.bin", "plant-addresses-2.bin"}) {
    ASSERT_EQ(publish_file(machine.disk, "/data/addresses", golden(name)), ok());
    PeerAddresses copy(machine.environment(), "/data/addresses", {{"c", "http://copy"}});
    copy.replaced("c", Position{300}, "http://new");
    EXPECT_EQ(copy.url_of("c"), "http://copy");
    copy.replaced("c", Position{400}, "http://later");
    EXPECT_EQ(copy.url_of("c"), "http://later");
    scheduler.run_for(1s);
  }
}

TEST(Unaudited, ItsFileIsWrittenAndRead) {
  fake::Scheduler scheduler(1);
  fake::Network network(scheduler);
  fake::Machine machine(network, "a");
  ASSERT_EQ(machine.disk.make_folder("/data"), ok());
  Unaudited first(machine.environment(), "/data/unaudited");
  first.add({"ann", "replace", "c", "http://new"}, [] {});
  scheduler.run_for(1s);
  EXPECT_EQ(to_hex(machine.disk.image().at("/data/unaudited")),
            to_hex(golden("plant-unaudited-2.bin")));
  for (const char* name : {"plant-unaudited-1.bin", "plant-unaudited-2.bin"}) {
    ASSERT_EQ(publish_file(machine.disk, "/data/unaudited", golden(name)), ok());
    EXPECT_EQ(Unaudited(machine.environment(), "/data/unaudited").oldest()->url, "http://new");
  }
}

}  // namespace
}  // namespace weir
