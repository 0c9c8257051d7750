# The console showed stale and contradictory states

**Found by** an independent test of the console.

| Symptom | Cause | Fix |
|---|---|---|
| A search that failed while the node was down kept its error, and the earlier search's sensors | It ran again only when a chain's readability changed | A failed search clears the list, and runs again with the next status |
| After a restart, seconds of history made the whole bar green | The bar was as wide as what the node knew | It always spans an hour, and is blank where that is unknown |
| For a moment after a restart, the page said that the node did not answer | The status had no history yet, and drawing it failed | No history is an empty one. A node that refuses is quoted |
| With two replicas down, a chain was `silent` beside a lag of 46 ms | Both came from the one replica left | It reads "replicas down", with an unknown lag |
| A time left stood beside a gap that was no longer sent | The two were drawn apart | The time is then unknown, unless the office has the data |
| The CSV wrote minus infinity as `'-Infinity` | JSON gives it as a text, and texts that start with a minus are guarded | That one word is no formula, and is left as it is |

**Test.** `test_nothing_stale_stays_once_the_node_is_back`, `test_a_search_is_tried_again_though_no_chain_has_changed`,
`test_a_chain_shows_no_figures_that_contradict_its_state`, `test_the_file_has_minus_infinity_as_it_is`.
