#include "collect/modbus/poll_plan.h"

#include <gmock/gmock.h>

namespace weir::modbus {
namespace {

Result<Register> at(std::string address, std::string kind = "", const std::string& order = "") {
  return Register::from({.address = std::move(address), .kind = std::move(kind)}, order);
}

TEST(PollPlan, EachOrderOfWordsAndBytesGivesTheSameNumber) {
  const std::map<std::string, std::vector<uint16_t>> words{{"ABCD", {0xFFFE, 0x1DC0}},
                                                           {"CDAB", {0x1DC0, 0xFFFE}},
                                                           {"BADC", {0xFEFF, 0xC01D}},
                                                           {"DCBA", {0xC01D, 0xFEFF}}};
  for (const auto& [order, own] : words) {
    EXPECT_EQ(at("40001", "int32", order)->value_in(own), PointValue(int64_t{-123'456})) << order;
    EXPECT_EQ(at("40001", "uint32", order)->value_in(own), PointValue(int64_t{0xFFFE1DC0}));
  }
}

TEST(PollPlan, NothingIsGuessed) {
  for (const auto& refused :
       {at("100", "int16"), at("40000", "int16"), at("holding:0"), at("holding:0", "float32"),
        at("holding:65535", "int32", "ABCD"), at("coil:1", "int16"), at("coil:1.2")}) {
    EXPECT_TRUE(absl::IsInvalidArgument(refused.status()));
  }
  EXPECT_EQ(at("400011", "int16")->first, at("Holding: 10", "int16")->first);
}

TEST(PollPlan, NeighboursShareARequestUpToItsLimitAndNoHoleIsRead) {
  std::vector<Register> all;
  for (int first = 0; first < 130; first += 2) {
    all.push_back(*at(fmt::format("input:{}", first), "float32", "ABCD"));
  }
  for (const char* address : {"input:131.0", "input:131.7", "holding:132.1", "coil:0", "coil:1"}) {
    all.push_back(*at(address));
  }
  std::vector<std::pair<int, int>> reads;
  for (const Read& read : merge_reads(all)) reads.emplace_back(read.first, read.count);
  EXPECT_EQ(reads, (decltype(reads){{0, 2}, {0, 124}, {124, 6}, {131, 1}, {132, 1}}));
}

}  // namespace
}  // namespace weir::modbus
