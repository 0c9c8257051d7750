#include "span/huffman.h"

#include <gtest/gtest.h>

#include <random>

#include "span/compress.h"
#include "span/numbers.h"

namespace weir::codec {
namespace {

std::optional<std::string> decoded(std::string_view bytes, size_t count) {
  std::string tokens(count, '\0');
  return decode_huffman(bytes, tokens) ? std::optional(tokens) : std::nullopt;
}

std::string random_tokens(std::mt19937_64& random) {
  std::string tokens(2 + random() % (random() % 2 == 0 ? 600 : kBlockRowsMax - 1), '\0');
  std::geometric_distribution<unsigned> skewed(1.0 / static_cast<double>(2 << random() % 8));
  const unsigned first = random() % 256;
  const unsigned step = 1 + random() % 20;
  for (char& token : tokens) token = static_cast<char>(first + step * skewed(random));
  tokens[0] = static_cast<char>(tokens[1] + 1);
  return tokens;
}

TEST(Huffman, TheDocumentedExampleHolds) {
  const std::string tokens("\0\0\3\0\4\0", 6);
  EXPECT_EQ(encode_huffman(tokens), "\x01\xc1\x22\x64");
  EXPECT_EQ(decoded("\x01\xc1\x22\x64", 6), tokens);
  EXPECT_FALSE(is_huffman(compress_frame(std::string(100, '\1'), Content::tokens)));
}

TEST(Huffman, AnyTokensComeBack) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 3000; ++round) {
    const std::string tokens = random_tokens(random);
    ASSERT_EQ(decoded(encode_huffman(tokens), tokens.size()), tokens) << round;
  }
}

// These counts give the deepest tree.
TEST(Huffman, FibonacciCountsGetCodesWithinTheLimit) {
  std::string tokens;
  for (size_t count = 1, next = 1, token = 0; tokens.size() + count <= kBlockRowsMax; ++token) {
    tokens.append(count, static_cast<char>(token));
    count = std::exchange(next, count + next);
    if (token == 0) continue;
    EXPECT_EQ(decoded(encode_huffman(tokens), tokens.size()), tokens) << token;
  }
}

TEST(Huffman, BytesThatAreCutLengthenedOrForgedAreSafe) {
  std::mt19937_64 random(2);
  for (int round = 0; round < 3000; ++round) {
    const std::string tokens = random_tokens(random);
    std::string bytes(encode_huffman(tokens));
    EXPECT_FALSE(decoded(bytes.substr(0, random() % bytes.size()), tokens.size()));
    EXPECT_FALSE(decoded(bytes + '\0', tokens.size()));
    bytes[random() % std::min<size_t>(bytes.size(), 60)] = static_cast<char>(random());
    EXPECT_EQ(decoded(bytes, kBlockRowsMax), decoded(bytes, kBlockRowsMax));
  }
}

}  // namespace
}  // namespace weir::codec
