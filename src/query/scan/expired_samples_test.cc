#include <gmock/gmock.h>

#include "query/scan/test_expiry.h"

namespace weir::test_query {
namespace {

// A key's first marks have expired. It then gets one that is stamped `age` before they were
// written, and another now. A sample follows each, and one has the first one's time.
Result<std::vector<int64_t>> good_samples_after_a_late_mark(Duration age) {
  Chain chain(1);
  const int64_t began_ns = chain.now_ns();
  chain.add({.writes = {whole("feeder valid", began_ns, 0), whole("feeder amps", began_ns, 0)}});
  chain.add_seals(20);
  const int64_t now_ns = chain.now_ns();
  chain.add({.writes = {whole("feeder valid", began_ns - age.count(), 1),
                        whole("feeder amps", began_ns - age.count(), 3),
                        whole("feeder amps", began_ns + 1, 1), whole("feeder valid", now_ns, 1),
                        whole("feeder amps", now_ns + 1, 2)}});
  ExpiringReplica replica(chain);
  WEIR_ASSIGN(const Page page,
              replica.read({.selection = {{*replica.catalog().find({"", "feeder", "amps"})}},
                            .kind = SampleScan{.quality = QualityFilter{"valid", "1"}},
                            .wanted_cells = 1}));
  if (page.cells.empty()) return std::vector<int64_t>();
  return std::vector<int64_t>(page.cells[0].bits.begin(), page.cells[0].bits.end());
}

TEST(LateMarks, VouchOnlyForASampleOfTheirOwnTime) {
  for (const Duration age : {Duration(1s), Duration(1h)})
    EXPECT_THAT(good_samples_after_a_late_mark(age).value(), testing::ElementsAre(3, 2));
}

}  // namespace
}  // namespace weir::test_query
