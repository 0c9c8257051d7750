// Packets as plants up to release 0.3 make them: with parity, and with several shards XORed.
#pragma once

#include "link/format/cut_span.h"
#include "link/format/packet_hash.h"
#include "link/format/reed_solomon.h"

namespace weir::test_old_packets {

// A plain packet for each shard, by stripe.
inline std::vector<Packet> shards_of(const SpanPtr& span, uint32_t shard_bytes, uint32_t parity) {
  const SpanLabel shape = CutSpan(span, shard_bytes).shape();
  std::string bytes = *span->bytes().value();
  bytes.resize(shape.stripes() * shape.stripe_bytes());
  std::vector<Packet> packets;
  for (uint32_t stripe = 0; stripe < shape.stripes(); ++stripe) {
    std::string all = bytes.substr(stripe * shape.stripe_bytes(), shape.stripe_bytes());
    for (const std::string& shard : make_parity(all, shape.data_shards, parity)) all += shard;
    for (uint32_t shard = 0; shard < shape.data_shards + parity; ++shard) {
      const SharedBytes own =
          share(all.substr(size_t{shard} * shape.shard_bytes, shape.shard_bytes));
      packets.push_back({{.terms = {{shape, stripe, shard}}, .hash = packet_hash(*own)}, own});
    }
  }
  return packets;
}

// Each packet of `top`, XORed with the packets of each of `below` in turn.
inline std::vector<Packet> overlay(std::vector<Packet> top,
                                   const std::vector<std::vector<Packet>>& below = {}) {
  for (size_t index = 0; index < top.size(); ++index) {
    Packet& packet = top[index];
    std::string sum = *packet.bytes;
    for (const std::vector<Packet>& others : below) {
      const Packet& other = others[index % others.size()];
      xor_into(sum, *other.bytes);
      packet.label.terms.push_back(other.label.terms.front());
    }
    packet.label.hash = packet_hash(sum);
    packet.bytes = share(std::move(sum));
  }
  return top;
}

}  // namespace weir::test_old_packets
