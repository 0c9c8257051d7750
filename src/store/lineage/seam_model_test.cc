// Random histories with deletions, gaps, repeated forks and retention, against a plain model: one
// list of ticks in the order in which they count.
#include "store/common/parting.h"
#include "store/lineage/test_conflicts.h"
#include "store/read/test_changes.h"
#include "store/test_node.h"

namespace weir::test_store {
namespace {

using Values = std::map<std::pair<std::string, int64_t>, uint64_t>;

Values values_of(const Table& table) {
  Values values;
  for (const auto& [sample, write] : table) values[sample] = write.bits;
  return values;
}

// Longer than any world takes to make all its forks.
constexpr Duration kRetention = 300s;

class Forks {
 public:
  explicit Forks(uint64_t seed) : random_(seed), world_(seed), chain_(seed) {
    if (chance(3)) {
      StoreOptions& options = node_.options;
      chance(2) ? options.retention_rules.push_back({"k1*", kRetention})
                : void(options.retention = kRetention);
      node_.start();
      ages_ = true;
    }
    chain_.add({.writes = {{"k0", 0}, {"k1", 0}, {"k2", 0}}});
  }

  void live() {
    go_on();
    for (uint64_t forks = 1 + random_() % 3; forks > 0; --forks) {
      if (chance(3)) give_up_a_gap();
      if (!fork()) return;
      go_on();
    }
    if (chance(2)) {
      world_.scheduler.run_for(3s);
      node_.power_cycle();
    }
    check();
    for (const auto& [position, table] : seen_) {
      ASSERT_EQ(table_of(must(node_.store->snapshot()->as_of(position))), table) << position.value;
    }
    check_changes();
    if (ages_) age();
  }

  size_t conflicts_seen() const { return conflicts_seen_; }

 private:
  struct Ranked {
    Tick tick;
    uint64_t hash = 0;  // of its boundary
    size_t fork = 0;    // whose seam it is of, counting from 1
    size_t number = 0;  // in order of arrival
  };

  bool chance(uint64_t one_in) { return random_() % one_in == 0; }
  std::string any_key() { return fmt::format("k{}", random_() % 3); }

  // Few values and times, so that the histories often meet.
  void grow(uint64_t count, bool closes_seal) {
    for (; count > 0; --count) {
      Tick tick{.closes_seal = chance(4) || (closes_seal && count == 1)};
      for (uint64_t rows = random_() % 4; rows > 0; --rows) {
        tick.writes.push_back(
            {any_key(), int64_t(random_() % 16), ValueType::integer, random_() % 3});
      }
      const auto from_ns = int64_t(random_() % 16);
      if (chance(6)) tick.erasure = {{any_key()}, from_ns, from_ns + 3, std::to_string(random_())};
      chain_.add(tick);
      if (chance(12)) copies_.push_back(chain_);
    }
  }

  Ranked ranked(size_t tick, size_t fork = 0) {
    return {chain_.ticks()[tick], chain_.live[tick]->header().last.hash, fork, ++arrivals_};
  }

  void go_on() {
    grow(1 + random_() % 14, true);
    while (taken_ < chain_.live.size()) order_.push_back(ranked(taken_++));
    for (const SpanPtr& span : chance(2) ? chain_.live : chain_.sealed) {
      if (span->header().after.position < origin_ || node_.offer(span) != Verdict::apply) continue;
      if (chance(4)) seen_[node_.store->position()] = node_.table();
    }
    check();
  }

  void give_up_a_gap() {
    const Position after = chain_.last().position;
    grow(1 + random_() % 6, true);
    origin_ = chain_.last().position;
    taken_ = chain_.live.size();
    gaps_.push_back({after, origin_});
    order_.push_back({{}, chain_.last().hash, 0, ++arrivals_});
    ASSERT_EQ(node_.start_lineage({after, chain_.lineage(), origin_}), ok());
    // Live spans wait for names, which only sealed ones bring across a gap.
    grow(1, true);
    node_.offer(chain_.sealed.back());
    go_on();
  }

  // The first to arrive, of the ticks that end at that boundary.
  const Ranked* known(size_t tick) const {
    const Ranked* first = nullptr;
    for (const Ranked& one : order_) {
      const bool is_it = one.hash == chain_.live[tick]->header().last.hash;
      if (is_it && (first == nullptr || one.number < first->number)) first = &one;
    }
    return first;
  }

  bool is_in_a_gap(size_t tick) const {
    return std::ranges::any_of(gaps_,
                               [&](Range gap) { return gap.has(end_of(chain_.live[tick])); });
  }

  // How many of the new history's ticks there are up to the end of its seam.
  size_t end_of_seam(size_t shared, const SeamBounds& bounds) const {
    const size_t at_most = (bounds.through.value + 2) / 3;
    for (size_t tick = shared; tick < at_most && !bounds.is_exact; ++tick) {
      if (known(tick) == nullptr && !is_in_a_gap(tick)) return std::min(at_most, tick + 11);
    }
    return std::max(at_most, shared);
  }

  // False if the new history shares a part of one that an earlier seam ranks before. It is then
  // later than that part and earlier than that seam, which no one list can say.
  bool fork() {
    const Position old_last = chain_.last().position;
    if (!copies_.empty()) {
      copies_.resize(1 + random_() % copies_.size(), chain_);
      chain_ = copies_.back();
    }
    chain_.random.seed(random_());
    const size_t copied = chain_.live.size();
    grow(1 + random_() % 20, false);

    // The ruling may know only an earlier boundary than the last that is shared.
    size_t shared = chance(2) ? copied : 1 + random_() % copied;
    while (known(shared - 1) == nullptr) --shared;
    const Landmark landmark = chain_.live[shared - 1]->header().last.landmark();
    const Parting parting =
        must(node_.store->snapshot()->parting_from(chain_.lineage(), {landmark}));
    EXPECT_EQ(parting.shared, landmark);
    SeamBounds bounds{chain_.last().position, chance(4)};
    if (!bounds.is_exact && chance(2)) {
      bounds.through = Position{3 * copied + random_() % (bounds.through.value - 3 * copied)};
    }
    EXPECT_EQ(node_.start_lineage({.old_last = old_last,
                                   .lineage = chain_.lineage(),
                                   .shared_through = landmark.position,
                                   .shared_era = parting.era,
                                   .doubted_through = bounds.through,
                                   .log_time = chain_.last().log_time,
                                   .seam = bounds}),
              ok());
    origin_ = {};
    last_break_ = node_.store->position();

    while (known(shared) != nullptr && !is_in_a_gap(shared)) ++shared;
    taken_ = end_of_seam(shared, bounds);
    // A history that parted inside a seam ranks where that seam does.
    auto place = order_.begin() + (known(shared - 1) - order_.data());
    const bool is_inside = place->fork != 0 && place[1].fork == place->fork;
    const size_t arrival = is_inside ? seams_rank_after_[place->fork] : place->number;
    seams_rank_after_[++forks_] = arrival;
    place = std::ranges::find(order_, arrival, &Ranked::number);
    const auto came_later = [&](const Ranked& one) { return one.number > arrival; };
    place = std::find_if(place, order_.end(), came_later);
    if (std::any_of(order_.begin(), place, came_later)) return false;
    if (place == order_.end()) taken_ = shared;  // a seam would have nothing to lose to
    std::vector<Ranked> seam;
    for (size_t tick = shared; tick < taken_; ++tick) seam.push_back(ranked(tick, forks_));
    order_.insert(place, seam.begin(), seam.end());
    rest_begins_ = order_.size();
    return true;
  }

  static Values play(const std::vector<Ranked>& order) {
    Table table;
    for (const Ranked& one : order) Chain::play(one.tick, table);
    return values_of(table);
  }

  // Of the last fork: what would differ if its seam came just before the rest of its history.
  Conflicts conflicts_in_the_model() const {
    std::vector<Ranked> other = order_;
    std::stable_partition(other.begin(), other.begin() + static_cast<ptrdiff_t>(rest_begins_),
                          [&](const Ranked& one) { return one.fork != forks_; });
    const std::array readings{play(order_), play(other)};
    Conflicts conflicts;
    for (const Values& reading : readings) {
      for (const auto& sample : reading | std::views::keys) {
        const auto in = [&](const Values& values) {
          return values.contains(sample) ? std::optional(values.at(sample)) : std::nullopt;
        };
        if (in(readings[0]) == in(readings[1])) continue;
        conflicts.insert(
            conflict_text(sample.first, sample.second, in(readings[0]), in(readings[1])));
      }
    }
    return conflicts;
  }

  void check() {
    ASSERT_EQ(values_of(node_.table()), play(order_));
    const Conflicts conflicts = conflicts_of(node_.store->snapshot(), last_break_);
    ASSERT_EQ(conflicts, conflicts_in_the_model());
    conflicts_seen_ += conflicts.size();
  }

  // Across all rulings at once, and in steps that end anywhere.
  void check_changes() {
    const SnapshotPtr whole = node_.store->snapshot();
    for (auto [position, table] : seen_) {
      must(apply_changes(*whole, position, table));
      ASSERT_EQ(table, table_of(whole)) << position.value;
    }
    Table table;
    for (Position since; since < whole->position();) {
      const Stride stride = must(stride_from(*whole, since, since.value % 2 == 0 ? 1 : 12));
      const SnapshotPtr until = must(whole->rewound(stride.position, stride.registered));
      ASSERT_GT(until->position(), since);
      must(apply_changes(*until, std::exchange(since, until->position()), table));
      ASSERT_EQ(table, table_of(must(whole->as_of(since)))) << since.value;
    }
  }

  // Samples and conflicts only ever go, and none before its time.
  void age() {
    Values values = play(order_);
    Conflicts conflicts = conflicts_of(node_.store->snapshot());
    const size_t count = values.size();
    for (Duration passed{}; passed < kRetention + 180s; passed += 6s) {
      for (int tick = 0; tick < 6; ++tick) chain_.add({.closes_seal = tick == 5});
      node_.offer(chain_.sealed.back());
      world_.scheduler.run_for(chance(2) ? 3s : 0s);
      const Values before = std::exchange(values, values_of(node_.table()));
      ASSERT_TRUE(std::ranges::includes(before, values)) << to_seconds(passed);
      ASSERT_TRUE(passed > 60s || values.size() == count);
      const Conflicts listed = std::exchange(conflicts, conflicts_of(node_.store->snapshot()));
      ASSERT_TRUE(std::ranges::includes(listed, conflicts)) << to_seconds(passed);
    }
    const bool by_rule = !node_.options.retention_rules.empty();
    for (const auto& sample : values | std::views::keys)
      EXPECT_TRUE(by_rule && sample.first != "k1");
  }

  std::mt19937_64 random_;
  World world_;
  Node node_{world_, "a"};
  bool ages_ = false;
  Chain chain_;                // the history that is followed
  std::vector<Chain> copies_;  // of it, as it was earlier
  Position origin_;            // of the newest era
  Position last_break_;
  std::map<Position, Table> seen_;
  size_t conflicts_seen_ = 0;

  std::vector<Ranked> order_;
  std::vector<Range> gaps_;
  size_t taken_ = 0;  // how many of `chain_`'s ticks have had their turn
  size_t arrivals_ = 0;
  size_t forks_ = 0;
  std::map<size_t, size_t> seams_rank_after_;  // by fork: the number of a tick
  size_t rest_begins_ = 0;                     // in `order_`, after the last fork
};

class SeamModel : public testing::TestWithParam<uint64_t> {};
constexpr uint64_t kSeedsPerTest = 100;

TEST_P(SeamModel, ReadsAndConflictsFollowOneOrder) {
  size_t conflicts = 0;
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Forks forks(seed);
    forks.live();
    conflicts += forks.conflicts_seen();
  }
  EXPECT_GT(conflicts, kSeedsPerTest);
}

INSTANTIATE_TEST_SUITE_P(FromSeed, SeamModel,
                         testing::Range<uint64_t>(0, 10 * kSeedsPerTest, kSeedsPerTest));

}  // namespace
}  // namespace weir::test_store
