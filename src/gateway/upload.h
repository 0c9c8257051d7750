// One diode file on its way through a gateway.
#pragma once

#include <set>
#include <variant>

#include "base/runtime.h"
#include "link/format/diode_file.h"
#include "link/format/passage.h"

namespace weir::gateway {

// A file as uploaded, or as it lies in a folder. Of the second, only what is wanted is read.
using FileBytes = std::variant<SharedBytes, std::shared_ptr<const File>>;

struct Receipt {
  std::optional<Rejection> rejection;  // of the whole file, or of some of its packets
  std::string source;                  // as claimed
  std::string detail;
  // This node has kept what it could, but cannot pass it on. Another should get the file too.
  bool cut_off = false;

  bool damaged() const {
    return rejection == Rejection::corrupt || rejection == Rejection::truncated;
  }
};

enum class Pace : uint8_t {
  // The diode does not wait, and the file's live spans leave at once.
  live,
  // The file can wait, and is kept until the cache has its spans on the disk.
  patient,
};

struct Offer {
  // An error is `io_error` for a file that could not be read, and `unavailable` for one that cannot
  // be used now. The caller may try again. A diode cannot, so its upload has then been kept.
  using Done = Callback<Result<Receipt>>;

  FileBytes file;
  Pace pace = Pace::live;
  bool may_be_unfinished = false;  // so that damage is not counted yet
  // Runs once the next file may come. The sealed packets may not have been checked by then.
  Done accepted = [](const Result<Receipt>&) {};
  // Runs after that, once the file is no longer needed.
  Done finished = [](const Result<Receipt>&) {};
  Duration upload_took{};  // zero if it lay in a folder
  std::string uploader;    // the name of its token; empty for a folder
  // Another office node has counted it and told its head, and left the solving to this one.
  bool is_handed_over = false;
  bool is_from_a_full_node = false;  // so this one should solve the chain from now on
  bool is_deferred = false;          // so it has holes in place of packets that were not needed
};

struct Upload {
  Offer offer;
  Duration offered_at{};
  uint64_t size = 0;
  std::string start;  // its head and its list of contents
  FileHead head;
  bool cut_off = false;
  std::optional<Rejection> damage;
  Status unread;
  bool found_no_room = false;  // a full or failing disk has dropped some of its sealed packets
  std::optional<std::set<const PacketLabel*>> left_here;  // if another node has taken the others
  // Accepts it before its packets have all been taken, as soon as a restart would not lose them.
  std::function<void(const std::shared_ptr<Upload>&)> accept_early =
      [](const std::shared_ptr<Upload>& self) { self->accept(self->receipt()); };

  bool patient() const { return offer.pace == Pace::patient; }
  bool is_left_here(const PacketLabel& label) const {
    return !left_here || left_here->contains(&label);
  }
  bool is_export() const { return head.manifest.standing == Standing::exported; }
  // The head of an exported file, uploaded alone.
  bool asks_if_stored() const {
    return is_export() && size == head.head_bytes &&
           std::holds_alternative<SharedBytes>(offer.file);
  }
  // Releases up to 0.3 signed packets, and no spans.
  bool has_proofs() const { return head.version >= 3; }

  // It is in memory, and checking it takes the loop less time than it takes to wake a thread.
  bool is_small() const;

  // Blocks.
  Unpacked unpack(const PacketFilter& wanted) const;
  Unpacked unpack(const PacketFilter& wanted, PacketUse use) const;
  void note_faults(const Unpacked& unpacked);

  Result<Receipt> receipt() const;
  void accept(const Result<Receipt>& outcome);
};
using UploadPtr = std::shared_ptr<Upload>;

// A file less the packets that nobody needs, to be sent over a network.
struct FileParts {
  uint64_t size = 0;
  std::map<uint64_t, SharedBytes> pieces;  // by offset

  // `packets` are some of the file's, in its order.
  static FileParts of(const FileHead& head, std::string_view start,
                      const std::vector<Packet>& packets);
  // Read-only. What has been left out reads as `corrupt`.
  std::shared_ptr<const File> as_file() &&;
};

}  // namespace weir::gateway
