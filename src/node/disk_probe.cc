#include "node/disk_probe.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/disk_delays.h"

namespace weir {
namespace {

// Work that fails has ended, and real work raises its own alarms.
struct Probe {
  std::string_view lane;
  void (*work)(int file);
};

bool write_byte(int file) { return ::pwrite(file, "x", 1, 0) == 1 && ::fdatasync(file) == 0; }

void time_read(int file) {
  char byte = 0;
  ::posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
  const DelayMeter::Timed timed(&data_disk().reads, false);
  std::ignore = ::pread(file, &byte, 1, 0);
}

void time_sync(int file) {
  const DelayMeter::Timed timed(&data_disk().syncs);
  std::ignore = write_byte(file);
}

void repeat(Runtime& runtime, Probe probe, int file) {
  probe.work(file);
  runtime.post([=, &runtime] {
    runtime.after(1s, [=, &runtime] {
      runtime.on_lane(probe.lane, [=, &runtime] { repeat(runtime, probe, file); });
    });
  });
}

void start(Runtime& runtime, const std::string& folder, Probe probe) {
  runtime.on_lane(probe.lane, [=, &runtime] {
    const int file = ::open(folder.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600);
    if (file < 0) return;
    if (write_byte(file)) return repeat(runtime, probe, file);
    ::close(file);
  });
}

}  // namespace

void start_read_probe(Runtime& runtime, const std::string& folder) {
  start(runtime, folder, {"read-probe", time_read});
}

void start_sync_probe(Runtime& runtime, const std::string& folder) {
  start(runtime, folder, {"sync-probe", time_sync});
}

}  // namespace weir
