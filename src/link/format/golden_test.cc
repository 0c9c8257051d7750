// What earlier releases wrote must stay readable: plant and office never upgrade together.
#include <gtest/gtest.h>

#include "base/test_golden.h"
#include "fake/disk.h"
#include "link/format/cut_span.h"
#include "link/format/reed_solomon.h"
#include "link/format/resend_code.h"
#include "link/receive/window_solver.h"
#include "link/send/cursors.h"
#include "link/test_key.h"
#include "span/reader.h"

namespace weir {
namespace {

TEST(Golden, DiodeFileOfVersion1Opens) {
  const std::string file = golden("diode-file-1.weir");
  const PublicKey key = PublicKey::parse(golden("diode-file-1.pub").substr(0, 64)).value();
  const FileHead head = read_head(file, {{"s01", {key}}});
  ASSERT_FALSE(head.rejection) << head.detail;
  const Manifest& manifest = head.manifest;
  EXPECT_EQ(manifest.epochs, (std::vector<Epoch>{{{1}, 7}}));
  EXPECT_EQ(manifest.counter, 42);
  EXPECT_EQ(manifest.head.position, Position{3});
  EXPECT_EQ(manifest.landmarks, (std::vector<Landmark>{{{1}, 9}}));
  EXPECT_EQ(manifest.resending, (std::vector<Range>{{{0}, {3}}}));
  EXPECT_EQ(manifest.budget.outage, 8h);
  EXPECT_EQ(manifest.health.alarms.at(0).code, "disk_low");

  // A live span, then the second data shard and a parity shard of a sealed span cut in two.
  const Unpacked unpacked = unpack(head, file, [](const PacketLabel&) { return true; });
  ASSERT_EQ(unpacked.packets.size(), 3);
  const Rows rows = read_all_rows(Span::open(unpacked.packets[0].bytes).value()).value();
  EXPECT_EQ(rows.bits, std::vector{std::bit_cast<uint64_t>(230.1)});

  const SpanLabel& label = unpacked.packets[1].label.terms.at(0).span;
  std::string stripe = std::string(label.shard_bytes, '\0') + *unpacked.packets[1].bytes;
  const ParityShard parity{unpacked.packets[2].label.terms.at(0).shard, *unpacked.packets[2].bytes};
  rebuild_stripe(stripe, label.data_shards, {0}, {&parity, 1});
  EXPECT_EQ(checksum(stripe.substr(0, label.size_bytes)), label.fingerprint);
}

// A parity shard of one span, and its XOR with the first shard of another.
TEST(Golden, DiodeFileOfVersion2Opens) {
  const std::string file = golden("diode-file-2.weir");
  const FileHead head = read_head(file, {{"s01", {test_key("s01").public_key()}}});
  ASSERT_FALSE(head.rejection) << head.detail;
  EXPECT_EQ(head.manifest.counter, 42);
  EXPECT_EQ(head.manifest.budget.steps, (std::vector<CatchUpStep>{{7min, 30s}}));
  EXPECT_EQ(head.manifest.budget.passes, (std::vector<CatchUpStep>{{10min, 10s}}));
  EXPECT_EQ(head.manifest.outbox, (OutboxFacts{12345, 30s}));

  const Unpacked unpacked = unpack(head, file, [](const PacketLabel&) { return true; });
  ASSERT_EQ(unpacked.packets.size(), 2);
  const SpanLabel& label = unpacked.packets[1].label.terms.at(0).span;
  const std::string span = golden("span-2-sealed.bin");
  EXPECT_EQ(label.fingerprint, Span::open(share(span)).value()->fingerprint());
  for (const Packet& packet : unpacked.packets) EXPECT_FALSE(piece_of(packet.label));
}

// Slices of a stream that has one sealed span, with that span's proof.
TEST(Golden, DiodeFileOfVersion3Opens) {
  const std::string file = golden("diode-file-3.weir");
  const std::vector keys = {test_key("s01").public_key()};
  const FileHead head = read_head(file, {{"s01", keys}});
  ASSERT_FALSE(head.rejection) << head.detail;
  EXPECT_EQ(head.manifest.counter, 42);
  EXPECT_TRUE(head.manifest.budget.fastest);

  fake::Scheduler scheduler(1);
  fake::Disk disk(scheduler);
  FolderShelf shelf(disk, "/shelf");
  WindowSolver solver(disk, shelf, "/spool", 1 << 30);
  ASSERT_TRUE(shelf.recover().ok() && solver.recover().ok());
  for (const Packet& packet : unpack(head, file, [](const PacketLabel&) { return true; }).packets) {
    ASSERT_EQ(solver.add(packet.label, *packet.bytes), ok());
  }
  while (solver.has_work()) solver.solve(1 << 20);
  EXPECT_GT(solver.stats().rebuilt_shards, 0);
  const SpanProof& proof = head.proofs.at(0);
  const std::string span = read_file(disk, shelf.path_of(proof.span).value()).value();
  EXPECT_EQ(span, golden("span-2-sealed.bin"));
  EXPECT_TRUE(proof.is_signed_by("s01", keys));
  EXPECT_EQ(proof.check_bytes(span), ok());
}

TEST(Golden, NoteOfVersion1Opens) {
  const Cursors cursors = Cursors::decode(golden("sender-note-1.bin")).value();
  EXPECT_EQ(cursors.sent, Position{900});
  EXPECT_EQ(cursors.window.flown, Position{900});
  EXPECT_EQ(cursors.clock.pauses.at(0).to, 20s);
  EXPECT_EQ(cursors.needed_after(), Position{10});
}

TEST(Golden, NoteOfVersion2Opens) {
  const Cursors cursors = Cursors::decode(golden("sender-note-2.bin")).value();
  EXPECT_EQ(cursors.sent, Position{900});
  EXPECT_EQ(cursors.window.flown, Position{800});
  EXPECT_EQ(cursors.needed_after(), Position{10});
  EXPECT_EQ(cursors.resend_limit.bytes_per_s(), std::nullopt);
}

TEST(Golden, NotesOfVersions3And4Open) {
  Cursors cursors = Cursors::decode(golden("sender-note-3.bin")).value();
  EXPECT_EQ(cursors.resend_limit.last, (Range{{10}, {20}}));
  EXPECT_EQ(cursors.resend_limit.bytes_per_s(), 1'250'000);
  EXPECT_EQ(cursors.sent, Position{900});
  EXPECT_GE(cursors.window.flown, Position{800});
  EXPECT_EQ(cursors.needed_after(), Position{10});

  cursors.window = {{800}, 12, 7, {100}, 5000, 4096, 6000, 8192, 5500, 5900};
  EXPECT_EQ(to_hex(cursors.encode()), to_hex(golden("sender-note-4.bin")));
  EXPECT_EQ(Cursors::decode(golden("sender-note-4.bin")).value().encode(), cursors.encode());
}

TEST(Golden, ResendCodeKeepsItsDigits) {
  EXPECT_EQ(resend_code("s01", 7, {{123'456'789}, {125'000'000}}), "4155-0001-2345-9016");
}

}  // namespace
}  // namespace weir
