#include "collect/pmu_register.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <ranges>

#include "base/hash.h"

namespace weir::c37118 {
namespace {

constexpr size_t kFramesKept = 512;
constexpr size_t kMeasuredFramesKept = 16;  // of a PMU that has one stream
constexpr size_t kAgreementsToMend = 20;
// A path that freezes stands still from the first difference on.
constexpr size_t kStrayingsMax = 16;
// A device that restarts may come back as another stream.
constexpr Duration kOwnerSilenceMax = 1s;

// A delay on the way varies by less.
constexpr Duration kLeapMin = 2s;
// Further ones are merged into the last.
constexpr size_t kLeapsMax = 64;
// A time base of 1,000 is the coarsest in use.
constexpr uint64_t kTimeRoundingMaxNs = 1'000'000;

struct Likeness {
  size_t shared = 0;
  bool differs = false;
};

Likeness compare(const std::vector<Measurement>& these, const std::vector<Measurement>& those) {
  Likeness likeness;
  for (const Measurement& one : these) {
    const auto other = std::ranges::find(those, one.name, &Measurement::name);
    if (other == those.end()) continue;
    ++likeness.shared;
    const float rounding = one.step == other->step ? 0 : one.step + other->step;
    likeness.differs |= std::abs(one.value - other->value) > rounding;
  }
  return likeness;
}

void set_time(std::string& fields, uint64_t time_ns) {
  fields.resize(fields.rfind(' '));
  fields += fmt::format(" {}\n", time_ns);
}

// Frames are due at equal parts of each second.
uint64_t nearest_due_ns(uint64_t time_ns, uint64_t period_ns) {
  constexpr uint64_t kNs = 1'000'000'000;
  const uint64_t rate =
      std::max<uint64_t>((kNs + period_ns / 2) / std::max<uint64_t>(period_ns, 1), 1);
  return time_ns / kNs * kNs + (time_ns % kNs * rate + kNs / 2) / kNs * kNs / rate;
}

// A name's commas, spaces and equals signs are escaped, and no value has any.
void leave_out(const std::vector<Measurement>& known, std::string& fields) {
  const auto find = [&](std::string_view signs, size_t at) {
    while (at < fields.size() && signs.find(fields[at]) == signs.npos)
      at += fields[at] == '\\' ? 2 : 1;
    return at;
  };
  for (size_t at = find(",", 0); at < fields.size() && fields[at] == ',';) {
    const size_t value = find("=", at) + 1;
    const size_t end = find(", ", value);
    const auto name =
        static_cast<uint32_t>(checksum(std::string_view(fields).substr(at, value - at)));
    if (std::ranges::count(known, name, &Measurement::name) > 0) {
      fields.erase(at, end - at);
    } else {
      at = end;
    }
  }
}

}  // namespace

bool PmuRegister::Frame::has_time_of(const Frame& other) const {
  const uint64_t apart_ns = std::max(time_ns, other.time_ns) - std::min(time_ns, other.time_ns);
  return apart_ns <= (stream == other.stream ? 0 : std::min(rounding_ns, other.rounding_ns)) &&
         is_in_leap_second == other.is_in_leap_second;
}

void PmuRegister::LastChange::catch_up(const LastChange& other) {
  of_waveform_ns = std::max(of_waveform_ns, other.of_waveform_ns);
  of_any_value_ns = std::max(of_any_value_ns, other.of_any_value_ns);
}

void PmuRegister::LastChange::cap_at(uint64_t time_ns) {
  of_waveform_ns = std::min(of_waveform_ns, time_ns);
  of_any_value_ns = std::min(of_any_value_ns, time_ns);
}

// Whether this frame goes on from before a leap, whose times were then wrong.
bool PmuRegister::Path::take_back_leap(uint64_t time_ns, Duration now) {
  const auto lead_over = [&](uint64_t then_ns, Duration then) {
    return Duration(static_cast<int64_t>(time_ns - then_ns)) - (now - then);
  };
  if (time_ns > newest_ns) {
    const bool leaps = newest_ns && lead_over(*newest_ns, newest_came_at) > kLeapMin;
    if (leaps && !has_just_leapt) before_leap = {*newest_ns, newest_came_at};
    if (leaps && !has_just_leapt) leapt_to_ns = time_ns;
    has_just_leapt = leaps;
    newest_came_at = now;
    return false;
  }
  if (!before_leap || time_ns <= before_leap->first || time_ns + kLeapMin.count() > *newest_ns ||
      abs(lead_over(before_leap->first, before_leap->second)) > kLeapMin) {
    return false;
  }
  std::erase_if(used_by_leaps, [&](const auto& used) { return used.second < time_ns; });
  if (used_by_leaps.size() < kLeapsMax) used_by_leaps.emplace_back(leapt_to_ns, *newest_ns);
  auto& [from_ns, to_ns] = used_by_leaps.back();
  from_ns = std::min(from_ns, leapt_to_ns);
  to_ns = std::max(to_ns, *newest_ns);
  newest_ns = std::exchange(before_leap, std::nullopt)->first;
  newest_came_at = now;
  has_just_leapt = false;
  return true;
}

void PmuRegister::Path::note_change(const Frame& frame) {
  uint64_t waveform = 0;
  for (const Measurement& one : frame.measurements) {
    if (one.is_of_waveform) waveform = waveform * 1'000'003 + std::bit_cast<uint32_t>(one.value);
  }
  changes <<= 1;
  changes[0] = std::exchange(last_waveform, waveform) != waveform && !frame.is_in_error;
  if (changes[0]) last_change.of_waveform_ns = frame.time_ns;
  if (std::exchange(last_hash, frame.hash) != frame.hash)
    last_change.of_any_value_ns = frame.time_ns;
  shows_dead_bus = frame.shows_dead_bus && !frame.is_in_error;
  if (shows_dead_bus) changes.reset();
  rounding_ns = frame.rounding_ns;
}

// Zeros that have stood still while another path's values changed are frozen like any other.
auto PmuRegister::Pmu::life_of(const Path& path) const -> Life {
  if (path.changes.count() >= path.changes.size() / 2) return Life::live;
  const bool is_current =
      path.last_change.of_waveform_ns + path.rounding_ns >= last_change.of_waveform_ns &&
      path.last_change.of_any_value_ns + path.rounding_ns >= last_change.of_any_value_ns;
  return path.shows_dead_bus && is_current ? Life::dead_bus : Life::none;
}

// Of two paths that have come to differ, either may be the faulty one. So each frame decides anew:
// one that shows life goes before one that is silent or shows less, and else the earlier.
void PmuRegister::Pmu::choose_owner(const Frame& frame, bool is_owner_silent) {
  Path& own = paths[frame.stream];
  const Life life = life_of(own);
  const bool shows_life = life == Life::dead_bus || (life == Life::live && own.changes[0]);
  if (shows_life && own.is_proven) last_change.catch_up(own.last_change);
  if (!frame.is_in_error && sound_owners == 0) {
    // A stream that has had nothing but errors has no claim against a sound one.
    owner = frame.stream;
    if (own.kin == Kin::other) own.kin = Kin::unknown;
  } else if (own.kin != Kin::other) {
    if (owner == 0 || is_owner_silent) owner = frame.stream;
  } else if (shows_life) {
    const auto rival = paths.find(owner);
    const bool is_contested = !is_owner_silent && rival != paths.end();
    // A bus that has just come back is not yet live on any path.
    const bool is_early = is_contested && life == Life::dead_bus && rival->second.changes.any();
    const bool yields =
        is_contested && (life_of(rival->second) >= life || own.strayings > kStrayingsMax);
    if (!is_early && (own.rank < owner_rank || (own.is_proven && !yields))) {
      if (is_contested) rival->second.kin = Kin::other;
      own.kin = Kin::same;
      own.strayings = 0;
      owner = frame.stream;
    }
  }
  if (owner != frame.stream) return;
  if (!frame.is_in_error && own.rank == kUnranked) own.rank = sound_owners++;
  owner_rank = own.rank;
}

// A time that a clock repeats says nothing of who measured.
void PmuRegister::Pmu::judge(const Frame& known, const Frame& claimant) {
  if (!known.has_time_of(claimant) || !known.is_newest || !claimant.is_newest) return;
  if (known.stream == claimant.stream || claimant.stream == owner) return;
  if (paths[known.stream].kin == Kin::other) return;
  Path& path = paths[claimant.stream];
  const Likeness likeness = compare(claimant.measurements, known.measurements);
  if (likeness.differs) {
    if (path.kin == Kin::same && (known.is_in_error || claimant.is_in_error)) return;
    path.kin = Kin::other;
    path.agreements = 0;
    if (paths[known.stream].changes[0]) ++path.strayings;
  } else if (likeness.shared > 0 || known.hash == claimant.hash) {
    // Neither has missed a change so far.
    for (Path* one : {&path, &paths[known.stream]})
      one->last_change.catch_up({known.time_ns, known.time_ns});
    // Any two agree on a dead bus.
    if (std::exchange(path.agreed_hash, claimant.hash) != claimant.hash) ++path.agreements;
    if (path.kin == Kin::other && path.agreements < kAgreementsToMend) return;
    path.kin = paths[known.stream].kin = Kin::same;
    path.strayings = 0;
    if (path.agreements >= kAgreementsToMend) path.is_proven = paths[known.stream].is_proven = true;
  }
}

void PmuRegister::Pmu::take_time_of_twin(Frame& frame, std::string& fields) {
  if (paths.size() == 1) return;
  const auto twin =
      std::ranges::find_if(written, [&](const Frame& one) { return one.has_time_of(frame); });
  if (twin == written.end() || twin->time_ns == frame.time_ns) return;
  has_unequal_times = true;
  frame.time_ns = twin->time_ns;
  set_time(fields, frame.time_ns);
}

// Its twin may have come on a path that is so much quicker that the two cannot be compared.
bool PmuRegister::Pmu::may_replace_unseen(const Frame& frame) const {
  const Path& own = paths.at(frame.stream);
  const bool is_frozen = own.changes.none() && !frame.shows_dead_bus;
  return std::ranges::none_of(paths | std::views::values, [&](const Path& other) {
    if (&other == &own || other.forgotten_ns + frame.rounding_ns < frame.time_ns) return false;
    // A path of a lower rate has brought only some of these frames.
    return frame.is_in_error || is_frozen ||
           (has_unequal_times && other.period_ns <= own.period_ns);
  });
}

std::optional<size_t> PmuRegister::place(Pmu& pmu, Frame frame, std::string& fields,
                                         uint64_t period_ns) {
  std::optional<size_t> repeat;
  bool has_news = true;
  bool has_twin = false;
  size_t first = frame.is_in_leap_second ? 1 : 0;
  bool is_known_path = frame.is_newest && pmu.paths[frame.stream].kin == Kin::same;
  for (const Frame& earlier : pmu.written) {
    if (!earlier.has_time_of(frame)) continue;
    if (earlier.stream == frame.stream) {
      if (earlier.hash == frame.hash) return std::nullopt;
      continue;
    }
    has_twin = true;
    const Likeness likeness = compare(frame.measurements, earlier.measurements);
    const bool is_copy = likeness.shared == frame.measurements.size();
    // Of two paths' frames, the sound one counts, whichever comes first.
    if (earlier.is_in_error != frame.is_in_error && earlier.is_newest && frame.is_newest) {
      if (frame.is_in_error) {
        if (!is_copy) losses.add(Loss::lines_of_namesakes);
        return std::nullopt;
      }
      if (likeness.shared == earlier.measurements.size()) {
        repeat = earlier.repeat;
      } else {  // its `valid` would vouch for the other's further channels
        first = earlier.repeat + 1;
        is_known_path = false;
      }
      continue;
    }
    if (likeness.differs || likeness.shared == 0) continue;
    // With channels of its own, it may agree by chance with a frame from before the clock stepped.
    if (!is_copy && earlier.is_newest != frame.is_newest) continue;
    repeat = earlier.repeat;
    has_news &= !is_copy;
    if (has_news) leave_out(earlier.measurements, fields);
  }
  if (!repeat && is_known_path) {
    // If the time is taken, then by this very frame, on a path that is far quicker.
    const bool is_free = pmu.times.use(frame.time_ns, period_ns, first, first).has_value();
    if (!is_free && !has_twin && !pmu.may_replace_unseen(frame)) {
      losses.add(Loss::lines_of_taken_times);
      return std::nullopt;
    }
    repeat = first;
  }
  if (!repeat) repeat = pmu.times.use(frame.time_ns, period_ns, first, UsedTimes::kRepeatsMax);
  if (!repeat) {
    losses.add(Loss::lines_of_taken_times);
    return std::nullopt;
  }
  frame.repeat = *repeat;
  pmu.written.push_back(std::move(frame));
  if (pmu.written.size() > kFramesKept) {
    const auto path = pmu.paths.find(pmu.written.front().stream);
    if (path != pmu.paths.end()) path->second.forgotten_ns = pmu.written.front().time_ns;
    pmu.written.pop_front();
  }
  if (pmu.paths.size() == 1 && pmu.written.size() > kMeasuredFramesKept)
    pmu.written.rbegin()[kMeasuredFramesKept].measurements = std::vector<Measurement>();
  return has_news ? repeat : std::nullopt;
}

void PmuRegister::write(const PmuBlock& block, uint64_t stream, Duration now, std::string& lines) {
  Frame frame{block.time_ns(), block.is_in_leap_second(), block.hash(),
              stream,          block.is_in_error(),       block.shows_dead_bus()};
  frame.rounding_ns = std::min(kTimeRoundingMaxNs, block.period_ns() / 4);
  std::string fields = block.fields(frame.measurements);
  const std::scoped_lock lock(mutex_);
  Pmu& pmu = pmus_[block.key()];
  if (pmu.time_base == 0) pmu.time_base = block.time_base();
  pmu.has_two_time_bases |= pmu.time_base != block.time_base();
  // Another collector may hear the other path first, and must give the frame the same time.
  if (const uint64_t due_ns = nearest_due_ns(frame.time_ns, block.period_ns());
      pmu.has_two_time_bases &&
      std::max(due_ns, frame.time_ns) - std::min(due_ns, frame.time_ns) <= frame.rounding_ns) {
    set_time(fields, frame.time_ns = due_ns);
  }
  Path& own = pmu.paths[stream];
  if (own.take_back_leap(frame.time_ns, now)) {
    own.last_change.cap_at(frame.time_ns);
    pmu.last_change.cap_at(frame.time_ns);
  }
  frame.is_newest = frame.time_ns > own.newest_ns;
  if (frame.is_newest) own.newest_ns = frame.time_ns;
  frame.is_newest &= std::ranges::all_of(own.used_by_leaps, [&](const auto& used) {
    return frame.time_ns + frame.rounding_ns < used.first ||
           frame.time_ns > used.second + frame.rounding_ns;
  });
  own.period_ns = block.period_ns();
  own.note_change(frame);
  pmu.choose_owner(frame,
                   now - pmu.owner_heard_at - Duration(block.period_ns()) > kOwnerSilenceMax);
  for (const Frame& earlier : pmu.written) pmu.judge(earlier, frame);
  if (pmu.owner == stream) {
    pmu.owner_heard_at = now;
    for (const Frame& earlier : pmu.written) pmu.judge(frame, earlier);
    for (const Path& path : pmu.paths | std::views::values) {
      for (const Frame& claimant : path.waiting | std::views::keys) pmu.judge(frame, claimant);
      for (const Frame& claimant : path.dropped) pmu.judge(frame, claimant);
    }
  }
  own.waiting.emplace_back(std::move(frame), std::move(fields));

  for (auto& [number, path] : pmu.paths) {
    const bool is_trusted = number == pmu.owner || path.kin == Kin::same;
    const size_t kept = !is_trusted && path.kin == Kin::unknown ? kFramesKept : 0;
    for (; path.waiting.size() > kept; path.waiting.pop_front()) {
      auto& [next, text] = path.waiting.front();
      if (is_trusted) pmu.take_time_of_twin(next, text);
      if (!is_trusted) {
        losses.add(Loss::lines_of_namesakes);
        path.dropped.push_back(std::move(next));
        if (path.dropped.size() > kFramesKept) path.dropped.pop_front();
      } else if (const auto repeat = place(pmu, std::move(next), text, block.period_ns())) {
        lines += block.key();
        if (*repeat > 0) lines += fmt::format(",repeat={}", *repeat);
        lines += text;
      }
    }
  }
}

void PmuRegister::end_stream(uint64_t stream) {
  const std::scoped_lock lock(mutex_);
  for (Pmu& pmu : pmus_ | std::views::values) {
    const auto path = pmu.paths.find(stream);
    if (path == pmu.paths.end()) continue;
    losses.add(Loss::lines_of_namesakes, path->second.waiting.size());
    pmu.paths.erase(path);
  }
}

}  // namespace weir::c37118
