# A ruling hid spans that had come without a head

**Found by** sweeps of the simulator. In two worlds a ruling named no risk, and left out the old history's last ticks. In seven it demanded `--accept third-history` where there were only two histories.

**Cause.** A ruling showed only spans that some manifest led to. A gateway passes on spans without their manifests, and a node can lose a head that it has not saved yet. Such a span was taken for the new plant's if that plant had come as far, and else for a third history's.

**Fix.** During a fork, a headless run gets a head of its own once it is known to be no rival's: by its sender's signed epoch, by continuing the old history's last hash, or by its place. Any other that lies beyond the old history's end is a named risk. The simulated operator again accepts a third history only from a resumed plant, with no excuse by position.

**What failed.** At first every other headless span was a risk. That was a false alarm in 1% of worlds, for ticks inside the new plant's own sealed spans. Those that go on from one of its boundaries now count as its own.

**Test.** `headless_spans_test.cc`.
