find_library(libcsv csv REQUIRED)
weir_module(load weir_plant weir_net ${libcsv})
