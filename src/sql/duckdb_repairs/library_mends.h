// Takes the place of a few functions inside DuckDB's library, for faults that no hook reaches.
//
// The library calls its own functions through the dynamic linker, which prefers a definition in the
// program. Each has a test that fails if a new release of DuckDB no longer calls it that way.
#pragma once

namespace weir {

// The library's own version of a function, by its symbol. A member takes its object first.
void* library_symbol(const char* symbol);
template <class Function>
Function* library_version(const char* symbol) {
  return reinterpret_cast<Function*>(library_symbol(symbol));
}

// These do nothing. A call makes the linker take their files' definitions into the program.
void link_library_mends();
void link_fill_mends();  // the first calls this and those below
void link_overflow_mends();
void link_type_mends();
void link_window_mends();

}  // namespace weir
