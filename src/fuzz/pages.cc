// What a replica sends to a SQL worker. An input is a byte that picks the cells, then the page.

#include "fuzz/target.h"
#include "query/page.h"

namespace weir::fuzz {
namespace {

std::vector<std::string> pages() {
  std::vector<std::string> made;
  for (const uint64_t rows : {1, 30, 600}) {
    Page page{.cells = {{}}, .texts = {"open", ""}};
    for (uint64_t row = 0; row < rows; ++row) {
      page.series.push_back(row / 40);
      page.time_ns.push_back(static_cast<int64_t>(row * row * 1000));
      page.cells[0].type.push_back(static_cast<ValueType>(row / 7 % 5));
      page.cells[0].bits.push_back(row % 2);
    }
    encode_page(page, 1, made.emplace_back());
    made.back().insert(0, 1, '\1');
  }
  return made;
}

const Target kPage("page", pages, [](std::string_view input) {
  if (input.empty()) return;
  const auto wanted = static_cast<uint8_t>(input[0]);
  Page page;
  if (!decode_page(input.substr(1), wanted, page).ok()) return;
  std::ranges::sort(page.series);
  std::string bytes;
  encode_page(page, wanted, bytes);
  Page copy;
  WEIR_CHECK(decode_page(bytes, wanted, copy).ok());
  WEIR_CHECK(copy.series == page.series && copy.time_ns == page.time_ns);
  for (size_t cell = 0; cell < page.cells.size(); ++cell) {
    WEIR_CHECK(copy.cells[cell].type == page.cells[cell].type);
    WEIR_CHECK(copy.cells[cell].bits == page.cells[cell].bits);
  }
});

}  // namespace
}  // namespace weir::fuzz
