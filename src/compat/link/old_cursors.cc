#include "compat/link/old_cursors.h"

#include <algorithm>

#include "base/wire.h"

namespace weir {
namespace {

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

Result<Cursors> decode_packed_cursors(int version, std::string_view bytes) {
  if (version == 1) return decode_v1(bytes);
  // Version 2 ended before `resend_limit`.
  return from_v3(version == 2 ? wire::decode_first<CursorsV3, 7>(bytes)
                              : wire::decode<CursorsV3>(bytes));
}

}  // namespace weir
