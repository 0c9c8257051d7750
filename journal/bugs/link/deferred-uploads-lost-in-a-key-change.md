# A key change lost what a cut-off node had deferred

**Found by** an independent test that changed a plant's key while the diode's only node was cut off. The chain halted with a resend code.

**Cause.** Repeats were told by the one key that verified a file. The node knew only the old key, so doubly signed files passed for repeats of those with the old signature alone. Those were then thrown away as revoked.

**Fix.** Repeats are told by all the keys that a file names.

**Cost.** The plant's window is kept once more when a second key begins to sign.

**Test.** `DeferredUploads.RepeatsThatANewKeyHasSignedTooAreKeptAgain`.
