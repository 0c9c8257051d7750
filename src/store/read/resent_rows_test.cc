// Stretches that are sent again, with and without changes, against a model.
#include "store/test_node.h"

namespace weir::test_store {
namespace {

// Each night sends the last days again. Now and then a value has changed, a sample is missing or
// comes twice, or a stretch is deleted.
Chain nightly_resends(uint64_t seed) {
  constexpr int64_t kSamplesADay = 40;
  Chain chain(seed);
  const uint64_t oddity = std::array{30, 300, 30'000}[seed % 3];
  for (int64_t night = 1; night <= 14; ++night) {
    Tick tick{.closes_seal = chain.random() % 4 != 0};
    for (int64_t sample = std::max<int64_t>(night - 6, 0) * kSamplesADay;
         sample < night * kSamplesADay; ++sample) {
      for (const std::string key : {"float", "integer", "text"}) {
        if (chain.random() % oddity == 0) continue;
        Write write{key, kStartNs - (1000 - sample) * kSecondNs};
        const uint64_t value = sample / 3 + (chain.random() % oddity == 0 ? 1 : 0);
        if (key == "integer" || chain.random() % oddity == 0) write.type = ValueType::integer;
        if (key == "text") write.type = ValueType::string;
        key == "text" ? void(write.text = fmt::to_string(value)) : void(write.bits = value);
        tick.writes.insert(tick.writes.end(), chain.random() % oddity == 0 ? 2 : 1, write);
      }
    }
    if (night > 1 && chain.random() % 4 == 0) {
      const int64_t from_ns = tick.writes[chain.random() % tick.writes.size()].time_ns;
      tick.erasure = {{"float", "text"}, from_ns, from_ns + 50 * kSecondNs};
    }
    chain.add(std::move(tick));
  }
  return chain;
}

using Change = std::tuple<int64_t, Position, Position>;

// The time, and the two positions, of each write that changes a value.
std::vector<Change> changes_in(const Chain& chain, const std::string& key, Position last) {
  std::map<int64_t, Write> values;
  std::vector<Change> changes;
  for (const Tick& tick : chain.ticks()) {
    for (const Write& write : tick.writes) {
      if (write.key != key || write.position > last) continue;
      const auto [known, is_new] = values.try_emplace(write.time_ns, write);
      const Write before = std::exchange(known->second, write);
      if (std::tie(before.type, before.bits, before.text) !=
          std::tie(write.type, write.bits, write.text)) {
        changes.emplace_back(write.time_ns, before.position, write.position);
      }
    }
  }
  std::ranges::sort(changes);
  return changes;
}

std::vector<Change> corrections_of(const Snapshot& snapshot, SeriesId series) {
  std::vector<Change> changes;
  const auto scan = snapshot.corrections({{series}});
  for (Corrections some; must(scan->next(some));) {
    for (size_t row = 0; row < some.before.size(); ++row) {
      changes.emplace_back(some.before.time_ns[row], some.before.position[row],
                           some.after.position[row]);
    }
  }
  return changes;
}

TEST(ResentRows, GiveTheModelsValuesAndCorrectionsAtEveryMark) {
  for (uint64_t seed = 1; seed <= 24; ++seed) {
    SCOPED_TRACE(seed);
    const Chain chain = nightly_resends(seed);
    World world(seed);
    Node node(world, "a");
    node.offer(chain.live);
    world.scheduler.run_for(5s);
    for (const SpanPtr& tick : chain.live) {
      const SnapshotPtr marked = must(node.store->snapshot()->as_of(end_of(tick)));
      ASSERT_EQ(table_of(marked), chain.table_at(end_of(tick)));
      for (const NamedSeries& series : must(chain.live[0]->names())) {
        ASSERT_EQ(corrections_of(*marked, series.id),
                  changes_in(chain, series.name.key, end_of(tick)));
      }
    }
  }
}

}  // namespace
}  // namespace weir::test_store
