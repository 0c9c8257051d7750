// The test is the gateway here: it passes on what it likes, and lies when it wants to.
#pragma once

#include "link/format/packet_hash.h"
#include "office/test_world.h"

namespace weir::office {

class AtTheDoor : public testing::Test {
 protected:
  using Checked = gateway::Checked;
  using Need = gateway::Need;

  static inline const SigningKey kKey = TestPlant::key_of("s01");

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
  // Puts about 1 MB for each second `written`, at once. Gives their spans, once two replicas have
  // them all.
  std::vector<SpanPtr> put_a_backlog(Duration written = 18s) {
    world_.plant().rows_per_tick = 10'000;
    world_.run_for(written);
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

}  // namespace weir::office
