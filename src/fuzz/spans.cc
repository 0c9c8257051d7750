#include "fuzz/target.h"
#include "span/huffman.h"
#include "span/numbers.h"
#include "span/test_spans.h"

namespace weir::fuzz {
namespace {

std::vector<std::string> spans() {
  std::vector<std::string> made;
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    const auto chain = test_spans::make_chain(seed, 1 + seed % 4 * 5, 3, seed * seed * 8);
    made.push_back(*chain.spans[0]->bytes().value());
    made.push_back(*merge_spans(chain.spans, test_spans::sealing()).value()->bytes().value());
  }
  // Clocks that are shared within a block, and then ones that are borrowed.
  for (const size_t lines_per_tick : {3, 20, 800}) {
    const auto chain = test_spans::make_chain(
        {.series_count = 4, .lines_per_tick = lines_per_tick, .jitter_ns = 200});
    made.push_back(*merge_spans(chain.spans, test_spans::sealing()).value()->bytes().value());
  }
  return made;
}

bool some_series_are_readable(const SpanPtr& span) {
  constexpr std::array<SeriesId, 3> kWanted = {2, 3, 9};
  SpanReader reader(span);
  Rows rows;
  while (true) {
    const Result<const BlockInfo*> block = reader.next_block();
    if (!block.ok() || *block == nullptr) return block.ok();
    if (!reader.decode(**block, {.positions = false, .series = kWanted}, rows).ok()) return false;
  }
}

const Target kSpan("span", spans, [](std::string_view bytes) {
  const Result<SpanPtr> span = Span::open(share(std::string(bytes)));
  if (!span.ok()) return;
  const bool readable = some_series_are_readable(*span) && (*span)->notes().ok() &&
                        (*span)->names().ok() && read_all_rows(*span).ok();
  const Result<SpanPtr> merged = merge_spans({&*span, 1}, test_spans::sealing());
  // What the office accepts, it must be able to read and to seal.
  if (verify(**span).ok()) WEIR_CHECK(readable && merged.ok() && verify(**merged).ok());
});

// An input is a count of tokens in two bytes, then their code.
std::vector<std::string> coded_tokens() {
  std::mt19937_64 random(1);
  std::vector<std::string> made;
  for (const uint16_t count : {9, 300, 4000}) {
    std::string tokens(count, '\0');
    for (char& token : tokens) token = static_cast<char>(std::countr_zero(random()));
    made.emplace_back(reinterpret_cast<const char*>(&count), sizeof count)
        .append(codec::encode_huffman(tokens));
  }
  return made;
}

const Target kHuffman("huffman", coded_tokens, [](std::string_view input) {
  ByteReader in(input);
  std::vector<char> tokens(in.fixed<uint16_t>() % (codec::kBlockRowsMax + 1));
  codec::decode_huffman(in.rest(), tokens);
  // The input also serves as tokens.
  input = input.substr(0, codec::kBlockRowsMax);
  if (input.empty() || input.find_first_not_of(input.front()) == std::string_view::npos) return;
  tokens = std::vector<char>(input.size());
  WEIR_CHECK(codec::decode_huffman(std::string(codec::encode_huffman(input)), tokens));
  WEIR_CHECK(std::ranges::equal(tokens, input));
});

}  // namespace
}  // namespace weir::fuzz
