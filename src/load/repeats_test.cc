#include "load/repeats.h"

#include <gmock/gmock.h>

#include <random>

#include "fake/disk.h"

namespace weir::load {
namespace {

constexpr size_t kColumns = 20;

struct TestRow {
  size_t key_index = 0;
  int64_t time_ns = 0;
  std::array<std::string_view, kColumns> cells;
};

class Repeats : public testing::Test {
 protected:
  Repeats() { table.columns.resize(kColumns); }

  // With room for only seven marks, so that nearly every file spills.
  Result<std::optional<RepeatFinder::Lines>> find(const std::vector<TestRow>& rows) {
    const auto walk = [&](const RepeatFinder::Visit& visit) {
      ++walks;
      for (uint64_t line = 1; const TestRow& row : rows) {
        WEIR_TRY(visit({{line++, row.cells}, row.key_index, "", row.time_ns}));
      }
      return ok();
    };
    RepeatFinder finder(table, [&] { return MarkSorter(disk, "/tmp", 7); });
    WEIR_TRY(walk([&](const DataRow& data) {
      finder.add(data);
      return ok();
    }));
    return finder.finish(walk);
  }

  static bool clash(const TestRow& a, const TestRow& b) {
    if (a.key_index != b.key_index || a.time_ns != b.time_ns) return false;
    return !std::ranges::equal(a.cells, b.cells, [](std::string_view x, std::string_view y) {
      return x.empty() || y.empty() || x == y;
    });
  }

  // Zero if there is none.
  static uint64_t first_clashing_line(const std::vector<TestRow>& rows) {
    for (size_t later = 0; later < rows.size(); ++later) {
      for (size_t earlier = 0; earlier < later; ++earlier) {
        if (clash(rows[earlier], rows[later])) return later + 1;
      }
    }
    return 0;
  }

  fake::Scheduler scheduler{1};
  fake::Disk disk{scheduler};
  Table table;
  int walks = 0;
};

TEST_F(Repeats, AgreeWithComparingEveryPairOfRows) {
  ASSERT_EQ(disk.make_folder("/tmp"), ok());
  std::mt19937 random(1);
  int clashes = 0;
  for (int file = 0; file < 400; ++file) {
    std::vector<TestRow> rows(random() % 80);
    for (TestRow& row : rows) {
      row = {random() % 3, static_cast<int64_t>(random() % 15)};
      for (int cell = 0; cell < 2; ++cell)
        row.cells[random() % kColumns] = random() % 8 ? "1" : "2";
    }
    const std::optional<RepeatFinder::Lines> found = find(rows).value();
    ASSERT_EQ(found ? found->second : 0, first_clashing_line(rows)) << file;
    if (!found) continue;
    EXPECT_TRUE(clash(rows[found->first - 1], rows[found->second - 1]));
    ++clashes;
  }
  EXPECT_THAT(clashes, testing::AllOf(testing::Gt(100), testing::Lt(300)));
  EXPECT_THAT(*disk.list("/tmp"), testing::IsEmpty());
}

TEST_F(Repeats, KeysThatRunForwardOrBackwardAreReadOnce) {
  std::vector<TestRow> rows;
  for (int64_t time_ns = 0; time_ns < 100; ++time_ns) {
    rows.insert(rows.end(), {{0, time_ns, {"1"}}, {1, -time_ns, {"2"}}});
  }
  EXPECT_EQ(find(rows).value(), std::nullopt);
  EXPECT_EQ(walks, 1);
}

TEST_F(Repeats, WithoutRoomToCompareTheFileIsRefused) {
  EXPECT_THAT(message_of(find(std::vector<TestRow>(20)).status()), testing::HasSubstr("TMPDIR"));
}

}  // namespace
}  // namespace weir::load
