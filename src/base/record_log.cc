#include "base/record_log.h"

#include <algorithm>
#include <charconv>
#include <optional>
#include <utility>

#include "base/bytes.h"
#include "base/damage.h"
#include "base/hash.h"

namespace weir {
namespace {

constexpr std::string_view kMagic = "WLOG";
constexpr uint32_t kVersion = 1;
constexpr std::string_view kSuffix = ".log";
constexpr size_t kSegmentHeaderBytes = 24;
// A body this long is cheaper to write by itself than to copy.
constexpr size_t kBufferBytesMax = size_t{64} << 10;
// A plant's seal frees four or five segments at once.
constexpr size_t kSparesMax = 6;
// A disk with room for fewer segments than this gets its space back.
constexpr uint64_t kFreeSegmentsMin = 128;

constexpr uint32_t kRecordTag = 0x43455257;  // "WREC"
constexpr uint32_t kMarkTag = 0x4e595357;    // "WSYN": follows a sync, until a record replaces it

struct Frame {
  uint32_t tag = 0;
  uint32_t size = 0;
  uint32_t head_size = 0;
  uint32_t synced_end = 0;  // the segment was durable up to here when this frame was written
  uint64_t record_checksum = 0;
  uint64_t frame_checksum = 0;
};
static_assert(sizeof(Frame) == 32);

// Covers the frame's place too, so that a copy of one inside a record is not mistaken for it.
uint64_t checksum_of(const Frame& frame, uint64_t segment, uint64_t offset) {
  return checksum({reinterpret_cast<const char*>(&frame), offsetof(Frame, frame_checksum)},
                  (segment << 32) + offset);
}

void write_frame(std::string& out, Frame frame, uint64_t segment, uint64_t offset) {
  frame.frame_checksum = checksum_of(frame, segment, offset);
  ByteWriter(out).fixed(frame);
}

std::optional<Frame> read_frame(std::string_view bytes, uint64_t segment, uint64_t offset) {
  const auto frame = ByteReader(bytes).fixed<Frame>();
  if (frame.tag != kRecordTag && frame.tag != kMarkTag) return std::nullopt;
  if (frame.frame_checksum != checksum_of(frame, segment, offset)) return std::nullopt;
  return frame;
}

// The intact record that `bytes` begins with, if any.
std::optional<std::string_view> read_record(std::string_view bytes, uint64_t segment,
                                            uint64_t offset) {
  const std::optional<Frame> frame = read_frame(bytes, segment, offset);
  if (!frame || frame->tag != kRecordTag || frame->size > bytes.size() - sizeof(Frame) ||
      frame->head_size > frame->size) {
    return std::nullopt;
  }
  const std::string_view record = bytes.substr(sizeof(Frame), frame->size);
  const uint64_t head_checksum = checksum(record.substr(0, frame->head_size));
  if (checksum(record.substr(frame->head_size), head_checksum) != frame->record_checksum) {
    return std::nullopt;
  }
  return record;
}

// How much of a segment was once synced, by the word of any intact frame at or after `from`.
uint64_t attested_end(std::string_view contents, uint64_t segment, uint64_t from) {
  uint64_t end = kSegmentHeaderBytes;
  for (size_t at = contents.find('W', from); at != std::string_view::npos;
       at = contents.find('W', at + 1)) {
    if (const auto frame = read_frame(contents.substr(at), segment, at)) {
      end = std::max<uint64_t>(end, frame->synced_end);
    }
  }
  return end;
}

std::string segment_header(uint64_t first, uint32_t version = kVersion) {
  std::string header(kMagic);
  ByteWriter out(header);
  out.fixed(version);
  out.fixed(first);
  out.fixed(checksum(header));
  return header;
}

Status check_segment_header(std::string_view contents, uint64_t first) {
  ByteReader in(contents);
  in.raw(kMagic.size());
  const auto version = in.fixed<uint32_t>();
  if (!contents.starts_with(segment_header(first, version))) return corrupt("damaged header");
  return version == kVersion ? ok() : too_new("log format version {}", version);
}

uint64_t number_in(const std::string& segment_name) {
  uint64_t first = 0;
  std::from_chars(segment_name.data(), segment_name.data() + segment_name.size(), first);
  return first;
}

}  // namespace

Result<std::unique_ptr<RecordLog>> RecordLog::open(FileSystem& fs, Options options, Visitor visit) {
  WEIR_CHECK(options.segment_bytes <= kRecordBytesMax);  // so that offsets fit 32 bits
  std::unique_ptr<RecordLog> log(new RecordLog(fs, std::move(options)));
  WEIR_TRY(log->recover(visit));
  return log;
}

Status RecordLog::peek(FileSystem& fs, const std::string& folder, Visitor visit) {
  WEIR_ASSIGN(const std::vector<std::string> names, fs.list(folder));
  for (const std::string& name : names) {
    if (!name.ends_with(kSuffix)) continue;
    const uint64_t first = number_in(name);
    const std::string path = fmt::format("{}/{}", folder, name);
    WEIR_ASSIGN(const std::string bytes, read_file(fs, path));
    WEIR_TRY(at(path, check_segment_header(bytes, first)));
    uint64_t offset = kSegmentHeaderBytes;
    uint64_t number = first;
    while (const auto record = read_record(std::string_view(bytes).substr(offset), first, offset)) {
      WEIR_TRY(visit(number++, *record));
      offset += sizeof(Frame) + record->size();
    }
  }
  return ok();
}

Status RecordLog::recover(Visitor visit) {
  WEIR_ASSIGN(std::vector<uint64_t> firsts, list_segments());
  for (size_t i = 0; i < firsts.size() && damage_.ok(); ++i) {
    if (i > 0 && firsts[i] != next()) {
      damage_ = corrupt("{}: record {} is damaged or missing", options_.folder, next());
    } else {
      WEIR_TRY(recover_segment(firsts[i], i + 1 == firsts.size(), visit));
    }
  }
  if (!options_.cut_at_damage) WEIR_TRY(damage_);
  for (; firsts.size() > segments_.size(); firsts.pop_back()) {
    WEIR_TRY(remove_segment(firsts.back()));
  }
  if (segments_.empty()) return begin_segment(1);
  return cut_newest();
}

bool RecordLog::has_free(uint64_t bytes) const {
  return fs_.space(options_.folder).value_or(DiskSpace{}).free_bytes >= bytes;
}

Result<std::vector<uint64_t>> RecordLog::list_segments() {
  WEIR_TRY(fs_.make_folder(options_.folder));
  WEIR_ASSIGN(const std::vector<std::string> names, fs_.list(options_.folder));
  std::vector<uint64_t> firsts;
  for (const std::string& name : names) {
    const std::string path = options_.folder + "/" + name;
    const uint64_t first = number_in(name);
    if (path == path_of(first)) firsts.push_back(first);
    if (name.ends_with(kTemporarySuffix)) WEIR_TRY(fs_.remove(path));
  }
  // A process that was killed may have left names that a power cut would still undo.
  WEIR_TRY(fs_.sync_folder(options_.folder));
  return firsts;
}

Status RecordLog::recover_segment(uint64_t first, bool newest, Visitor visit) {
  const std::string path = path_of(first);
  const Result<std::string> bytes = read_file(fs_, path);
  if (options_.cut_at_bad_sector && is_bad_sector(bytes.status())) {
    damage_ = bytes.status();
    return ok();
  }
  WEIR_TRY(bytes.status());
  const std::string_view contents = *bytes;
  if (const Status header = check_segment_header(contents, first); !header.ok()) {
    damage_ = at(path, header);
    return absl::IsDataLoss(header) ? ok() : damage_;
  }
  Segment& segment = segments_.emplace_back(Segment{.first = first, .end = kSegmentHeaderBytes});
  WEIR_ASSIGN(segment.file, fs_.open(path, OpenMode::update));
  while (const auto record = read_record(contents.substr(segment.end), first, segment.end)) {
    WEIR_TRY(visit(next(), *record));
    segment.offsets.push_back(segment.end);
    segment.end += sizeof(Frame) + record->size();
  }
  if (!newest) return ok();

  const uint64_t last_frame = segment.offsets.empty() ? segment.end : segment.offsets.back();
  const uint64_t synced = attested_end(contents, first, last_frame);
  if (synced > segment.end) {
    damage_ = corrupt("{}: record {} at offset {} is damaged", path, next(), segment.end);
  }
  if (synced >= segment.end) return ok();
  // After a failed sync these bytes may read back and yet never reach the disk, unless rewritten.
  return segment.file->write(synced, contents.substr(synced, segment.end - synced));
}

Status RecordLog::append(std::string_view head, std::string_view body) {
  const size_t size = head.size() + body.size();
  if (size > kRecordBytesMax) return too_large("a record of {} bytes", size);
  return attempt([&] {
    if (segments_.back().end >= options_.segment_bytes && !segments_.back().offsets.empty()) {
      WEIR_TRY(sync_newest());
      WEIR_TRY(begin_segment(next()));
    }
    Segment& segment = segments_.back();
    const Frame frame{.tag = kRecordTag,
                      .size = static_cast<uint32_t>(size),
                      .head_size = static_cast<uint32_t>(head.size()),
                      .synced_end = static_cast<uint32_t>(synced_end_),
                      .record_checksum = checksum(body, checksum(head))};
    write_frame(buffer_, frame, segment.first, segment.end);
    segment.offsets.push_back(segment.end);
    segment.end += sizeof frame;
    for (const std::string_view part : {head, body}) {
      if (buffer_.size() + part.size() > kBufferBytesMax) WEIR_TRY(write_buffer());
      if (part.size() > kBufferBytesMax) {
        WEIR_TRY(segment.file->write(segment.end, part));
      } else {
        buffer_.append(part);
      }
      segment.end += part.size();
    }
    return ok();
  });
}

Status RecordLog::sync() {
  return attempt([&] { return synced_end_ == segments_.back().end ? ok() : sync_newest(); });
}

Result<std::string> RecordLog::read(uint64_t number) const {
  if (number < first() || number >= next()) return not_found("no record {}", number);
  const Segment& segment = *--std::ranges::upper_bound(segments_, number, {}, &Segment::first);
  const size_t index = number - segment.first;
  const uint64_t offset = segment.offsets[index];
  const uint64_t end =
      index + 1 < segment.offsets.size() ? segment.offsets[index + 1] : segment.end;
  WEIR_ASSIGN(std::string bytes, segment.file->read(offset, end - offset));
  if (!read_record(bytes, segment.first, offset)) {
    return corrupt("{}: record {} at offset {} is damaged", path_of(segment.first), number, offset);
  }
  bytes.erase(0, sizeof(Frame));
  return bytes;
}

Status RecordLog::truncate_from(uint64_t number) {
  WEIR_CHECK(number >= first());
  return attempt([&] {
    if (number >= next()) return ok();
    WEIR_TRY(write_buffer());
    for (; segments_.back().first > number; segments_.pop_back()) {
      WEIR_TRY(remove_segment(segments_.back().first));
    }
    Segment& segment = segments_.back();
    if (number < next()) segment.end = segment.offsets[number - segment.first];
    segment.offsets.resize(number - segment.first);
    return cut_newest();
  });
}

Status RecordLog::trim_before(uint64_t number) {
  return attempt([&] {
    for (; segments_.size() > 1 && segments_[1].first <= number; segments_.pop_front()) {
      WEIR_TRY(retire_oldest_segment());
    }
    return ok();
  });
}

Status RecordLog::retire_oldest_segment() {
  const bool has_room = has_free(kFreeSegmentsMin * options_.segment_bytes);
  if (has_room && spares_.size() < kSparesMax) {
    const std::string path = path_of(first()) + std::string(kTemporarySuffix);
    WEIR_TRY(fs_.rename(path_of(first()), path));
    spares_.push_back({path, segments_.front().file});
    return fs_.sync_folder(options_.folder);
  }
  WEIR_TRY(remove_segment(first()));
  if (options_.retire) options_.retire(std::move(segments_.front().file));
  return has_room ? ok() : drop_spares();
}

Status RecordLog::drop_spares() {
  for (const Spare& spare : std::exchange(spares_, {})) WEIR_TRY(fs_.remove(spare.path));
  return ok();
}

Status RecordLog::restart_at(uint64_t number) {
  WEIR_TRY(trim_before(next()));
  return attempt([&] {
    buffer_.clear();
    WEIR_TRY(drop_spares());  // numbers may now repeat
    WEIR_TRY(remove_segment(first()));
    WEIR_TRY(begin_segment(number));
    segments_.pop_front();
    return ok();
  });
}

// A spare's old frames are void, since their checksums cover a lower number than `first`.
Status RecordLog::begin_segment(uint64_t first) {
  if (spares_.empty()) {
    WEIR_TRY(publish_file(fs_, path_of(first), segment_header(first)));
  } else {
    const Spare spare = std::move(spares_.back());
    spares_.pop_back();
    WEIR_TRY(spare.file->write(0, segment_header(first)));
    WEIR_TRY(publish_written(fs_, *spare.file, spare.path, path_of(first)));
  }
  WEIR_ASSIGN(auto file, fs_.open(path_of(first), OpenMode::update));
  segments_.push_back({.first = first, .file = std::move(file), .end = kSegmentHeaderBytes});
  synced_end_ = kSegmentHeaderBytes;
  return ok();
}

// One at a time, since a power cut that undid only some removals would leave a hole.
Status RecordLog::remove_segment(uint64_t first) {
  WEIR_TRY(fs_.remove(path_of(first)));
  return fs_.sync_folder(options_.folder);
}

Status RecordLog::write_buffer() {
  if (buffer_.empty()) return ok();
  WEIR_TRY(segments_.back().file->write(segments_.back().end - buffer_.size(), buffer_));
  buffer_.clear();
  return ok();
}

Status RecordLog::sync_newest() {
  const Segment& segment = segments_.back();
  WEIR_TRY(write_buffer());
  WEIR_TRY(segment.file->sync());
  synced_end_ = segment.end;
  // Without the mark, damage to the last records would pass for a torn tail. They are durable
  // either way, so a full disk is left for the next append to report.
  std::string mark;
  write_frame(mark, {.tag = kMarkTag, .synced_end = static_cast<uint32_t>(synced_end_)},
              segment.first, segment.end);
  segment.file->write(segment.end, mark).IgnoreError();
  return ok();
}

// Synced at once, so that no dropped record can reappear behind a new one.
Status RecordLog::cut_newest() {
  WEIR_TRY(segments_.back().file->truncate(segments_.back().end));
  return sync_newest();
}

Status RecordLog::attempt(absl::FunctionRef<Status()> change) {
  if (failure_.ok()) {
    if (const Status status = change(); !status.ok()) failure_ = at(options_.folder, status);
  }
  return failure_;
}

std::string RecordLog::path_of(uint64_t first) const {
  return fmt::format("{}/{:020}{}", options_.folder, first, kSuffix);
}

}  // namespace weir
