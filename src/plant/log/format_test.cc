// What earlier releases wrote must stay readable.
#include <gtest/gtest.h>

#include "base/hash.h"
#include "base/test_golden.h"
#include "plant/api/write_request.h"
#include "plant/log/entry.h"
#include "plant/log/registers.h"

namespace weir {
namespace {

TEST(PlantFormat, TheDocumentedBatchIsWrittenAndRead) {
  Catalog catalog;
  for (const char* field : {"a", "b", "c", "v"}) catalog.add({"d", "m,a=1", field});
  Spellings spellings;
  const ParsedWrite parsed = *parse_write(R"(m,a=1 v=0.5,q="ok" 100)", {"d"}, catalog, spellings);
  const std::string entry = golden("plant-samples-1.bin");
  EXPECT_EQ(to_hex(*encode_entry(parsed.batch)), to_hex(entry));

  SeriesId series_count = 4;
  Rows rows;
  const Samples samples = std::get<Samples>(*decode_entry(entry));
  ASSERT_EQ(apply_batch(samples.batch, catalog, series_count, rows), ok());
  EXPECT_EQ(rows.series, (std::vector<SeriesId>{3, 4}));
  EXPECT_EQ(rows.time_ns, (std::vector<int64_t>{100, 100}));
  EXPECT_EQ(rows.texts.at(rows.bits[1]), "ok");
}

TEST(PlantFormat, ABatchWithALimitOnNamesOpens) {
  const std::string entry = golden("plant-samples-2.bin");
  const Samples samples = std::get<Samples>(*decode_entry(entry));
  EXPECT_EQ(samples.name_bytes_max, 1 << 20);
  EXPECT_EQ(samples.batch, golden("plant-samples-1.bin").substr(1));
}

TEST(PlantFormat, ASealsFingerprintIsWrittenAndRead) {
  const std::string entry = golden("plant-sealed-1.bin");
  EXPECT_EQ(*encode_entry(Sealed{{150}, 12345}), entry);
  EXPECT_EQ(std::get<Sealed>(*decode_entry(entry)).fingerprint, 12345);
}

TEST(PlantFormat, AnActOfVersion1Opens) {
  const Act act = std::get<Act>(*decode_entry(golden("plant-act-1.bin")));
  EXPECT_EQ(act.actor + act.action + act.detail, "anndeletex");
  EXPECT_EQ(act.deletion, (Deletion{{0}, {3, 4}, -1, 100}));
  EXPECT_EQ(act.note->name + act.note->value, "nv");
}

TEST(PlantFormat, ACheckpointOfVersion1OpensAndNoDamagedOneDoes) {
  const std::string bytes = golden("plant-checkpoint-1.bin");
  const Checkpoint expected{{{9}, 77}, {{12}, {{"link", {{11}, "cursors"}}}}};
  EXPECT_EQ(*decode_checkpoint(bytes), expected);
  for (size_t i = 0; i < bytes.size(); ++i) {
    std::string damaged = bytes;
    damaged[i] ^= 1;
    EXPECT_TRUE(absl::IsDataLoss(decode_checkpoint(damaged).status()));
  }
}

}  // namespace
}  // namespace weir
