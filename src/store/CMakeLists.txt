weir_module(store weir_span weir_transfer)
# Their loops need vectorising.
set_source_files_properties(rollup/exact_sum.cc rollup/polling_period.cc rollup/summary.cc
                            read/summarizer.cc PROPERTIES COMPILE_OPTIONS "-O3;-fno-trapping-math")
