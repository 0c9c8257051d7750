#include "plant/write_parts.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "net/test_gzip.h"

namespace weir {
namespace {

using testing::HasSubstr;

// Most of the newlines are inside strings, before what looks like a line.
std::string lines_with_strings(size_t bytes) {
  std::mt19937 random(1);
  std::string body;
  while (body.size() < bytes) {
    body += "log text=\"";
    for (uint32_t count = random() % 500; count > 0; --count) body += "\nother v=1 1";
    body += fmt::format("\" {}\n", body.size());
  }
  return body;
}

class WriteParts : public testing::Test {
 protected:
  SaveLines taking_up_to(size_t bytes) {
    return [this, bytes](std::string_view lines) {
      if (lines.size() > bytes) return too_large("past {}", bytes);
      if (lines.starts_with("later")) return unavailable("no quorum");
      EXPECT_FALSE(lines.starts_with("other"));
      saved += lines;
      return lines.starts_with("bad") ? invalid("partial write: {}", lines) : ok();
    };
  }

  std::string saved;
};

TEST_F(WriteParts, EveryLineIsSavedOnceWholeAndInOrder) {
  const std::string body = lines_with_strings(15 << 20);
  for (const size_t limit : {size_t{100'000}, body.size()}) {
    EXPECT_EQ(save_in_parts(body, taking_up_to(limit)), ok());
    EXPECT_TRUE(std::exchange(saved, {}) == body);
    EXPECT_EQ(save_gzip_in_parts(gzipped(body), taking_up_to(limit)), ok());
    EXPECT_TRUE(std::exchange(saved, {}) == body);
  }
}

TEST_F(WriteParts, ARefusalCostsNoOtherLineAndTheFirstIsReported) {
  const Status outcome =
      save_in_parts("bad v=1\nfar_too_long v=2\nbad v=3\ngood v=4", taking_up_to(9));
  EXPECT_EQ(outcome, invalid("partial write: bad v=1\n"));
  EXPECT_EQ(saved, "bad v=1\nbad v=3\ngood v=4");
}

TEST_F(WriteParts, AnUnknownOutcomeEndsTheWorkAndOutranksARefusal) {
  EXPECT_TRUE(absl::IsUnavailable(save_in_parts("bad v=1\nlater v=2\ngood v=3", taking_up_to(10))));
  EXPECT_EQ(saved, "bad v=1\n");
}

TEST_F(WriteParts, AGzipThatIsDamagedOrEndlessSavesNothing) {
  const std::string member = gzipped(lines_with_strings(8 << 20));
  const SaveLines save = taking_up_to(kInflatedBytesMax);
  EXPECT_THAT(message_of(save_gzip_in_parts(member + member.substr(0, 99), save)),
              HasSubstr("gzip"));
  std::string endless;
  for (size_t bytes = 0; bytes <= kInflatedBytesMax; bytes += 8 << 20) endless += member;
  EXPECT_TRUE(absl::IsOutOfRange(save_gzip_in_parts(endless, save)));
  EXPECT_EQ(saved, "");
}

}  // namespace
}  // namespace weir
