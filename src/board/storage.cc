#include "board/storage.h"

#include <cstring>

#include "base/damage.h"
#include "base/hash.h"
#include "base/log.h"
#include "board/codec.h"

namespace weir::board {
namespace {

// A file is given this much beside its whole board, so that the directory can grow on a full disk.
constexpr uint64_t kRoomBytes = 64 << 10;
// Whole boards are then at most a third of what is written.
constexpr uint64_t kDeltasPerWhole = 2;
constexpr std::string_view kTag = "WBD1";

// A frame with no record is a mark, which says that the record before it was synced.
struct Frame {
  std::array<char, 4> tag{};
  uint32_t size = 0;
  uint64_t run = 0;
  uint64_t record_checksum = 0;
  uint64_t checksum = 0;  // of the fields above, seeded with its offset
};
static_assert(sizeof(Frame) == 32 && std::endian::native == std::endian::little);

uint64_t checksum_of(const Frame& frame, uint64_t offset) {
  return checksum({reinterpret_cast<const char*>(&frame), offsetof(Frame, checksum)}, offset);
}

std::string framed(uint64_t run, uint64_t offset, std::string_view record) {
  Frame frame{{}, static_cast<uint32_t>(record.size()), run, checksum(record)};
  kTag.copy(frame.tag.data(), frame.tag.size());
  frame.checksum = checksum_of(frame, offset);
  return std::string(reinterpret_cast<const char*>(&frame), sizeof frame).append(record);
}

std::optional<Frame> frame_at(std::string_view file, uint64_t offset) {
  Frame frame;
  if (offset + sizeof frame > file.size()) return std::nullopt;
  std::memcpy(&frame, file.data() + offset, sizeof frame);
  return frame.checksum == checksum_of(frame, offset) ? std::optional(frame) : std::nullopt;
}

// The intact records at the start of a file.
struct Run {
  uint64_t number = 0;  // 0 if there are none
  std::vector<std::string_view> records;
  uint64_t end = 0;
  uint64_t highest_beyond = 0;  // the number of any frame after the one at `end`
};

Run run_in(std::string_view file) {
  Run run;
  while (const std::optional<Frame> frame = frame_at(file, run.end)) {
    const std::string_view record = file.substr(run.end + sizeof(Frame), frame->size);
    if (record.empty() || checksum(record) != frame->record_checksum) break;
    if (run.end > 0 && frame->run != run.number) break;
    run.number = frame->run;
    run.records.push_back(record);
    run.end += sizeof(Frame) + record.size();
  }
  for (size_t at = run.end; (at = file.find(kTag, at + 1)) != std::string_view::npos;) {
    run.highest_beyond = std::max(run.highest_beyond, frame_at(file, at).value_or(Frame{}).run);
  }
  return run;
}

Result<Kept> replay(const Run& run) {
  Kept kept;
  for (const std::string_view bytes : run.records) {
    WEIR_ASSIGN(const Record record, decode_record(bytes));
    const Board& before = record.board.from == BoardId{} ? *blank_board() : *kept.board;
    if (record.board.from != before.id) return corrupt("a record does not follow the last");
    WEIR_ASSIGN(kept.board, apply(record.board, before));
    kept.promise = record.promise;
    kept.is_empty = record.is_empty;
  }
  return kept;
}

std::string record_of(const Kept& kept, const Board& before) {
  return encode(Record{kept.promise, delta_between(before, *kept.board), kept.is_empty});
}

}  // namespace

std::string Storage::path_of(size_t side) const { return fmt::format("{}/{}", folder_, side); }

Result<Kept> Storage::open(bool may_forget) {
  std::array<std::string, 2> contents;
  Status damage;
  for (const size_t side : {0, 1}) {
    Result<std::string> bytes = read_file(fs_, path_of(side));
    if (bytes.ok()) {
      contents[side] = *std::move(bytes);
    } else if (may_forget && is_bad_sector(bytes.status())) {
      // It might be readable later, and then pass for the newer.
      damage = bytes.status();
      WEIR_TRY(fs_.remove(path_of(side)));
    } else if (!absl::IsNotFound(bytes.status())) {
      return bytes.status();
    }
  }
  const std::array runs{run_in(contents[0]), run_in(contents[1])};
  side_ = runs[0].number > runs[1].number ? 0 : 1;
  const Run& run = runs[side_];
  const uint64_t highest_beyond = std::max(runs[0].highest_beyond, runs[1].highest_beyond);
  if (highest_beyond > 0 && highest_beyond >= run.number)
    damage = corrupt("{}: a synced record is damaged", folder_);
  if (!may_forget) WEIR_TRY(damage);
  if (!damage.ok())
    log::warning("{}. The rest of the board comes from the other nodes", message_of(damage));
  Result<Kept> kept = replay(run);
  if (!kept.ok()) return at(path_of(side_), kept.status());

  last_ = *kept;
  run_ = std::max(run.number, highest_beyond);
  files_ = {};
  end_.reset();
  doubtful_.reset();
  const std::optional<Frame> next = frame_at(contents[side_], run.end);
  if (run.number > 0 && (!next || next->run != run.number)) {
    const uint64_t offset = run.end - run.records.back().size() - sizeof(Frame);
    doubtful_.emplace(offset, contents[side_].substr(offset, run.end - offset));
    secure_found()
        .IgnoreError();  // a node must start on a failing disk too, and `save` tries again
  }
  return kept;
}

// After a failed sync these bytes may read back and yet never reach the disk, unless rewritten.
Status Storage::secure_found() {
  if (!doubtful_) return ok();
  WEIR_ASSIGN(const std::shared_ptr<File> file, fs_.open(path_of(side_), OpenMode::update));
  WEIR_TRY(file->write(doubtful_->first, doubtful_->second));
  WEIR_TRY(file->sync());
  doubtful_.reset();
  return ok();
}

Status Storage::open_files() {
  if (files_[0]) return ok();
  WEIR_TRY(fs_.make_folder(folder_));
  decltype(files_) files;
  for (const size_t side : {0, 1}) {
    WEIR_ASSIGN(files[side], fs_.open(path_of(side), OpenMode::update));
  }
  WEIR_TRY(fs_.sync_folder(folder_));
  files_ = std::move(files);
  return ok();
}

Status Storage::save(const Kept& kept) {
  WEIR_TRY(secure_found());
  WEIR_TRY(open_files());
  const std::optional<uint64_t> end = std::exchange(end_, std::nullopt);
  const std::string delta = end ? record_of(kept, *last_.board) : "";
  const bool fits =
      end && *end + delta.size() + 2 * sizeof(Frame) <= files_[side_]->size().value_or(0);
  WEIR_TRY(fits ? write(*files_[side_], *end, delta) : begin_run(kept));
  last_ = kept;
  return ok();
}

Status Storage::begin_run(const Kept& kept) {
  const std::string whole = record_of(kept, *blank_board());
  ++run_;
  WEIR_TRY(write(*files_[1 - side_], 0, whole));
  side_ = 1 - side_;
  hold_room(whole.size());
  return ok();
}

Status Storage::write(File& file, uint64_t offset, const std::string& record) {
  WEIR_TRY(file.write(offset, framed(run_, offset, record)));
  WEIR_TRY(file.sync());
  end_ = offset + sizeof(Frame) + record.size();
  file.write(*end_, framed(run_, *end_, {})).IgnoreError();  // it only tells damage from a crash
  return ok();
}

void Storage::hold_room(uint64_t whole_bytes) {
  const uint64_t wanted = kRoomBytes + (1 + kDeltasPerWhole) * whole_bytes;
  for (const std::shared_ptr<File>& file : files_) {
    const uint64_t size = file->size().value_or(wanted);
    if (size >= wanted || fs_.space(folder_).value_or(DiskSpace{}).free_bytes < 4 * wanted)
      continue;
    // The next run tries again.
    if (file->write(size, std::string(wanted - size + kRoomBytes / 4, '\0')).ok())
      file->sync().IgnoreError();
  }
}

}  // namespace weir::board
