#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstring>
#include <filesystem>
#include <iostream>
#include <iterator>

#include "base/file_system.h"
#include "cli/command.h"
#include "sql/output/formats.h"
#include "sql/output/partial_name.h"
#include "sql/server/client.h"

namespace weir {
namespace {

// No later export uses that name again. A signal that is ignored, as under nohup, stays so.
void remove_if_stopped(const std::string& partial) {
  static const char* path = nullptr;
  path = strdup(partial.c_str());  // a signal may come until the process has ended
  for (const int stop : {SIGHUP, SIGINT, SIGTERM}) {
    if (std::signal(stop, SIG_IGN) == SIG_IGN) continue;
    std::signal(stop, [](int number) {
      ::unlink(path);
      std::signal(number, SIG_DFL);
      std::raise(number);
    });
  }
}

Result<QueryOutcome> write_answer(RemoteStatement statement, ResultFormat& format,
                                  const BodySink& sink) {
  std::string text;
  const auto flush = [&] {
    WEIR_TRY(format.problem());
    WEIR_TRY(sink(text));
    text.clear();
    return ok();
  };
  statement.on_columns = [&](const auto& columns) {
    format.begin(columns, text);
    return ok();
  };
  statement.on_batch = [&](const Batch& batch) {
    format.add(batch, text);
    return flush();
  };
  WEIR_ASSIGN(QueryOutcome outcome, run_remote(statement));
  format.end(outcome, text);
  WEIR_TRY(flush());
  return outcome;
}

Result<QueryOutcome> write_text(const RemoteStatement& statement, ResultFormat& format,
                                std::FILE* file) {
  return write_answer(statement, format, [&](std::string_view text) {
    const bool written = std::fwrite(text.data(), 1, text.size(), file) == text.size();
    return written && std::fflush(file) == 0 ? ok() : io_error("cannot write: {}", strerror(errno));
  });
}

Result<QueryOutcome> write_comtrade_pair(const RemoteStatement& statement,
                                         const std::string& stem) {
  std::string record;
  WEIR_ASSIGN(QueryOutcome outcome,
              write_answer(statement, *comtrade_format(), [&](std::string_view text) {
                record += text;
                return ok();
              }));
  const auto [configuration, data] = split_comtrade(record);
  WEIR_TRY(publish_file(posix_file_system(), stem + ".dat", data));
  WEIR_TRY(publish_file(posix_file_system(), stem + ".cfg", configuration));
  return outcome;
}

// A file gets its name only once it holds the whole answer.
Result<QueryOutcome> write_file(const RemoteStatement& statement, ResultFormat& format,
                                const std::string& name) {
  const bool special = std::filesystem::is_other(name);  // a device or a pipe
  const std::string path = special ? name : std::filesystem::weakly_canonical(name).string();
  const std::string partial = special ? path : partial_name(path);
  if (!special) remove_if_stopped(partial);
  std::FILE* file = std::fopen(partial.c_str(), "wb");
  if (file == nullptr) return io_error("cannot create {}: {}", partial, strerror(errno));
  if (struct stat former{}; !special && ::stat(path.c_str(), &former) == 0) {
    ::fchmod(::fileno(file), former.st_mode);
  }
  Result<QueryOutcome> outcome = write_text(statement, format, file);
  const bool synced = special || (std::fflush(file) == 0 && ::fdatasync(::fileno(file)) == 0);
  const bool closed = std::fclose(file) == 0 && synced;
  if (special) return outcome;
  if (outcome.ok() && (!closed || std::rename(partial.c_str(), path.c_str()) != 0)) {
    outcome = io_error("cannot write {}: {}", path, strerror(errno));
  }
  if (!outcome.ok()) std::remove(partial.c_str());
  return outcome;
}

Result<QueryOutcome> write(const RemoteStatement& statement, std::string name,
                           const std::string& path) {
  if (name.empty()) name = path.empty() ? "table" : path.substr(path.rfind('.') + 1);
  if (name == "cff" || name == "cfg") name = "comtrade";
  if (name == "comtrade" && path.ends_with(".cfg"))
    return write_comtrade_pair(statement, path.substr(0, path.rfind('.')));
  if ((name == "parquet" || name == "arrow") && path.empty() && ::isatty(STDOUT_FILENO) != 0) {
    return invalid("{} needs --output FILE, or a pipe", name);
  }
  const auto format = name == "table" ? table_format() : data_format(name);
  if (format == nullptr)
    return invalid("--format must be table, csv, json, arrow, parquet or comtrade");
  return path.empty() ? write_text(statement, *format, stdout)
                      : write_file(statement, *format, path);
}

const Command kQuery("query", "Run SQL on a node", [](Arguments& arguments) {
  auto sql =
      arguments.required<std::string>("sql", "The statement, or - to read it from the input");
  auto format = arguments.option<std::string>(
      "--format",
      "table, csv, json, arrow, parquet or comtrade; by default the ending of --output, or table");
  auto output = arguments.option<std::string>("--output", "A file to write");
  auto zone =
      arguments.option<std::string>("--time-zone", "For dates and literals; UTC by default");
  auto parameters = arguments.option<std::vector<std::string>>("--param", "For $1, then $2, ...");
  auto target = arguments.target();
  return [=] {
    WEIR_ASSIGN(const std::string url, target->node());
    const RemoteStatement statement{
        .url = url,
        .credentials = target->credentials,
        .text = *sql == "-" ? std::string(std::istreambuf_iterator(std::cin), {}) : *sql,
        .parameters = *parameters,
        .time_zone = *zone};
    const Result<QueryOutcome> outcome = write(statement, *format, *output);
    WEIR_TRY(outcome.status());
    for (const std::string& notice : outcome->notices) fmt::print(stderr, "notice: {}\n", notice);
    return ok();
  };
});

}  // namespace
}  // namespace weir
