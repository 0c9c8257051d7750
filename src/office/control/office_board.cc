#include "office/control/office_board.h"

#include "base/log.h"

namespace weir::office {
namespace {

constexpr Duration kWaitMax = 3s;

// A lone node's disk may be from before an earlier growth, so a grown office founds a new board.
board::Node::Options options_of(const OfficeOptions& options, const Directory& intended) {
  const bool is_alone = intended.seats.size() == 1;
  return {.folder = options.data_folder + (is_alone ? "/lone-board" : "/board"),
          .is_alone = is_alone};
}

}  // namespace

OfficeBoard::OfficeBoard(Environment environment, const OfficeOptions& options,
                         const DirectoryCopy& copy)
    : runtime_(environment.runtime),
      copy_(copy),
      node_(environment, options_of(options, copy.intended())) {}

void OfficeBoard::start() {
  node_.start(seed_of(copy_.get()),
              [this](const board::Board& before, const board::Board& settled) {
                if (const Result<bool> followed = carried_.follow(settled); !followed.ok())
                  log::error("reading the board: {}", message_of(followed.status()));
                for (const board::Node::Listener& listener : listeners_) listener(before, settled);
              });
  has_started_ = true;
}

void OfficeBoard::pass_barrier(Callback<Result<board::BoardPtr>> done) {
  if (!has_started_) {
    return runtime_.dispatch(
        [this, done = std::move(done)]() mutable { wait(nullptr, std::move(done)); });
  }
  node_.pass_barrier([this, done = std::move(done)](Result<board::BoardPtr> passed) mutable {
    if (!passed.ok() || (*passed)->directory->version <= copy_.get().version)
      return done(std::move(passed));
    wait(*std::move(passed), std::move(done));
  });
}

void OfficeBoard::wait(board::BoardPtr passed, Callback<Result<board::BoardPtr>> done) {
  waiting_.push_back({std::move(passed), std::move(done), runtime_.now() + kWaitMax});
}

void OfficeBoard::end_waits() {
  for (Waiting& one : std::exchange(waiting_, {})) {
    if (!one.passed && has_started_) {
      pass_barrier(std::move(one.done));
    } else if (one.passed && one.passed->directory->version <= copy_.get().version) {
      one.done(std::move(one.passed));
    } else if (runtime_.now() >= one.deadline) {
      one.done(unavailable("this node has yet to get the office's directory"));
    } else {
      waiting_.push_back(std::move(one));
    }
  }
}

// A node that started sooner could let an older directory found the office.
void OfficeBoard::tick() {
  const bool may_found = copy_.is_current() && copy_.get().version > 0;
  if (!has_started_ &&
      (may_found || (node_.found()->is_founded() && copy_.check_takes_part().ok())))
    start();
  adopt();
}

void OfficeBoard::adopt() {
  end_waits();
  copy_directory();
}

// The directory's log orders the changes, and the clerk copies them to the board.
void OfficeBoard::copy_directory() {
  if (is_copying_ || !node_.state().is_clerk || copy_.get().version <= carried_.get().version)
    return;
  is_copying_ = true;
  node_.edit(
      [this](const board::Board& last, const board::Tally& /*tally*/) {
        return edit_to(copy_.get(), carried_.get(), last);
      },
      [this](const Result<board::BoardPtr>& edited) {
        is_copying_ = false;
        if (edited.ok()) copy_directory();
      });
}

}  // namespace weir::office
