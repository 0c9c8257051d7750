#include "link/send/cursors.h"

#include <algorithm>

#include "base/tagged.h"
#include "base/wire.h"

namespace weir {
namespace {

constexpr char kCursorsVersion = 4;
constexpr size_t kPausesMax = 16;

// Version 1 had two plain carousels.
struct CursorsV1 {
  struct Carousel {
    Position next_after;
    std::vector<std::pair<Position, uint8_t>> flying;
  };
  Duration noted_at{};
  Position sent;
  Position window_after;
  Carousel reboot;
  Carousel outage;
  SendingClock clock;
  std::vector<Range> resends;
};

Result<Cursors> decode_v1(std::string_view bytes) {
  WEIR_ASSIGN(CursorsV1 old, wire::decode<CursorsV1>(bytes));
  return Cursors{.noted_at = old.noted_at,
                 .sent = old.sent,
                 .window_after = old.window_after,
                 .overlay = {.joined = old.sent},
                 .clock = std::move(old.clock),
                 .resends = std::move(old.resends)};
}

Result<Cursors> decode_any(std::string_view bytes) {
  ByteReader in(bytes);
  switch (in.fixed<char>()) {
    case 1:
      return decode_v1(in.rest());
    case 2:  // it ended before `resend_limit`
      return wire::decode_first<Cursors, 7>(in.rest());
    case 3:
      return wire::decode<Cursors>(in.rest());
    case kCursorsVersion:
      return tagged::decode<Cursors>(in.rest());
    default:
      return too_new("the sender's note is of a later version");
  }
}

bool can_be_reached(const Nest::Cursor& lane) {
  constexpr uint64_t kCountMax = uint64_t{1} << 48;
  const auto is_sound = [](const Nest::PassCursor& pass) {
    return std::max({pass.older.from, pass.older.to, pass.older_shards_left}) < kCountMax &&
           pass.older.rows <= kShardsMax && pass.rounds_left <= kOuterRounds;
  };
  return std::max(lane.first_place, lane.rounds) < kCountMax && lane.passes.size() <= kTermsMax &&
         std::ranges::all_of(lane.passes, is_sound);
}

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
  WEIR_ASSIGN(Cursors cursors, decode_any(bytes));
  if (!std::ranges::all_of(cursors.overlay.lanes, can_be_reached)) cursors.overlay.lanes.clear();
  return cursors;
}

Position Cursors::needed_after() const {
  Position needed = std::min(sent, window_after);
  for (const Range& range : resends) needed = std::min(needed, range.after);
  return needed;
}

}  // namespace weir
