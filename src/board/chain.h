// What the office shows of one chain, and the list of all chains on a board.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/ordinal.h"
#include "base/transport.h"

namespace weir::board {

// A place in a history at which a scan can stop. Every history begins at position 0.
struct Point {
  Position position;  // a shown position
  uint64_t hash = 0;
  uint64_t series = 0;                // how many the history has registered by then
  std::optional<int64_t> through_ns;  // `complete_through`

  bool is_at(const Point& other) const { return position == other.position && hash == other.hash; }
  bool operator==(const Point&) const = default;
};

enum class Standing : uint8_t {
  shown,
  // The chain is older than the board, so `point` is not known until every replica has reported.
  inherited,
  // Every replica has reported, and none can scan `point`. It ends if the spans come back.
  lost,
};

// A statement refuses a chain that is not `shown`. Otherwise it scans any one replica that is
// whole, has applied `ruling` and has `point`, exactly up to `point`.
struct Chain {
  std::string name;
  std::vector<NodeName> replicas;  // those whose reports count, with any that are joining
  uint64_t ruling = 0;             // under one ruling, each point extends the one before it
  Point point;
  Standing standing = Standing::shown;

  // The clerk wants each replica's hashes here, to compare their histories. Mostly empty.
  std::vector<Position> asked;

  bool operator==(const Chain&) const = default;
};

// A copy shares all that it does not change, so a board costs what is new in it. Chains keep their
// places, and are never removed. Any number of threads may read one.
class Chains {
 public:
  size_t size() const { return size_; }
  const Chain& operator[](size_t place) const { return *slot(place); }
  std::optional<size_t> place_of(const std::string& name) const;
  const Chain* find(const std::string& name) const;

  // `place` is at most `size()`, where it adds a chain. No other place may have that name.
  void set(size_t place, Chain chain);

  // Visits the places whose chain differs from that in `earlier`, or is missing there.
  void for_each_change(const Chains& earlier, absl::FunctionRef<void(size_t place)> visit) const;
  // Whether each of the chains of `earlier` has the same place here.
  bool continues(const Chains& earlier) const;

 private:
  static constexpr size_t kPageSize = 32;
  using Page = std::array<std::shared_ptr<const Chain>, kPageSize>;
  using Places = absl::flat_hash_map<std::string, size_t>;

  const std::shared_ptr<const Chain>& slot(size_t place) const {
    return (*pages_[place / kPageSize])[place % kPageSize];
  }

  std::vector<std::shared_ptr<Page>> pages_;
  std::shared_ptr<Places> places_;
  size_t size_ = 0;
};

}  // namespace weir::board
