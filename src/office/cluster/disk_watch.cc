#include "office/cluster/disk_watch.h"

namespace weir::office {
namespace {

// Its own, since any other may be busy for long with a sound disk.
constexpr std::string_view kLane = "office-disk-watch";
constexpr Duration kWriteEvery = 10s;

}  // namespace

void DiskWatch::check() {
  if (writing_since_) return;
  Runtime& runtime = environment_.runtime;
  writing_since_ = runtime.now();
  const bool writes = runtime.now() >= write_at_;
  if (writes) write_at_ = runtime.now() + kWriteEvery;
  runtime.offload(
      kLane,
      [&fs = environment_.fs, &room = room_, folder = folder_, writes] {
        if (writes) room.refill();
        if (writes && publish_file(fs, folder + "/probe", "probe").ok()) {
          fs.remove(folder + "/probe").IgnoreError();
        }
        return fs.space(folder);
      },
      lifetime_.guard([this](const Result<DiskSpace>& space) {
        writing_since_.reset();
        space_ = space.value_or(space_);
      }));
}

Duration DiskWatch::stalled_for() const {
  return writing_since_ ? environment_.runtime.now() - *writing_since_ : 0s;
}

}  // namespace weir::office
