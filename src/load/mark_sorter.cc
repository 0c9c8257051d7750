#include "load/mark_sorter.h"

#include <algorithm>

#include "base/hash.h"

namespace weir::load {
namespace {

// One sorted run, read a window at a time.
struct Run {
  Status refill(const File& file, size_t marks_max) {
    window.resize(std::min<uint64_t>(marks_max, end - unread));
    next = 0;
    const uint64_t first = std::exchange(unread, unread + window.size());
    return file.read_into(first * sizeof(Mark), reinterpret_cast<char*>(window.data()),
                          window.size() * sizeof(Mark));
  }

  uint64_t unread = 0;
  uint64_t end = 0;
  std::vector<Mark> window;
  size_t next = 0;
};

}  // namespace

Status MarkSorter::add(const Mark& mark) {
  if (marks_.size() == marks_max_) WEIR_TRY(spill());
  marks_.push_back(mark);
  return ok();
}

Status MarkSorter::spill() {
  const std::string where = fmt::format(
      "its rows are out of order, and comparing them takes room in {} (TMPDIR)", folder_);
  if (!file_) {
    const std::string path = fmt::format("{}/weir-load-{}", folder_, to_hex(secure_random(12)));
    Result<std::shared_ptr<File>> opened = fs_.open(path, OpenMode::replace);
    WEIR_TRY(at(where, opened.ok() ? fs_.remove(path) : opened.status()));
    file_ = *std::move(opened);
  }
  std::ranges::sort(marks_);
  const std::string_view bytes(reinterpret_cast<const char*>(marks_.data()),
                               marks_.size() * sizeof(Mark));
  WEIR_TRY(at(where, file_->write(spilled_ * sizeof(Mark), bytes)));
  spilled_ += marks_.size();
  marks_.clear();
  return ok();
}

Status MarkSorter::visit_in_order(const std::function<void(const Mark&)>& visit) {
  if (!file_) {
    std::ranges::sort(marks_);
    std::ranges::for_each(marks_, visit);
    return ok();
  }
  WEIR_TRY(spill());
  marks_.shrink_to_fit();
  return merge_runs(visit);
}

Status MarkSorter::merge_runs(const std::function<void(const Mark&)>& visit) const {
  std::vector<Run> runs;
  for (uint64_t first = 0; first < spilled_; first += marks_max_) {
    runs.push_back({first, std::min(spilled_, first + marks_max_)});
  }
  const size_t window_marks = marks_max_ / runs.size() + 1;
  for (Run& run : runs) WEIR_TRY(run.refill(*file_, window_marks));

  const auto head = [](const Run& run) -> const Mark& { return run.window[run.next]; };
  std::ranges::make_heap(runs, std::greater(), head);
  while (!runs.empty()) {
    std::ranges::pop_heap(runs, std::greater(), head);
    Run& run = runs.back();
    visit(run.window[run.next++]);
    if (run.next == run.window.size()) WEIR_TRY(run.refill(*file_, window_marks));
    if (run.window.empty()) {
      runs.pop_back();
    } else {
      std::ranges::push_heap(runs, std::greater(), head);
    }
  }
  return ok();
}

}  // namespace weir::load
