#include "compat/store/old_chunks.h"

#include "base/tagged.h"
#include "store/exchange/test_exchange.h"

namespace weir::test_store {
namespace {

using namespace storage::exchange;

// Each answer looks like one of release 0.4.1, so both ends move its items as that release did.
class BesideAnOldPeer : public ExchangeTest {
 protected:
  BesideAnOldPeer() {
    world.network.tap = [this](std::string_view channel, std::string& message) {
      EXPECT_FALSE(channel.starts_with("span-pieces"));
      if (channel == OldChunks::kChannel) chunk_bytes += message.size();
      if (channel != kReplyChannel) return;
      Reply reply = tagged::decode<Reply>(message).value();
      reply.lends = false;
      if (auto* listing = std::get_if<Listing>(&reply.answer)) {
        for (Item& item : listing->items) item.fingerprint = 0;
      }
      message = tagged::encode(reply);
    };
    std::string noise(1'000'000, 0);
    Tick tick{.closes_seal = true};
    for (int time = 0; time < 3; ++time) {
      std::ranges::generate(noise, std::ref(chain.random));
      tick.writes.push_back({"text", time, ValueType::string, 0, noise});
    }
    chain.add(tick);
    chain.add_seals(2);
    a.offer(chain.sealed);
  }
  ~BesideAnOldPeer() override { world.network.tap = nullptr; }

  uint64_t chunk_bytes = 0;
};

TEST_F(BesideAnOldPeer, EachByteComesOnce) {
  EXPECT_EQ(b.pull("a"), ok());
  EXPECT_TRUE(b.table() == a.table());
  EXPECT_NEAR(chunk_bytes, a.store->stats().file_bytes, 100);
}

TEST_F(BesideAnOldPeer, AFileThatItCannotReadEndsThePull) {
  fail_reads(a, 1);
  EXPECT_TRUE(absl::IsUnavailable(b.pull("a")));
}

}  // namespace
}  // namespace weir::test_store
