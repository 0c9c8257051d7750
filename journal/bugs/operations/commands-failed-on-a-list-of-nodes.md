# Commands failed on a list of nodes

- **Found by:** An independent test of the clients.
- **Showed as:** The pages on PMUs and on the change feed export a `WEIR_URL` that lists several nodes. In that shell `weir status`, `load`, `delete` and most other commands failed with "URL using bad/illegal format".
- **Cause:** Only the commands that change nodes as they run, and `weir query`, split the list.
- **Fix:** Every command picks its node in one place, once: the first that is well.
- **Cost:** With a list, one more request for each node that is tried.
- **Test:** `test_commands_take_the_list_of_nodes_that_the_collector_takes`.
