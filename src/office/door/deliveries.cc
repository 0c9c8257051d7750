#include "office/door/deliveries.h"

#include <algorithm>

#include "gateway/span_item.h"

namespace weir::office {
namespace {

constexpr Duration kBacklogEndsAfter = 10s;
constexpr Duration kBusyAfter = 2s;
constexpr Duration kAnswerWithin = 2s;
static_assert(SpanOffer::kAnsweredWithin < kAnswerWithin);
constexpr int kAttemptsMax = 3;
// A replica that is still fetching after this long goes on by itself.
constexpr Duration kPatience = 1min;

}  // namespace

struct Deliveries::Delivery {
  Parcel parcel;
  Done done;  // null once it is settled
  Placement placement;
  Duration began{};
  std::optional<decltype(Chain::lent)::iterator> loan;
  size_t awaited = 0;
  size_t copies = 0;
  size_t unanswered = 0;
  bool is_kept = false;  // by some holder, or is about to be
  Status failure;
};

Deliveries::Deliveries(Environment environment, DoorCalls& calls, const Directory& directory,
                       const Roster& roster)
    : environment_(environment), calls_(calls), directory_(directory), roster_(roster) {
  gateway::lend_spans(calls.port.lender(),
                      [this](const NodeName&, const std::string& source, const SpanId& span,
                             uint64_t) -> Result<transfer::Opener> {
                        const auto chain = chains_.find(source);
                        if (chain == chains_.end() || !chain->second.lent.contains(span))
                          return not_found("that span is not at this door");
                        return transfer::opener_of(chain->second.lent.find(span)->second);
                      });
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

void Deliveries::deliver(Parcel parcel, Done done) {
  const SourceRecord& record = directory_.sources.at(parcel.source);
  const auto delivery = std::make_shared<Delivery>(
      Delivery{std::move(parcel), std::move(done), record.placement, now()});
  const std::string& source = delivery->parcel.source;
  const SpanId& span = delivery->parcel.of.span;
  const ChainPeers peers{environment_.transport.self(), source, record.placement, roster_};
  Chain& chain = chains_[source];
  if (chain.under_way++ == 0) chain.busy_since = now();
  if (delivery->parcel.file) delivery->loan = chain.lent.emplace(span, delivery->parcel.file);
  for (const NodeName& node : takers_of(peers, record)) {
    // A node that is joining copies a backlog with all else that it lacks, but no peer offers it
    // the file for rows that it has. Its report may not show the last of those.
    const gateway::Stock own = stock_on(node, peers, record);
    const bool is_new = span.kind == SpanKind::live || own.by_hash ||
                        own.rows.covers({span.range.after, span.range.after + 1});
    if (!is_new) chain.backlog_at = now();
    if (!is_new && !record.placement.is_replica(node)) continue;
    ++delivery->awaited;
    send_to(node, delivery, 1);
  }
  delivery->failure = unavailable("no replica of {} is up", source);
  settle(*delivery);
}

void Deliveries::send_to(const NodeName& node, const DeliveryPtr& delivery, int attempt) {
  const Parcel& parcel = delivery->parcel;
  auto take_answer = std::bind_front(&Deliveries::answered, this, node, delivery);
  if (!parcel.file) {
    return calls_.live.call(node, LivePut{parcel.source, parcel.of, parcel.live_bytes},
                            kAnswerWithin, std::move(take_answer));
  }
  if (node == environment_.transport.self()) {
    return calls_.questions.call(
        node, SpanOffer{parcel.source, parcel.of, parcel.path, parcel.may_be_old}, kPatience,
        std::move(take_answer));
  }
  calls_.questions.call(
      node, SpanOffer{parcel.source, parcel.of}, kAnswerWithin,
      [=, this, sent_at = now()](const Result<Holding>& answer) {
        const bool is_lost = !answer.ok() && now() - sent_at >= kAnswerWithin;
        const bool is_fetching = answer.ok() && *answer == Holding::lacks;
        if (delivery->done && roster_.is_up(node) && now() - delivery->began < kPatience &&
            (is_fetching || (is_lost && attempt < kAttemptsMax))) {
          return send_to(node, delivery, is_lost ? attempt + 1 : 1);
        }
        take_answer(is_fetching ? unavailable("{} has yet to fetch the span", node) : answer);
      });
}

void Deliveries::answered(const NodeName& node, const DeliveryPtr& delivery,
                          const Result<Holding>& answer) {
  --delivery->awaited;
  delivery->is_kept |= answer.ok();
  if (!answer.ok()) {
    delivery->failure = answer.status();
    const bool timed_out =
        !delivery->parcel.file && now() - delivery->began >= kAnswerWithin && roster_.is_up(node);
    if (timed_out && ++delivery->unanswered >= delivery->placement.majority())
      chains_[delivery->parcel.source].unanswered_at = now();
  } else if (*answer == Holding::has && delivery->placement.is_replica(node)) {
    ++delivery->copies;
  }
  settle(*delivery);
}

void Deliveries::settle(Delivery& delivery) {
  Chain& chain = chains_[delivery.parcel.source];
  if (delivery.awaited == 0 && delivery.loan) chain.lent.erase(*delivery.loan);
  const bool is_safe = delivery.copies >= delivery.placement.majority();
  if (!delivery.done || (!is_safe && delivery.awaited > 0)) return;
  // The caller may put its next span at once, and that is no pause.
  environment_.runtime.after(Roster::kReportEvery, [&chain] { --chain.under_way; });
  Done done = std::exchange(delivery.done, nullptr);
  if (!delivery.is_kept) return done(delivery.failure);
  done(is_safe ? gateway::Need::has : gateway::Need::later);
}

}  // namespace weir::office
