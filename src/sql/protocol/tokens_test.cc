#include "sql/protocol/tokens.h"

#include <gmock/gmock.h>

#include "sql/protocol/session.h"

namespace weir {
namespace {

using testing::ElementsAre;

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
