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
                 .window = {.flown = old.sent},
                 .clock = std::move(old.clock),
                 .resends = std::move(old.resends)};
}

// Versions 2 and 3 had the places of nested carousels, and version 3 those of a ladder.
struct CursorsV3 {
  struct Pass {
    std::array<uint64_t, 2> stripes{};
    std::array<uint32_t, 2> shape{};
    uint64_t cells_read = 0;
    uint32_t rounds_left = 0;
    std::array<uint64_t, 2> shards_left{};
    bool carries = false;
  };
  struct Lane {
    uint64_t first_place = 0;
    uint64_t rounds = 0;
    std::vector<Pass> passes;
  };
  struct PartlySent {
    Position span;
    uint32_t shard_bytes = 0;
    uint32_t rounds = 0;
  };
  Duration noted_at{};
  Position sent;
  Position window_after;
  Duration slowest_turn{};
  std::pair<Position, std::vector<Lane>> joined_and_lanes;
  SendingClock clock;
  std::vector<Range> resends;
  ResendLimit resend_limit;
  std::vector<Position> rungs;
  Position flown;
  PartlySent flying;
  std::vector<std::vector<PartlySent>> on_rungs;
};

Result<Cursors> from_v3(Result<CursorsV3> decoded) {
  WEIR_ASSIGN(CursorsV3 old, std::move(decoded));
  return Cursors{.noted_at = old.noted_at,
                 .sent = old.sent,
                 .window_after = old.window_after,
                 .slowest_turn = old.slowest_turn,
                 .window = {.flown = std::max(old.joined_and_lanes.first, old.flown)},
                 .clock = std::move(old.clock),
                 .resends = std::move(old.resends),
                 .resend_limit = old.resend_limit};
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
  ByteReader in(bytes);
  switch (in.fixed<char>()) {
    case 1:
      return decode_v1(in.rest());
    case 2:  // it ended before `resend_limit`
      return from_v3(wire::decode_first<CursorsV3, 7>(in.rest()));
    case 3:
      return from_v3(wire::decode<CursorsV3>(in.rest()));
    case kCursorsVersion:
      return tagged::decode<Cursors>(in.rest());
    default:
      return too_new("the sender's note is of a later version");
  }
}

Position Cursors::needed_after() const {
  Position needed = std::min(sent, window_after);
  if (tail) needed = std::min(needed, tail->after);
  for (const Range& range : resends) needed = std::min(needed, range.after);
  return needed;
}

}  // namespace weir
