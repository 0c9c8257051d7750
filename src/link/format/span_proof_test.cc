#include "link/format/span_proof.h"

#include <gtest/gtest.h>

#include "base/tagged.h"
#include "base/test_golden.h"
#include "fake/disk.h"
#include "link/format/cut_span.h"
#include "link/format/packet_hash.h"
#include "link/test_key.h"

namespace weir {
namespace {

const std::vector<SigningKey> kKeys = {test_key("old"), test_key("new")};
const std::vector<PublicKey> kOld = {kKeys[0].public_key()};
const std::vector<PublicKey> kNew = {kKeys[1].public_key()};
const Manifest kManifest{.epochs = {{{1}, 7}}, .head = {{900}, 99}, .link = 1};

SpanPtr sealed_span() { return Span::open(share(golden("span-2-sealed.bin"))).value(); }

std::string file_of(const std::vector<ShardOrder>& orders) {
  std::string file;
  for (const SharedBytes& piece : pack("s01", kManifest, cut(orders).packets, kKeys))
    file += *piece;
  return file;
}

SpanProof whole_spans_proof() {
  const std::string file = file_of({{std::make_shared<CutSpan>(sealed_span(), kShardBytesMax)}});
  return read_head(file, {{"s01", kOld}}).proofs.at(0);
}

TEST(SpanProof, HoldsByItselfUnderEitherKeyAndForOneSourceOnly) {
  const SpanProof proof = tagged::decode<SpanProof>(tagged::encode(whole_spans_proof())).value();
  EXPECT_EQ(proof.span, id_of(*sealed_span()));
  EXPECT_EQ(proof.origin, (SpanOrigin{7, {{900}, 99}}));
  EXPECT_TRUE(proof.is_signed_by("s01", kOld));
  EXPECT_TRUE(proof.is_signed_by("s01", kNew));
  EXPECT_FALSE(proof.is_signed_by("s02", kOld));
  EXPECT_FALSE(proof.is_signed_by("s01", std::vector{test_key("other").public_key()}));
  EXPECT_FALSE(
      SpanProof::by_packets(proof.span, proof.origin, kOld[0].id()).is_signed_by("s01", kOld));
}

TEST(SpanProof, NoChangedBitOfTheProofOrTheSpanPasses) {
  SpanProof proof = whole_spans_proof();
  proof.signatures.pop_back();
  const auto flipped = [](std::string bytes, size_t bit) {
    bytes[bit / 8] ^= static_cast<char>(1 << bit % 8);
    return bytes;
  };
  const std::string encoded = tagged::encode(proof);
  EXPECT_LT(encoded.size(), 200);
  for (size_t bit = 0; bit < 8 * encoded.size(); ++bit) {
    const Result<SpanProof> changed = tagged::decode<SpanProof>(flipped(encoded, bit));
    EXPECT_TRUE(!changed.ok() || *changed == proof || !changed->is_signed_by("s01", kOld)) << bit;
  }
  const std::string span = golden("span-2-sealed.bin");
  EXPECT_TRUE(proof.check_bytes(span).ok());
  EXPECT_FALSE(proof.check_bytes(span + '\0').ok());
  for (size_t bit = 0; bit < 8 * span.size(); bit += 7) {
    EXPECT_FALSE(proof.check_bytes(flipped(span, bit)).ok()) << bit;
  }
}

TEST(SpanProof, ComesWithOneShardOfTheSpan) {
  const auto span = std::make_shared<CutSpan>(sealed_span(), sealed_span()->size_bytes() / 6);
  uint32_t shards_without = 0;
  for (uint32_t shard = 0; shard < span->shape().stripes(); ++shard) {
    const FileHead head = read_head(file_of({{span, shard}}), {{"s01", kNew}});
    shards_without += head.proofs.empty() ? 1 : 0;
    for (const SpanProof& proof : head.proofs) EXPECT_EQ(proof, whole_spans_proof());
  }
  EXPECT_EQ(shards_without, span->shape().stripes() - 1);
}

TEST(SpanProof, AFileHashesAsItsBytesDo) {
  fake::Scheduler scheduler(1);
  fake::Disk disk(scheduler);
  for (const size_t size : {1, 1025, 512 << 10, (512 << 10) + 1, 3'000'001}) {
    std::string bytes(size, '\0');
    for (char& byte : bytes) byte = static_cast<char>(scheduler.below(256));
    const std::shared_ptr<File> file = disk.open("/span", OpenMode::replace).value();
    ASSERT_TRUE(file->write(0, bytes).ok());
    EXPECT_EQ(packet_hash(*file, size).value(), packet_hash(bytes)) << size;
  }
}

TEST(SignedHead, IsReadWithoutTheListOfPackets) {
  const std::string file = file_of({{std::make_shared<CutSpan>(sealed_span(), kShardBytesMax)}});
  const FileHead whole = read_head(file, {{"s01", kOld}});
  ASSERT_LT(whole.signed_bytes, whole.head_bytes);
  const FileHead alone = read_signed_head(file.substr(0, whole.signed_bytes), {{"s01", kOld}});
  ASSERT_FALSE(alone.rejection) << alone.detail;
  EXPECT_EQ(alone.manifest.head, kManifest.head);
  EXPECT_EQ(alone.manifest.link, 1);
}

}  // namespace
}  // namespace weir
