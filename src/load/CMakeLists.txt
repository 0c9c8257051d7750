find_library(libcsv csv REQUIRED)
weir_module(load weir_lines weir_plant weir_net ${libcsv})
# Its scanners are many small functions, which g++ inlines only at this level.
target_compile_options(weir_load PRIVATE -O3 -Wno-stringop-overflow)
