# `--order before` admitted a third history

**Found by** staging a fork that had an old plant's late files and a test clone's. The ruling showed both for good, and named no risk. No release has the option.

**Cause.** The admission took every history that the dismissal had newly set aside, and not only the one that the operator was told of.

**Fix.** It takes only that history's epochs. With more than two histories the ruling is refused, since arrival alone picks "the other", and copies with their memory share an epoch. `dismiss-fork` and `admit --only` do that job, and list the runs first.

**Test.** `OrderOfHistories.BeforeAdmitsNothingIfThereAreThree`.
