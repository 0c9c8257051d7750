#include "store/exchange/exchange_server.h"

#include "base/hash.h"
#include "base/tagged.h"
#include "store/exchange/thinning.h"
#include "store/lineage/inserted_breaks.h"
#include "store/upkeep/rollup_keeper.h"

namespace weir::storage::exchange {
namespace {

// A reply is not paced, and goes again for each repeat of its request. So it must pass a slow port
// well within kRepeatAfter. Larger live spans are listed.
constexpr size_t kLiveBytesInReply = size_t{128} << 10;
constexpr Duration kKeepLedgerFor = 30s;

Item item_of(const Stored& stored) {
  return {stored.file ? Item::Kind::file : Item::Kind::live_span,
          stored.range(),
          stored.file ? stored.file->name().serial : stored.span->fingerprint(),
          stored.local_bytes(),
          stored.file ? stored.file->name().thinned : 0,
          stored.cold != nullptr,
          stored.file && !stored.cold ? stored.span->fingerprint() : 0,
          stored.file && stored.file->is_proofread};
}

bool is_named_by(const Item& asked, const Era::Entry& entry) {
  Item own = item_of(entry.stored);
  own.is_proofread = asked.is_proofread;
  if (asked.fingerprint == 0) {
    own.fingerprint = 0;
    return own == asked;
  }
  own.serial = asked.serial;
  return own == asked && !entry.damaged;
}

Item item_of(const RollupFile& file) {
  const RollupName& name = file.rollup->name();
  return {.kind = Item::Kind::rollup,
          .range = name.range,
          .serial = checksum(file.path),
          .size_bytes = file.local_bytes,
          .name = name.text()};
}

Answer rollups_among(const RollupKeeper& keeper, const std::vector<std::string>& names) {
  Listing listing;
  for (const std::string& name : names) {
    if (const RollupFile* file = keeper.whole_file(name)) listing.items.push_back(item_of(*file));
  }
  if (listing.items.empty()) return Nothing{};
  return listing;
}

// The first run of small live spans, or else of anything larger, that meets the needs.
Answer first_for(const Era& era, const std::vector<Need>& needs) {
  Listing listing;
  LiveSpans live;
  size_t live_bytes = 0;
  Position passed;
  const auto take = [&](const Stored& stored) {
    if (stored.file || stored.span->size_bytes() > kLiveBytesInReply) {
      if (!live.spans.empty()) return false;
      listing.items.push_back(item_of(stored));
      return listing.items.size() < kItemsMax;
    }
    if (!listing.items.empty()) return false;
    live.spans.push_back(*stored.span->bytes());
    live.last = stored.range().last;
    live_bytes += stored.span->size_bytes();
    return live_bytes < kLiveBytesInReply;
  };
  bool more = true;
  for (const Need& need : needs) {
    for (auto next = era.entries().upper_bound(std::max(need.range.after, passed));
         more && next != era.entries().end() && next->second.stored.range().overlaps(need.range);
         ++next) {
      const Era::Entry& entry = next->second;
      // The stub of a lost object mends nothing, but a copy could not go on without it.
      const bool fills_a_gap = entry.object_lost && !entry.proved && !need.files_only;
      if ((entry.damaged && !fills_a_gap) || (need.files_only && !entry.stored.file)) continue;
      more = take(next->second.stored);
      passed = next->first;
    }
  }
  if (!listing.items.empty()) return listing;
  if (!live.spans.empty()) return live;
  return Nothing{};
}

const Stored* stored_at(const Era& era, Range range) {
  const auto found = era.entries().find(range.last);
  const bool here = found != era.entries().end() && found->second.stored.range() == range;
  return here ? &found->second.stored : nullptr;
}

// What the transfer reads of an item. A failure must not pass for the news that the item is gone.
class LentItem final : public File {
 public:
  LentItem(NodeName holder, uint64_t size_bytes, Server::Reader read)
      : holder_(std::move(holder)), size_bytes_(size_bytes), read_(std::move(read)) {}

  Status read_into(uint64_t offset, char* out, size_t size) const override {
    const Status read = read_(offset, out, size);
    return read.ok() ? read : unavailable("{}: {}", holder_, message_of(read));
  }
  Result<uint64_t> size() const override { return size_bytes_; }
  Status write(uint64_t /*offset*/, std::string_view /*bytes*/) override { return truncate(0); }
  Status truncate(uint64_t /*size*/) override { return refused("it is only lent"); }
  Status sync() override { return ok(); }

 private:
  NodeName holder_;
  uint64_t size_bytes_;
  Server::Reader read_;
};

auto reader_of_bytes(SharedBytes bytes) {
  return [bytes = std::move(bytes)](uint64_t offset, char* out, size_t size) {
    bytes->copy(out, size, offset);
    return ok();
  };
}

}  // namespace

void Server::serve(const NodeName& from, const Request& request) {
  for (size_t index = 0; index < std::min(request.break_ids.size(), history_.breaks().size());
       ++index) {
    if (request.break_ids[index] == id_of(history_.breaks()[index])) continue;
    return reply(from, request, Failure{"it has other lineage breaks"});
  }
  const Next* next = std::get_if<Next>(&request.body);
  if (next && next->breaks < history_.breaks().size()) {
    return reply(from, request, Break{next->breaks, history_.breaks()[next->breaks]});
  }
  if (request.era >= history_.ingesters().size()) return reply(from, request, Nothing{});
  if (next) return reply(from, request, answer_next(request.era, *next));
  const auto& suspect = std::get<Suspect>(request.body);
  if (!suspect.rollup.empty()) return history_.context().rollups->suspect(suspect.rollup);
  const Stored* stored = stored_at(history_.ingesters()[request.era]->era(), suspect.range);
  if (stored && stored->file) stored->file->suspect();
}

void Server::sweep() {
  std::erase_if(ledgers_, [now = environment_.runtime.now()](const auto& ledger) {
    return ledger.second.bytes && now - ledger.second.asked_at >= kKeepLedgerFor;
  });
}

Answer Server::answer_next(size_t era, const Next& next) {
  if (!next.rollups.empty()) return rollups_among(*history_.context().rollups, next.rollups);
  const Era& spans = history_.ingesters()[era]->era();
  if (spans.floor().position() <= next.applied) {
    Answer answer = first_for(spans, next.needs);
    if (next.surveys && std::holds_alternative<Nothing>(answer)) {
      return Listing{.earlier = rows_before_thinned(history_, {era, spans.sealed().position()})};
    }
    auto* listing = std::get_if<Listing>(&answer);
    const auto is_thinned = [&](const Item& item) {
      return stored_at(spans, item.range)->header().expired_checksum != 0;
    };
    if (listing && std::ranges::any_of(listing->items, is_thinned)) {
      listing->earlier = rows_before_thinned(history_, {era, listing->items.back().range.last});
    }
    return answer;
  }
  // An older ledger will do while it is of use, or a slow puller might never finish one.
  const auto known = ledgers_.find(era);
  if (known != ledgers_.end() && known->second.bytes &&
      known->second.item.range.last <= next.applied) {
    ledgers_.erase(known);
  }
  return offer_ledger(era);
}

Answer Server::offer_ledger(size_t era) {
  const auto [place, is_new] = ledgers_.try_emplace(era);
  EncodedLedger& ledger = place->second;
  ledger.asked_at = environment_.runtime.now();
  if (ledger.bytes) return Listing{{ledger.item}};
  if (!is_new) return Later{};
  const SpanIngester& ingester = *history_.ingesters()[era];
  const Mark& floor = ingester.era().floor();
  environment_.runtime.offload(
      "serve-ledgers",
      [make = ingester.ledger_maker(floor), range = Range{{}, floor.position()}]() mutable {
        const SharedBytes bytes = share(encode_ledger(make()));
        return EncodedLedger{{Item::Kind::ledger, range, checksum(*bytes), bytes->size()}, bytes};
      },
      lifetime_.guard([this, &ledger](EncodedLedger made) {
        ledger = std::move(made);
        ledger.asked_at = environment_.runtime.now();
      }));
  return Later{};
}

// Null if the item is gone.
Server::Reader Server::reader_of(size_t era, const Item& item) {
  if (item.kind == Item::Kind::ledger) {
    const auto ledger = ledgers_.find(era);
    if (ledger == ledgers_.end() || ledger->second.item != item) return nullptr;
    ledger->second.asked_at = environment_.runtime.now();
    return reader_of_bytes(ledger->second.bytes);
  }
  if (item.kind == Item::Kind::rollup) {
    const RollupFile* file = history_.context().rollups->whole_file(item.name);
    if (file == nullptr || item_of(*file) != item) return nullptr;
    return [rollup = file->rollup](uint64_t offset, char* out, size_t size) {
      const Status read = rollup->file().read_into(offset, out, size);
      return read.ok() ? read : rollup->blame(read);
    };
  }
  const Era::Entries& entries = history_.ingesters()[era]->era().entries();
  const auto found = entries.find(item.range.last);
  if (found == entries.end() || !is_named_by(item, found->second)) return nullptr;
  const Stored* stored = &found->second.stored;
  if (!stored->file) return reader_of_bytes(*stored->span->bytes());
  return [stored = *stored](uint64_t offset, char* out, size_t size) {
    const Status read = stored.file->read_into(offset, out, size);
    return read.ok() ? read : stored.blame(read);
  };
}

Result<transfer::Opener> Server::lend(size_t era, const Item& item) {
  Reader read = era < history_.ingesters().size() ? reader_of(era, item) : nullptr;
  if (!read) return not_found("that item has been replaced, or has expired");
  history_.context().copied_at = environment_.runtime.now();
  return transfer::opener_of(
      std::make_shared<LentItem>(environment_.transport.self(), item.size_bytes, std::move(read)));
}

void Server::reply(const NodeName& to, const Request& request, Answer answer) {
  Reply reply{request.source, request.id, {}, std::move(answer), true};
  if (request.era < history_.ingesters().size()) {
    reply.applied = history_.ingesters()[request.era]->era().applied().position();
  }
  environment_.runtime.on_lane("serve-spans",
                               [&transport = environment_.transport, to, reply = std::move(reply)] {
                                 transport.send(to, kReplyChannel, tagged::encode(reply));
                               });
}

}  // namespace weir::storage::exchange
