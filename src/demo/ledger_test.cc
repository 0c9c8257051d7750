#include "demo/ledger.h"

#include <gtest/gtest.h>

#include <boost/json/value.hpp>

namespace weir {
namespace {

Rows sample(int64_t time_ns, uint64_t bits) {
  return {.series = {0}, .time_ns = {time_ns}, .type = {ValueType::integer}, .bits = {bits}};
}

TEST(LoadLedger, KeepsOnlyFinalValuesInAnyOrder) {
  const Generator generator({.rate = 100});
  const auto after = [&](const std::vector<std::pair<Rows, Rows>>& writes) {
    LoadLedger ledger(generator);
    for (const auto& [rows, replaced] : writes) ledger.add(rows, replaced);
    return ledger.to_json();
  };
  const boost::json::array plain = after({{sample(1, 10), {}}, {sample(2, 20), {}}});
  EXPECT_EQ(plain.at(0).at(3), 2);
  EXPECT_EQ(after({{sample(2, 99), {}}, {sample(1, 10), {}}, {sample(2, 20), sample(2, 99)}}),
            plain);
  EXPECT_NE(after({{sample(1, 20), {}}, {sample(2, 10), {}}}), plain);
}

}  // namespace
}  // namespace weir
