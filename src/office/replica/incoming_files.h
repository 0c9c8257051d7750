// Joins the pieces of sealed spans that come from another node's door. Each is written once, to its
// place in the file that the store then takes by a hard link.
#pragma once

#include <set>

#include "base/environment.h"
#include "office/door/messages.h"

namespace weir::office {

// Lives on the loop, and may be destroyed at any time.
class IncomingFiles {
 public:
  using Done = Callback<Result<Holding>>;
  // The file is removed after `done`.
  using Taker = std::function<void(const SpanQuestion& of, const std::string& path, Done done)>;

  // What is in `folder` is thrown away.
  IncomingFiles(Environment environment, const std::string& source, std::string folder, Taker take);

  // `done` gets `lacks` while other pieces are missing, and otherwise what the taker says.
  void add(SpanPiece piece, Done done);
  // Whether the taker is at work on it.
  bool is_whole(const SpanId& span) const {
    return spans_.contains(span) && !spans_.at(span).waiting.empty();
  }
  // Gives up the spans whose pieces have stopped coming.
  void tick();

 private:
  // Used on the lane alone.
  struct OnDisk {
    std::shared_ptr<File> file;
    std::set<uint64_t> offsets;
  };
  struct Incoming {
    std::string path;
    std::shared_ptr<OnDisk> on_disk = std::make_shared<OnDisk>();
    std::set<uint64_t> written;  // offsets
    std::vector<Done> waiting;   // for the taker
    Duration used_at{};
  };

  void wrote(const SpanQuestion& of, uint64_t offset, Done done);
  void drop(const SpanId& span);

  Environment environment_;
  std::string folder_;
  Taker take_;
  Lane lane_;
  std::map<SpanId, Incoming> spans_;
  Lifetime lifetime_;
};

}  // namespace weir::office
