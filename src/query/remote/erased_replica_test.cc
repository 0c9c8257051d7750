#include "query/remote/remote_snapshot.h"
#include "query/test_replica.h"

namespace weir::test_query {
namespace {

class ErasedReplica : public testing::Test {
 protected:
  void SetUp() override {
    chain_.add_seals(4);
    for (const SpanPtr& span : chain_.live) node_.plant().append(span);
    world_.scheduler.run_for(5s);
    whole = node_.store->snapshot();
    node_.plant().evict_oldest();
    world_.scheduler.run_for(5s);
    shortened = node_.store->snapshot();
  }

  // Pins the first of `replicas`, which then dies, and reads on.
  Status read_after_a_crash(const std::vector<Replica*>& replicas) {
    SourceLocation location{"s01"};
    for (const Replica* replica : replicas) location.replicas.push_back(replica->address());
    WEIR_ASSIGN(const auto snapshot,
                RemoteSnapshot::pin(links_, location, {.source = "s01", .lease = 10min}));
    replicas.front()->crash();
    return snapshot->audit().status();
  }

  SnapshotPtr whole;
  SnapshotPtr shortened;

 private:
  test_store::World world_;
  test_store::Node node_{world_, "a", test_store::plant_options()};
  Chain chain_{1};
  ReplicaLinks links_{{.token = Replica::kSecret}};
};

TEST_F(ErasedReplica, IsNotWhereAQueryGoesOn) {
  Replica first(whole);
  Replica second(shortened);
  EXPECT_TRUE(absl::IsUnavailable(read_after_a_crash({&first, &second})));
}

TEST_F(ErasedReplica, IsPassedOverForOneThatHasTheSameRows) {
  Replica first(whole);
  Replica second(shortened);
  Replica third(whole);
  EXPECT_EQ(read_after_a_crash({&first, &second, &third}), ok());
  EXPECT_EQ(third.pin_count, 1);
}

}  // namespace
}  // namespace weir::test_query
