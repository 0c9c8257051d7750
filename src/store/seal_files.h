// The files of an office store that hold one seal each, as a plant sends them. They go in and out
// by hard links, so that the link's receiver can keep them beyond compaction, and no byte is
// written twice. On the loop. The store must outlive it.
#pragma once

#include <set>

#include "store/office_store.h"

namespace weir {

class SealFiles {
 public:
  // The file stays at `path` for as long as `span` is held.
  using Listener = std::function<void(SpanPtr span, const std::string& path)>;

  // `listener` hears of each such file of the newest lineage, whoever made it: soon of those that
  // are here, and then of each new one.
  SealFiles(OfficeStore& store, Listener listener);
  SealFiles(const SealFiles&) = delete;
  ~SealFiles();

  // Whether the store would take the plant's file of `range`: it lacks the rows, or has them only
  // as live spans.
  bool wants(Range range) const;
  // Whether the applied live spans close a seal that has no file yet.
  bool seal_is_due() const;

  // As OfficeStore::offer, for the sealed span of `range` at `path`, which stays there. In place of
  // applied live spans it is `refused` unless its row checksum and notes are theirs.
  //
  // A file whose sync may have failed must be copied: a second sync would succeed, and write
  // nothing.
  enum class By : uint8_t { link, copy };
  void offer(const std::string& path, Range range, By by, Callback<Result<Verdict>> done);

  // The sound local file of just that range in the newest lineage, with its span. Null if none.
  std::pair<SpanPtr, std::shared_ptr<const File>> file_of(Range range) const;

  // The spans of the newest lineage that will be offered soon. A pull leaves them out.
  void expect(std::set<Range> ranges);
  // Running total of the files that pulls have brought.
  uint64_t copied_bytes() const;

  // While held, the store begins no compaction.
  void hold_compaction(bool held);
  // Neither that nor a peer's copying delays it for longer than this on end.
  void limit_compaction_delay(Duration delay_max);

 private:
  OfficeStore& store_;
  Lifetime lifetime_;
};

}  // namespace weir
