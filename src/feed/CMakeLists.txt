weir_module(feed weir_sql)
