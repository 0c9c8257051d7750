#include <gtest/gtest.h>

#include "office/intake/hand_over.h"
#include "office/test_world.h"

namespace weir::office {
namespace {

double handed_over_by(World& world, const NodeName& node) {
  Metrics metrics;
  world.office(node).report(metrics);
  const std::string text = metrics.prometheus_text();
  const std::string name = "\nweir_office_handed_over_bytes_total";
  return std::stod(text.substr(text.find(name) + name.size()));
}

// The link returns for one catch-up time. Its first half lands on o5, and its second on `second`.
bool heals_if_the_rest_lands_on(const NodeName& second) {
  World world({});
  world.plant().rows_per_tick = 100;
  world.link().loss = 1;
  world.run_for(kSmallBudget.outage);
  const Position written = world.plant().store().position();
  const size_t first = world.link().sent.size();
  world.run_for(kSmallBudget.catch_up);
  const std::vector<SharedBytes> files(world.link().sent.begin() + first, world.link().sent.end());
  for (size_t file = 0; file < files.size(); ++file) {
    if (file == files.size() / 2) {
      world.kill("o5");
      if (second == "o5") world.start("o5");
      world.run_for(5s);
    }
    world.deliver(files[file], file < files.size() / 2 ? "o5" : second);
    world.run_for(50ms);
  }
  if (second != "o5") world.start("o5");
  world.run_for(20s);
  return world.chain().applied >= written;
}

TEST(HandOver, PacketsThatTwoNodesHaveBegunToSolveAddUp) {
  ASSERT_TRUE(heals_if_the_rest_lands_on("o5"));
  EXPECT_TRUE(heals_if_the_rest_lands_on("o6"));
}

TEST(HandOver, PacketsThatSeveralNodesHadDeferredAddUpThoughNoMoreCome) {
  World world({});
  world.plant().rows_per_tick = 100;
  world.link().loss = 1;
  world.run_for(kSmallBudget.outage - 3s);
  const std::vector<NodeName> nodes = world.up();
  for (const NodeName& one : nodes) {
    for (const NodeName& other : nodes) {
      if (one != other) world.network.faults.cut.emplace(one, other);
    }
    world.restart(one);
  }
  world.run_for(3s);
  const Position written = world.plant().store().sealed().position;
  world.link().loss = 0;
  world.run_for(kSmallBudget.catch_up);
  world.link().loss = 1;
  world.run_for(5s);
  world.network.faults.cut.clear();
  EXPECT_TRUE(world.eventually([&] { return world.chain().applied >= written; }));
}

TEST(HandOver, TheNodeThatADiodeTurnsToEarlyInACatchUpSolvesTheRest) {
  World world({});
  world.plant().rows_per_tick = 1000;
  world.link().loss = 1;
  world.run_for(kSmallBudget.outage);
  const Position written = world.plant().store().position();
  const size_t first = world.link().sent.size();
  world.run_for(kSmallBudget.catch_up);
  const std::vector<SharedBytes> files(world.link().sent.begin() + first, world.link().sent.end());
  uint64_t bytes = 0;
  for (size_t file = 0; file < files.size(); ++file) {
    world.deliver(files[file], file < 3 ? "o5" : "o6");
    world.run_for(file < 6 ? 3s : 50ms);
    bytes += files[file]->size();
  }
  EXPECT_TRUE(world.eventually([&] { return world.chain().applied >= written; }));
  const double handed_over = handed_over_by(world, "o6");
  EXPECT_GT(handed_over, 0);
  EXPECT_LT(handed_over, bytes / 10);
}

// o1 has just begun a catch-up when the diode turns to o2.
void turn_to_another_node(World& world) {
  world.link().divert = [&](const SharedBytes& file) { world.deliver(file, "o1"); };
  world.run_for(3s);
  world.link().loss = 1;
  world.run_for(18s);
  world.link().loss = 0;
  world.run_for(300ms);
  world.link().divert = [&](const SharedBytes& file) { world.deliver(file, "o2"); };
}

// Null unless `message` is such a request.
template <class Request>
std::optional<Request> request_in(std::string_view channel, std::string_view message) {
  if (channel != "office-files" || message.front() != Request::kId) return std::nullopt;
  return tagged::decode<Request>(message.substr(1 + sizeof(uint64_t))).value();
}

TEST(HandOver, WhatWasKeptForWantOfAnAnswerIsPassedOnOnlyOnce) {
  World world({.nodes = 3});
  world.plant().rows_per_tick = 100;
  turn_to_another_node(world);
  world.link().loss = 0.7;
  std::multiset<std::string> passed;
  world.network.tap = [&](std::string_view channel, std::string& message) {
    if (request_in<HandedFile>(channel, message)) return message.clear();
    const HandedWork work = request_in<HandedWork>(channel, message).value_or(HandedWork{});
    for (const Packet& packet : work.unfinished.packets)
      passed.insert(tagged::encode(packet.label));
  };
  EXPECT_TRUE(world.catches_up());
  EXPECT_GT(passed.size(), 10);
  EXPECT_EQ(passed.size(), std::set(passed.begin(), passed.end()).size());
}

TEST(HandOver, ItKeepsUpWithALinkThatBringsMegabytesInARoundTrip) {
  World world({.nodes = 3});
  world.plant().rows_per_tick = 40'000;
  turn_to_another_node(world);
  world.plant().rows_per_tick = 1;
  world.network.faults.delay_min = world.network.faults.delay_max = 50ms;
  uint64_t handed_bytes = 0;
  uint64_t passed_bytes = 0;
  world.network.tap = [&](std::string_view channel, const std::string& message) {
    if (request_in<HandedFile>(channel, message)) handed_bytes += message.size();
    if (request_in<HandedWork>(channel, message)) passed_bytes += message.size();
  };
  EXPECT_TRUE(world.catches_up());
  EXPECT_GT(handed_bytes, 30'000'000);
  EXPECT_LT(passed_bytes, handed_bytes / 10);
}

}  // namespace
}  // namespace weir::office
