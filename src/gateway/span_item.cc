#include "gateway/span_item.h"

#include "base/tagged.h"

namespace weir::gateway {
namespace {

constexpr char kKind = 's';

struct SpanItem {
  std::string source;
  SpanId span;
};

}  // namespace

std::string item_of(const std::string& source, const SpanId& span) {
  return kKind + tagged::encode(SpanItem{source, span});
}

Result<std::pair<std::string, SpanId>> span_named(std::string_view item) {
  if (!item.starts_with(kKind)) return invalid("that item is no span");
  WEIR_ASSIGN(SpanItem named, tagged::decode<SpanItem>(item.substr(1)));
  return std::pair(std::move(named.source), named.span);
}

void lend_spans(transfer::Lender& lender, SpanFinder find) {
  lender.add(kKind,
             [find = std::move(find)](const std::string& asker,
                                      const transfer::Ask& ask) -> Result<transfer::Opener> {
               WEIR_ASSIGN(const auto named, span_named(ask.item));
               if (ask.extent.end() > named.second.size_bytes)
                 return invalid("a piece is out of range");
               return find(asker, named.first, named.second, ask.extent.bytes);
             });
}

}  // namespace weir::gateway
