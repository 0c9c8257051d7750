#include "office/replica/tail_log.h"

namespace weir::office {
namespace {

// Each record has four numbers before the span's bytes.
constexpr size_t kHeadBytes = 4 * sizeof(uint64_t);

std::string head_of(const TailLog::Entry& entry) {
  std::string head;
  ByteWriter out(head);
  for (const uint64_t number :
       {entry.ruling, entry.last.position.value, entry.last.hash, entry.last.series}) {
    out.fixed(number);
  }
  return head;
}

}  // namespace

auto TailLog::open() -> Result<std::vector<Entry>> {
  log_.reset();
  std::vector<Entry> entries;
  const auto visit = [&](uint64_t number, std::string_view record) {
    if (record.size() < kHeadBytes) return corrupt("{} has a short record", folder_);
    ByteReader in(record);
    entries.push_back(
        {number,
         in.fixed<uint64_t>(),
         {Position{in.fixed<uint64_t>()}, in.fixed<uint64_t>(), in.fixed<uint64_t>()}});
    return ok();
  };
  WEIR_ASSIGN(
      log_, RecordLog::open(
                fs_, {.folder = folder_, .cut_at_damage = true, .cut_at_bad_sector = true}, visit));
  return entries;
}

auto TailLog::recover() -> Result<std::vector<Entry>> {
  if (absl::IsNotFound(fs_.list(folder_).status())) return std::vector<Entry>();
  return open();
}

auto TailLog::write(uint64_t ruling, uint64_t offset, const std::vector<SpanPtr>& spans)
    -> Result<std::vector<Entry>> {
  if (!log_) WEIR_TRY(open().status());
  std::unique_ptr<RecordLog> log = std::move(log_);
  std::vector<Entry> entries;
  for (const SpanPtr& span : spans) {
    const SpanHeader& header = span->header();
    entries.push_back({log->next(),
                       ruling,
                       {header.last.position + offset, header.last.hash, header.series_after}});
    WEIR_ASSIGN(const SharedBytes bytes, span->bytes());
    WEIR_TRY(log->append(head_of(entries.back()), *bytes));
  }
  WEIR_TRY(log->sync());
  log_ = std::move(log);
  return entries;
}

Result<SharedBytes> TailLog::read(uint64_t number) {
  if (!log_) WEIR_TRY(open().status());
  if (number < log_->first() || number >= log_->next())
    return corrupt("{} has lost record {}", folder_, number);
  WEIR_ASSIGN(std::string record, log_->read(number));
  record.erase(0, kHeadBytes);
  return share(std::move(record));
}

Status TailLog::remove() {
  log_.reset();
  return fs_.remove(folder_);
}

}  // namespace weir::office
