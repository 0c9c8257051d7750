// Statements over sources that together have far more names than a worker can keep.
#include <gmock/gmock.h>
#include <malloc.h>

#include "sql/test_database.h"

namespace weir::test_query {
namespace {

class ManySourcesTest : public DatabaseTest {
 protected:
  static constexpr size_t kSources = 60;
  static constexpr size_t kDevices = 3000;

  ManySourcesTest() {
    std::vector<Write> writes;
    writes.reserve(kDevices);
    for (size_t device = 0; device < kDevices; ++device) {
      writes.push_back(whole(fmt::format("meter,bay=b{},device=d{}", device % 7, device), 1, 1));
    }
    for (const char* key : {"probe,site=7", "probe,site=70", "probe,site=Örby", "probe",
                            R"(probe\ one,site=a\,b)", "probe,site=50%_x", R"(probe,site=c\d)"}) {
      writes.push_back(whole(key, 1, 2));
    }
    hold(std::move(writes));
    more_sources = kSources - 2;
    // It keeps some 65,000 names.
    database = must(Database::open({.credentials = {.token = Replica::kSecret},
                                    .memory_bytes = 128U << 20,
                                    .threads = 4,
                                    .time_limit = 10min}));
  }

  uint64_t names_given_for(const std::string& condition) {
    const uint64_t before = other_replica->names_given();
    run("SELECT count(*) FROM samples WHERE " + condition);
    return other_replica->names_given() - before;
  }

  // A volatile condition is not pushed down, so DuckDB itself tries it on every row of one source.
  void expect_same_as_unpushed(const std::string& condition) {
    const std::string all = run(fmt::format(
        "SELECT key, count(*) FROM samples WHERE {} GROUP BY key ORDER BY key", condition));
    EXPECT_EQ(all,
              run(fmt::format("SELECT key, {} * count(*) FROM samples WHERE source = 's01' AND "
                              "if(random() < 2, {}, false) GROUP BY key ORDER BY key",
                              kSources, condition)))
        << condition;
    database->tidy();
  }
};

TEST_F(ManySourcesTest, OnlyTheNamesThatMayMatchLeaveTheReplicas) {
  for (const char* condition :
       {"key = 'probe,site=7'", "field = 'absent'", "key LIKE 'probe%'", "key LIKE '%site=7'",
        "key LIKE '%si_e=%0'", "tags['site'] LIKE '7%'", "measurement LIKE '%rob%'",
        "key = 'probe' OR tags['device'] = 'd2999'", "field LIKE 'x%'",
        "key LIKE '%!%!_x' ESCAPE '!'", "key LIKE '%probe%' AND lower(key) <> key"}) {
    EXPECT_LE(names_given_for(condition), 8 * kSources) << condition;
  }
  // They are too many to come with the pins, which list their ids all the same.
  EXPECT_EQ(names_given_for("tags['bay'] = 'b6'"), 2 * (kDevices / 7) * kSources);
}

TEST_F(ManySourcesTest, ATokensPatternsNarrowTheNamesToo) {
  scope.patterns = {"probe,site=7 *", "*=d299[89] *"};
  EXPECT_LE(names_given_for("true"), 20 * kSources);
  EXPECT_EQ(run("SELECT count(*) FROM samples"), fmt::format("[{}]", 3 * kSources));
}

TEST_F(ManySourcesTest, EveryKindOfConditionPicksWhatItWouldAmongAllRows) {
  for (const char* condition :
       {"key LIKE '%site=7%'",
        "key NOT LIKE '%meter%'",
        "key LIKE '%=_rby'",
        "key ILIKE '%örby'",
        "key LIKE '%!%!_x' ESCAPE '!'",
        "key LIKE '%!s!ite=7' ESCAPE '!'",
        "tags['site'] LIKE '%a,b%'",
        "measurement LIKE 'probe o%'",
        "tags['site'] LIKE 'c\\d%'",
        "tags['site'] = 'a,b' OR key = 'probe'",
        "key = 'probe' OR length(key) = 12",
        "(key LIKE '%d29%' AND tags['bay'] = 'b1') OR tags['site'] IN ('7', 'Örby')",
        "key LIKE '%d299%' OR db = 'absent'",
        "key LIKE '%d299%' AND field LIKE '%'",
        "contains(key, 'd15') AND ends_with(key, '5')",
        "tags['site'] IS NOT NULL",
        "regexp_matches(key, 'd2[0-9]7$')",
        "contains(key COLLATE nocase, 'PROBE')",
        "tags['bay'] = 'b3' AND substr(tags['device'], 2)::INT > 2900",
        "key || field LIKE '%=7v'",
        "tags['site'] LIKE '7%'",
        "tags['site'] LIKE '%0'",
        "NOT (key LIKE '%meter%' OR tags['site'] = '7')",
        "field IN ('v', 'w') AND key > 'p'"}) {
    expect_same_as_unpushed(condition);
  }
}

TEST_F(ManySourcesTest, NamesThatAConditionRejectsAreNotHeldWhileTheStatementRuns) {
  const auto allocated = [] {
    return static_cast<int64_t>(mallinfo2().uordblks + mallinfo2().hblkhd);
  };
  run("SELECT key FROM samples WHERE source = 's01'");
  int64_t growth = 0;
  after_batch = [&, before = allocated()] { growth = std::max(growth, allocated() - before); };
  run("SELECT key FROM samples WHERE tags['site'] IS NOT NULL");
  EXPECT_LT(growth, 100 * kDevices * kSources);  // a name and its tags take twice as much
}

TEST_F(ManySourcesTest, AnErrorQuotesOnlyNamesWithinTheScope) {
  scope.patterns = {"*[0-9][0-9][0-9][0-9] *"};  // gives a replica nothing to look for
  EXPECT_EQ(run("SELECT count(*) FROM samples WHERE "
                "substr(key, 22)::INT = 2999"),
            fmt::format("[{}]", kSources));
  EXPECT_THAT(message_of(try_run("SELECT count(*) FROM samples WHERE key::INT = 1").status()),
              testing::ContainsRegex("device=d[0-9]{4}"));
}

}  // namespace
}  // namespace weir::test_query
