// One source as one query sees it: a snapshot pinned on a replica, which moves to another replica,
// at the same position and with the same rows erased, if that one fails.
#pragma once

#include <mutex>

#include "query/names/numbering.h"
#include "query/remote/group_pin.h"

namespace weir {

// Thread-safe. Destroying it releases the pin.
class RemoteSnapshot {
 public:
  // Tries each replica once, or without a point for a few seconds, and then gives `unavailable`.
  static Result<std::unique_ptr<RemoteSnapshot>> pin(ReplicaLinks& links, SourceLocation location,
                                                     PinRequest request,
                                                     std::optional<size_t> try_last = {});
  // Of a source that `pin_in_groups` has pinned by `request`.
  static std::unique_ptr<RemoteSnapshot> adopt(ReplicaLinks& links, SourceLocation location,
                                               const PinRequest& request, GroupPin pin);
  ~RemoteSnapshot();

  const std::string& source() const { return location_.source; }
  const std::optional<ShownPoint>& point() const { return request_.point; }
  // Of the first pin, which a move never changes.
  const PinReply& facts() const { return facts_; }

  // The names that came with the pin, once, if any did.
  std::optional<Names> take_names();

  // After a move, they may be of another catalog than that of `facts`.
  Result<Names> names(const NamesWanted& wanted);
  Result<std::vector<AuditEvent>> audit();
  Result<StrideReply> stride(const ChangesScan& from, uint64_t rows);
  // Empty if the replica does not tell.
  ScanExtent extent(const Selection& selection);
  // This one, and the same snapshot on each other replica that can show it. They live as long.
  std::vector<RemoteSnapshot*> with_twins();

  // Whether the answer to `request` is on its way already, for the first RemoteScan that asks.
  bool has_begun(const ScanRequest& request, uint64_t catalog_id);
  // Whether that answer has come whole, so that reading it waits for nothing.
  bool has_pages_at_hand();

 private:
  friend class RemoteScan;

  struct Holder {
    size_t replica = 0;
    LeaseId lease = 0;
    uint64_t catalog_id = 0;
  };

  struct EarlyScan {
    std::string request;  // encoded, without a lease
    Holder holder;
    std::optional<ReplicaLinks::Call> call;
    std::vector<std::string> pages;  // all of them, if there is no call
  };

  RemoteSnapshot(ReplicaLinks& links, SourceLocation location, PinRequest request);

  const std::string& url_of(const Holder& holder) const;
  Holder holder();
  // Does nothing if another thread has moved on from `failed` already.
  Status move_from(const Holder& failed);
  Result<PinReply> pin_somewhere(std::optional<size_t> try_last);
  Result<PinReply> pin_at(size_t replica, Duration patience);
  std::optional<EarlyScan> take_early_scan(const ScanRequest& request, uint64_t catalog_id);
  // Tries a second replica if the first fails.
  template <class Reply>
  Result<Reply> ask_holder(
      const std::function<Result<Reply>(const Holder&, Duration patience)>& ask);

  ReplicaLinks& links_;
  SourceLocation location_;
  PinRequest request_;
  PinReply facts_;
  std::atomic<bool> has_names_ = false;  // in `facts_`
  std::mutex mutex_;
  std::vector<std::shared_ptr<const ReplicaLinks::Tether>> tethers_;  // of each pin
  std::optional<Holder> holder_;
  std::optional<EarlyScan> early_;
  std::once_flag twins_pinned_;
  std::vector<std::unique_ptr<RemoteSnapshot>> twins_;
};

// Gives each row of a scan exactly once, or an error, whatever happens to the replicas.
class RemoteScan {
 public:
  // The request's lease and names are filled in here. Its series, and those of the pages, are in
  // `numbering`.
  RemoteScan(RemoteSnapshot& snapshot, ScanRequest request, Numbering numbering)
      : snapshot_(snapshot), request_(std::move(request)), numbering_(std::move(numbering)) {}

  // Has the replica start before `next` is called. If that fails, `next` tries again.
  bool ask_ahead();

  // The index in `page` of the first new row; nothing at the end.
  Result<std::optional<size_t>> next(Page& page);

 private:
  Status begin();
  Result<bool> receive();
  Result<bool> read(Page& page);
  size_t skip_repeats(const Page& page);
  void note_given(const Page& page, size_t first_row);

  RemoteSnapshot& snapshot_;
  ScanRequest request_;
  Numbering numbering_;
  RemoteSnapshot::Holder holder_;
  std::optional<ReplicaLinks::Call> call_;
  std::optional<std::vector<std::string>> at_hand_;  // instead; the next page is the last
  bool asked_ahead_ = false;
  bool was_suspect_ = false;  // its node, by then
  Frame frame_;
  // Of the last row given. Corrections and deletions may have any number of rows in one place.
  std::optional<std::pair<SeriesId, int64_t>> last_;
  uint64_t rows_at_last_ = 0;
  uint64_t repeats_left_ = 0;  // of those, in the answer being read
  int failures_ = 0;           // since that row
};

}  // namespace weir
