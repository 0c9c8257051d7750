// Makes an era's live spans durable, in order, so that the era can apply them. On the loop.
#pragma once

#include "store/disk/segment_folder.h"
#include "store/write/era.h"
#include "store/write/store_context.h"

namespace weir::storage {

class JournalWriter {
 public:
  using Done = Callback<Result<Verdict>>;

  // `changed` runs after each change that this makes to the era, and must call `advance`.
  JournalWriter(StoreContext& context, Era& era, std::shared_ptr<SegmentFolder> folder,
                std::shared_ptr<Journal> journal, std::function<void()> changed)
      : context_(context),
        era_(era),
        folder_(std::move(folder)),
        journal_(std::move(journal)),
        changed_(std::move(changed)) {}
  JournalWriter(const JournalWriter&) = delete;

  // `done` runs once the span that ends at `last` is applied or dropped, or its write has failed.
  void await(Position last, Done done) { waiting_.emplace(last, std::move(done)); }
  // After any change to the era: writes what is next in line, and trims what files now cover.
  void advance();

 private:
  void write();
  void fail(Range range, const Status& failure);
  void trim();
  void answer();

  StoreContext& context_;
  Era& era_;
  std::shared_ptr<SegmentFolder> folder_;
  std::shared_ptr<Journal> journal_;  // null at a plant, where the log has made the spans durable
  std::function<void()> changed_;
  std::multimap<Position, Done> waiting_;
  bool busy_ = false;
  Position trimmed_;
  Lifetime lifetime_;
};

}  // namespace weir::storage
