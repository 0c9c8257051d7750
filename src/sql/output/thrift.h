// Writes a struct in Thrift's compact protocol, as Parquet's headers and footer need.
#pragma once

#include <vector>

#include "base/bytes.h"

namespace weir {

// Fields are added in rising order of their ids, which differ by at most 15.
class ThriftStruct {
 public:
  enum Kind : uint8_t {
    kTrue = 1,
    kFalse = 2,
    kI32 = 5,
    kI64 = 6,
    kBinary = 8,
    kList = 9,
    kStruct = 12
  };

  static std::string number(int64_t value) {
    std::string bytes;
    ByteWriter(bytes).varint(zigzag(value));
    return bytes;
  }
  static std::string sized(std::string_view text) {
    std::string bytes;
    ByteWriter(bytes).sized(text);
    return bytes;
  }

  ThriftStruct& flag(int id, bool value) { return field(id, value ? kTrue : kFalse, ""); }
  ThriftStruct& i32(int id, int64_t value) { return field(id, kI32, number(value)); }
  ThriftStruct& i64(int id, int64_t value) { return field(id, kI64, number(value)); }
  ThriftStruct& binary(int id, std::string_view text) { return field(id, kBinary, sized(text)); }
  ThriftStruct& nested(int id, const ThriftStruct& other) {
    return field(id, kStruct, other.bytes());
  }
  // The items are encoded already.
  ThriftStruct& list(int id, Kind kind, const std::vector<std::string>& items) {
    constexpr size_t kLong = 15;
    field(id, kList, std::string(1, static_cast<char>(std::min(items.size(), kLong) << 4 | kind)));
    if (items.size() >= kLong) ByteWriter(bytes_).varint(items.size());
    for (const std::string& item : items) bytes_ += item;
    return *this;
  }

  std::string bytes() const { return bytes_ + '\0'; }

 private:
  ThriftStruct& field(int id, Kind kind, std::string_view value) {
    (bytes_ += static_cast<char>((id - std::exchange(last_id_, id)) << 4 | kind)) += value;
    return *this;
  }

  std::string bytes_;
  int last_id_ = 0;
};

}  // namespace weir
