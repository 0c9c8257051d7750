// The one kind of file that crosses the diode (docs/internals/formats/diode-file.md): a signed
// head, a list of contents, then packets. Everything here is a pure function, safe on any thread
// and with any bytes.
//
//     FileHead head = read_head(bytes, keyring);       // or only the file's first bytes
//     if (head.rejection) return count(*head.rejection);
//     Unpacked unpacked = unpack(head, bytes, wanted);
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <map>
#include <optional>
#include <span>

#include "base/bytes.h"
#include "link/format/span_proof.h"

namespace weir {

inline constexpr uint16_t kDiodeFileVersion = 3;
inline constexpr uint64_t kFileBytesMax = 64 << 20;
inline constexpr uint64_t kHeadBytesMax = 1 << 20;
inline constexpr size_t kPreambleBytes = 16;
inline constexpr std::string_view kDiodeFileMagic = "WEIRFILE";

enum class Rejection : uint8_t {
  truncated,
  corrupt,       // also what is no diode file at all
  unsigned_,     // no signature, or one that its key did not make
  unknown_key,   // an enrolled source, but none of its keys
  misdelivered,  // a source that is not enrolled here
  too_new,       // genuine, but of a later format: worth keeping until an upgrade
  too_old,       // genuine, but from a plant up to release 0.3; a gateway says so, not `read_head`
};
// As above, but "unsigned".
std::string_view name_of(Rejection cause);

// The public keys of each enrolled source.
using Keyring = std::map<std::string, std::vector<PublicKey>>;

struct Packet {
  PacketLabel label;
  SharedBytes bytes;
  std::vector<SpanDigest> digests;  // at the plant: the spans whose proofs must go with it
};

struct FileHead {
  // If set, `detail` explains it, and the other fields are at most what the file claims.
  std::optional<Rejection> rejection;
  std::string detail;

  uint16_t version = 0;
  std::string source;
  std::vector<KeyId> signed_with;
  KeyId key_id = 0;  // the one that verified
  Manifest manifest;
  std::vector<SpanProof> proofs;  // the head vouches for them; none before version 3
  uint64_t signed_bytes = 0;      // what `read_signed_head` needs
  uint64_t head_bytes = 0;        // with the contents, so the packets begin here
  uint64_t file_bytes = 0;        // of the whole file; fewer means truncated, or still growing
};

// How much of a file `read_head` needs, as far as `start` shows: ask again until it has that much.
// Never more than kHeadBytesMax; kPreambleBytes if this is not the start of a diode file.
uint64_t head_size(std::string_view start);
// Reads as much of `file` as `read_head` needs, or as there is.
Result<std::string> read_start(const File& file);

// Verifies and decodes the head and the contents. `start` is the file, or its first bytes.
FileHead read_head(std::string_view start, const Keyring& keyring);
// The same with no check of source or signature, for `weir inspect`.
FileHead read_head_unverified(std::string_view start);
// Verifies and decodes the head alone, as a gateway passes it on.
FileHead read_signed_head(std::string_view start, const Keyring& keyring);

using PacketFilter = std::function<bool(const PacketLabel&)>;

struct Unpacked {
  std::vector<Packet> packets;      // those that are wanted, whole and match their hash
  std::optional<Rejection> damage;  // the file is truncated, or a wanted packet is corrupt
  Status unread;                    // why a wanted packet could not be read, which is no damage
};

// Unwanted packets are neither read nor hashed. `head` must have no rejection.
Unpacked unpack(const FileHead& head, std::string_view file, const PacketFilter& wanted);
Unpacked unpack(const FileHead& head, const File& file, const PacketFilter& wanted);
// The same, but each packet goes to `use`, before `wanted` is asked about the next. Its bytes are
// not copied, and last only for that call.
using PacketUse = absl::FunctionRef<void(const PacketLabel&, std::string_view)>;
Unpacked unpack(const FileHead& head, std::string_view file, const PacketFilter& wanted,
                PacketUse use);
Unpacked unpack(const FileHead& head, const File& file, const PacketFilter& wanted, PacketUse use);

// The head and contents of a new file, signed with each of `keys`. The packets' bytes follow, in
// order. It has a proof for each packet that is a whole span, and for each of `digests`.
std::string write_head(const std::string& source, const Manifest& manifest,
                       std::span<const SigningKey> keys, uint16_t version = kDiodeFileVersion,
                       std::vector<SpanDigest> digests = {});

}  // namespace weir
