// Takes an export of a history that a ruling has ended into a replica's earlier eras.
//
// Its spans have positions that the newest era uses too, so they bypass the chain's receiver. They
// go to one replica, whose peers fetch them from there. A span waits on the disk until the export
// is proved to be of that era (store/lineage/earlier_eras.h), which may take its last file.
#pragma once

#include "office/intake/deliveries.h"
#include "store/lineage/earlier_eras.h"
#include "store/office_store.h"

namespace weir::office {

// Lives on the loop, and may be destroyed at any time. The store must outlive it.
class OldImport {
 public:
  using Done = Callback<Result<OldExport::Reply>>;

  // What is in `folder` is thrown away at the first file of each export.
  OldImport(Environment environment, OfficeStore& store, std::string folder, uint64_t bytes_max);

  // One file at a time. Another is `unavailable` meanwhile.
  void take(OldExport file, Done done);

 private:
  struct Worker;
  struct Job;
  using JobPtr = std::shared_ptr<Job>;

  void offer_next(const JobPtr& job);
  void offer(const JobPtr& job, storage::SpanIngester& taker, const SpanPtr& span,
             const std::string& path);
  void finish(const JobPtr& job, const Status& status);
  OldExport::Reply reply_to(const Job& job) const;

  Runtime& runtime_;
  storage::History& history_;
  Lane lane_;
  std::shared_ptr<Worker> worker_;
  bool busy_ = false;
  Lifetime lifetime_;
};

}  // namespace weir::office
