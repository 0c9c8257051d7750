// The solver's heavy work. Each job opens its files on the solver's lane, runs anywhere, and is
// finished on that lane. Anything may have changed by then.
#include <ranges>

#include "base/log.h"
#include "link/receive/window_solver.h"

namespace weir {
namespace {

constexpr uint64_t kLookCostBytes = 16 << 10;
constexpr size_t kWrongOutcomesMax = 3;
constexpr size_t kWrongSpansMax = 8192;

Status verify_file(const Result<std::shared_ptr<File>>& file) {
  WEIR_TRY(file.status());
  WEIR_ASSIGN(const SpanPtr opened, Span::open(*file));
  return verify_bytes(*opened);
}

Result<Digest> finish_a_copy(FileSystem& fs, const File& file, const SpanId& span,
                             const std::string& path, const std::optional<Digest>& signed_digest) {
  WEIR_ASSIGN(const auto copy, fs.open(path, OpenMode::replace));
  for (uint64_t offset = 0; offset < span.size_bytes; offset += kShardBytesMax) {
    const size_t size = std::min<uint64_t>(kShardBytesMax, span.size_bytes - offset);
    WEIR_ASSIGN(const std::string bytes, file.read(offset, size));
    WEIR_TRY(copy->write(offset, bytes));
  }
  return GrowingSpan(span).finish(copy, signed_digest);
}

}  // namespace

bool WindowSolver::has_work() const {
  const auto is_awake = [](const auto& entry) { return entry.second.mixes.has_work(); };
  return jobs_ > 0 || known_.next_complete() || std::ranges::any_of(streams_, is_awake);
}

std::optional<WindowSolver::Job> WindowSolver::next_job(uint64_t bytes_max) {
  const auto awake =
      std::ranges::find_if(streams_, [](const auto& one) { return one.second.mixes.has_work(); });
  Job job;
  if (const std::optional<SpanId> span = known_.next_complete()) {
    job = finishing(*span);
  } else if (!unchecked_.empty() && awake != streams_.end()) {
    job = checking(bytes_max);
  } else if (awake != streams_.end() && may_unmix()) {
    job = unmixing(awake->first, bytes_max);
    if (!job.run) return next_job(bytes_max);
  } else {
    return std::nullopt;
  }
  ++jobs_;
  job.finish = [this, finish = std::move(job.finish)]() mutable {
    --jobs_;
    finish();
  };
  return job;
}

void WindowSolver::solve(uint64_t bytes_max) {
  if (std::optional<Job> job = next_job(bytes_max)) {
    job->run(memory_);
    job->finish();
  }
}

void WindowSolver::finish_complete_spans() {
  while (known_.next_complete()) solve(0);
}

WindowSolver::Job WindowSolver::finishing(const SpanId& span) {
  const Result<KnownBytes::Lease> lease = known_.lease(span);
  if (!lease.ok()) {
    note_failed(span, lease.status());
    return {[](SolverMemory&) {}, [] {}};
  }
  memory_.hasher.flush();
  const auto digest = std::make_shared<Result<Digest>>();
  const auto expected = digests_.extract(span);
  const auto signed_digest = expected ? std::optional(expected.mapped()) : std::nullopt;
  const std::string copy = known_.is_in_doubt(span) ? known_.copy_path(span) : "";
  return {[&fs = fs_, span, file = lease->file, growing = *known_.find(*lease), digest,
           signed_digest, copy](SolverMemory&) {
            *digest = copy.empty() ? growing.finish(file, signed_digest)
                                   : finish_a_copy(fs, *file, span, copy, signed_digest);
          },
          [this, lease = *lease, digest, copy] {
            if (known_.find(lease) != nullptr) {
              const Status kept = digest->ok() ? known_.shelve(lease.span, **digest, !copy.empty())
                                               : digest->status();
              if (!kept.ok()) note_failed(lease.span, kept);
            }
            if (!copy.empty()) fs_.remove(copy).IgnoreError();  // the next start finds it
          }};
}

void WindowSolver::note_failed(const SpanId& span, const Status& why) {
  log::warning("the packets of positions {} to {} gave no span: {}", span.range.after + 1,
               span.range.last, message_of(why));
  ++stats_.failed_spans;
  known_.drop(span);
  if (absl::IsDataLoss(why)) {
    // A file that has rotted on the shelf would otherwise spoil every column that it lies in.
    ++wrong_spans_;
    known_.drop_solved();
    // A span that comes out wrong again, after the shelf was checked, has met the mixes of another
    // history: a copy of a plant keeps the stream's id. They would give the same bytes for ever.
    if (wrong_.size() >= kWrongSpansMax) wrong_.clear();
    const bool is_hopeless = ++wrong_[span] >= kWrongOutcomesMax;
    if (is_hopeless) wrong_.clear();
    for (Stream& stream : streams_ | std::views::values) {
      if (is_hopeless && stream.map.offset_of(span)) stream.mixes.clear(releaser());
      stream.mixes.wake(stream.mixes.extent());
      for (const PlacedSpan& placed : stream.map.spans_in()) {
        if (shelf_.has(placed.span)) unchecked_.insert(placed.span);
      }
    }
  }
  review_known();
}

WindowSolver::Job WindowSolver::checking(uint64_t bytes_max) {
  using Files = std::map<SpanId, Result<std::shared_ptr<File>>>;
  const auto doubted = std::make_shared<Files>();
  for (uint64_t bytes = 0; !unchecked_.empty() && bytes <= bytes_max; bytes += kLookCostBytes) {
    const SpanId span = unchecked_.extract(unchecked_.begin()).value();
    if (const auto path = shelf_.path_of(span))
      doubted->emplace(span, fs_.open(*path, OpenMode::read));
    bytes += span.size_bytes;
  }
  ++checking_;
  return {[doubted](SolverMemory&) {
            std::erase_if(*doubted, [](const auto& one) { return verify_file(one.second).ok(); });
          },
          [this, doubted] {
            --checking_;
            for (const SpanId& span : *doubted | std::views::keys) shelf_.remove(span);
            if (!doubted->empty()) review_known();
          }};
}

// Gives no job if none of the stream's columns is left awake, or has a solution.
WindowSolver::Job WindowSolver::unmixing(uint32_t id, uint64_t bytes_max) {
  Stream& stream = streams_.at(id);
  const auto work = std::make_shared<Unmixing>();
  std::vector<uint64_t> columns;
  for (uint64_t looked = 0; stream.mixes.has_work() && looked + work->cost_bytes() < bytes_max;
       looked += kLookCostBytes) {
    WaitingMixes::Look look = stream.mixes.look(stream.map, releaser());
    if (!look.solutions.empty()) columns.push_back(look.column);
    for (Solution& solution : look.solutions) {
      work->add(std::move(solution), stream.map, fs_, known_, spool_);
    }
  }
  if (columns.empty() && !stream.mixes.has_work()) return {};
  return {[work](SolverMemory& memory) {
            work->run(memory);
            memory.hasher.flush();
          },
          [this, id, work, columns, wrong_spans = wrong_spans_] {
            const auto found = streams_.find(id);
            Stream* const own = found == streams_.end() ? nullptr : &found->second;
            learn_from(own, *work, wrong_spans == wrong_spans_);
            for (size_t i = 0; own != nullptr && i < columns.size(); ++i)
              own->mixes.done(columns[i]);
          }};
}

// Spares a thin mix the way through the spool. Says whether it has nothing more to give.
bool WindowSolver::peel(Stream& stream, const Slice& thin, std::string_view bytes) {
  const auto mix =
      std::make_shared<WaitingMix>(WaitingMix{thin.extent, thin.column, thin.seed, thin.layers});
  mix->in_memory = bytes;
  Unmixing work;
  for (Solution& solution :
       solutions_of(thin.column, {{mix, thin.column.start, thin.column.width}}, stream.map)) {
    work.add(std::move(solution), stream.map, fs_, known_, spool_);
  }
  work.run(memory_);
  learn_from(&stream, work, true);
  return unknown_layers(thin, stream.map.known) == 0;
}

// After a failure to write, the mixes stay, and the column's next one brings a new attempt.
void WindowSolver::learn_from(Stream* stream, const Unmixing& unmixing, bool is_trusted) {
  bool is_sound = is_trusted;
  for (const Unmixing::Outcome& outcome : unmixing.outcomes()) {
    is_sound &= outcome.status.ok();
    if (!is_trusted) continue;
    for (const auto& [span, written] : outcome.written) {
      const Status noted = known_.note(unmixing.leases().at(span), written, true);
      if (noted.ok()) tell_streams(span, written.receipt.extent);
    }
    stats_.rebuilt_shards += outcome.written.size();
    if (outcome.status.ok()) stats_.solved_late += outcome.equations - 1;
  }
  for (const KnownBytes::Lease& lease : unmixing.leases() | std::views::values) {
    if (GrowingSpan* span = known_.find(lease); span != nullptr && !is_sound) span->doubt_hashes();
    known_.give_back(lease);
  }
  for (const Unmixing::Outcome& outcome : unmixing.outcomes()) {
    if (outcome.unreadable_mix && stream != nullptr)
      stream->mixes.drop(*outcome.unreadable_mix, releaser());
    if (!outcome.unreadable_span) continue;
    known_.drop(*outcome.unreadable_span);
    if (shelf_.has(*outcome.unreadable_span)) shelf_.remove(*outcome.unreadable_span);
    review_known();
  }
}

}  // namespace weir
