# Rolling a plant back by the manual lost its last writes

**Found by** an independent test of the operator's tools, under load.

**Symptom.** The writes of the last file interval got 204, and were at neither site afterward.

**Cause.** The steps took a small lag for proof that the office had everything, while the collectors went on writing. They then overwrote the only copy.

**Fix.** The steps stop the collectors first, wait for `complete_through`, and keep the newer folders. A plant cannot close this by itself: it never learns what has arrived.

**Test.** None shows the old steps, since the program is unchanged. `tests/test_upgrade.py` follows the new ones.
