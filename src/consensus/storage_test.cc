#include "consensus/storage.h"

#include <gtest/gtest.h>

#include "base/test_golden.h"
#include "fake/machine.h"

namespace weir::raft {
namespace {

Entry entry_after(const Point& previous, const std::string& payload) {
  EntryHead head{.point = {previous.position + 1, Term{2}, 0, previous.log_time + 1ms},
                 .wall_ns = 1'800'000'000'000'000'000,
                 .proposal = {7, previous.position.value},
                 .payload_bytes = payload.size()};
  head.point.hash = running_hash(previous.hash, head, payload);
  return {head, share(payload)};
}

class StorageTest : public ::testing::Test {
 protected:
  std::vector<std::string> reopened_payloads() {
    const Storage::Opened opened = storage.open(false).value();
    std::vector<Entry> entries;
    entries.reserve(opened.stored.heads.size());
    for (const EntryHead& head : opened.stored.heads) entries.push_back({head, nullptr});
    EXPECT_EQ(storage.fill(entries), ok());
    std::vector<std::string> payloads;
    std::ranges::transform(entries, std::back_inserter(payloads),
                           [](const Entry& entry) { return *entry.payload; });
    return payloads;
  }

  fake::Scheduler scheduler{1};
  fake::Network network{scheduler};
  fake::Machine machine{network, "a"};
  Storage storage{machine.environment(), "/log", 1000};
  const Point base{Position{4}, Term{1}, 0x1234, 5ms};
  const Entry first = entry_after(base, "first");
  const Entry second = entry_after(first.head.point, "second");
};

TEST_F(StorageTest, OpensWhatVersionOneWrote) {
  fake::Disk::Image image;
  for (const std::string name : {"/state", "/entries/00000000000000000005.log"}) {
    image["/log" + name] = golden("log-v1" + name);
  }
  machine.disk.restore(image);
  EXPECT_EQ(reopened_payloads(), (std::vector<std::string>{"first", "second"}));
  const Stored stored = storage.open(false)->stored;
  EXPECT_EQ(stored.term, Term{2});
  EXPECT_EQ(stored.base, base);
  EXPECT_EQ(stored.heads.back().point, second.head.point);
}

TEST_F(StorageTest, ACrashWhileTakingANewBaseNeverJoinsItToTheOldEntries) {
  const Point other{first.position(), Term{3}, 0x9999};
  for (uint64_t changes = 0; changes < 20; ++changes) {
    machine.disk.restore({});
    ASSERT_TRUE(storage.open(false).ok());
    ASSERT_EQ(storage.write({Term{2}, base, base.position, {first, second}}), ok());
    machine.disk.faults.changes_until_frozen = changes;
    storage.write({Term{3}, other, other.position, {}}).IgnoreError();
    machine.disk.faults = {};
    machine.disk.lose_power();
    const Stored stored = storage.open(false).value().stored;
    EXPECT_EQ(stored.heads.size(), stored.base == base ? 2 : 0);
  }
}

}  // namespace
}  // namespace weir::raft
