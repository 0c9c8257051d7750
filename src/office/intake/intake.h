// The gateway inside an office node. It takes any chain's diode files, solves them, and gives the
// spans to this node's own door. Being busy makes it slower, but drops nothing.
#pragma once

#include "compat/office/old_queues.h"
#include "gateway/reception/reception.h"
#include "gateway/wan/door_server.h"
#include "office/cluster/options.h"
#include "office/intake/diode_queues.h"
#include "office/intake/diode_turns.h"
#include "office/intake/exports.h"
#include "office/intake/hand_over.h"
#include "office/intake/listing_watch.h"

namespace weir::office {

using gateway::Receipt;

// The alarm of a node that has given up its chains, but may have the only copy of some data.
inline constexpr std::string_view kDrainWaits = "drain_waits";

class Intake {
 public:
  // It moves what release 0.3 left on the disk, so call it before the loop runs.
  Intake(Environment environment, const OfficeOptions& options, const Roster& roster,
         gateway::Door& door, transfer::Fetcher& fetcher, Exports::AskReplica ask_replica);

  // `directory` must stay until the next call.
  void adopt(const Directory& directory);
  void start();
  void tick();
  void take(gateway::Offer offer) { reception_.take(std::move(offer)); }
  // For the gateways on other machines.
  gateway::DoorServer& door_server() { return door_server_; }

  const gateway::Reception& reception() const { return reception_; }
  const gateway::Engine& engine() const { return engine_; }
  std::set<std::string> solved_sources() const { return hand_over_.claimed_sources(); }
  Room room() const { return diodes_.room(); }
  // The sources of which it has data that no replica has taken, and whatever else it may have.
  std::set<std::string> undelivered() const;
  std::vector<Alarm> alarms() const;
  void report(Metrics& metrics) const;

 private:
  bool knows_keys(const SourceRecord& record) const;
  // Whether the chain's spans can be given to the door now.
  bool is_ready(const std::string& source) const;
  bool is_cut_off_from(const std::string& source) const;
  std::optional<Alarm> drain_alarm() const;
  Result<const Keyring*> keys_for_gateways() const;
  void route(const gateway::UploadPtr& upload);

  ListingWatch listings_;
  Environment environment_;  // whose disk is that
  const Roster& roster_;
  gateway::Door& door_;
  const Directory* directory_ = nullptr;
  gateway::Reception reception_;
  gateway::Engine engine_;
  gateway::DoorServer door_server_;
  HandOver hand_over_;
  Exports exports_;
  OldQueues old_queues_;
  DiodeQueues diodes_;
  DiodeTurns turns_{environment_.transport.self(), roster_};
  std::optional<std::pair<Duration, std::string>> last_cut_off_;
};

}  // namespace weir::office
