#include "query/points/pins.h"

#include <absl/container/flat_hash_map.h>

#include <condition_variable>

namespace weir {
namespace {

// The other visits of an exchange wait meanwhile, and another replica may be quicker.
constexpr Duration kVisitWaitMax = 400ms;

// What a waiting thread shares with the loop.
struct Pinning {
  void end(size_t index, Result<PinnedSource> outcome) {
    std::unique_lock lock(mutex);
    if (outcomes.empty()) return;
    outcomes[index] = std::move(outcome);
    if (--pending > 0) return;
    lock.unlock();
    ended.notify_one();
  }

  const std::vector<WantedPin> wanted;
  std::mutex mutex;
  std::condition_variable ended;
  size_t pending = wanted.size();
  std::vector<std::optional<Result<PinnedSource>>> outcomes{wanted.size()};  // empty once taken
};

}  // namespace

std::vector<Result<PinnedSource>> pin_each(Runtime& runtime, Sources& sources,
                                           std::vector<WantedPin> wanted, Duration timeout) {
  const std::shared_ptr<Pinning> all(new Pinning{std::move(wanted)});
  runtime.dispatch([&sources, all] {
    for (size_t index = 0; const auto& [source, point] : all->wanted) {
      auto done = std::bind_front(&Pinning::end, all, index++);
      point ? sources.read_at(source, *point, std::move(done))
            : sources.pin(source, std::move(done));
    }
  });
  std::unique_lock lock(all->mutex);
  all->ended.wait_for(lock, timeout, [&] { return all->pending == 0; });
  std::vector<Result<PinnedSource>> pins;
  pins.reserve(all->outcomes.size());
  for (auto& outcome : std::exchange(all->outcomes, {})) {
    pins.push_back(outcome ? *std::move(outcome)
                           : unavailable("no outcome within {}", format_duration(timeout)));
  }
  return pins;
}

KeptPins::Pin KeptPins::find(const ChainAt& chain, Duration now) const {
  const auto recent = kept_.find(chain.source);
  if (recent == kept_.end()) return nullptr;
  for (const Kept& kept : recent->second) {
    if (kept.point == chain.point && now - kept.at < kKeptFor) return kept.pin;
  }
  return nullptr;
}

std::vector<KeptPins::Pin> KeptPins::read(std::span<const ChainAt* const> chains) {
  const Duration now = monotonic_now();
  std::vector<Pin> pins;
  pins.reserve(chains.size());
  std::vector<WantedPin> missed;
  // The visits of one exchange may all want the same chains, and each pin costs the loop.
  absl::flat_hash_map<std::string_view, size_t> last_missed;
  std::vector<size_t> awaited;  // for each pin that is null, its place in `missed`
  std::unique_lock lock(mutex_);
  for (const ChainAt* chain : chains) {
    if (pins.emplace_back(find(*chain, now)) != nullptr) continue;
    const auto [last, is_new] = last_missed.try_emplace(chain->source);
    if (is_new || missed[last->second].point != chain->point) {
      last->second = missed.size();
      missed.push_back({chain->source, chain->point});
    }
    awaited.push_back(last->second);
  }
  lock.unlock();
  if (missed.empty()) return pins;

  std::vector<Result<PinnedSource>> outcomes = pin_each(runtime_, sources_, missed, kVisitWaitMax);
  std::vector<Pin> fresh(missed.size());
  std::vector<Kept> replaced;  // to be destroyed without the lock
  const Duration pinned_at = monotonic_now();
  const std::scoped_lock relock(mutex_);
  for (size_t index = 0; index < missed.size(); ++index) {
    if (!outcomes[index].ok()) continue;
    fresh[index] = std::make_shared<const PinnedSource>(*std::move(outcomes[index]));
    const ShownPoint& point = missed[index].point.value();
    Recent& recent = kept_[missed[index].source];
    if (recent[0].point != point) std::swap(recent[0], recent[1]);
    replaced.push_back(std::exchange(recent[0], {point, pinned_at, fresh[index]}));
  }
  for (auto next = awaited.begin(); Pin & pin : pins) {
    if (pin == nullptr) pin = fresh[*next++];
  }
  return pins;
}

void KeptPins::drop_old() {
  const Duration now = monotonic_now();
  std::vector<Kept> dropped;
  const std::scoped_lock lock(mutex_);
  for (auto& [source, recent] : kept_) {
    for (Kept& kept : recent) {
      if (kept.pin && now - kept.at >= kKeptFor) dropped.push_back(std::exchange(kept, {}));
    }
  }
}

}  // namespace weir
