// The sealed spans that the plant still repeats, byte for byte as it sends them. A gateway that has
// lost them fetches them from here, since it needs them to solve the others. Until the store
// compacts or expires one, the two share it by a hard link.
#pragma once

#include "office/door/messages.h"
#include "store/seal_files.h"

namespace weir::office {

// Lives on the loop, and may be destroyed at any time.
class Window {
 public:
  struct Kept {
    Range range;
    uint64_t fingerprint = 0;
    std::string path;
  };
  using Files = std::map<Position, Kept>;  // disjoint, by last position

  // Blocks. `folder` is the replica's.
  static Files load(FileSystem& fs, const std::string& folder);
  Window(Environment environment, const std::string& folder, Files files);

  // As SealFiles::Listener.
  void keep(SpanPtr span, const std::string& path);
  // Files that the plant sent long ago are still being solved. For the next seconds all is kept,
  // however far the plant has moved on.
  void expect_late_files();
  void tick(const std::optional<Manifest>& newest, const Store& store);

  Runs runs() const;
  std::optional<std::string> path_of(const SpanId& span) const;
  void link(const WindowLink& wanted, Calls::Respond<WindowLink> done) const;

 private:
  void remove(Files::iterator begin, Files::iterator end);

  Environment environment_;
  std::string folder_;
  Lane lane_;
  Files files_;
  mutable std::optional<Runs> runs_;
  Position next_after_;  // where the plant's window began at the last tidying
  Duration tidy_at_ = Duration::min();
  Duration keep_all_until_ = Duration::min();
};

}  // namespace weir::office
