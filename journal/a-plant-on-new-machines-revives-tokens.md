# A plant that is restored on new machines revives revoked tokens

The manual listed it. It is still open.

**How it shows.** A token is revoked after the plant's data folders were copied. The copies are put on machines that lack the file
`revoked`. The token works again.

**Cause.** Nothing on those machines is younger than the copies, and nothing can come back from the office. The same holds when every
machine of a site is reverted to a snapshot. That case is beyond any fix: the site is then bit for bit what it was before the revocation,
when the token had to work.

New machines could be told apart, by a mark in the data folder that says that a `revoked` file should exist. But the node could then only
refuse every token, the collectors' too, until an operator names those that are to work. A plant has no restore command to take that list.

**Test.** `test_a_plant_that_is_restored_on_new_machines_revives_no_token`, which is expected to fail.
