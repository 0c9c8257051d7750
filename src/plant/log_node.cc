#include "plant/log_node.h"

#include "base/version.h"
#include "plant/possible_loss.h"

namespace weir {
namespace {

ReplicatedLog::Options log_options_of(const LogNode::Options& options) {
  ReplicatedLog::Options log = options.log;
  log.folder = options.folder + "/log";
  return log;
}

}  // namespace

LogNode::LogNode(Environment environment, const Options& options)
    : environment_(environment),
      file_(environment, options.folder + "/known", {"WEIRLOGN", 1}),
      known_(file_.load()),
      addresses_(environment, options.folder + "/addresses", options.peer_urls),
      reports_(environment, options.log.voters, std::bind_front(&LogNode::hear, this)),
      log_(environment, log_options_of(options), *this),
      certificate_end_day_(options.certificate_end_day) {}

void LogNode::start() {
  follow_replacements();
  log_.start({});
  keep_house();
}

void LogNode::catch_up(LogMark target, const std::vector<NodeName>& /*peers*/,
                       Callback<Result<LogMark>> done) {
  applied_ = target.position;
  done(target);
}

Announcement LogNode::announce(const Tidings& tidings, Duration log_time) {
  if (!tidings.after_loss) return {};
  return {.payloads = {*encode_entry(possible_loss_of_two_disks(log_.last_wall_ns(), log_time))}};
}

bool LogNode::hear(const NodeName& peer, const NodeReport& report) {
  const bool is_stranger =
      report.lineage != 0 && known_.lineage != 0 && report.lineage != known_.lineage;
  if (is_stranger || report.registers.replaced_at(peer) < known_.addresses.replaced_at(peer)) {
    return false;
  }
  const auto stamp = report.log_stamps.find(environment_.transport.self());
  if (stamp != report.log_stamps.end()) log_.hear_stamp(peer, stamp->second);
  bool is_news = !known_.addresses.merge(report.registers.addresses()).empty();
  if (known_.lineage == 0 && report.lineage != 0 && log_.role() == LogRole::follower &&
      log_.status().leader == peer) {
    known_.lineage = report.lineage;
    is_news = true;
  }
  if (is_news) {
    follow_replacements();
    file_.save(known_);
  }
  return true;
}

void LogNode::follow_replacements() {
  for (const auto& [name, value] : known_.addresses.values) {
    const NodeName node = name.substr(kPeerPrefix.size());
    addresses_.replaced(node, value.position, value.bytes);
    log_.note_replaced(node, value.position);
  }
}

void LogNode::keep_house() {
  NodeReport own{.version = std::string(version()),
                 .lineage = known_.lineage,
                 .role = log_.role(),
                 .registers = known_.addresses,
                 .formats = format_levels(),
                 .certificate_end_day = certificate_end_day_};
  // The others raise the rest themselves.
  std::ranges::copy_if(log_.status().alarms, std::back_inserter(own.alarms), [](const Alarm& one) {
    return one.code == "log_diverged" || one.code == "log_disk_failing";
  });
  std::vector<Position> sealed;
  for (const NodeName& peer : reports_.peers()) {
    own.log_stamps[peer] = log_.stamp_for(peer);
    if (const NodeReport* report = reports_.fresh(peer)) sealed.push_back(report->sealed);
  }
  reports_.broadcast(std::move(own));
  // Until two nodes have an entry in a file, this copy may be needed in place of a lost one.
  std::ranges::sort(sealed, std::greater());
  if (sealed.size() >= 2) log_.trim(std::min(sealed[1], applied_));
  environment_.runtime.after(PeerReports::kInterval, lifetime_.guard([this] { keep_house(); }));
}

}  // namespace weir
