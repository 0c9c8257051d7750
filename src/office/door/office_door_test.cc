// The test is the gateway here: it passes on what it likes, and lies when it wants to.
#include <gtest/gtest-spi.h>

#include "link/format/packet_hash.h"
#include "office/test_world.h"
#include "span/reader.h"
#include "store/write/store_context.h"

namespace weir::office {
namespace {

using gateway::Checked;
using gateway::Need;
using testing::Contains;
using testing::Not;

const SigningKey kKey = TestPlant::key_of("s01");
const SigningKey kNextKey = test_key("next");

// The same header and positions, and another value in its first row.
SpanPtr forged(const SpanPtr& span) {
  Rows rows = read_all_rows(span).value();
  rows.bits.at(0) ^= 1;
  const SpanContents contents{span->header(), span->notes().value(),
                              span->inner_boundaries().value(), span->names().value()};
  return encode_span(contents, rows).value();
}

class AtTheDoor : public testing::Test {
 protected:
  explicit AtTheDoor(StoreOptions store_options = OfficeOptions().chain.store, uint64_t seed = 1)
      : store_options_(std::move(store_options)), seed_(seed) {
    world_.link().divert = [this](const SharedBytes& file) {
      newest_ = read_head_unverified(*file).manifest;
      newest_.packets.clear();
      if (progress_) door().note("s01", *progress_);
      if (!signers_.empty()) door().hear({"s01", write_head("s01", newest_, signers_)}, nullptr);
    };
    world_.run_for(5s);
  }

  gateway::Door& door() { return world_.office("o1").door(); }
  std::vector<SpanPtr> seals() {
    std::vector<SpanPtr> spans = world_.plant().store().spans_after({});
    std::erase_if(spans, [](const SpanPtr& span) { return span->header().kind == SpanKind::live; });
    return spans;
  }
  SpanProof proof_of(const SpanPtr& span, const SigningKey& key = kKey) const {
    return SpanProof::sign("s01", {id_of(*span), packet_hash(**span->bytes())}, origin_of(newest_),
                           {&key, 1});
  }
  std::string file_of(const SpanPtr& span) {
    const std::string path = fmt::format("/span{}", ++files_);
    EXPECT_TRUE(publish_file(world_.machine("o1").disk, path, **span->bytes()).ok());
    return path;
  }
  // Puts about 20 MB at once. Gives their spans, once two replicas have them all.
  std::vector<SpanPtr> put_a_backlog() {
    world_.plant().rows_per_tick = 10'000;
    world_.run_for(18s);
    world_.plant().idle = true;
    const std::vector<SpanPtr> spans = seals();
    began_ = world_.scheduler.now();
    for (const SpanPtr& span : spans)
      door().put("s01", proof_of(span), file_of(span), Checked::no, [](const auto&) {});
    EXPECT_TRUE(world_.eventually([&] { return copies_of(spans.back()) >= 2; }));
    return spans;
  }
  NodeName second_fed() {
    return door().stock("s01")->best_nodes.at(1).substr(std::size("http://") - 1);
  }
  Result<Need> put(const SpanPtr& span) { return put(span, proof_of(span)); }
  Result<Need> put(const SpanPtr& span, const SpanProof& proof) {
    const std::string path = file_of(span);
    return world_.outcome_of<Result<Need>>([&](const auto& done) {
      if (span->header().kind == SpanKind::sealed)
        return door().put("s01", proof, path, Checked::no, done);
      door().put("s01", {proof, **span->bytes()}, Checked::no, done);
    });
  }
  Need ask(const SpanPtr& span) {
    const auto ask_door = [&](const auto& done) {
      door().ask("s01", {{id_of(*span), origin_of(newest_)}}, done);
    };
    return world_.outcome_of<Result<std::vector<Need>>>(ask_door).value().at(0);
  }
  Position position_on(const NodeName& node) {
    return world_.office(node).replica("s01")->store().position();
  }
  size_t copies_of(const SpanPtr& span) {
    return std::ranges::count_if(world_.up(), [&](const NodeName& node) {
      return position_on(node) >= span->header().last.position;
    });
  }
  Result<std::string> run(const std::string& verb, const SigningKey& key) {
    Result<std::string> outcome =
        world_.run(verb, {{"source", "s01"}, {"key", key.public_key().hex()}});
    world_.run_for(1s);
    return outcome;
  }
  Leg leg_after(Duration length) {
    world_.run_for(length);
    return world_.chain().report.at_fault;
  }

  StoreOptions store_options_;  // from each node's next start
  uint64_t seed_;
  World world_{
      {.seed = seed_, .nodes = 3, .adjust = [this](const NodeName&, OfficeOptions& options) {
         options.chain.store = store_options_;
       }}};
  Manifest newest_;
  std::vector<SigningKey> signers_ = {kKey};  // of the heads; with none, no head is passed on
  std::optional<gateway::Progress> progress_;
  int files_ = 0;
  Duration began_{};
};

TEST_F(AtTheDoor, ASpanIsDeliveredOnceTwoReplicasHaveSyncedIt) {
  const SpanPtr span = seals().front();
  EXPECT_EQ(ask(span), Need::lacks);
  ASSERT_EQ(put(span).value(), Need::has);
  world_.link().loss = 1;
  for (const NodeName& node : world_.up()) world_.restart(node);
  world_.network.tap = [](std::string_view channel, std::string& message) {
    if (channel == "spans") message.clear();
  };
  world_.run_for(2s);
  EXPECT_GE(copies_of(span), 2);
  EXPECT_EQ(ask(span), Need::has);
  EXPECT_TRUE(door().stock("s01")->covers(id_of(*span)));
}

TEST_F(AtTheDoor, ABacklogGoesToTwoReplicasAndTheThirdCopiesIt) {
  uint64_t sent_bytes = 0;
  world_.network.tap = [&](std::string_view channel, std::string& message) {
    if (channel == "office-pieces") sent_bytes += message.size();
  };
  world_.plant().rows_per_tick = 10'000;
  world_.run_for(3s);
  world_.plant().idle = true;
  const std::vector<SpanPtr> spans = seals();
  uint64_t span_bytes = 0;
  for (const SpanPtr& span : spans) {
    ASSERT_EQ(put(span).value(), Need::has);
    span_bytes += span->size_bytes();
  }
  ASSERT_GT(spans.back()->size_bytes(), 2 * kPieceBytes);
  EXPECT_LT(sent_bytes, span_bytes * 1.01);
  EXPECT_TRUE(world_.eventually([&] { return copies_of(spans.back()) == 3; }));
  world_.network.tap = nullptr;
}

// Compacted files are copied from peers too, and would count as bytes that came twice.
class AtTheDoorWithoutCompaction : public testing::WithParamInterface<uint64_t>, public AtTheDoor {
 protected:
  AtTheDoorWithoutCompaction() : AtTheDoor(OfficeOptions().chain.store, GetParam()) {
    for (const NodeName& node : world_.up())
      world_.machine(node).block(storage::Lanes("s01", Priority::bulk).tidy, 1h);
  }
};

TEST_P(AtTheDoorWithoutCompaction, OnASlowNetworkTheSecondReplicaStaysAndGetsEachByteOnce) {
  world_.network.faults.bulk_spread = 600ms;
  uint64_t sent_bytes = 0;
  world_.network.tap = [&](std::string_view channel, const std::string& message) {
    if (channel == "office-pieces") sent_bytes += message.size();
  };
  const NodeName second = second_fed();
  const std::vector<SpanPtr> spans = put_a_backlog();
  EXPECT_TRUE(world_.eventually([&] { return copies_of(spans.back()) == 3; }));
  ASSERT_GT(world_.scheduler.now() - began_, 10s);
  EXPECT_EQ(second_fed(), second);
  uint64_t span_bytes = 0;
  for (const SpanPtr& span : spans) span_bytes += span->size_bytes();
  EXPECT_LT(sent_bytes, span_bytes + 2 * spans.back()->size_bytes());  // the third's trial
  Metrics metrics;
  world_.office(second).report(metrics);
  EXPECT_THAT(metrics.prometheus_text(),
              testing::HasSubstr("weir_office_copied_bytes_total{source=\"s01\"} 0\n"));
  world_.network.tap = nullptr;
}

INSTANTIATE_TEST_SUITE_P(Seeds, AtTheDoorWithoutCompaction, testing::Range<uint64_t>(1, 5));

TEST_F(AtTheDoor, AThirdReplicaThatIsFarFasterTakesTheSecondsPlace) {
  const NodeName second = second_fed();
  world_.machine(second).lane_delay_max = 800ms;
  put_a_backlog();
  EXPECT_TRUE(world_.eventually([&] { return second_fed() != second; }, 7s));
}

TEST_F(AtTheDoor, OneReplicaIsNotEnoughAndItsPeerFetchesTheSpanFromIt) {
  world_.crash("o3");
  world_.machine("o2").disk.faults.capacity_bytes = 1;
  const SpanPtr span = seals().front();
  EXPECT_EQ(put(span).value(), Need::later);
  world_.run_for(5s);
  EXPECT_EQ(ask(span), Need::later);
  EXPECT_FALSE(door().stock("s01")->covers(id_of(*span)));
  world_.machine("o2").disk.faults = {};
  EXPECT_TRUE(world_.eventually([&] { return ask(span) == Need::has; }));
}

// Replicas that have heard different heads may take one span for different histories'.
TEST_F(AtTheDoor, NoReplicaWaitsToCopyASpanThatItsPeerHasOnlySetAside) {
  Holding of_o3 = Holding::has;
  Calls o3(world_.machine("o3").environment(), "office-questions");
  o3.serve<SpanQuery>([&](const NodeName&, const SpanQuery&, Calls::Respond<SpanQuery> respond) {
    respond(SpanQuery::Reply{of_o3});
  });
  world_.crash("o2");
  EXPECT_EQ(ask(seals().front()), Need::later);
  of_o3 = Holding::has_aside;
  EXPECT_EQ(ask(seals().front()), Need::lacks);
}

TEST_F(AtTheDoor, AReplicaWhoseDiskHangsDelaysOnlyTheFirstSpan) {
  const std::string second = second_fed();
  world_.machine(second).block({"incoming-s01", Priority::bulk}, 1h);
  world_.machine(second).block({"pull-s01", Priority::bulk}, 1h);
  const Duration began = world_.scheduler.now();
  for (const SpanPtr& span : seals()) EXPECT_EQ(put(span).value(), Need::has);
  EXPECT_LT(world_.scheduler.now() - began, 3s);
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

TEST_F(AtTheDoor, AGatewayThatWithholdsSpansShowsAsLagWhateverItClaims) {
  const SpanPtr span = seals().front();
  ASSERT_TRUE(put(span).ok());
  ASSERT_EQ(ask(seals().at(1)), Need::lacks);
  progress_ = {.gateway = "g",
               .diode_silent_for = 0s,
               .filling_after = Position{},
               .missing_bytes = 0,
               .waiting_bytes = 1};
  world_.plant().idle = true;
  world_.run_for(1min);
  EXPECT_EQ(world_.chain().report.state, ChainState::repairing);
  EXPECT_GE(world_.chain().report.lag, 1min);
  EXPECT_LE(world_.chain().report.complete_through_ns, span->header().last.wall_ns);
  world_.run_for(10min);
  EXPECT_EQ(world_.chain().report.state, ChainState::halted);
}

TEST_F(AtTheDoor, AReplicaThatRefusesLiveSpansWaitsNoLongerForThePlantsSeal) {
  store_options_.held_live_bytes_max = 1000;
  for (const NodeName& node : world_.up()) world_.restart(node);
  progress_ = {.waiting_bytes = 1};  // as if the file were on its way
  world_.run_for(3s);
  const Duration began = world_.scheduler.now();
  for (const SpanPtr& span : std::vector(world_.plant().history())) {
    ASSERT_TRUE(world_.eventually([&] { return put(span).value_or(Need::later) == Need::has; }));
  }
  EXPECT_LT(world_.scheduler.now() - began, 30s);
}

class AtTheDoorWithNoRoomBeyondAGap : public AtTheDoor {
 protected:
  AtTheDoorWithNoRoomBeyondAGap() : AtTheDoor({.held_bytes_max = 1}) {}
};

TEST_F(AtTheDoorWithNoRoomBeyondAGap, AGapHaltsOnceOnlySpansBeyondItWaitAtTheGateway) {
  progress_ = {.gateway = "g", .diode_silent_for = 0s, .waiting_bytes = 1};
  ASSERT_TRUE(put(seals().front()).ok());
  ASSERT_EQ(ask(seals().at(1)), Need::lacks);  // and then the gateway loses it
  const SpanPtr beyond = seals().at(3);
  world_.plant().idle = true;
  world_.run_for(30s);
  ASSERT_EQ(world_.chain().report.state, ChainState::repairing);
  EXPECT_TRUE(world_.eventually(
      [&] {
        EXPECT_NE(put(beyond).value_or(Need::later), Need::has);
        return world_.chain().report.state == ChainState::halted;
      },
      1min));
}

TEST_F(AtTheDoor, AGapHaltsOnceTheGatewayHasLostTheSpanThatItOffered) {
  const auto waits_with = [this](const SpanPtr& span) {
    progress_ = {.gateway = "g",
                 .diode_silent_for = 0s,
                 .filling_after = id_of(*span).range.after,
                 .waiting_bytes = 1};
  };
  waits_with(seals().at(1));
  ASSERT_TRUE(put(seals().front()).ok());
  ASSERT_EQ(ask(seals().at(1)), Need::lacks);
  const SpanPtr beyond = seals().at(3);
  world_.plant().idle = true;
  world_.run_for(30s);
  ASSERT_EQ(world_.chain().report.state, ChainState::repairing);
  waits_with(beyond);
  EXPECT_TRUE(
      world_.eventually([&] { return world_.chain().report.state == ChainState::halted; }, 1min));
}

TEST_F(AtTheDoor, ARivalsSpansAreKeptAndNotAskedForAgain) {
  const std::vector<SpanPtr> own = seals();
  for (const SpanPtr& span : own) ASSERT_TRUE(put(span).ok());
  world_.plant().stop();
  world_.start_plant("s01");
  ASSERT_TRUE(world_.reaches(ChainState::forked));
  world_.run_for(3s);
  const SpanPtr rival = seals().front();
  EXPECT_FALSE(door().stock("s01")->covers(id_of(*rival)));
  EXPECT_EQ(ask(rival), Need::lacks);
  EXPECT_EQ(put(rival).value(), Need::has);
  world_.restart("o2");
  world_.restart("o3");
  world_.run_for(3s);
  EXPECT_EQ(ask(rival), Need::has);
  EXPECT_EQ(position_on("o2"), own.back()->header().last.position);
}

TEST_F(AtTheDoor, TheWindowIsFetchedBackFromAnyReplicaThatKeepsIt) {
  world_.plant().rows_per_tick = 10'000;
  world_.run_for(2s);
  world_.plant().idle = true;
  const SpanPtr span = seals().back();
  fake::Disk& disk = world_.machine("o1").disk;
  const auto fetch = [&](const std::string& path) -> Result<std::string> {
    WEIR_TRY(world_.outcome_of<Status>(
        [&](const auto& done) { door().fetch("s01", id_of(*span), path, done); }));
    return read_file(disk, path);
  };
  EXPECT_TRUE(absl::IsNotFound(fetch("/early").status()));
  ASSERT_TRUE(put(span).ok());
  world_.run_for(1s);
  EXPECT_TRUE(fetch("/linked").value() == **span->bytes());
  ASSERT_TRUE(disk.remove("/data/chains/s01/window").ok());
  EXPECT_TRUE(fetch("/copied").value() == **span->bytes());
}

TEST_F(AtTheDoor, ARottenFileOfTheWindowIsNeverFetchedAndOneSoundCopyIsEnough) {
  world_.plant().rows_per_tick = 10'000;
  world_.run_for(2s);
  world_.plant().idle = true;
  const SpanPtr span = seals().back();
  ASSERT_TRUE(put(span).ok());
  world_.run_for(1s);
  const auto flip_a_bit_on = [&](const NodeName& node) {
    fake::Disk& disk = world_.machine(node).disk;
    const std::string folder = "/data/chains/s01/window";
    disk.flip_bit(folder + "/" + disk.list(folder).value().at(0), span->size_bytes() / 2 * 8);
  };
  const auto fetch = [&](const std::string& path) {
    return world_.outcome_of<Status>(
        [&](const auto& done) { door().fetch("s01", id_of(*span), path, done); });
  };
  fake::Disk& disk = world_.machine("o1").disk;
  for (const NodeName& node : world_.up()) flip_a_bit_on(node);
  EXPECT_TRUE(absl::IsNotFound(fetch("/rotten")));
  EXPECT_FALSE(read_file(disk, "/rotten").ok());
  for (const NodeName& sound : world_.up()) {
    flip_a_bit_on(sound);
    ASSERT_EQ(fetch("/" + sound), ok());
    EXPECT_TRUE(read_file(disk, "/" + sound).value() == **span->bytes()) << sound;
    flip_a_bit_on(sound);
  }
}

TEST_F(AtTheDoor, TheStatusNamesTheLegAtFault) {
  signers_ = {};
  EXPECT_EQ(leg_after(12s), Leg::diode);
  progress_ = {.gateway = "g", .diode_silent_for = 0s};
  EXPECT_EQ(leg_after(2s), Leg::gateway);
  progress_->diode_silent_for = 1min;
  EXPECT_EQ(leg_after(2s), Leg::diode);
  EXPECT_THAT(world_.alarm_codes(), Not(Contains("gateway_silent")));

  progress_.reset();
  EXPECT_EQ(leg_after(12s), Leg::gateway_or_wan);
  for (const NodeName& node : world_.up()) world_.restart(node);
  EXPECT_EQ(leg_after(12s), Leg::gateway_or_wan);
  EXPECT_THAT(world_.alarm_codes(), Contains("gateway_silent"));

  ASSERT_EQ(ask(seals().front()), Need::lacks);
  signers_ = {kKey};
  progress_ = {.gateway = "g", .diode_silent_for = 0s, .waiting_bytes = 1000};
  EXPECT_EQ(leg_after(5s), Leg::wan);
  EXPECT_EQ(world_.chain().report.state, ChainState::repairing);
}

// The diode goes to another node once one says that it is cut off. This one's reports still pass.
TEST(Door, OneThatCannotPassFilesOnSendsItsDiodeElsewhere) {
  World world({});
  ASSERT_TRUE(world.catches_up());
  const std::vector<NodeName> replicas = world.replicas();
  std::vector<NodeName> others = world.up();
  std::erase_if(others,
                [&](const NodeName& node) { return std::ranges::count(replicas, node) > 0; });
  bool has_failed_over = false;
  world.network.tap = [&](std::string_view channel, std::string& message) {
    if (!has_failed_over && (channel == kTidingsChannel || channel == "office-pieces"))
      message.clear();
  };
  world.link().divert = [&](const SharedBytes& file) {
    if (has_failed_over) return world.deliver(file, others[1]);
    world.office(others[0]).take_file(file, [&](const Result<Receipt>& receipt) {
      has_failed_over |= !receipt.ok() || receipt->cut_off;
    });
  };
  world.run_for(1s);
  const Position saved = world.plant().store().applied().position;
  const auto shows_it = [&] { return world.read().value().snapshot->position() >= saved; };
  EXPECT_TRUE(world.eventually(shows_it, 10s));
}

}  // namespace
}  // namespace weir::office
