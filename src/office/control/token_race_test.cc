// Two nodes may each have checked a change of tokens before either is committed.
#include "office/test_world.h"

namespace weir::office {
namespace {

class TokenRace : public testing::Test {
 protected:
  void SetUp() override { world_.run_for(3s); }

  Status change(const std::string& name, std::optional<TokenRecord> record,
                const std::string& other_admins = "") {
    return plan({"token", {{"name", name}, {"other_admins", other_admins}}, std::move(record)});
  }
  Status plan(const OfficeCommand& command) {
    return world_
        .outcome_of<Result<std::string>>([&](const auto& done) { world_.any().run(command, done); })
        .status();
  }

  World world_{{}};
};

TEST_F(TokenRace, TheSecondTokenOfOneNameIsRefused) {
  ASSERT_EQ(change("ada", make_token("ada", Role::read)->record), ok());
  EXPECT_THAT(message_of(change("ada", make_token("ada", Role::read)->record)),
              testing::HasSubstr("already"));
}

TEST_F(TokenRace, TheSecondOfTheLastTwoAdminsIsNotRevoked) {
  ASSERT_EQ(change("ada", std::nullopt, "bob"), ok());
  EXPECT_THAT(message_of(change("bob", std::nullopt, "ada")), testing::HasSubstr("last admin"));
}

}  // namespace
}  // namespace weir::office
