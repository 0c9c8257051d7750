// Lets a hot loop use the instructions of newer processors, while the program still runs on any.
#pragma once

// Compiles a function, with all that it calls, for AVX-512, for AVX2 and for plain x86-64. The
// loader picks one. All three come from one source, and give the same results. Sanitized builds
// have only the plain one, which is thus tested too.
#if !defined(__clang__) && !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
#define WEIR_VECTORIZED \
  [[gnu::flatten, gnu::target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")]]
#define WEIR_HAS_AVX512() (__builtin_cpu_supports("x86-64-v4") != 0)
#else
#define WEIR_VECTORIZED
#define WEIR_HAS_AVX512() false
#endif
