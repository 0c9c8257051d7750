#include "link/outbox/server_outbox.h"

#include <gmock/gmock.h>

namespace weir {
namespace {

using testing::ElementsAre;

// A server that sends each upload on as it ends, under whatever name it has.
class TakingServer final : public ServerOutbox {
 public:
  TakingServer() : ServerOutbox("plant1") {}

  Result<std::vector<std::string>> waiting() override { return std::vector<std::string>{}; }
  Status remove(const std::string& /*name*/) override { return not_found("no such file"); }

  Status error;
  std::vector<std::string> sent_on;

 private:
  Status upload(const std::string& first_name, const std::string& name,
                const std::vector<SharedBytes>& /*pieces*/) override {
    WEIR_TRY(error);
    sent_on.push_back(first_name);
    return name == first_name ? ok() : not_found("no such file");
  }
};

TEST(ServerOutbox, OneThatTakesEachUploadAtOnceGetsOnlyTheFirstTwice) {
  TakingServer server;
  EXPECT_EQ(server.put("a.weir", {}), ok());
  EXPECT_EQ(server.prepare(), ok());
  EXPECT_EQ(server.put("b.weir", {}), ok());
  EXPECT_THAT(server.sent_on, ElementsAre(".plant1.part", "a.weir", "b.weir"));
}

TEST(ServerOutbox, ANodeThatDoesNotLeadProbesSuchAServerOnce) {
  TakingServer server;
  for (int check = 0; check < 3; ++check) EXPECT_EQ(server.prepare(), ok());
  EXPECT_THAT(server.sent_on, ElementsAre(".plant1.part", "plant1.probe"));
}

TEST(ServerOutbox, OneThatRefusesEveryNameCannotBeWritten) {
  TakingServer server;
  ASSERT_EQ(server.put("a.weir", {}), ok());
  server.error = forbidden("read only");
  EXPECT_EQ(server.put("b.weir", {}), server.error);
  EXPECT_EQ(server.prepare(), server.error);
}

}  // namespace
}  // namespace weir
