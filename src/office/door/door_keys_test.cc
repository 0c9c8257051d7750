// The door takes only what one of the chain's keys has signed.
#include <gtest/gtest-spi.h>

#include "office/door/test_door.h"
#include "span/reader.h"
#include "store/write/store_context.h"

namespace weir::office {
namespace {

using testing::Contains;

const SigningKey kNextKey = test_key("next");

// The same header and positions, and another value in its first row.
SpanPtr forged(const SpanPtr& span) {
  Rows rows = read_all_rows(span).value();
  rows.bits.at(0) ^= 1;
  const SpanContents contents{span->header(), span->notes().value(),
                              span->inner_boundaries().value(), span->names().value()};
  return encode_span(contents, rows).value();
}

TEST_F(AtTheDoor, NoForgedSpanIsTaken) {
  for (const SpanPtr& span : {world_.plant().history().front(), seals().front()}) {
    const SpanPtr fake = forged(span);
    SpanProof altered = proof_of(fake);
    altered.signatures = proof_of(span).signatures;
    const auto unproved =
        SpanProof::by_packets(id_of(*fake), origin_of(newest_), kKey.public_key().id());
    for (const SpanProof& proof : {proof_of(span), altered, unproved, proof_of(fake, kNextKey)}) {
      EXPECT_TRUE(absl::IsPermissionDenied(put(fake, proof).status()));
      door().hear({.source = "s01",
                   .head = write_head("s01", newest_, signers_),
                   .spans = {{proof, **fake->bytes()}}},
                  nullptr);
    }
  }
  world_.run_for(1s);
  for (const NodeName& node : world_.up()) EXPECT_EQ(position_on(node), Position{});
  EXPECT_THAT(world_.office("o1").own_alarms(),
              Contains(testing::Pair("", testing::Field(&Alarm::code, "proof_refused"))));
}

TEST_F(AtTheDoor, ARevokedKeyProvesNothingThatAGatewayHasKept) {
  const SpanPtr span = seals().front();
  const SpanProof kept = proof_of(span);
  ASSERT_TRUE(run("add-key", kNextKey).ok());
  ASSERT_TRUE(run("revoke-key", kKey).ok());
  EXPECT_TRUE(absl::IsPermissionDenied(put(span, kept).status()));
  world_.run_for(12s);
  EXPECT_THAT(world_.alarm_codes(), Contains("silent"));
  EXPECT_EQ(put(span, proof_of(span, kNextKey)).value(), Need::has);
}

TEST_F(AtTheDoor, ARetiredKeyProvesWhatItSignedBeforeAndNothingLater) {
  ASSERT_TRUE(run("add-key", kNextKey).ok());
  EXPECT_THAT(message_of(run("retire-key", kKey).status()), testing::HasSubstr("another key"));
  signers_ = {kKey, kNextKey};
  world_.run_for(2s);
  ASSERT_EQ(run("retire-key", kKey).status(), ok());
  EXPECT_EQ(put(seals().front()).value(), Need::has);

  signers_ = {kKey};
  world_.run_for(12s);
  EXPECT_THAT(world_.alarm_codes(), Contains("silent"));
  EXPECT_TRUE(absl::IsPermissionDenied(put(seals().back()).status()));
  ASSERT_TRUE(run("revoke-key", kKey).ok());
  EXPECT_TRUE(absl::IsPermissionDenied(put(seals().at(1)).status()));
}

class ChangeOfKey : public AtTheDoor {
 protected:
  void change_key() {
    ASSERT_TRUE(run("add-key", kNextKey).ok());
    signers_ = {kNextKey};
    world_.run_for(2s);
    ASSERT_EQ(run("retire-key", kKey).status(), ok());
  }
  void rebuild_plant() {
    world_.plant().stop();
    world_.run_for(1s);
    world_.start_plant("s01");
    world_.run_for(2s);
  }
};

// The true span has no other proof either.
TEST_F(ChangeOfKey, KnownBugAThiefWithTheOldKeyCanFillAGapFromBeforeItsRetirement) {
  const SpanPtr missing = seals().front();
  change_key();
  ASSERT_EQ(ask(missing), Need::lacks);
  const bool is_refused = !put(forged(missing)).ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_refused), "is_refused");
}

TEST_F(ChangeOfKey, AHeadInAGatewaysCacheStillShowsAnotherHistory) {
  const Directory backup = world_.any().directory();
  change_key();
  signers_.clear();
  rebuild_plant();
  const auto forks = [&, head = write_head("s01", newest_, {&kKey, 1})](bool is_retold) {
    door().hear({"s01", head, head.size(), true, {}, {.is_retold = is_retold}}, nullptr);
    world_.run_for(3s);
    return world_.chain().report.state == ChainState::forked;
  };
  EXPECT_FALSE(forks(true)) << "in the office that retired the key";

  for (const NodeName node : {"o1", "o2", "o3"}) {
    world_.crash(node);
    FileSystem& disk = world_.machine(node).disk;
    const std::vector<std::string> names = disk.list("/data").value();
    for (const std::string& name : names) {
      if (name != "chains") disk.remove("/data/" + name).IgnoreError();
    }
    ASSERT_EQ(DirectoryCopy::save(disk, "/data", backup), ok());
  }
  for (const NodeName node : {"o1", "o2", "o3"}) world_.start(node);
  world_.run_for(5s);
  EXPECT_FALSE(forks(false));
  EXPECT_TRUE(forks(true));
}

TEST_F(ChangeOfKey, TheOldKeyStillProvesALongerHistoryFromBeforeARuling) {
  world_.run_for(40s);
  world_.plant().idle = true;
  world_.run_for(10s);
  const std::vector<SpanPtr> old = world_.plant().store().spans_after({});
  for (const SpanPtr& span : old) ASSERT_EQ(put(span).status(), ok());
  const SpanProof proof = proof_of(old.back());
  rebuild_plant();
  for (const SpanPtr& span : world_.plant().store().spans_after({}))
    ASSERT_EQ(put(span).status(), ok());
  ASSERT_TRUE(world_.eventually([&] { return world_.run("new-lineage", kRuling).ok(); }));
  change_key();
  ASSERT_LT(newest_.head.position, proof.span.range.last);
  EXPECT_EQ(put(old.back(), proof).status(), ok());
}

}  // namespace
}  // namespace weir::office
