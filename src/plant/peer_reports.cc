#include "plant/peer_reports.h"

#include "base/wire.h"

namespace weir {
namespace {

constexpr std::string_view kChannel = "plant";
constexpr Duration kFreshFor = 3s;

}  // namespace

PeerReports::PeerReports(Environment environment, std::vector<NodeName> peers,
                         std::function<void(const NodeReport&)> heard)
    : environment_(environment), peers_(std::move(peers)) {
  for (const NodeName& peer : peers_) heard_[peer].at = environment_.runtime.now();
  const auto receive = [this, heard = std::move(heard)](const NodeName& from,
                                                        const std::string& message) {
    Result<NodeReport> report = wire::decode<NodeReport>(message);
    if (!report.ok() || !heard_.contains(from)) return;
    heard_[from] = {environment_.runtime.now(), *std::move(report)};
    heard(*heard_[from].report);
  };
  environment_.transport.listen(kChannel, lifetime_.guard(receive));
}

void PeerReports::broadcast(const NodeReport& own) {
  const std::string message = wire::encode(own);
  for (const NodeName& peer : peers_) environment_.transport.send(peer, kChannel, message);
}

const NodeReport* PeerReports::fresh(const NodeName& peer) const {
  const auto heard = heard_.find(peer);
  if (heard == heard_.end() || !heard->second.report || silence(peer) > kFreshFor) return nullptr;
  return &*heard->second.report;
}

bool PeerReports::may_be_running(const NodeName& peer) const { return silence(peer) <= kFreshFor; }

Duration PeerReports::silence(const NodeName& peer) const {
  return environment_.runtime.now() - heard_.at(peer).at;
}

}  // namespace weir
