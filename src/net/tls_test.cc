#include "net/tls.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

TEST(Tls, ConnectionsShareOneContextAndAFailureIsNotKept) {
  const Result<TlsContext> first = client_tls_context({});
  ASSERT_EQ(first.status(), ok());
  EXPECT_EQ(client_tls_context({}).value_or(nullptr), *first);
  for (int turn = 0; turn < 2; ++turn)
    EXPECT_TRUE(absl::IsInvalidArgument(client_tls_context({.authority = "absent"}).status()));
}

}  // namespace
}  // namespace weir
