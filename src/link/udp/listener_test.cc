#include "link/udp/listener.h"

#include <gmock/gmock.h>

#include <future>

#include "link/udp/test_datagrams.h"
#include "link/udp/udp_outbox.h"
#include "net/datagram_socket.h"

namespace weir {
namespace {

TEST(UdpListener, GetsAnOutboxsFileNoSoonerThanTheLineAllows) {
  for (const uint32_t mtu : {1500, 9000}) {
    std::promise<std::string> got;
    const auto listener = UdpListener::open("127.0.0.1:0", [&](std::string file) {
                            got.set_value(std::move(file));
                          }).value();
    const auto outbox = udp_outbox({"127.0.0.1", listener->port()}, {.mbit = 8, .mtu = mtu});
    const std::string start = noise_of(999, 1);
    const std::string rest = noise_of(60'000, 2);
    const auto began = std::chrono::steady_clock::now();
    ASSERT_EQ(outbox->prepare(), ok());
    ASSERT_EQ(outbox->put("", {share(start), share(rest)}), ok());
    EXPECT_TRUE(got.get_future().get() == start + rest);
    EXPECT_GE(std::chrono::steady_clock::now() - began, 50ms);
  }
}

TEST(UdpListener, AnOutboxLearnsNothingOfAPortThatIsClosed) {
  const uint16_t port = UdpListener::open("127.0.0.1:0", [](const std::string&) {}).value()->port();
  const auto outbox = udp_outbox({"127.0.0.1", port}, {});
  for (int i = 0; i < 5; ++i) EXPECT_EQ(outbox->put("", {share("file")}), ok());
  EXPECT_EQ(outbox->prepare(), ok());
}

TEST(UdpListener, AnAddressNeedsItsPortAndNothingElse) {
  EXPECT_EQ(parse_udp_address("udp://[::1]:9/").value().host, "::1");
  for (const char* text : {"udp://host", "udp://host:9/folder", "udp://me@host:9", "http://a:9"}) {
    EXPECT_THAT(message_of(parse_udp_address(text).status()), testing::HasSubstr("HOST:PORT"));
  }
}

}  // namespace
}  // namespace weir
