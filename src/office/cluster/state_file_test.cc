// What earlier releases wrote must stay readable.
#include "office/cluster/state_file.h"

#include <gtest/gtest.h>

#include "base/test_golden.h"
#include "fake/disk.h"
#include "office/cluster/addresses.h"
#include "office/cluster/directory_file.h"
#include "office/replica/replica.h"

namespace weir::office {
namespace {

TEST(StateFile, ADirectoryOfVersion1Opens) {
  const auto directory =
      load_directory(posix_file_system(), golden_path("office-directory-1.bin"), {}).value();
  EXPECT_EQ(directory.version, 9);
  EXPECT_EQ(directory.nodes.at("o1").http, "http://o1");
  EXPECT_EQ(directory.seat_of("o1"), "o0");
  const SourceRecord& source = directory.sources.at("s01");
  EXPECT_EQ(source.placement.holders(), (std::vector<NodeName>{"o1", "o2"}));
  EXPECT_EQ(source.breaks.at(0).facts.reason, "rebuilt");
  EXPECT_EQ(source.breaks.at(0).followed.value().lineage, 8);
  EXPECT_TRUE(source.retired_epochs.contains(7));
  EXPECT_TRUE(source.awaited);
  EXPECT_EQ(directory.tokens.at("ada")->role, Role::read);
  EXPECT_EQ(directory.audit.at(0).action, "enrol");
}

TEST(StateFile, ADirectoryOfVersion2AndItsAccessFileOpen) {
  FileSystem& fs = posix_file_system();
  const auto directory = load_directory(fs, golden_path("office-directory-2.bin"), {}).value();
  EXPECT_EQ(directory.version, 9);
  EXPECT_EQ(directory.sources.at("s01").breaks.at(0).facts.reason, "rebuilt");
  EXPECT_EQ(directory.sources.at("s01").lands_on, "o2");
  const auto access = load_state<Access>(fs, golden_path("office-access-1.bin")).value();
  EXPECT_EQ(access.digest(), directory.access.digest());
  EXPECT_EQ(access.tokens.at("ada").changes, 9);
  EXPECT_EQ(access.tokens.at("ada").value->role, Role::read);
}

TEST(StateFile, ADirectoryOfVersion3Opens) {
  const auto directory =
      load_directory(posix_file_system(), golden_path("office-directory-3.bin"), {}).value();
  const SourceRecord& source = directory.sources.at("s01");
  EXPECT_EQ(source.breaks.at(0).facts.old_hash, 6);
  EXPECT_EQ(source.breaks.at(0).splits_era, 0);
  EXPECT_EQ(source.breaks.at(0).began_ns, 4);
  EXPECT_EQ(source.breaks.at(0).given_ns, 5);
  EXPECT_EQ(source.placement.move.value().next_joining, "o3");
}

TEST(StateFile, LogEntriesOfVersion2AndOfThisOneAreToldApart) {
  constexpr size_t kFrameBytes = 20;
  const std::string old = "\x01" + golden("office-directory-2.bin").substr(kFrameBytes);
  Directory directory = std::get<Directory>(decode_entry(old).value());
  EXPECT_EQ(directory.sources.at("s01").lands_on, "o2");
  LineageBreak& facts = directory.sources.at("s01").breaks.at(0).facts;
  EXPECT_EQ(facts.reason, "rebuilt");
  EXPECT_EQ(facts.old_hash, 0);

  facts.old_hash = 6;
  const DirectoryEntry patch = Patch{.based_on = 9, .sources = directory.sources};
  EXPECT_EQ(tagged::encode(decode_entry(encode_entry(patch)).value()), tagged::encode(patch));
}

TEST(StateFile, ACompleteThroughOfVersion1Opens) {
  const auto saved =
      load_state<CompleteThrough::Saved>(posix_file_system(), golden_path("office-through-1.bin"))
          .value();
  EXPECT_EQ(saved.position, Position{9});
  EXPECT_EQ(saved.through_ns, 4);
  EXPECT_EQ(saved.last_file.value().wall_ns, 5);
  EXPECT_FALSE(saved.doubt);
}

TEST(StateFile, AddressesOfVersion1Open) {
  const auto saved =
      load_state<Addresses::Saved>(posix_file_system(), golden_path("office-addresses-1.bin"))
          .value();
  EXPECT_EQ(saved.entries.at("o2"), (Addresses::Entry{"b", "a"}));
}

TEST(StateFile, AReplicasMemoryOfVersion1Opens) {
  const auto memory =
      load_state<ReplicaMemory>(posix_file_system(), golden_path("office-replica-1.bin")).value();
  EXPECT_EQ(memory.forks.fork, (Fork{1, 2, "x"}));
  EXPECT_EQ(memory.forks.furthest, (Descent{7, {{{1}, 7}}, {{9}, 5}}));
  EXPECT_EQ(memory.hearing.lag.clock_offset, -1ns);
  EXPECT_EQ(memory.hearing.lag.anchor.value().delay, 6ns);
  EXPECT_EQ(memory.hearing.sessions.at(0).counter, 300);
}

TEST(StateFile, AnyDamageCountsAsMissing) {
  fake::Scheduler scheduler(1);
  fake::Disk disk(scheduler);
  ASSERT_EQ(disk.make_folder("/data"), ok());
  const std::string bytes = golden("office-replica-1.bin");
  for (uint64_t bit = 0; bit < 8 * bytes.size(); ++bit) {
    ASSERT_EQ(publish_file(disk, "/data/replica", bytes), ok());
    disk.flip_bit("/data/replica", bit);
    EXPECT_EQ(load_state<ReplicaMemory>(disk, "/data/replica").value().forks.fork, std::nullopt);
  }
}

}  // namespace
}  // namespace weir::office
