// A solver that knows shards only by name: a packet with one unknown term gives that shard, and a
// stripe with enough shards gives the rest. It shows what a schedule allows, with no bytes moved.
#pragma once

#include <vector>

#include "link/send/sweep.h"

namespace weir::test_link {

// The spans end at positions 1, 2, 3 and so on.
class NameSolver {
 public:
  void add_span(uint32_t stripes, uint32_t data_shards, uint32_t parity_shards, bool known) {
    spans_.push_back({stripes_.size(), known ? 0 : stripes});
    for (uint32_t stripe = 0; stripe < stripes; ++stripe) {
      const uint32_t shards = data_shards + parity_shards;
      stripes_.push_back({spans_.size() - 1, shards_.size(), shards, known ? 0 : data_shards});
      shards_.resize(shards_.size() + shards, {stripes_.size() - 1, known});
    }
  }

  void take(const std::vector<ShardName>& terms) {
    Held packet;
    for (const ShardName& term : terms) {
      if (shards_[id_of(term)].known) continue;
      ++packet.unknown;
      packet.xor_of_ids ^= id_of(term);
    }
    if (packet.unknown == 1) learn(packet.xor_of_ids);
    if (packet.unknown <= 1) return;
    for (const ShardName& term : terms) {
      if (Shard& shard = shards_[id_of(term)]; !shard.known) shard.waiting.push_back(held_.size());
    }
    held_.push_back(packet);
    unsolved_max = std::max(unsolved_max, ++unsolved_);
  }

  // How many spans are whole, counting from the first up to the first that is not.
  uint64_t whole_spans() {
    while (whole_ < spans_.size() && spans_[whole_].stripes_short == 0) ++whole_;
    return whole_;
  }

  uint64_t unsolved_max = 0;  // packets that waited at one time

 private:
  struct Span {
    size_t first_stripe = 0;
    uint32_t stripes_short = 0;
  };
  struct Stripe {
    size_t span = 0;
    size_t first_shard = 0;
    uint32_t shards = 0;
    uint32_t shards_short = 0;
  };
  struct Shard {
    size_t stripe = 0;
    bool known = false;
    std::vector<size_t> waiting;
  };
  struct Held {
    uint32_t unknown = 0;
    size_t xor_of_ids = 0;
  };

  size_t id_of(const ShardName& name) const {
    return stripes_[spans_[name.span.value - 1].first_stripe + name.stripe].first_shard +
           name.shard;
  }

  void learn(size_t first) {
    for (std::vector<size_t> found = {first}; !found.empty();) {
      const size_t id = found.back();
      found.pop_back();
      if (std::exchange(shards_[id].known, true)) continue;
      for (const size_t packet : std::exchange(shards_[id].waiting, {})) {
        held_[packet].xor_of_ids ^= id;
        if (--held_[packet].unknown != 1) continue;
        --unsolved_;
        found.push_back(held_[packet].xor_of_ids);
      }
      Stripe& stripe = stripes_[shards_[id].stripe];
      if (stripe.shards_short == 0) continue;
      if (--stripe.shards_short > 0) continue;
      --spans_[stripe.span].stripes_short;
      for (size_t shard = 0; shard < stripe.shards; ++shard) {
        found.push_back(stripe.first_shard + shard);
      }
    }
  }

  std::vector<Span> spans_;
  std::vector<Stripe> stripes_;
  std::vector<Shard> shards_;
  std::vector<Held> held_;
  uint64_t unsolved_ = 0;
  uint64_t whole_ = 0;
};

}  // namespace weir::test_link
