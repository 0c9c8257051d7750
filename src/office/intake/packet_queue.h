// One chain's verified packets that wait on this node for a replica: the bytes themselves, in
// memory or in a spool on the disk. The loop names a parcel and its packets by number, and all work
// on the bytes happens here, on the chain's lane, in the order asked.
#pragma once

#include "base/environment.h"
#include "link/receive/spool.h"
#include "office/intake/deliveries.h"

namespace weir::office {

// The packets of one file, or of a part of a large one.
struct Parcel {
  Origin origin;
  std::vector<PacketLabel> labels;

  uint64_t size_bytes() const;
};

class PacketQueue {
 public:
  using Recovered = std::map<uint64_t, Parcel>;

  // `recovered` gets the parcels that an earlier process left on the disk. They have the numbers
  // below kFirstNumber.
  PacketQueue(Environment environment, const std::string& source, const std::string& folder,
              uint64_t disk_bytes_max, Callback<Recovered> recovered);
  static constexpr uint64_t kFirstNumber = uint64_t{1} << 32;

  void add(uint64_t number, std::vector<SharedBytes> packets);
  // Moves the parcel from memory to the disk. What finds no room stays in memory.
  void spill(uint64_t number, const Parcel& parcel, Callback<Status> done);
  // Sends `delivery`, whose labels are those of the packets at `indices`. Those that cannot be read
  // are left out.
  void send(uint64_t number, std::vector<size_t> indices, const NodeName& to,
            BulkDelivery delivery);
  void renumber(uint64_t from, uint64_t to);
  void remove(uint64_t number);

 private:
  struct Bytes;

  Runtime& runtime_;
  Lane lane_;
  std::shared_ptr<Bytes> bytes_;  // used on the lane alone
};

}  // namespace weir::office
