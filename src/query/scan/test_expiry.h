// For tests: a replica that has taken a chain's spans, one a second, and keeps them for ten.
#pragma once

#include "query/remote/remote_snapshot.h"
#include "query/test_replica.h"

namespace weir::test_query {

class ExpiringReplica {
 public:
  explicit ExpiringReplica(const Chain& chain) : replica_(snapshot_after(chain)) {}

  const Catalog& catalog() const { return stored_->catalog(); }

  // The first page.
  Result<Page> read(ScanRequest request) {
    const auto pinned = must(RemoteSnapshot::pin(links_, {"s01", {replica_.address()}},
                                                 {.source = "s01", .lease = 10min}));
    Page page;
    RemoteScan scan(*pinned, std::move(request), {pinned->facts().catalog_id});
    WEIR_TRY(scan.next(page).status());
    return page;
  }

 private:
  static StoreOptions options() {
    StoreOptions options = test_store::office_options();
    options.retention = 10s;
    return options;
  }

  SnapshotPtr snapshot_after(const Chain& chain) {
    for (const SpanPtr& span : chain.live) {
      node_.offer(span);
      world_.scheduler.run_for(1s);
    }
    return stored_ = node_.store->snapshot();
  }

  test_store::World world_;
  test_store::Node node_{world_, "a", options()};
  SnapshotPtr stored_;
  Replica replica_;
  ReplicaLinks links_{{.token = Replica::kSecret}};
};

}  // namespace weir::test_query
