#include "link/format/diode_file.h"

#include <algorithm>
#include <boost/locale/encoding_utf.hpp>
#include <cmath>

#include "base/tagged.h"
#include "base/wire.h"
#include "compat/link/manifest_v1.h"
#include "link/format/packet_hash.h"

namespace weir {
namespace {

constexpr size_t kSourceBytesMax = 255;
constexpr size_t kChecksumBytes = sizeof(uint64_t);
constexpr size_t kLengthBytes = sizeof(uint32_t);

// The parts of a head that stay the same in every version.
struct Envelope {
  std::string_view signed_bytes;
  std::string_view manifest;
  std::vector<std::pair<KeyId, Signature>> signatures;
};

// What only a gateway needs. It follows the head, after its length.
struct Contents {
  std::vector<PacketLabel> packets;
  std::vector<SpanDigest> digests;
  std::string signatures;  // for each of `proved()`, one under each of the head's keys

  // A whole span's label has its digest already.
  std::vector<SpanDigest> proved() const {
    std::vector<SpanDigest> all;
    for (const PacketLabel& label : packets) {
      if (label.is_whole_span()) all.push_back({id_of(label.terms.front().span), label.hash});
    }
    all.insert(all.end(), digests.begin(), digests.end());
    return all;
  }
};

uint64_t signed_size(std::string_view start) {
  if (start.size() < kPreambleBytes || !start.starts_with(kDiodeFileMagic)) return kPreambleBytes;
  const auto size = ByteReader(start.substr(kPreambleBytes - kLengthBytes)).fixed<uint32_t>();
  return size < kPreambleBytes || size > kHeadBytesMax ? kPreambleBytes : size;
}

template <class... Args>
bool reject(FileHead& head, Rejection cause, fmt::format_string<Args...> text, Args&&... args) {
  head.rejection = cause;
  head.detail = fmt::format(text, std::forward<Args>(args)...);
  return false;
}

bool open_envelope(std::string_view start, FileHead& head, Envelope& envelope) {
  if (!kDiodeFileMagic.starts_with(start.substr(0, kDiodeFileMagic.size()))) {
    return reject(head, Rejection::corrupt, "not a diode file");
  }
  head.head_bytes = head.signed_bytes = signed_size(start);
  if (start.size() < head.head_bytes) {
    return reject(head, Rejection::truncated, "it ends after {} bytes, in its head", start.size());
  }
  const std::string_view covered = start.substr(0, head.head_bytes - kChecksumBytes);
  if (ByteReader(start.substr(covered.size())).fixed<uint64_t>() != checksum(covered)) {
    return reject(head, Rejection::corrupt, "its head does not match its checksum");
  }
  ByteReader in(covered);
  in.raw(kDiodeFileMagic.size());
  head.version = in.fixed<uint16_t>();
  const auto source_bytes = in.fixed<uint8_t>();
  envelope.signatures.resize(in.fixed<uint8_t>());
  in.fixed<uint32_t>();
  head.source = in.raw(source_bytes);
  envelope.manifest = in.raw(in.fixed<uint32_t>());
  envelope.signed_bytes = covered.substr(0, covered.size() - in.rest().size());
  for (auto& [key_id, signature] : envelope.signatures) {
    key_id = in.fixed<KeyId>();
    signature = in.fixed<Signature>();
    head.signed_with.push_back(key_id);
  }
  return in.finished() || reject(head, Rejection::corrupt, "its head is malformed");
}

bool check_signature(const Envelope& envelope, const Keyring& keyring, FileHead& head) {
  const auto enrolled = keyring.find(head.source);
  if (enrolled == keyring.end()) {
    return reject(head, Rejection::misdelivered, "source {:?} is not enrolled", head.source);
  }
  if (envelope.signatures.empty()) return reject(head, Rejection::unsigned_, "no signature");
  bool key_known = false;
  for (const PublicKey& key : enrolled->second) {
    const auto made = std::ranges::find(head.signed_with, key.id());
    if (made == head.signed_with.end()) continue;
    key_known = true;
    const Signature& signature = envelope.signatures[made - head.signed_with.begin()].second;
    if (key.verifies(envelope.signed_bytes, signature)) {
      head.key_id = key.id();
      return true;
    }
  }
  if (key_known) return reject(head, Rejection::unsigned_, "its signature is false");
  return reject(head, Rejection::unknown_key, "key {:016x} is not one of source {}",
                head.signed_with.front(), head.source);
}

// These texts are passed on as JSON. One may quote a path in another encoding.
constexpr size_t kPlantNodesMax = 8;

void drop_what_is_not_utf8(PlantHealth& health) {
  const auto mend = [](std::string& text) { text = boost::locale::conv::utf_to_utf<char>(text); };
  mend(health.version);
  mend(health.node);
  std::ranges::for_each(health.nodes_down, mend);
  health.nodes.resize(std::min(health.nodes.size(), kPlantNodesMax));
  for (PlantNodeFacts& node : health.nodes) {
    mend(node.name);
    mend(node.version);
  }
  for (Alarm& alarm : health.alarms) {
    for (std::string* text : {&alarm.code, &alarm.message, &alarm.action}) mend(*text);
  }
}

bool decode_manifest(const Envelope& envelope, FileHead& head) {
  if (head.version > kDiodeFileVersion) {
    return reject(head, Rejection::too_new, "format version {}; this release reads up to {}",
                  head.version, kDiodeFileVersion);
  }
  Result<Manifest> manifest = head.version == 1   ? decode_manifest_v1(envelope.manifest)
                              : head.version == 2 ? wire::decode<Manifest>(envelope.manifest)
                                                  : tagged::decode<Manifest>(envelope.manifest);
  if (absl::IsUnimplemented(manifest.status())) {
    return reject(head, Rejection::too_new, "its manifest needs a later release");
  }
  if (!manifest.ok() || manifest->standing > Standing::exported ||
      !std::isfinite(manifest->budget.loss) || !std::isfinite(manifest->budget.burst) ||
      manifest->landmarks.size() > kLandmarksMax || manifest->epochs.size() > kEpochsListed) {
    return reject(head, Rejection::corrupt, "its manifest is malformed");
  }
  head.manifest = *std::move(manifest);
  drop_what_is_not_utf8(head.manifest.health);
  return true;
}

bool decode_contents(std::string_view start, FileHead& head) {
  head.head_bytes = head_size(start);
  if (start.size() < head.head_bytes) {
    return reject(head, Rejection::truncated, "it ends after {} bytes, in its head", start.size());
  }
  ByteReader in(start.substr(head.signed_bytes, head.head_bytes - head.signed_bytes));
  const std::string_view bytes = in.raw(in.fixed<uint32_t>());
  if (!in.finished() || sha256(bytes) != head.manifest.contents_hash) {
    return reject(head, Rejection::corrupt, "its contents do not match their hash");
  }
  Result<Contents> contents = tagged::decode<Contents>(bytes);
  if (absl::IsUnimplemented(contents.status())) {
    return reject(head, Rejection::too_new, "its contents need a later release");
  }
  if (!contents.ok()) return reject(head, Rejection::corrupt, "its contents are malformed");
  ByteReader signatures(contents->signatures);
  for (const auto& [span, digest] : contents->proved()) {
    SpanProof proof{span, origin_of(head.manifest), digest};
    for (const KeyId key : head.signed_with) {
      proof.signatures.emplace_back(key, signatures.fixed<Signature>());
    }
    if (!signatures.ok()) return reject(head, Rejection::corrupt, "a span lacks its signature");
    head.proofs.push_back(std::move(proof));
  }
  head.manifest.packets = std::move(contents->packets);
  return true;
}

bool list_packets(std::string_view start, FileHead& head) {
  if (head.version == kDiodeFileVersion && !decode_contents(start, head)) return false;
  if (!std::ranges::all_of(head.manifest.packets, &PacketLabel::well_formed)) {
    return reject(head, Rejection::corrupt, "its manifest is malformed");
  }
  head.file_bytes = head.head_bytes;
  for (const PacketLabel& label : head.manifest.packets) head.file_bytes += label.size_bytes();
  return head.file_bytes <= kFileBytesMax ||
         reject(head, Rejection::corrupt, "it claims {} bytes", head.file_bytes);
}

// `read(offset, size)` gives a Result<std::string_view>.
template <class Read>
Unpacked unpack_with(const FileHead& head, uint64_t size, const PacketFilter& wanted, PacketUse use,
                     Read read) {
  Unpacked unpacked;
  if (size < head.file_bytes) unpacked.damage = Rejection::truncated;
  const auto hash = [&](std::string_view bytes) {
    return head.version == 1 ? sha256(bytes) : packet_hash(bytes);
  };
  uint64_t end = head.head_bytes;
  for (const PacketLabel& label : head.manifest.packets) {
    end += label.size_bytes();
    if (end > size) break;
    if (!wanted(label)) continue;
    const Result<std::string_view> bytes = read(end - label.size_bytes(), label.size_bytes());
    if (bytes.ok() && hash(*bytes) == label.hash) {
      use(label, *bytes);
    } else if (!bytes.ok() && !absl::IsDataLoss(bytes.status())) {
      unpacked.unread = bytes.status();
    } else if (!unpacked.damage) {
      unpacked.damage = Rejection::corrupt;
    }
  }
  return unpacked;
}

template <class Bytes>
Unpacked unpack_copies(const FileHead& head, const Bytes& file, const PacketFilter& wanted) {
  std::vector<Packet> packets;
  Unpacked unpacked = unpack(head, file, wanted, [&](const auto& label, std::string_view bytes) {
    packets.push_back({label, share(std::string(bytes))});
  });
  unpacked.packets = std::move(packets);
  return unpacked;
}

// Takes the labels out of `manifest`.
std::string write_contents(const std::string& source, Manifest& manifest,
                           std::vector<SpanDigest> digests, std::span<const SigningKey> keys) {
  std::ranges::sort(digests);
  digests.erase(std::ranges::unique(digests).begin(), digests.end());
  Contents contents{std::exchange(manifest.packets, {}), std::move(digests)};
  ByteWriter signatures(contents.signatures);
  for (const SpanDigest& span : contents.proved()) {
    const SpanProof proof = SpanProof::sign(source, span, origin_of(manifest), keys);
    for (const auto& [key, signature] : proof.signatures) signatures.fixed(signature);
  }
  std::string bytes = tagged::encode(contents);
  manifest.contents_hash = sha256(bytes);
  return bytes;
}

}  // namespace

std::string_view name_of(Rejection cause) {
  constexpr std::array<std::string_view, 7> kNames = {
      "truncated", "corrupt", "unsigned", "unknown_key", "misdelivered", "too_new", "too_old"};
  return kNames.at(static_cast<size_t>(cause));
}

uint64_t head_size(std::string_view start) {
  const uint64_t signed_bytes = signed_size(start);
  if (signed_bytes == kPreambleBytes ||
      ByteReader(start.substr(kDiodeFileMagic.size())).fixed<uint16_t>() != kDiodeFileVersion) {
    return signed_bytes;
  }
  uint64_t size = signed_bytes + kLengthBytes;
  if (start.size() >= size) size += ByteReader(start.substr(signed_bytes)).fixed<uint32_t>();
  return std::min(size, kHeadBytesMax);
}

Result<std::string> read_start(const File& file) {
  WEIR_ASSIGN(const uint64_t size, file.size());
  std::string start;
  while (start.size() < std::min(size, head_size(start))) {
    WEIR_ASSIGN(start, file.read(0, std::min(size, head_size(start))));
  }
  return start;
}

FileHead read_signed_head(std::string_view start, const Keyring& keyring) {
  FileHead head;
  Envelope envelope;
  // The version counts only once the signature holds, so that damage cannot pose as a new format.
  if (open_envelope(start, head, envelope) && check_signature(envelope, keyring, head)) {
    decode_manifest(envelope, head);
  }
  return head;
}

FileHead read_head(std::string_view start, const Keyring& keyring) {
  FileHead head = read_signed_head(start, keyring);
  if (!head.rejection) list_packets(start, head);
  return head;
}

FileHead read_head_unverified(std::string_view start) {
  FileHead head;
  Envelope envelope;
  if (open_envelope(start, head, envelope) && decode_manifest(envelope, head)) {
    list_packets(start, head);
  }
  return head;
}

Unpacked unpack(const FileHead& head, std::string_view file, const PacketFilter& wanted) {
  return unpack_copies(head, file, wanted);
}

Unpacked unpack(const FileHead& head, const File& file, const PacketFilter& wanted) {
  return unpack_copies(head, file, wanted);
}

Unpacked unpack(const FileHead& head, std::string_view file, const PacketFilter& wanted,
                PacketUse use) {
  return unpack_with(head, file.size(), wanted, use, [&](uint64_t offset, size_t size) {
    return Result<std::string_view>(file.substr(offset, size));
  });
}

Unpacked unpack(const FileHead& head, const File& file, const PacketFilter& wanted, PacketUse use) {
  const Result<uint64_t> file_bytes = file.size();
  if (!file_bytes.ok()) return {.unread = file_bytes.status()};
  std::string buffer;
  const auto read = [&](uint64_t offset, size_t size) -> Result<std::string_view> {
    buffer.resize(std::max(buffer.size(), size));
    WEIR_TRY(file.read_into(offset, buffer.data(), size));
    return std::string_view(buffer.data(), size);
  };
  return unpack_with(head, *file_bytes, wanted, use, read);
}

std::string write_head(const std::string& source, const Manifest& manifest,
                       std::span<const SigningKey> keys, uint16_t version,
                       std::vector<SpanDigest> digests) {
  Manifest unlabelled = manifest;
  const std::string contents = write_contents(source, unlabelled, std::move(digests), keys);
  const std::string encoded = tagged::encode(unlabelled);
  const size_t size = kPreambleBytes + source.size() + sizeof(uint32_t) + encoded.size() +
                      keys.size() * (sizeof(KeyId) + sizeof(Signature)) + kChecksumBytes;
  WEIR_CHECK(source.size() <= kSourceBytesMax &&
             size + kLengthBytes + contents.size() <= kHeadBytesMax);
  std::string head;
  ByteWriter out(head);
  out.raw(kDiodeFileMagic);
  out.fixed(version);
  out.fixed(static_cast<uint8_t>(source.size()));
  out.fixed(static_cast<uint8_t>(keys.size()));
  out.fixed(static_cast<uint32_t>(size));
  out.raw(source);
  out.fixed(static_cast<uint32_t>(encoded.size()));
  out.raw(encoded);
  const size_t signed_size = head.size();
  for (const SigningKey& key : keys) {
    const Signature signature = key.sign(std::string_view(head).substr(0, signed_size));
    out.fixed(key.public_key().id());
    out.fixed(signature);
  }
  out.fixed(checksum(head));
  out.fixed(static_cast<uint32_t>(contents.size()));
  out.raw(contents);
  return head;
}

}  // namespace weir
