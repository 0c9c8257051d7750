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

}  // namespace weir::office
