// What an RTU sends to `weir collect`, and the point list.

#include "base/hash.h"
#include "collect/iec104/outstation.h"
#include "collect/iec104/session.h"
#include "collect/modbus/poll_plan.h"
#include "fuzz/target.h"
#include "lines/line_protocol.h"

namespace weir::fuzz {
namespace {

void check_lines(const std::string& lines) {
  LineReader reader(lines, 1, 0);
  for (Line line; reader.next(line);) {
    WEIR_CHECK(line.fault == nullptr && canonical_key(line.key).value_or("") == line.key);
  }
}

std::vector<std::string> streams() {
  return {*from_hex("68040b000000681500000000"
                    "1e01030001000700000105001e82190a1a680443000000"),
          *from_hex("6817000000000d8214000100010000000048420000004842f1")};
}

const Target kIec104("iec104", streams, [](std::string_view bytes) {
  iec104::Session session({}, {});
  session.start({});
  std::vector<std::string> units{std::string(bytes)};
  session.take(bytes, {}, units).IgnoreError();
  iec104::Outstation station("rtu", 1, {.sets_summer_bit = bytes.size() % 2 == 0});
  Losses losses;
  std::string lines;
  for (const std::string& unit : units) station.write(unit, 1, lines, losses);
  station.end_values(1, lines);
  check_lines(lines);
});

std::vector<std::string> lists() {
  return {
      "device,address,name,tags,kind,scale\nrtu,2/7,Bus A,\"bay=7,phase=a\",counter,0.1\n",
      "Device;Address;Name;Kind;Order;Every\r\nm;40001;kWh;uint32;CDAB;5s\r\nm;input:3.2;b\r\n"};
}

const Target kPointList("point_list", lists, [](std::string_view bytes) {
  iec104::Outstation station("rtu", 1, {});
  std::string lines;
  for (PointRow& row : read_point_list(bytes, "UTF-8").value_or(std::vector<PointRow>())) {
    station.add_point(row).IgnoreError();
    const auto place = modbus::Register::from(row, "ABCD");
    const std::array<uint16_t, 4> words{0x7FF0, 1, 2, 3};
    row.point.write(place.ok() ? place->value_in(words) : true, kGoodPoint, 1, lines);
  }
  check_lines(lines);
});

}  // namespace
}  // namespace weir::fuzz
