#include "board/storage.h"

#include "base/log.h"
#include "board/codec.h"

namespace weir::board {
namespace {

constexpr uint64_t kSegmentBytes = 256 << 10;
// So that a full disk still takes the board that opens a node, or a command that makes room.
constexpr uint64_t kRoomBytes = 128 << 10;
// Whole boards are then at most a fifth of what is written.
constexpr uint64_t kDeltasPerWhole = 4;

}  // namespace

Result<Kept> Storage::open(bool may_forget) {
  last_ = {};
  whole_bytes_ = delta_bytes_ = 0;
  const auto visit = [this](uint64_t number, std::string_view bytes) -> Status {
    WEIR_ASSIGN(const Record record, decode_record(bytes));
    const bool is_whole = record.board.from == BoardId{};
    // A trimmed log may begin with the end of an earlier run of deltas.
    if (!is_whole && whole_bytes_ == 0) return ok();
    if (!is_whole && record.board.from != last_.board->id) {
      return corrupt("record {} does not follow the one before it", number);
    }
    WEIR_ASSIGN(last_.board, apply(record.board, is_whole ? *blank_board() : *last_.board));
    last_.promise = record.promise;
    last_.is_empty = record.is_empty;
    delta_bytes_ = is_whole ? 0 : delta_bytes_ + bytes.size();
    if (is_whole) whole_bytes_ = bytes.size();
    return ok();
  };
  Result<std::unique_ptr<RecordLog>> log = RecordLog::open(fs_,
                                                           {.folder = folder_,
                                                            .segment_bytes = kSegmentBytes,
                                                            .cut_at_damage = may_forget,
                                                            .cut_at_bad_sector = may_forget,
                                                            .room_bytes = kRoomBytes},
                                                           visit);
  // A node must start on a full disk too. `save` tries again.
  if (absl::IsResourceExhausted(log.status()) && whole_bytes_ == 0) return last_;
  if (!log.ok()) return at(folder_, log.status());
  log_ = *std::move(log);
  if (!log_->damage().ok()) {
    log::warning("{}. The rest of the board comes from the other nodes",
                 message_of(log_->damage()));
  }
  return last_;
}

Status Storage::save(const Kept& kept) {
  // What it finds does not matter, since `kept` takes its place.
  if (!log_) WEIR_TRY(open(true).status());
  if (!log_) return no_space("{}: the disk is full", folder_);
  Status saved = append(kept);
  if (!saved.ok()) log_.reset();
  return saved;
}

Status Storage::append(const Kept& kept) {
  const bool is_due = delta_bytes_ > kSegmentBytes + kDeltasPerWhole * whole_bytes_;
  const Record record{kept.promise,
                      delta_between(is_due ? *blank_board() : *last_.board, *kept.board),
                      kept.is_empty};
  const std::string bytes = encode(record);
  const uint64_t number = log_->next();
  WEIR_TRY(log_->append(bytes));
  WEIR_TRY(log_->sync());
  last_ = kept;
  if (record.board.from != BoardId{}) {
    delta_bytes_ += bytes.size();
    return ok();
  }
  whole_bytes_ = bytes.size();
  delta_bytes_ = 0;
  return log_->trim_before(number);
}

}  // namespace weir::board
