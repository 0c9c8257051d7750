// The holder's end of a transfer: it turns the name of an item into bytes. Lives on the loop.
#pragma once

#include "transfer/piece.h"

namespace weir::transfer {

// Opens an item, off the loop.
using Opener = absl::AnyInvocable<Result<std::shared_ptr<const File>>()>;

Opener opener_of(std::shared_ptr<const File> file);
Opener opener_of(FileSystem& fs, std::string path);

class Lender {
 public:
  // Gives `not_found` for what it does not have, or what this asker may not have.
  using Finder = std::function<Result<Opener>(const std::string& asker, const Ask& ask)>;

  // While `is_behind` holds, it puts off the pieces that can wait.
  explicit Lender(Runtime& runtime, std::function<bool()> is_behind = {})
      : runtime_(runtime), is_behind_(std::move(is_behind)) {}

  // For the items whose names begin with `kind`. If several finders have one kind, they are tried
  // in order.
  void add(char kind, Finder finder) { finders_.emplace(kind, std::move(finder)); }

  // Nothing in `ask` is trusted.
  Result<Opener> find(const std::string& asker, const Ask& ask) const;
  // For a carrier that sends each piece as one message. `done` also gets the time that this took.
  void read(const std::string& asker, const Ask& ask,
            Callback<Result<std::string>, Duration> done) const;

 private:
  Runtime& runtime_;
  std::function<bool()> is_behind_;
  std::multimap<char, Finder> finders_;
  Lifetime lifetime_;
};

}  // namespace weir::transfer
