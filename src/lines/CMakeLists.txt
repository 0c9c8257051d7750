weir_module(lines weir_span)
# Every sample passes through the parser's loops. See span for the warning.
target_compile_options(weir_lines PRIVATE -O3 -Wno-stringop-overflow)
