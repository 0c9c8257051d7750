#include "store/rollup/track.h"

#include <numeric>

#include "base/bytes.h"
#include "span/compress.h"
#include "span/float_form.h"

namespace weir::storage {
namespace {

using Kind = Summary::Kind;

constexpr uint64_t kKinds = 5;
constexpr uint64_t kTypes = 5;
constexpr int kBoundShift = 48;  // which leaves a bound within a sixteenth
constexpr uint64_t kPlainBytesMax = uint64_t{1} << 28;

// Each field is described once, for these three: `number` finds the unit, writes, or reads.
struct UnitFinder {
  static constexpr bool kReads = false;

  void number(uint64_t& /*value*/, uint64_t /*end*/ = 0) {}
  void length(uint64_t& value_ns) { unit_ns = std::gcd(unit_ns, value_ns); }
  void text(std::string& /*value*/) {}

  uint64_t unit_ns = 0;
};

struct Writer {
  static constexpr bool kReads = false;

  void number(uint64_t& value, uint64_t /*end*/ = 0) { out.varint(value); }
  void length(uint64_t& value_ns) { out.varint(value_ns / unit_ns); }
  void text(std::string& value) { out.sized(value); }

  ByteWriter out;
  uint64_t unit_ns = 1;
};

struct Reader {
  static constexpr bool kReads = true;

  void number(uint64_t& value, uint64_t end = 0) {
    value = in.varint();
    if (end == 0 || value < end) return;
    value = 0;
    in.fail();
  }
  void length(uint64_t& value_ns) { value_ns = in.varint() * unit_ns; }
  void text(std::string& value) { value = in.sized(); }

  ByteReader in;
  uint64_t unit_ns = 1;
};

template <class Way>
class Fields {
 public:
  explicit Fields(Way& way) : way_(way) {}

  // No list has `size_end` entries or more.
  void track(Track& track, uint64_t size_end = 0) {
    sized(track.summaries, size_end);
    if (track.summaries.empty()) return;
    signed_number(track.summaries.front().first_ns);
    last_ns_ = track.summaries.front().first_ns;
    for (Summary& one : track.summaries) summary(one);
    sized(track.last_times_ns, size_end);
    for (size_t index = track.last_times_ns.size(); index-- > 0;) {
      uint64_t gap_ns = static_cast<uint64_t>(last_ns_) - track.last_times_ns[index];
      way_.length(gap_ns);
      last_ns_ = track.last_times_ns[index] = static_cast<int64_t>(last_ns_ - gap_ns);
    }
  }

 private:
  void summary(Summary& one) {
    uint64_t tag = static_cast<uint64_t>(one.kind) * kTypes + static_cast<uint64_t>(one.type);
    way_.number(tag, kKinds * kTypes);
    one.kind = static_cast<Kind>(tag / kTypes);
    one.type = static_cast<ValueType>(tag % kTypes);
    time(one.first_ns, last_ns_);
    one.type == ValueType::string ? way_.text(one.text) : value(one.type, one.last_bits);
    if (one.kind == Kind::sample) {
      one.first_bits = one.last_bits;
      last_ns_ = one.last_ns = one.first_ns;
      return;
    }
    way_.number(one.count);
    time(one.last_ns, one.first_ns);
    last_ns_ = one.last_ns;
    time(one.hold_ns, 0);
    if (one.is_run()) time(one.gap_max_ns, 0);
    if (!one.has_numbers()) return;
    if constexpr (Way::kReads) {
      int64_t length_ns = 0;
      if (__builtin_sub_overflow(one.last_ns, one.first_ns, &length_ns)) return way_.in.fail();
    }
    numbers(one);
  }

  void numbers(Summary& run) {
    value(run.type, run.first_bits);
    for (Point* extreme : {&run.min, &run.max}) {
      // A register's extremes are its ends.
      uint64_t end = extreme->time_ns == run.first_ns ? 0 : extreme->time_ns == run.last_ns ? 1 : 2;
      way_.number(end, 3);
      if (end < 2) {
        *extreme = end == 0 ? run.first() : run.last();
        continue;
      }
      time(extreme->time_ns, run.first_ns);
      auto bits = std::bit_cast<uint64_t>(extreme->value);
      value(ValueType::float64, bits);
      extreme->value = std::bit_cast<double>(bits);
    }
    if (run.min.time_ns == run.first_ns && run.max.value == run.last().value) climb(run);
    exact(run.sum);
    if (run.is_even()) return;
    exact(run.held_area);
    exact(run.reached_area);
  }

  void climb(Summary& run) {
    if (run.min.value == run.max.value) {
      if (run.first_ns >= 0) run.climb = {.still_max_ns = run.last_ns - run.first_ns};
      return;
    }
    uint64_t climbs = run.climb ? 1 : 0;
    way_.number(climbs, 2);
    if (climbs == 0) return;
    Climb& climb = run.climb ? *run.climb : run.climb.emplace();
    int64_t rank = std::bit_cast<int64_t>(1.0) >> kBoundShift;
    bound(climb.rise_max, (int64_t{1} << kBoundShift) - 1, rank);
    bound(climb.witnessed_rise, 0, rank);
    bound(climb.step_min, 0, rank);
    time(climb.still_max_ns, 0);
  }

  // Only the highest bits, after adding `rounding` to the others.
  void bound(double& value, int64_t rounding, int64_t& rank) {
    int64_t step = ((std::bit_cast<int64_t>(std::abs(value)) + rounding) >> kBoundShift) - rank;
    signed_number(step, uint64_t{1} << (64 - kBoundShift));
    value = std::bit_cast<double>((rank += step) << kBoundShift);
  }

  void exact(Exact& sum) {
    auto place = static_cast<uint64_t>(sum.place);
    way_.number(place, Exact::kPlaces);
    sum.place = static_cast<int>(place);
    sized(sum.limbs, (Exact::kPlaces - place) / Exact::kLimbBytes + 1);
    for (int64_t& limb : sum.limbs) signed_number(limb, uint64_t{1} << (8 * Exact::kLimbBytes));
  }

  void value(ValueType type, uint64_t& bits) {
    if constexpr (std::is_same_v<Way, UnitFinder>) return;
    uint64_t integer = 0;
    uint64_t form = 0;
    if (!Way::kReads)
      codec::each_float_to_integer({&type, 1}, {&bits, 1}, {&integer, 1}, {&form, 1});
    if (type == ValueType::float64) way_.number(form, codec::FloatForm::kCodes);
    auto step = static_cast<int64_t>(integer - integers_[form]);
    signed_number(step);
    integer = integers_[form] += step;
    if (!Way::kReads) return;
    bits = type == ValueType::float64
               ? codec::float_bits_of(integer, codec::FloatForm::from_code(form))
               : integer;
  }

  void time(int64_t& time_ns, int64_t since_ns) {
    uint64_t length_ns = static_cast<uint64_t>(time_ns) - since_ns;
    way_.length(length_ns);
    time_ns = static_cast<int64_t>(since_ns + length_ns);
  }

  void signed_number(int64_t& number, uint64_t end = 0) {
    uint64_t folded = zigzag(number);
    way_.number(folded, end);
    number = unzigzag(folded);
  }

  void sized(auto& list, uint64_t size_end) {
    uint64_t size = list.size();
    way_.number(size, size_end);
    list.resize(size);
  }

  Way& way_;
  int64_t last_ns_ = 0;
  std::array<uint64_t, codec::FloatForm::kCodes> integers_{};  // the last of each form
};

}  // namespace

std::string encode_track(Track track) {
  UnitFinder finder;
  Fields(finder).track(track);
  std::string plain;
  Writer writer{ByteWriter(plain), std::max<uint64_t>(finder.unit_ns, 1)};
  writer.out.varint(writer.unit_ns);
  Fields(writer).track(track);

  std::string bytes;
  ByteWriter(bytes).varint(plain.size());
  const std::string_view frame = compress_frame(plain, Content::text);
  return bytes += frame.size() < plain.size() ? frame : plain;
}

Result<Track> decode_track(std::string_view bytes) {
  ByteReader stored(bytes);
  const uint64_t size = stored.varint();
  std::string_view plain = stored.rest();
  std::string expanded;
  if (size != plain.size()) {
    expanded.resize(size <= kPlainBytesMax ? size : 0);
    if (!expand_frame(plain, expanded)) return corrupt("a rollup's track does not expand");
    plain = expanded;
  }
  Reader reader{ByteReader(plain)};
  reader.unit_ns = reader.in.varint();
  Track track;
  Fields(reader).track(track, plain.size() + 1);
  if (!reader.in.finished()) return corrupt("a rollup's track does not decode");
  return track;
}

Summary hole_for(std::span<const Summary> summaries) {
  const Summary& last = summaries.back();
  Summary hole{.kind = last.kind == Kind::blind_hole ? Kind::blind_hole : Kind::hole,
               .type = last.type,
               .count = 0,
               .first_ns = summaries.front().first_ns,
               .last_ns = last.last_ns,
               .last_bits = last.last_bits,
               .text = last.text,
               .hold_ns = last.hold_ns};
  for (const Summary& one : summaries) hole.count += one.count;
  return hole;
}

}  // namespace weir::storage
