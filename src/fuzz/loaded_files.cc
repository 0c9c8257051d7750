// A file that `weir load` is given: CSV in any of its dialects, InfluxDB 2's, or line protocol.

#include "fake/disk.h"
#include "fuzz/target.h"
#include "load/source.h"

namespace weir::fuzz {
namespace {

// NOLINTBEGIN(bugprone-suspicious-missing-comma): long files take several lines
std::vector<std::string> files() {
  return {
      "time,load kW,on\n2024-03-14T10:00:00Z,1234.5,true\n2024-03-14T10:00:01.5Z,-0.25,\n",
      "sep=;\r\nDate;Time;kW\r\n;;kW\r\n27.10.2024;02:30;1.234,5\r\n27.10.2024;03:00;(2)\r\n",
      "Tag,Time,Value,Quality\nbay 1,1700000000,1.5,Good\ndoor,1700000000,\"a \"\"b\"\"\",Bad\n",
      "Exported,2024-04-01\nts|v\n---|---\n\"March 14, 2024 4:30 PM -0530\"|n/a\n",
      "#datatype,string,long,dateTime:RFC3339,double,string,string\n#group,false,false,false,"
      "false,true,true\n#default,_result,,,,,\n,result,table,_time,_value,_field,_measurement\n"
      ",,0,2024-03-14T10:00:00Z,1.5,v,m\n",
      "# DML\n# CONTEXT-DATABASE: db\nm,bay=7 v=1i,s=\"a\" 1700000000000000000\n"};
}
// NOLINTEND(bugprone-suspicious-missing-comma)

const Target kLoadedFile("loaded_file", files, [](std::string_view bytes) {
  fake::Scheduler scheduler(1);
  fake::Disk disk(scheduler);
  WEIR_CHECK(disk.make_folder("/in").ok() && publish_file(disk, "/in/m", bytes).ok());
  const load::Options options{.zone = "Europe/Stockholm"};
  const Result<load::TextFile> file = load::TextFile::open(disk, "/in/m", options.encoding);
  if (!file.ok()) return;
  load::Draft draft;
  const Result<load::Source> source = load::survey(*file, options, draft);
  load::with_layout({}, draft.text()).IgnoreError();
  // A file that passed the survey must not stop halfway.
  if (source.ok()) WEIR_CHECK(source->convert([](std::string_view) { return ok(); }).ok());
});

}  // namespace
}  // namespace weir::fuzz
