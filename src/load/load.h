// `weir load` and `weir preview`. Every file is read through and checked before any is written.
#pragma once

#include "base/time.h"
#include "load/options.h"
#include "net/http_client.h"

namespace weir::load {

struct Destination {
  std::string url;  // of any plant node
  Credentials credentials;
  std::string db;
  Duration patience = 5min;  // with a plant that cannot take a batch
};

// Prints how each file was read, and saves its samples.
Status load_files(const std::vector<std::string>& paths, const Options& options,
                  const Destination& destination);

// Prints a layout for one file, with its doubts as comments.
Status print_draft(const std::vector<std::string>& paths, const Options& options);

// Prints how each file would be read; or, with `as_lines`, the line protocol that would be sent.
Status preview_files(const std::vector<std::string>& paths, const Options& options, bool as_lines);

}  // namespace weir::load
