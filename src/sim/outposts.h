// The real gateways between the diodes and the office, and all that can go wrong with them. No
// promise may rest on one, so any of them may fail in any way at once.
#pragma once

#include <list>

#include "gateway/node/gateway.h"
#include "gateway/wan/test_line.h"
#include "sim/liar.h"
#include "sim/office_node.h"

namespace weir::sim {

class Outposts {
 public:
  // Makes one gateway, or two. `office` must outlive this.
  Outposts(Run& run, const std::vector<std::unique_ptr<OfficeNode>>& office);
  ~Outposts();

  // To each gateway that runs.
  void deliver(const SharedBytes& file);
  void strike();
  // Takes snapshots of their disks, and restarts some of what is down.
  void tend();
  // Ends every fault. A gateway that has lied is restarted.
  void heal();
  bool have_had_rot() const { return rotten_; }
  bool have_lost_a_disk() const { return lost_a_disk_; }
  std::string describe() const;

 private:
  struct Outpost {
    Outpost(fake::Network& network, const std::string& name) : machine(network, name) {}

    fake::Machine machine;
    std::list<gateway::TestLine> wans;  // one for each start, since a line keeps its callers
    std::optional<gateway::Gateway> process;
    std::optional<Liar> liar;
    fake::Disk::Image snapshot;
  };

  void start(Outpost& outpost);
  static void crash(Outpost& outpost, bool power_cut);
  static void mend(Outpost& outpost);

  Run& run_;
  const std::vector<std::unique_ptr<OfficeNode>>& office_;
  fake::Network network_;
  gateway::GatewayOptions options_{.data_folder = "/data", .solver_threads = 3};
  std::list<Outpost> outposts_;
  bool rotten_ = false;
  bool lost_a_disk_ = false;
};

}  // namespace weir::sim
