// A file that holds a little of the disk for the log's own entries. On the loop.
//
// Elections, ticks and reads all append to the log, and only a leader sends. Clients' writes stop
// before the disk is full, but another program may take the rest. The node then removes this file,
// and goes on leading, sending and answering in the room that it held.
#pragma once

#include "base/environment.h"

namespace weir {

// Blocks on the disk. 0 for a file that is missing, or cannot be opened.
uint64_t size_of(FileSystem& fs, const std::string& path);

class Headroom {
 public:
  // Blocks on the disk, to take its room before the node takes a write, if twice that is free.
  Headroom(Environment environment, std::string path, uint64_t bytes_max);

  // What the file lacks of its size on `disk`.
  uint64_t missing_bytes(const DiskSpace& disk) const;
  // Each begins its work in the background, unless some is under way.
  void take(const DiskSpace& disk);
  void give_back();

 private:
  uint64_t size_on(const DiskSpace& disk) const;

  Environment environment_;
  std::string path_;
  uint64_t bytes_max_;
  uint64_t held_bytes_ = 0;
  bool busy_ = false;
  Lifetime lifetime_;
};

}  // namespace weir
