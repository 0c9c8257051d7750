find_library(libcsv csv REQUIRED)
weir_module(query weir_board weir_store weir_net ${libcsv})
