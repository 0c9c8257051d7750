#include "office/door/window_fetch.h"

#include "gateway/span_item.h"
#include "span/span.h"

namespace weir::office {
namespace {

constexpr Duration kLinkTimeout = 5s;

Lane lane_of(const WindowLink& wanted) { return {"fetch-" + wanted.source, Priority::bulk}; }

Status check_file(FileSystem& fs, const std::string& path) {
  WEIR_ASSIGN(const auto file, fs.open(path, OpenMode::read));
  WEIR_ASSIGN(const SpanPtr span, Span::open(file));
  return verify_bytes(*span);
}

}  // namespace

void WindowFetches::fetch(std::vector<NodeName> nodes, WindowLink wanted, Callback<Status> done) {
  if (wanted.span.size_bytes == 0) nodes.clear();
  try_next_node(errands_.insert(errands_.end(),
                                {std::move(nodes), std::move(wanted), std::move(done),
                                 not_found("no replica keeps that span as its plant sent it")}));
}

// An earlier try may have left a link to a replica's file, which must not be written over.
void WindowFetches::try_next_node(Place errand) {
  environment_.runtime.offload(
      lane_of(errand->wanted),
      [&fs = environment_.fs, path = errand->wanted.path, sink = std::move(errand->sink)] {
        if (sink) sink->discard();
        return fs.remove(path);
      },
      [this, errand](const Status& removed) {
        if (removed.ok() && !errand->nodes.empty()) return copy(errand);
        Errand ended = std::move(*errand);
        errands_.erase(errand);
        ended.done(removed.ok() ? ended.failure : removed);
      });
}

void WindowFetches::copy(Place errand) {
  const WindowLink& wanted = errand->wanted;
  const NodeName& node = errand->nodes.front();
  if (node == environment_.transport.self()) {
    return calls_.questions.call(
        node, wanted, kLinkTimeout,
        [this, errand](const Result<Done>& linked) { check_copy(errand, linked.status()); });
  }
  errand->sink = std::make_shared<transfer::Sink>(environment_.fs, wanted.path,
                                                  wanted.span.size_bytes, lane_of(wanted));
  errand->fetch =
      calls_.port.fetcher().fetch({"window " + wanted.source,
                                   wanted.span.range.after.value,
                                   gateway::item_of(wanted.source, wanted.span),
                                   {calls_.port.peer(node)},
                                   errand->sink},
                                  std::bind_front(&WindowFetches::check_copy, this, errand));
}

// A rotten copy would spoil every mix that it is cancelled out of, and then be fetched again.
void WindowFetches::check_copy(Place errand, const Status& copied) {
  environment_.runtime.offload(
      lane_of(errand->wanted),
      [&fs = environment_.fs, path = errand->wanted.path, node = errand->nodes.front(), copied] {
        const Status checked = copied.ok() ? check_file(fs, path) : ok();
        return checked.ok() ? copied : not_found("the copy on {}: {}", node, message_of(checked));
      },
      [this, errand](const Status& outcome) {
        if (!outcome.ok()) {
          errand->failure = outcome;
          errand->nodes.erase(errand->nodes.begin());
          return try_next_node(errand);
        }
        Callback<Status> done = std::move(errand->done);
        errands_.erase(errand);
        done(outcome);
      });
}

}  // namespace weir::office
