#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <exception>

#include "cli/command.h"

int main(int argc, char** argv) {
  // A peer that hangs up is an error value, not a signal.
  std::signal(SIGPIPE, SIG_IGN);
  // So fmt::print throws when its reader has gone, as after `| head`. Catching that would also
  // unwind the stack of a real bug, before its core is dumped.
  static const std::terminate_handler crash = std::set_terminate([] {
    if (std::ferror(stdout) == 0) crash();
    std::fputs("weir: cannot write to standard output\n", stderr);
    std::_Exit(1);
  });
  return weir::run_command(argc, argv);
}
