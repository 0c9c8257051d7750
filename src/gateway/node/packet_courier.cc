#include "gateway/node/packet_courier.h"

#include <algorithm>

namespace weir::gateway {
namespace {

constexpr size_t kSentLiveMax = 1024;
constexpr size_t kLiveFilesMax = 16;

// What the office need not be sent. With a gap, it also needs those of the window that it lacks.
const Runs& known_to(const Stock& stock) {
  static const Runs nothing;
  if (stock.by_hash) return nothing;
  return stock.rows.runs.size() > 1 ? stock.window : stock.sealed;
}

}  // namespace

PacketCourier::PacketCourier(Environment environment, std::string source, RemoteDoor& door,
                             ParkedFiles::Options queue)
    : runtime_(environment.runtime),
      source_(std::move(source)),
      door_(door),
      queue_(environment, std::move(queue), std::bind_front(&PacketCourier::send_queued, this)) {}

const Stock* PacketCourier::open_stock() const {
  const Stock* stock = door_.stock(source_);
  return stock != nullptr && stock->refusal.empty() ? stock : nullptr;
}

std::optional<Duration> PacketCourier::silent_for() const {
  if (!heard_at_) return std::nullopt;
  return runtime_.now() - *heard_at_;
}

void PacketCourier::take(const UploadPtr& upload, Callback<Status> done) {
  heard_at_ = runtime_.now();
  catch_up_ = upload->head.manifest.budget.catch_up;
  const Stock* stock = open_stock();
  if (stock != nullptr && !upload->patient() && live_files_under_way_ < kLiveFilesMax) {
    send_live(upload, *stock);
  }
  queue_.keep(*upload, {}, std::move(done));
}

void PacketCourier::send_live(const UploadPtr& upload, const Stock& stock) {
  std::set<Term> chosen;
  for (const PacketLabel& label : upload->head.manifest.packets) {
    const Term& piece = label.terms.front();
    if (label.kind() != SpanKind::live || stock.covers(id_of(piece.span))) continue;
    if (sent_live_.insert(piece).second) chosen.insert(piece);
  }
  while (sent_live_.size() > kSentLiveMax) sent_live_.erase(sent_live_.begin());
  ++live_files_under_way_;
  runtime_.offload(
      "live-in",
      [upload, chosen] {
        const auto is_chosen = [&](const PacketLabel& one) {
          return chosen.contains(one.terms[0]);
        };
        return FileParts::of(upload->head, upload->start, upload->unpack(is_chosen).packets);
      },
      [this, chosen](FileParts parts) {
        door_.pass_file(source_, {std::move(parts)}, [this, chosen](const Status& taken) {
          --live_files_under_way_;
          if (!taken.ok())
            std::erase_if(sent_live_, [&](const Term& one) { return chosen.contains(one); });
        });
      });
}

void PacketCourier::send_queued(std::shared_ptr<const File> file, Callback<Result<bool>> done) {
  const Stock* stock = open_stock();
  if (stock == nullptr) return done(unavailable("the office takes nothing now"));
  runtime_.offload(
      queue_.files().lane(),
      [file = std::move(file), stock = *stock, sent = sent_live_]() -> Result<FileParts> {
        WEIR_ASSIGN(const std::string start, read_start(*file));
        const FileHead head = read_head_unverified(start);
        if (head.rejection) return FileParts{};
        const auto is_new = [&](const Term& term) {
          if (term.span.kind == SpanKind::sealed) return !known_to(stock).covers(term.span.range);
          return !sent.contains(term) && !stock.covers(id_of(term.span));
        };
        const Unpacked unpacked = unpack(head, *file, [&](const PacketLabel& label) {
          return std::ranges::any_of(label.terms, is_new);
        });
        WEIR_TRY(unpacked.unread);
        return FileParts::of(head, start, unpacked.packets);
      },
      [this, done = std::move(done)](Result<FileParts> parts) mutable {
        if (!parts.ok()) return done(parts.status());
        if (parts->pieces.size() <= 1) return done(true);
        door_.pass_file(source_, {*std::move(parts), Pace::patient},
                        [done = std::move(done)](const Status& taken) mutable {
                          taken.ok() ? done(true) : done(taken);
                        });
      });
}

void PacketCourier::tick() {
  const Stock* stock = open_stock();
  queue_.set_offering(stock != nullptr);
  // The node that was solving may have died, so each catch-up time the repeats get another chance.
  constexpr uint64_t kHardlyAnyFiles = 2;
  if (stock != nullptr && queue_.files().files() <= kHardlyAnyFiles &&
      runtime_.now() >= forget_at_) {
    queue_.start_over(known_to(*stock));
    forget_at_ = runtime_.now() + catch_up_;
  }
}

}  // namespace weir::gateway
