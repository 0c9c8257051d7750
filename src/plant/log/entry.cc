#include "plant/log/entry.h"

#include "base/tagged.h"
#include "base/wire.h"

namespace weir {
namespace {

// A kind's layout and meaning never change; a new version of one is a new kind.
enum class Kind : uint8_t {
  samples = 1,
  tick = 2,
  note = 3,
  first_act = 4,
  sealed = 5,
  samples_with_limit = 6,
  packed_act = 7,
  act = 8,
  untimed_samples = 9,
  interim_writes = 10
};

template <class T>
SharedBytes encode_as(Kind kind, const T& value) {
  return share(wire::encode(kind) + wire::encode(value));
}

template <class T>
Result<PlantEntry> as_entry(Result<T> decoded) {
  WEIR_ASSIGN(T value, std::move(decoded));
  return PlantEntry(std::move(value));
}

}  // namespace

SharedBytes encode_entry(const BatchWriter& batch) {
  std::string payload = wire::encode(Kind::samples);
  if (batch.stamping()) {
    payload = wire::encode(Kind::untimed_samples) + wire::encode(batch.limits().name_bytes_max) +
              wire::encode(*batch.stamping());
  } else if (batch.name_count() > 0 && batch.limits().name_bytes_max != kNameBytesMaxByDefault) {
    payload = wire::encode(Kind::samples_with_limit) + wire::encode(batch.limits().name_bytes_max);
  }
  batch.append_to(payload);
  return share(std::move(payload));
}

SharedBytes encode_entry(const Tick& tick) { return encode_as(Kind::tick, tick); }
SharedBytes encode_entry(const Note& note) { return encode_as(Kind::note, note); }
SharedBytes encode_entry(const Act& act) {
  return share(wire::encode(Kind::act) + tagged::encode(act));
}
SharedBytes encode_entry(const Sealed& sealed) { return encode_as(Kind::sealed, sealed); }
SharedBytes encode_entry(const InterimWrites& writes) {
  return share(wire::encode(Kind::interim_writes) + tagged::encode(writes));
}

bool holds_samples(std::string_view payload) {
  return payload.starts_with(static_cast<char>(Kind::samples)) ||
         payload.starts_with(static_cast<char>(Kind::samples_with_limit)) ||
         payload.starts_with(static_cast<char>(Kind::interim_writes)) ||
         holds_untimed_samples(payload);
}

bool holds_untimed_samples(std::string_view payload) {
  return payload.starts_with(static_cast<char>(Kind::untimed_samples));
}

bool holds_tick(std::string_view payload) {
  return payload.starts_with(static_cast<char>(Kind::tick));
}

bool holds_deletion(std::string_view payload) {
  return payload.starts_with(static_cast<char>(Kind::act)) &&
         tagged::decode<Act>(payload.substr(1)).value_or(Act{}).deletion.has_value();
}

Result<PlantEntry> decode_entry(std::string_view payload) {
  if (payload.empty()) return corrupt("an empty entry");
  const auto kind = static_cast<Kind>(payload.front());
  const std::string_view rest = payload.substr(1);
  switch (kind) {
    case Kind::samples:
      return PlantEntry(Samples{rest});
    case Kind::tick:
      return as_entry(wire::decode<Tick>(rest));
    case Kind::note:
      return as_entry(wire::decode<Note>(rest));
    case Kind::first_act:
      return as_entry(wire::decode_first<Act, 5>(rest));
    case Kind::packed_act:
      return as_entry(wire::decode<Act>(rest));
    case Kind::act:
      return as_entry(tagged::decode<Act>(rest));
    case Kind::interim_writes:
      return as_entry(tagged::decode<InterimWrites>(rest));
    case Kind::sealed:
      return as_entry(wire::decode<Sealed>(rest));
    case Kind::samples_with_limit:
    case Kind::untimed_samples: {
      ByteReader in(rest);
      const uint64_t name_bytes_max = in.varint();
      std::optional<Stamping> stamping;
      if (kind == Kind::untimed_samples) wire::read(in, stamping.emplace());
      if (stamping && stamping->unit_ns <= 0) return corrupt("samples with no unit of time");
      return PlantEntry(Samples{in.rest(), name_bytes_max, stamping});
    }
  }
  return too_new("an entry of kind {}, which this release does not know", static_cast<int>(kind));
}

}  // namespace weir
