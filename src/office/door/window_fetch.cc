#include "office/door/window_fetch.h"

#include "span/span.h"

namespace weir::office {
namespace {

constexpr size_t kUnderWayMax = 4;
constexpr Duration kTimeout = 5s;

Status check_file(FileSystem& fs, const std::string& path) {
  WEIR_ASSIGN(const auto file, fs.open(path, OpenMode::read));
  WEIR_ASSIGN(const SpanPtr span, Span::open(file));
  return verify_bytes(*span);
}

struct Fetch : std::enable_shared_from_this<Fetch> {
  Fetch(Environment environment, Calls& pieces) : environment(environment), pieces(pieces) {}

  Lane lane() const { return {"fetch-" + wanted.source, Priority::bulk}; }

  void try_next_node() {
    if (nodes.empty()) {
      return environment.runtime.offload(
          lane(), [&fs = environment.fs, path = wanted.path] { fs.remove(path).IgnoreError(); },
          [self = shared_from_this()] { self->done(self->failure); });
    }
    node = nodes.front();
    nodes.erase(nodes.begin());
    failure = ok();
    next_offset = 0;
    if (node != environment.transport.self()) return advance();
    next_offset = wanted.span.size_bytes;
    ++under_way;
    pieces.call(node, wanted, kTimeout, [self = shared_from_this()](const auto& linked) {
      self->piece_ended(linked.status());
    });
  }

  void advance() {
    for (; failure.ok() && under_way < kUnderWayMax && next_offset < wanted.span.size_bytes;
         next_offset += kPieceBytes) {
      ++under_way;
      pieces.call(node, WindowPiece{wanted.source, wanted.span, next_offset}, kTimeout,
                  std::bind_front(&Fetch::write, shared_from_this(), next_offset));
    }
    if (under_way > 0) return;
    failure.ok() ? check_copy() : try_next_node();
  }

  // A rotten copy would spoil every mix that it is cancelled out of, and then be fetched again.
  void check_copy() {
    environment.runtime.offload(
        lane(),
        [&fs = environment.fs, file = file, path = wanted.path] {
          file->reset();
          Status checked = check_file(fs, path);
          if (!checked.ok()) fs.remove(path).IgnoreError();
          return checked;
        },
        [self = shared_from_this()](const Status& checked) {
          if (checked.ok()) return self->done(checked);
          self->failure = not_found("the copy on {}: {}", self->node, message_of(checked));
          self->try_next_node();
        });
  }

  void write(uint64_t offset, Result<std::string> bytes) {
    if (!bytes.ok()) return piece_ended(bytes.status());
    environment.runtime.offload(
        lane(),
        [&fs = environment.fs, file = file, path = wanted.path, offset, bytes = *std::move(bytes)] {
          if (!*file) {
            // An earlier try may have left a link to a replica's file, which must not be emptied.
            const std::string fresh = path + std::string(kTemporarySuffix);
            WEIR_ASSIGN(auto made, fs.open(fresh, OpenMode::replace));
            WEIR_TRY(fs.rename(fresh, path));
            *file = std::move(made);
          }
          return (*file)->write(offset, bytes);
        },
        std::bind_front(&Fetch::piece_ended, shared_from_this()));
  }

  void piece_ended(const Status& status) {
    --under_way;
    failure.Update(status);
    advance();
  }

  Environment environment;
  Calls& pieces;
  std::vector<NodeName> nodes;
  WindowPiece wanted;
  Callback<Status> done;

  NodeName node;
  uint64_t next_offset = 0;
  size_t under_way = 0;
  Status failure = not_found("no replica keeps that span as its plant sent it");
  // Used on the lane alone.
  std::shared_ptr<std::shared_ptr<File>> file = std::make_shared<std::shared_ptr<File>>();
};

}  // namespace

void fetch_from_window(Environment environment, Calls& pieces, std::vector<NodeName> nodes,
                       WindowPiece wanted, Callback<Status> done) {
  const auto fetch = std::make_shared<Fetch>(environment, pieces);
  if (wanted.span.size_bytes > 0) fetch->nodes = std::move(nodes);
  fetch->wanted = std::move(wanted);
  fetch->done = std::move(done);
  fetch->try_next_node();
}

}  // namespace weir::office
