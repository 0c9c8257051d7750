// Where gateways, near or far, hand an office what has crossed a diode (docs/internals/door.md).
// Each node has one. It checks every signature against the office's own keys, and passes heads and
// spans on to the chain's replicas. It keeps nothing, so a gateway may turn to another at any time.
#pragma once

#include "base/metrics.h"
#include "office/door/deliveries.h"
#include "office/door/source_keys.h"
#include "office/door/window_fetch.h"

namespace weir::office {

// Lives on the loop, as long as its node. All that it is given must outlive it.
class OfficeDoor final : public gateway::Door {
 public:
  OfficeDoor(Environment environment, DoorCalls& calls, const Directory& directory,
             const Roster& roster);

  // Call it as soon as the directory has changed.
  void adopt();
  void tick();
  // As PathWatch::is_choked.
  void set_choked(bool is_choked) { is_choked_ = is_choked; }

  std::vector<std::string> sources() const override;
  const gateway::Stock* stock(const std::string& source) const override;
  void hear(gateway::Arrival arrival, const FileHead* checked) override;
  void note(const std::string& source, gateway::Progress progress) override;
  void ask(const std::string& source, std::vector<SpanQuestion> spans,
           Callback<Result<std::vector<gateway::Need>>> done) override;
  Status check(const std::string& source, const SpanProof& proof) override;
  void put(const std::string& source, gateway::LiveSpan span, gateway::Checked checked,
           Deliveries::Done done) override;
  void put(const std::string& source, SpanProof proof, std::string path, gateway::Checked checked,
           Deliveries::Done done) override;
  void fetch(const std::string& source, SpanId span, std::string path,
             Callback<Status> done) override;

  // The sources whose fresh heads have come to this node in the last moments.
  std::set<std::string> landing_sources() const;
  std::vector<Alarm> alarms() const;
  void report(Metrics& metrics) const;

 private:
  using Keys = std::shared_ptr<const SourceKeys>;
  struct Chain {
    Keys keys;
    mutable std::optional<gateway::Stock> stock;  // of this tick
    Position first_head{UINT64_MAX};              // of the fresh ones, since this process began
    Duration landed_at = Duration::min();
    Duration unanswered_at = Duration::min();  // a question, by most of the replicas that are up
  };
  struct Poll;

  Duration now() const { return environment_.runtime.now(); }
  ChainPeers peers_of(const std::string& source) const;
  // `unavailable` unless this node can take the chain's spans, and would know of a revocation.
  Result<Keys> keys_of(const std::string& source) const;
  Status check_keys_stand(const std::string& source, const Keys& keys) const;
  void pass_on(const HeardFile& file);
  Tidings& tidings_for(const NodeName& node);
  void conclude(Poll& poll);
  void check_and_deliver(const std::string& source, const Lane& lane,
                         absl::AnyInvocable<Result<Parcel>(const SourceKeys&)> check,
                         Deliveries::Done done);
  void note_refusal(std::string why);

  Environment environment_;
  const Directory& directory_;
  const Roster& roster_;
  DoorCalls& calls_;
  Deliveries deliveries_;
  WindowFetches window_fetches_;
  bool is_choked_ = false;
  std::map<std::string, Chain> chains_;
  std::map<NodeName, Tidings> unsent_;
  Duration tidings_sent_at_{};
  uint64_t puts_ = 0;
  uint64_t passed_bytes_ = 0;
  uint64_t refusals_ = 0;
  std::optional<std::pair<Duration, std::string>> last_refusal_;
};

}  // namespace weir::office
