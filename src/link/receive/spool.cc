#include "link/receive/spool.h"

#include <absl/strings/numbers.h>

#include "base/bytes.h"
#include "base/hash.h"

namespace weir {
namespace {

// One waiting record keeps its whole segment on the disk, so each is a small part of the spool.
constexpr uint64_t kSegmentsAimedAt = 4;
constexpr uint64_t kSegmentBytesMin = 64 << 10;
constexpr uint64_t kSegmentBytesMax = 16 << 20;
constexpr uint64_t kVersion = 1;

struct Frame {
  uint64_t checksum = 0;  // of the rest of the frame and the head, seeded with the version
  uint64_t body_checksum = 0;
  uint32_t head_bytes = 0;
  uint32_t body_bytes = 0;
};

uint64_t checksum_of(std::string_view frame_and_head) {
  return checksum(frame_and_head.substr(sizeof(Frame::checksum)), kVersion);
}

}  // namespace

std::string Spool::path_of(uint64_t segment) const {
  return fmt::format("{}/{:012}", folder_, segment);
}

std::vector<Spool::Found> Spool::recover() {
  std::vector<Found> found;
  for (const std::string& name : fs_.list(folder_).value_or(std::vector<std::string>{})) {
    uint64_t number = 0;
    if (absl::SimpleAtoi(name, &number)) {
      newest_ = std::max(newest_, number);
      recover_segment(number, found).IgnoreError();  // each ends in a failed read or a torn record
    }
    if (!segments_.contains(number)) fs_.remove(folder_ + "/" + name).IgnoreError();
  }
  return found;
}

Status Spool::recover_segment(uint64_t number, std::vector<Found>& found) {
  WEIR_ASSIGN(const auto file, fs_.open(path_of(number), OpenMode::read));
  WEIR_ASSIGN(const uint64_t size, file->size());
  for (uint64_t offset = 0;;) {
    WEIR_ASSIGN(const std::string start, file->read(offset, sizeof(Frame)));
    const auto frame = ByteReader(start).fixed<Frame>();
    const uint64_t body_at = offset + sizeof frame + frame.head_bytes;
    if (body_at + frame.body_bytes > size) return corrupt("a torn record");
    WEIR_ASSIGN(const std::string framed, file->read(offset, body_at - offset));
    if (checksum_of(framed) != frame.checksum) return corrupt("a damaged record");
    found.push_back(
        {framed.substr(sizeof frame), {number, body_at, frame.body_bytes, frame.body_checksum}});
    Segment& segment = segments_[number];
    ++segment.records;
    segment.bytes = body_at + frame.body_bytes;
    bytes_ += segment.bytes - std::exchange(offset, segment.bytes);
  }
}

Result<Spool::Place> Spool::append(std::string_view head, std::string_view body) {
  if (!appending_) {
    if (segments_.empty()) WEIR_TRY(fs_.make_folder(folder_));
    WEIR_ASSIGN(appending_, fs_.open(path_of(++newest_), OpenMode::replace));
  }
  const Frame frame{0, checksum(body), static_cast<uint32_t>(head.size()),
                    static_cast<uint32_t>(body.size())};
  std::string framed;
  ByteWriter(framed).fixed(frame);
  framed += head;
  const uint64_t sum = checksum_of(framed);
  std::memcpy(framed.data(), &sum, sizeof sum);

  Segment& segment = segments_[newest_];
  const Place place{newest_, segment.bytes + framed.size(), frame.body_bytes, frame.body_checksum};
  Status written = appending_->write(segment.bytes, framed);
  if (written.ok()) written = appending_->write(place.offset, body);
  ++segment.records;
  segment.bytes += framed.size() + body.size();
  bytes_ += framed.size() + body.size();
  const uint64_t full = std::clamp(bytes_ / kSegmentsAimedAt, kSegmentBytesMin, kSegmentBytesMax);
  if (!written.ok() || segment.bytes >= full) appending_.reset();
  if (written.ok()) return place;
  release(place);
  return written;
}

Status Spool::sync() {
  for (auto next = segments_.lower_bound(synced_); next != segments_.end(); ++next) {
    WEIR_ASSIGN(const auto file, fs_.open(path_of(next->first), OpenMode::update));
    WEIR_TRY(file->sync());
  }
  if (synced_ < newest_) WEIR_TRY(fs_.sync_folder(folder_));
  synced_ = newest_;
  return ok();
}

std::vector<std::string> Spool::take_unsynced() {
  std::vector<std::string> paths;
  for (auto next = segments_.lower_bound(synced_); next != segments_.end(); ++next) {
    paths.push_back(path_of(next->first));
  }
  synced_ = newest_;
  return paths;
}

Result<std::shared_ptr<File>> Spool::open(const Place& place) const {
  return fs_.open(path_of(place.segment), OpenMode::read);
}

Status Spool::read_into(const File& segment, const Place& place, char* out) {
  WEIR_TRY(segment.read_into(place.offset, out, place.size));
  return checksum({out, place.size}) == place.checksum ? ok() : corrupt("a damaged record");
}

Status Spool::read(const Place& place, std::string& out) {
  WEIR_ASSIGN(const auto file, open(place));
  const size_t start = out.size();
  out.resize(start + place.size);
  Status status = at(path_of(place.segment), read_into(*file, place, out.data() + start));
  if (!status.ok()) out.resize(start);
  return status;
}

void Spool::release(const Place& place) {
  const auto segment = segments_.find(place.segment);
  WEIR_CHECK(segment != segments_.end());
  if (--segment->second.records > 0) return;
  if (place.segment == newest_) appending_.reset();
  bytes_ -= segment->second.bytes;
  segments_.erase(segment);
  fs_.remove(path_of(place.segment)).IgnoreError();  // the next start finds it
}

}  // namespace weir
