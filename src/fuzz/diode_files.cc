// A diode file, as if its signature held, through to the spans that its packets make.

#include "base/test_golden.h"
#include "fake/disk.h"
#include "fuzz/target.h"
#include "link/format/diode_file.h"
#include "link/format/packet_hash.h"
#include "link/receive/live_assembler.h"
#include "link/receive/window_solver.h"
#include "link/test_key.h"

namespace weir::fuzz {
namespace {

const SigningKey& key() {
  static const SigningKey derived = test_key("fuzz");
  return derived;
}

std::vector<std::string> files() {
  const std::string shard = "12345678";
  const SpanLabel whole{.range = {{1}, {2}}, .size_bytes = 8, .shard_bytes = 8};
  SpanLabel cut = whole;
  cut.kind = SpanKind::sealed;
  cut.size_bytes = 15;
  cut.data_shards = 2;
  const PlacedSpan placed{{{{4}, {5}}, SpanKind::sealed, 1, 15, 1}};
  const Manifest manifest{
      .lineage = 7,
      .epochs = {{{1}, 7}},
      .seals = {{}},
      .health = {.nodes_down = {"b"}, .alarms = {{"c", "m", "a"}}},
      .packets = {{{{whole}}, packet_hash(shard)},
                  {{{cut, 0, 1}}, packet_hash(shard)},
                  {{{cut, 0, 0}, {cut, 0, 3}}, packet_hash(shard)},
                  {{}, packet_hash(shard), Slice{1, {0, 8}, {}, 0, {placed}}},
                  {{}, packet_hash(shard), Slice{1, {0, 15}, {8, 0, 8}, 5, {placed}}}}};
  std::string version_1 = golden("diode-file-1.weir");
  const uint64_t sum = checksum({});
  std::memcpy(&version_1[head_size(version_1) - sizeof sum], &sum, sizeof sum);
  return {version_1,
          write_head("s01", manifest, {&key(), 1}) + shard + shard + shard + shard + shard};
}

void solve(const std::vector<Packet>& packets) {
  fake::Scheduler scheduler(1);
  fake::Disk disk(scheduler);
  FolderShelf shelf(disk, "/spool/kept");
  WEIR_CHECK(shelf.recover().ok());
  WindowSolver solver(disk, shelf, "/spool", 1 << 20);
  WEIR_CHECK(solver.recover().ok());
  LiveAssembler live;
  for (const auto& [label, bytes, digests] : packets) {
    // The simulated disk has no sparse files.
    const auto is_large = [](const Term& term) {
      return term.span.size_bytes > 1 << 20 || term.span.stripe_bytes() > 1 << 20;
    };
    if (std::ranges::any_of(label.terms, is_large) ||
        std::ranges::any_of(spans_in(label),
                            [](const SpanId& span) { return span.size_bytes > 1 << 20; })) {
      continue;
    }
    if (label.kind() == SpanKind::sealed) {
      solver.add(label, *bytes).IgnoreError();
    } else if (const SharedBytes whole = live.add(label.terms[0], *bytes)) {
      WEIR_CHECK(whole->size() == label.terms[0].span.size_bytes);
    }
  }
  solver.solve(UINT64_MAX);
  WEIR_CHECK(WindowSolver(disk, shelf, "/spool", 1 << 20).recover().ok());
}

const Target kDiodeFile("diode_file", files, [](std::string_view file) {
  const FileHead verified = read_head(file, {{"s01", {key().public_key()}}});
  const FileHead head = read_head_unverified(file);
  WEIR_CHECK(verified.rejection || !head.rejection);
  if (head.rejection) return;

  const auto all = [](const PacketLabel&) { return true; };
  solve(unpack(head, file, all).packets);
});

// The hash as the format's page defines it, one part after another.
Digest plain_packet_hash(std::string_view bytes) {
  const size_t part_bytes = std::min<size_t>((bytes.size() + 1023) / 1024 * 64, 32 << 10);
  std::string digests;
  for (size_t offset = 0; offset < bytes.size(); offset += part_bytes) {
    const Digest digest = sha256(bytes.substr(offset, part_bytes));
    digests.append(digest.begin(), digest.end());
  }
  return sha256(digests);
}

// An input is a packet's size in three bytes, then what it repeats.
std::vector<std::string> packet_scripts() {
  std::vector<std::string> made;
  for (const uint32_t size : {0, 1, 1024, 1025, 40'000, 512 << 10, (512 << 10) + 1}) {
    made.push_back(std::string(reinterpret_cast<const char*>(&size), 3) + "abcdefg");
  }
  return made;
}

const Target kPacketHash("packet_hash", packet_scripts, [](std::string_view input) {
  if (input.size() < 4) return;
  uint32_t size = 0;
  std::memcpy(&size, input.data(), 3);
  std::string packet(input.substr(3));
  size %= kShardBytesMax + 1;
  while (packet.size() < size) packet += packet + static_cast<char>(packet.size() % 251);
  packet.resize(size);
  WEIR_CHECK(packet_hash(packet) == plain_packet_hash(packet));
});

}  // namespace
}  // namespace weir::fuzz
