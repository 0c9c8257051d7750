#include "query/points/pins.h"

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
  std::unique_lock lock(mutex_);
  for (const ChainAt* chain : chains) {
    if (pins.emplace_back(find(*chain, now)) == nullptr)
      missed.push_back({chain->source, chain->point});
  }
  lock.unlock();
  if (missed.empty()) return pins;

  std::vector<Result<PinnedSource>> fresh =
      pin_each(runtime_, sources_, std::move(missed), kVisitWaitMax);
  std::vector<Kept> replaced;  // to be destroyed without the lock
  const std::scoped_lock relock(mutex_);
  for (size_t index = 0, next = 0; index < pins.size(); ++index) {
    if (pins[index] != nullptr || !fresh[next++].ok()) continue;
    pins[index] = std::make_shared<const PinnedSource>(*std::move(fresh[next - 1]));
    Recent& recent = kept_[chains[index]->source];
    if (recent[0].point != chains[index]->point) std::swap(recent[0], recent[1]);
    replaced.push_back(std::exchange(recent[0], {chains[index]->point, now, pins[index]}));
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
