#include <atomic>

#include "base/log.h"
#include "relay/courier.h"

namespace weir {
namespace {

constexpr std::string_view kLane = "courier";
constexpr uint64_t kSlowPieces = 4;

class FolderCourier final : public Courier {
 public:
  FolderCourier(Environment environment, std::string folder)
      : runtime_(environment.runtime), fs_(environment.fs), folder_(std::move(folder)) {}

  void deliver(DiodeFile file, const DiodeFaults& faults) override {
    if (backlog_bytes_ + file.size > kBacklogBytesMax) return;
    backlog_bytes_ += file.size;
    const Duration pause = from_seconds(faults.slow_write_ms / 1000 / (kSlowPieces - 1));
    runtime_.on_lane(kLane, [this, file = std::move(file), pause, sized = faults.full_size_first] {
      if (pause > 0s) {
        write_slowly(file, sized, pause);
      } else {
        finish(file, write_whole(file));
      }
    });
  }

 private:
  Status write_whole(const DiodeFile& file) {
    const std::string staged = fmt::format("{}/.relay{}", folder_, kTemporarySuffix);
    WEIR_ASSIGN(const auto out, fs_.open(staged, OpenMode::replace));
    WEIR_TRY(out->write(0, *file.bytes()));
    return fs_.rename(staged, folder_ + "/" + file.name);
  }

  // Keeps the file open between pieces, as a diode's receiver does. Windows sets a copy's size
  // first, so that what is still to come reads as zeros.
  void write_slowly(const DiodeFile& file, bool full_size_first, Duration pause) {
    const Status opened = [&]() -> Status {
      WEIR_ASSIGN(const auto out, fs_.open(folder_ + "/" + file.name, OpenMode::replace));
      if (full_size_first) WEIR_TRY(out->truncate(file.size));
      write_piece(file, out, 0, pause);
      return ok();
    }();
    if (!opened.ok()) finish(file, opened);
  }

  void write_piece(const DiodeFile& file, const std::shared_ptr<File>& out, uint64_t piece,
                   Duration pause) {
    const SharedBytes bytes = file.bytes();
    const uint64_t from = bytes->size() * piece / kSlowPieces;
    const uint64_t to = bytes->size() * (piece + 1) / kSlowPieces;
    const Status status = out->write(from, std::string_view(*bytes).substr(from, to - from));
    if (!status.ok() || piece + 1 == kSlowPieces) {
      finish(file, status);
      return;
    }
    runtime_.after(pause, [=, this] {
      runtime_.on_lane(kLane, [=, this] { write_piece(file, out, piece + 1, pause); });
    });
  }

  void finish(const DiodeFile& file, const Status& status) {
    backlog_bytes_ -= file.size;
    if (!status.ok() && !failing_) log::warning("losing files: {}", message_of(status));
    failing_ = !status.ok();
  }

  Runtime& runtime_;
  FileSystem& fs_;
  const std::string folder_;
  std::atomic<uint64_t> backlog_bytes_ = 0;
  bool failing_ = false;  // on the lane
};

}  // namespace

std::unique_ptr<Courier> make_folder_courier(Environment environment, std::string folder) {
  return std::make_unique<FolderCourier>(environment, std::move(folder));
}

}  // namespace weir
