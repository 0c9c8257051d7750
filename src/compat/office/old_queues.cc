#include "compat/office/old_queues.h"

#include "base/log.h"
#include "base/wire.h"

namespace weir::office {
namespace {

constexpr size_t kParcelPacketsMax = 32;
constexpr Duration kRetryAfter = 1s;

// The head of a record in the spool, which is packed.
struct Spilled {
  std::string source;
  SpanOrigin origin;
  PacketLabel label;
};

struct Parcel {
  SpanOrigin origin;
  std::vector<Packet> packets;
  size_t records = 0;
};

std::vector<std::string> list(FileSystem& fs, const std::string& folder) {
  return fs.list(folder).value_or(std::vector<std::string>{});
}

Status move_folder(FileSystem& fs, const std::string& from, const std::string& to) {
  if (!fs.list(from).ok()) return ok();
  if (list(fs, from).empty() || fs.list(to).ok()) return fs.remove(from);
  WEIR_TRY(fs.make_folder(folder_of(to)));
  return fs.rename(from, to);
}

}  // namespace

// Used on the lane alone, but for its name.
struct OldQueues::Queue {
  // With no records, the queue has been removed.
  Result<Parcel> next() {
    if (!records) records = spool.recover();
    Parcel parcel;
    for (; taken + parcel.records < records->size() && parcel.records < kParcelPacketsMax;
         ++parcel.records) {
      const auto& [head, place] = (*records)[taken + parcel.records];
      const Result<Spilled> packet = wire::decode<Spilled>(head);
      if (!packet.ok() || !packet->label.well_formed() ||
          packet->label.size_bytes() != place.size) {
        continue;
      }
      if (!parcel.packets.empty() && parcel.origin != packet->origin) break;
      std::string bytes;
      const Status read = spool.read(place, bytes);
      if (absl::IsDataLoss(read)) continue;
      WEIR_TRY(read);
      parcel.origin = packet->origin;
      parcel.packets.push_back({packet->label, share(std::move(bytes))});
    }
    if (parcel.records == 0) WEIR_TRY(fs.remove(folder));
    return parcel;
  }

  void release(size_t count) {
    for (; count > 0; --count) spool.release((*records)[taken++].place);
  }

  FileSystem& fs;
  const std::string source;
  const std::string folder;
  Spool spool{fs, folder};
  std::optional<std::vector<Spool::Found>> records;
  size_t taken = 0;
};

OldQueues::OldQueues(Environment environment, const std::string& data_folder,
                     gateway::Engine& engine)
    : runtime_(environment.runtime), engine_(engine) {
  FileSystem& fs = environment.fs;
  for (const std::string& source : list(fs, data_folder + "/chains")) {
    const std::string spool = fmt::format("{}/chains/{}/spool", data_folder, source);
    for (const std::string& rulings : list(fs, spool)) {
      if (rulings == "import") continue;
      for (const char* part : {"partial", "unsolved"}) {
        const Status moved =
            move_folder(fs, fmt::format("{}/{}/{}", spool, rulings, part),
                        fmt::format("{}/{}/solver/{}", engine.options().folder, source, part));
        if (!moved.ok()) log::warning("cannot take over {}: {}", spool, message_of(moved));
      }
    }
  }
  for (const std::string& source : list(fs, data_folder + "/queue")) {
    resting_.push_back(std::make_shared<Queue>(
        Queue{fs, source, fmt::format("{}/queue/{}", data_folder, source)}));
  }
}

void OldQueues::take_in(const Keyring& keys, absl::FunctionRef<bool(const std::string&)> is_ready) {
  std::erase_if(resting_, [&](const QueuePtr& queue) {
    const auto own = keys.find(queue->source);
    if (own == keys.end() || own->second.empty() || !is_ready(queue->source)) return false;
    // They were verified when they came, and the record does not say by which key.
    take_next(queue, own->second.front().id());
    return true;
  });
}

void OldQueues::take_next(const QueuePtr& queue, KeyId key) {
  const Lane lane("old-queues", Priority::bulk);
  const auto rest = [this, queue] {
    runtime_.after(kRetryAfter, [this, queue] { resting_.push_back(queue); });
  };
  runtime_.offload(
      lane, [queue] { return queue->next(); },
      [=, this](Result<Parcel> parcel) {
        if (!parcel.ok()) return rest();
        if (parcel->records == 0) return;
        engine_.chain(queue->source)
            .take_verified(std::move(parcel->packets), parcel->origin, key,
                           [=, this, records = parcel->records](const Status& kept) {
                             if (!kept.ok()) return rest();
                             runtime_.on_lane(lane, [queue, records] { queue->release(records); });
                             take_next(queue, key);
                           });
      });
}

}  // namespace weir::office
