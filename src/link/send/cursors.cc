#include "link/send/cursors.h"

#include <algorithm>

#include "base/tagged.h"
#include "compat/link/old_cursors.h"

namespace weir {
namespace {

constexpr char kCursorsVersion = 4;
constexpr size_t kPausesMax = 16;

}  // namespace

void SendingClock::pause(Duration from, Duration to) {
  if (!pauses.empty() && from <= pauses.back().to) {
    pauses.back().to = std::max(pauses.back().to, to);
  } else if (from < to) {
    pauses.push_back({from, to});
  }
  if (pauses.size() <= kPausesMax) return;
  // Of the two closest, the earlier moves up to the later. That keeps their sum, and can only make
  // a span count as younger.
  const auto distance = [&](size_t i) { return pauses[i + 1].from - pauses[i].to; };
  size_t closest = 0;
  for (size_t i = 1; i + 1 < pauses.size(); ++i) {
    if (distance(i) < distance(closest)) closest = i;
  }
  pauses[closest + 1].from -= pauses[closest].to - pauses[closest].from;
  pauses.erase(pauses.begin() + closest);
}

Duration SendingClock::wind_back(Duration now, Duration window) {
  Duration horizon = now - window;
  auto pause = pauses.rbegin();
  for (; pause != pauses.rend() && pause->to > horizon; ++pause) horizon -= pause->to - pause->from;
  pauses.erase(pauses.begin(), pause.base());
  return horizon;
}

Duration SendingClock::between(Duration from, Duration to) const {
  Duration sending = to - from;
  for (const Pause& pause : pauses) {
    sending -= std::max(std::min(pause.to, to) - std::max(pause.from, from), Duration{});
  }
  return sending;
}

std::string Cursors::encode() const { return kCursorsVersion + tagged::encode(*this); }

Result<Cursors> Cursors::decode(std::string_view bytes) {
  ByteReader in(bytes);
  const auto version = in.fixed<char>();
  if (version == kCursorsVersion) return tagged::decode<Cursors>(in.rest());
  if (version >= 1 && version < kCursorsVersion) return decode_packed_cursors(version, in.rest());
  return too_new("the sender's note is of a later version");
}

Position Cursors::needed_after() const {
  Position needed = std::min(sent, window_after);
  if (tail) needed = std::min(needed, tail->after);
  for (const Range& range : resends) needed = std::min(needed, range.after);
  return needed;
}

}  // namespace weir
