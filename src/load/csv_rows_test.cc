#include "load/csv_rows.h"

#include <gtest/gtest.h>

#include <random>

#include "fake/disk.h"

namespace weir::load {
namespace {

std::string rows_of(const std::string& text, char delimiter) {
  fake::Scheduler scheduler(1);
  fake::Disk disk(scheduler);
  std::string rows;
  const Status status = [&] {
    WEIR_TRY(disk.make_folder("/in"));
    WEIR_TRY(publish_file(disk, "/in/m.csv", text));
    WEIR_ASSIGN(const TextFile file, TextFile::open(disk, "/in/m.csv", "UTF-8"));
    return read_rows(file, delimiter, [&](const Row& row) {
      rows += fmt::format("{}: {}\n", row.line, fmt::join(row.cells, "|"));
      return true;
    });
  }();
  return rows + message_of(status);
}

// A lone carriage return on the second line leaves the whole file to libcsv.
TEST(CsvRows, SimpleLinesAreReadAsLibcsvReadsThem) {
  constexpr std::string_view kLetters = "aaab  \t\t,,,\n\n\n\r\"";
  std::mt19937 dice(1);
  for (int round = 0; round < 4000; ++round) {
    std::string text;
    for (int i = 0; i < 40; ++i) text += kLetters[dice() % kLetters.size()];
    const char delimiter = std::string_view(",\t ")[round % 3];
    for (size_t at = 36; round >= 2000 && at > 0; at -= 3) {
      text.insert(at, {'"', dice() % 2 == 0 ? delimiter : '\n', '"'});
      if (at == 3) text.insert(0, 1, '"');
    }
    ASSERT_EQ(rows_of("a\n\n\n" + text, delimiter), rows_of("a\n\r\r\n" + text, delimiter)) << text;
  }
}

TEST(CsvRows, AFirstLineThatEndsInQuotesIsNotCut) {
  EXPECT_EQ(rows_of("\"a\nb,c\nd\",e\nf,g\n", ','), "1: a\nb,c\nd|e\n4: f|g\n");
}

}  // namespace
}  // namespace weir::load
