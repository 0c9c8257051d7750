#include <gtest/gtest-spi.h>

#include "link/format/cut_span.h"
#include "office/test_world.h"

namespace weir::office {
namespace {

using testing::Contains;
using testing::Field;
using testing::IsEmpty;

const std::string kFolder = "/data/deferred/s01";
const std::map<std::string, std::string> kKey{{"source", "s01"}, {"key", World::key_of("s01")}};

// As a real diode does, which knows one host. From then on it is cut off.
void deliver_to_cut_off(World& world, const NodeName& node) {
  world.link().divert = [&world, node](const SharedBytes& file) { world.deliver(file, node); };
  world.run_for(5s);
  world.network.isolate(node);
}

// Nothing more crosses, so whatever the office gets from now on, it had kept.
void end_link_and_mend_network(World& world) {
  world.link().loss = 1;
  world.run_for(1s);
  world.network.faults.cut.clear();
}

Position position(World& world) { return world.read().value().snapshot->position(); }

std::vector<std::string> deferred(World& world, const NodeName& node) {
  return world.machine(node).disk.list(kFolder).value_or(std::vector<std::string>{});
}

uint64_t deferred_bytes(World& world, const NodeName& node) {
  uint64_t bytes = 0;
  for (const std::string& name : deferred(world, node)) {
    bytes += std::stoull(name.substr(name.find('+') + 1));
  }
  return bytes;
}

TEST(DeferredUploads, ACutLongerThanTheBudgetLosesNothing) {
  for (const NodeName node : {"o1", "o4", "o6"}) {
    World world({.budget = kWithoutATail});
    world.link().loss = 0.02;
    deliver_to_cut_off(world, node);
    world.run_for(kSmallBudget.outage);
    world.restart(node);
    world.run_for(2 * kSmallBudget.outage);
    const Position written = world.plant().store().applied().position;
    world.run_for(5s);
    end_link_and_mend_network(world);
    world.run_for(10s);
    EXPECT_GE(position(world), written) << node;
    EXPECT_THAT(deferred(world, node), IsEmpty());
  }
}

TEST(DeferredUploads, AnOutageOfTheLinkDuringTheCutHealsFromWhatWasKept) {
  World world({.budget = kWithoutATail});
  deliver_to_cut_off(world, "o6");
  world.run_for(5s);
  world.link().loss = 1;
  world.run_for(kSmallBudget.outage * 3 / 4);
  world.link().loss = 0;
  const Position written = world.plant().store().applied().position;
  world.run_for(2 * kSmallBudget.outage);
  end_link_and_mend_network(world);
  world.run_for(10s);
  EXPECT_GE(position(world), written);
}

TEST(DeferredUploads, AreKeptWhileNoReplicaIsUp) {
  World world({});
  world.run_for(3s);
  const std::vector<NodeName> replicas = world.replicas();
  for (const NodeName& node : replicas) world.crash(node);
  world.run_for(2 * kSmallBudget.outage);
  const Position written = world.plant().store().applied().position;
  world.run_for(5s);
  world.link().loss = 1;
  for (const NodeName& node : replicas) world.start(node);
  world.run_for(20s);
  EXPECT_GE(position(world), written);
}

TEST(DeferredUploads, RepeatsTakeNoRoom) {
  World world({});
  deliver_to_cut_off(world, "o6");
  const size_t cut_off_at = world.link().sent.size();
  world.run_for(4s);
  const size_t first = world.link().sent.size();
  world.run_for(kSmallBudget.outage);
  world.link().loss = 1;
  world.run_for(1s);
  const uint64_t kept = deferred_bytes(world, "o6");
  ASSERT_GT(kept, 0);
  const std::vector<SharedBytes> sent = world.link().sent;
  uint64_t sent_bytes = 0;
  uint64_t head_bytes = 0;
  for (size_t file = cut_off_at; file < sent.size(); ++file) {
    sent_bytes += sent[file]->size();
    head_bytes += read_head_unverified(*sent[file]).head_bytes;
    if (file < first || file + 100 >= sent.size()) continue;
    world.deliver(sent[file], "o6");
    world.run_for(5ms);
  }
  EXPECT_EQ(deferred_bytes(world, "o6"), kept);
  EXPECT_LT(kept, head_bytes + (sent_bytes - head_bytes) / 3);
  // Once live and once sealed, however often the plant has repeated it.
  uint64_t span_bytes = 0;
  for (const auto& spans : {world.plant().history(), world.plant().store().spans_after({})}) {
    for (const SpanPtr& span : spans) span_bytes += span->size_bytes();
  }
  EXPECT_LT(kept, head_bytes + span_bytes);
}

TEST(DeferredUploads, UnderAKeyRevokedMeanwhileChangeNothing) {
  World world({});
  world.run_for(3s);
  const NodeName apart = world.replicas().back();
  deliver_to_cut_off(world, apart);
  world.link().loss = 1;
  world.run_for(1s);
  const Position before = position(world);
  ASSERT_EQ(world.run("revoke-key", kKey).status(), ok());
  world.link().loss = 0;
  world.run_for(5s);
  ASSERT_THAT(deferred(world, apart), testing::Not(IsEmpty()));
  end_link_and_mend_network(world);
  world.run_for(10s);
  EXPECT_EQ(position(world), before);
  EXPECT_THAT(deferred(world, apart), IsEmpty());
}

bool takes_a_revoked_keys_files_after_a_suspend(bool wall_clock_stands_still) {
  World world({});
  world.run_for(3s);
  std::vector<SharedBytes> files;  // which follow the office's position without a gap
  world.link().divert = [&](const SharedBytes& file) { files.push_back(file); };
  world.run_for(1s);
  const Position before = position(world);
  world.network.isolate("o3");
  world.machine("o3").suspend_for(10s);
  if (wall_clock_stands_still) world.machine("o3").wall_origin_ns -= Duration(10s).count();
  const Duration wakes_at = world.scheduler.now() + 10s;
  EXPECT_TRUE(world.eventually([&] { return world.run("revoke-key", kKey).ok(); }));
  world.run_for(wakes_at - world.scheduler.now() + 10ms);
  for (const SharedBytes& file : files) world.deliver(file, "o3");
  world.run_for(5s);
  end_link_and_mend_network(world);
  world.run_for(10s);
  return position(world) != before;
}

TEST(DeferredUploads, NorDoTheyOnAMachineThatWasSuspendedMeanwhile) {
  EXPECT_FALSE(takes_a_revoked_keys_files_after_a_suspend(false));
}

TEST(DeferredUploads, KnownBugTheyDoIfItsWallClockStoodStillToo) {
  const bool takes_them = takes_a_revoked_keys_files_after_a_suspend(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(takes_them), "takes_them");
}

TEST(DeferredUploads, UnderAKeyAddedMeanwhileAreTakenIn) {
  World world({.budget = kWithoutATail});
  world.run_for(3s);
  ASSERT_EQ(world.run("revoke-key", kKey).status(), ok());
  world.link().divert = [&](const SharedBytes& file) { world.deliver(file, "o5"); };
  world.network.isolate("o5");
  world.run_for(4s);
  ASSERT_EQ(world.run("add-key", kKey).status(), ok());
  world.run_for(2 * kSmallBudget.outage);
  const Position written = world.plant().store().applied().position;
  world.run_for(5s);
  end_link_and_mend_network(world);
  world.run_for(10s);
  EXPECT_GE(position(world), written);
}

TEST(DeferredUploads, WhatAFullDiskDroppedIsKeptWhenItIsRepeated) {
  World world({});
  deliver_to_cut_off(world, "o6");
  world.run_for(5s);
  fake::Disk& disk = world.machine("o6").disk;
  disk.faults.full_under = "/deferred/";
  world.run_for(kSmallBudget.outage / 2);
  disk.faults = {};
  const Position written = world.plant().store().applied().position;
  world.run_for(3 * kSmallBudget.catch_up);
  end_link_and_mend_network(world);
  world.run_for(10s);
  EXPECT_GE(position(world), written);
}

TEST(DeferredUploads, StopAtTheirBoundWithAnAlarm) {
  constexpr uint64_t kBound = 20'000;
  World world({.office = {.chain = {.spool_bytes_max = kBound}}});
  deliver_to_cut_off(world, "o6");
  world.run_for(kSmallBudget.outage);
  const uint64_t kept = deferred_bytes(world, "o6");
  EXPECT_GE(kept, kBound);
  world.run_for(5s);
  EXPECT_EQ(deferred_bytes(world, "o6"), kept);
  const auto has_alarm = Contains(Field(&Alarm::code, "packets_dropped"));
  EXPECT_THAT(world.office("o6").overview().alarms, has_alarm);
}

// The thief has the plant's key and `token`, and fills the folder before the plant's files come.
bool keeps_genuine_uploads_beside_a_thief_with(const std::string& token) {
  World world({.office = {.chain = {.spool_bytes_max = 100'000}}});
  std::string uploader = "diode";
  world.link().divert = [&](const SharedBytes& file) {
    world.machine("o6").post([&world, file, uploader] {
      world.office("o6").take_file(file, [](const auto&) {}, {}, uploader);
    });
  };
  world.run_for(5s);
  world.network.isolate("o6");
  world.plant().machine().pause_for(200s);
  world.run_for(1s);
  uploader = token;
  TestPlant& thief = world.start_plant("s01");
  world.run_for(195s);
  thief.stop();
  world.run_for(1s);
  uploader = "diode";
  const std::vector<std::string> before = deferred(world, "o6");
  world.run_for(15s);
  EXPECT_LT(deferred_bytes(world, "o6"), 110'000);
  EXPECT_THAT(world.office("o6").overview().alarms,
              Contains(Field(&Alarm::code, "packets_dropped")));
  return !std::ranges::includes(before, deferred(world, "o6"));
}

TEST(DeferredUploads, AStolenKeyCrowdsOutNoUploadsOfAnotherToken) {
  EXPECT_TRUE(keeps_genuine_uploads_beside_a_thief_with("stolen"));
}

// Such a thief cannot be told from the plant.
TEST(DeferredUploads, AThiefWithTheDiodesOwnTokenTooMeetsTheBoundAndRaisesAnAlarm) {
  EXPECT_FALSE(keeps_genuine_uploads_beside_a_thief_with("diode"));
}

TEST(DeferredUploads, KnownBugSuchAThiefCrowdsOutThePlantsUploads) {
  const bool keeps_them = keeps_genuine_uploads_beside_a_thief_with("diode");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(keeps_them), "keeps_them");
}

TEST(DeferredUploads, RepeatsThatANewKeyHasSignedTooAreKeptAgain) {
  World world({});
  const SigningKey next = test_key("next");
  bool signs_with_both = false;
  deliver_to_cut_off(world, "o6");
  world.link().divert = [&](const SharedBytes& file) {
    const FileHead head = read_head_unverified(*file);
    std::vector<SigningKey> keys{TestPlant::key_of("s01")};
    if (signs_with_both) keys.push_back(next);
    Unpacked all = unpack(head, *file, [](const PacketLabel&) { return true; });
    for (const SpanProof& proof : head.proofs)
      all.packets.front().digests.push_back({proof.span, proof.digest});
    Manifest manifest = head.manifest;
    manifest.packets.clear();
    std::string signed_anew;
    for (const SharedBytes& piece : pack("s01", manifest, all.packets, keys)) signed_anew += *piece;
    world.deliver(share(std::move(signed_anew)), "o6");
  };
  world.run_for(8s);
  signs_with_both = true;
  world.run_for(3 * kSmallBudget.catch_up);
  const Position written = world.plant().store().applied().position;
  world.run_for(1s);
  world.link().loss = 1;
  const auto run_on_a_peer = [&](const std::string& verb, std::map<std::string, std::string> key) {
    return world.outcome_of<Result<std::string>>([&](const auto& done) {
      world.office("o1").run({.verb = verb, .arguments = key, .actor = "ada"}, done);
    });
  };
  ASSERT_EQ(
      run_on_a_peer("add-key", {{"source", "s01"}, {"key", next.public_key().hex()}}).status(),
      ok());
  ASSERT_EQ(run_on_a_peer("revoke-key", kKey).status(), ok());
  end_link_and_mend_network(world);
  world.run_for(10s);
  EXPECT_GE(position(world), written);
}

}  // namespace
}  // namespace weir::office
