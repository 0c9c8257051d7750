// Rival redundancy schemes, each built in full over the relay's diode, with real bytes and a check
// of all that is decoded.
//
//     link_alternatives live | carousel
#include <fmt/format.h>
#include <isa-l/erasure_code.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <random>

#include "link/plan.h"
#include "link/reed_solomon.h"
#include "relay/diode.h"

namespace weir {
namespace {

constexpr double kTickS = 0.072;

// Whether each of `count` files gets across.
std::vector<bool> fates(size_t count, double burst, uint64_t seed) {
  Diode diode({.seed = seed, .drop = 0.002, .burst = burst});
  std::vector<bool> arrives(count);
  for (size_t file = 0; file < count; ++file) {
    diode.take(DiodeFile::of("f", "x"), {});
    arrives[file] = !diode.deliver({}).empty();
  }
  return arrives;
}

std::string noise(size_t size, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::string bytes;
  while (bytes.size() < size) ByteWriter(bytes).fixed(random());
  return bytes;
}

// ---- Live spans: span i is first in file i ----

constexpr size_t kLiveFiles = 5'000'000;
constexpr size_t kLiveBytes = 64;

struct LiveScheme {
  std::string name;
  std::vector<uint32_t> echoes;
  uint32_t group = 0;  // spans under one short code, whose parity goes in the next files
  uint32_t parity = 0;
  bool second_carousel = false;  // the last 3 s, once a second

  double copies() const {
    return 1.0 + echoes.size() + (group > 0 ? 1.0 * parity / group : 0) + (second_carousel ? 3 : 0);
  }
};

// The file with which the short code gives `span`, if it ever does.
std::optional<size_t> decoded_at(const LiveScheme& scheme, size_t span,
                                 const std::vector<bool>& arrives) {
  const size_t first = span - span % scheme.group;
  const std::string original = noise(scheme.group * kLiveBytes, first);
  const std::vector<std::string> made = make_parity(original, scheme.group, scheme.parity);
  std::string received = original;
  std::vector<uint32_t> missing;
  for (uint32_t i = 0; i < scheme.group; ++i) {
    if (arrives[first + i]) continue;
    missing.push_back(i);
    std::fill_n(&received[i * kLiveBytes], kLiveBytes, 0);
  }
  std::vector<ParityShard> parity;
  for (uint32_t i = 0; i < scheme.parity; ++i) {
    if (arrives[first + scheme.group + i]) parity.push_back({scheme.group + i, made[i]});
    if (parity.size() < missing.size()) continue;
    rebuild_stripe(received, scheme.group, missing, parity);
    WEIR_CHECK(received == original);
    return first + scheme.group + i;
  }
  return std::nullopt;
}

// The first file that arrives with `span`, from a carousel of `window` spans and `turn` files.
size_t carousel_at(size_t span, size_t window, size_t turn, const std::vector<bool>& arrives) {
  const size_t phase = span * turn / (window + turn) % turn;
  for (size_t file = span - span % turn + phase; file <= span + window; file += turn) {
    if (file > span && arrives[file]) return file;
  }
  return SIZE_MAX;
}

void compare_live() {
  const std::vector<LiveScheme> schemes = {
      {"one copy, 1 s carousel", {1}, 0, 0, true},
      {"8+2 code, 1 s carousel", {}, 8, 2, true},
      {"8+2 code alone", {}, 8, 2, false},
      {"4+4 code, 1 s carousel", {}, 4, 4, true},
      {"echoes 1 3 7 15", {1, 3, 7, 15}},
      {"echoes 1 3 7 15 31", {kEchoes.begin(), kEchoes.end()}}};
  for (const double burst : {1, 5}) {
    const std::vector<bool> arrives = fates(kLiveFiles + 2000, burst, 1);
    for (const LiveScheme& scheme : schemes) {
      std::vector<double> waits_s(kLiveFiles);
      size_t applied_at = 0;
      for (size_t span = 0; span < kLiveFiles; ++span) {
        size_t at = span;
        if (!arrives[span]) {
          at = carousel_at(span, 1111, 139, arrives);  // the hiccup carousel is behind them all
          if (scheme.second_carousel) at = std::min(at, carousel_at(span, 42, 14, arrives));
          if (scheme.group > 0) at = std::min(at, decoded_at(scheme, span, arrives).value_or(at));
          for (const uint32_t age : scheme.echoes) {
            if (arrives[span + age]) at = std::min(at, span + age);
          }
        }
        applied_at = std::max(applied_at, at);
        waits_s[span] = static_cast<double>(applied_at - span) * kTickS;
      }
      std::ranges::sort(waits_s);
      fmt::print(
          "bursts of {}  {:<24} {:.2f} copies  p99 {:.2f} s  p99.9 {:.2f} s  p99.99 {:.2f} s\n",
          burst, scheme.name, scheme.copies(), waits_s[kLiveFiles * 99 / 100],
          waits_s[kLiveFiles * 999 / 1000], waits_s[kLiveFiles * 9999 / 10'000]);
    }
  }
}

// ---- The outage carousel: one column of shards, one from each span in the window ----

constexpr size_t kWindowSpans = 500;
constexpr size_t kShardBytes = 234'368;
constexpr double kTurnS = 540;
constexpr double kCarouselBytesPerS = 23.3e6;

double seconds_of(const auto& work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  return to_seconds(std::chrono::steady_clock::now() - start);
}

// Row i of the result is the sum of `inputs`, each times its factor in row i of `factors`.
std::vector<std::string> combine(std::string factors, const std::vector<std::string*>& inputs) {
  const auto bytes = [](std::string& text) { return reinterpret_cast<uint8_t*>(text.data()); };
  std::vector<std::string> sums(factors.size() / inputs.size(), std::string(kShardBytes, '\0'));
  std::vector<uint8_t*> from;
  std::vector<uint8_t*> to;
  for (std::string* input : inputs) from.push_back(bytes(*input));
  for (std::string& sum : sums) to.push_back(bytes(sum));
  std::vector<uint8_t> tables(factors.size() * 32);
  ec_init_tables(from.size(), to.size(), bytes(factors), tables.data());
  ec_encode_data(kShardBytes, from.size(), to.size(), tables.data(), from.data(), to.data());
  return sums;
}

// Every packet is a random combination of the whole column, so any `missing` of them will do.
// Returns how many were sent until the first `missing` shards were recovered.
size_t run_coded(std::vector<std::string>& column, size_t missing, double& send_s,
                 double& receive_s) {
  std::vector<std::string*> all;
  for (std::string& shard : column) all.push_back(&shard);
  const std::vector<bool> arrives = fates(2 * kWindowSpans, 1, missing);
  std::deque<std::pair<std::string, std::string>> received;  // factors and sum
  for (size_t sent = 1;; ++sent) {
    const std::string factors = noise(kWindowSpans, sent).substr(0, kWindowSpans);
    std::string sum;
    send_s += seconds_of([&] { sum = combine(factors, all)[0]; });
    if (arrives[sent]) received.emplace_back(factors, sum);
    if (received.size() > missing) received.pop_front();
    if (received.size() < missing) continue;

    std::string square;
    std::string inverse(missing * missing, '\0');
    for (const auto& packet : received) square += packet.first.substr(0, missing);
    if (gf_invert_matrix(reinterpret_cast<uint8_t*>(square.data()),
                         reinterpret_cast<uint8_t*>(inverse.data()), missing) != 0) {
      continue;
    }
    std::vector<std::string> recovered;
    receive_s += seconds_of([&] {
      std::vector<std::string*> rests;
      for (auto& [row, rest] : received) {
        std::vector<std::string*> known(all.begin() + missing, all.end());
        known.push_back(&rest);
        rest = combine(row.substr(missing) + '\1', known)[0];
        rests.push_back(&rest);
      }
      recovered = combine(inverse, rests);
    });
    WEIR_CHECK(std::equal(recovered.begin(), recovered.end(), column.begin()));
    return sent;
  }
}

void compare_carousels() {
  std::vector<std::string> column;
  for (size_t span = 0; span < kWindowSpans; ++span) column.push_back(noise(kShardBytes, span));
  std::string stripe;
  for (size_t shard = 0; shard < 32; ++shard) stripe += column[shard];
  const double parity_s = seconds_of([&] {
    for (int i = 0; i < 100; ++i) make_parity(stripe, 32, 4);
  });
  fmt::print("plain 32+4: up to {} s for any outage over 4 min; sender {:.3f} cores\n", kTurnS,
             parity_s / (100.0 * 36 * kShardBytes) * kCarouselBytesPerS);
  for (const size_t minutes : {10, 60, 480}) {
    double send_s = 0;
    double receive_s = 0;
    const size_t sent = run_coded(column, minutes, send_s, receive_s);
    const double columns = 96;  // of a 22.5 MB span
    const double link_s = static_cast<double>(sent) * columns * kShardBytes / kCarouselBytesPerS;
    fmt::print(
        "coded, {:3} min outage: {:3.0f} s on the link; sender {:.2f} cores, reading {:.1f} "
        "GB/s; each replica {:.0f} CPU s\n",
        minutes, link_s, send_s * columns / link_s, kCarouselBytesPerS * kWindowSpans / 1e9,
        receive_s * columns);
  }
}

}  // namespace
}  // namespace weir

int main(int argc, char** argv) {
  if (argc == 2 && std::string_view(argv[1]) == "live") {
    weir::compare_live();
  } else {
    weir::compare_carousels();
  }
}
