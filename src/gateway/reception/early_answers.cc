#include "gateway/reception/early_answers.h"

#include "base/hash.h"
#include "gateway/cache/unsynced_file.h"

namespace weir::gateway {
namespace {

constexpr std::string_view kLane = "early-answers";
// Most files bring nothing new, and are finished well within this time.
constexpr Duration kKeepAfter = 5ms;
// A disk that hangs must not stop the live spans, which need none on this node.
constexpr Duration kHungAfter = 1s;

}  // namespace

void EarlyAnswers::answer(const UploadPtr& upload) {
  // A file in a folder stays there until it is finished.
  if (!std::holds_alternative<SharedBytes>(upload->offer.file))
    return upload->accept(upload->receipt());
  environment_.runtime.after(kKeepAfter, [this, waiting = std::weak_ptr(upload)] {
    if (const UploadPtr late = waiting.lock(); late && late->offer.finished) keep(late);
  });
}

// It is not synced, as the solver's own files are not.
void EarlyAnswers::keep(const UploadPtr& upload) {
  Runtime& runtime = environment_.runtime;
  const auto accept = [upload] { upload->accept(upload->receipt()); };
  if (!writing_since_.empty() && runtime.now() - *writing_since_.begin() >= kHungAfter)
    return accept();
  const FileHead& head = upload->head;
  const std::string& path = paths_[upload] =
      fmt::format("{}/{}/{:020}-{:016x}-{}.weir", folder_, head.source,
                  head.manifest.log_time.count(), checksum(upload->start), ++files_);
  runtime.after(kHungAfter, [waiting = std::weak_ptr(upload)] {
    if (const UploadPtr late = waiting.lock()) late->accept(late->receipt());
  });
  runtime.offload(
      kLane,
      [&fs = environment_.fs, path, bytes = std::get<SharedBytes>(upload->offer.file)]() -> Status {
        return write_unsynced(fs, path, *bytes);
      },
      // Where the disk is full, the solver raises the alarm.
      [this, accept, since = writing_since_.insert(runtime.now())](const Status&) {
        writing_since_.erase(since);
        accept();
      });
}

void EarlyAnswers::note_finished(const UploadPtr& upload) {
  const auto kept = paths_.extract(upload);
  if (!kept) return;
  environment_.runtime.on_lane(kLane, [&fs = environment_.fs, path = kept.mapped()] {
    fs.remove(path).IgnoreError();  // the next start takes it in again
  });
}

}  // namespace weir::gateway
