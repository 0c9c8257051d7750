#include "link/format/diode_file.h"

#include <gtest/gtest.h>

#include "link/format/cut_span.h"
#include "link/format/packet_hash.h"
#include "link/test_key.h"

namespace weir {
namespace {

const SigningKey kKey = test_key("old");
const SigningKey kNextKey = test_key("new");
const Keyring kKeyring = {{"s01", {kKey.public_key()}}};

bool all(const PacketLabel& /*label*/) { return true; }

Packet packet_of(uint64_t last, const std::string& bytes) {
  SpanLabel span = cut_of(bytes.size(), kShardBytesMax);
  span.range = {{last - 1}, {last}};
  return {{.terms = {{span}}, .hash = packet_hash(bytes)}, share(bytes)};
}

std::string make_file(const std::vector<SigningKey>& keys = {kKey}) {
  const std::vector<Packet> packets = {packet_of(1, "first"), packet_of(2, "second"),
                                       packet_of(3, "third")};
  std::string file;
  for (const SharedBytes& piece : pack("s01", {.counter = 9}, packets, keys)) file += *piece;
  return file;
}

std::string contents(const std::string& file) {
  const FileHead head = read_head(file, kKeyring);
  if (head.rejection) return std::string(name_of(*head.rejection));
  const Unpacked unpacked = unpack(head, file, all);
  std::string text;
  for (const Packet& packet : unpacked.packets) text += *packet.bytes + " ";
  return text + std::string(unpacked.damage ? name_of(*unpacked.damage) : "whole");
}

TEST(DiodeFile, HeadIsReadFromTheFirstBytesAlone) {
  const std::string file = make_file();
  const FileHead head = read_head(file.substr(0, head_size(file)), kKeyring);
  ASSERT_FALSE(head.rejection) << head.detail;
  EXPECT_EQ(head.manifest.counter, 9);
  EXPECT_EQ(head.file_bytes, file.size());
  EXPECT_EQ(contents(file), "first second third whole");
}

// A replica compares these lists pair by pair on its loop, and may read a file for each entry.
TEST(DiodeFile, AManifestWithMoreLandmarksOrEpochsThanAPlantListsIsRefused) {
  const auto outcome = [](size_t landmarks, size_t epochs) {
    const Manifest manifest{.epochs = std::vector<Epoch>(epochs),
                            .landmarks = std::vector<Landmark>(landmarks)};
    return contents(*pack("s01", manifest, {}, std::vector{kKey}).front());
  };
  EXPECT_EQ(outcome(kLandmarksMax, kEpochsListed), "whole");
  EXPECT_EQ(outcome(kLandmarksMax + 1, 0), "corrupt");
  EXPECT_EQ(outcome(0, kEpochsListed + 1), "corrupt");
}

TEST(DiodeFile, TruncatedFileYieldsItsWholePackets) {
  const std::string file = make_file();
  EXPECT_EQ(contents(file.substr(0, file.size() - 1)), "first second truncated");
  for (size_t size = 0; size < file.size(); ++size) {
    EXPECT_TRUE(contents(file.substr(0, size)).ends_with("truncated")) << size;
  }
}

TEST(DiodeFile, NoFlippedBitGoesUnnoticedOrPosesAsAnotherCause) {
  const std::string file = make_file();
  const size_t signed_bytes = read_head(file, kKeyring).signed_bytes;
  for (size_t bit = 0; bit < file.size() * 8; ++bit) {
    std::string damaged = file;
    damaged[bit / 8] ^= static_cast<char>(1 << bit % 8);
    const std::string found = contents(damaged);
    const bool in_a_length = bit / 8 - 12 < 4 || bit / 8 - signed_bytes < 4;
    EXPECT_TRUE(found.ends_with("corrupt") || (in_a_length && found == "truncated")) << bit;
  }
}

TEST(DiodeFile, EachWrongSenderHasItsCause) {
  EXPECT_EQ(contents(make_file({})), "unsigned");
  EXPECT_EQ(contents(make_file({kNextKey})), "unknown_key");
  EXPECT_EQ(contents(write_head("s02", {}, {&kKey, 1})), "misdelivered");
  EXPECT_EQ(contents(write_head("s01", {}, {&kKey, 1}, kDiodeFileVersion + 1)), "too_new");
  EXPECT_EQ(contents(write_head("s01", {}, {&kNextKey, 1}, kDiodeFileVersion + 1)), "unknown_key");
  EXPECT_EQ(contents("PK\3\4 some other file altogether"), "corrupt");
}

TEST(DiodeFile, AlteredManifestWithAMendedChecksumIsUnsigned) {
  std::string head = write_head("s01", {.counter = 9}, {&kKey, 1});
  head[head.find('\x09', kPreambleBytes)] = 10;
  head.resize(read_head_unverified(head).signed_bytes - sizeof(uint64_t));
  ByteWriter(head).fixed(checksum(head));
  EXPECT_EQ(contents(head), "unsigned");
}

TEST(DiodeFile, SignedNonsenseIsCorrupt) {
  Packet packet = packet_of(1, "first");
  packet.label.terms[0].span.data_shards = 0;
  EXPECT_EQ(contents(write_head("s01", {.packets = {packet.label}}, {&kKey, 1})), "corrupt");
}

TEST(DiodeFile, DuringARotationEitherKeySuffices) {
  const std::string file = make_file({kKey, kNextKey});
  for (const SigningKey& key : {kKey, kNextKey}) {
    const FileHead head = read_head(file, {{"s01", {key.public_key()}}});
    EXPECT_FALSE(head.rejection);
    EXPECT_EQ(head.key_id, key.public_key().id());
  }
}

}  // namespace
}  // namespace weir
