#include "store/rollup/rollup.h"

#include <gtest/gtest.h>

#include "base/test_golden.h"
#include "span/annex.h"
#include "store/read/make_rollup.h"
#include "store/test_node.h"

namespace weir::storage {
namespace {

using namespace test_store;

// Half an hour of a value each 10 s, which is 0.5 times its number. Number 100 is missing.
std::vector<Piece> example_files() {
  Tick tick{.closes_seal = true};
  for (int64_t number = 0; number < 180; ++number) {
    if (number == 100) continue;
    tick.writes.push_back({"m", number * 10 * kSecondNs, ValueType::float64,
                           std::bit_cast<uint64_t>(0.5 * static_cast<double>(number))});
  }
  Chain chain(1);
  chain.add(tick);
  return {{{chain.sealed.at(0)}}};
}

Track track_in(std::shared_ptr<const File> file) {
  RollupReader reader(std::make_shared<Rollup>(name_of(example_files()), std::move(file), nullptr));
  EXPECT_EQ(must(reader.find(1)), nullptr);
  return must(reader.track(*must(reader.find(0))));
}

Track golden_track() {
  return track_in(
      must(posix_file_system().open(golden_path("store-rollup-1.bin"), OpenMode::read)));
}

TEST(Rollup, ReadsVersion1AsItWouldBeMadeNow) {
  const Track track = golden_track();
  ASSERT_EQ(track.summaries.size(), 31 + 2);
  const Summary& last = track.summaries.back();
  EXPECT_EQ(last.count, 89);
  EXPECT_EQ(last.gap_max_ns, 20 * kSecondNs);
  EXPECT_EQ(last.hold_ns, 30 * kSecondNs);
  EXPECT_EQ(last.min, (Point{900 * kSecondNs, 45}));

  World world;
  fake::Disk disk(world.scheduler);
  ASSERT_EQ(disk.make_folder("data"), ok());
  const auto file = must(disk.open("data/rollup", OpenMode::replace));
  ASSERT_EQ(make_rollup(example_files(), {}, *file), ok());
  EXPECT_EQ(track_in(file), track);
}

// The file of `example_files`, thinned by a rule that keeps rollups.
TEST(Rollup, TheAnnexOfAThinnedSpanOfVersion2HasTheTrackOfItsLostRows) {
  const SpanPtr span = must(Span::open(share(golden("span-2-annex.bin"))));
  EXPECT_EQ(verify(*span), ok());
  EXPECT_EQ(span->header().row_count, 0);
  ASSERT_TRUE(has_annex(*span));
  const OpenAnnex annex = must(open_annex(*span));
  EXPECT_EQ(annex.note.min_time_ns, 0);
  EXPECT_EQ(annex.note.max_time_ns, 1790 * kSecondNs);

  RollupReader reader(std::make_shared<Rollup>(annex_name_of(span->header()), annex.file, nullptr));
  const RollupEntry* entry = must(reader.find(0));
  ASSERT_NE(entry, nullptr);
  EXPECT_EQ(entry->kept, RollupEntry::Kept::all);
  EXPECT_EQ(must(reader.track(*entry)), golden_track());
}

TEST(Rollup, ATrackThatIsCutShortIsRefused) {
  const std::string bytes = encode_track(golden_track());
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_TRUE(absl::IsDataLoss(decode_track(bytes.substr(0, size)).status())) << size;
  }
}

}  // namespace
}  // namespace weir::storage
