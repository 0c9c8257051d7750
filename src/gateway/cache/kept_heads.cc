#include "gateway/cache/kept_heads.h"

#include <algorithm>

#include "gateway/cache/saved_record.h"

namespace weir::gateway {
namespace {

constexpr size_t kHeadsMax = 32;
constexpr std::string_view kMagic = "WEIRGHED";
constexpr Duration kSaveEvery = 1s;
// A diode shuffles files by less. One that is further back is of a pile, or of a plant that was
// resumed with its memory, and so has kept its session.
constexpr uint64_t kShuffledFilesMax = 32;

}  // namespace

void KeptHeads::recover(Task done) {
  environment_.runtime.offload(
      lane_,
      [&fs = environment_.fs, path = path_] {
        return load_record<std::vector<KeptHead>>(fs, path, kMagic);
      },
      [this, done = std::move(done)](std::vector<KeptHead> heads) mutable {
        heads_ = std::move(heads);
        for (const KeptHead& head : heads_) serial_ = std::max(serial_, head.serial);
        saved_serial_ = serial_;
        done();
      });
}

void KeptHeads::note(const Upload& upload) {
  const Manifest& manifest = upload.head.manifest;
  if (manifest.standing == Standing::no_quorum) return;
  KeptHead* follows = nullptr;
  for (KeptHead& head : heads_) {
    if (head.session != manifest.session || head.link != manifest.link) continue;
    if (upload.is_export()) {
      if (head.origin == origin_of(manifest)) return;
    } else if (head.counter < manifest.counter) {
      if (follows == nullptr || head.counter > follows->counter) follows = &head;
    } else if (head.counter - manifest.counter < kShuffledFilesMax) {
      return;
    }
  }
  if (follows == nullptr) {
    if (heads_.size() >= kHeadsMax) {
      heads_.erase(std::ranges::min_element(heads_, {}, &KeptHead::serial));
    }
    follows = &heads_.emplace_back();
  }
  *follows = {manifest.session,
              manifest.link,
              manifest.counter,
              origin_of(manifest),
              upload.start.substr(0, upload.head.signed_bytes),
              upload.size,
              ++serial_};
}

void KeptHeads::save() {
  if (saved_serial_ == serial_ || !save_at_ || environment_.runtime.now() < *save_at_) return;
  save_at_.reset();
  environment_.runtime.offload(
      lane_,
      [&fs = environment_.fs, path = path_, heads = heads_] {
        return save_record(fs, path, kMagic, heads);
      },
      [this, serial = serial_](const Status& saved) {
        if (saved.ok()) saved_serial_ = serial;
        save_at_ = environment_.runtime.now() + kSaveEvery;
      });
}

}  // namespace weir::gateway
