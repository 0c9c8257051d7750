weir_module(span weir_base PkgConfig::zstd)
# The codec's loops need unswitching and vectorising. At this level g++ 12 warns falsely inside fmt.
target_compile_options(weir_span PRIVATE -O3 -fno-trapping-math -Wno-stringop-overflow)
