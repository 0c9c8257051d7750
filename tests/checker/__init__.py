"""A black-box history checker: record what clients see under faults, then check the record."""
