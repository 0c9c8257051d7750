#include "collect/spool/record_lane.h"

#include <zstd.h>

#include "base/bytes.h"

namespace weir::spool {
namespace {

constexpr uint8_t kVersion = 1;
constexpr int kCompressionLevel = 1;

std::string head_of(const Parcel& parcel) {
  std::string head;
  ByteWriter out(head);
  out.fixed(kVersion);
  out.fixed<uint8_t>(parcel.is_promised ? 1 : 0);
  out.varint(parcel.after);
  out.fixed(parcel.oldest_ns);
  out.fixed(parcel.newest_ns);
  out.varint(parcel.text_bytes);
  out.varint(parcel.line_count);
  out.sized(parcel.db);
  return head;
}

Result<Parcel> read_head(ByteReader& in) {
  if (const auto version = in.fixed<uint8_t>(); version != kVersion) {
    return too_new("the spool has format version {}", version);
  }
  Parcel parcel;
  parcel.is_promised = in.fixed<uint8_t>() != 0;
  parcel.after = in.varint();
  parcel.oldest_ns = in.fixed<int64_t>();
  parcel.newest_ns = in.fixed<int64_t>();
  parcel.text_bytes = in.varint();
  parcel.line_count = in.varint();
  parcel.db = in.sized();
  if (!in.ok()) return corrupt("a record of the spool is cut short");
  return parcel;
}

// Copies the intact records to a new log. An empty parcel stands in for each that is lost, so the
// others keep their numbers. The copy takes the log's place only when it is whole.
Status salvage(FileSystem& fs, const RecordLog::Options& options, const std::string& copy) {
  RecordLog::Options unfinished = options;
  unfinished.folder = copy + std::string(kTemporarySuffix);
  WEIR_TRY(fs.remove(unfinished.folder));
  WEIR_ASSIGN(const auto log, RecordLog::open(fs, unfinished, [](auto, auto) { return ok(); }));
  bool is_empty = true;
  const Status copied =
      RecordLog::peek(fs, options.folder, [&](uint64_t number, std::string_view record) -> Status {
        if (std::exchange(is_empty, false)) WEIR_TRY(log->restart_at(number));
        while (log->next() < number) WEIR_TRY(log->append(head_of({})));
        return log->append(record);
      });
  WEIR_TRY(copied);
  WEIR_TRY(log->sync());
  WEIR_TRY(fs.rename(unfinished.folder, copy));
  return fs.sync_folder(folder_of(copy));
}

Status put_in_place(FileSystem& fs, const std::string& copy, const std::string& folder) {
  if (absl::IsNotFound(fs.list(copy).status())) return ok();
  WEIR_TRY(fs.remove(folder));
  WEIR_TRY(fs.rename(copy, folder));
  return fs.sync_folder(folder_of(folder));
}

}  // namespace

Result<RecordLane> RecordLane::open(FileSystem& fs, const RecordLog::Options& options,
                                    Progress progress, uint64_t& damaged) {
  const std::string copy = options.folder + ".salvaged";
  WEIR_TRY(put_in_place(fs, copy, options.folder));
  RecordLane lane;
  lane.progress_ = progress;
  const Status recovered = lane.recover(fs, options);
  if (absl::IsDataLoss(recovered)) {
    ++damaged;
    WEIR_TRY(salvage(fs, options, copy));
    WEIR_TRY(put_in_place(fs, copy, options.folder));
    lane = {};
    lane.progress_ = std::move(progress);
    WEIR_TRY(lane.recover(fs, options));
  } else {
    WEIR_TRY(recovered);
  }
  return lane;
}

Status RecordLane::recover(FileSystem& fs, const RecordLog::Options& options) {
  const std::map<uint64_t, uint64_t> finished = std::exchange(progress_.ends_by_first, {});
  const auto visit = [&](uint64_t number, std::string_view record) -> Status {
    if (number < first()) return ok();
    if (parcels_.empty()) progress_.first = number;
    ByteReader in(record);
    WEIR_ASSIGN(Parcel parcel, read_head(in));
    index(std::move(parcel));
    return ok();
  };
  WEIR_ASSIGN(log_, RecordLog::open(fs, options, visit));
  if (parcels_.empty()) progress_.first = std::max(first(), log_->next());
  if (log_->next() < first()) WEIR_TRY(log_->restart_at(first()));
  for (const auto& [from, to] : finished) {
    for (uint64_t number = from; number < std::min(to, end()); ++number) finish(number);
  }
  return ok();
}

void RecordLane::index(Parcel parcel) {
  held_bytes_ += parcel.text_bytes;
  waiting_bytes_ += parcel.text_bytes;
  parcels_.push_back(std::move(parcel));
}

uint64_t RecordLane::next_waiting(uint64_t number) const {
  number = std::max(number, first());
  auto run = progress_.ends_by_first.upper_bound(number);
  return run == progress_.ends_by_first.begin() ? number : std::max(number, (--run)->second);
}

Status RecordLane::append(Parcel parcel, std::string_view text) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  WEIR_CHECK(log_->next() == end() && parcel.text_bytes == text.size());
  std::string packed(ZSTD_compressBound(text.size()), '\0');
  packed.resize(ZSTD_compressCCtx(context.get(), packed.data(), packed.size(), text.data(),
                                  text.size(), kCompressionLevel));
  WEIR_TRY(log_->append(head_of(parcel), packed));
  index(std::move(parcel));
  return ok();
}

Status RecordLane::read_text(uint64_t number, std::string& out) const {
  WEIR_ASSIGN(const std::string record, log_->read(number));
  ByteReader in(record);
  WEIR_ASSIGN(const Parcel parcel, read_head(in));
  const size_t begin = out.size();
  out.resize(begin + parcel.text_bytes);
  if (ZSTD_decompress(out.data() + begin, parcel.text_bytes, in.rest().data(), in.rest().size()) ==
      parcel.text_bytes) {
    return ok();
  }
  out.resize(begin);
  return corrupt("record {} of the spool is damaged", number);
}

void RecordLane::finish(uint64_t number) {
  if (next_waiting(number) != number) return;
  waiting_bytes_ -= at(number).text_bytes;
  auto& runs = progress_.ends_by_first;
  const uint64_t run_end = next_waiting(number + 1);
  runs.erase(number + 1);
  auto run = runs.upper_bound(number);
  const bool continues = run != runs.begin() && std::prev(run)->second == number;
  (continues ? std::prev(run)->second : runs[number]) = run_end;
  if (runs.begin()->first != first()) return;
  for (; progress_.first < runs.begin()->second; ++progress_.first) {
    held_bytes_ -= parcels_.front().text_bytes;
    parcels_.pop_front();
  }
  runs.erase(runs.begin());
}

Status RecordLane::trim() { return log_->trim_before(first()); }

}  // namespace weir::spool
