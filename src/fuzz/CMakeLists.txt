if(NOT GTest_FOUND)
  return()
endif()

# Compiled everywhere, so that it is linted and cannot rot; linked only by the fuzz preset.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(weir_fuzz_targets OBJECT ${sources})
target_link_libraries(weir_fuzz_targets PUBLIC weir_plant weir_office weir_pg weir_load weir_fake GTest::gtest
  weir_collect ZLIB::ZLIB)

if(WEIR_FUZZ)
  add_executable(weir_fuzz)
  target_link_libraries(weir_fuzz weir_fuzz_targets)
  target_link_options(weir_fuzz PRIVATE -fsanitize=fuzzer -Wl,--wrap=XXH3_64bits_withSeed_dispatch)
endif()
