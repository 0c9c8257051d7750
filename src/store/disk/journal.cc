#include "store/disk/journal.h"

#include "base/log.h"

namespace weir::storage {

Result<std::vector<SpanPtr>> Journal::recover(Position position) {
  std::vector<SpanPtr> spans;
  lasts_.clear();
  const auto visit = [&](uint64_t /*number*/, std::string_view record) {
    WEIR_ASSIGN(SpanPtr span, Span::open(share(std::string(record))));
    lasts_.push_back(span->header().last.position);
    if (lasts_.back() > position) spans.push_back(std::move(span));
    return ok();
  };
  const RecordLog::Options options{.folder = folder_,
                                   .segment_bytes = uint64_t{4} << 20,
                                   .cut_at_damage = cuts_,
                                   .cut_at_bad_sector = std::exchange(cut_at_bad_sector_, false)};
  Result<std::unique_ptr<RecordLog>> opened = RecordLog::open(fs_, options, visit);
  if (!cuts_ && absl::IsDataLoss(opened.status())) {
    return refused(
        "{} is damaged, and may be the only copy of its rows ({}). Put a sound copy in its place, "
        "or move it out of the backup, and back up again",
        folder_, message_of(opened.status()));
  }
  WEIR_ASSIGN(log_, std::move(opened));
  if (!log_->damage().ok()) log::warning("journal cut short: {}", message_of(log_->damage()));
  return spans;
}

Status Journal::write(std::span<const SpanPtr> spans) {
  return change([&] {
    for (const SpanPtr& span : spans) {
      WEIR_ASSIGN(const SharedBytes bytes, span->bytes());
      WEIR_TRY(log_->append(*bytes));
      lasts_.push_back(span->header().last.position);
    }
    return log_->sync();
  });
}

Status Journal::trim(Position position) {
  return change([&] {
    while (!lasts_.empty() && lasts_.front() <= position) lasts_.pop_front();
    return log_->trim_before(log_->next() - lasts_.size());
  });
}

Status Journal::change(absl::FunctionRef<Status()> action) {
  if (!log_) WEIR_TRY(recover(Position{UINT64_MAX}).status());
  Status status = action();
  if (!status.ok()) log_.reset();
  return status;
}

}  // namespace weir::storage
