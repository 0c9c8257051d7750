#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstring>
#include <filesystem>
#include <iostream>
#include <iterator>

#include "cli/command.h"
#include "sql/engine/parquet.h"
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

Result<QueryOutcome> write_parquet(RemoteStatement statement, const std::string& path) {
  if (path.empty()) return invalid("Parquet needs --output FILE");
  ParquetWriter writer(path);
  remove_if_stopped(writer.partial_path());
  statement.on_columns = [&](const auto& columns) { return writer.begin(columns); };
  statement.on_batch = [&](const Batch& batch) { return writer.add(batch); };
  WEIR_ASSIGN(QueryOutcome outcome, run_remote(statement));
  WEIR_TRY(writer.finish());
  return outcome;
}

Result<QueryOutcome> write_text(RemoteStatement statement, ResultFormat& format, std::FILE* file) {
  std::string text;
  const auto flush = [&] {
    const bool written = std::fwrite(text.data(), 1, text.size(), file) == text.size();
    text.clear();
    return written && std::fflush(file) == 0 ? ok() : io_error("cannot write: {}", strerror(errno));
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

// A file gets its name only once it holds the whole answer.
Result<QueryOutcome> write_file(const RemoteStatement& statement, ResultFormat& format,
                                const std::string& path) {
  const bool special = std::filesystem::is_other(path);  // a device or a pipe
  const std::string partial = special ? path : partial_name(path);
  if (!special) remove_if_stopped(partial);
  std::FILE* file = std::fopen(partial.c_str(), "wb");
  if (file == nullptr) return io_error("cannot create {}: {}", partial, strerror(errno));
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
  if (name == "parquet") return write_parquet(statement, path);
  const auto format = name == "table"  ? table_format()
                      : name == "csv"  ? csv_format()
                      : name == "json" ? json_format()
                                       : nullptr;
  if (format == nullptr) return invalid("--format must be table, csv, json or parquet");
  return path.empty() ? write_text(statement, *format, stdout)
                      : write_file(statement, *format, path);
}

const Command kQuery("query", "Run SQL on a node", [](Arguments& arguments) {
  auto sql =
      arguments.required<std::string>("sql", "The statement, or - to read it from the input");
  auto format = arguments.option<std::string>(
      "--format", "table, csv, json or parquet; by default the ending of --output, or table");
  auto output = arguments.option<std::string>("--output", "A file to write");
  auto zone =
      arguments.option<std::string>("--time-zone", "For dates and literals; UTC by default");
  auto parameters = arguments.option<std::vector<std::string>>("--param", "For $1, then $2, ...");
  auto target = arguments.target();
  return [=] {
    const RemoteStatement statement{
        .url = target->url,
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
