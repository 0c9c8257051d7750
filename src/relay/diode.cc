#include "relay/diode.h"

#include <algorithm>

namespace weir {
namespace {

// Enough waiting work to keep the wire busy between two looks at the inbox.
constexpr Duration kReadAhead = 10ms;
// Far more than a real diode has, since a process gets its datagrams in bunches when it is busy.
constexpr Duration kDatagramBuffer = 250ms;
// Eight seconds of delay at 1 Gbit/s. Past it, files stay with the sender.
constexpr uint64_t kInTransitBytesMax = 1'000'000'000;
// A reordered file waits for up to three others, but not for ever.
constexpr uint64_t kOvertakersMax = 3;
constexpr Duration kOvertakingWait = 2s;

constexpr size_t kRememberedFirst = 16;
constexpr size_t kRememberedMin = kRememberedFirst + 100;
constexpr size_t kRememberedMax = 2000;
constexpr uint64_t kRememberedBytesWanted = 16'000'000;
// On a full gigabit, more would keep the uploads waiting for fresh memory.
constexpr uint64_t kRememberedBytesMax = 128'000'000;

// However small a cap is, a wait stays far from overflow.
Duration capped_wait(double amount, double per_second) {
  return per_second > 0 ? from_seconds(std::min(amount / per_second, 1e6)) : 0s;
}

}  // namespace

DiodeFile DiodeFile::of(std::string name, std::string contents) {
  const uint64_t size = contents.size();
  return {std::move(name), size, [bytes = share(std::move(contents))] { return bytes; }};
}

void Diode::set_faults(const DiodeFaults& faults, Duration now) {
  const bool new_seed = faults.seed != faults_.seed;
  if (faults.drop != faults_.drop) in_burst_ = false;
  // Time spent holding a queue is not credit for the cap.
  if (faults_.mode == DiodeMode::queue) wire_free_ = std::max(wire_free_, now);
  faults_ = faults;
  if (new_seed) restart_random();
}

void Diode::restart_random() {
  random_.seed(faults_.seed);
  in_burst_ = false;
}

bool Diode::takes() const { return has_room_within(kReadAhead); }

bool Diode::has_room_within(Duration wait) const {
  if (faults_.mode == DiodeMode::stall) return false;
  if (faults_.mode == DiodeMode::queue || faults_.buffer_mb > 0) return true;
  return in_transit_bytes_ + stats_.bytes_waiting < kInTransitBytesMax &&
         crossing_time(stats_.bytes_waiting) < wait &&
         capped_wait(waiting_.size(), faults_.files_per_s) < wait;
}

bool Diode::would_queue(uint64_t size) const {
  return faults_.mode == DiodeMode::queue && stats_.bytes_waiting + size <= faults_.queue_mb * 1e6;
}

bool Diode::overflows(uint64_t size) const {
  if (faults_.mode == DiodeMode::queue) return !would_queue(size);
  return faults_.buffer_mb > 0 && !waiting_.empty() &&
         stats_.bytes_waiting + size > faults_.buffer_mb * 1e6;
}

void Diode::take(DiodeFile file, Duration now) {
  ++stats_.files_in;
  stats_.bytes_in += file.size;
  if (overflows(file.size) || (faults_.file_mb > 0 && file.size > faults_.file_mb * 1e6)) {
    ++stats_.files_lost;
    return;
  }
  stats_.bytes_waiting += file.size;
  // A doomed file still takes its turn on the wire, or the sender could tell a blackhole by speed.
  waiting_.push_back(
      {.file = std::move(file), .since = now, .doomed = faults_.mode == DiodeMode::blackhole});
}

void Diode::take_datagram(DiodeFile datagram, Duration now) {
  if (has_room_within(kDatagramBuffer)) return take(std::move(datagram), now);
  ++stats_.files_in;
  stats_.bytes_in += datagram.size;
  ++stats_.files_lost;
}

void Diode::replay(size_t count, Duration now) {
  for (size_t i = 0; i < count && !remembered_.empty(); i += remembered_.size()) {
    // std::shuffle differs between libraries, and a seed must mean the same everywhere.
    std::deque<DiodeFile> deck = remembered_;
    while (!deck.empty() && i + remembered_.size() - deck.size() < count) {
      std::swap(deck[random_() % deck.size()], deck.back());
      replays_.push_back({.file = std::move(deck.back()), .since = now});
      deck.pop_back();
    }
  }
}

std::vector<DiodeFile> Diode::deliver(Duration now) {
  while (const std::optional<Duration> start = next_crossing_start()) {
    const Duration end = *start + crossing_time(waiting_.front().file.size);
    if (end > now) break;
    Passenger passenger = std::move(waiting_.front());
    waiting_.pop_front();
    stats_.bytes_waiting -= passenger.file.size;
    last_start_ = start;
    passenger.since = wire_free_ = end;
    cross(std::move(passenger));
  }
  release_overtaken(now);

  std::vector<DiodeFile> out;
  const Duration delay = from_seconds(faults_.delay_ms / 1000);
  for (; !in_transit_.empty() && in_transit_.front().since + delay <= now;
       in_transit_.pop_front()) {
    in_transit_bytes_ -= in_transit_.front().file.size;
    remember(in_transit_.front().file);
    out.push_back(std::move(in_transit_.front().file));
  }
  for (; !replays_.empty(); replays_.pop_front()) out.push_back(std::move(replays_.front().file));
  for (DiodeFile& file : out) {
    if (faults_.rename) file.name = fmt::format("{:016X}.DAT", random_());
    ++stats_.files_out;
    stats_.bytes_out += file.size;
  }
  return out;
}

std::optional<Duration> Diode::next_event() const {
  std::optional<Duration> soonest;
  const auto consider = [&](Duration time) { soonest = std::min(soonest.value_or(time), time); };
  if (const std::optional<Duration> start = next_crossing_start()) {
    consider(*start + crossing_time(waiting_.front().file.size));
  }
  if (!overtaken_.empty()) consider(overtaken_.front().since + kOvertakingWait);
  if (!in_transit_.empty()) {
    consider(in_transit_.front().since + from_seconds(faults_.delay_ms / 1000));
  }
  if (!replays_.empty()) consider(replays_.front().since);
  return soonest;
}

Duration Diode::crossing_time(uint64_t size) const {
  return capped_wait(8.0 * size, faults_.mbit * 1e6);
}

std::optional<Duration> Diode::next_crossing_start() const {
  if (waiting_.empty() || faults_.mode == DiodeMode::queue) return std::nullopt;
  const Duration start = std::max(waiting_.front().since, wire_free_);
  if (!last_start_) return start;
  return std::max(start, *last_start_ + capped_wait(1, faults_.files_per_s));
}

void Diode::cross(Passenger passenger) {
  if (passenger.doomed || drops()) {
    ++stats_.files_lost;
    return;
  }
  damage(passenger.file);
  if (chance(faults_.duplicate)) send_on(passenger);
  send_on(std::move(passenger));
}

// Two states, with every file lost in one of them. Runs end with probability 1/burst, and begin
// just often enough to lose the stated share.
bool Diode::drops() {
  const double drop = faults_.drop;
  if (faults_.burst <= 1 || drop >= 1) return chance(drop);
  const double ends = std::min(1 / faults_.burst, (1 - drop) / std::max(drop, 0.5));
  in_burst_ = in_burst_ ? !chance(ends) : chance(ends * drop / (1 - drop));
  return in_burst_;
}

void Diode::damage(DiodeFile& file) {
  const bool truncated = file.size > 0 && chance(faults_.truncate);
  if (truncated) file.size = random_() % file.size;
  const bool corrupted = file.size > 0 && chance(faults_.corrupt);
  if (!truncated && !corrupted) return;
  ++stats_.files_damaged;
  const uint64_t offset = corrupted ? random_() % file.size : file.size;
  const auto flips = static_cast<char>(1 + random_() % 255);
  file.bytes = [whole = std::move(file.bytes), size = file.size, offset, flips] {
    std::string bytes = whole()->substr(0, size);
    if (offset < bytes.size()) bytes[offset] = static_cast<char>(bytes[offset] ^ flips);
    return share(std::move(bytes));
  };
}

void Diode::send_on(Passenger passenger) {
  const Duration now = passenger.since;
  in_transit_bytes_ += passenger.file.size;
  for (Passenger& held : overtaken_) held.overtakers -= held.overtakers > 0 ? 1 : 0;
  if (chance(faults_.reorder)) {
    passenger.overtakers = 1 + random_() % kOvertakersMax;
    overtaken_.push_back(std::move(passenger));
  } else {
    in_transit_.push_back(std::move(passenger));
  }
  release_overtaken(now);
}

void Diode::release_overtaken(Duration now) {
  for (auto held = overtaken_.begin(); held != overtaken_.end();) {
    if (held->overtakers > 0 && now < held->since + kOvertakingWait) {
      ++held;
      continue;
    }
    in_transit_.push_back({.file = std::move(held->file), .since = now});
    held = overtaken_.erase(held);
  }
}

void Diode::remember(const DiodeFile& file) {
  remembered_.push_back(file);
  remembered_bytes_ += file.size;
  while (remembered_.size() > kRememberedMax || remembered_bytes_ > kRememberedBytesMax ||
         (remembered_.size() > kRememberedMin && remembered_bytes_ > kRememberedBytesWanted)) {
    const auto oldest_recent =
        remembered_.begin() + std::min(kRememberedFirst, remembered_.size() / 2);
    remembered_bytes_ -= oldest_recent->size;
    remembered_.erase(oldest_recent);
  }
}

bool Diode::chance(double share) {
  return share > 0 && static_cast<double>(random_() >> 11) * 0x1p-53 < share;
}

}  // namespace weir
