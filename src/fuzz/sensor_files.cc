// A file that `weir sensors import` is given.

#include "fuzz/target.h"
#include "query/sensors/sensor_csv.h"
#include "query/sensors/sensor_history.h"

namespace weir::fuzz {
namespace {

std::vector<std::string> files() {
  return {"source,pattern,hold,rests\ns01,\"meter,id=[0-9]* wh\",1h30m,forever\n,*,0:00:10,0\n",
          "Sensors\r\nPattern;Modulus;Energy max;Fillers\r\nm? *;1E+08;1.250,5;-1 888,8\r\n",
          "source,pattern,alias,alias_db\ns01,\"*,id=7 *\",\"*,bay=[*] *\",(none)\n",
          "pattern\tunit\tdescription\tnote\na b\t'=V\t\"x\n\"\"y\"\"\"\tseen\n"};
}

const Target kSensorFile("sensor_file", files, [](std::string_view bytes) {
  const Result<std::vector<SensorRule>> rules = read_sensor_csv(bytes);
  if (!rules.ok()) return;
  WEIR_CHECK(read_sensor_csv(write_sensor_csv(*rules)) == rules);
  const SensorEdit edit = change_between({}, {*rules}).edit;
  SensorHistory history;
  history.adopt({edit});
  history.catalog(edit.after).value()->find("s01", {"", "meter,id=7", "wh"});
});

}  // namespace
}  // namespace weir::fuzz
