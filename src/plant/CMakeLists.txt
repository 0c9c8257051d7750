weir_module(plant weir_span absl::flat_hash_map absl::flat_hash_set absl::synchronization)
