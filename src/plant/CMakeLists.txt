weir_module(plant weir_lines weir_link weir_consensus weir_query weir_store weir_node)
# Every sample passes through the batch's loops. See span for the warning.
target_compile_options(weir_plant PRIVATE -O3 -Wno-stringop-overflow)
