// Where a demo's nodes live: their folders, ports and commands.
//
//     DIR/  cluster.json  ports.json  demo.token
//     DIR/s01/plant1/  weir.toml  weir.log  data/  outbox/     (also plant2, plant3, relay and
//     gateway) DIR/office/office1/  weir.toml  weir.log  data/          (to office6; also in
//     DIR/second_office)
#pragma once

#include <boost/json/object.hpp>
#include <optional>
#include <string>
#include <vector>

#include "demo/ports.h"

namespace weir {

struct DemoNode {
  std::string folder;
  std::string http;
  std::string pg;  // office nodes only
  std::vector<std::string> command;
  int pid = 0;

  std::string log_path() const { return folder + "/weir.log"; }
};

struct DemoSubstation {
  std::string name;
  std::vector<DemoNode> nodes;
  std::vector<DemoNode> relays;  // one for each diode
  std::optional<DemoNode> gateway;
};

// What a demo is made of, which is fixed when its folder is first used.
struct DemoShape {
  size_t substations = 0;  // zero is the default, here and for `diodes`
  size_t diodes = 0;
  bool udp = false;
  bool gateways = false;
  bool second_office = false;  // only with gateways

  // As on the command line.
  std::string options() const;
  bool operator==(const DemoShape&) const = default;
};

struct DemoLayout {
  DemoShape shape;
  std::string token;
  std::vector<DemoSubstation> substations;
  std::vector<DemoNode> office;
  std::vector<DemoNode> second_office;

  std::vector<DemoNode*> all_nodes();
  // What cluster.json holds.
  boost::json::object to_json() const;
};

// Writes the sites into `folder`, an absolute path, or finds those of an earlier run there.
// What `shape` leaves open is as in that run. `overrides` (KEY=VALUE) go into every command, and
// are not stored.
Result<DemoLayout> open_layout(const std::string& folder, const DemoShape& shape,
                               const std::vector<std::string>& overrides, PortReservation& ports);

}  // namespace weir
