#include "gateway/wan/span_offers.h"

#include <algorithm>

#include "gateway/span_item.h"

namespace weir::gateway {
namespace {

// Of one chain. Each offer has a connection while it waits for its answer.
constexpr size_t kOfferedMax = 32;
constexpr size_t kNodesInUseMax = 2;
// A node says after this long how much it has. Each repeat waits twice as long, to spare a thin
// WAN.
constexpr Duration kFirstWait = 1s;
constexpr size_t kFewOffers = 8;  // whose repeats do not wait longer
constexpr int kFarSoonerTimes = 3;
constexpr Duration kAnswerWithin = 4s;
// A node that has written nothing of a chain for this long has a disk that hangs.
constexpr Duration kStalledAfter = 10s;
constexpr Duration kShunnedMin = 5s;
constexpr Duration kShunnedMax = 2min;
constexpr size_t kRememberedMax = 256;
constexpr Duration kTickEvery = 250ms;

Status no_node() { return unavailable("no node of the office answers"); }

}  // namespace

SpanOffers::SpanOffers(Environment environment, Line& line, OfficeView& view)
    : environment_(environment),
      line_(line),
      view_(view),
      process_(environment.runtime.random()),
      lender_(std::make_shared<transfer::Lender>(environment.runtime)) {
  lend_spans(*lender_, std::bind_front(&SpanOffers::lend, this));
}

void SpanOffers::put(const std::string& source, SpanProof proof, std::string path,
                     Callback<Result<Need>> done) {
  const SpanId span = proof.span;
  chains_[source].waiting.emplace(span, Errand{std::move(proof), std::move(path), std::move(done)});
  advance(source);
  if (!std::exchange(is_ticking_, true)) environment_.runtime.after(kTickEvery, [this] { tick(); });
}

// A node gets only what has been offered to it.
Result<transfer::Opener> SpanOffers::lend(const std::string& asker, const std::string& source,
                                          const SpanId& span, uint64_t bytes) {
  const auto found = chains_.find(source);
  if (found == chains_.end()) return not_found("no span of that source is on offer");
  Chain& chain = found->second;
  for (auto& [number, errand] : chain.offered) {
    if (errand.proof.span != span || line_.nodes()[errand.node] != asker) continue;
    errand.was_asked_for = true;
    if (chain.begun_at.size() >= kRememberedMax) chain.begun_at.clear();
    chain.begun_at[span] = errand.node;
    chain.spreader.note_asked(number, bytes, now());
    line_.count_sent(bytes);
    transfer::Opener opener = transfer::opener_of(environment_.fs, errand.path);
    advance(source);
    return opener;
  }
  return not_found("that span is not on offer");
}

std::vector<size_t> SpanOffers::nodes_for(const std::string& source, bool shunned_too) const {
  std::vector<size_t> nodes = view_.takers_of(source);
  if (shunned_too) return nodes;
  const std::map<size_t, Record>& records = chains_.at(source).records;
  std::erase_if(nodes, [&](size_t node) {
    const auto record = records.find(node);
    return record != records.end() && now() < record->second.failed_at + record->second.shunned_for;
  });
  return nodes;
}

void SpanOffers::advance(const std::string& source) {
  Chain& chain = chains_.at(source);
  if (chain.waiting.empty()) return;
  std::vector<size_t> fit = nodes_for(source, false);
  if (fit.empty()) fit = nodes_for(source, true);
  while (!chain.waiting.empty() && chain.offered.size() < kOfferedMax) {
    std::span<const size_t> nodes(fit.data(), std::min(fit.size(), kNodesInUseMax));
    const auto begun = chain.begun_at.find(chain.waiting.begin()->first);
    if (begun != chain.begun_at.end() && std::ranges::count(fit, begun->second) > 0)
      nodes = {&begun->second, 1};
    const std::optional<size_t> node = chain.spreader.choose(nodes, now());
    if (!node) return;
    offer(source, std::move(chain.waiting.extract(chain.waiting.begin()).mapped()), *node);
  }
}

void SpanOffers::offer(const std::string& source, Errand errand, size_t node) {
  Chain& chain = chains_.at(source);
  const uint64_t number = ++offers_;
  chain.spreader.begin(number, node, errand.proof.span.size_bytes, now());
  chain.offered[number] = {
      std::move(errand.proof), std::move(errand.path), std::move(errand.done), node, number, now()};
  poll(source, chain.offered[number], kFirstWait);
}

void SpanOffers::poll(const std::string& source, const Errand& errand, Duration wait) {
  if (errand.has_bytes < errand.proof.span.size_bytes) line_.lend(errand.node, process_, lender_);
  line_.ask(errand.node, PutSealed{source, errand.proof, process_, errand.number, wait},
            wait + kAnswerWithin,
            std::bind_front(&SpanOffers::answered, this, source, errand.number, wait));
}

SpanOffers::Errand SpanOffers::withdraw(Chain& chain, uint64_t number) {
  chain.spreader.end(number);
  return std::move(chain.offered.extract(number).mapped());
}

void SpanOffers::answered(const std::string& source, uint64_t number, Duration waited,
                          const Result<Outcome>& outcome) {
  Chain& chain = chains_.at(source);
  const auto found = chain.offered.find(number);
  if (found == chain.offered.end()) return;
  if (absl::IsUnavailable(outcome.status()) || absl::IsResourceExhausted(outcome.status())) {
    fail_over(source, number, outcome.status());
  } else if (outcome.ok() && outcome->need == Need::lacks) {
    still_comes(source, found->second, waited, outcome->has_bytes);
  } else {
    // Any other error is about the span or its proof, and not about the node.
    Errand errand = withdraw(chain, number);
    if (outcome.ok()) {
      chain.records[errand.node] = {.progress_at = now(),
                                    .last_bytes = errand.proof.span.size_bytes,
                                    .last_took = now() - errand.offered_at};
      chain.delivered_at = now();
      view_.note_transfer(source, errand.node, false);
    }
    if (!outcome.ok() || outcome->need == Need::has) chain.begun_at.erase(errand.proof.span);
    outcome.ok() ? errand.done(outcome->need) : errand.done(outcome.status());
  }
  advance(source);
}

void SpanOffers::still_comes(const std::string& source, Errand& errand, Duration waited,
                             uint64_t has_bytes) {
  Chain& chain = chains_.at(source);
  Record& record = chain.records[errand.node];
  if (std::exchange(errand.has_bytes, has_bytes) < has_bytes) record.progress_at = now();
  chain.spreader.note_had(errand.number, has_bytes);
  if (has_bytes < errand.proof.span.size_bytes &&
      now() - std::max(record.progress_at, errand.offered_at) >= kStalledAfter) {
    const Status lines = line_.lending_failure(errand.node);
    return fail_over(source, errand.number,
                     unavailable("{} takes no more of it{}{}", line_.nodes()[errand.node],
                                 lines.ok() ? "" : ": ", message_of(lines)));
  }
  std::vector<size_t> others = nodes_for(source, false);
  others.resize(std::min(others.size(), kNodesInUseMax));
  std::optional<size_t> quicker = chain.spreader.far_quicker(errand.number, others, now());
  if (!quicker) quicker = quicker_door(chain, errand, others);
  if (!quicker) {
    const bool is_one_of_few = chain.offered.size() <= kFewOffers;
    return poll(source, errand,
                is_one_of_few ? kFirstWait : std::min(2 * waited, PutSealed::kWaitMax));
  }
  record.last_bytes = 0;
  if (errand.was_asked_for && has_bytes == 0) note_failure(source, errand.node);
  chain.spreader.forget_pace_of(errand.node);
  offer(source, withdraw(chain, errand.number), *quicker);
}

// A span that has crossed can still wait long at a slow node, and the chain with it. An idle node
// that has delivered one like it far sooner is worth a second crossing.
std::optional<size_t> SpanOffers::quicker_door(const Chain& chain, const Errand& errand,
                                               const std::vector<size_t>& nodes) const {
  for (const size_t node : nodes) {
    const auto record = chain.records.find(node);
    const auto is_there = [&](const auto& offer) { return offer.second.node == node; };
    if (record != chain.records.end() && std::ranges::none_of(chain.offered, is_there) &&
        2 * record->second.last_bytes >= errand.proof.span.size_bytes &&
        now() - errand.offered_at >= kFarSoonerTimes * record->second.last_took) {
      return node;
    }
  }
  return std::nullopt;
}

// While no other node does better, the WAN may be at fault.
void SpanOffers::note_failure(const std::string& source, size_t node) {
  Chain& chain = chains_.at(source);
  Record& record = chain.records[node];
  const bool has_failed_again =
      now() >= record.failed_at + record.shunned_for && chain.delivered_at > record.failed_at;
  record.shunned_for =
      std::clamp(record.shunned_for * (has_failed_again ? 2 : 1), kShunnedMin, kShunnedMax);
  record.failed_at = now();
  view_.note_transfer(source, node, true);
}

void SpanOffers::fail_over(const std::string& source, uint64_t number, const Status& why) {
  Chain& chain = chains_.at(source);
  Errand errand = withdraw(chain, number);
  note_failure(source, errand.node);
  if (!nodes_for(source, false).empty()) {
    const SpanId span = errand.proof.span;
    chain.waiting.emplace(span, std::move(errand));
    return;
  }
  // The later spans would meanwhile go ahead of this one. They are all asked for again, in order.
  std::multimap<SpanId, Errand> later = std::exchange(chain.waiting, {});
  errand.done(why);
  for (auto& [span, waiting] : later) waiting.done(why);
}

// A node that the office no longer names is down, and its calls might take seconds to fail.
void SpanOffers::tick() {
  is_ticking_ = false;
  std::vector<Errand> failed;
  for (auto& [source, chain] : chains_) {
    if (chain.offered.empty() && chain.waiting.empty()) continue;
    const std::vector<size_t> nodes = nodes_for(source, true);
    for (auto next = chain.offered.begin(); next != chain.offered.end();) {
      const auto& [number, errand] = *next++;
      if (std::ranges::count(nodes, errand.node) > 0) continue;
      const SpanId span = errand.proof.span;
      chain.waiting.emplace(span, withdraw(chain, number));
    }
    while (nodes.empty() && !chain.waiting.empty())
      failed.push_back(std::move(chain.waiting.extract(chain.waiting.begin()).mapped()));
    advance(source);
    is_ticking_ = true;
  }
  if (is_ticking_) environment_.runtime.after(kTickEvery, [this] { tick(); });
  for (Errand& errand : failed) errand.done(no_node());
}

}  // namespace weir::gateway
