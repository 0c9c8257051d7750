#include "sql/protocol/tokens.h"

#include <gmock/gmock.h>

namespace weir {
namespace {

using testing::ElementsAre;

std::vector<std::string_view> split_statements(std::string_view text) {
  std::vector<std::string_view> statements;
  for (Tokens tokens(text); !statements.emplace_back(tokens.next_statement()).empty();) {
  }
  statements.pop_back();
  return statements;
}

// Looking at the whole run again for each sign would take hours.
TEST(Tokens, ALongRunOfSignsIsReadOnce) {
  EXPECT_EQ(sql_tokens("<" + std::string(4'000'000, '+')).size(), 4'000'001);
  const std::string text = "*-+ @-+ -+--";
  EXPECT_THAT(sql_tokens(text), ElementsAre("*", "-", "+", "@-+", "-", "+"));
}

TEST(Tokens, KeepQuotesAndOperatorsWhole) {
  const std::string text = R"(a."b""c"::t !~ E'\'' || $1<-1.5e-3 /* a /* b */ */ $q$;$q$ -- c)";
  EXPECT_THAT(sql_tokens(text), ElementsAre("a", ".", R"("b""c")", "::", "t", "!~", R"(E'\'')",
                                            "||", "$1", "<", "-", "1.5e-3", "$q$;$q$"));
}

TEST(SplitStatements, CutsOnlyOutsideQuotesAndComments) {
  EXPECT_THAT(split_statements(" ;; /* ; */ SELECT ';\\' -- ;\n, 2 ; SELECT $$;$$; -- end"),
              ElementsAre("SELECT ';\\' -- ;\n, 2", "SELECT $$;$$"));
}

TEST(SplitStatements, LeavesWhatIsUnclosedForTheParser) {
  EXPECT_THAT(split_statements("a; 'b; c"), ElementsAre("a", "'b; c"));
  EXPECT_THAT(split_statements("a; /* b; c"), ElementsAre("a", "/* b; c"));
}

}  // namespace
}  // namespace weir
