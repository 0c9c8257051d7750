#include "load/load.h"

#include <absl/strings/str_split.h>

#include "load/cell.h"
#include "load/progress.h"
#include "load/sample_counter.h"
#include "load/source.h"
#include "load/uploader.h"
#include "plant/api/bucket.h"
#include "plant/api/ticket.h"

namespace weir::load {
namespace {

constexpr size_t kLanes = 4;
// A request has a minute. Four first ones fit in that on a line of 10 kbit/s.
constexpr Uploader::Pace kPace{.first_bytes = 16 << 10, .brisk = 10s};
constexpr size_t kPreviewLines = 2;
constexpr size_t kPreviewLineBytes = 160;
constexpr size_t kDraftLinesMax = 40;  // in a refusal

struct Input {
  std::unique_ptr<TextFile> file;
  Source source;
};

Status print_preview(const Input& input) {
  const Preview& preview = input.source.preview;
  const auto print = [](std::string_view label, std::string_view text) {
    fmt::print("  {:<9} {}\n", label, text);
  };
  fmt::print("{}\n", input.file->path());
  for (const auto& [label, text] : preview.facts) print(label, text);
  print("samples", fmt::format("{}, from {} to {}", preview.samples, format_wall(preview.first_ns),
                               format_wall(preview.last_ns)));
  if (preview.repeated > 0) {
    print("repeats",
          fmt::format("{} more, each replaced by a later row of the same series and time",
                      preview.repeated));
  }
  size_t count = 0;
  const Status stopped = input.source.convert([&](std::string_view line) {
    print(count == 0 ? "begins" : "", shortened(line, kPreviewLineBytes));
    return ++count < kPreviewLines ? ok() : absl::CancelledError();
  });
  std::fflush(stdout);
  return absl::IsCancelled(stopped) ? ok() : stopped;
}

Result<Input> survey_file(const std::string& path, const Options& options, Draft& draft) {
  WEIR_ASSIGN(TextFile opened, TextFile::open(posix_file_system(), path, options.encoding));
  auto file = std::make_unique<TextFile>(std::move(opened));
  Progress progress("checking", file->size_bytes());
  file->on_progress([&](uint64_t bytes) { progress.show(bytes); });
  WEIR_ASSIGN(Source source, survey(*file, options, draft));
  file->on_progress(nullptr);
  return Input{std::move(file), std::move(source)};
}

// The end of a refusal.
std::string offer(const Draft& draft) {
  if (!draft.has_questions()) return "";
  const std::string text = draft.text();
  const bool is_short = count_newlines(text) <= kDraftLinesMax;
  return fmt::format(
      "\nA layout can settle this. `weir preview --draft` prints {}: save it, put an answer in "
      "place of each \"?\", and give it as --layout.{}",
      is_short ? "the one below" : "one", is_short ? "\n\n" + text.substr(0, text.size() - 1) : "");
}

bool share_series(const Preview& earlier, const Preview& later) {
  return std::ranges::any_of(later.series, [&](uint64_t series) {
    return std::ranges::binary_search(earlier.series, series);
  });
}

// As two meters' exports do if nothing in them tells the meters apart. One file may well end at the
// time at which the next begins.
bool may_overwrite(const Preview& earlier, const Preview& later) {
  const int64_t from_ns = std::max(earlier.first_ns, later.first_ns);
  const int64_t to_ns = std::min(earlier.last_ns, later.last_ns);
  const bool an_instant = earlier.first_ns == earlier.last_ns || later.first_ns == later.last_ns;
  return (from_ns < to_ns || (from_ns == to_ns && an_instant)) && share_series(earlier, later);
}

Status check_labels(const Input& earlier, const Input& later) {
  const auto& known = earlier.source.preview.labels;
  for (const auto& [series, label] : later.source.preview.labels) {
    const auto other = known.find(series);
    if (other == known.end() || other->second.cell == label.cell) continue;
    return invalid(
        "Column {} holds {} in {} and {} in {}. If it says whose rows they are, name it with "
        "--tag-column. If it is a reading, use --text-column or --integer-column.\n"
        "Nothing was written.",
        shown(label.column), shown(other->second.cell), earlier.file->path(), shown(label.cell),
        later.file->path());
  }
  return ok();
}

Status check_headings(const Input& earlier, const Input& later) {
  const Preview& known = earlier.source.preview;
  const bool is_lines = known.series.empty();
  for (const auto& [subject, text] : later.source.preview.headings) {
    const auto other = known.headings.find(subject);
    if (other == known.headings.end() || other->second == text) continue;
    if (!is_lines && !share_series(known, later.source.preview)) return ok();
    return invalid(
        "{} and {} fill the same series, but {} is {} in one and {} in the other. Load each by "
        "itself, and with a {} of its own unless they belong together.{}\nNothing was written.",
        earlier.file->path(), later.file->path(), subject, shown(other->second), shown(text),
        is_lines ? "--db" : "--tag",
        subject == "the title"
            ? " If the titles name no sensor, say remarks = \"ignore\" in a layout."
            : "");
  }
  return ok();
}

Result<SampleCount> count_together(const std::vector<const Input*>& inputs,
                                   const Options& options) {
  std::vector<const Source*> sources;
  sources.reserve(inputs.size());
  for (const Input* input : inputs) sources.push_back(&input->source);
  return count_samples(sources, posix_file_system(), options);
}

Status refuse_clash(const std::vector<const Input*>& inputs, RepeatFinder::Lines clash) {
  std::string lines;
  uint64_t number = 0;
  for (const Input* input : inputs) {
    WEIR_TRY(input->source.convert([&](std::string_view line) {
      ++number;
      if (number == clash.first || number == clash.second) {
        lines += fmt::format("  {}: {}\n", input->file->path(), shortened(line, kPreviewLineBytes));
      }
      return ok();
    }));
  }
  return invalid(
      "Two files give different values for the same series and time:\n{}Remove the wrong row; or "
      "name the right file last, and use --keep-last.\nNothing was written.",
      lines);
}

// Files that may give the same series and time are counted again, together.
Result<SampleCount> count_all(const std::vector<Input>& inputs, const Options& options) {
  SampleCount total;
  std::vector<const Input*> overlapping;
  for (const Input& input : inputs) {
    const Preview& own = input.source.preview;
    const auto overlaps = [&](const Input& other_input) {
      const Preview& other = other_input.source.preview;
      return &other != &own && own.first_ns <= other.last_ns && other.first_ns <= own.last_ns &&
             (own.series.empty() || other.series.empty() || share_series(own, other));
    };
    if (std::ranges::any_of(inputs, overlaps)) {
      overlapping.push_back(&input);
    } else {
      total.kept += own.samples;
      total.repeated += own.repeated;
    }
  }
  WEIR_ASSIGN(SampleCount shared, count_together(overlapping, options));
  total.kept += shared.kept;
  total.repeated += shared.repeated;
  if (!shared.clash || options.keep_last) return total;
  // In line protocol a later line is meant to replace an earlier one.
  const auto is_lines = [](const Input* input) { return input->source.preview.series.empty(); };
  if (std::erase_if(overlapping, is_lines) > 0) {
    WEIR_ASSIGN(shared, count_together(overlapping, options));
  }
  if (shared.clash) return refuse_clash(overlapping, *shared.clash);
  return total;
}

Result<std::vector<Input>> survey_files(const std::vector<std::string>& paths,
                                        const Options& options, bool prints_previews) {
  WEIR_TRY(check_options(options));
  std::vector<Input> inputs;
  for (const std::string& path : paths) {
    Draft draft;
    Result<Input> input = survey_file(path, options, draft);
    if (!input.ok()) {
      return invalid("{}: {}\nNothing was written.{}", path, message_of(input.status()),
                     offer(draft));
    }
    if (prints_previews) WEIR_TRY(print_preview(*input));
    for (const Input& earlier : inputs) {
      WEIR_TRY(check_labels(earlier, *input));
      WEIR_TRY(check_headings(earlier, *input));
      if (options.keep_last || !may_overwrite(earlier.source.preview, input->source.preview))
        continue;
      return invalid(
          "{} and {} fill the same series over the same period. If they are of different sensors, "
          "load each with a --tag of its own; if the later is a correction, use --keep-last.\n"
          "Nothing was written.",
          earlier.file->path(), path);
    }
    inputs.push_back(*std::move(input));
  }
  return inputs;
}

Status upload(const std::vector<Input>& inputs, const std::vector<Uploader::Post>& posts,
              Duration patience, bool in_any_order = false) {
  uint64_t total_bytes = 0;
  for (const Input& input : inputs) total_bytes += input.file->size_bytes();
  Progress progress("loading", total_bytes);
  Uploader uploader(
      posts, patience, [&](const Status& cause) { progress.show_wait(message_of(cause)); }, kPace);
  if (in_any_order) uploader.allow_any_order();
  uint64_t done_bytes = 0;
  for (const Input& input : inputs) {
    input.file->on_progress([&](uint64_t bytes) { progress.show(done_bytes + bytes); });
    Status status = input.source.convert([&](std::string_view line) { return uploader.add(line); });
    if (status.ok()) status = uploader.flush();
    if (!status.ok()) {
      return unavailable(
          "{}: {}\nPart of this file may be saved, and any before it are. Loading a file again is "
          "safe: its samples replace themselves.",
          input.file->path(), message_of(status));
    }
    done_bytes += input.file->size_bytes();
  }
  return ok();
}

}  // namespace

Status load_files(const std::vector<std::string>& paths, const Options& options,
                  const Destination& destination) {
  const auto started = std::chrono::steady_clock::now();
  HttpClient client(destination.credentials);
  const HttpCall write{
      .method = "POST",
      .url = destination.url + "/write?db=" + url_escape(db_of_bucket(destination.db)),
      .timeout = 60s};
  // An empty write shows a wrong address or token at once, not after a long survey and many tries.
  const Result<HttpResponse> probe = client.call(write);
  WEIR_TRY(at(destination.url, probe.status()));
  if (const Status refusal = status_of(*probe); !refusal.ok() && !absl::IsUnavailable(refusal)) {
    return at(destination.url + " is not a plant node that takes this write", refusal);
  }

  WEIR_ASSIGN(const std::vector<Input> inputs, survey_files(paths, options, true));
  WEIR_ASSIGN(const SampleCount count, count_all(inputs, options));
  std::vector<Uploader::Post> posts(kLanes);
  for (Uploader::Post& post : posts) {
    post = [call = write,
            lane = std::make_shared<TicketedClient>(destination.credentials, destination.url)](
               std::string_view batch) mutable {
      call.body = batch;
      return lane->fetch(call).status();
    };
  }
  WEIR_TRY(upload(inputs, posts, destination.patience, count.repeated == 0));
  fmt::print("Saved {} samples in {:.1f} s.\n", count.kept,
             to_seconds(std::chrono::steady_clock::now() - started));
  if (count.repeated > 0) {
    fmt::print("{} more repeated a series and time. The last of each was kept.\n", count.repeated);
  }
  return ok();
}

Status print_draft(const std::vector<std::string>& paths, const Options& options) {
  WEIR_TRY(check_options(options));
  if (paths.size() != 1)
    return invalid("--draft takes one file. Its layout then serves the others");
  Draft draft;
  Status status = at(paths[0], survey_file(paths[0], options, draft).status());
  if (!status.ok() && draft.doubts.empty()) return status;
  const std::vector<std::string> notes =
      absl::StrSplit(message_of(status), '\n', absl::SkipEmpty());
  for (const std::string& note : notes) fmt::print("# {}\n", shortened(note, SIZE_MAX));
  fmt::print("{}", draft.text());
  return ok();
}

Status preview_files(const std::vector<std::string>& paths, const Options& options, bool as_lines) {
  WEIR_ASSIGN(const std::vector<Input> inputs, survey_files(paths, options, !as_lines));
  WEIR_TRY(count_all(inputs, options).status());
  if (!as_lines) return ok();
  const auto print = [](std::string_view batch) {
    const bool written = std::fwrite(batch.data(), 1, batch.size(), stdout) == batch.size();
    return written && std::fflush(stdout) == 0 ? ok() : io_error("cannot write the output");
  };
  return upload(inputs, {print}, 0s);
}

}  // namespace weir::load
