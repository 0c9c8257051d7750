// For tests: two stores that copy from each other.
#pragma once

#include "store/test_node.h"

namespace weir::test_store {

class ExchangeTest : public testing::Test {
 protected:
  void damage_a_block(Node& node, size_t file) {
    const SpanPtr span = node.store->spans_after(Position{}).at(file);
    SpanReader reader(span);
    node.machine.disk.flip_bit(node.span_files().at(file), 8 * must(reader.next_block())->offset);
  }

  static void fail_reads(Node& node, size_t file) {
    node.machine.disk.faults.read_fails = [failing = node.span_files().at(file)](
                                              const std::string& path, auto /*offset*/) {
      return path == failing;
    };
  }

  World world;
  Chain chain{1};
  Node a{world, "a"};
  Node b{world, "b"};
};

}  // namespace weir::test_store
