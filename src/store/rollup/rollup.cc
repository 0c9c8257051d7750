#include "store/rollup/rollup.h"

#include <charconv>

#include "base/record_file.h"
#include "span/short_reads.h"
#include "store/cold/cold_file.h"

namespace weir::storage {
namespace {

constexpr Framing<uint16_t> kFraming{"WEIRROLL", 1};
constexpr size_t kPageEntries = 128;
constexpr size_t kWriteBytes = size_t{1} << 20;

void append_trailer(std::string& bytes, const RollupTrailer& trailer) {
  const std::string framed = wrap_record(kFraming, trailer);
  ByteWriter(bytes += framed).fixed(static_cast<uint32_t>(framed.size()));
}

Result<std::vector<RollupEntry>> decode_page(std::string_view bytes) {
  ByteReader in(bytes);
  WEIR_ASSIGN(Track wholes, decode_track(in.sized()));
  std::vector<RollupEntry> entries;
  entries.reserve(wholes.summaries.size());
  SeriesId series = 0;
  uint64_t offset = in.varint();
  for (Summary& whole : wholes.summaries) {
    const uint64_t step = in.varint();
    series += step / 6;
    const Extent track{offset, static_cast<uint32_t>(in.varint()), in.fixed<uint64_t>()};
    entries.push_back({series, std::move(whole), track, step % 2 == 1,
                       static_cast<RollupEntry::Kept>(step / 2 % 3)});
    offset += track.size;
  }
  if (!in.finished()) return corrupt("a rollup's index does not decode");
  return entries;
}

}  // namespace

Result<std::string> read_checked(const File& file, uint64_t start, const Extent& extent) {
  WEIR_ASSIGN(std::string bytes, file.read(start + extent.offset, extent.size));
  if (checksum(bytes) != extent.checksum) return corrupt("a rollup fails its checksum");
  return bytes;
}

std::optional<RollupName> RollupName::parse(std::string_view text) {
  RollupName name;
  const char* next = text.data();
  const char* end = next + text.size();
  for (const auto& [number, base] : {std::pair(&name.range.after.value, 10),
                                     {&name.range.last.value, 10},
                                     {&name.hash, 16},
                                     {&name.row_checksum, 16}}) {
    next = std::from_chars(next, end, *number, base).ptr;
    if (next != end) ++next;
  }
  return name.text() == text ? std::optional(name) : std::nullopt;
}

std::string RollupName::text() const {
  return fmt::format("{:012}-{:012}-{:016x}-{:016x}", range.after, range.last, hash, row_checksum);
}

auto Rollup::open() const -> Result<const Opened*> {
  WEIR_TRY(ShortReads::check_disk_is_in_reach());
  const std::lock_guard lock(mutex_);
  if (opened_) return &*opened_;
  WEIR_ASSIGN(uint64_t end, file_->size());
  if (end < sizeof(uint32_t)) return corrupt("a rollup is cut short");
  WEIR_ASSIGN(const std::string suffix, file_->read(end -= sizeof(uint32_t), sizeof(uint32_t)));
  const uint64_t size = std::min<uint64_t>(ByteReader(suffix).fixed<uint32_t>(), end);
  WEIR_ASSIGN(const std::string framed, file_->read(end -= size, size));
  WEIR_ASSIGN(const std::string_view body, kFraming.unwrap(framed, "a rollup"));
  WEIR_ASSIGN(RollupTrailer trailer, tagged::decode<RollupTrailer>(body));
  if (trailer.name != name_.text()) return corrupt("a rollup has the name of another");
  std::shared_ptr<const File> tracks = file_;
  if (!trailer.object.key.empty()) {
    tracks = std::make_shared<ColdFile>(cold_, trailer.object, ColdFile::Local{});
  }
  const uint64_t index_at = end - trailer.index_bytes;
  return &opened_.emplace(Opened{std::move(trailer), index_at, std::move(tracks)});
}

Result<std::string> Rollup::stub_for(ObjectInfo object) const {
  WEIR_ASSIGN(const Opened* opened, open());
  RollupTrailer trailer = opened->trailer;
  trailer.object = std::move(object);
  return index_with(trailer);
}

Result<std::string> Rollup::index_with(const RollupTrailer& trailer) const {
  WEIR_ASSIGN(const Opened* opened, open());
  WEIR_ASSIGN(std::string bytes, file_->read(opened->index_at, trailer.index_bytes));
  append_trailer(bytes, trailer);
  return bytes;
}

Status Rollup::check() const {
  WEIR_ASSIGN(const Opened* opened, open());
  if (opened->tracks != file_) return corrupt("a rollup is only a stub");
  uint64_t offset = 0;
  for (const RollupPage& page : opened->trailer.pages) {
    WEIR_ASSIGN(const std::string index, read_checked(*file_, opened->index_at, page.extent));
    WEIR_ASSIGN(const std::vector<RollupEntry> entries, decode_page(index));
    if (entries.empty() || entries.back().series != page.last_series) {
      return corrupt("a rollup's index is misdescribed");
    }
    for (const RollupEntry& entry : entries) {
      if (std::exchange(offset, offset + entry.track.size) != entry.track.offset) {
        return corrupt("a rollup has stray bytes");
      }
      WEIR_ASSIGN(const std::string bytes, read_checked(*file_, 0, entry.track));
      WEIR_ASSIGN(const Track track, decode_track(bytes));
      if (track.summaries.empty() || hole_for(track.summaries) != entry.whole) {
        return corrupt("a rollup's track differs from its index");
      }
    }
  }
  return offset == opened->index_at ? ok() : corrupt("a rollup has stray bytes");
}

Status Rollup::blame(Status failure) const {
  if (!absl::IsUnavailable(failure)) is_damaged_ = true;
  return failure;
}

Status RollupReader::load(SeriesId series) {
  if (opened_ == nullptr) {
    WEIR_ASSIGN(opened_, rollup_->open());
  }
  const std::vector<RollupPage>& pages = opened_->trailer.pages;
  const auto page = std::ranges::lower_bound(pages, series, {}, &RollupPage::last_series);
  if (page == pages.end() || &*page == page_) return ok();
  WEIR_ASSIGN(const std::string bytes,
              read_checked(rollup_->file(), opened_->index_at, page->extent));
  WEIR_ASSIGN(entries_, decode_page(bytes));
  page_ = &*page;
  return ok();
}

Result<const RollupEntry*> RollupReader::find(SeriesId series) {
  if (Status loaded = load(series); !loaded.ok()) return rollup_->blame(std::move(loaded));
  const auto entry = std::ranges::lower_bound(entries_, series, {}, &RollupEntry::series);
  return entry != entries_.end() && entry->series == series ? &*entry : nullptr;
}

Result<Track> RollupReader::track(const RollupEntry& entry) const {
  const Result<std::string> bytes = read_checked(*opened_->tracks, 0, entry.track);
  Result<Track> track = bytes.ok() ? decode_track(*bytes) : bytes.status();
  if (!track.ok()) return rollup_->blame(track.status());
  return track;
}

void RollupReader::read_ahead(const RollupEntry& entry) const {
  if (!is_cold() || !rollup_->cold()) return;
  rollup_->cold()->read_ahead([file = opened_->tracks, extent = entry.track] {
    file->read(extent.offset, extent.size).IgnoreError();  // the reader finds out
  });
}

Status RollupWriter::add(SeriesId series, Track track, bool ends_plausibly,
                         RollupEntry::Kept kept) {
  Summary whole = hole_for(track.summaries);
  const std::string bytes = encode_track(std::move(track));
  entries_.push_back({series,
                      std::move(whole),
                      {written_bytes_ + unwritten_.size(), bytes.size(), checksum(bytes)},
                      ends_plausibly,
                      kept});
  unwritten_ += bytes;
  if (entries_.size() == kPageEntries) end_page();
  return unwritten_.size() >= kWriteBytes ? flush() : ok();
}

void RollupWriter::end_page() {
  if (entries_.empty()) return;
  Track wholes;
  for (RollupEntry& entry : entries_) wholes.summaries.push_back(std::move(entry.whole));
  std::string page;
  ByteWriter out(page);
  out.sized(encode_track(std::move(wholes)));
  out.varint(entries_.front().track.offset);
  for (SeriesId before = 0; const RollupEntry& entry : entries_) {
    out.varint(uint64_t{6} * (entry.series - std::exchange(before, entry.series)) +
               2 * static_cast<uint64_t>(entry.kept) + (entry.ends_plausibly ? 1 : 0));
    out.varint(entry.track.size);
    out.fixed(entry.track.checksum);
  }
  trailer_.pages.push_back({entries_.back().series, {index_.size(), page.size(), checksum(page)}});
  index_ += page;
  entries_.clear();
}

Status RollupWriter::flush() {
  if (file_ == nullptr) return ok();
  WEIR_TRY(file_->write(written_bytes_, unwritten_));
  written_bytes_ += unwritten_.size();
  unwritten_.clear();
  return ok();
}

Status RollupWriter::finish(const RollupName& name) {
  end_page();
  trailer_.name = name.text();
  trailer_.index_bytes = index_.size();
  append_trailer(unwritten_ += index_, trailer_);
  return flush();
}

}  // namespace weir::storage
