// A gateway on a simulated machine of its own, between a test's plants and its offices.
#pragma once

#include "gateway/node/gateway.h"
#include "gateway/wan/test_line.h"
#include "office/test_world.h"

namespace weir::office {

class TestGateway {
 public:
  explicit TestGateway(World& world, const std::string& name = "g1",
                       gateway::GatewayOptions options = {})
      : machine(world.network, name), world_(world), options_(std::move(options)) {
    options_.data_folder = "/data";
    std::vector<std::string> urls;
    const std::vector<NodeName> nodes = world.up();
    urls.reserve(nodes.size());
    for (const NodeName& node : nodes) urls.push_back(World::peer(node).http);
    add_office("main", urls, [&world, nodes](size_t index, auto use) {
      if (!world.is_up(nodes[index])) return false;
      world.machine(nodes[index])
          .post([&office = world.office(nodes[index]), use = std::move(use)]() mutable {
            use(office.door_server());
          });
      return true;
    });
  }

  // Restarts it.
  void add_office(const std::string& name, const std::vector<std::string>& urls,
                  const gateway::TestLine::Reach& reach) {
    lines_.try_emplace(name, world_.scheduler, machine, machine.self(), urls, reach);
    crash();
    start();
  }
  void start() {
    std::map<std::string, gateway::Line*> lines;
    for (auto& [name, line] : lines_) lines[name] = &line;
    node_.emplace(machine.environment(), options_, lines);
  }
  void crash() {
    machine.lose_power();
    node_.reset();
    machine.kill();
  }

  void take(const SharedBytes& file) {
    if (node_) machine.post([this, file] { node_->take({.file = file}); });
  }
  void take_files_of(const std::string& source = "s01") {
    world_.link(source).divert = [this](const SharedBytes& file) { take(file); };
  }

  gateway::Gateway& node() { return *node_; }
  gateway::TestLine& wan(const std::string& office = "main") { return lines_.at(office); }
  const gateway::Chain& chain(const std::string& source = "s01") {
    return node_->engine().chains().at(source);
  }
  std::vector<std::string> alarm_codes() {
    std::vector<std::string> codes;
    for (const auto& [subject, alarm] : node_->alarms()) codes.push_back(alarm.code);
    return codes;
  }

  fake::Machine machine;

 private:
  World& world_;
  gateway::GatewayOptions options_;
  std::map<std::string, gateway::TestLine> lines_;
  std::optional<gateway::Gateway> node_;
};

constexpr Duration kTenBudgets = 10 * kSmallBudget.outage;

class ThroughAGateway : public testing::Test {
 protected:
  explicit ThroughAGateway(const gateway::GatewayOptions& options = {},
                           World::Options world = {.nodes = 3})
      : world_(std::move(world)), gateway_(world_, "g1", options) {
    gateway_.take_files_of();
    world_.plant().rows_per_tick = 200;
    world_.run_for(5s);
  }

  void stop_office_for(Duration length) {
    for (const NodeName& node : nodes_) world_.crash(node);
    world_.run_for(length);
  }
  void start_office() {
    for (const NodeName& node : nodes_) world_.start(node);
  }
  void blind_for(Duration length) {
    world_.link().loss = 1;
    world_.run_for(length);
    world_.link().loss = 0;
  }
  // Nothing more crosses, so whatever the office gets from now on, the gateway had kept.
  Position end_link() {
    const Position written = world_.plant().store().position();
    world_.run_for(1s);
    world_.link().loss = 1;
    return written;
  }
  bool comes_to_show(Position position, Duration limit = 30s) {
    const auto shows = [&] {
      const Result<PinnedSource> read = world_.read();
      return read.ok() && read->snapshot->position() >= position;
    };
    return world_.eventually(shows, limit);
  }
  NodeName node_in_use() {
    return gateway_.node().status().chains.at("s01").offices.at("main").node.substr(
        std::size("http://") - 1);
  }
  uint64_t waiting_bytes() { return gateway_.chain().couriers().front().waiting_bytes(); }

  World world_;
  const std::vector<NodeName> nodes_ = world_.up();
  TestGateway gateway_;
};

// What is older than the window then comes only from the gateway, or by a resend.
class ThroughAGatewayWithoutATail : public ThroughAGateway {
 protected:
  explicit ThroughAGatewayWithoutATail(const gateway::GatewayOptions& options = {})
      : ThroughAGateway(options, {.nodes = 3, .budget = kWithoutATail}) {}
};

}  // namespace weir::office
