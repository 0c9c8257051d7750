# The runbook had no way out of two lost voters

**Found by** an independent test of the operator's tools. Two of a chain's replicas were destroyed, and had been voters. The runbook's
`node replace --force` was refused, since the directory had no leader.

**Cause.** Replacing a node is a change to the directory, which one voter of three must not make alone.

**Fix.** The runbook now gives the way that works: empty nodes under the lost ones' names and addresses. They take the directory and the chain from
the survivor. No command replaces two voters under new names.

**Test.** `Gate.EmptyNodesUnderTheNamesOfTwoLostVotersBringAChainBack` follows the advice.
