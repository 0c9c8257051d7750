// Syncs the solver's files in the background (journal/receiving-pipeline.md). Nothing waits for
// that: neither the diode's answer, nor a span that is whole.
#include "link/receive/window_solver.h"

namespace weir {
namespace {

constexpr uint32_t kTidiesToHold = 4;

}  // namespace

void WindowSolver::release(const Spool::Place& place) {
  tidies_to_hold_ > 0 ? used_mixes_.push_back(place) : spool_.release(place);
}

// None is held again until the next round of saving.
void WindowSolver::release_used_mixes() {
  tidies_to_hold_ = 0;
  for (const Spool::Place& place : std::exchange(used_mixes_, {})) spool_.release(place);
  if (!saving_) return;
  for (const Spool::Place& place : std::exchange(saving_->used_mixes, {})) spool_.release(place);
}

void WindowSolver::begin_saving() {
  if (saving_) return;
  saving_ = {known_.take_unsynced(), std::exchange(used_mixes_, {})};
  tidies_to_hold_ = kTidiesToHold;
}

std::optional<WindowSolver::Job> WindowSolver::next_saving_job() {
  if (!saving_ || std::exchange(saving_->has_a_job, true)) return std::nullopt;
  while (!saving_->spans.empty()) {
    const Result<KnownBytes::Lease> lease = known_.begin_sync(saving_->spans.back());
    saving_->spans.pop_back();
    if (!lease.ok()) continue;
    const auto synced = std::make_shared<Status>();
    return Job{[file = lease->file, synced](SolverMemory&) { *synced = file->sync(); },
               [this, lease = *lease, synced] {
                 known_.end_sync(lease, *synced);
                 saving_->has_a_job = false;
               }};
  }
  // These have checksums, and are never linked, so a failure only leaves them as they were.
  std::vector<std::string> files = spool_.take_unsynced();
  files.push_back(maps_path_);
  const std::array folders = {known_.folder(), spool_.folder(), folder_};
  return Job{[&fs = fs_, files, folders](SolverMemory&) {
               for (const std::string& path : files) {
                 if (const auto file = fs.open(path, OpenMode::read); file.ok())
                   (*file)->sync().IgnoreError();
               }
               for (const std::string& folder : folders) fs.sync_folder(folder).IgnoreError();
             },
             [this] {
               for (const Spool::Place& place : saving_->used_mixes) spool_.release(place);
               saving_.reset();
             }};
}

}  // namespace weir
