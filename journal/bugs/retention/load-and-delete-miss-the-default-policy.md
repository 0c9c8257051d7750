# `scada/autogen` was another db to `weir load` and `weir delete`

Found by an independent test of the clients. A collector wrote to the bucket `scada/autogen`. A correction loaded with
`--db scada/autogen` replaced nothing, and a delete with that name removed the correction and left the wrong value.

**Cause.** The bucket is the db `scada`. The two commands passed the name on as InfluxDB 1's `db`, which is taken as it
stands.

**Fix.** Both read `--db` as a bucket (`plant/api/bucket.h`). The write API is unchanged, so a db may really be called
`scada/autogen`. A delete takes that one if it exists, so that an old command never removes another db's samples.

**Cost.** A load into a db that really has such a name needs a slash after it.

**Test.** `test_the_default_policy_is_no_part_of_a_dbs_name`, and `tests/test_delete_bucket.py`.
