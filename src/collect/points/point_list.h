// The point list, as engineers save it from a spreadsheet (docs/use/collecting.md).
#pragma once

#include <vector>

#include "collect/points/point_writer.h"

namespace weir {

// The cells that only a protocol can read are still texts.
struct PointRow {
  size_t line = 0;
  std::string device;
  std::string address;
  std::string kind;  // in lower case
  std::string order;
  std::optional<Duration> every;
  std::string unit;
  std::string description;
  PointWriter point{""};
};

// An error names the line and the column.
Result<std::vector<PointRow>> read_point_list(std::string_view bytes, const std::string& encoding);

// Of a point with that name, and tags such as "bay=7,phase=a".
Result<std::string> point_key(std::string_view name, std::string_view device,
                              std::string_view tags);

// Rules for the sensor catalog, as CSV.
class CatalogDraft {
 public:
  CatalogDraft();
  void add(const PointRow& row, Duration hold);
  const std::string& text() const { return text_; }

 private:
  std::string text_;
};

}  // namespace weir
