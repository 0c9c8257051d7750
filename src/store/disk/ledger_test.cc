// What earlier releases wrote must stay readable.
#include "store/disk/ledger.h"

#include <gtest/gtest.h>

#include "base/hash.h"
#include "base/test_golden.h"
#include "span/ahead.h"

namespace weir::storage {
namespace {

TEST(StoreFormat, TheDocumentedLedgerIsWrittenAndRead) {
  const Ledger ledger{.lineage = 7,
                      .floor = {{Position{9}, 5, 3ns, 4}, 2, 1},
                      .notes = {.epochs = {{Position{4}, 7, {Position{3}, 8}, 1ns}},
                                .deletions = {{Position{6}, {0}, 1, 2}},
                                .audit = {{Position{6}, 3, "a", "b", "c"}}},
                      .names = {{0, {"d", "m", "v"}}},
                      .erased_ahead = {{0, 5, 6}}};
  EXPECT_EQ(to_hex(encode_ledger(ledger)), to_hex(golden("store-ledger-3.bin")));
  for (const int version : {1, 2, 3}) {
    const Ledger read = decode_ledger(golden(fmt::format("store-ledger-{}.bin", version))).value();
    EXPECT_EQ(read.floor, ledger.floor);
    EXPECT_EQ(read.notes, ledger.notes);
    EXPECT_EQ(read.names, ledger.names);
    EXPECT_EQ(read.erased_ahead, version == 1 ? std::vector{untimed(0)} : ledger.erased_ahead);
  }
}

TEST(StoreFormat, TheDocumentedBreakIsWrittenAndRead) {
  std::vector<LineageBreak> breaks{{Position{9},
                                    8,
                                    Position{0},
                                    4,
                                    "ann",
                                    "new",
                                    Position{3},
                                    0,
                                    Position{7},
                                    {0, Position{5}},
                                    6,
                                    1ns}};
  EXPECT_EQ(to_hex(encode_breaks(breaks)), to_hex(golden("store-breaks-3.bin")));
  EXPECT_EQ(decode_breaks(golden("store-breaks-3.bin")).value(), breaks);
  EXPECT_EQ(decode_breaks(golden("store-breaks-2.bin")).value(), breaks);
  breaks[0].old_hash = 0;
  breaks[0].log_time = 0ns;
  EXPECT_EQ(decode_breaks(golden("store-breaks-1.bin")).value(), breaks);
}

TEST(StoreFormat, DamageAndLaterVersionsAreToldApart) {
  std::string bytes = encode_breaks({});
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_TRUE(absl::IsDataLoss(decode_breaks(bytes.substr(0, size)).status()));
  }
  EXPECT_TRUE(absl::IsDataLoss(decode_ledger(bytes).status()));
  ++bytes[4];
  EXPECT_TRUE(absl::IsDataLoss(decode_breaks(bytes).status()));
  bytes.resize(bytes.size() - sizeof(uint64_t));
  ByteWriter(bytes).fixed(checksum(bytes));
  EXPECT_TRUE(absl::IsUnimplemented(decode_breaks(bytes).status()));
}

TEST(StoreFormat, OnlyExactSpanFileNamesParse) {
  const auto name = SpanFileName::parse("000000000009-000000000120-14-0.span");
  EXPECT_EQ(name->range, (Range{Position{9}, Position{120}}));
  EXPECT_EQ(name->serial, 14);
  for (const char* other : {"", "ledger", "14.tmp", "9-120-14-0.span"}) {
    EXPECT_FALSE(SpanFileName::parse(other));
  }
}

}  // namespace
}  // namespace weir::storage
