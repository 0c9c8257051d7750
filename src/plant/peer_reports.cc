#include "plant/peer_reports.h"

#include "base/tagged.h"

namespace weir {
namespace {

constexpr std::string_view kChannel = "plant";

}  // namespace

PeerReports::PeerReports(Environment environment, std::vector<NodeName> peers,
                         std::function<bool(const NodeName&, const NodeReport&)> heard,
                         NodeName log_node)
    : environment_(environment),
      peers_(std::move(peers)),
      log_node_(std::move(log_node)),
      started_at_(environment.runtime.now()) {
  for (const NodeName& peer : peers_) heard_[peer].at = started_at_;
  const auto receive = [this, heard = std::move(heard)](const NodeName& from,
                                                        const std::string& message) {
    Result<NodeReport> report = tagged::decode<NodeReport>(message);
    if (report.ok() && from == log_node_ && heard(from, *report)) {
      log_node_heard_ = {.at = environment_.runtime.now(), .report = *report};
    }
    if (!report.ok() || !heard_.contains(from) || !heard(from, *report)) return;
    Heard& peer = heard_[from];
    if (report->reads || fresh(from) == nullptr) peer.read_at = environment_.runtime.now();
    peer.at = peer.at_by_url[report->url] = environment_.runtime.now();
    peer.report = *std::move(report);
    for (const std::string& hash : peer.report->revoked) learn_revocation_(hash);
    knows_revocations_ =
        knows_revocations_ || peer.report->knows_revocations ||
        std::ranges::all_of(heard_, [](const auto& one) { return one.second.report.has_value(); });
  };
  environment_.transport.listen(kChannel, lifetime_.guard(receive));
}

void PeerReports::share_revocations(std::function<std::vector<std::string>()> own,
                                    std::function<void(const std::string&)> learn) {
  own_revocations_ = std::move(own);
  learn_revocation_ = std::move(learn);
}

void PeerReports::await_revocations(Task done, Duration waited) {
  constexpr Duration kStep = 20ms;
  knows_revocations_ = knows_revocations_ || waited >= kFreshFor;
  if (knows_revocations_) return done();
  environment_.runtime.after(
      kStep, lifetime_.guard([this, done = std::move(done), waited = waited + kStep]() mutable {
        await_revocations(std::move(done), waited);
      }));
}

void PeerReports::broadcast(NodeReport own) {
  if (own_revocations_) own.revoked = own_revocations_();
  own.knows_revocations = knows_revocations_;
  own.stamp = {run_, environment_.runtime.now()};
  for (const auto& [peer, heard] : heard_) {
    if (heard.report) own.echoes[peer] = heard.report->stamp;
  }
  const std::string message = tagged::encode(own);
  for (const NodeName& peer : peers_) environment_.transport.send(peer, kChannel, message);
  if (!log_node_.empty()) environment_.transport.send(log_node_, kChannel, message);
}

const NodeReport* PeerReports::of_log_node() const {
  const bool is_fresh = environment_.runtime.now() - log_node_heard_.at <= kFreshFor;
  return is_fresh && log_node_heard_.report ? &*log_node_heard_.report : nullptr;
}

const NodeReport* PeerReports::last(const NodeName& peer) const {
  const auto heard = heard_.find(peer);
  return heard == heard_.end() || !heard->second.report ? nullptr : &*heard->second.report;
}

const NodeReport* PeerReports::fresh(const NodeName& peer) const {
  const NodeReport* report = last(peer);
  return report != nullptr && silence(peer) <= kFreshFor ? report : nullptr;
}

const NodeReport* PeerReports::current(const NodeName& peer) const {
  const NodeReport* report = fresh(peer);
  if (report == nullptr) return nullptr;
  const auto echo = report->echoes.find(environment_.transport.self());
  const bool is_current = echo != report->echoes.end() && echo->second.run == run_ &&
                          environment_.runtime.now() - echo->second.at < kFreshFor;
  return is_current ? report : nullptr;
}

bool PeerReports::is_awaited(const NodeName& peer) const {
  return fresh(peer) == nullptr && silence(peer) <= kFreshFor;
}

bool PeerReports::has_read_lately(const NodeName& peer) const {
  return environment_.runtime.now() - heard_.at(peer).read_at < 5s;
}

bool PeerReports::all_deny(bool NodeReport::* flag) const {
  bool heard = false;
  for (const NodeName& peer : peers_) {
    const NodeReport* report = fresh(peer);
    if (report != nullptr && report->*flag) return false;
    heard = heard || report != nullptr;
  }
  return heard;
}

const NodeName* PeerReports::holder_of_seal(Position last) const {
  for (const NodeName& peer : peers_) {
    const NodeReport* report = fresh(peer);
    if (report == nullptr || report->role == LogRole::gated || report->role == LogRole::stopped) {
      continue;  // it may have another history
    }
    if (report->floor.position < last && last <= report->sealed) return &peer;
  }
  return nullptr;
}

bool PeerReports::has_dropped_seal(Position last) const {
  return holder_of_seal(last) == nullptr && std::ranges::any_of(peers_, [&](const NodeName& peer) {
           return fresh(peer) != nullptr && fresh(peer)->floor.position >= last;
         });
}

bool PeerReports::has_listened() const {
  return environment_.runtime.now() - started_at_ > kFreshFor ||
         std::ranges::all_of(peers_, [this](const NodeName& peer) {
           const NodeReport* report = fresh(peer);
           return report != nullptr && report->role != LogRole::gated;
         });
}

std::optional<Sightings> PeerReports::sightings() const {
  const Duration since = environment_.runtime.now() - kFreshFor;
  if (started_at_ >= since) return std::nullopt;
  Sightings sightings;
  for (const auto& [peer, heard] : heard_) {
    for (const auto& [url, heard_at] : heard.at_by_url) {
      if (heard_at >= since) sightings[peer].push_back(url);
    }
  }
  return sightings;
}

Status PeerReports::check_only_at(const NodeName& peer, const std::string& url) const {
  const auto check = [&](std::optional<Sightings> seen) -> Status {
    if (!seen) return refused("{} may be running; try again in 3 s", peer);
    for (const std::string& other_url : (*seen)[peer]) {
      if (other_url == url) continue;
      return refused("{} is running at {}; stop it, and try again in 3 s", peer, other_url);
    }
    return ok();
  };
  WEIR_TRY(check(sightings()));
  for (const NodeName& witness : peers_) {
    if (witness == peer) continue;
    if (fresh(witness) == nullptr) {
      return refused("{} may be running, and {} cannot be asked; bring that node back first", peer,
                     witness);
    }
    WEIR_TRY(check(fresh(witness)->sightings));
  }
  return ok();
}

Duration PeerReports::silence(const NodeName& peer) const {
  return environment_.runtime.now() - heard_.at(peer).at;
}

}  // namespace weir
