// How sealed spans pass between a gateway and the nodes of its office.
#include "gateway/span_item.h"
#include "office/test_gateway.h"

namespace weir::office {
namespace {

class ABacklogAtAGateway : public ThroughAGatewayWithoutATail {
 protected:
  static constexpr double kBytesPerS = 2e6;

  ABacklogAtAGateway() {
    gateway_.wan().is_cut = true;
    world_.plant().rows_per_tick = 5000;
    world_.run_for(20s);
    written_ = world_.plant().store().position();
    world_.plant().idle = true;
    world_.run_for(5s);
    backlog_ = static_cast<double>(waiting_bytes());
    gateway_.wan().bytes_per_s = kBytesPerS;
  }

  // Until the first of it has crossed.
  void mend_the_wan() {
    sent_ = gateway_.wan().sent_bytes();
    gateway_.wan().is_cut = false;
    ASSERT_TRUE(world_.eventually([&] { return crossed() > backlog_ / 10; }));
  }
  double crossed() { return static_cast<double>(gateway_.wan().sent_bytes() - sent_); }
  Duration time_on_the_wan() const { return from_seconds(backlog_ / kBytesPerS); }
  std::vector<NodeName> nodes_with_a_staged_span() {
    std::vector<NodeName> nodes = world_.up();
    std::erase_if(nodes, [&](const NodeName& node) {
      const auto files = world_.machine(node).disk.list("/data/incoming");
      return !files.ok() || files->empty();
    });
    return nodes;
  }

  Position written_;
  double backlog_ = 0;
  uint64_t sent_ = 0;
};

TEST_F(ABacklogAtAGateway, EntersAtTwoNodesAtOnceAndCrossesOnce) {
  mend_the_wan();
  EXPECT_TRUE(world_.eventually([&] { return nodes_with_a_staged_span().size() == 2; }, 2s));
  EXPECT_TRUE(comes_to_show(written_, time_on_the_wan() + 1s));
  EXPECT_LT(crossed(), 1.1 * backlog_);
  EXPECT_TRUE(world_.eventually([&] { return nodes_with_a_staged_span().empty(); }, 1s));
}

class ABacklogBesideEachNode : public ABacklogAtAGateway,
                               public testing::WithParamInterface<const char*> {};

TEST_P(ABacklogBesideEachNode, OneThatHangsCostsOnlySeconds) {
  mend_the_wan();
  world_.machine(GetParam()).pause_for(1h);
  const auto has_all = [&](const NodeName& node) {
    return node == GetParam() || world_.office(node).replica("s01")->store().position() >= written_;
  };
  EXPECT_TRUE(world_.eventually([&] { return std::ranges::all_of(nodes_, has_all); },
                                time_on_the_wan() + 8s));
}

TEST_P(ABacklogBesideEachNode, OneThatIsSlowDelaysItLittle) {
  world_.machine(GetParam()).lane_delay_max = 500ms;
  mend_the_wan();
  const auto has_all = [&](const NodeName& node) {
    return node == GetParam() || world_.office(node).replica("s01")->store().position() >= written_;
  };
  EXPECT_TRUE(world_.eventually([&] { return std::ranges::all_of(nodes_, has_all); },
                                time_on_the_wan() + 4s));
}

INSTANTIATE_TEST_SUITE_P(Nodes, ABacklogBesideEachNode, testing::Values("o1", "o2", "o3"));

TEST_F(ABacklogAtAGateway, NoByteCrossesForAProofThatDoesNotHold) {
  size_t pieces = 0;
  gateway_.wan().tamper_with_piece = [&](const auto&, const auto&) { ++pieces; };
  gateway_.wan().tamper = [](std::string_view verb, std::string& body) {
    if (verb != gateway::PutSealed::kVerb) return;
    std::string_view rest = body;
    auto put = gateway::take_record<gateway::PutSealed>(rest).value();
    put.proof.digest[0] ^= 1;
    body = tagged::encode_head(put);
  };
  gateway_.wan().is_cut = false;
  EXPECT_TRUE(
      world_.eventually([&] { return gateway_.chain().couriers().front().refused_spans() > 0; }));
  EXPECT_EQ(pieces, 0);
}

class AnotherSitesGateway : public ThroughAGateway {
 protected:
  AnotherSitesGateway() : ThroughAGateway({}, {.nodes = 3, .sources = {"s01", "s02"}}) {}

  Status stage(const std::string& head) {
    return world_.outcome_of<Status>([&](const auto& done) {
      door().serve("stranger", gateway_.wan().carrier(), gateway::Fetch::kVerb,
                   tagged::encode_head(gateway::Fetch{"s01", span_, head}),
                   [done](const std::string& reply) {
                     std::string_view rest = reply;
                     done(gateway::take_reply<gateway::Nothing>(rest).status());
                   });
    });
  }
  bool may_take(const std::string& token) {
    return door().lender().find(token, {gateway::item_of("s01", span_), {0, 1}}).ok();
  }
  gateway::DoorServer& door() { return world_.office("o1").door_server(); }
  static std::string head_of(const SharedBytes& file) {
    return file->substr(0, read_head_unverified(*file).signed_bytes);
  }

  const SpanId span_ = id_of(*world_.plant().store().spans_after({}).front());
};

TEST_F(AnotherSitesGateway, FetchesNothingOfAChainWhoseDiodeItIsNotBehind) {
  world_.run_for(10s);
  for (const std::string& head : {std::string(), head_of(world_.link("s02").sent.back()),
                                  head_of(world_.link().sent.front())}) {
    EXPECT_TRUE(absl::IsPermissionDenied(stage(head)));
    EXPECT_FALSE(may_take("stranger"));
  }
  EXPECT_EQ(stage(head_of(world_.link().sent.back())), ok());
  EXPECT_TRUE(may_take("stranger"));
  EXPECT_FALSE(may_take("a third"));
}

}  // namespace
}  // namespace weir::office
