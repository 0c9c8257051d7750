#include "query/points/chain_picker.h"

#include <gmock/gmock.h>

#include <random>

#include "query/names/key_parts.h"

namespace weir {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::IsSupersetOf;

// Chains whose names the picker fetches a few at a time.
struct ChainPickerTest : testing::Test {
  static constexpr uint32_t kChains = 40;

  struct Chain {
    std::shared_ptr<Catalog> catalog = std::make_shared<Catalog>();
    uint64_t catalog_id = 1;
    uint64_t ruling = 0;
    board::Standing standing = board::Standing::shown;
    std::optional<uint64_t> series_of_era;  // only if it has a break
  };

  ChainPickerTest() {
    auto all = std::make_shared<std::vector<SourceLocation>>();
    for (uint32_t chain = 0; chain < kChains; ++chain)
      all->push_back({fmt::format("{:02}", chain), {{"first", "a"}, {"second", "b"}}});
    sources = std::move(all);
  }

  Result<TermsReply> fetch(const std::string& url, const TermsRequest& request) {
    const std::scoped_lock lock(mutex);
    if (is_cut_off || url == dead_url) return unavailable("refusal {}", ++refusals);
    const Chain& chain = chains[std::stoul(request.chain.source)];
    const Catalog& catalog = *chain.catalog;
    const SeriesId first = chain.catalog_id == request.catalog_id ? request.known : 0;
    const SeriesId end = std::min(first + 7, catalog.size());
    return TermsReply{chain.catalog_id, end, end < catalog.size(), terms_of(catalog, first, end)};
  }

  PointsPtr points() {
    Points now{sources};
    for (uint32_t index = 0; index < kChains; ++index) {
      const Chain& chain = chains[index];
      const uint64_t series = chain.series_of_era.value_or(chain.catalog->size());
      now.shown.push_back({chain.ruling, {.series = series}, chain.standing});
      if (chain.series_of_era) now.troubled.push_back({index, {.has_breaks = true}});
    }
    return std::make_shared<const Points>(std::move(now));
  }

  void add(uint32_t chain, const SeriesView& name) {
    const std::scoped_lock lock(mutex);
    chains[chain].catalog->add(name);
  }
  std::vector<uint32_t> pick(const NameMatch& match) {
    return picker->pick(*picker->look_at(points()), match);
  }
  void wait_until_covered() {
    while (!picker->look_at(points())->uncovered.empty()) std::this_thread::sleep_for(1ms);
  }

  // Gives a chain a break. Another chain of its lane then grows twice, so any fetch that the break
  // has begun is over at the end.
  void rule(uint32_t chain, uint64_t series_of_era) {
    ++chains[chain].ruling;
    chains[chain].series_of_era = series_of_era;
    const uint32_t next = chain + 8;
    for (int turn = 0; turn < 2; ++turn) {
      add(next, {"", fmt::format("turn{}", turn), "v"});
      while (std::ranges::count(picker->look_at(points())->uncovered, next) > 0)
        std::this_thread::sleep_for(1ms);
    }
  }

  std::vector<uint32_t> those_with(const NameMatch& match) const {
    const auto allows = [](const NameMatch::Texts& texts, std::string_view text) {
      return !texts || std::ranges::count(*texts, text) > 0;
    };
    std::vector<uint32_t> found;
    for (uint32_t chain = 0; chain < kChains; ++chain) {
      for (SeriesId id = 0; id < chains[chain].catalog->size(); ++id) {
        const SeriesView name = chains[chain].catalog->name(id);
        size_t parts = 0;
        visit_parts(name.key, [&](std::string_view tag, std::string_view value) {
          parts += std::ranges::count_if(match.key_parts, [&](const NameMatch::KeyPart& part) {
            return part.tag == tag && allows(part.values, value);
          });
        });
        if (allows(match.keys, name.key) && allows(match.fields, name.field) &&
            allows(match.dbs, name.db) && parts == match.key_parts.size()) {
          found.push_back(chain);
          break;
        }
      }
    }
    return found;
  }

  std::mutex mutex;
  std::vector<Chain> chains{kChains};
  std::atomic<bool> is_cut_off = false;
  std::atomic<int> refusals = 0;
  std::string dead_url;
  Locations sources;
  std::optional<ChainPicker> picker{std::in_place, std::bind_front(&ChainPickerTest::fetch, this)};
};

TEST_F(ChainPickerTest, OnceItHasTheNamesItPicksOnlyTheChainsThatHaveThem) {
  for (uint32_t chain = 0; chain < kChains; ++chain) {
    for (int bay = 0; bay < 20; ++bay)
      add(chain, {"db", fmt::format("feeder,bay={},site={}", bay, chain), "amps"});
  }
  add(7, {"", R"(a\ b,c\==d\,e)", "v"});
  EXPECT_EQ(pick({.keys = {{"absent"}}}).size(), kChains);
  wait_until_covered();
  EXPECT_THAT(pick({.keys = {{"absent"}}}), IsEmpty());
  EXPECT_THAT(pick({.keys = {{"feeder,bay=3,site=9", "feeder,bay=0,site=2"}}}), ElementsAre(2, 9));
  EXPECT_THAT(pick({.fields = {{"amps"}}, .key_parts = {{"bay", {"3"}}, {"site", {"5"}}}}),
              ElementsAre(5));
  EXPECT_THAT(pick({.key_parts = {{"", {"a b"}}, {"c=", {"d,e"}}}}), ElementsAre(7));
  EXPECT_THAT(pick({.key_parts = {{"bay", {"25"}}}}), IsEmpty());  // only a site has that value
  EXPECT_EQ(pick({.dbs = {{"db"}}}).size(), kChains);
}

TEST_F(ChainPickerTest, AChainWithNewOrOtherNamesIsPickedUntilTheyAreFetched) {
  add(3, {"", "old", "v"});
  add(4, {"", "old", "v"});
  wait_until_covered();
  is_cut_off = true;
  add(3, {"", "new", "v"});
  chains[4] = {.ruling = 1};
  add(4, {"", "other", "v"});
  EXPECT_THAT(pick({.keys = {{"absent"}}}), ElementsAre(3, 4));
  is_cut_off = false;
  wait_until_covered();
  EXPECT_THAT(pick({.keys = {{"new"}}}), ElementsAre(3));
  EXPECT_THAT(pick({.keys = {{"other"}}}), ElementsAre(4));
}

TEST_F(ChainPickerTest, ANewLineageThatHasNoSeriesYetStillHasTheOldOnes) {
  add(3, {"", "old", "v"});
  Points broken = *points();
  broken.shown[3] = {.ruling = 1};
  const auto pick_there = [&] {
    const auto outlook = picker->look_at(std::make_shared<const Points>(broken));
    return picker->pick(*outlook, {.keys = {{"old"}}});
  };
  is_cut_off = true;
  while (refusals < 2) {
    ASSERT_THAT(pick_there(), ElementsAre(3));
    std::this_thread::sleep_for(1ms);
  }
}

TEST_F(ChainPickerTest, ANewLineagesSeriesAreFoundThoughItCountsFewerThanTheOldOne) {
  for (int id = 0; id < 20; ++id) add(3, {"", fmt::format("old,k={}", id), "v"});
  wait_until_covered();
  rule(3, 20);  // the ruling's first point is still the old era's
  add(3, {"", "fresh", "v"});
  chains[3].series_of_era = 1;
  EXPECT_THAT(pick({.keys = {{"fresh"}}}), ElementsAre(3));
}

TEST_F(ChainPickerTest, AdmittedSeriesAreFoundThoughTheCountStandsStill) {
  add(3, {"", "kept", "v"});
  wait_until_covered();
  rule(3, 1);
  add(3, {"", "rival", "v"});
  EXPECT_THAT(pick({.keys = {{"rival"}}}), ElementsAre(3));
}

TEST_F(ChainPickerTest, TroubleWithoutABreakLeavesAChainToTheIndex) {
  add(3, {"", "key", "v"});
  wait_until_covered();
  Points troubled = *points();
  troubled.troubled = {{3, {.status = {.state = "silent"}}}, {5, {.has_breaks = true}}};
  EXPECT_THAT(picker->look_at(std::make_shared<const Points>(troubled))->uncovered, ElementsAre(5));
}

TEST_F(ChainPickerTest, NamesComeFromTheNextReplicaIfTheFirstFails) {
  dead_url = "a";
  add(3, {"", "key", "v"});
  wait_until_covered();
  EXPECT_THAT(pick({.keys = {{"key"}}}), ElementsAre(3));
}

TEST_F(ChainPickerTest, ALostChainIsPickedOnlyForItsNamesAndAnInheritedOneAlways) {
  add(3, {"", "key", "v"});
  wait_until_covered();
  chains[3].standing = board::Standing::lost;
  chains[4].standing = board::Standing::inherited;
  EXPECT_THAT(pick({.keys = {{"key"}}}), ElementsAre(3, 4));
  EXPECT_THAT(pick({.keys = {{"absent"}}}), ElementsAre(4));
}

TEST_F(ChainPickerTest, NoSeriesIsMissedWhileChainsGrowOrTheIndexIsFull) {
  for (const size_t terms_max : {ChainIndex::kTermsMax, size_t{100}}) {
    picker.emplace(std::bind_front(&ChainPickerTest::fetch, this), terms_max);
    std::mt19937 random(terms_max);
    const auto word = [&](int count) { return std::to_string(random() % count); };
    const auto key = [&] { return fmt::format("m{},a={},b={}", word(3), word(9), word(30)); };
    for (int step = 0; step < 600; ++step) {
      add(random() % kChains, {word(2), key(), word(4)});
      NameMatch match{.fields = {{word(4), word(4)}}};
      if (random() % 2 == 0) match.keys = {{key(), key(), key()}};
      if (random() % 2 == 0) match.key_parts.push_back({"b", {word(30)}});
      if (random() % 2 == 0) match.key_parts.push_back({"", {"m" + word(3)}});
      if (random() % 2 == 0) match.dbs = {{word(2)}};
      ASSERT_THAT(pick(match), IsSupersetOf(those_with(match)));
    }
  }
}

}  // namespace
}  // namespace weir
