#include "office/door/deliveries.h"

#include <algorithm>
#include <deque>

namespace weir::office {
namespace {

constexpr Duration kBacklogEndsAfter = 10s;
constexpr Duration kBusyAfter = 2s;
// Once one replica has a span, the second is late if it takes this much longer.
constexpr Duration kSpareAfterMin = 2s;
constexpr int kSpareAfterTimes = 3;
constexpr double kFarFasterTimes = 3;

}  // namespace

struct Deliveries::Delivery {
  std::shared_ptr<const Parcel> parcel;
  Done done;  // null once it is settled
  Placement placement;
  Duration began{};
  std::set<NodeName> awaited;
  std::deque<NodeName> spares;
  size_t copies = 0;
  size_t unanswered = 0;
  bool is_backlog = false;
  bool is_kept = false;  // by some holder, or is about to be
  Status failure;
};

ChainPeers Deliveries::peers_of(const std::string& source) const {
  return {environment_.transport.self(), source, directory_.sources.at(source).placement, roster_};
}

bool Deliveries::has_backlog(const std::string& source) const {
  const auto chain = chains_.find(source);
  return chain != chains_.end() &&
         (now() < chain->second.backlog_at + kBacklogEndsAfter || is_busy(source));
}

bool Deliveries::is_busy(const std::string& source) const {
  const auto chain = chains_.find(source);
  return chain != chains_.end() && chain->second.under_way > 0 &&
         now() - chain->second.busy_since >= kBusyAfter;
}

Duration Deliveries::unanswered_at(const std::string& source) const {
  return chains_.contains(source) ? chains_.at(source).unanswered_at : Duration::min();
}

std::vector<NodeName> Deliveries::ranked_takers(const std::string& source) const {
  std::map<NodeName, Duration> failed_at;
  if (has_backlog(source)) failed_at = chains_.at(source).failed_at;
  std::vector<NodeName> nodes = takers_of(peers_of(source), directory_.sources.at(source));
  std::ranges::stable_sort(nodes, {}, [&](const NodeName& node) {
    return std::pair(!roster_.is_open(node, source),
                     failed_at.contains(node) ? failed_at.at(node) : Duration::min());
  });
  return nodes;
}

std::vector<NodeName> Deliveries::fed(const std::string& source) const {
  const Placement& placement = directory_.sources.at(source).placement;
  std::vector<NodeName> nodes = ranked_takers(source);
  std::erase_if(nodes, [&](const NodeName& node) { return !placement.is_replica(node); });
  nodes.resize(std::min(nodes.size(), placement.majority()));
  return nodes;
}

void Deliveries::deliver(Parcel parcel, Done done) {
  const SourceRecord& record = directory_.sources.at(parcel.source);
  const auto delivery = std::make_shared<Delivery>(Delivery{
      std::make_shared<const Parcel>(std::move(parcel)), std::move(done), record.placement, now()});
  const std::string& source = delivery->parcel->source;
  const SpanId& span = delivery->parcel->of.span;
  Chain& chain = chains_[source];
  if (!has_backlog(source)) chain.failed_at.clear();
  if (chain.under_way++ == 0) chain.busy_since = now();
  const std::vector<NodeName> first = fed(source);
  for (const NodeName& node : ranked_takers(source)) {
    // No peer can give a replica the file for rows that it has. Its report may not show the last.
    const gateway::Stock own = stock_on(node, peers_of(source), record);
    const bool is_new = span.kind == SpanKind::live || own.by_hash ||
                        own.rows.covers({span.range.after, span.range.after + 1});
    if (!is_new) chain.backlog_at = now();
    delivery->is_backlog |= !is_new;
    if (is_new || std::ranges::count(first, node) > 0) {
      send_to(node, delivery);
    } else if (record.placement.is_replica(node)) {
      delivery->spares.push_back(node);
    }
  }
  delivery->failure = unavailable("no replica of {} is up", source);
  settle(*delivery);
}

void Deliveries::send_to(const NodeName& node, const DeliveryPtr& delivery) {
  delivery->awaited.insert(node);
  const Parcel& parcel = *delivery->parcel;
  std::optional<std::multiset<Range>::iterator> listed;
  if (delivery->is_backlog) {
    listed = chains_[parcel.source].coming[node].insert(parcel.of.span.range);
    tell_coming(parcel.source, node);
  }
  sender_to(node).send(delivery->parcel, [=, this](const Result<Holding>& answer) {
    if (listed) {
      chains_[delivery->parcel->source].coming[node].erase(*listed);
      tell_coming(delivery->parcel->source, node);
    }
    answered(node, delivery, answer);
  });
}

PieceSender& Deliveries::sender_to(const NodeName& node) {
  return senders_.try_emplace(node, environment_, pieces_, node).first->second;
}

void Deliveries::tell_coming(const std::string& source, const NodeName& node) {
  const std::multiset<Range>& ranges = chains_[source].coming[node];
  const Tidings tidings{.coming = {{source, {ranges.begin(), ranges.end()}}}};
  environment_.transport.send(node, kTidingsChannel, tagged::encode(tidings));
}

void Deliveries::watch_second(const DeliveryPtr& delivery, Duration period) {
  std::map<NodeName, uint64_t> taken_before;
  for (const NodeName& node : delivery->awaited) taken_before[node] = sender_to(node).taken_bytes();
  environment_.runtime.after(period, [=, this, weak = std::weak_ptr(delivery)] {
    const DeliveryPtr late = weak.lock();
    if (!late || !late->done || late->spares.empty()) return;
    const PieceSender& spare = sender_to(late->spares.front());
    // One span shows how fast the third is, and it needs that one anyway.
    bool is_spare_needed = !spare.bytes_per_s() && spare.is_idle();
    for (const auto& [node, before] : taken_before) {
      const auto taken = static_cast<double>(sender_to(node).taken_bytes() - before);
      if (late->awaited.contains(node) &&
          kFarFasterTimes * taken <= spare.bytes_per_s().value_or(0) * to_seconds(period)) {
        chains_[late->parcel->source].failed_at[node] = now();
        is_spare_needed = true;
      }
    }
    is_spare_needed ? send_to_spare(late) : watch_second(late, period);
  });
}

void Deliveries::send_to_spare(const DeliveryPtr& delivery) {
  if (!delivery->done || delivery->spares.empty()) return;
  send_to(delivery->spares.front(), delivery);
  delivery->spares.pop_front();
}

void Deliveries::answered(const NodeName& node, const DeliveryPtr& delivery,
                          const Result<Holding>& answer) {
  delivery->awaited.erase(node);
  delivery->is_kept |= answer.ok();
  if (!answer.ok()) {
    delivery->failure = answer.status();
    Chain& chain = chains_[delivery->parcel->source];
    chain.failed_at[node] = now();
    const bool timed_out = !delivery->parcel->file &&
                           now() - delivery->began >= PieceSender::kPatienceMin &&
                           roster_.is_up(node);
    if (timed_out && ++delivery->unanswered >= delivery->placement.majority())
      chain.unanswered_at = now();
  }
  if (!answer.ok() || *answer != Holding::has) {
    send_to_spare(delivery);
  } else if (delivery->placement.is_replica(node) && ++delivery->copies == 1 &&
             !delivery->spares.empty()) {
    watch_second(delivery, std::max(kSpareAfterMin, kSpareAfterTimes * (now() - delivery->began)));
  }
  settle(*delivery);
}

void Deliveries::settle(Delivery& delivery) {
  const bool is_safe = delivery.copies >= delivery.placement.majority();
  if (!delivery.done || (!is_safe && !delivery.awaited.empty())) return;
  // The caller may put its next span at once, and that is no pause.
  Chain& chain = chains_[delivery.parcel->source];
  environment_.runtime.after(Roster::kReportEvery, [&chain] { --chain.under_way; });
  Done done = std::exchange(delivery.done, nullptr);
  if (!delivery.is_kept) return done(delivery.failure);
  done(is_safe ? gateway::Need::has : gateway::Need::later);
}

void Deliveries::tick() {
  for (auto& [source, chain] : chains_) {
    std::erase_if(chain.coming, [](const auto& to_node) { return to_node.second.empty(); });
    for (const auto& [node, ranges] : chain.coming) tell_coming(source, node);
  }
  for (auto& [node, sender] : senders_) {
    if (!roster_.is_up(node)) sender.give_up(unavailable("{} is down", node));
    sender.limit(roster_.room_of(node).now);
  }
}

}  // namespace weir::office
