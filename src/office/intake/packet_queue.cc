#include "office/intake/packet_queue.h"

#include <algorithm>

namespace weir::office {
namespace {

constexpr size_t kRecoveredParcelPackets = 8;

// The head of a record in the spool.
struct Spilled {
  Origin origin;
  PacketLabel label;
};

}  // namespace

uint64_t Parcel::size_bytes() const {
  uint64_t bytes = 0;
  for (const PacketLabel& label : labels) bytes += label.size_bytes();
  return bytes;
}

struct PacketQueue::Bytes {
  using Place = std::variant<SharedBytes, Spool::Place>;

  Recovered recover() {
    Recovered found;
    for (const auto& [head, place] : spool.recover()) {
      const Result<Spilled> packet = wire::decode<Spilled>(head);
      if (!packet.ok() || !packet->label.well_formed() ||
          packet->label.size_bytes() != place.size) {
        spool.release(place);
        continue;
      }
      const bool joins = !found.empty() && found.rbegin()->second.origin == packet->origin &&
                         found.rbegin()->second.labels.size() < kRecoveredParcelPackets;
      const uint64_t number = found.size() + (joins ? 0 : 1);
      found.try_emplace(number, Parcel{packet->origin})
          .first->second.labels.push_back(packet->label);
      parcels[number].emplace_back(place);
    }
    return found;
  }

  Status spill(uint64_t number, const Parcel& parcel) {
    WEIR_TRY(environment.fs.make_folder(folder_of(folder)));
    WEIR_ASSIGN(const DiskSpace disk, environment.fs.space(folder_of(folder)));
    // The replicas need the last of the disk more than a queue does.
    if (is_nearly_full(disk)) {
      return no_space("its disk is nearly full");
    }
    if (spool.bytes() >= disk_bytes_max) return no_space("its queue has reached office.spool_max");
    std::vector<Place>& places = parcels.at(number);
    for (size_t index = 0; index < places.size(); ++index) {
      if (std::holds_alternative<Spool::Place>(places[index])) continue;  // by an earlier try
      const std::string head = wire::encode(Spilled{parcel.origin, parcel.labels[index]});
      WEIR_ASSIGN(places[index], spool.append(head, *std::get<SharedBytes>(places[index])));
    }
    return ok();
  }

  void send(uint64_t number, const std::vector<size_t>& indices, const NodeName& to,
            BulkDelivery delivery) {
    const auto parcel = parcels.find(number);
    if (parcel == parcels.end()) delivery.labels.clear();
    std::string message = tagged::encode_head(delivery);
    message.reserve(message.size() + Parcel{.labels = delivery.labels}.size_bytes());
    for (size_t next = 0; next < delivery.labels.size(); ++next) {
      const Place& place = parcel->second[indices[next]];
      if (const auto* bytes = std::get_if<SharedBytes>(&place)) {
        message += **bytes;
      } else if (!spool.read(std::get<Spool::Place>(place), message).ok()) {
        std::vector<size_t> readable = indices;
        readable.erase(readable.begin() + next);
        delivery.labels.erase(delivery.labels.begin() + next);
        return send(number, readable, to, std::move(delivery));
      }
    }
    environment.transport.send_bulk(to, kBulkChannel, std::move(message));
  }

  void remove(uint64_t number) {
    const auto parcel = parcels.extract(number);
    if (!parcel) return;
    for (const Place& place : parcel.mapped()) {
      if (const auto* spilled = std::get_if<Spool::Place>(&place)) spool.release(*spilled);
    }
  }

  Environment environment;
  std::string folder;
  uint64_t disk_bytes_max;
  Spool spool{environment.fs, folder};
  std::map<uint64_t, std::vector<Place>> parcels;
};

PacketQueue::PacketQueue(Environment environment, const std::string& source,
                         const std::string& folder, uint64_t disk_bytes_max,
                         Callback<Recovered> recovered)
    : runtime_(environment.runtime),
      lane_("queue-" + std::to_string(checksum(source) % 8), Priority::bulk),
      bytes_(std::make_shared<Bytes>(Bytes{environment, folder, disk_bytes_max})) {
  runtime_.offload(lane_, [bytes = bytes_] { return bytes->recover(); }, std::move(recovered));
}

void PacketQueue::add(uint64_t number, std::vector<SharedBytes> packets) {
  runtime_.on_lane(lane_, [bytes = bytes_, number, packets = std::move(packets)] {
    bytes->parcels[number].assign(packets.begin(), packets.end());
  });
}

void PacketQueue::spill(uint64_t number, const Parcel& parcel, Callback<Status> done) {
  runtime_.offload(
      lane_, [bytes = bytes_, number, parcel] { return bytes->spill(number, parcel); },
      std::move(done));
}

void PacketQueue::send(uint64_t number, std::vector<size_t> indices, const NodeName& to,
                       BulkDelivery delivery) {
  runtime_.on_lane(lane_, [bytes = bytes_, number, indices = std::move(indices), to,
                           delivery = std::move(delivery)]() mutable {
    bytes->send(number, indices, to, std::move(delivery));
  });
}

void PacketQueue::renumber(uint64_t from, uint64_t to) {
  runtime_.on_lane(lane_, [bytes = bytes_, from, to] {
    bytes->parcels[to] = std::move(bytes->parcels.extract(from).mapped());
  });
}

void PacketQueue::remove(uint64_t number) {
  runtime_.on_lane(lane_, [bytes = bytes_, number] { bytes->remove(number); });
}

}  // namespace weir::office
